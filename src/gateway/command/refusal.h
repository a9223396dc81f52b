// How a command ends without doing its work.
#pragma once

#include <stdexcept>

#include "gateway/resp/reply.h"

namespace tessera::gateway {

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

// Ends a command that has passed a limit halfway. Nothing of its batch may be stored.
class Overrun : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

// The limit is the gateway's memory, so the command may succeed later.
class Shortage : public Overrun {
 public:
  Shortage() : Overrun(std::string("UNAVAILABLE not applied: ") + kNoMemory) {}
};

constexpr const char* kSyntaxError = "ERR syntax error";
constexpr const char* kValueTooLarge = "ERR string exceeds maximum allowed size";
constexpr const char* kTooManyKeys = "ERR at most 128 keys can be used at one instant";
constexpr size_t kMaxReplyBytes = 64 * kMiB;
constexpr const char* kReplyTooLarge = "ERR the reply would exceed 64 MiB";

// Throws an Overrun if any of the reply has been dropped.
inline void check_whole(const Reply& reply) {
  if (reply.lacked_memory()) throw Shortage();
  if (reply.overflowed()) throw Overrun(kReplyTooLarge);
}

}  // namespace tessera::gateway
