// Moves live records into new stripes, and points the checkpoints and the live index at them. Folding and
// cleaning both end here.
#pragma once

#include "upkeep/extents.h"

namespace tessera {

struct Candidate {
  Bytes bytes;  // A record and its alignment. One from the log has not been checked yet.
  uint64_t address = 0;
};

// The live slots of these records, in order.
Task<bool> read_live_slots(Tenure& tenure, std::span<const Candidate> candidates, std::vector<Slot>& slots);

class Packer {
 public:
  enum class Result : uint8_t {
    kMoved,  // Nothing that matters points at these records' old places any more.
    kInterrupted,
    kNoRoom,
    kDamagedRecord,  // The others were moved.
    kDamagedSlot,
  };

  // Cleaning needs room for one segment to make any more, so folding must leave it that.
  enum class Reserve : uint8_t { kUse, kLeave };

  // Each packer fills segments of its own, which keeps records of different ages apart.
  Packer(Tenure& tenure, SegmentTable& segments, Extents& extents, uint64_t& moved_bytes,
         Reserve reserve = Reserve::kUse)
      : tenure_(tenure),
        segments_(segments),
        extents_(extents),
        moved_bytes_(moved_bytes),
        reserve_(reserve) {}

  Task<Result> move_live(std::span<const Candidate> candidates);
  // Points the slots at these records of a segment again, if they have been moved to another. It needs no
  // room.
  Task<bool> take_back(std::span<const Candidate> candidates);

 private:
  struct Move {
    uint32_t index;
    Slot live;
    Bytes bytes;  // Empty for a tombstone.
    int64_t expires_at_ms = 0;
    bool from_log = false;
    uint64_t new_address = 0;
  };

  Task<SegmentState*> open_segment(uint64_t record_bytes);
  bool can_append(const SegmentState& state) const;
  std::optional<Segment> plan_segment(uint64_t record_bytes) const;
  SegmentState* reopen_segment(uint64_t record_bytes);
  Task<Result> write_stripes(std::span<Move> moves);
  void pack(SegmentState& state, std::span<Move> moves, uint64_t stripes);
  Task<bool> send_stripes(const Segment& segment, uint64_t stripes);
  Task<bool> write_checkpoints(std::span<const Move> moves);
  Task<bool> move_live_slots(std::vector<Move>& moves);

  Tenure& tenure_;
  SegmentTable& segments_;
  Extents& extents_;
  uint64_t& moved_bytes_;
  Reserve reserve_;
  std::optional<uint32_t> open_;
  std::vector<Move> moves_;
  Scratch data_room_;
  Scratch parity_room_;
  MutableBytes data_;  // The stripes that were last packed.
  MutableBytes parity_;
};

}  // namespace tessera
