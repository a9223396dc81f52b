// What a lease request does to its key. It does no I/O.
//
// The key's value is "TOKEN OWNER", or "TOKEN" alone once the lease is released. The key expires a day after
// the lease lapses. A new token is above the last one, and no less than the cluster's time in microseconds.
// So tokens also rise after the key has gone, through expiry or a restore from an older backup.
//
// A delete can follow the last token sooner than clocks can tell. So the key also keeps that token among its
// request ids, which outlast any write.
#pragma once

#include "client/job.h"
#include "format/guard.h"

namespace tessera {

struct LeasePlan {
  Cause cause;
  int64_t token = 0;  // A refused caller gets none, or it could pass for the holder.
  bool token_is_new = false;
  // What the key is to hold.
  std::string value;
  int64_t expires_at_ms = 0;
};

// The old term has passed only by the earliest that the time may be. A new term counts from `start_ms`, and a
// new token is at least `least_token`.
LeasePlan plan_lease(const Submission& request, const KeyContents& current, int64_t earliest_ms,
                     int64_t start_ms, int64_t least_token, int64_t last_loss_ms);

// The request id that stands for a token, and the token for which an id stands, or else 0.
RequestId id_of_token(int64_t token, int64_t now_ms);
int64_t token_in(const RequestId& id);

// When the lease in a key lapses, or 0 if it has been released or there is none.
int64_t lapse_of(const KeyContents& contents);

}  // namespace tessera
