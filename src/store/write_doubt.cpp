// How a write can end without seeing its own publish succeed.
#include "base/check.h"
#include "store/write_steps.h"

namespace tessera {
namespace {

// How long a put whose fate is hidden waits for another put to make that fate irrelevant.
constexpr Duration kHopeForOverwrite = 500ms;

}  // namespace

bool Write::has_first_sight(uint32_t index) const {
  // A reading from an older epoch counts only if its home was certainly still the home.
  return first_ && first_->seen.index == index &&
         (first_->route == route_ || shard_.confirmed(*first_->route, job_.begin, Trust::kExact) ||
          TESSERA_MUTANT(ow_across_epochs));
}

// None if the epoch in which this write logged has not ended, or did so too long ago.
CopySet Write::cut_at_ending() const {
  const auto& endings = shard_.view().endings;
  const auto ending = std::ranges::find(endings, logged_->epoch, &Ending::epoch);
  return ending == endings.end() ? 0 : ending->cut_on;
}

// Whether no replay can have found the record. A home that was dropped uncut has passed its log to nobody,
// whereas a standby may have done so in a hand-over that was never committed.
bool Write::missed_every_log() const {
  const CopySet cut_on = cut_at_ending();
  return logged_->may_hold == 0 ||
         (logged_->may_hold == kHomeCopy && cut_on != 0 && (cut_on & kHomeCopy) == 0);
}

// Whether `newest`, which is above the version that this write logged on, was certainly published after the
// write began. It was if it is of a later epoch, and a cut that preceded all of those had yet to come.
bool Write::began_before(const Record& newest) const {
  return newest.epoch != logged_->epoch % kRecordEpochs && (cut_at_ending() & logged_->reached) != 0;
}

// Whether `seen_` shows a plain put that was published after this one began.
bool Write::saw_newer_put() {
  if (!all_blind(requests_) || shard_.full()) return false;
  if (!has_first_sight(seen_.index)) {
    first_ = {seen_, route_};
    return false;
  }
  if (TESSERA_MUTANT(ow_after_log))
    return logged_ && seen_.slot.version() > first_->seen.slot.version() && seen_.slot.blind();
  const bool own_record_settled = !logged_ || seen_.slot.version() > logged_->built_on;
  return seen_.slot.version() > first_->seen.slot.version() && own_record_settled &&
         may_hold(seen_.slot, hash_) && (seen_.slot.blind() || TESSERA_MUTANT(ow_any_write));
}

// This put can be ordered just before that one, where nobody could have seen it.
Task<Write::Step> Write::finish_if_overwritten() {
  // Another key could enter the slot only by a delete and an insert, which raise the version by three.
  const Hint* hint = cluster_.hints().find(hash_);
  const bool same_key = hint != nullptr && hint->index == seen_.index &&
                        seen_.slot.version() >= hint->slot.version() &&
                        seen_.slot.version() - hint->slot.version() < 3;
  if (!same_key) {
    RecordRead read;
    Round round(cluster_.batching() ? Round::kUntilIdle : Duration::zero());
    read.start(round, shard_, *route_, seen_.slot, kRecordHeaderBytes + key_.size());
    shard_.start_confirming(route_, job_.begin, Trust::kExact);
    const bool answered = co_await round;
    const Identity identity = co_await identify(seen_, read, answered);
    if (identity == Identity::kOther) co_return Step::kSeen;
    if (identity != Identity::kMine)
      co_return identity == Identity::kChanged ? Step::kLookUp : Step::kTrouble;
  }
  const bool confirmed = shard_.confirmed(*first_->route, job_.begin, Trust::kExact) ||
                         co_await shard_.confirm(route_, job_.begin, Trust::kExact);
  co_return confirmed ? overwritten() : Step::kTrouble;
}

Write::Step Write::overwritten() {
  TESSERA_PROBE("put overwritten");
  for (Submission& request : requests_) request.result = {.tag = request.result.tag, .message = ""};
  return Step::kDone;
}

// Learns the fate of the logged record. If it is dead, forgets it and returns kSeen.
Task<Write::Step> Write::resolve() {
  const Slot slot = seen_.slot;
  const uint32_t epoch = logged_->epoch;
  const bool replayed = route_->replayed_epoch > epoch;
  // A replay that left the version alone did not find the record, and erased it from the other logs.
  bool dead =
      slot.version() == logged_->built_on || (!replayed && !logged_->unanswered) || missed_every_log();
  if (!dead) {
    TESSERA_PROBE("write in doubt");
    Record newest{.replaced = slot.deleted_version(), .write_id = slot.deleted_by()};
    if (slot.full()) {
      const Fetch result = co_await fetch(shard_, route_, job_, seen_, current_);
      if (result != Fetch::kFound) co_return result == Fetch::kChanged ? Step::kLookUp : Step::kTrouble;
      newest = current_.record;
    } else if (TESSERA_MUTANT(delete_by_number) && plan_.kind == Plan::Kind::kTombstone) {
      newest.write_id = write_id_;
    }
    if (newest.write_id == write_id_) {
      TESSERA_PROBE("doubt ended: applied");
      co_return applied(version_of(seen_));
    }
    // Only the writer of a version holds the number after it, so that record was this write's.
    if (newest.replaced == logged_->number && logged_->number == logged_->built_on + 1) {
      TESSERA_PROBE("doubt ended: applied and replaced");
      co_return applied(version_of({seen_.index, Slot::unused(logged_->number)}));
    }
    // Had the record won the replay, all that followed it would be of later epochs.
    const bool predates_replay = slot.full() && !logged_->unanswered &&
                                 route_->epoch - epoch < kRecordEpochs &&
                                 newest.epoch == epoch % kRecordEpochs;
    dead = newest.replaced < logged_->number || predates_replay;
    if (!dead && slot.full() && slot.blind() && newest.key == key_ && all_blind(requests_) &&
        !shard_.full() && began_before(newest)) {
      co_return overwritten();
    }
  }
  if (!dead && !plan_.repeatable) {
    TESSERA_PROBE("doubt hidden by later writes");
    if (!hidden_since_) hidden_since_ = cluster_.env().now();
    if (!all_blind(requests_) || cluster_.env().now() - *hidden_since_ > kHopeForOverwrite)
      co_return Step::kUnknown;
    co_await sleep_for(cluster_.env(), contention_.back_off());
    co_return Step::kLookUp;
  }
  maybe_applied_ = maybe_applied_ || !dead;
  forget_record();
  inserting_ = false;
  co_return Step::kSeen;
}

void Write::forget_record() {
  logged_.reset();
  if (&requests_ == &job_.requests) job_.in_doubt = maybe_applied_;
}

}  // namespace tessera
