// What a write reads beside its claim, and what it makes of that.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {

// ---- Claiming a slot that holds the key ----

void Write::update() {
  // Before the claim, so that a full log does not leave claims standing.
  if (awaits_room(State::kRoomToUpdate, likely_frame_bytes(requests_, seen_.slot))) return;
  read_current(true);
}

// Reads as much of the record as the plan needs, beside the claim if there is one. With no claim, nothing
// checks the slot again, so `seen_` must be what the home has shown since the write began.
void Write::read_current(bool claims) {
  const Slot slot = seen_.slot;
  const bool whole = (slot.annotated() && !TESSERA_MUTANT(trust_header)) || need_record(requests_, slot);
  const bool nothing = logged_ || (!whole && knows_plain(seen_));
  // Even the key may have to be fetched with all of its record.
  if (!nothing && slot.length() >= kLargeAnswerBytes && !reserve_memory(slot.length())) return;

  Round& round = new_round();
  if (claims) number_.claim(round, route(), seen_, hash_.fingerprint());
  // A plan may keep the whole record for long, so that must not lie among other replies.
  if (whole && !nothing) read_.start(round, shard(), route(), slot);
  if (!whole && !nothing)
    read_.start_in_place(round, shard(), route(), slot, kRecordHeaderBytes + key_.size());
  // Behind the claim: a reader that makes the expiry final either sees the claim, or is seen here.
  if (slot.expires() || serves_a_transaction()) horizon_.start(round, home());
  await_home(nothing ? State::kClaim : whole ? State::kRecord : State::kKey);
}

// If it fails, the write waits, and then starts afresh.
bool Write::reserve_memory(uint64_t bytes) {
  if (bytes <= admitted_bytes_) return true;
  release_memory();
  if (MemoryLine* line = engine().admit_fetch(*this, bytes)) {
    admitted_by_ = line;
    admitted_bytes_ = static_cast<uint32_t>(bytes);
    return true;
  }
  set_racing(false);
  release_number();
  ticket_.give_back();
  return false;
}

void Write::release_memory() {
  if (admitted_bytes_ != 0) engine().release_fetch(*admitted_by_, std::exchange(admitted_bytes_, 0));
}

void Write::after_update_claim() {
  if (number_ && !number_.granted()) {
    // The record that was read still tells whose slot this was, which spares a READ if this put is
    // overwritten.
    note_key_if_read();
    read_ = {};
    contention().count_loss();
    // The writers of another key with this fingerprint would never stand back for this one.
    if (!logged_ && !knows_key_in(seen_)) return await_record(State::kWinner, seen_);
    return lose_claim();
  }
  if (logged_) return start_commit();
  if (state_ == State::kClaim) return after_current(Identity::kMine, kUnread);
  Fetched current;
  const std::optional<Identity> identity = identify_from_read(state_ == State::kRecord, current);
  identity ? after_current(*identity, current) : await_record(State::kCurrent, seen_);
}

void Write::after_current(Identity identity, const Fetched& current) {
  if (identity == Identity::kMine) plan(&current, seen_);
  if (identity == Identity::kMine && plan_.kind != Plan::Kind::kNothing) {
    basis_ = Basis::kRecord;
    return number_ ? start_commit() : see(seen_);
  }
  release_number();
  if (identity == Identity::kMine) return finish_unchanged();
  if (identity == Identity::kOther) cluster().hints().forget(hash_);
  identity == Identity::kTrouble || identity == Identity::kLost ? retry() : resume();
}

// The results rest on the home's bytes alone, like a get's. But a transaction goes on to write other keys
// because of them, and no write may rest on a clock.
void Write::finish_unchanged() {
  job().needs_time = plan_.lacks_time;
  if (job().needs_time) return resume();
  const bool resolves = std::ranges::any_of(requests_, [](const Submission& request) {
    return request.part != nullptr &&
           (request.part->role == Role::kFinish || request.part->role == Role::kFence);
  });
  if (awaits_horizon(State::kStandbys)) return;
  if (awaits_standbys(State::kStandbys, resolves ? Trust::kExact : Trust::kLease)) return;
  lost_a_request() ? resume() : applied({});
}

// ---- Claiming an empty slot ----

void Write::insert() {
  if (awaits_room(State::kRoomToInsert, likely_frame_bytes(requests_, seen_.slot))) return;
  // Of two inserts of one key, the later claim is followed by a READ that shows the earlier.
  number_.claim(new_round(), route(), seen_, hash_.fingerprint());
  read_buckets(State::kInsertClaim);
}

void Write::after_insert_claim() {
  keep_buckets();
  if (!number_.granted()) return lose_claim();
  search_->buckets.admit_insert(seen_.index, search_->anchors) ? start_commit() : check_neighbours();
}

void Write::check_rivals() {
  while (search_->next < search_->buckets.size()) {
    const SlotAt rival = search_->buckets[search_->next++];
    if (rival.index == seen_.index || !search_->buckets.is_rival(rival.slot) || rival.slot.lost()) continue;
    if (rival.slot.full()) {
      if (is_other_key(rival)) continue;
      return await_record(State::kRival, rival);
    }
    TESSERA_PROBE("insert met a rival claim");
    release_number();
    if (!contention().is_stale(rival)) return back_off();
    seen_ = rival;
    return bury_stale_claim();
  }
  start_commit();
}

void Write::after_rival(Identity identity) {
  if (identity == Identity::kOther) return check_rivals();
  TESSERA_PROBE("insert found its key elsewhere");
  release_number();
  identity == Identity::kTrouble || identity == Identity::kLost ? retry() : resume();
}

// Ends another writer's stale claim on the empty slot `seen_`.
void Write::bury_stale_claim() {
  TESSERA_PROBE("stale claim buried");
  outbid();
}

void Write::lose_claim() {
  const SlotAt found = number_.found();
  number_.forget();
  see(found);
}

// Gives up a claim that was granted, and under which nothing has been sent.
void Write::release_number() {
  if (number_.is_claim() && number_.granted()) number_.release();
  if (number_.is_claim() && number_.lapsed()) contention().note_left(number_.base());
  number_.forget();
}

}  // namespace tessera
