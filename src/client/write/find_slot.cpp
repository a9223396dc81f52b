// How a write finds its slot.
#include "base/check.h"
#include "client/read/outage.h"
#include "client/write/write.h"

namespace tessera {
namespace {

constexpr Cause kIndexFull{TESSERA_UNAVAILABLE, "the index must grow, and no keeper has grown it"};
constexpr Cause kIndexGrows{TESSERA_UNAVAILABLE, "new keys come faster than the index can grow"};

// Another key could enter the slot only by an insert, which makes the version jump.
bool holds_same_key(SlotAt earlier, SlotAt later) {
  return earlier.index == later.index && later.slot.version() - earlier.slot.version() < kEmptySlotJump;
}

void set_aside(Shard& shard, List<Submission>& requests) {
  for (Submission& request : requests) shard.log().admission().set_aside(request);
}

}  // namespace

void Write::look_up() {
  if (!contention_) {
    contention_.emplace(*shard_, hash_, job_.begin.time);
    ticket_.emplace(shard_->log(), job_);
  }
  race_if_late();
  shard_->log().prepare();
  if (awaits_abandoned_record()) return;
  if (logged_ && logged_->index_epoch != route_->epoch_of(logged_->index)) return follow_rehash();
  // A write that has logged asks only the slot that it logged in. The key may be elsewhere by now.
  if (logged_ && !TESSERA_MUTANT(doubt_by_key)) return read_slot(logged_->index);

  inserting_ = false;
  shard_->priorities().refresh(*route_, job_.begin.time);
  Hint* hint = logged_ ? nullptr : cluster_.hints().find(hash_);
  if (hint != nullptr && route_->layout.index().holds(hint->index)) return use_hint(*hint);
  buckets_.read(new_round(), home(), *route_, hash_);
  next_in_buckets_ = 0;
  lost_candidate_.reset();
  doubts_absence_ = doubts_absence(*shard_);
  await_home(&Write::search_buckets);
}

// A held number lapses with the epoch, and with the connection, which a copy of this process does not have.
uint32_t Write::holding_period() const {
  const Link* link = route_->home().peer->current();
  const uint64_t connection = link != nullptr && link->open() ? link->welcome().connection : 0;
  return static_cast<uint32_t>(low_bits(mix((connection << 24) + route_->epoch), 30)) | 1;
}

void Write::use_hint(Hint& hint) {
  seen_ = hint.sighting();
  // In a batch, a shortcut for a few writes only adds messages, unless it is likely to work for most.
  const bool shortcut = (!cluster_.batching() || hint.usual_writer) && !first_ && !shard_->full() &&
                        likely_to_write(shard_->geometry(), requests_, seen_) &&
                        !contention_->must_stand_back(*route_);
  if (shortcut && hint.held_epoch == holding_period() && !seen_.slot.annotated() &&
      !need_record(requests_, seen_.slot)) {
    current_ = {};
    plan(&current_, seen_);
    if (plan_.kind != Plan::Kind::kNothing) {
      hint.held_epoch = 0;  // A number is used for one record only.
      held_on_ = route_->home().peer->shared_link();
      seen_.slot = seen_.slot.with_claims(0);
      return start_commit();
    }
  } else if (shortcut && seen_.slot.claims() == 0) {
    // If the slot has changed, the claim fails and serves as the READ.
    return update();
  }
  read_slot(seen_.index);
}

void Write::read_slot(SlotIndex index) {
  seen_.index = index;
  new_round().read(home(), route_->slot_address(index), mutable_bytes_of(shown_));
  await_home(&Write::after_slot);
}

void Write::after_slot() { see({seen_.index, route_->loaded(shown_)}); }

void Write::search_buckets() {
  while (next_in_buckets_ < buckets_.size()) {
    const SlotAt candidate = buckets_[next_in_buckets_++];
    if (!may_hold(candidate.slot, hash_) || is_other_key(candidate)) continue;
    // Another key with this fingerprint may change faster than it can be ruled out, one look at a time.
    if (other_keys_.empty() && !met_lost_record_) return see(candidate);
    seen_ = candidate;
    return detour(fetch_identity(candidate), &Write::after_search_identity);
  }
  // A lost record may also be this key's, which an insert would then put in two slots.
  if (lost_candidate_ || doubts_absence_) {
    job_.delay = lost_candidate_.value_or(cause_of_doubt(*shard_));
    return retry();
  }
  buckets_.intact(cluster_.settings().restores) ? place_absent_key() : damaged(buckets_.damaged_slot());
}

void Write::after_search_identity(Identity identity) {
  if (identity == Identity::kMine) return see(seen_);
  if (identity == Identity::kChanged) return resume();
  if (identity == Identity::kTrouble) return retry();
  if (identity == Identity::kLost) {
    // That may be another key's record, so the rest are still worth a look.
    lost_candidate_ = std::exchange(job_.delay, kNoAnswer);
  }
  search_buckets();
}

void Write::place_absent_key() {
  plan(nullptr, {});
  if (plan_.kind == Plan::Kind::kNothing) {
    anchors_.read(new_round(), home(), *route_, hash_);
    return await_home(&Write::check_neighbours);
  }
  if (!ticket_->take_insert_turn()) {
    set_aside(*shard_, requests_);
    job_.delay = kIndexGrows;
    return detour_then(shard_->log().inserts().await_turn(job_), &Operation::resume);
  }
  std::optional<SlotAt> target;
  std::optional<SlotAt> foreign_claim;
  for (size_t i = 0; i < buckets_.size() && !target; ++i) {
    const SlotAt seen = buckets_[i];
    if (seen.slot.full() || seen.slot.claims() == 0) continue;
    // A claim with this fingerprint may be for this key, so there is no going round it.
    (seen.slot.fingerprint() == hash_.fingerprint() ? target : foreign_claim) = seen;
  }
  if (!target || TESSERA_MUTANT(ignore_claims)) target = buckets_.free_slot(hash_);
  if (target) {
    inserting_ = true;
    return see(*target);
  }

  TESSERA_PROBE("no free slot");
  shard_->call_keeper(*route_, Call::kGrowIndex,
                      route_->index_in_parts ? route_->layout.index().position_of(hash_) : 0);
  job_.delay = kIndexFull;
  set_aside(*shard_, requests_);
  if (!foreign_claim || !contention_->is_stale(*foreign_claim)) return retry();
  seen_ = *foreign_claim;
  bury_stale_claim();
}

// `buckets_` seem to lack the key. With a claim the write goes on to insert it, and without one it ends.
void Write::check_neighbours() {
  std::vector<SlotAt> strays = buckets_.strays(anchors_);
  if (strays.empty()) return after_strays(Fetch::kFound);
  detour(check_strays(*shard_, route_, job_, std::move(strays)), &Write::after_strays);
}

void Write::after_strays(Fetch fetch) {
  if (fetch == Fetch::kFound) return claim_ ? check_rivals() : finish_unchanged();
  release_claim();
  fetch == Fetch::kChanged ? resume() : retry();
}

// Learns whose key a slot holds, from the READ in `read_` if that says enough. The record is then in
// `current_`, unless only its start was needed.
void Write::identify(SlotAt seen, AfterIdentity next) {
  if (round().failed()) return detour(fetch_identity(seen), next);
  if (!needs_whole_record_ && RecordCodec::starts_plain(read_.bytes(), seen, key_, hash_)) {
    cluster_.hints().note(hash_, seen);
    return (this->*next)(Identity::kMine);
  }
  if (read_.finish(*shard_, seen, current_)) return (this->*next)(identity_of_current(seen));
  detour(fetch_identity(seen), next);
}

Task<Write::Identity> Write::fetch_identity(SlotAt seen) {
  const Fetch result = co_await fetch(*shard_, route_, job_, seen, current_);
  if (result == Fetch::kFound) co_return identity_of_current(seen);
  if (result == Fetch::kLost) {
    met_lost_record_ = true;
    cluster_.hints().forget(hash_);  // The slot may have passed to another key.
    co_return Identity::kLost;
  }
  co_return result == Fetch::kChanged ? Identity::kChanged : Identity::kTrouble;
}

Write::Identity Write::identity_of_current(SlotAt seen) {
  if (current_.record.key == key_) {
    cluster_.hints().note(hash_, seen);
    return Identity::kMine;
  }
  TESSERA_PROBE("fingerprint of another key");
  std::erase_if(other_keys_, [&](const SlotAt& other) { return other.index == seen.index; });
  other_keys_.push_back(seen);
  return Identity::kOther;
}

// Whether the slot is known to hold this key.
bool Write::knows_key_in(SlotAt seen) {
  const Hint* hint = cluster_.hints().find(hash_);
  return hint != nullptr && holds_same_key(hint->sighting(), seen);
}

bool Write::is_other_key(SlotAt seen) const {
  return std::ranges::any_of(other_keys_, [&](const SlotAt& other) { return holds_same_key(other, seen); });
}

}  // namespace tessera
