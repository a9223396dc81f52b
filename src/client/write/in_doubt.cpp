// How a write can end without seeing its own publish succeed.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/routing/home_round.h"
#include "client/write/write.h"
#include "format/id_list.h"

namespace tessera {
namespace {

// How long a put whose fate is hidden waits for another put to make that fate irrelevant.
constexpr Duration kHopeForOverwrite = 500ms;

}  // namespace

// ---- A plain put that another has overwritten ----

bool Write::has_first_sight(SlotIndex index) const {
  // A reading from an older epoch counts only if its home was certainly still the home.
  return first_.route && first_.seen.index == index &&
         first_.route->epoch_of(index) == route().epoch_of(index) &&
         (first_.route == shared_route() || shard().confirmed(*first_.route, begin(), Trust::kExact) ||
          TESSERA_MUTANT(ow_across_epochs));
}

// Whether `seen_` shows a plain put that was published after this one began. That may be this one's own.
bool Write::saw_newer_put() {
  if (!all_blind(requests_) || shard().full()) return false;
  if (!has_first_sight(seen_.index)) {
    first_ = {seen_, shared_route()};
    return false;
  }
  const bool own_record_settled = !logged_ || seen_.slot.version() > logged_->built_on;
  return own_record_settled && shows_put_since(first_.seen.slot);
}

// If that put is of this key, this one can be ordered just before it, where nobody could have seen it.
void Write::check_overwritten() {
  if (knows_key_in(seen_)) return overwritten_if_confirmed();
  read_.start_in_place(new_round(cluster().in_batch() ? Contention::kRide : Duration::zero()), shard(),
                       route(), seen_.slot, kRecordHeaderBytes + key_.size());
  await_unfenced(State::kKeyOfOverwriter);
}

void Write::after_key_of_overwriter() {
  const std::optional<Identity> identity = identify_from_read(false, extras().current);
  identity ? after_overwriter(*identity) : await_record(State::kOverwriter, seen_);
}

void Write::after_overwriter(Identity identity) {
  if (identity == Identity::kMine) return overwritten_if_confirmed();
  if (identity == Identity::kOther) return decide();
  identity == Identity::kChanged ? resume() : retry();
}

// An acknowledged write never rests on a clock, so the lease does not count here.
void Write::overwritten_if_confirmed() {
  if (!shard().confirmed(*first_.route, begin(), Trust::kExact) &&
      awaits_standbys(State::kStandbysOfOverwritten, Trust::kExact))
    return;
  overwritten();
}

void Write::overwritten() {
  TESSERA_PROBE("put overwritten");
  foresee_overwritten(party());
  // Only a put that nobody can have seen answers with no version.
  if (!logged_ || !logged_->keeps_number.value_or(false) || TESSERA_MUTANT(ow_no_version)) return end({});
  applied(version_of(shard().geometry(), {logged_->index, Slot::unused(logged_->attempts.back().first)}));
}

// ---- A record that was logged, and whose publish was not seen to succeed ----

// A rehash carries over only what was published, and no later replay looks at older frames. So the record's
// fate is decided, though it may not be known.
void Write::follow_rehash() {
  if (!is_in_doubt() || TESSERA_MUTANT(doubt_ignores_rehash)) {
    logged_.reset();
    return resume();
  }
  TESSERA_PROBE("write in doubt across a rehash");
  new_round();
  read_buckets(State::kMovedSlot);
}

void Write::find_moved_slot() {
  keep_buckets();
  for (size_t i = 0; i < search_->buckets.size(); ++i) {
    const SlotAt moved = search_->buckets[i];
    if (!moved.slot.intact() || !may_hold(moved.slot, hash_) ||
        !same_history(logged_->built_on, moved.slot.version()))
      continue;
    logged_->index_epoch = route().layout.index().part_of(moved.index).epoch;
    logged_->index = moved.index;
    if (moved.slot.version() == logged_->built_on) logged_.reset();
    basis_ = Basis::kNone;
    return see(moved);
  }
  // The slot was empty at the rehash or has been emptied since, and nothing is left of its history.
  give_up_on_fate();
}

// Learns the fate of the logged record, now that its slot has changed or its log has been replayed.
void Write::settle_doubt() {
  const Slot slot = seen_.slot;
  // A replay that left the version alone did not find the record, and erased it from the other logs.
  if (slot.version() == logged_->built_on || (!is_in_doubt() && slot.fits(logged_->built_on)))
    return start_over();
  TESSERA_PROBE("write in doubt");
  if (slot.full()) return await_record(State::kNewest, seen_);
  compare_with_newest();
}

void Write::after_newest(Fetch fetch) {
  // A write that is in no doubt only had to rule out damage, whose repair would have replayed its record.
  if (fetch == Fetch::kFound) return is_in_doubt() ? compare_with_newest() : start_over();
  fetch == Fetch::kChanged ? resume() : retry();
}

// Whether the last record's number can never have gone to another write. Yields nothing after trouble.
//
// Only a replay that does not find the record, or a rehash of its slot, frees a number.
Task<std::optional<bool>> Write::keeps_number() {
  if (logged_->index_epoch > logged_->epoch) co_return false;
  if (route().replayed_epoch <= logged_->epoch) co_return true;
  if (logged_->number_outlasted_the_fence(shard().view())) {
    TESSERA_PROBE("record met the fence");
    co_return true;
  }
  // A frame that is still in the home's log was in that of every heir. The bytes alone may be left over from
  // a chunk that had been folded.
  const FrameEnd end = logged_->frame_end;
  const RecordAddress after = RecordAddress{end.first_unit * shard().geometry().log_unit_bytes} + end.offset;
  FrameTrailer trailer{};
  Word word;
  const std::shared_ptr<Route> kept = shared_route();
  HomeRound round(shard(), *kept);
  round.read_range(kept->layout.log(RecordAddress{after - sizeof trailer}), mutable_bytes_of(trailer));
  round.read_range(CopyLayout::chunk_entry(end.first_unit), mutable_bytes_of(word));
  if (!co_await round) co_return std::nullopt;
  const ChunkEntry entry(word ^ kept->home().mask);
  const bool listed = entry.intact() && !entry.free() && entry.nonce() == end.nonce;
  const bool whole = trailer.seal == FrameTrailer::seal_of(end.nonce, end.offset) &&
                     trailer.tag == FrameTrailer::tag_of(end.nonce);
  co_return whole && (listed || TESSERA_MUTANT(folded_frame_counts));
}

Task<bool> Write::learn_if_number_is_kept() {
  logged_->keeps_number = co_await keeps_number();
  co_return logged_->keeps_number.has_value();
}

void Write::compare_with_newest() {
  const Slot slot = seen_.slot;
  const Record newest = slot.full() ? extras().current.record
                                    : Record{.version = slot.version(),
                                             .replaced = slot.deleted_version(),
                                             .epoch = slot.deleted_in_epoch()};
  if (std::ranges::count(logged_->attempts, std::pair(newest.version, newest.epoch)) != 0) {
    TESSERA_PROBE("doubt ended: applied");
    return applied(version_of(shard().geometry(), seen_));
  }
  if (plan_.witness && has_id(newest.request_ids, *plan_.witness) && !TESSERA_MUTANT(witness_is_ignored)) {
    TESSERA_PROBE("doubt ended by its witness");
    // It is not known which of several numbers has won.
    const bool is_known = std::ranges::all_of(
        logged_->attempts, [this](const auto& each) { return each.first == logged_->number; });
    return applied(is_known ? version_of(shard().geometry(), {seen_.index, Slot::unused(logged_->number)})
                            : tessera_version{});
  }
  // Only the writer of a version holds the number after it, so that record was this write's. But a
  // keeper's deed gives that number out again, if a replay or a rehash has freed it.
  if (newest.replaced == logged_->number && logged_->number == logged_->built_on + 1) {
    const bool is_sole = !route().layout.index().has_deeds() || TESSERA_MUTANT(held_number_is_sole);
    if (!is_sole && !logged_->keeps_number) return await(State::kOwnFrame, learn_if_number_is_kept());
    if (is_sole || (logged_->attempts.size() == 1 && *logged_->keeps_number)) {
      TESSERA_PROBE("doubt ended: applied and replaced");
      return applied(version_of(shard().geometry(), {seen_.index, Slot::unused(logged_->number)}));
    }
  }
  // Had the record won the replay, all that followed it would be of later epochs.
  const bool predates_replay = slot.full() && !logged_->unanswered &&
                               route().epoch - logged_->epoch < kRecordEpochs &&
                               newest.epoch == in_record(logged_->epoch);
  if (newest.replaced < logged_->number || predates_replay) return start_over();

  // Later writes hide whether the record was applied. A concurrent put makes that irrelevant to a plain put,
  // provided that it can name the version at which it may have been seen.
  if (all_blind(requests_) && !logged_->keeps_number)
    return await(State::kOwnFrame, learn_if_number_is_kept());
  const bool may_be_overwritten = all_blind(requests_) && *logged_->keeps_number;
  if (may_be_overwritten && slot.full() && slot.blind() && newest.key == key_ && !shard().full()) {
    if (logged_->began_before(newest, shard().view())) return overwritten();
    if (saw_newer_put()) return overwritten_if_confirmed();
  }
  TESSERA_PROBE("doubt hidden by later writes");
  const Time now = cluster().env().now();
  extras().hidden_since = std::min(extras().hidden_since, now);
  const bool hopes = may_be_overwritten && now - extras().hidden_since <= kHopeForOverwrite;
  hopes ? back_off() : give_up_on_fate();
}

// The record can no longer be applied, and may have been. Only the requests that are safe to run twice go on.
void Write::give_up_on_fate() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (Submission& request = *next++; !request.repeatable) engine().finish(request, kFateHidden, true);
  }
  fate_was_hidden_ = true;
  logged_.reset();
  requests_.empty() ? end({}) : resume();
}

void Write::start_over() {
  logged_.reset();
  if (basis_ == Basis::kAbsence) basis_ = Basis::kNone;
  decide();
}

}  // namespace tessera
