// A client process that writes down each request before it leaves, and each answer.
#pragma once

#include <optional>

#include "chaos/workload.h"

namespace tessera::chaos {

struct Recording {
  KeySpace keys;
  std::string history;
  uint64_t client = 1;  // No two processes of one history may share it.
  uint64_t seed = 0;
  uint32_t rate = 2000;  // Operations a second.
  double seconds = 10;
  bool one_machine = false;  // Takes times from the monotonic clock, which only this machine shares.
  bool trades = false;       // Makes transactions, as trades.h describes.

  // Instead of random load, does this to every `parts`-th key from `part` on, once, as fast as it can.
  std::optional<tessera_op> sweep;
  uint32_t part = 0;
  uint32_t parts = 1;
};

// Stops early once `interrupted`, and then waits for what is in flight. Throws if it cannot connect or
// record.
void record(const Recording& recording);

}  // namespace tessera::chaos
