// When a write claims its slot, and when it waits for other writers.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {
namespace {

constexpr Cause kContended{TESSERA_UNAVAILABLE, "other writers of the key kept winning until the deadline"};

}  // namespace

// ---- Deciding what to do with the slot ----

void Write::see(SlotAt seen) {
  seen_ = seen;
  if (abandoned() || shared_route() != shard().route(begin(), Use::kWrite)) return resume();
  if (!seen_.slot.intact()) return damaged(seen_.index);
  // A put that may have been applied looks for its own version first.
  saw_newer_put() && (!is_in_doubt() || TESSERA_MUTANT(ow_by_itself)) ? check_overwritten() : decide();
}

void Write::decide() {
  const Slot slot = seen_.slot;
  if (logged_ && (slot.version() != logged_->built_on || route().replayed_epoch > logged_->epoch))
    return settle_doubt();
  if (logged_) return take_turn();

  const bool is_taken = slot.full() || (slot.claims() > 0 && slot.fingerprint() != hash_.fingerprint() &&
                                        !TESSERA_MUTANT(change_fp));
  if (basis_ == Basis::kAbsence && is_taken) basis_ = Basis::kNone;
  if (basis_ != Basis::kAbsence && (!may_hold(slot, hash_) || is_other_key(seen_))) {
    cluster().hints().forget(hash_);
    return resume();
  }
  // A write that will change nothing need not wait for anyone. So one that might not reads before it waits.
  if (slot.full() && basis_ != Basis::kRecord &&
      (!likely_to_write(shard().geometry(), requests_, seen_) ||
       (slot.claims() > 0 && need_record(requests_, slot)))) {
    return read_current(false);
  }
  take_turn();
}

void Write::take_turn() {
  const bool is_alone = !extras_ && seen_.slot.claims() == 0 && !shard().priorities().any_is_taken();
  if (is_alone || !waits_for_its_turn()) seen_.slot.full() ? update() : insert();
}

bool Write::waits_for_its_turn() {
  const Slot slot = seen_.slot;
  const bool claimed = slot.claims() > 0 && !contention().is_stale(seen_, is_among_plain_puts()) &&
                       !contention().is_own(seen_);
  // A failover has voided this write's claim, and those piled on it. Others could only wait them out.
  const bool voided = logged_ && logged_->epoch != route().epoch && contention().left_by_fault(seen_);
  if (voided) TESSERA_PROBE("claim of an ended epoch");
  if (slot.claims() == kMaxClaims || (!voided && (claimed || contention().must_stand_back(route())))) {
    if (!claimed && slot.claims() == kMaxClaims) shard().call_keeper(route(), Call::kClearClaims);
    wait_for_others();
    return true;
  }
  if (slot.claims() > 0) TESSERA_PROBE("claimed over");
  // A slow writer may never see a claim, and still lose every race for one.
  if (!is_among_plain_puts()) contention().press(route());
  set_racing(contention().has_long_been_losing() || contention().is_late());
  return false;
}

// A turn that took several of a game's ticks would be overtaken, or would hold up all other writers.
void Write::set_racing(bool racing) {
  if (std::exchange(racing_, racing) != racing) engine().count_racing(racing ? 1 : -1);
}

// At one step a tick, it may never get from taking a chunk to its publish before the chunk lapses, or before
// another shard's move cuts the connection.
void Write::race_if_late() {
  const Duration age = cluster().peers().sender().heard_at() - begin().time;
  if (extras_ ? contention().is_late() : age > Contention::kLate) set_racing(true);
}

// ---- Waiting for another writer ----

void Write::wait_for_others() {
  set_racing(false);
  job().delay = kContended;
  // Whichever of them is published first ends the others, so none needs priority. All of a batch's look
  // together.
  if (is_among_plain_puts() && cluster().in_batch())
    return look_again(std::max(contention().back_off(), Contention::kRide));
  const Duration pause = contention().back_off();
  // One that has just asked for priority looks at once. In a batch, the look itself waits for a message to
  // ride on.
  if (!is_among_plain_puts() && contention().press(route())) return look_again();
  if (cluster().batching() && (pause <= Contention::kRide || contention().has_priority()))
    return look_again(Contention::kRide);
  // All others stand back for this one, so the key is idle for as long as it pauses.
  if (contention().has_priority()) return look_again();
  sleep(State::kPause, pause);
}

void Write::look_again(Duration patience) {
  admit_queued();
  Round& round = new_round(patience);
  // Knowing whose slot this is spares a round if this put turns out to be overwritten.
  if (seen_.slot.full() && in_log(shard().geometry(), seen_.slot.address()) && !knows_plain(seen_))
    read_.start_in_place(round, shard(), route(), seen_.slot, kRecordHeaderBytes + key_.size());
  round.read(home(), route().slot_address(seen_.index), mutable_bytes_of(shown_));
  contention().start_look(round, route(), patience, is_among_plain_puts());
  await_home(State::kLook);
}

void Write::after_look() {
  contention().end_look();
  note_key_if_read();
  read_ = {};
  see(shown());
}

// A write that arrived meanwhile would otherwise wait for this one's turn, and then for its own.
void Write::admit_queued() {
  if (queued_.empty() || may_be_applied()) return;
  // Among plain puts, one ends sooner by being overwritten, which it must see happen after it began.
  if (is_among_plain_puts()) return;
  TESSERA_PROBE("queued writes joined a waiting one");
  requests_.splice(requests_.end(), queued_);
  job().begin = cluster().moment();
  job().abandoned = false;
  job().needs_time = std::ranges::any_of(requests_, needs_time);
  first_ = {};
  basis_ = Basis::kNone;
}

void Write::back_off() {
  set_racing(false);
  sleep(State::kFreshStart, contention().back_off());
}

}  // namespace tessera
