// Deletes the expired keys that a fold, a cleaning or a sweep has met, thousands at a time.
//
// It takes the three steps of any write, each for all the keys at once: it claims their slots, logs
// tombstones in a chunk of its own, and publishes them. So a renewal, a failover or a rehash meets nothing
// that a client could not have done. It then saves the empty slots in the checkpoints and gives the chunk
// back, so that no fold has to read it.
#pragma once

#include "keeper/compaction/leftovers.h"
#include "keeper/compaction/majority_time.h"
#include "keeper/compaction/orphans.h"
#include "keeper/compaction/own_chunk.h"
#include "keeper/space/segment_table.h"

namespace tessera {

class Reaper {
 public:
  // When to come back to a key that seemed to have expired, and was not deleted.
  static constexpr int64_t kTryAgainMs = 1000;

  struct Key {
    SlotAt seen;
    Record record;                    // Of that slot's version, and checked.
    size_t origin = 0;                // For the caller.
    bool is_far_from_losses = false;  // No given-up slot could pass for its own. The reaper finds that out.
    bool gone = false;                // A later version has been published.
  };

  Reaper(ShardOwner& owner, SegmentTable& segments) : owner_(owner), segments_(segments), time_(owner) {}

  // Spares the keys that have not expired by the majority's time. It also leaves those for which the log has
  // no room or a server does not answer. It takes the slot lock.
  Task<> reap(std::span<Key> keys);
  // Whether its frames must stay in the log, for a retired copy. No reaping may be under way.
  void set_leaves_frames(bool leaves) { leaves_frames_ = leaves; }
  MajorityTime& time() { return time_; }
  Leftovers& leftovers() { return leftovers_; }
  Orphans& orphans() { return orphans_; }

 private:
  struct Deletion {
    Key* key;
    std::string ids;  // The request ids that outlive the value.
    Slot slot;        // As claimed, and then as published.
  };

  Task<> look_for_given_up_slots(std::span<Key> keys);
  bool keeps_slot(const Key& key) const;
  Record successor(const Deletion& deletion) const;
  Task<bool> claim(std::vector<Deletion>& batch);
  Task<bool> log_and_publish(OwnChunk& chunk, std::vector<Deletion>& batch);
  Task<bool> swap_slots(std::vector<Deletion>& batch, std::vector<Slot> desired);
  Task<bool> delete_all(OwnChunk& chunk, std::vector<Deletion> batch);

  ShardOwner& owner_;
  SegmentTable& segments_;
  MajorityTime time_;
  Leftovers leftovers_{owner_};
  Orphans orphans_{owner_};
  bool leaves_frames_ = false;
};

}  // namespace tessera
