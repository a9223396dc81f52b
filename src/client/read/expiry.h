// How a reader decides that a key has expired, so that no other client can find it alive afterwards.
#pragma once

#include "client/read/lookup.h"
#include "format/guard.h"

namespace tessera {

class Engine;

// A READ of the home's expiry horizon, which must follow the start of the request.
class HorizonRead {
 public:
  void start(Round& round, Link& home) { round.read_last(home, kExpiryHorizonAt, mutable_bytes_of(word_)); }
  // Returns the Unix time up to which records count as expired, if the cluster's time is known. `seen_at`
  // must not precede the READ that showed their slots, or a record that was published after its own expiry
  // would pass for alive.
  std::optional<int64_t> expired_through_ms(Cluster& cluster, const Job& job, Time seen_at) const;
  Word word() const { return word_; }

 private:
  Word word_;
};

// A ghost is absent to a reader whatever the time.
inline bool may_expire(const Record& record) {
  return record.expires_at_ms != 0 && record.expires_at_ms != kPendingExpiry && !record.ghost;
}

// A reader that has had Fetch::kChanged more often than this takes a turn among the key's writers.
constexpr uint32_t kMostExpiriesMissed = 1;

// Raises the horizon on all the route's copies to a time that has passed, unless this client has done so.
Task<bool> declare_expired(Shard& shard, std::shared_ptr<Route> route, Time begin, int64_t through_ms);

// Makes the expiry of the sighted record final. Fetch::kFound means that the key may be reported as absent,
// and Fetch::kChanged that its slot must be read again.
Task<Fetch> finalize_expiry(Engine& engine, Shard& shard, std::shared_ptr<Route> route, Job& job, SlotAt seen,
                            Fetched expired);

}  // namespace tessera
