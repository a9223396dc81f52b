#include "store/write.h"

#include "base/check.h"
#include "store/contention.h"
#include "store/plan.h"
#include "store/publish.h"

namespace tessera {
namespace {

using Trust = Shard::Trust;

constexpr Cause kUnknown{TESSERA_UNKNOWN,
                         "a fault interrupted the write, and later writes hide whether it was applied"};
constexpr Cause kLogFull{TESSERA_UNAVAILABLE,
                         "the log is full: no keeper is folding it, or they cannot keep up"};
constexpr Cause kIndexFull{TESSERA_UNAVAILABLE, "the index must grow, and no keeper has grown it"};
constexpr Cause kContended{TESSERA_UNAVAILABLE, "other writers of the key kept winning until the deadline"};
// How long a put whose fate is hidden waits for another put to make that fate irrelevant.
constexpr Duration kHopeForOverwrite = 500ms;

class Write {
 public:
  Write(Shard& shard, Job& job, List<Submission>& requests, Bytes key, KeyHash hash)
      : shard_(shard),
        cluster_(shard.cluster()),
        job_(job),
        requests_(requests),
        key_(key),
        hash_(hash),
        write_id_(1 + cluster_.random().below((uint64_t{1} << kWriteIdBits) - 1)),
        contention_(shard, hash, write_id_) {}

  Task<Cause> run();

 private:
  enum class Step : uint8_t {
    kLookUp,  // Find the slot afresh.
    kSeen,    // `seen_` is what the home has just shown.
    kTrouble,
    kDone,
    kUnknown,
  };
  enum class Identity : uint8_t { kMine, kOther, kChanged, kTrouble };

  // A record of this write that a replay could still find.
  struct Logged {
    uint32_t index;
    uint64_t built_on;
    uint64_t number;  // The lowest, if it has logged more than once.
    uint32_t epoch;
    bool unanswered;  // A publish of it may have succeeded unseen.
    CopySet reached = 0;
    CopySet may_hold = ~CopySet{0};
  };
  // This write's own first reading of a slot.
  struct FirstSight {
    Sighting seen;
    std::shared_ptr<Route> route;
  };

  Task<Step> look_up();
  Task<Step> place_absent_key(const Buckets& buckets);
  Task<Step> act();
  Task<Step> resolve();
  Task<Step> finish_if_overwritten();
  Task<Step> update();
  Task<Step> insert();
  Task<Step> commit(Sighting base, const Claim* claim);
  Task<Step> read_slot(uint32_t index);
  Task<Step> wait_for_others();
  Task<Step> make_room(uint64_t bytes);
  Task<Step> finish_unchanged();
  Task<Identity> identify(Sighting seen, RecordRead& read, bool answered, bool whole = false);
  Step overwritten();
  bool saw_newer_put();
  bool has_first_sight(uint32_t index) const;
  CopySet cut_at_ending() const;
  bool missed_every_log() const;
  bool began_before(const Record& newest) const;
  bool knows_plain(Sighting seen);
  bool is_other_key(Sighting seen) const;
  void plan(const Fetched* current, Sighting seen);
  void forget_record();
  Step applied(tessera_version version);
  Step damaged();
  Link& home() const { return route_->home().peer->link(); }
  Task<bool> exchange(Round& round, bool* answered = nullptr);

  Shard& shard_;
  Cluster& cluster_;
  Job& job_;
  List<Submission>& requests_;
  Bytes key_;
  KeyHash hash_;
  uint64_t write_id_;
  // Before any READ. A plan that takes a value for expired at once writes nothing, and so counts from its
  // READ.
  int64_t began_ms_ = cluster_.env().wall_ms();
  Contention contention_;

  std::shared_ptr<Route> route_;
  Sighting seen_;
  Fetched current_;
  Plan plan_;
  bool inserting_ = false;      // `plan_` is for an absent key, and `seen_` is the slot chosen for it.
  bool surely_writes_ = false;  // An unclaimed reading of the record has shown that.
  bool maybe_applied_ = false;  // An earlier record's fate was hidden, and planning afresh is safe.
  std::optional<Logged> logged_;
  std::optional<FirstSight> first_;
  std::optional<Time> hidden_since_;
  std::vector<Sighting> other_keys_;
};

Task<Cause> Write::run() {
  Step step = Step::kLookUp;
  while (step != Step::kDone && step != Step::kUnknown && !job_.abandoned()) {
    if (step == Step::kTrouble || !shard_.route()) {
      if (!co_await ride_out(shard_, route_.get(), job_)) break;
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

Task<Write::Step> Write::wait_for_others() {
  Env& env = cluster_.env();
  job_.delay = kContended;
  const Duration pause = contention_.back_off(job_.begin.time);
  // In a batch the first looks ride on its other rounds. One that has just asked for priority looks at once.
  const bool rides = cluster_.batching() && contention_.losses() <= 4;
  if (!contention_.press(*route_, job_.begin.time) && !rides) co_await sleep_for(env, pause);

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
  shard_.read_signs(round, home(), signs);
  ++cluster_.stats().round_trips;
  const Time start = env.now();
  if (!co_await round || !shard_.home_shows_epoch(*route_, signs)) co_return Step::kTrouble;
  contention_.note_round_trip(env.now() - start);
  if (RecordCodec::starts_plain(read.bytes(), old, key_, hash_)) cluster_.hints().note(hash_, old, true);
  seen_.slot = route_->loaded(word);
  co_return Step::kSeen;
}

Task<Write::Step> Write::look_up() {
  // A write that has logged asks only the slot that it logged in. The key may be elsewhere by now.
  if (logged_ && !TESSERA_MUTANT(doubt_by_key)) co_return co_await read_slot(logged_->index);
  if (logged_ && TESSERA_MUTANT(doubt_by_key)) cluster_.hints().forget(hash_);
  inserting_ = false;
  shard_.log().prepare(route_);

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

  Buckets buckets;
  Round round;
  buckets.read(round, home(), *route_, hash_);
  if (!co_await exchange(round)) co_return Step::kTrouble;
  for (size_t i = 0; i < buckets.size(); ++i) {
    if (!may_hold(buckets[i].slot, hash_) || is_other_key(buckets[i])) continue;
    seen_ = buckets[i];
    // Another key with this fingerprint may change faster than it can be ruled out, one look at a time.
    if (other_keys_.empty()) co_return Step::kSeen;
    RecordRead unread;
    const Identity identity = co_await identify(seen_, unread, false);
    if (identity == Identity::kMine) co_return Step::kSeen;
    if (identity != Identity::kOther)
      co_return identity == Identity::kChanged ? Step::kLookUp : Step::kTrouble;
  }
  co_return buckets.intact() ? co_await place_absent_key(buckets) : damaged();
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
    co_await bury_claim(shard_, route_, *foreign_claim);
  shard_.call_keeper(*route_, Call::kGrowIndex);
  job_.delay = kIndexFull;
  co_return Step::kTrouble;
}

Task<Write::Step> Write::act() {
  if (!seen_.slot.intact()) co_return damaged();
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
  if (claimed || slot.claims() == kMaxClaims || contention_.must_stand_back(*route_)) {
    if (logged_ && TESSERA_MUTANT(give_up_logged) && requests_.front().condition == TESSERA_IF_VERSION) {
      for (Submission& request : requests_) request.end({TESSERA_CONFLICT, ""});
      co_return Step::kDone;
    }
    if (!claimed && slot.claims() == kMaxClaims) shard_.call_keeper(*route_, Call::kClearClaims);
    co_return co_await wait_for_others();
  }
  if (slot.claims() > 0) TESSERA_PROBE("claimed over");
  // A slow writer may never see a claim, and still lose every race for one.
  contention_.press(*route_, job_.begin.time);
  co_return co_await (slot.full() ? update() : insert());
}

bool Write::has_first_sight(uint32_t index) const {
  // A reading from an older epoch counts only if its home was certainly still the home.
  return first_ && first_->seen.index == index &&
         (first_->route == route_ || shard_.confirmed(*first_->route, job_.begin, Trust::kExact) ||
          TESSERA_MUTANT(ow_across_epochs));
}

// None if the epoch in which this write logged has not ended, or did so too long ago.
CopySet Write::cut_at_ending() const {
  const auto& endings = shard_.view().endings;
  const auto ending = std::ranges::find(endings, logged_->epoch, &Ending::epoch);
  return ending == endings.end() ? 0 : ending->cut_on;
}

// Whether no replay can have found the record. A home that was dropped uncut has passed its log to nobody,
// whereas a standby may have done so in a hand-over that was never committed.
bool Write::missed_every_log() const {
  const CopySet cut_on = cut_at_ending();
  return logged_->may_hold == 0 ||
         (logged_->may_hold == kHomeCopy && cut_on != 0 && (cut_on & kHomeCopy) == 0);
}

// Whether `newest`, which is above the version that this write logged on, was certainly published after the
// write began. It was if it is of a later epoch, and a cut that preceded all of those had yet to come.
bool Write::began_before(const Record& newest) const {
  return newest.epoch != logged_->epoch % kRecordEpochs && (cut_at_ending() & logged_->reached) != 0;
}

// Whether `seen_` shows a plain put that was published after this one began.
bool Write::saw_newer_put() {
  if (!all_blind(requests_) || shard_.full()) return false;
  if (!has_first_sight(seen_.index)) {
    first_ = {seen_, route_};
    return false;
  }
  if (TESSERA_MUTANT(ow_after_log))
    return logged_ && seen_.slot.version() > first_->seen.slot.version() && seen_.slot.blind();
  const bool own_record_settled = !logged_ || seen_.slot.version() > logged_->built_on;
  return seen_.slot.version() > first_->seen.slot.version() && own_record_settled &&
         may_hold(seen_.slot, hash_) && (seen_.slot.blind() || TESSERA_MUTANT(ow_any_write));
}

// This put can be ordered just before that one, where nobody could have seen it.
Task<Write::Step> Write::finish_if_overwritten() {
  // Another key could enter the slot only by a delete and an insert, which raise the version by three.
  const Hint* hint = cluster_.hints().find(hash_);
  const bool same_key = hint != nullptr && hint->index == seen_.index &&
                        seen_.slot.version() >= hint->slot.version() &&
                        seen_.slot.version() - hint->slot.version() < 3;
  if (!same_key) {
    RecordRead read;
    Round round(cluster_.batching() ? Round::kUntilIdle : Duration::zero());
    read.start(round, shard_, *route_, seen_.slot, kRecordHeaderBytes + key_.size());
    shard_.start_confirming(route_, job_.begin, Trust::kExact);
    const bool answered = co_await round;
    const Identity identity = co_await identify(seen_, read, answered);
    if (identity == Identity::kOther) co_return Step::kSeen;
    if (identity != Identity::kMine)
      co_return identity == Identity::kChanged ? Step::kLookUp : Step::kTrouble;
  }
  const bool confirmed = shard_.confirmed(*first_->route, job_.begin, Trust::kExact) ||
                         co_await shard_.confirm(route_, job_.begin, Trust::kExact);
  co_return confirmed ? overwritten() : Step::kTrouble;
}

Write::Step Write::overwritten() {
  TESSERA_PROBE("put overwritten");
  for (Submission& request : requests_) request.result = {.tag = request.result.tag, .message = ""};
  return Step::kDone;
}

// Learns the fate of the logged record. If it is dead, forgets it and returns kSeen.
Task<Write::Step> Write::resolve() {
  const Slot slot = seen_.slot;
  const uint32_t epoch = logged_->epoch;
  const bool replayed = route_->replayed_epoch > epoch;
  // A replay that left the version alone did not find the record, and erased it from the other logs.
  bool dead =
      slot.version() == logged_->built_on || (!replayed && !logged_->unanswered) || missed_every_log();
  if (!dead) {
    TESSERA_PROBE("write in doubt");
    Record newest{.replaced = slot.deleted_version(), .write_id = slot.deleted_by()};
    if (slot.full()) {
      const Fetch result = co_await fetch(shard_, route_, job_, seen_, current_);
      if (result != Fetch::kFound) co_return result == Fetch::kChanged ? Step::kLookUp : Step::kTrouble;
      newest = current_.record;
    } else if (TESSERA_MUTANT(delete_by_number) && plan_.kind == Plan::Kind::kTombstone) {
      newest.write_id = write_id_;
    }
    if (newest.write_id == write_id_) {
      TESSERA_PROBE("doubt ended: applied");
      co_return applied(version_of(seen_));
    }
    // Only the writer of a version holds the number after it, so that record was this write's.
    if (newest.replaced == logged_->number && logged_->number == logged_->built_on + 1) {
      TESSERA_PROBE("doubt ended: applied and replaced");
      co_return applied(version_of({seen_.index, Slot::unused(logged_->number)}));
    }
    // Had the record won the replay, all that followed it would be of later epochs.
    const bool predates_replay = slot.full() && !logged_->unanswered &&
                                 route_->epoch - epoch < kRecordEpochs &&
                                 newest.epoch == epoch % kRecordEpochs;
    dead = newest.replaced < logged_->number || predates_replay;
    if (!dead && slot.full() && slot.blind() && newest.key == key_ && all_blind(requests_) &&
        !shard_.full() && began_before(newest)) {
      co_return overwritten();
    }
  }
  if (!dead && !plan_.repeatable) {
    TESSERA_PROBE("doubt hidden by later writes");
    if (!hidden_since_) hidden_since_ = cluster_.env().now();
    if (!all_blind(requests_) || cluster_.env().now() - *hidden_since_ > kHopeForOverwrite)
      co_return Step::kUnknown;
    co_await sleep_for(cluster_.env(), contention_.back_off(job_.begin.time));
    co_return Step::kLookUp;
  }
  maybe_applied_ = maybe_applied_ || !dead;
  forget_record();
  inserting_ = false;
  co_return Step::kSeen;
}

void Write::forget_record() {
  logged_.reset();
  if (&requests_ == &job_.requests) job_.in_doubt = maybe_applied_;
}

Task<Write::Step> Write::update() {
  const Sighting seen = seen_;
  const bool claiming = logged_ || surely_writes_ || likely_to_write(requests_, seen);
  // Before the claim, so that a full log does not leave claims standing.
  if (const uint64_t bytes = likely_frame_bytes(requests_, seen.slot);
      claiming && !shard_.log().has_room(route_, bytes)) {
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
      !shard_.log().has_room(route_, bytes)) {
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
    co_return damaged();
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
    if (contention_.is_stale(rival)) co_await bury_claim(shard_, route_, rival);
    co_await sleep_for(cluster_.env(), contention_.back_off(job_.begin.time));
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
  Step step = shard_.log().has_room(route_, frame.size()) ? Step::kSeen : co_await make_room(frame.size());
  // A request that has been told "not applied" must not be in the record.
  if (step == Step::kSeen && (job_.abandoned() || (job_.lost_a_request && !logged_))) step = Step::kLookUp;
  if (step != Step::kSeen) {
    if (claim != nullptr) claim->release();
    co_return step;
  }

  const bool logged_before = logged_.has_value();
  logged_ = {base.index, base.slot.version(),
             logged_ ? std::min(logged_->number, record.version) : record.version, route_->epoch,
             logged_ && logged_->unanswered};
  if (&requests_ == &job_.requests) job_.in_doubt = true;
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
  const LogWriter::Room room = co_await shard_.log().make_room(route_, bytes);
  if (room == LogWriter::Room::kLogFull) job_.delay = kLogFull;
  co_return room == LogWriter::Room::kYes ? Step::kSeen : Step::kTrouble;
}

// The results rest on the home's bytes alone, like a get's.
Task<Write::Step> Write::finish_unchanged() {
  if (!co_await shard_.confirm(route_, job_.begin, Trust::kLease)) co_return Step::kTrouble;
  if (job_.lost_a_request) co_return Step::kLookUp;
  co_return applied({});
}

// Learns whose key a slot holds. Leaves the record in `current_`, unless its start says enough.
Task<Write::Identity> Write::identify(Sighting seen, RecordRead& read, bool answered, bool whole) {
  if (answered && !whole && RecordCodec::starts_plain(read.bytes(), seen, key_, hash_)) {
    cluster_.hints().note(hash_, seen, true);
    co_return Identity::kMine;
  }
  if (!answered || !read.finish(shard_, seen, current_)) {
    const Fetch result = co_await fetch(shard_, route_, job_, seen, current_);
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

void Write::plan(const Fetched* current, Sighting seen) {
  job_.lost_a_request = false;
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

Write::Step Write::damaged() {
  shard_.call_keeper(*route_, Call::kScrub);
  job_.delay = kDamagedIndex;
  return Step::kTrouble;
}

}  // namespace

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
