// What a lease request does to its key. It does no I/O.
//
// The key's value is "TOKEN OWNER", or "TOKEN" alone once the lease is released. The key expires a day after
// the lease lapses. A new token is above the last one, and no less than the cluster's time in microseconds.
// So tokens also rise after the key has gone, through expiry, a delete or a restore from an older backup.
#pragma once

#include "client/job.h"
#include "format/guard.h"
#include "verbs/cluster_clock.h"

namespace tessera {

struct LeasePlan {
  Cause cause;
  int64_t token = 0;  // Also if the request is refused.
  // What the key is to hold.
  std::string value;
  int64_t expires_at_ms = 0;
};

LeasePlan plan_lease(const Submission& request, const KeyContents& current, ClusterTime time);

// When the lease in a key lapses, or 0 if it has been released or there is none.
int64_t lapse_of(const KeyContents& contents);

}  // namespace tessera
