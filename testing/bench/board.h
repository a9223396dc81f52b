// Where a run's client processes leave their results, and learn when to move on.
#pragma once

#include <atomic>
#include <cmath>

#include "bench/driver.h"
#include "bench/histogram.h"
#include "bench/job.h"
#include "bench/shared.h"

namespace tessera::bench {

// Operations that ended in one second. A failed one counts with the time that it took to fail.
struct Second {
  Histogram gets, writes;
  uint64_t errors = 0;

  void add(const Second& other) {
    gets.add(other.gets);
    writes.add(other.writes);
    __atomic_fetch_add(&errors, other.errors, __ATOMIC_RELAXED);
  }
};

// What one client counted. All but `ops` include the load and the warm-up.
struct Tally {
  uint64_t ops = 0;     // Timed, and answered correctly.
  uint64_t wrong = 0;   // With `lost`.
  uint64_t lost = 0;    // Keys that did not hold their last acknowledged write at the end.
  uint64_t failed = 0;  // Not applied, or not answered.
  uint64_t unknown = 0;
  uint64_t busy = 0;       // Refusals to submit. The operation is tried again, and may be refused again.
  uint64_t unchecked = 0;  // Keys that could not be read at the end.
  Traffic traffic;
};

struct Board {
  struct Signals {
    std::atomic<uint32_t> loaded, finished;  // How many clients are.
    std::atomic<Nanos> timed_from;           // Set once all have loaded.
    std::atomic<Nanos> timed_until;          // May be brought forward.
    std::atomic<bool> check;
    FirstMessage first_wrong, first_failure;
  };

  explicit Board(const Job& job)
      : seconds(static_cast<size_t>(std::ceil(job.seconds))), tallies(job.clients) {}

  Shared<Signals> signals;
  Shared<Second> seconds;
  Shared<Tally> tallies;
};

}  // namespace tessera::bench
