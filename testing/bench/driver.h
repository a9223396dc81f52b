// All that the load generator knows of a store.
#pragma once

#include <tessera/tessera.h>

#include <array>
#include <functional>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "bench/system.h"

namespace tessera::bench {

struct Command {
  tessera_op op = TESSERA_GET;  // A get, a put or a delete.
  uint32_t tag = 0;
  Bytes key;
  Bytes value;
  uint32_t ttl_ms = 0;
};

struct Response {
  uint32_t tag = 0;
  tessera_status status = TESSERA_OK;
  Bytes value;  // Or the cause of a failure.
};

// Totals of one client.
struct Traffic {
  uint64_t messages = 0, bytes_sent = 0, bytes_received = 0, round_trips = 0;
  uint64_t cache_hits = 0, degraded_reads = 0, write_conflicts = 0, view_changes = 0;
};

constexpr std::array<std::pair<const char*, uint64_t Traffic::*>, 8> kTrafficFields{{
    {"messages", &Traffic::messages},
    {"bytes_sent", &Traffic::bytes_sent},
    {"bytes_received", &Traffic::bytes_received},
    {"round_trips", &Traffic::round_trips},
    {"cache_hits", &Traffic::cache_hits},
    {"degraded_reads", &Traffic::degraded_reads},
    {"write_conflicts", &Traffic::write_conflicts},
    {"view_changes", &Traffic::view_changes},
}};

class Driver {
 public:
  virtual ~Driver() = default;

  // Copies the command, which the next poll sends. False means "poll first".
  virtual bool submit(const Command& command) = 0;
  // Waits up to `patience` for a response. They are valid until the next call.
  virtual std::span<const Response> poll(Nanos patience) = 0;
  virtual Traffic traffic() const = 0;
};

// Called in each client process.
using Connect = std::function<std::unique_ptr<Driver>()>;

}  // namespace tessera::bench
