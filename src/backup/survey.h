// What a restore needs to know of the cluster before it writes: whether there are keys, which are lost, and
// which absent keys remember request ids.
#pragma once

#include <atomic>
#include <deque>

#include "backup/connection.h"
#include "follower/blocks.h"
#include "follower/index_reader.h"

namespace tessera::backup {

// Calls `visit` with the records whose slots `wanted` accepts, until it returns false. Records that are
// unreadable are passed over.
void visit_records(Connection& connection, const std::function<bool(Slot)>& wanted,
                   const std::function<bool(const Record&)>& visit);

// Has the keepers size the indexes for so many keys in all, and gives them a moment. It only saves time.
void announce_keys(Connection& connection, uint64_t keys);

// The keys that `tessera accept-loss` has given up, and that no restore has settled since.
class LostKeys {
 public:
  enum class Verdict : uint8_t {
    kNotLost,
    kLost,      // And the entry has the value that was lost, or nothing says otherwise.
    kOlder,     // It is lost, and was written after the entry.
    kOutdated,  // A lost part of the log took it back to a value from before the entry.
  };

  // Waits until every shard has acted on the last accepted loss.
  explicit LostKeys(Connection& connection);

  // The number of the last accepted loss, or 0 if all are settled.
  uint64_t open_loss() const { return open_loss_; }
  // The shards in which any key may be lost.
  std::vector<ShardId> blind_shards() const;

  // `same_cluster` says whether the entry's version is one of this cluster's. Threads may call it at once.
  Verdict judge(const Entry& entry, bool same_cluster);
  // The shards and slots of the lost records that no entry has matched.
  std::vector<std::pair<uint32_t, uint32_t>> unmatched() const;

 private:
  struct Suspect {
    SlotAt seen;
    std::atomic<bool> matched = false;
  };
  struct ShardLosses {
    bool blind = false;
    std::optional<CopyLayout> layout;
    std::deque<Suspect> suspects;  // In order: the lost slots, and in a blind shard all that are full.
  };

  Geometry geometry_;
  uint64_t open_loss_ = 0;
  std::deque<ShardLosses> shards_;
};

}  // namespace tessera::backup
