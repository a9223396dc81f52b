// Looks for flipped bytes in a shard's indexes, logs, records and parity, and repairs what it can.
#pragma once

#include "upkeep/segment_walk.h"

namespace tessera {

class Scrubber {
 public:
  Scrubber(Tenure& tenure, SegmentTable& segments, Scratch& scratch)
      : tenure_(tenure),
        segments_(segments),
        scratch_(scratch),
        walk_(tenure),
        last_began_(tenure.env().now()) {}

  // A client or another job has met damage.
  void hurry() { alarmed_ = true; }
  bool due();
  Task<bool> scrub_more();
  // Whether a live slot is damaged. Only a replay can repair one, so a standby must become the home.
  bool take_need_for_new_home() { return std::exchange(needs_new_home_, false); }

 private:
  struct Pass {
    uint64_t answers = 0;  // The request that was the latest when it began.
    bool urgent = false;
    uint64_t next_slot = 0;
    uint32_t next_log_unit = 0;
    std::vector<uint32_t> segments;
    size_t total_segments = 0;
  };

  Task<bool> scrub_slots();
  Task<bool> scrub_logs();
  Task<bool> scrub_segment(SegmentState& state);

  Tenure& tenure_;
  SegmentTable& segments_;
  Scratch& scratch_;
  SegmentWalk walk_;
  std::optional<Pass> pass_;
  bool alarmed_ = false;
  bool needs_new_home_ = false;
  Time last_began_;
  Time next_alarm_;
  Time next_step_;
};

}  // namespace tessera
