// Takes a shard's segments from the group that it has left to its working group.
//
// Each group may lose m servers, so a segment with blocks in two of them would survive too little. Blocks
// therefore never cross. Cleaning writes the records to new segments instead, and this says which segment it
// takes next, and when. Before a split, it does the same for the segments that have keys of both halves.
#pragma once

#include "keeper/compaction/stripe_writer.h"

namespace tessera {

class Crossing {
 public:
  Crossing(ShardOwner& owner, SegmentTable& segments) : owner_(owner), segments_(segments) {}

  // Of the segments in other groups that `can_clean` accepts, the one with the fewest blocks to spare. It
  // passes over those whose records would be less safe in a new segment for now.
  SegmentState* next(const std::function<bool(const SegmentState&)>& can_clean);
  uint64_t bytes_to_move() const;
  // Whether one of them lacks a block, which no rebuild will replace.
  bool is_urgent() const;

  // Crossing keeps to the pace of rebuilds.
  void note_step(Time began, std::span<const Candidate> records);
  bool rests() const;

 private:
  std::vector<SegmentState*> left_behind() const;
  int64_t spare_blocks(const SegmentState* state) const;

  ShardOwner& owner_;
  SegmentTable& segments_;
  Time step_began_;
  uint64_t step_bytes_ = 0;
};

}  // namespace tessera
