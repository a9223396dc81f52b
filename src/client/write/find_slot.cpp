// How a write finds its slot.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/read/outage.h"
#include "client/write/write.h"

namespace tessera {
namespace {

constexpr Cause kIndexFull{TESSERA_UNAVAILABLE, "the index must grow, and no keeper has grown it"};
constexpr Cause kIndexGrows{TESSERA_UNAVAILABLE, "new keys come faster than the index can grow"};

bool ends_an_intent(const Submission& request) {
  return request.part != nullptr &&
         (request.part->role == Role::kFinish || request.part->role == Role::kCommit);
}

void set_aside(Shard& shard, List<Submission>& requests) {
  for (Submission& request : requests) shard.log().admission().set_aside(request);
}

}  // namespace

void Write::look_up() {
  bucket_starts_ = route().layout.buckets(hash_);
  race_if_late();
  shard().log().prepare();
  if (!engine().abandoned().empty() && awaits_abandoned_record()) return;
  if (logged_ && logged_->index_epoch != route().epoch_of(logged_->index)) return follow_rehash();
  // A write that has logged asks only the slot that it logged in. The key may be elsewhere by now.
  if (logged_ && !TESSERA_MUTANT(doubt_by_key)) return read_slot(State::kSlot, logged_->index);

  if (basis_ == Basis::kAbsence) basis_ = Basis::kNone;
  shard().priorities().refresh(route(), begin().time);
  Hint* hint = logged_ ? nullptr : cluster().hints().find(hash_);
  if (hint != nullptr && route().layout.index().holds(hint->index)) return use_hint(*hint);
  new_round();
  read_buckets(State::kBuckets);
}

void Write::use_hint(Hint& hint) {
  seen_ = hint.sighting();
  // In a batch, a shortcut for a few writes only adds messages, unless it is likely to work for most.
  // Nobody else writes a key between a transaction's intent and its end.
  const bool ends_intent = hint.slot.annotated() && std::ranges::any_of(requests_, ends_an_intent);
  const bool shortcut =
      (!cluster().batching() || ends_intent || (hint.own_versions > 1 && hint.held_epoch != 0)) &&
      !first_.route && !shard().full() && likely_to_write(shard().geometry(), requests_, seen_) &&
      !must_stand_back();
  if (shortcut && has_held_number(party(), hint)) {
    plan(&kUnread, seen_);
    if (plan_.kind != Plan::Kind::kNothing) {
      hint.held_epoch = 0;  // A number is used for one record only.
      number_.take_held(route(), seen_);
      return start_commit();
    }
  } else if (shortcut && seen_.slot.claims() == 0) {
    // If the slot has changed, the claim fails and serves as the READ.
    return update();
  }
  read_slot(State::kSlot, seen_.index);
}

void Write::read_slot(State state, SlotIndex index) {
  seen_.index = index;
  new_round().read(home(), route().slot_address(index), mutable_bytes_of(shown_));
  await_home(state);
}

Write::Search& Write::search() {
  if (!search_) search_ = std::make_unique<Search>();
  return *search_;
}

// They end the round that has been begun.
void Write::read_buckets(State state) {
  const auto& starts = bucket_starts_;
  Link& link = home();
  for (size_t i = 0; i < starts.size(); ++i)
    read_in_place(link, route().slot_address(starts[i]), kBucketBytes, buckets_[i]);
  if (state == State::kInsertClaim) search().anchors.read(*this, link, route(), hash_);
  if (serves_a_transaction()) horizon_.start(*this, link);
  await_home(state);
}

// Until a slot has disappointed this write, it tries the first that has its key's fingerprint.
void Write::after_buckets() {
  const bool is_trusting = !search_ || (search_->other_keys.empty() && !search_->met_lost_record);
  for (uint32_t i = 0; i < kKeyBuckets && is_trusting; ++i) {
    if (const auto seen = first_candidate(route(), bucket_starts_[i], buckets_[i].data, hash_)) {
      buckets_ = {};
      shard().log().inserts().note_unforeseen_save();
      return see(*seen);
    }
  }
  keep_buckets().lost_candidate.reset();
  search_buckets();
}

// Copies them out of the reply, for a search that may take several steps.
Write::Search& Write::keep_buckets() {
  search().buckets.assign(route(), hash_, bucket_starts_,
                          {buckets_[0].data, buckets_[1].data, buckets_[2].data});
  buckets_ = {};
  search_->next = 0;
  return *search_;
}

void Write::search_buckets() {
  while (search_->next < search_->buckets.size()) {
    const SlotAt candidate = search_->buckets[search_->next++];
    if (!may_hold(candidate.slot, hash_) || is_other_key(candidate)) continue;
    // Another key with this fingerprint may change faster than it can be ruled out, one look at a time.
    seen_ = candidate;
    return await_record(State::kCandidate, candidate);
  }
  // A lost record may also be this key's, which an insert would then put in two slots.
  if (search_->lost_candidate || party().doubts_absence(key_)) {
    job().delay = search_->lost_candidate.value_or(cause_of_doubt(shard(), key_));
    return retry();
  }
  // A lost head comes back from an earlier time, and needs the pages that have been merged away since.
  if (cluster().settings().refills && !is_hidden(key_)) {
    // Another restore may have finished, and the key been deleted since.
    if (shard().view_is_behind()) return retry();
    if (!shard().view().awaits_restore() && !shard().view().doubts_absence_of(key_) &&
        search_->buckets.intact())
      return end(kNotLost);
  }
  search_->buckets.intact(cluster().settings().restores) ? place_absent_key() : read_anchors();
}

void Write::after_candidate(Identity identity) {
  if (identity == Identity::kMine) return see(seen_);
  if (identity == Identity::kChanged) return resume();
  if (identity == Identity::kTrouble) return retry();
  if (identity == Identity::kLost) {
    // That may be another key's record, so the rest are still worth a look.
    search_->lost_candidate = std::exchange(job().delay, kNoAnswer);
  }
  search_buckets();
}

void Write::place_absent_key() {
  plan(nullptr, {});
  if (plan_.kind == Plan::Kind::kNothing) return read_anchors();
  if (!shard().log().take_insert_turn(ticket_)) {
    set_aside(shard(), requests_);
    job().delay = kIndexGrows;
    return await(State::kFreshStart, shard().log().inserts().await_turn(job()));
  }
  std::optional<SlotAt> target;
  std::optional<SlotAt> foreign_claim;
  for (size_t i = 0; i < search_->buckets.size() && !target; ++i) {
    const SlotAt seen = search_->buckets[i];
    if (seen.slot.full() || seen.slot.claims() == 0) continue;
    // A claim with this fingerprint may be for this key, so there is no going round it.
    (seen.slot.fingerprint() == hash_.fingerprint() ? target : foreign_claim) = seen;
  }
  if (!target || TESSERA_MUTANT(ignore_claims)) target = search_->buckets.free_slot(hash_);
  if (target) {
    for (Submission& request : requests_) shard().log().admission().take_back(request);
    basis_ = Basis::kAbsence;
    return see(*target);
  }

  TESSERA_PROBE("no free slot");
  shard().call_keeper(route(), Call::kGrowIndex,
                      route().index_in_parts ? route().layout.index().position_of(hash_) : 0);
  job().delay = kIndexFull;
  set_aside(shard(), requests_);
  if (!foreign_claim || !contention().is_stale(*foreign_claim)) return retry();
  seen_ = *foreign_claim;
  bury_stale_claim();
}

void Write::read_anchors() {
  search_->anchors.read(new_round(), home(), route(), hash_);
  await_home(State::kAnchors);
}

// The buckets seem to lack the key. With a claim the write goes on to insert it, and without one it ends.
void Write::check_neighbours() {
  if (!search_->buckets.intact(cluster().settings().restores))
    return damaged(search_->buckets.damaged_slot(search_->anchors));
  std::vector<SlotAt> strays = search_->buckets.strays(search_->anchors);
  if (strays.empty()) return after_strays(Fetch::kFound);
  await(State::kStrays, check_strays(shard(), shared_route(), job(), std::move(strays)));
}

void Write::after_strays(Fetch fetch) {
  if (fetch == Fetch::kFound) return number_ ? check_rivals() : finish_unchanged();
  release_number();
  fetch == Fetch::kChanged ? resume() : retry();
}

// Whether the READ in `read_` shows the start of a plain record of this key, in `seen_`.
bool Write::note_key_if_read() {
  if (round().failed() || !RecordCodec::starts_plain(read_.bytes(), seen_, key_, hash_)) return false;
  cluster().hints().note(hash_, seen_);
  return true;
}

// Says whose key `seen_` holds, if that READ tells. The record is then in `current`, unless only its start
// was needed.
std::optional<Write::Identity> Write::identify_from_read(bool needs_whole_record, Fetched& current) {
  std::optional<Identity> identity;
  if (!needs_whole_record && note_key_if_read()) {
    identity = Identity::kMine;
  } else if (!round().failed() && read_.finish(shard(), seen_, current)) {
    identity = identify(seen_, current.record);
  }
  read_ = {};
  return identity;
}

// The same for a record that a detour has fetched, or could not fetch.
Write::Identity Write::identify(SlotAt seen, Fetch fetch) {
  if (fetch == Fetch::kLost) {
    search().met_lost_record = true;
    cluster().hints().forget(hash_);  // The slot may have passed to another key.
    return Identity::kLost;
  }
  if (fetch != Fetch::kFound) return fetch == Fetch::kChanged ? Identity::kChanged : Identity::kTrouble;
  return identify(seen, extras().current.record);
}

Write::Identity Write::identify(SlotAt seen, const Record& record) {
  if (record.key == key_) {
    cluster().hints().note(hash_, seen);
    return Identity::kMine;
  }
  TESSERA_PROBE("fingerprint of another key");
  std::erase_if(search().other_keys, [&](const SlotAt& other) { return other.index == seen.index; });
  search_->other_keys.push_back(seen);
  return Identity::kOther;
}

bool Write::is_other_key(SlotAt seen) const {
  return search_ && std::ranges::any_of(search_->other_keys,
                                        [&](const SlotAt& other) { return holds_same_key(other, seen); });
}

}  // namespace tessera
