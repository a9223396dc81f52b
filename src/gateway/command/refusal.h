// How a command ends without doing its work.
#pragma once

#include "gateway/resp/reply.h"
#include "words/refusal.h"

namespace tessera::gateway {

// What the command lacks is the gateway's memory.
class Shortage : public NotYet {
 public:
  Shortage() : NotYet(std::string("UNAVAILABLE not applied: ") + kNoMemory) {}
};

constexpr const char* kValueTooLarge = "ERR string exceeds maximum allowed size";
constexpr const char* kTooManyKeys = "ERR at most 128 keys can be used at one instant";

// Throws if any of the reply has been dropped.
inline void check_whole(const Reply& reply) {
  if (reply.lacked_memory()) throw Shortage();
  if (reply.overflowed()) throw Overrun(kReplyTooLarge);
}

}  // namespace tessera::gateway
