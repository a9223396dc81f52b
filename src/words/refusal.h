// How a command ends without doing its work.
#pragma once

#include <stdexcept>

#include "words/text.h"

namespace tessera {

// what() is the error reply. Catch this only where no other command's effect depends on which of the three
// kinds it is. See journal/kinds-of-refusal.md.
class CommandError : public std::runtime_error {
 protected:
  explicit CommandError(const std::string& reply) : runtime_error(reply) {}
};

// Redis refuses the command too. It has changed nothing and replied nothing, and the others of its batch go
// on.
class Refusal : public CommandError {
 public:
  explicit Refusal(const std::string& reply) : CommandError(reply) {}
};

// The command passes a limit that only Tessera has, perhaps halfway. Nothing of its batch may be stored, and
// that answer is final.
class Overrun : public CommandError {
 public:
  explicit Overrun(const std::string& reply) : CommandError(reply) {}
};

// The command lacks something that may come. Nothing of its batch may be stored, and nothing is decided.
class NotYet : public CommandError {
 public:
  explicit NotYet(const std::string& reply) : CommandError(reply) {}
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
  if (word.size() > kKiB) throw Overrun("ERR a pattern may have at most 1024 bytes");
  return word;
}

}  // namespace tessera
