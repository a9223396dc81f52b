// Drives a Valkey cluster as hard as it can be driven: pipelined, with gets and sets on separate connections
// to each primary, so that no get queues behind a WAIT.
#pragma once

#include <vector>

#include "bench/driver.h"

namespace tessera::bench {

constexpr uint32_t kValkeySlots = 16384;

// The primaries own equal runs of slots, in order. With `durable`, a write counts once a replica has it.
Connect valkey_driver(const std::vector<uint16_t>& primary_ports, bool durable);

}  // namespace tessera::bench
