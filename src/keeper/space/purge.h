// Makes values that were deleted, overwritten or expired disappear from the servers' memory.
//
// Freeing memory does not clear it, and clearing it at once would double what keepers write. So each shard is
// purged in passes. A pass waits until the log has been folded, has every segment rewritten without its dead
// records, which also replaces their parity, and then wipes all memory that holds no record: free extents,
// the ends of segments, the gaps in the copies and the free part of each log.
//
// An extent that one pass frees may be wiped by another shard's next pass, or be taken by a shard that wipes
// it in the pass after. So four passes begin within the time that is promised. An extent cannot slip through
// by changing hands all the time, because cleaning wipes the end of each segment that it frees.
#pragma once

#include "keeper/log_io.h"
#include "keeper/space/extents.h"

namespace tessera {

class Purger {
 public:
  Purger(ShardOwner& owner, SegmentTable& segments, Extents& extents, Scratch& scratch)
      : owner_(owner), segments_(segments), extents_(extents), scratch_(scratch) {}

  // When the next step may begin, or Time::max().
  Time due() const;
  // No job that erases a segment or commits a view may run beside it.
  Task<bool> purge_more();

 private:
  enum class Phase : uint8_t {
    kNone,
    kFolding,
    kSegments,
    kSweep,
    kFreeExtents,
    kTails,
    kGaps,
    kLogs,
    kCommit
  };

  Duration period() const { return Duration(owner_.tuning().purge_after_s * 1s) / 4; }
  Duration since_last_pass() const;
  void enter(Phase phase);
  // Spreads a phase over an eighth of the period, given that this step was that share of it.
  void rest_for_share(uint64_t part, uint64_t whole);
  Task<bool> await_folding();
  void condemn_next_segment();
  Task<bool> list_free_extents();
  Task<bool> wipe_free_extent();
  Task<bool> wipe_next_tail();
  Task<bool> wipe_gap();
  Task<bool> wipe_free_units();
  Task<bool> wipe_units(const Copy& copy, std::vector<uint32_t> units);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  Scratch& scratch_;

  Phase phase_ = Phase::kNone;
  int64_t began_at_ms_ = 0;
  Time stepped_at_;
  double share_ = 0;    // Of its phase, that the last step was.
  bool waits_ = false;  // The last step found that another job has to act first.

  // How far the phase has got.
  std::set<uint64_t> nonces_;  // Of the chunks that were in the log when the pass began.
  std::vector<uint32_t> ids_;  // Of segments, as of `listed_at_`.
  Time listed_at_;
  std::vector<Column> free_;
  size_t listed_ = 0;
  bool holds_extent_ = false;
  Epoch epoch_{};
  size_t copy_ = 0;
  uint64_t offset_ = 0;
  std::vector<bool> wiped_units_;
};

}  // namespace tessera
