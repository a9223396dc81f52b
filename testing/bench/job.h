// What a run asks of a store. The defaults are the main job.
#pragma once

#include <cstdint>
#include <string>

#include "bench/system.h"

namespace tessera::bench {

constexpr Nanos kTick = 50 * kMillisecond;
// Of one game server of the fleet, whose ticks have 972 operations.
constexpr double kFleetRateOfAClient = 19'440;

enum class Shape : uint8_t {
  kTick,     // Each client issues its share of the rate as one batch, 20 times a second.
  kPoisson,  // Operations arrive one by one, at random.
  kClosed,   // Each client replaces an operation as soon as it is answered.
  kBatch,    // Each client issues a batch, and waits for all of it.
};

struct Job {
  uint32_t keys = 1'000'000;
  uint32_t key_size = 24;
  std::string key_prefix = "bench:";
  uint32_t value_size = 1200;
  double shift_seconds = 0;  // How often the mix of value sizes changes, around the same mean. 0 is one size.
  double reads = 0.85;
  double deletes = 0;   // Of the writes.
  double expiring = 0;  // Of the puts.
  uint32_t ttl_ms = 2000;
  double zipf = 0.99;
  bool sweep = false;  // Each client takes its share of the keys in turn, instead of drawing them.
  // With places, key n lies in place first_place + n % places, and each client keeps to one of them.
  uint32_t places = 0;
  uint32_t first_place = 0;
  uint32_t clients = 64;
  Shape shape = Shape::kTick;
  double rate = 310'000;
  uint32_t in_flight = 64;
  double warmup_seconds = 0;
  double seconds = 10;
  uint64_t seed = 1;
  bool load = true;
  // A paced client drops what is refused as busy, where it would otherwise fall behind. It is off because the
  // dropped operations are not timed. Turn it on to measure overload. See journal/overload.md.
  bool drop_refused = false;

  uint32_t keys_of_a_client() const { return places == 0 ? keys : keys / places; }
  bool paced() const { return shape == Shape::kTick || shape == Shape::kPoisson; }
  uint64_t live_bytes() const { return uint64_t{keys} * (key_size + value_size); }
};

}  // namespace tessera::bench
