// Frees segments that are largely dead, by moving what still lives in them.
//
// Under load it leaves garbage up to a share of the live bytes, because the longer it waits the less it
// must copy. It leaves almost none when writes stop, or when memory is short. Expired records count as
// garbage, and their keys are deleted on the way.
//
// Interrupted cleanings can leave victims' records split between them and the last segment that there was
// room for. None of them can then be emptied by copying. So once every victim has lacked room, they all take
// back their records from one segment, the donor, which leaves that one all garbage.
#pragma once

#include <set>

#include "keeper/compaction/segment_walk.h"
#include "keeper/space/crossing.h"

namespace tessera {

class Cleaner {
 public:
  Cleaner(ShardOwner& owner, SegmentTable& segments, Extents& extents, Scratch& scratch,
          Reaper* reaper = nullptr)
      : owner_(owner),
        segments_(segments),
        extents_(extents),
        scratch_(scratch),
        stripe_writer_(owner, segments, extents, &Report::cleaned_bytes, StripeWriter::Reserve::kUse, reaper),
        walk_(owner, segments, kPartBytes),
        crossing_(owner, segments) {}

  enum class Mood : uint8_t { kBusy, kIdle, kShortOfMemory };

  // Chooses a segment if it has none, and says whether it has one now.
  bool due(Mood mood);
  Task<StripeWriter::Result> clean_more(Hand* hand = nullptr);
  // Whether it must log where a victim's records went, for a retired copy. See fold_notes.h.
  void set_keeps_notes(bool keeps) { keeps_notes_ = keeps; }

  // A fellow, which takes other victims at the same time, and fills the same segments. It leaves crossings
  // and any lack of room to the first.
  Cleaner(const Cleaner& first, Scratch& scratch);
  // Several victims that are half moved need more room than the one segment that folding leaves.
  bool has_room_for_fellows(size_t count) const;
  bool has_victim() const { return walk_.current() != nullptr; }
  void drop_victim();
  // Whether every victim has lacked room since a segment was last freed.
  bool lacks_room() const { return !donors_tried_.empty(); }
  const Crossing& crossing() const { return crossing_; }

 private:
  // Each part costs about twenty messages.
  static constexpr uint64_t kPartBytes = 16 * kMiB;

  uint64_t dead_bytes(const SegmentState& state, Mood mood) const;
  bool is_worth_cleaning(const SegmentState& state, Mood mood, uint32_t k) const;
  bool has_room_to_narrow(const SegmentState& state, uint32_t k) const;
  void begin(SegmentState& state, bool takes_back);
  Task<StripeWriter::Result> move_part(std::vector<Candidate> records, bool is_last, Hand* hand);
  void choose_donor();
  Task<> take_back_more(SegmentState& victim);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  Scratch& scratch_;
  StripeWriter stripe_writer_;
  SegmentWalk walk_;
  Crossing crossing_;
  std::set<uint32_t> without_room_;  // Victims whose survivors did not fit. Another may need no room.
  std::set<uint32_t> donors_tried_;  // Since a segment was last freed.
  uint32_t donor_ = 0;
  std::vector<uint32_t> takers_;  // That have yet to take their records back from it.
  // Of the victim's earlier parts. They go with the next, so that a small part pads no stripe.
  std::vector<Candidate> held_back_;
  Buffer held_back_bytes_;
  std::vector<Death> deaths_;  // The victim's as of its choice, in order. A hand may read them during a fold.
  std::set<uint32_t> to_note_;  // The segments that hold the victim's survivors.
  Epoch replayed_epoch_{};      // As of the start of the walk.
  bool keeps_notes_ = false;
  bool hurries_ = false;    // Otherwise it takes what the links have to spare.
  bool is_behind_ = false;  // As of the choice of the victim.
  bool is_fellow_ = false;
  bool taking_back_ = false;
  bool crosses_ = false;  // The victim was chosen for lying in another group.
};

}  // namespace tessera
