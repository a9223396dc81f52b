// Carries a job's writes through to an outcome, across lost races, broken connections and failovers.
#pragma once

#include "store/lookup.h"

namespace tessera {

// On success each request has its own result. Any other cause applies to them all.
Task<Cause> write(Shard& shard, Job& job);

// Deletes a key if it has expired, for a get or a scan. False if the job should give up.
Task<bool> reap(Shard& shard, Job& job, Bytes key);

}  // namespace tessera
