// The work on a shard that is serving. Folding has a lane of its own. Cleaning, rebuilding, work on the
// index, expiry and scrubbing run beside it in bounded steps, and none of them holds it up for longer than
// one step holds the lock on the slots.
#pragma once

#include "keeper/compaction/clean.h"
#include "keeper/compaction/expiry.h"
#include "keeper/compaction/fold.h"
#include "keeper/crew.h"
#include "keeper/failover/checkpoint.h"
#include "keeper/index/resizer.h"
#include "keeper/lanes.h"
#include "keeper/repair/loss_taker.h"
#include "keeper/repair/scrub.h"
#include "keeper/shard_term.h"
#include "keeper/space/budget.h"
#include "keeper/space/log_sizer.h"
#include "keeper/space/rebuild.h"
#include "keeper/space/spreader.h"
#include "keeper/split/splitter.h"
#include "keeper/stream/streamer.h"

namespace tessera {

// All that it holds can be read again from the servers, and is at the start of each term, and whenever
// the keeper has lost touch with most of them.
class Scheduler {
 public:
  explicit Scheduler(ShardTerm& owner);

  // Runs the jobs that are due, for a fraction of a second at most. No job is under way when it ends, so the
  // caller may then change the shard's copies. Yields when to call it again.
  Task<Time> step();

  // Whether a standby should replace the home, whose index needs a replay.
  bool wants_new_home() const { return replace_home_ == owner_.home().salt; }
  // See Spreader::homes_without_etcd().
  uint32_t assumed_homes() const { return budget_.assumed_homes(); }
  // See Extents::site_of_a_lone_copy().
  std::optional<uint32_t> site_of_a_lone_copy() const { return site_of_a_lone_copy_; }
  // Makes status count the shard's copies among what is yet to move, or no longer.
  void report_waiting_move(bool waiting);
  // Whether a member has a copy or a block of the shard, or that is not known yet.
  bool may_be_on(uint32_t member);
  SegmentTable& segments() { return segments_; }
  Extents& extents() { return extents_; }
  LogFolder& folder() { return folder_; }
  Streamer& streamer() { return streamer_; }
  Resizer& resizer() { return resizer_; }
  LogSizer& log_sizer() { return log_sizer_; }
  Splitter& splitter() { return splitter_; }

 private:
  std::vector<Lanes::Job> list_jobs();
  Lanes::Verdict verdict(Time end);

  // These run while no job does.
  Task<bool> prepare();
  Task<> take_stock();
  Task<> free_unused_segments();

  // Out of their segments, into which a retired copy's index points, with no note of that.
  bool may_move_records() const { return !has_retired_copies_; }
  bool may_clean() const;
  bool cleaning_is_stuck() const;
  bool folding_due();
  Task<bool> poll();
  Task<bool> poll_or_fold();
  bool cleaning_due();
  Cleaner::Mood cleaning_mood() const;
  Task<bool> clean();
  Task<bool> keep_cleaning(Cleaner& cleaner, Hand* hand);
  void review_crew();
  void dismiss_fellow_cleaners();
  Time rebuilding_due();
  Task<bool> rebuild();
  Task<bool> copy_index();
  Task<bool> resize_index();
  Task<bool> scrub();
  Time loss_due();
  Task<bool> take_loss();
  void ask_for_new_home();
  void answer_call(Word call);
  bool heed(StripeWriter::Result result);
  void steer_folding();
  bool is_out_of_room();
  bool should_refuse_puts();
  bool may_await_room();
  bool awaits_smaller_log() const { return awaits_room_ && owner_.view().log_shrinks; }

  void queue_report();
  void write_report();

  ShardTerm& owner_;
  Scratch scratch_;  // Of the jobs that walk segments.
  SegmentTable segments_;
  Extents extents_;
  Budget budget_;
  Checkpointer checkpointer_;
  Resizer resizer_;
  Splitter splitter_{owner_, segments_, extents_};
  Reaper reaper_{owner_, segments_};
  LogFolder folder_;
  Spreader spreader_{owner_, budget_};
  LogSizer log_sizer_{owner_, extents_, budget_};
  Cleaner cleaner_;
  struct FellowCleaner {
    explicit FellowCleaner(const Cleaner& first) : cleaner(first, scratch) {}
    Scratch scratch;
    Cleaner cleaner;
  };
  std::deque<FellowCleaner> fellow_cleaners_;
  Rebuilder rebuilder_;
  ExpirySweeper expiry_sweeper_;
  Scrubber scrubber_;
  LossTaker loss_taker_;
  Streamer streamer_{owner_, segments_, [this] { owner_.note_backup(); }};
  Crew crew_{owner_, owner_.context().host};
  Lanes lanes_;

  // As of the start of the step, when the voters had heard of the view. A commit within a step has yet to
  // reach them.
  bool has_retired_copies_ = false;
  bool winds_down_ = false;
  bool move_waits_ = false;
  Epoch replayed_epoch_{};
  Time doubts_settled_at_;
  bool asks_for_new_home_ = false;
  bool look_for_unused_ = false;
  bool awaits_room_ = false;
  uint64_t awaited_at_bytes_ = 0;
  Time awaits_room_until_;
  bool cleaning_frees_nothing_ = false;  // Although the shard is overdrawn.
  std::optional<uint32_t> site_of_a_lone_copy_;
  uint64_t replace_home_ = 0;
  uint64_t swept_revision_ = 0;
  uint64_t stock_revision_ = 0;
  int64_t polled_at_ms_ = 0;
  std::optional<Time> folding_since_;
  Time next_stock_;
  Time unsettled_at_;
  Time planned_at_;
  Time next_report_;
};

}  // namespace tessera
