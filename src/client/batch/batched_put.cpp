#include "client/batch/batched_put.h"

#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {
namespace {

bool deed_names_key(const char* deed, Slot slot, KeyHash hash) {
  return Deed::suits(slot) && may_hold(slot, hash) && slot.intact() &&
         (load<Deed>(deed) == Deed(hash.identity(), slot.version()) || TESSERA_MUTANT(any_deed));
}

}  // namespace

bool BatchedPut::choose_way(const Party& at) {
  if (requests_.empty()) return false;
  const bool is_blind = all_blind(requests_);
  if (!std::ranges::all_of(requests_, suits) || (!is_blind && &requests_.front() != &requests_.back()) ||
      lacks_time(at))
    return false;
  const AbandonedRecords& abandoned = at.engine.abandoned();
  if (!abandoned.empty() && abandoned.find(key_) != nullptr) return false;

  const CopyLayout& layout = at.route->layout;
  bucket_starts_ = layout.buckets(hash_);
  const Hint* hint = at.cluster.hints().find(hash_);
  is_remembered_ = hint != nullptr && layout.index().holds(hint->index);
  if (is_remembered_) seen_ = hint->sighting();
  if (is_blind && !is_remembered_ && at.shard->log().inserts().is_loading()) {
    way_ = Way::kNew;
    return true;
  }
  if (is_blind) {
    const bool is_sole_writer = is_remembered_ && hint->own_versions > 1 && hint->held_epoch != 0;
    way_ = is_sole_writer && has_held_number(at, *hint) ? Way::kHeld : Way::kDeed;
    return way_ == Way::kHeld || layout.index().has_deeds();
  }
  if (!is_remembered_ || seen_.slot.annotated() || need_record(requests_, seen_.slot) ||
      !likely_to_write(at.shard->geometry(), requests_, seen_))
    return false;
  way_ = has_held_number(at, *hint) ? Way::kHeld : Way::kClaim;
  // Room comes before the claim, so that a full log does not leave claims standing.
  return way_ == Way::kHeld ||
         (seen_.slot.claims() == 0 && !at.shard->full() && !Contention::is_wanted(*at.shard, hash_) &&
          at.shard->log().has_room(at.route, likely_frame_bytes(requests_, seen_.slot), ticket_));
}

// ---- The first round ----

void BatchedPut::claim(const Party& at, Round& round) {
  if (way_ == Way::kClaim) number_.claim(round, *at.route, seen_, hash_.fingerprint());
}

void BatchedPut::ask(const Party& at, VerbRun& run, int64_t now_ms) {
  const Route& to = *at.route;
  if (way_ == Way::kHeld) verb_ = run.read(to.slot_address(seen_.index), kWordBytes);
  if (way_ == Way::kNew) {
    verb_ = run.verbs();
    for (uint32_t i = 0; i < kUsualBuckets; ++i) run.read(to.slot_address(bucket_starts_[i]), kBucketBytes);
  }
  if (way_ != Way::kDeed) return;
  verb_ = entry_.latch.take(run, to, hash_, bucket_starts_[0], now_ms);
  if (is_remembered_) return read_slots(to, run, seen_.index, 1);
  for (const SlotIndex start : bucket_starts_) read_slots(to, run, start, kBucketSlots);
}

void BatchedPut::read_slots(const Route& to, VerbRun& run, SlotIndex first, uint32_t count) {
  run.read(to.slot_address(first), count * kWordBytes);
  if (const auto deeds = to.deed_address(first)) run.read(*deeds, count * sizeof(Deed));
}

void BatchedPut::note_latch(const Party& at, Link& link, const VerbRun& run) {
  if (way_ == Way::kDeed && run.answered()) entry_.latch.note_reply(link, *at.route, run.body(verb_));
}

void BatchedPut::see_slot(const Party& at, const VerbRun& run) {
  if (way_ == Way::kClaim) return;
  if (!is_remembered_) return see_buckets(at, run);
  const uint32_t verb = way_ == Way::kDeed ? verb_ + 1 : verb_;
  seen_.slot = at.route->loaded(load<Word>(run.body(verb)));
  has_slot_ = true;
  deed_names_key_ = way_ == Way::kDeed && at.route->layout.has_deed(seen_.index) &&
                    deed_names_key(run.body(verb + 1), seen_.slot, hash_);
}

uint32_t BatchedPut::verb_of_bucket(const Route& to, uint32_t bucket) const {
  if (way_ == Way::kNew) return verb_ + bucket;
  uint32_t verb = verb_ + 1;
  for (uint32_t i = 0; i < bucket; ++i) verb += to.layout.has_deed(bucket_starts_[i]) ? 2 : 1;
  return verb;
}

void BatchedPut::see_buckets(const Party& at, const VerbRun& run) {
  for (uint32_t i = 0; i < buckets_read(); ++i) {
    const SlotIndex start = bucket_starts_[i];
    const uint32_t verb = verb_of_bucket(*at.route, i);
    if (const auto seen = first_candidate(*at.route, start, run.body(verb), hash_)) {
      seen_ = *seen;
      has_slot_ = true;
      deed_names_key_ =
          way_ == Way::kDeed && at.route->layout.has_deed(start) &&
          deed_names_key(run.body(verb + 1) + ((seen_.index - start) * sizeof(Deed)), seen_.slot, hash_);
      return at.shard->log().inserts().note_unforeseen_save();
    }
  }
}

void BatchedPut::pass_on_sight(const Party& at, Write& write, const VerbRun& run) const {
  if (way_ == Way::kClaim) return write.take_over_claim();
  if (deed_names_key_) at.cluster.hints().note(hash_, seen_);
  if (has_slot_) return write.take_over_slot();
  if (buckets_read() < kKeyBuckets) return write.take_over();
  std::array<Slice, kKeyBuckets> buckets;
  for (uint32_t i = 0; i < kKeyBuckets; ++i) buckets[i] = run.slice(verb_of_bucket(*at.route, i));
  write.take_over_buckets(std::move(buckets));
}

// ---- Waiting for a rival ----

std::optional<LatchWord> BatchedPut::other_holder(const Party& at, const VerbRun& run) const {
  return way_ == Way::kDeed ? Latch::holder(*at.route, run.body(verb_)) : std::nullopt;
}

void BatchedPut::report_stale_latch(const Party& at, const VerbRun& run, int64_t now_ms) const {
  if (const auto holder = other_holder(at, run); holder && holder->is_stale(now_ms, at.route->epoch))
    at.shard->call_keeper(*at.route, Call::kFreeLatch, bucket_starts_[0]);
}

// The end of an epoch cuts most writers.
bool BatchedPut::has_rival(const Party& at, const VerbRun& run, int64_t now_ms) const {
  const auto holder = other_holder(at, run);
  return holder && holder->key_tag == hash_.tag() && holder->is_fresh(now_ms) &&
         holder->epoch == low_bits(at.route->epoch, 8) && has_slot_ && seen_.slot.intact() &&
         may_hold(seen_.slot, hash_) && seen_.slot.blind() && !requests_.empty() && all_blind(requests_);
}

void BatchedPut::begin_to_wait() {
  first_slot_ = seen_.slot;
  is_remembered_ = true;
}

bool BatchedPut::is_pressed(Time now) const {
  return std::ranges::any_of(requests_, [&](const Submission& request) {
    return now - request.submitted >= request.deadline - now && !TESSERA_MUTANT(waiter_ignores_deadline);
  });
}

// The latch comes first, so that a holder which has gone has also published, if it ever will.
void BatchedPut::look(const Party& at, VerbRun& run) {
  if (deed_names_key_) at.cluster.hints().note(hash_, seen_);
  verb_ = run.read(entry_.latch.address(), kWordBytes);
  read_slots(*at.route, run, seen_.index, 1);
}

bool BatchedPut::is_overwritten(const Party& at) const {
  return seen_.slot.intact() && shows_put_since(first_slot_) &&
         (deed_names_key_ || knows_key_in(at, seen_) || TESSERA_MUTANT(waiter_takes_any_key));
}

void BatchedPut::end_as_overwritten(const Party& at) {
  at.cluster.hints().note(hash_, seen_);
  foresee_overwritten(at);
  end_requests(at, {});
}

// ---- The record ----

// A Write does whatever needs more of the slot's past, or of the time, than the slot itself shows.
bool BatchedPut::has_plain_plan() const {
  return plan_.kind == Plan::Kind::kRecord && !plan_.ghost && plan_.expired_ms == 0 && !plan_.extensions;
}

bool BatchedPut::take_number(const Party& at) {
  if (way_ == Way::kClaim) return number_.granted() || TESSERA_MUTANT(batch_assumes_its_claim);
  if (!seen_.slot.full() || (has_slot_ && (seen_.slot.claims() != 0 || !seen_.slot.intact()))) return false;
  if (!has_deed()) {
    Hint* hint = at.cluster.hints().find(hash_);
    const bool is_current =
        hint != nullptr && hint->index == seen_.index &&
        (hint->slot.version() == seen_.slot.version() || TESSERA_MUTANT(held_for_any_version));
    if (!is_current || !has_held_number(at, *hint)) return false;
    hint->held_epoch = 0;  // A number is used for one record only.
  }
  number_.take_held(*at.route, seen_);
  return true;
}

bool BatchedPut::has_room_to_log(const Party& at) {
  if (!has_version_left()) return false;
  frame_size_ = frame_bytes(planned_record(*at.route).size());
  if (!at.shard->log().has_room(at.route, frame_size_, ticket_)) return false;
  ticket_.give_back();
  return true;
}

bool BatchedPut::prepare(const Party& at) {
  if (requests_.empty() || Contention::is_wanted(*at.shard, hash_) || !take_number(at)) return false;
  plan(at, &kUnread, seen_);
  if (has_plain_plan() && has_room_to_log(at)) {
    if (has_deed()) TESSERA_PROBE("deed used");
    if (way_ == Way::kHeld) TESSERA_PROBE("held number used in a batch");
    if (way_ == Way::kClaim) TESSERA_PROBE("slot claimed in a batch");
    return true;
  }
  if (way_ != Way::kClaim) number_.forget();
  return false;
}

void BatchedPut::log(const Party& at, Commit& its_commit, Round& round) {
  KeyWrites::log(at, its_commit, round, planned_record(*at.route));
}

void BatchedPut::end_as_published(const Party& at, SlotAt published) {
  remember_published(at, published);
  give_version(version_of(at.shard->geometry(), published));
  end_requests(at, {});
}

}  // namespace tessera
