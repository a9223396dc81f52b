// The expiry horizon is a word on each server which says that every expiry up to that time has passed.
//
// Two clients' estimates of the cluster's time differ a little. A key that one of them has reported as
// expired must not come back for the other, so the first raises the horizon on all the shard's copies before
// it answers, and everyone treats a record as expired once the home's horizon covers it. That needs no room
// in the log.
//
// Whoever deletes an expired value raises it too. A transaction reads it behind each of its keys, and so
// learns by which time any of them may have been expired, however far another client's clock is ahead.
#pragma once

#include <memory>
#include <vector>

#include "verbs/link.h"

namespace tessera {

// Returns the Unix time that a horizon word holds. A damaged word counts as zero. So does one that is far
// ahead of `now_ms`, which would otherwise expire every new key after the whole cluster's clocks had been set
// back.
int64_t horizon_ms(Word word, int64_t now_ms);

// Raises the horizon to at least `to_ms` on each server. Yields false if one of them did not answer.
Task<bool> raise_horizon(std::vector<Link*> links, int64_t to_ms, int64_t now_ms);

}  // namespace tessera
