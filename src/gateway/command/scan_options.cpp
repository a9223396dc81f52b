#include "gateway/command/scan_options.h"

#include <charconv>

#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxPatternBytes = 1024;

Bytes type_argument(Bytes word) {
  for (const Bytes name : {"string", "list", "set", "zset", "hash", "stream"}) {
    if (is(word, name)) return name;
  }
  throw Refusal("ERR unknown type name '" + excerpt(word) + "'");
}

}  // namespace

std::string pattern_argument(Bytes word) {
  if (word.size() > kMaxPatternBytes) throw Refusal("ERR a pattern may have at most 1024 bytes");
  return std::string(word);
}

ScanOptions::ScanOptions(Of of, Args args) {
  const Bytes text = args[0];
  const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), cursor);
  if (error != std::errc{} || stop != text.data() + text.size()) throw Refusal("ERR invalid cursor");
  for (size_t i = 1; i < args.size(); ++i) {
    const bool has_operand = i + 1 < args.size();
    if (of == Of::kHash && is(args[i], "novalues")) {
      with_values = false;
    } else if (has_operand && is(args[i], "match")) {
      pattern = pattern_argument(args[++i]);
    } else if (has_operand && is(args[i], "count") && integer_argument(args[i + 1]) > 0) {
      count = integer_argument(args[++i]);
    } else if (has_operand && of == Of::kKeys && is(args[i], "type")) {
      type = type_argument(args[++i]);
    } else {
      throw Refusal(kSyntaxError);
    }
  }
}

}  // namespace tessera::gateway
