// How a command ends without doing its work.
#pragma once

#include <stdexcept>

#include "gateway/resp/reply.h"
#include "words/refusal.h"

namespace tessera::gateway {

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

constexpr const char* kValueTooLarge = "ERR string exceeds maximum allowed size";
constexpr const char* kTooManyKeys = "ERR at most 128 keys can be used at one instant";

// Throws an Overrun if any of the reply has been dropped.
inline void check_whole(const Reply& reply) {
  if (reply.lacked_memory()) throw Shortage();
  if (reply.overflowed()) throw Overrun(kReplyTooLarge);
}

}  // namespace tessera::gateway
