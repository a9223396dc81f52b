#include "checker/history_file.h"

#include <array>
#include <stdexcept>
#include <type_traits>

namespace tessera::checker {
namespace {

constexpr std::string_view kSignature = "tessera history 1\n";

// Keeps the checker's sums of times clear of overflow.
constexpr int64_t kMaxTime = int64_t{1} << 62;

// Calls `field(member)` for each number, and `field(member, largest)` for each enumeration.
template <class AnyOperation, class Field>
void for_each_field(AnyOperation& o, Field field) {
  const auto value = [&](auto& v) {
    field(v.kind, Value::Kind::kDigest);
    field(v.bits);
  };
  const auto version = [&](auto& v) {
    field(v.slot);
    field(v.number);
  };
  for (auto* number :
       {&o.start, &o.end, &o.clock_from_ms, &o.clock_to_ms, &o.expiry_ms, &o.delta, &o.chosen_expiry_ms}) {
    field(*number);
  }
  for (auto* flag : {&o.update_ran, &o.shown_present, &o.repeated}) field(*flag, true);
  for (auto* item : {&o.shown, &o.result}) {
    value(item->value);
    version(item->version);
    field(item->expires_at_ms);
  }
  field(o.client);
  field(o.timeout_ms);
  field(o.request_id);
  field(o.op, TESSERA_SCAN);
  field(o.condition, TESSERA_IF_VERSION);
  field(o.expiry, TESSERA_EXPIRY_AT);
  field(o.action, TESSERA_REMOVE);
  field(o.status, TESSERA_SPENT);
  version(o.if_version);
  value(o.value);
}

// Seven bits to a byte, lowest first. Most fields are zero.
void put_number(std::string& out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) out.push_back(static_cast<char>(number | 0x80));
  out.push_back(static_cast<char>(number));
}

struct CutShort {};

uint64_t get_number(std::streambuf& input) {
  uint64_t number = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const int byte = input.sbumpc();
    if (byte == std::streambuf::traits_type::eof()) throw CutShort{};
    number |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return number;
  }
  throw std::runtime_error("a number is too long");
}

std::string get_key(std::streambuf& input) {
  const uint64_t size = get_number(input);
  if (size > TESSERA_MAX_KEY_BYTES) throw std::runtime_error("a key is too long");
  std::string key(size, '\0');
  if (input.sgetn(key.data(), std::ssize(key)) != std::ssize(key)) throw CutShort{};
  return key;
}

Operation get_operation(std::streambuf& input) {
  Operation operation;
  for_each_field(operation, [&]<class T>(T& member, auto... largest) {
    const uint64_t number = get_number(input);
    if (((number > static_cast<uint64_t>(largest)) || ...))
      throw std::runtime_error("a field is out of range");
    member = static_cast<T>(number);
  });
  const auto in_range = [](int64_t time) { return time > -kMaxTime && time < kMaxTime; };
  const bool answered = operation.end != kNever;
  if (!in_range(operation.start) || !in_range(operation.clock_from_ms) || operation.end < operation.start ||
      (answered && !(in_range(operation.end) && in_range(operation.clock_to_ms))) ||
      (!answered && operation.status != TESSERA_UNKNOWN)) {
    throw std::runtime_error("an operation has impossible times");
  }
  return operation;
}

}  // namespace

HistoryWriter::HistoryWriter(const std::filesystem::path& path) : path_(path), file_(path, std::ios::binary) {
  file_ << kSignature;
  flush();
}

uint64_t HistoryWriter::add(std::string_view key, const Operation& operation) {
  revise(added_, key, operation);
  return added_++;
}

void HistoryWriter::revise(uint64_t number, std::string_view key, const Operation& operation) {
  std::string entry;
  put_number(entry, number);
  put_number(entry, key.size());
  entry += key;
  for_each_field(operation, [&](auto member, auto...) { put_number(entry, static_cast<uint64_t>(member)); });
  file_ << entry;
}

void HistoryWriter::flush() {
  if (!file_.flush()) throw std::runtime_error("cannot write " + path_.string());
}

History read_history(std::istream& input) {
  std::array<char, kSignature.size()> signature{};
  if (!input.read(signature.data(), signature.size()) ||
      std::string_view(signature.data(), signature.size()) != kSignature) {
    throw std::runtime_error("not a history file of this version");
  }
  History history;
  std::vector<std::pair<History::iterator, size_t>> places;
  try {
    for (;;) {
      const uint64_t number = get_number(*input.rdbuf());
      std::string key = get_key(*input.rdbuf());
      const Operation operation = get_operation(*input.rdbuf());
      if (number == places.size()) {
        const auto place = history.try_emplace(std::move(key)).first;
        places.emplace_back(place, place->second.size());
        place->second.push_back(operation);
      } else if (number < places.size() && places[number].first->first == key) {
        places[number].first->second[places[number].second] = operation;
      } else {
        throw std::runtime_error("an entry revises an operation that is not there");
      }
    }
  } catch (const CutShort&) {
    return history;
  }
}

History read_history(const std::filesystem::path& path) {
  try {
    std::ifstream input(path, std::ios::binary);
    if (!input) throw std::runtime_error("cannot be opened");
    return read_history(input);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(path.string() + ": " + error.what());
  }
}

}  // namespace tessera::checker
