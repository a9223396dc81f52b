#include "store/write.h"

#include "base/check.h"
#include "store/write_steps.h"

namespace tessera {
namespace {

constexpr Cause kUnknown{TESSERA_UNKNOWN,
                         "a fault interrupted the write, and later writes hide whether it was applied"};
constexpr Cause kContended{TESSERA_UNAVAILABLE, "other writers of the key kept winning until the deadline"};

}  // namespace

Task<Cause> Write::run() {
  Step step = Step::kLookUp;
  Backlog::Turn turn;
  while (step != Step::kDone && step != Step::kUnknown && !job_.abandoned()) {
    if (step == Step::kTrouble || !shard_.route()) {
      ticket_.give_back();
      contention_.note_fault(route_.get());
      if (!co_await ride_out(shard_, route_.get(), job_)) break;
      // A record's fate must be read before later writes hide it.
      if (!logged_) turn = co_await shard_.await_turn(route_.get(), job_.begin, 1);
      step = Step::kLookUp;
      continue;
    }
    if (route_ != shard_.route()) step = Step::kLookUp;
    route_ = shard_.route();
    step = co_await (step == Step::kLookUp ? look_up() : act());
  }
  if (route_) contention_.withdraw(*route_);
  if (step == Step::kDone) co_return Cause{};
  co_return step == Step::kUnknown ? kUnknown : job_.delay;
}

// Ends a round with the home's epoch, and waits for it.
Task<bool> Write::exchange(Round& round, bool* answered) {
  Signs signs;
  shard_.read_signs(round, home(), signs);
  ++cluster_.stats().round_trips;
  const bool all = co_await round;
  if (answered != nullptr) *answered = all;
  co_return shard_.home_shows_epoch(*route_, signs);
}

Task<Write::Step> Write::read_slot(uint32_t index) {
  Word word;
  Round round;
  round.read(home(), route_->slot_address(index), mutable_bytes_of(word));
  if (!co_await exchange(round)) co_return Step::kTrouble;
  seen_ = {index, route_->loaded(word)};
  co_return Step::kSeen;
}

// A write that arrived meanwhile would otherwise wait for this one's turn, and then for its own.
void Write::admit_queued() {
  if (job_.queued.empty() || &requests_ != &job_.requests || logged_ || maybe_applied_) return;
  // Among plain puts, one ends sooner by being overwritten, which it must see happen after it began.
  if (seen_.slot.blind() && all_blind(requests_)) return;
  TESSERA_PROBE("queued writes joined a waiting one");
  requests_.splice(requests_.end(), job_.queued);
  job_.begin = cluster_.moment();
  began_ms_ = cluster_.env().wall_ms();
  first_.reset();
  inserting_ = surely_writes_ = false;
}

Task<Write::Step> Write::wait_for_others() {
  Env& env = cluster_.env();
  job_.delay = kContended;
  const Duration pause = contention_.back_off();
  // In a batch the first looks ride on its other rounds. One that has just asked for priority looks at once.
  const bool rides = cluster_.batching() && contention_.losses() <= 4;
  if (!contention_.press(*route_) && !rides) co_await sleep_for(env, pause);

  admit_queued();
  const Sighting old = seen_;
  Word word;
  Signs signs;
  RecordRead read;
  Round round(rides ? Round::kUntilIdle : Duration::zero());
  // Knowing whose slot this is spares a round if this put turns out to be overwritten.
  if (old.slot.full() && in_log(shard_.geometry(), old.slot.address()) && !knows_plain(old)) {
    read.start(round, shard_, *route_, old.slot, kRecordHeaderBytes + key_.size());
  }
  round.read(home(), route_->slot_address(old.index), mutable_bytes_of(word));
  Priorities::Words priorities;
  shard_.priorities().read(round, home(), priorities);
  const Time start = env.now();
  shard_.read_signs(round, home(), signs);
  ++cluster_.stats().round_trips;
  if (!co_await round || !shard_.home_shows_epoch(*route_, signs)) co_return Step::kTrouble;
  shard_.priorities().note(priorities);
  shard_.priorities().note_round_trip(env.now() - start);
  if (RecordCodec::starts_plain(read.bytes(), old, key_, hash_)) cluster_.hints().note(hash_, old, true);
  seen_.slot = route_->loaded(word);
  co_return Step::kSeen;
}

Task<Write::Step> Write::act() {
  if (!seen_.slot.intact()) co_return damaged(kDamagedIndex);
  if (saw_newer_put()) {
    if (const Step step = co_await finish_if_overwritten(); step != Step::kSeen) co_return step;
  }
  if (logged_ && (seen_.slot.version() != logged_->built_on || route_->replayed_epoch > logged_->epoch)) {
    if (const Step step = co_await resolve(); step != Step::kSeen || logged_) co_return step;
  }
  if (logged_ && TESSERA_MUTANT(doubt_once)) forget_record();

  const Slot slot = seen_.slot;
  if (!logged_) {
    const bool still_vacant =
        inserting_ && !slot.full() &&
        (slot.claims() == 0 || slot.fingerprint() == hash_.fingerprint() || TESSERA_MUTANT(change_fp));
    if (!still_vacant && (!may_hold(slot, hash_) || is_other_key(seen_))) {
      cluster_.hints().forget(hash_);
      co_return Step::kLookUp;
    }
    inserting_ = still_vacant;
    // A write that will change nothing need not wait for anyone.
    if (slot.full() && !surely_writes_ && !likely_to_write(requests_, seen_)) co_return co_await update();
  }

  const bool claimed = slot.claims() > 0 && !contention_.is_stale(seen_);
  // A failover has voided this write's claim, and those piled on it. Others could only wait them out.
  const bool voided = logged_ && logged_->epoch != route_->epoch && contention_.left_by_fault(seen_);
  if (voided) TESSERA_PROBE("claim of an ended epoch");
  if (slot.claims() == kMaxClaims || (!voided && (claimed || contention_.must_stand_back(*route_)))) {
    if (logged_ && TESSERA_MUTANT(give_up_logged) && requests_.front().condition == TESSERA_IF_VERSION) {
      for (Submission& request : requests_) request.end({TESSERA_CONFLICT, ""});
      co_return Step::kDone;
    }
    if (!claimed && slot.claims() == kMaxClaims) shard_.call_keeper(*route_, Call::kClearClaims);
    co_return co_await wait_for_others();
  }
  if (slot.claims() > 0) TESSERA_PROBE("claimed over");
  // A slow writer may never see a claim, and still lose every race for one.
  contention_.press(*route_);
  co_return co_await (slot.full() ? update() : insert());
}

Task<Write::Step> Write::update() {
  const Sighting seen = seen_;
  const bool claiming = logged_ || surely_writes_ || likely_to_write(requests_, seen);
  // Before the claim, so that a full log does not leave claims standing.
  if (const uint64_t bytes = likely_frame_bytes(requests_, seen.slot);
      claiming && !shard_.log().has_room(route_, bytes, ticket_)) {
    if (const Step step = co_await make_room(bytes); step != Step::kSeen) co_return step;
  }
  const bool whole = need_record(requests_, seen.slot);
  const bool known = logged_ || (!whole && knows_plain(seen));

  Claim claim(*route_, seen, hash_.fingerprint());
  RecordRead read;
  Round round;
  if (claiming) claim.send(round);
  if (!known)
    read.start(round, shard_, *route_, seen.slot, whole ? ~uint64_t{0} : kRecordHeaderBytes + key_.size());
  bool answered = false;
  if (!co_await exchange(round, &answered)) co_return Step::kTrouble;
  if (claiming && !claim.granted()) {
    // The record that was read still tells whose slot this was, which can spare a READ if this put is
    // overwritten.
    if (answered && RecordCodec::starts_plain(read.bytes(), seen, key_, hash_))
      cluster_.hints().note(hash_, seen, true);
    contention_.count_loss();
    seen_ = claim.found();
    co_return Step::kSeen;
  }
  if (logged_) co_return co_await commit(claim.claimed(), &claim);

  current_ = {};
  const Identity identity = known ? Identity::kMine : co_await identify(seen, read, answered, whole);
  if (identity == Identity::kMine) plan(&current_, seen);
  if (identity == Identity::kMine && plan_.kind != Plan::Kind::kNothing) {
    surely_writes_ = true;
    co_return claiming ? co_await commit(claim.claimed(), &claim) : Step::kSeen;
  }
  if (claiming) claim.release();
  if (claiming && TESSERA_MUTANT(release_resent)) {
    co_await sleep_for(cluster_.env(), 1ms);
    claim.release();
  }
  if (identity == Identity::kMine) co_return co_await finish_unchanged();
  if (identity == Identity::kOther) cluster_.hints().forget(hash_);
  co_return identity == Identity::kTrouble ? Step::kTrouble : Step::kLookUp;
}

Task<Write::Step> Write::insert() {
  const Sighting target = seen_;
  if (const uint64_t bytes = likely_frame_bytes(requests_, target.slot);
      !shard_.log().has_room(route_, bytes, ticket_)) {
    if (const Step step = co_await make_room(bytes); step != Step::kSeen) co_return step;
  }
  // Of two inserts of one key, the later claim is followed by a READ that shows the earlier.
  Claim claim(*route_, target, hash_.fingerprint());
  Buckets buckets;
  Round round;
  claim.send(round);
  buckets.read(round, home(), *route_, hash_);
  if (!co_await exchange(round)) co_return Step::kTrouble;
  if (!claim.granted()) {
    seen_ = claim.found();
    co_return Step::kSeen;
  }
  if (!buckets.intact()) {
    claim.release();
    co_return damaged(buckets.damage());
  }

  for (size_t i = 0; i < buckets.size() && !TESSERA_MUTANT(no_recheck); ++i) {
    const Sighting rival = buckets[i];
    if (rival.index == target.index || rival.slot.fingerprint() != hash_.fingerprint()) continue;
    if (rival.slot.full()) {
      RecordRead unread;
      const Identity identity =
          is_other_key(rival) ? Identity::kOther : co_await identify(rival, unread, false);
      if (identity == Identity::kOther) continue;
      TESSERA_PROBE("insert found its key elsewhere");
      claim.release();
      co_return identity == Identity::kTrouble ? Step::kTrouble : Step::kLookUp;
    }
    if (rival.slot.claims() == 0 || TESSERA_MUTANT(ignore_claims)) continue;
    TESSERA_PROBE("insert met a rival claim");
    claim.release();
    if (contention_.is_stale(rival)) co_await bury_claim(shard_, route_, job_, rival);
    co_await sleep_for(cluster_.env(), contention_.back_off());
    co_return Step::kLookUp;
  }
  co_return co_await commit(claim.claimed(), &claim);
}

Task<Write::Step> Write::commit(Sighting base, const Claim* claim) {
  const bool tombstone = plan_.kind == Plan::Kind::kTombstone;
  const Record record{.slot = base.index,
                      .version = base.slot.granted_number(),
                      .replaced = base.slot.version(),
                      .write_id = write_id_,
                      .key_tag = hash_.tag(),
                      .epoch = route_->epoch,
                      .tombstone = tombstone,
                      .blind = plan_.blind && !tombstone && !plan_.ghost,
                      .ghost = plan_.ghost,
                      .expires_at_ms = plan_.expires_at_ms,
                      .key = tombstone ? Bytes() : key_,
                      .value = plan_.value,
                      .request_ids = bytes_in(plan_.ids)};
  const Buffer frame = shard_.codec().encode_frame(record);
  Step step =
      shard_.log().has_room(route_, frame.size(), ticket_) ? Step::kSeen : co_await make_room(frame.size());
  // A request that has been told "not applied" must not be in the record.
  if (step == Step::kSeen && (job_.abandoned() || (job_.lost_a_request && !logged_))) step = Step::kLookUp;
  // The keeper has kept room for one full log, and not for all who were waiting in line behind it.
  if (step == Step::kSeen && !logged_ && shard_.full() && !planned_as_full_) step = Step::kLookUp;
  if (step != Step::kSeen) {
    if (claim != nullptr) claim->release();
    co_return step;
  }

  contention_.pass_on(*route_);
  const bool logged_before = logged_.has_value();
  logged_ = {base.index, base.slot.version(),
             logged_ ? std::min(logged_->number, record.version) : record.version, route_->epoch,
             logged_ && logged_->unanswered};
  if (&requests_ == &job_.requests) job_.in_doubt = true;
  ticket_.give_back();
  const Publication result =
      co_await log_and_publish(shard_, route_, base, record, frame, hash_.fingerprint(), claim == nullptr);
  logged_->reached = result.reached;
  if (!logged_before) logged_->may_hold = result.may_hold;
  if (result.end == Publication::End::kBeaten) {
    TESSERA_PROBE("publish beaten");
    contention_.count_loss();
    seen_ = result.seen;
    co_return Step::kSeen;
  }
  if (result.end != Publication::End::kPublished) {
    const bool unanswered = result.end == Publication::End::kUnanswered;
    logged_->unanswered = logged_->unanswered || unanswered;
    // A claim, or the look before a publish, was a reading of the slot too.
    const bool looked = claim != nullptr || result.end != Publication::End::kNotSent;
    if (looked && !has_first_sight(base.index)) first_ = {base, route_};
    if (TESSERA_MUTANT(release_after_log) && claim != nullptr && !shard_.view_is_behind()) claim->release();
    if (TESSERA_MUTANT(release_on_epoch) && claim != nullptr && shard_.view_is_behind()) claim->release();
    co_return Step::kTrouble;
  }

  Hints& hints = cluster_.hints();
  // No number is held on an empty slot: an insert must claim, so that rivals can see it.
  if (tombstone && !TESSERA_MUTANT(held_on_empty)) {
    hints.forget(hash_);
  } else {
    const Hint* old = hints.find(hash_);
    const bool usual = claim == nullptr ||
                       (old != nullptr && old->held_epoch != 0 && old->slot.version() == record.replaced);
    Hint& hint = hints.note(hash_, result.seen, plan_.ids.empty());
    hint.held_epoch = route_->epoch;
    hint.usual_writer = usual;
    hints.keep_frame(hash_, shard_.codec(), frame);
  }
  co_return applied(version_of(result.seen));
}

Task<Write::Step> Write::make_room(uint64_t bytes) {
  co_return co_await shard_.log().make_room(route_, bytes, ticket_) ? Step::kSeen : Step::kTrouble;
}

// The results rest on the home's bytes alone, like a get's.
Task<Write::Step> Write::finish_unchanged() {
  if (!co_await shard_.confirm(route_, job_.begin, Trust::kLease)) co_return Step::kTrouble;
  if (job_.lost_a_request) co_return Step::kLookUp;
  co_return applied({});
}

void Write::plan(const Fetched* current, Sighting seen) {
  job_.lost_a_request = false;
  planned_as_full_ = shard_.full();
  plan_ = make_plan(requests_, {.current = current,
                                .version = version_of(seen),
                                .wall_ms = began_ms_,
                                .memory_full = shard_.full(),
                                .max_value_bytes = shard_.geometry().max_value_bytes,
                                .max_request_ids = shard_.geometry().max_request_ids});
}

Write::Step Write::applied(tessera_version version) {
  for (Submission& request : requests_) {
    if (request.wrote_last) request.result.version = version;
  }
  return Step::kDone;
}

Write::Step Write::damaged(Cause cause) {
  shard_.call_keeper(*route_, Call::kScrub);
  job_.delay = cause;
  return Step::kTrouble;
}

Task<Cause> write(Shard& shard, Job& job) {
  Write write(shard, job, job.requests, job.key, job.hash);
  co_return co_await write.run();
}

Task<bool> reap(Shard& shard, Job& job, Bytes key) {
  TESSERA_PROBE("expired key deleted");
  List<Submission> none;
  Write write(shard, job, none, key, KeyHash(key, shard.geometry().hash_seed));
  co_return (co_await write.run()).status == TESSERA_OK;
}

}  // namespace tessera
