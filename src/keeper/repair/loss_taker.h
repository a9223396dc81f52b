// Gives up the records that an operator has accepted as lost, and no others.
//
// Each pass over the index takes as many of the hopeless segments as there is room to salvage. It moves out
// what can be read, marks the other slots that point there as given up, and then frees those segments. Once
// the loss is settled, a last pass empties the slots that were given up.
#pragma once

#include "keeper/compaction/stripe_writer.h"

namespace tessera {

class LossTaker {
 public:
  LossTaker(ShardOwner& owner, SegmentTable& segments, Extents& extents)
      : owner_(owner),
        segments_(segments),
        extents_(extents),
        stripe_writer_(owner, segments, extents, &Report::cleaned_bytes) {}

  // When the next step may begin, or Time::max().
  Time due();
  // No job that erases a segment or commits a view may run beside it.
  Task<StripeWriter::Result> step();

 private:
  using Result = StripeWriter::Result;

  struct Pass {
    Epoch epoch{};
    uint32_t rehashes = 0;
    uint64_t loss = 0;  // 0 if it settles one.
    std::set<uint32_t> segments;
    bool leaves_some = false;      // Other hopeless segments are left for a later pass.
    bool leaves_given_up = false;  // Some slot awaits a restore.
    IndexPoint next_slot;
    uint64_t changed_slots = 0;
  };
  struct Salvage {
    SlotAt seen;
    std::string bytes;
    bool found = false;
  };

  bool is_hopeless(const SegmentState& state) const;
  bool has_all_that_is_left(const Segment& segment) const;
  bool is_in_pass(Slot slot) const;
  void begin_pass();
  void drop_pass();
  void follow_moves();
  Task<> read_record(Segment segment, Salvage& salvage);
  Task<Result> salvage_records(std::span<const SlotAt>& slots, std::map<SlotIndex, Slot>& unreadable);
  Slot replacement(SlotAt seen, Anchor anchor, const std::map<SlotIndex, Slot>& unreadable) const;
  Task<Result> replace_slots(uint64_t count, const std::map<SlotIndex, Slot>& unreadable);
  Task<bool> align_checkpoints(std::span<const SlotAt> live);
  Task<bool> note_gap();
  Task<bool> end_pass();

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  StripeWriter stripe_writer_;
  std::optional<Pass> pass_;
  Time retry_at_;
};

}  // namespace tessera
