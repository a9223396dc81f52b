// What all of a gateway's threads have in common.
#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "gateway/census.h"
#include "gateway/execute/recent_writers.h"
#include "gateway/execute/run_policy.h"
#include "gateway/execute/write_table.h"
#include "gateway/guard/guard.h"
#include "gateway/memory.h"
#include "gateway/pubsub/audience.h"
#include "gateway/script/cache.h"
#include "gateway/tls.h"
#include "gateway/users.h"
#include "verbs/env.h"

namespace tessera::gateway {

class Courier;

struct Settings {
  std::string address;
  std::string password;  // Of the user "default", who may do everything. Empty for none.
  Users users;
  std::shared_ptr<const TlsIdentity> tls;  // Null for none.
  uint64_t max_connections = 10'000;
  uint64_t buffer_bytes = kGiB;
  uint32_t timeout_ms = 2000;
  // Lets a connection's commands on different keys overtake each other, which makes pipelined SETs of small
  // values two to three times as fast. It is off because a program that relies on Redis's order would fail
  // rarely and silently. It also lets an MSET go key by key. Turn it on for bulk loads, and for programs that
  // were written for Redis Cluster. See journal/gateway-order.md.
  bool unordered = false;
  // Lets FLUSHALL and FLUSHDB run. It is off because a framework that clears its cache would delete every
  // other program's keys too. Turn it on for a cluster of tests or of caches. See
  // journal/gateway-password-and-flush.md.
  bool allow_flush = false;

  // Writers of a key count as rivals if they come within this time, or within that of a usual write.
  Duration least_rivalry = 1ms;
  TakeCensus take_census;

  bool needs_login() const { return !password.empty() || !users.empty(); }
  // The parts of `buffer_bytes`. The rest is for the program itself, for the clients' connections to the
  // servers, and for what the allocator keeps.
  uint64_t budget_bytes() const { return buffer_bytes / 2; }
  uint64_t client_bytes() const { return buffer_bytes / 4; }
  Duration timeout() const { return std::chrono::milliseconds(timeout_ms); }
};

struct Shared {
  const Settings settings;
  uint16_t port = 0;
  Time started_at;
  LatestCensus* census = nullptr;
  GuardMemory guards{settings.buffer_bytes};
  ScriptCache scripts;
  WriteTable writes{settings.buffer_bytes / (4 * kKiB)};
  RecentWriters writers;
  RunPolicy runs;
  Audience audience;
  std::vector<Courier*> couriers;

  std::atomic<uint64_t> connections = 0;
  std::atomic<uint64_t> blocked = 0;  // Those that wait for an element.
  Budget memory{settings.budget_bytes()};

  std::atomic<uint64_t> accepted = 0;
  std::atomic<uint64_t> rejected = 0;
  std::atomic<uint64_t> commands = 0;
  std::atomic<uint64_t> handed_over = 0;
  std::atomic<uint64_t> unavailable = 0;
  std::atomic<uint64_t> unknown = 0;
  std::atomic<uint64_t> wrong_passwords = 0;
  std::atomic<uint64_t> protocol_errors = 0;
  std::atomic<uint64_t> cut_off_subscribers = 0;
};

}  // namespace tessera::gateway
