#include "bench/resp.h"

#include <array>
#include <charconv>

#include "bench/system.h"

namespace tessera::bench {
namespace {

constexpr Bytes kLineEnd = "\r\n";

void append_length(std::string& output, char marker, size_t length) {
  std::array<char, 24> line{marker};
  char* end = std::to_chars(&line[1], &line[line.size() - kLineEnd.size()], length).ptr;
  output.append(line.data(), end + kLineEnd.copy(end, kLineEnd.size()));
}

}  // namespace

void append_command(std::string& output, std::initializer_list<Bytes> words) {
  append_length(output, '*', words.size());
  for (const Bytes word : words) {
    append_length(output, '$', word.size());
    output.append(word).append(kLineEnd);
  }
}

std::optional<Reply> take_reply(Bytes& input) {
  const size_t line_end = input.find(kLineEnd, 1);
  if (line_end == Bytes::npos) return std::nullopt;
  Reply reply{.text = input.substr(1, line_end - 1)};
  size_t size = line_end + kLineEnd.size();
  if (input[0] == '-') {
    reply.kind = Reply::Kind::kError;
  } else if (input[0] == '$' && reply.text == "-1") {
    reply = {.kind = Reply::Kind::kNull};
  } else if (input[0] == '$') {
    uint32_t length = 0;
    const auto [end, error] = std::from_chars(reply.text.begin(), reply.text.end(), length);
    if (error != std::errc() || end != reply.text.end()) throw Failure("a reply has a bad length");
    if (input.size() < size + length + kLineEnd.size()) return std::nullopt;
    reply.text = input.substr(size, length);
    size += length + kLineEnd.size();
  } else if (input[0] != '+' && input[0] != ':') {
    throw Failure("a reply has an unexpected type");
  }
  input.remove_prefix(size);
  return reply;
}

}  // namespace tessera::bench
