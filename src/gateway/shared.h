// What all of a gateway's threads have in common.
#pragma once

#include <atomic>
#include <string>

#include "verbs/env.h"

namespace tessera::gateway {

struct Settings {
  std::string address;
  std::string password;  // Empty for none.
  uint64_t max_connections = 10'000;
  uint64_t buffer_bytes = kGiB;
  uint32_t timeout_ms = 2000;
  bool unordered = false;  // Whether a connection's commands on different keys may overtake each other.

  Duration timeout() const { return std::chrono::milliseconds(timeout_ms); }
};

struct Shared {
  const Settings settings;
  uint16_t port = 0;

  std::atomic<uint64_t> connections = 0;
  std::atomic<uint64_t> buffer_bytes = 0;

  std::atomic<uint64_t> accepted = 0;
  std::atomic<uint64_t> rejected = 0;
  std::atomic<uint64_t> commands = 0;
  std::atomic<uint64_t> unavailable = 0;
  std::atomic<uint64_t> unknown = 0;
  std::atomic<uint64_t> wrong_passwords = 0;
  std::atomic<uint64_t> protocol_errors = 0;

  bool short_of_memory() const {
    return buffer_bytes.load(std::memory_order_relaxed) > settings.buffer_bytes;
  }
};

}  // namespace tessera::gateway
