// How a write ends the chances of an earlier record, by publishing one that changes nothing.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {

// Returns false if this client has no abandoned record of the key that could still be applied.
bool Write::awaits_abandoned_record() {
  const LoggedAt* abandoned = engine_.abandoned().find(key_);
  if (abandoned == nullptr) return false;
  // An earlier store's record may even be of a cluster that has been created anew since.
  if (abandoned->index_epoch != route_->epoch_of(abandoned->index) ||
      route_->replayed_epoch > abandoned->epoch ||
      (TESSERA_MUTANT(any_move_ends_doubt) && shard_->view().index_epoch > abandoned->epoch)) {
    engine_.abandoned().remove(key_);
    return false;
  }
  seen_.index = abandoned->index;
  new_round().read(home(), route_->slot_address(seen_.index), mutable_bytes_of(shown_));
  await_home(&Write::after_abandoned_slot);
  return true;
}

void Write::after_abandoned_slot() {
  seen_.slot = route_->loaded(shown_);
  if (!seen_.slot.intact()) return damaged(seen_.index);
  if (seen_.slot.version() != engine_.abandoned().find(key_)->built_on) {
    engine_.abandoned().remove(key_);
    return resume();
  }
  TESSERA_PROBE("abandoned record outbid");
  if (!seen_.slot.full()) return outbid();
  detour(fetch(*shard_, route_, job_, seen_, current_), &Write::after_outbid_fetch);
}

void Write::after_outbid_fetch(Fetch fetch) {
  if (fetch == Fetch::kFound) return outbid();
  fetch == Fetch::kChanged ? resume() : retry();
}

// A tombstone for an empty slot, and otherwise a copy of `current_` that users cannot tell from it.
Record Write::unchanged_record(SlotAt base) const {
  Record record{.tombstone = true};
  if (base.slot.full()) {
    record = current_.record;
    const tessera_version version = version_of(shard_->geometry(), base, record);
    record.kept_version = {version.slot, version.number};
    record.blind = false;
    record.key_tag = hash_.tag();
    record.place = route_->layout.place_of(hash_, base.index);
  }
  record.slot = base.index;
  record.version = base.slot.granted_number();
  record.replaced = base.slot.version();
  record.epoch = in_record(route_->epoch);
  return record;
}

// A record may have been logged on top of `seen_`, so a claim there cannot simply be cleared. A record with a
// higher number overtakes it.
void Write::outbid() {
  if (seen_.slot.claims() == kMaxClaims) {
    shard_->call_keeper(*route_, Call::kClearClaims);
    return retry();
  }
  if (awaits_room(frame_bytes(unchanged_record(seen_).size()), &Write::outbid)) return;
  claim_.emplace(*route_, seen_, seen_.slot.fingerprint()).send(new_round());
  await_home(&Write::after_outbid_claim);
}

void Write::after_outbid_claim() {
  if (!claim_->granted()) claim_.reset();
  if (!claim_ || claim_->lapsed()) return retry();
  const SlotAt base = claim_->claimed();
  const Record record = unchanged_record(base);
  if (!shard_->log().has_room(route_, frame_bytes(record.size()), *ticket_)) return retry();
  ticket_->give_back();
  outbidding_ = true;
  log(base, record, base.slot.fingerprint(), false);
}

}  // namespace tessera
