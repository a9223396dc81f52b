#include "gateway/resp/reply.h"

#include <array>
#include <charconv>

namespace tessera::gateway {

bool Reply::grow(size_t needed) {
  const size_t capacity = std::max(needed, 2 * out_->capacity());
  // The old bytes and their copy exist together for a moment.
  lacked_memory_ = needed <= limit_ && charge_ != nullptr && !charge_->ask(out_->capacity() + capacity);
  overflowed_ = needed > limit_ || lacked_memory_;
  if (overflowed_) return false;
  out_->reserve(capacity);
  if (charge_ != nullptr) charge_->set(out_->capacity());
  return true;
}

void Reply::bulk(Bytes value) {
  constexpr size_t kFramingBytes = 16;
  if (!has_room(value.size() + kFramingBytes)) return;
  number('$', static_cast<int64_t>(value.size()));
  out_->append(value).append("\r\n");
}

void Reply::map(size_t pairs) {
  if (protocol_ == Protocol::kResp3) {
    number('%', static_cast<int64_t>(pairs));
  } else {
    array(2 * pairs);
  }
}

void Reply::boolean(bool value) {
  if (protocol_ == Protocol::kResp3) {
    raw(value ? "#t\r\n" : "#f\r\n");
  } else {
    integer(value ? 1 : 0);
  }
}

void Reply::line(char type, Bytes text) {
  if (!has_room(text.size() + 3)) return;
  out_->push_back(type);
  // A line break would forge a second reply, and some clients cannot decode an error that is not UTF-8.
  for (const char c : text) out_->push_back(c >= ' ' && c <= '~' ? c : '?');
  out_->append("\r\n");
}

void Reply::number(char type, int64_t value) {
  std::array<char, 24> text{type};
  char* end = std::to_chars(text.data() + 1, text.data() + text.size() - 2, value).ptr;
  *end++ = '\r';
  *end++ = '\n';
  raw({text.data(), end});
}

std::string error_for(const tessera_result& result) {
  const std::string cause = result.message;
  switch (result.status) {
    case TESSERA_BUSY:
    case TESSERA_UNAVAILABLE:
      return "UNAVAILABLE not applied: " + cause;
    case TESSERA_UNKNOWN:
      return "UNKNOWN the write may have been applied: " + cause;
    case TESSERA_SPENT:
      return "SPENT " + cause;
    case TESSERA_FULL:
      return "OOM " + cause;
    case TESSERA_LOST:
      return "LOST " + cause;
    default:
      return "ERR " + cause;
  }
}

std::string partly_applied(Bytes error) {
  return "UNKNOWN the command may have changed some of its keys: " +
         std::string(error.substr(error.find(' ') + 1));
}

}  // namespace tessera::gateway
