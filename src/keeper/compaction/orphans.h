// Deletes the pages of large collections that no head needs. Clients delete those that they drop, but a
// client may die, and a head may expire or be replaced by a restore.
//
// A fold, a cleaning or a sweep for expired keys names each page that it meets. The keeper remembers those by
// their collections, and keeps asking about them as a client, which knows the rules (client/pages/pages.h).
//
// A keeper may end, or have too many. So a page's segment also counts a byte as expiring, as for Leftovers,
// and the sweep then names its pages again.
#pragma once

#include "client/pages/suspect_levels.h"
#include "keeper/shard_owner.h"

namespace tessera {

class Orphans {
 public:
  static constexpr int64_t kNamedAgainAfterMs = int64_t{15} * 60'000;

  explicit Orphans(ShardOwner& owner) : owner_(owner) {}

  void note(Bytes page_key);

 private:
  using Collections = std::map<std::string, SuspectLevels, std::less<>>;

  void add(Bytes name, Word level, std::span<const uint32_t> pages);
  Task<> keep_sweeping();
  Task<> sweep(Collections& collections);

  ShardOwner& owner_;
  Collections noted_;
  uint64_t bytes_ = 0;  // About what they take.
  Scope running_;
};

}  // namespace tessera
