// Stores more keys than a run could keep a ledger of. Runs with `--no-load` then read and check them.
#pragma once

#include "bench/driver.h"
#include "bench/job.h"
#include "bench/report.h"

namespace tessera::bench {

// Puts the job's keys from number `from` on, and repeats each put that fails, unless the cluster is full.
// `report` gets the figures so far once a second, and then the final ones. Among them is the `from` with
// which to resume.
void fill(const Job& job, uint32_t from, const Connect& connect,
          const std::function<void(const Json&)>& report);

}  // namespace tessera::bench
