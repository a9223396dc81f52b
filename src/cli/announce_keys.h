// Lets the indexes grow ahead of a restore, which then need not wait for them.
#pragma once

#include "cli/open_loss.h"

namespace tessera::cli {

// Raises Tuning::keys if the indexes are too small for so many. A restore does without if that fails.
void announce_keys(const Config& config, const OpenLoss& cluster, uint64_t keys);

}  // namespace tessera::cli
