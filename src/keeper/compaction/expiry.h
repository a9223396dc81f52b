// Deletes expired keys that nobody reads. It does so by reading them, as any client would.
#pragma once

#include <deque>

#include "client/store.h"
#include "keeper/compaction/segment_walk.h"

namespace tessera {

class ExpirySweeper {
 public:
  ExpirySweeper(ShardOwner& owner, SegmentTable& segments, Scratch& scratch)
      : owner_(owner), segments_(segments), scratch_(scratch), walk_(owner, segments) {}

  bool due();
  Task<bool> reap_more();

 private:
  Task<> delete_keys();

  ShardOwner& owner_;
  SegmentTable& segments_;
  Scratch& scratch_;
  SegmentWalk walk_;
  Time next_light_walk_;
  struct Key {
    std::string name;
    uint64_t record_bytes;
  };
  std::deque<Key> keys_;
  uint64_t waiting_bytes_ = 0;  // Of their records.
  std::optional<Store> client_;
  // Beside the worker's own loop, because the deletes need it to go on folding.
  Scope deleting_;
};

}  // namespace tessera
