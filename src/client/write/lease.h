// What a lease request does to its key. It does no I/O.
//
// The key's value is "TOKEN OWNER", or "TOKEN" alone once the lease is released. The key expires a day after
// the lease lapses. A new token is above the last one, and no less than the cluster's time in microseconds.
// So tokens also rise after the key has gone, through expiry, a delete or a restore from an older backup.
#pragma once

#include "client/job.h"

namespace tessera {

constexpr int64_t kLeaseRememberedMs = int64_t{24} * 3600 * 1000;

// `lapses_at_ms` is the time that the request asks for. On success `next` is the key's new value. The
// request's result tells of the lease as it is afterwards, also if the request is refused.
Cause plan_lease(Submission& request, const KeyContents& current, int64_t now_ms, int64_t lapses_at_ms,
                 std::string& next);

}  // namespace tessera
