// Moves live records into new stripes, and points the checkpoints and the live index at them. Folding and
// cleaning both end here. They copy side by side, and take turns under the slot lock to change slots.
#pragma once

#include "keeper/compaction/reaper.h"
#include "keeper/compaction/segment_tail.h"
#include "keeper/hand.h"
#include "keeper/index/live_slots.h"
#include "keeper/space/extents.h"

namespace tessera {

class StripeWriter {
 public:
  enum class Result : uint8_t {
    kMoved,  // Nothing that matters points at these records' old places any more.
    kInterrupted,
    kNoRoom,
    kDamagedRecord,  // The others were moved.
    kDamagedSlot,
  };

  using Reserve = SegmentTail::Reserve;

  // Each stripe_writer fills segments of its own, which keeps records of different ages apart. With a
  // reaper, it deletes the keys that have expired instead of moving their records.
  StripeWriter(ShardOwner& owner, SegmentTable& segments, Extents& extents, ShardOwner::Counter moved_bytes,
               Reserve reserve = Reserve::kUse, Reaper* reaper = nullptr)
      : StripeWriter(owner, segments, extents, moved_bytes,
                     std::make_shared<SegmentTail>(owner, segments, extents, reserve), reaper) {}
  // Another that fills the same segments, and may work at the same time.
  StripeWriter fellow() const { return {owner_, segments_, extents_, moved_bytes_, tail_, reaper_}; }

  // A hand does all but change slots and tables.
  Task<Result> move_live(std::span<const Candidate> candidates, Hand* hand = nullptr);
  // Until then, stripes take only what the links have to spare.
  void give_way_until(Time time) { gives_way_until_ = time; }
  // While there is a list, the last records are added to it and not moved, if they would leave a stripe
  // partly empty.
  void hold_back_in(std::vector<Candidate>* list) { held_back_ = list; }
  // The addresses of live records that move_live() has left in the log since the last call. While servers are
  // missing, a segment can be too narrow for a large record. Its chunk must not be freed.
  std::vector<RecordAddress> take_left_in_log() { return std::exchange(left_in_log_, {}); }
  // While there is a list, each slot that is saved in the checkpoints is added to it.
  void list_saved_slots(std::vector<SlotAt>* list) { saved_slots_ = list; }
  // By how many bytes the records in the checkpoints have grown through this writer, since the last call.
  int64_t take_growth() { return std::exchange(growth_, 0); }
  // Of the last candidates, those whose slots had moved on.
  uint64_t dead_bytes() const { return dead_bytes_; }
  // Points the slots at these records of a segment again, if they have been moved to the segment `from`, or
  // without that to any. It needs no room.
  Task<bool> take_back(std::span<const Candidate> candidates, std::optional<uint32_t> from);

 private:
  struct Move {
    SlotIndex index;
    Slot live;
    Bytes bytes;  // Empty for a tombstone.
    int64_t expires_at_ms = 0;
    bool from_log = false;
    RecordAddress old_address{};
    RecordAddress new_address{};
    bool dropped = false;  // It stays in the log, or its key has been deleted.
    uint8_t slice = 0;     // See label_for().
    bool is_pending = false;
    bool is_page = false;
    bool overwrites = false;  // It is from the log, and its slot was full before.
    Deed deed;
  };

  StripeWriter(ShardOwner& owner, SegmentTable& segments, Extents& extents, ShardOwner::Counter moved_bytes,
               std::shared_ptr<SegmentTail> tail, Reaper* reaper)
      : owner_(owner),
        segments_(segments),
        extents_(extents),
        moved_bytes_(moved_bytes),
        tail_(std::move(tail)),
        reaper_(reaper) {}

  Result choose_moves(ShardOwner& on, std::span<const Candidate> candidates, std::span<const SlotAt> slots);
  Task<Result> copy_and_publish(std::span<const Candidate> candidates, Hand* hand);
  void note_record(ShardOwner& on, const Record& record, SlotAt slot, Move& move);
  Task<> drop_expired();
  Task<bool> drop_unpublished_copies(std::vector<Move>& moves);
  void hold_back(std::vector<Move>& moves);
  Task<Result> read_slots_again(std::vector<Move>& moves);
  Task<Result> write_stripes(std::span<Move> moves, Hand* hand);
  void give_addresses(const SegmentTail::Run& run, std::span<Move> moves);
  // These three may run on a hand's thread.
  Task<bool> find_moves(ShardOwner& on, std::span<const Candidate> candidates, Result& result);
  Task<bool> pack_and_send(ShardOwner& on, const Segment& segment, SegmentTail::Run run,
                           std::span<const Move> moves);
  Task<bool> send_stripes(ShardOwner& on, const Segment& segment, SegmentTail::Run run, Time gives_way_until);
  bool is_written(RecordAddress address, uint64_t size) const;
  Task<bool> write_checkpoints(std::span<const Move> moves);
  Task<bool> move_live_slots(std::vector<Move>& moves);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  ShardOwner::Counter moved_bytes_;
  std::shared_ptr<SegmentTail> tail_;
  Reaper* reaper_;
  std::vector<SegmentTail::Run> runs_;  // Whose records no slot points at yet.
  int64_t growth_ = 0;
  uint64_t dead_bytes_ = 0;
  bool sorts_ = false;  // The shard is to split.
  std::vector<SlotAt>* saved_slots_ = nullptr;
  std::vector<Candidate>* held_back_ = nullptr;
  Time gives_way_until_ = Time::min();
  std::vector<Move> moves_;
  std::vector<Reaper::Key> expired_;               // Those of them that seem to have.
  std::vector<std::pair<SlotAt, Bytes>> pending_;  // Those that a transaction has yet to finish, by key.
  std::vector<Bytes> pages_;                       // Their keys.
  std::vector<RecordAddress> left_in_log_;
  Scratch data_room_;
  Scratch parity_room_;
  MutableBytes data_;  // The stripes that were last packed.
  MutableBytes parity_;
};

}  // namespace tessera
