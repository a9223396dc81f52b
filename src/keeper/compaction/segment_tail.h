// The open segment to which some StripeWriters add stripes. Each reserves a run of them and sends it beside
// the others. A run counts only once all before it do, so a segment has no gaps.
#pragma once

#include "keeper/space/extents.h"

namespace tessera {

class SegmentTail {
 public:
  // Cleaning needs room for one segment to make any more, so folding must leave it that.
  enum class Reserve : uint8_t { kUse, kLeave };

  struct Run {
    SegmentState* state;
    uint32_t first;
    uint32_t stripes;
    bool is_last;  // The next record did not fit.
  };
  // Of some records, how many bytes fit that much room, and whether any are left over.
  using Fit = std::function<std::pair<uint64_t, bool>(uint64_t room)>;

  SegmentTail(ShardOwner& owner, SegmentTable& segments, Extents& extents, Reserve reserve)
      : owner_(owner), segments_(segments), extents_(extents), reserve_(reserve) {}

  // Yields nothing if there is no room for the first record, or it was interrupted. Each run must be
  // finished, and then released once slots point at its records. Those all lie in `slice`: see Segment.
  Task<std::optional<Run>> reserve(uint64_t record_bytes, uint8_t slice, Fit fit);
  Task<bool> finish(Run run, bool was_sent);
  void release(const Run& run);

 private:
  struct Use {
    uint32_t next_stripe = 0;
    uint32_t runs = 0;
    bool broken = false;
  };

  bool can_append(const SegmentState& state) const;
  uint64_t room_in(const SegmentState& state) const;
  std::optional<Segment> plan_segment(uint64_t record_bytes) const;
  SegmentState* reopen_segment(uint64_t record_bytes, uint8_t slice);
  SegmentState& begin_writing(SegmentState& state, uint8_t slice);
  Task<SegmentState*> open_segment(uint64_t record_bytes, uint8_t slice);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  Reserve reserve_;
  std::map<uint8_t, uint32_t> open_;  // By slice.
  std::map<uint32_t, Use> uses_;      // Of the segments that name this as their writer.
  AsyncMutex reserving_{owner_.env()};
  Signal finished_{owner_.env()};
};

}  // namespace tessera
