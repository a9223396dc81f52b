// Keeps count of what has expired in each segment, and has those keys deleted that cleaning will not soon
// meet.
#pragma once

#include "keeper/compaction/segment_walk.h"

namespace tessera {

class ExpirySweeper {
 public:
  ExpirySweeper(ShardOwner& owner, SegmentTable& segments, Reaper& reaper, Scratch& scratch)
      : owner_(owner), segments_(segments), reaper_(reaper), scratch_(scratch), walk_(owner, segments) {}

  // Turns what has expired into garbage, for the budget and the cleaner. It is cheap to call often.
  void count_expired();
  bool due();
  Task<bool> reap_more();

 private:
  ShardOwner& owner_;
  SegmentTable& segments_;
  Reaper& reaper_;
  Scratch& scratch_;
  SegmentWalk walk_;
  Time next_count_;
  Time next_light_walk_;
  std::optional<int64_t> counted_at_ms_;  // Empty if the last count found nothing, or lacked the time.
};

}  // namespace tessera
