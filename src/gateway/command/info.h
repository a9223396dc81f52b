// INFO, in the words that Redis's tools and exporters look for.
#pragma once

#include "gateway/command/command.h"

namespace tessera::gateway {

// Clients choose commands by this number. Valkey reports the same one.
constexpr Bytes kRedisVersion = "7.2.4";

void info(Args args, Session& session, Reply& reply);

}  // namespace tessera::gateway
