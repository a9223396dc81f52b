// How much of a test's verdict is left to its seeds, which any change to the code draws afresh.
#pragma once

#include "sim/campaign.h"
#include "stories.h"

namespace tessera::sim {

std::vector<Story> stories();

// Plays the campaign's seeds of the story in child processes, since a mutant may crash or hang.
Findings play_apart(const Story& story, Campaign campaign);

// A mutant that merely slows the store down has not shown what its rule is for.
inline bool is_unsafe(const FailedSeed& failure) { return failure.harm != Harm::kUnproven; }

}  // namespace tessera::sim
