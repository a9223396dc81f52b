// The reasons for which a connection to a memory server fails.
#pragma once

#include <cstdint>

#include "verbs/env.h"

namespace tessera {

enum class LinkFault : uint8_t {
  kNone,
  kRefused,
  kBroken,
  kSilent,
  kWrongSecret,
  kWrongVersion,
  kRestarted,
  kUnknownName,
  kNoDescriptors,
  kCrowded,
};

LinkFault fault_of(StreamError error);

// Whether the fault lies with this machine, and so is no evidence against the server.
constexpr bool is_local(LinkFault fault) {
  return fault == LinkFault::kUnknownName || fault == LinkFault::kNoDescriptors;
}

// A phrase for an operator, which follows the server's address in a message.
const char* describe(LinkFault fault);

}  // namespace tessera
