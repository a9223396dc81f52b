// The work on a shard that is serving: folding, cleaning, moving blocks, expiry, scrubbing and its report.
#pragma once

#include "upkeep/cleaner.h"
#include "upkeep/folder.h"
#include "upkeep/indexer.h"
#include "upkeep/mover.h"
#include "upkeep/reaper.h"
#include "upkeep/scrubber.h"
#include "upkeep/spreader.h"

namespace tessera {

// All that it holds can be read again from the servers, and is at the start of each term.
class Chores {
 public:
  explicit Chores(Tenure& tenure);

  // Takes one step of each job that is due. Yields when to call it again.
  Task<Time> step();

  // Whether a standby should replace the home, whose index needs a replay.
  bool wants_new_home() const { return replace_home_ == tenure_.home().salt; }
  // Makes status count the shard's copies among what is yet to move, or no longer.
  void report_waiting_move(bool waiting);
  // Whether a member has a copy or a block of the shard, or that is not known yet.
  bool may_be_on(uint32_t member);
  SegmentTable& segments() { return segments_; }
  Extents& extents() { return extents_; }

 private:
  Task<bool> work();
  Task<bool> do_due_jobs();
  void answer_call(Word call);
  Task<bool> reclaim_and_fold();
  Task<bool> take_stock();
  void queue_report();
  void write_report();
  bool heed(Packer::Result result);

  Tenure& tenure_;
  Scratch scratch_;
  SegmentTable segments_;
  Extents extents_;
  Indexer indexer_;
  Folder folder_;
  Cleaner cleaner_;
  Mover mover_;
  Reaper reaper_;
  Scrubber scrubber_;
  Spreader spreader_{tenure_};

  bool busy_ = false;
  bool move_waits_ = false;
  bool look_for_unused_ = false;
  uint64_t replace_home_ = 0;
  uint64_t quota_ = tenure_.geometry().max_segments;
  uint64_t lendable_ = 0;  // Segments past the quota that garbage may take,
  uint64_t borrowed_ = 0;  // and that it accounts for now.
  bool quota_known_ = false;
  bool room_for_copy_ = true;
  uint64_t swept_revision_ = 0;
  uint64_t stock_revision_ = 0;
  size_t stock_segments_ = 0;
  Time next_stock_;
  Time unsettled_at_;
  Time planned_at_;
  Time next_report_;
};

}  // namespace tessera
