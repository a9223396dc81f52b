// Looks for flipped bytes in a shard's indexes, logs, records and parity, and repairs what it can.
//
// A pass reads the copies' indexes and logs, and then the segments. It reads those with what the links have
// to spare. When a client meets damage, a slot that it names is repaired at once, because a key is waiting.
// The indexes and logs are then read again, within a tenth of the time. The segment that the client named is
// read next, so that damage which fails gets is reported long before a whole pass would come to it. A
// scheduled pass can take hours, so a new keeper goes on with it.
#pragma once

#include "keeper/compaction/segment_walk.h"
#include "keeper/copy_io.h"

namespace tessera {

class Scrubber {
 public:
  Scrubber(ShardOwner& owner, SegmentTable& segments, Scratch& scratch)
      : owner_(owner), segments_(segments), scratch_(scratch), walk_(owner, segments) {}

  // A client or another job has met damage.
  void hurry(std::optional<uint32_t> segment = std::nullopt) {
    alarmed_ = true;
    if (segment) suspects_.insert(*segment);
  }
  bool due();
  // Whether its next step needs no slot and no chunk.
  bool is_among_segments();
  Task<bool> scrub_more();
  void describe(Report& report) const;
  // Takes up the last keeper's bookmark, the first time. Call it before a report replaces that.
  Task<bool> resume();
  // Whether a live slot is so damaged that only a replay can repair it, for which a standby must become the
  // home.
  bool take_need_for_new_home() { return std::exchange(needs_new_home_, false); }

 private:
  struct Pass {
    uint64_t answers = 0;  // The request that was the latest when it began.
    bool requested = false;
    bool routine = false;  // The schedule began it.
    std::optional<Time>
        alarm;  // When the present reading of the indexes and logs began, if an alarm began it.
    bool has_segments = false;  // Otherwise it only answers an alarm, and does not count as a scrub.
    int64_t began_at_ms = 0;
    bool repaired = false;
    IndexPoint next_slot;
    uint32_t next_log_unit = 0;
    std::vector<uint32_t> segments;
    size_t total_segments = 0;
  };

  enum class Damaged : uint8_t { kNeither, kLive, kSaved, kBoth, kUnknown };

  bool routine_pass_due();
  bool awaits_outcome();
  uint64_t request_to_answer() const;
  void begin_pass(bool with_segments);
  uint64_t bookmark() const;
  void skip_to(uint64_t bookmark);
  Task<bool> end_pass();
  void count_repair();
  Task<Damaged> ask_records(const Copy& standby, SlotAt live, Slot saved);
  Task<Damaged> judge(const Copy& standby, SlotAt live, IndexWalk& index, IndexWalk& checkpoint);
  Task<std::vector<Damaged>> compare(const Copy& standby, IndexWalk& index, IndexWalk& checkpoint);
  Task<bool> mend_live_slot(SlotAt& live, Slot saved);
  Task<bool> scrub_suspect_slot();
  Task<bool> scrub_slots(IndexWalk index);
  Task<bool> scrub_logs();
  bool start_again(const SegmentState& state);
  Task<bool> scrub_segment(SegmentState& state);

  ShardOwner& owner_;
  SegmentTable& segments_;
  Scratch& scratch_;
  SegmentWalk walk_;
  std::optional<Pass> pass_;
  uint64_t percent_ = 0;
  std::optional<uint64_t> inherited_bookmark_;  // 0 once a pass has used it.
  int64_t scrubbed_at_ms_ = 0;                  // As in the view, which may be behind.
  bool alarmed_ = false;
  std::set<uint32_t> suspects_;  // The segments that alarms have named.
  bool needs_new_home_ = false;
  std::set<std::pair<Epoch, SlotIndex>> await_new_home_;  // Clients name these slots again and again.
  Duration rest_{};  // Between passes over the segments that alarms begin.
  Time next_alarmed_segments_;
  Time next_alarm_;
  Time next_step_;
};

}  // namespace tessera
