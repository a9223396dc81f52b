// A get that goes by itself: one of only a few in flight, or one that its batch could not answer.
// A new reason to withhold an answer must also make get_batch.cpp hand that case over.
#pragma once

#include "store/lookup.h"

namespace tessera {

// A slot with the key's fingerprint, which the route's home showed after the job began.
struct Lead {
  std::shared_ptr<Route> route;
  Sighting seen;
};

// With TESSERA_OK each of the job's requests has its result. Any other cause applies to them all.
Task<Cause> get(Shard& shard, Job& job, Lead lead);

// Makes `result` that of a get which found this record in that slot, and remembers both.
void answer_get(Hints& hints, KeyHash hash, Sighting seen, const Fetched& found, tessera_result& result);

}  // namespace tessera
