// How a command ends without doing its work.
#pragma once

#include <stdexcept>

#include "words/text.h"

namespace tessera {

// Ends a command that has changed nothing and replied nothing. what() is the error reply.
class Refusal : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

// The refusal of a command that Redis would run. A script cannot catch it, because it would go on as it never
// does on Redis.
class Lack : public Refusal {
 public:
  using Refusal::Refusal;
};

constexpr const char* kSyntaxError = "ERR syntax error";
constexpr const char* kNoFloat = "ERR value is not a valid float";
constexpr const char* kWrongType = "WRONGTYPE Operation against a key holding the wrong kind of value";
constexpr size_t kMaxReplyBytes = 64 * kMiB;
constexpr const char* kReplyTooLarge = "ERR the reply would exceed 64 MiB";

inline Refusal wrong_arity(Bytes name) {
  return Refusal{"ERR wrong number of arguments for '" + std::string(name) + "' command"};
}

inline int64_t integer_argument(Bytes word) {
  const std::optional<int64_t> value = parse_integer(word);
  if (!value) throw Refusal("ERR value is not an integer or out of range");
  return *value;
}

inline Bytes pattern_argument(Bytes word) {
  if (word.size() > kKiB) throw Lack("ERR a pattern may have at most 1024 bytes");
  return word;
}

}  // namespace tessera
