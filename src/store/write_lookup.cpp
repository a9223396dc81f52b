// How a write finds its slot.
#include "base/check.h"
#include "store/write_steps.h"

namespace tessera {
namespace {

constexpr Cause kIndexFull{TESSERA_UNAVAILABLE, "the index must grow, and no keeper has grown it"};

}  // namespace

Task<Write::Step> Write::look_up() {
  shard_.log().prepare();
  // A write that has logged asks only the slot that it logged in. The key may be elsewhere by now.
  if (logged_ && !TESSERA_MUTANT(doubt_by_key)) co_return co_await read_slot(logged_->index);
  if (logged_ && TESSERA_MUTANT(doubt_by_key)) cluster_.hints().forget(hash_);
  inserting_ = false;
  shard_.priorities().refresh(*route_);

  if (Hint* hint = cluster_.hints().find(hash_); hint != nullptr && hint->index < route_->layout.slots()) {
    const Sighting remembered = hint->sighting();
    if (TESSERA_MUTANT(ow_from_cache) && !first_) first_ = {remembered, route_};
    if (TESSERA_MUTANT(held_on_empty) && !remembered.slot.full()) {
      const bool held = hint->held_epoch == route_->epoch && all_blind(requests_);
      hint->held_epoch = 0;
      plan(nullptr, {});
      inserting_ = held && plan_.kind == Plan::Kind::kRecord;
      co_return inserting_ ? co_await commit(remembered, nullptr) : Step::kLookUp;
    }
    // In a batch, a shortcut for a few writes only adds messages, unless it is likely to work for most.
    const bool shortcut = (!cluster_.batching() || hint->usual_writer) && !first_ && !shard_.full() &&
                          likely_to_write(requests_, remembered) && !contention_.must_stand_back(*route_);
    seen_ = remembered;
    if (shortcut && hint->held_epoch == route_->epoch && hint->plain &&
        !need_record(requests_, remembered.slot)) {
      current_ = {};
      plan(&current_, remembered);
      if (plan_.kind != Plan::Kind::kNothing) {
        hint->held_epoch = 0;  // A number is used for one record only.
        co_return co_await commit({remembered.index, remembered.slot.with_claims(0)}, nullptr);
      }
    } else if (shortcut && remembered.slot.claims() == 0) {
      // If the slot has changed, the claim fails and serves as the READ.
      co_return co_await update();
    }
    co_return co_await read_slot(remembered.index);
  }
  co_return co_await search_buckets();
}

Task<Write::Step> Write::search_buckets() {
  Buckets buckets;
  Round round;
  buckets.read(round, home(), *route_, hash_);
  if (!co_await exchange(round)) co_return Step::kTrouble;
  std::optional<Cause> lost;
  for (size_t i = 0; i < buckets.size(); ++i) {
    if (!may_hold(buckets[i].slot, hash_) || is_other_key(buckets[i])) continue;
    seen_ = buckets[i];
    // Another key with this fingerprint may change faster than it can be ruled out, one look at a time.
    if (other_keys_.empty() && !met_lost_record_) co_return Step::kSeen;
    RecordRead unread;
    const Identity identity = co_await identify(seen_, unread, false);
    if (identity == Identity::kMine) co_return Step::kSeen;
    // That may be another key's record, so the rest are still worth a look.
    if (identity == Identity::kTrouble && job_.delay.status == TESSERA_LOST) {
      lost = std::exchange(job_.delay, kNoAnswer);
      continue;
    }
    if (identity != Identity::kOther)
      co_return identity == Identity::kChanged ? Step::kLookUp : Step::kTrouble;
  }
  // It may also be this key's, which an insert would then put in two slots.
  if (lost) {
    job_.delay = *lost;
    co_return Step::kTrouble;
  }
  co_return buckets.intact() ? co_await place_absent_key(buckets) : damaged(buckets.damage());
}

Task<Write::Step> Write::place_absent_key(const Buckets& buckets) {
  plan(nullptr, {});
  if (plan_.kind == Plan::Kind::kNothing) co_return co_await finish_unchanged();

  std::optional<Sighting> target;
  std::optional<Sighting> foreign_claim;
  for (size_t i = 0; i < buckets.size() && !target; ++i) {
    const Sighting seen = buckets[i];
    if (seen.slot.full() || seen.slot.claims() == 0) continue;
    // A claim with this fingerprint may be for this key, so there is no going round it.
    (seen.slot.fingerprint() == hash_.fingerprint() ? target : foreign_claim) = seen;
  }
  if (!target || TESSERA_MUTANT(ignore_claims)) target = buckets.free_slot(hash_);
  if (!target && TESSERA_MUTANT(change_fp)) target = foreign_claim;
  if (target) {
    seen_ = *target;
    inserting_ = true;
    co_return Step::kSeen;
  }
  TESSERA_PROBE("no free slot");
  if (foreign_claim && contention_.is_stale(*foreign_claim))
    co_await bury_claim(shard_, route_, job_, *foreign_claim);
  shard_.call_keeper(*route_, Call::kGrowIndex);
  job_.delay = kIndexFull;
  co_return Step::kTrouble;
}

// Learns whose key a slot holds. Leaves the record in `current_`, unless its start says enough.
Task<Write::Identity> Write::identify(Sighting seen, RecordRead& read, bool answered, bool whole) {
  if (answered && !whole && RecordCodec::starts_plain(read.bytes(), seen, key_, hash_)) {
    cluster_.hints().note(hash_, seen, true);
    co_return Identity::kMine;
  }
  if (!answered || !read.finish(shard_, seen, current_)) {
    const Fetch result = co_await fetch(shard_, route_, job_, seen, current_);
    if (result == Fetch::kTrouble && job_.delay.status == TESSERA_LOST) {
      met_lost_record_ = true;
      cluster_.hints().forget(hash_);  // The slot may have passed to another key.
    }
    if (result != Fetch::kFound)
      co_return result == Fetch::kChanged ? Identity::kChanged : Identity::kTrouble;
  }
  if (current_.record.key != key_) {
    TESSERA_PROBE("fingerprint of another key");
    std::erase_if(other_keys_, [&](const Sighting& other) { return other.index == seen.index; });
    other_keys_.push_back(seen);
    co_return Identity::kOther;
  }
  cluster_.hints().note(hash_, seen, current_.record.request_ids.empty());
  co_return Identity::kMine;
}

bool Write::knows_plain(Sighting seen) {
  const Hint* hint = cluster_.hints().find(hash_);
  return hint != nullptr && hint->plain && hint->index == seen.index &&
         hint->slot.version() == seen.slot.version();
}

bool Write::is_other_key(Sighting seen) const {
  return std::ranges::any_of(other_keys_, [&](const Sighting& other) {
    return other.index == seen.index && other.slot.version() == seen.slot.version();
  });
}

}  // namespace tessera
