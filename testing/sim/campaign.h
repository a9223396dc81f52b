// Runs a range of seeds in child processes, so that a failed check or a hang costs only its own seed.
#pragma once

#include "sim/run.h"

namespace tessera::sim {

struct FailedSeed {
  uint64_t seed = 0;
  std::string why;
  Harm harm = Harm::kUnproven;
};

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  const Profile* profile = nullptr;
  std::string mutant;
  Detail detail = Detail::kNothing;
  uint32_t jobs = 1;
  uint32_t most_failures = 1;  // It starts no more seeds after this many.
  std::function<void(const FailedSeed&)> on_failure;
  std::function<void(uint64_t seed)> play;  // Takes the place of the run that a seed would draw.
};

struct Findings {
  Totals totals;
  std::vector<FailedSeed> failures;       // By seed.
  std::vector<uint64_t> runs_with_probe;  // In the order of probe_names().
};

Findings run_campaign(const Campaign& campaign);

// Why the seed failed, and the command that replays it.
std::string describe(const Campaign& campaign, const FailedSeed& failure);

}  // namespace tessera::sim
