// What a write knows of the records that it has logged, and whether any of them may have been applied. It
// does no I/O.
#pragma once

#include <boost/container/small_vector.hpp>

#include "client/write/abandoned.h"
#include "client/write/commit.h"

namespace tessera {

// The records of one write that a replay could still find. All are built on one version of one slot.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small vector never makes it longer.
struct Logged : LoggedAt {
  SlotVersion number{};     // The lowest.
  bool unanswered = false;  // A publish may have succeeded unseen.
  CopySet reached = 0;
  CopySet may_hold = ~CopySet{0};
  // These are of the last record.
  bool met_fence = false;
  std::optional<bool> keeps_number;  // Whether no other write can have got it. Empty until that matters.
  FrameEnd frame_end;
  // The number and epoch of each. No other write of the slot has the same.
  boost::container::small_vector<std::pair<SlotVersion, RecordEpoch>, 1> attempts;

  // Before the first byte of the record is sent.
  void add(const Route& route, const Record& record);
  void note_end(const Publication& publication);

  // Whether a replay, or a publish that went unanswered, may have applied one of them.
  bool is_in_doubt(const Route& route, const View& view) const;
  // Whether `newest`, which is above the version that they are built on, was certainly published after the
  // write began.
  bool began_before(const Record& newest, const View& view) const;
  // Whether the view alone shows that no replay has freed the last one's number.
  bool number_outlasted_the_fence(const View& view) const;

 private:
  CopySet cut_at_ending(const View& view) const;
  bool ended_at_first_try(const View& view) const;
  bool missed_every_log(const View& view) const;
};

}  // namespace tessera
