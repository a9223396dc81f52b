// One seed from start to end: requests under faults, then healing, then the checks.
#pragma once

#include "sim/plan.h"

namespace tessera::sim {

struct Totals {
  uint64_t runs = 0;
  uint64_t operations = 0;
  uint64_t commits = 0;  // Of transactions.
  uint64_t unknown = 0;
  uint64_t failed = 0;
  uint64_t faults = 0;
  uint64_t failovers = 0;  // Changes of a shard's home.
  uint64_t simulated_ms = 0;
  uint64_t fingerprint = 0;

  void add(const Totals& more);
};

// Throws a Violation if the run fails. `each_second` is called whenever a simulated second has passed.
Totals run_seed(uint64_t seed, const Profile* profile = nullptr, Detail detail = Detail::kNothing,
                const std::function<void()>& each_second = {});

}  // namespace tessera::sim
