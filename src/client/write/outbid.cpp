// How a write ends the chances of an earlier record, by publishing one that changes nothing.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {

// Returns false if this client has no abandoned record of the key that could still be applied.
bool Write::awaits_abandoned_record() {
  const LoggedAt* abandoned = engine().abandoned().find(key_);
  if (abandoned == nullptr) return false;
  // An earlier store's record may even be of a cluster that has been created anew since.
  if (abandoned->index_epoch != route().epoch_of(abandoned->index) ||
      route().replayed_epoch > abandoned->epoch ||
      (TESSERA_MUTANT(any_move_ends_doubt) && shard().view().index_epoch > abandoned->epoch)) {
    engine().abandoned().remove(key_);
    return false;
  }
  read_slot(State::kAbandonedSlot, abandoned->index);
  return true;
}

void Write::after_abandoned_slot() {
  seen_ = shown();
  if (!seen_.slot.intact()) return damaged(seen_.index);
  if (seen_.slot.version() != engine().abandoned().find(key_)->built_on) {
    engine().abandoned().remove(key_);
    return resume();
  }
  TESSERA_PROBE("abandoned record outbid");
  if (!seen_.slot.full()) return outbid();
  await_record(State::kRecordToOutbid, seen_);
}

void Write::after_record_to_outbid(Fetch fetch) {
  if (fetch == Fetch::kFound) return outbid();
  fetch == Fetch::kChanged ? resume() : retry();
}

// A tombstone for an empty slot, and otherwise a copy of `current_` that users cannot tell from it.
Record Write::unchanged_record(SlotAt base) const {
  Record record{.tombstone = true};
  if (base.slot.full()) {
    record = extras_->current.record;
    const tessera_version version = version_of(shard().geometry(), base, record);
    record.kept_version = {version.slot, version.number};
    record.blind = false;
    record.key_tag = hash_.tag();
    record.place = route().layout.place_of(hash_, base.index);
  }
  record.slot = base.index;
  record.version = base.slot.granted_number();
  record.replaced = base.slot.version();
  record.epoch = in_record(route().epoch);
  return record;
}

// A record may have been logged on top of `seen_`, so a claim there cannot simply be cleared. A record with a
// higher number overtakes it.
void Write::outbid() {
  if (seen_.slot.claims() == kMaxClaims) {
    shard().call_keeper(route(), Call::kClearClaims);
    return retry();
  }
  if (awaits_room(State::kRoomToOutbid, frame_bytes(unchanged_record(seen_).size()))) return;
  number_.claim(new_round(), route(), seen_, seen_.slot.fingerprint());
  await_home(State::kOutbidClaim);
}

void Write::after_outbid_claim() {
  if (!number_.granted()) number_.forget();
  if (!number_ || number_.lapsed()) return retry();
  const SlotAt base = number_.base();
  const Record record = unchanged_record(base);
  if (!shard().log().has_room(shared_route(), frame_bytes(record.size()), ticket_)) return retry();
  ticket_.give_back();
  const Commit::Setting at{shard(), route(), new_round()};
  commit_.open(shard(), route(), shard().log().chunk_for(frame_bytes(record.size())), false);
  commit_.log(at, entry_, base, record, hash_, false);
  commit_.end_step(at);
  await_unfenced(State::kOutbidCommit);
}

// However it ends, the slot is read again.
void Write::step_outbid_commit() {
  if (!step_commit()) return;
  number_.forget();
  back_off();
}

}  // namespace tessera
