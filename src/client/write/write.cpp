// When a write claims its slot, and what it writes there.
#include "client/write/write.h"

#include "base/check.h"
#include "client/engine/engine.h"

namespace tessera {
namespace {

constexpr Cause kContended{TESSERA_UNAVAILABLE, "other writers of the key kept winning until the deadline"};
constexpr Cause kNoVersions{TESSERA_FULL,
                            "the key has used up its versions; delete it, and then write it again"};

}  // namespace

Write::Write(Engine& engine, Cluster& cluster, const Submission& first)
    : Commit(engine, cluster, first.hash.shard(cluster.geometry().shards)),
      data_(first.data),
      key_(first.key()),
      hash_(first.hash) {}

Write::~Write() {
  if (note_ && logged_) {
    note_->data = data_;
    note_->key = key_;
    note_->at = static_cast<const LoggedAt&>(*logged_);
    engine_.abandoned().leave(std::move(note_));
  }
  for (List<Submission>* requests : {&requests_, &queued_})
    requests->clear_and_dispose(std::default_delete<Submission>());
}

void Write::set_begin(Moment begin) {
  requests_.splice(requests_.end(), queued_);
  job_.begin = begin;
  job_.abandoned = false;
  job_.needs_time = std::ranges::any_of(requests_, needs_time);
}

void Write::prefetch_more() const {
  cluster_.hints().prefetch(hash_);
  if (!requests_.empty()) pool::prefetch(&requests_.front(), sizeof(Submission));
  // The key follows the headers of its buffer and its frame. The value is summed once the claim has been
  // granted.
  constexpr size_t kHeader = 16 + kFrameKeyAt;
  pool::prefetch(key_.data() - kHeader, kHeader + (claim_ && !logged_ ? 1536 : key_.size()));
}

// ---- Deciding what to do with the slot ----

void Write::see(SlotAt seen) {
  seen_ = seen;
  if (job_.abandoned || route_ != shard_->route(job_.begin, Use::kWrite)) return resume();
  if (!seen_.slot.intact()) return damaged(seen_.index);
  // A put that may have been applied looks for its own version first.
  saw_newer_put() && (!is_in_doubt() || TESSERA_MUTANT(ow_by_itself)) ? check_overwritten() : decide();
}

void Write::decide() {
  const Slot slot = seen_.slot;
  if (logged_ && (slot.version() != logged_->built_on || route_->replayed_epoch > logged_->epoch))
    return settle_doubt();
  if (logged_) return take_turn();

  inserting_ = inserting_ && !slot.full() &&
               (slot.claims() == 0 || slot.fingerprint() == hash_.fingerprint() || TESSERA_MUTANT(change_fp));
  if (!inserting_ && (!may_hold(slot, hash_) || is_other_key(seen_))) {
    cluster_.hints().forget(hash_);
    return resume();
  }
  // A write that will change nothing need not wait for anyone. So one that might not reads before it waits.
  if (slot.full() && !surely_writes_ &&
      (!likely_to_write(shard_->geometry(), requests_, seen_) ||
       (slot.claims() > 0 && need_record(requests_, slot)))) {
    return read_current();
  }
  take_turn();
}

void Write::take_turn() {
  const Slot slot = seen_.slot;
  const bool claimed = slot.claims() > 0 && !contention_->is_stale(seen_, is_among_plain_puts()) &&
                       !contention_->is_own(seen_);
  // A failover has voided this write's claim, and those piled on it. Others could only wait them out.
  const bool voided = logged_ && logged_->epoch != route_->epoch && contention_->left_by_fault(seen_);
  if (voided) TESSERA_PROBE("claim of an ended epoch");
  if (slot.claims() == kMaxClaims || (!voided && (claimed || contention_->must_stand_back(*route_)))) {
    if (!claimed && slot.claims() == kMaxClaims) shard_->call_keeper(*route_, Call::kClearClaims);
    return wait_for_others();
  }
  if (slot.claims() > 0) TESSERA_PROBE("claimed over");
  // A slow writer may never see a claim, and still lose every race for one.
  if (!is_among_plain_puts()) contention_->press(*route_);
  set_racing(contention_->has_long_been_losing() || contention_->is_late());
  slot.full() ? update() : insert();
}

// A turn that took several of a game's ticks would be overtaken, or would hold up all other writers.
void Write::set_racing(bool racing) {
  engine_.count_racing(int{racing} - int{std::exchange(racing_, racing)});
}

// At one step a tick, it may never get from taking a chunk to its publish before the chunk lapses, or before
// another shard's move cuts the connection.
void Write::race_if_late() {
  if (contention_->is_late()) set_racing(true);
}

// ---- Waiting for another writer ----

void Write::wait_for_others() {
  set_racing(false);
  job_.delay = kContended;
  // Whichever of them is published first ends the others, so none needs priority. All of a batch's look
  // together.
  if (is_among_plain_puts() && cluster_.in_batch())
    return look_again_within(std::max(contention_->back_off(), Contention::kRide));
  const Duration pause = contention_->back_off();
  // One that has just asked for priority looks at once. In a batch, the look itself waits for a message to
  // ride on.
  if (!is_among_plain_puts() && contention_->press(*route_)) return look_again_within({});
  if (cluster_.batching() && (pause <= Contention::kRide || contention_->has_priority()))
    return look_again_within(Contention::kRide);
  // All others stand back for this one, so the key is idle for as long as it pauses.
  if (contention_->has_priority()) return look_again();
  sleep_then(pause, &Write::look_again);
}

void Write::look_again_within(Duration patience) {
  admit_queued();
  Round& round = new_round(patience);
  // Knowing whose slot this is spares a round if this put turns out to be overwritten.
  read_ = {};
  if (seen_.slot.full() && in_log(shard_->geometry(), seen_.slot.address()) && !knows_plain(seen_))
    read_.start(round, *shard_, *route_, seen_.slot, kRecordHeaderBytes + key_.size());
  round.read(home(), route_->slot_address(seen_.index), mutable_bytes_of(shown_));
  contention_->start_look(round, *route_, patience, is_among_plain_puts());
  await_home(&Write::after_look);
}

void Write::after_look() {
  contention_->end_look();
  if (RecordCodec::starts_plain(read_.bytes(), seen_, key_, hash_)) cluster_.hints().note(hash_, seen_);
  after_slot();
}

// A write that arrived meanwhile would otherwise wait for this one's turn, and then for its own.
void Write::admit_queued() {
  if (queued_.empty() || logged_ || maybe_applied_) return;
  // Among plain puts, one ends sooner by being overwritten, which it must see happen after it began.
  if (is_among_plain_puts()) return;
  TESSERA_PROBE("queued writes joined a waiting one");
  set_begin(cluster_.moment());
  first_.reset();
  inserting_ = surely_writes_ = false;
}

void Write::back_off() {
  set_racing(false);
  sleep_then(contention_->back_off(), &Operation::resume);
}

// ---- Claiming a slot that holds the key ----

void Write::update() {
  // Before the claim, so that a full log does not leave claims standing.
  if (awaits_room(likely_frame_bytes(requests_, seen_.slot), &Write::update)) return;
  claim_.emplace(*route_, seen_, hash_.fingerprint());
  read_current();
}

// Reads as much of the record as the plan needs, beside the claim if there is one. With no claim, nothing
// checks the slot again, so `seen_` must be what the home has shown since the write began.
void Write::read_current() {
  const Slot slot = seen_.slot;
  needs_whole_record_ = (slot.annotated() && !TESSERA_MUTANT(trust_header)) || need_record(requests_, slot);
  needs_no_record_ = logged_ || (!needs_whole_record_ && knows_plain(seen_));

  Round& round = new_round();
  if (claim_) claim_->send(round);
  read_ = {};
  if (!needs_no_record_)
    read_.start(round, *shard_, *route_, slot,
                needs_whole_record_ ? ~uint64_t{0} : kRecordHeaderBytes + key_.size());
  // Behind the claim: a reader that makes the expiry final either sees the claim, or is seen here.
  if (slot.expires()) horizon_.start(round, home());
  await_home(&Write::after_update_claim);
}

void Write::after_update_claim() {
  if (claim_ && !claim_->granted()) {
    // The record that was read still tells whose slot this was, which spares a READ if this put is
    // overwritten.
    if (!round().failed() && RecordCodec::starts_plain(read_.bytes(), seen_, key_, hash_))
      cluster_.hints().note(hash_, seen_);
    contention_->count_loss();
    // The writers of another key with this fingerprint would never stand back for this one.
    if (!logged_ && !knows_key_in(seen_)) return detour(fetch_identity(seen_), &Write::after_winner_identity);
    return lose_claim();
  }
  if (logged_) return start_commit();
  current_ = {};
  needs_no_record_ ? after_update_identity(Identity::kMine) : identify(seen_, &Write::after_update_identity);
}

void Write::after_winner_identity(Identity /*identity*/) { lose_claim(); }

void Write::after_update_identity(Identity identity) {
  if (identity == Identity::kMine) plan(&current_, seen_);
  if (identity == Identity::kMine && plan_.kind != Plan::Kind::kNothing) {
    surely_writes_ = true;
    return claim_ ? start_commit() : see(seen_);
  }
  release_claim();
  if (identity == Identity::kMine) return finish_unchanged();
  if (identity == Identity::kOther) cluster_.hints().forget(hash_);
  identity == Identity::kTrouble || identity == Identity::kLost ? retry() : resume();
}

// The results rest on the home's bytes alone, like a get's.
void Write::finish_unchanged() {
  job_.needs_time = plan_.lacks_time;
  if (job_.needs_time) return resume();
  if (awaits_standbys(Trust::kLease, &Write::finish_unchanged)) return;
  lost_a_request_ ? resume() : applied({});
}

// ---- Claiming an empty slot ----

void Write::insert() {
  if (awaits_room(likely_frame_bytes(requests_, seen_.slot), &Write::insert)) return;
  // Of two inserts of one key, the later claim is followed by a READ that shows the earlier.
  Round& round = new_round();
  claim_.emplace(*route_, seen_, hash_.fingerprint()).send(round);
  buckets_.read(round, home(), *route_, hash_);
  anchors_.read(round, home(), *route_, hash_);
  await_home(&Write::after_insert_claim);
}

void Write::after_insert_claim() {
  if (!claim_->granted()) return lose_claim();
  if (!buckets_.intact(cluster_.settings().restores)) return damaged(buckets_.damaged_slot());
  next_in_buckets_ = 0;
  TESSERA_MUTANT(no_recheck) ? start_commit() : check_neighbours();
}

void Write::check_rivals() {
  while (next_in_buckets_ < buckets_.size()) {
    const SlotAt rival = buckets_[next_in_buckets_++];
    if (rival.index == seen_.index || rival.slot.fingerprint() != hash_.fingerprint() || rival.slot.lost())
      continue;
    if (rival.slot.full()) {
      if (is_other_key(rival)) continue;
      return detour(fetch_identity(rival), &Write::after_rival_identity);
    }
    if (rival.slot.claims() == 0 || TESSERA_MUTANT(ignore_claims)) continue;
    TESSERA_PROBE("insert met a rival claim");
    release_claim();
    if (!contention_->is_stale(rival)) return back_off();
    seen_ = rival;
    return bury_stale_claim();
  }
  start_commit();
}

void Write::after_rival_identity(Identity identity) {
  if (identity == Identity::kOther) return check_rivals();
  TESSERA_PROBE("insert found its key elsewhere");
  release_claim();
  identity == Identity::kTrouble || identity == Identity::kLost ? retry() : resume();
}

// Ends another writer's stale claim on the empty slot `seen_`.
void Write::bury_stale_claim() {
  TESSERA_PROBE("stale claim buried");
  outbid();
}

void Write::lose_claim() {
  const SlotAt found = claim_->found();
  claim_.reset();
  see(found);
}

// Gives up a claim that was granted, and under which nothing has been sent.
void Write::release_claim() {
  if (claim_ && claim_->granted()) claim_->release();
  if (claim_ && claim_->lapsed()) contention_->note_left(claim_->claimed());
  claim_.reset();
  held_on_.reset();
}

// ---- Committing ----

// The write has a number: that of `claim_`, or else the one that this client holds on `seen_`.
void Write::start_commit() {
  const SlotAt base = claim_ ? claim_->claimed() : seen_;
  const bool tombstone = plan_.kind == Plan::Kind::kTombstone;
  if (base.slot.granted_number() > (tombstone ? kMaxVersion : kLastValueVersion)) {
    release_claim();
    return end(kNoVersions);
  }
  if (plan_.new_ids > 0 && !TESSERA_MUTANT(ids_from_begin))
    plan_.renew_ids(cluster_.peers().sender().clock().latest_unix_ms(cluster_.env().now()));
  const Record record{.slot = base.index,
                      .version = base.slot.granted_number(),
                      .replaced = base.slot.version(),
                      .key_tag = hash_.tag(),
                      .epoch = in_record(route_->epoch),
                      .place = route_->layout.place_of(hash_, base.index),
                      .tombstone = tombstone,
                      .blind = plan_.blind && !tombstone && !plan_.ghost,
                      .ghost = plan_.ghost,
                      .expires_at_ms = plan_.expires_at_ms,
                      .key = tombstone && shard_->view().level() < 4 ? Bytes() : key_,
                      .value = plan_.value,
                      .request_ids = bytes_in(plan_.ids),
                      .kept_version = {plan_.kept_version.slot, plan_.kept_version.number}};
  if (awaits_room(frame_bytes(record.size()), &Write::start_commit)) return;
  const bool number_lapsed = claim_ ? claim_->lapsed() : held_on_->failed();
  // A request that has been told "not applied" must not be in the record.
  // An insert's claim does not show that the key has stayed absent, so its attempt must still be young.
  const bool plan_is_stale =
      job_.abandoned ||
      (!logged_ &&
       (lost_a_request_ || (plan_.new_ids > 0 && !TESSERA_MUTANT(old_plans_stand) && mark_old_attempts())));
  // The keeper has kept room for one full log, and not for all who were waiting in line behind it.
  const bool became_full = !logged_ && shard_->full() && !planned_as_full_;
  if (number_lapsed || plan_is_stale || became_full) {
    release_claim();
    return resume();
  }

  if (!note_) note_ = std::make_unique<AbandonedRecords::Note>();
  contention_->pass_on(*route_);
  attempts_.emplace_back(record.version, record.epoch);
  logged_before_ = logged_.has_value();
  logged_ = {
      {route_->layout.index().part_of(base.index).epoch, base.index, base.slot.version(), route_->epoch},
      logged_ ? std::min(logged_->number, record.version) : record.version,
      logged_ && logged_->unanswered};
  ticket_->give_back();
  log(base, record, hash_.fingerprint(), !claim_, take_draft(record));
}

// A record usually holds the last request's value, whose copy has room for a frame around it. Only one frame
// is ever made there, because a connection may still be sending it when the write tries again.
Buffer Write::take_draft(const Record& record) {
  Submission& last = requests_.back();
  const bool same = record.value.data() == last.value().data() && record.value.size() == last.value_size;
  return same && !record.tombstone && std::exchange(last.has_draft, false) ? last.data : Buffer();
}

void Write::after_commit(const Publication& publication) {
  using End = Publication::End;
  const bool claimed = claim_.has_value();
  const SlotAt base = claimed ? claim_->claimed() : seen_;
  // A record has been sent under the number, so its claim is never released.
  claim_.reset();
  held_on_.reset();
  if (std::exchange(outbidding_, false)) return back_off();

  logged_->reached = publication.reached;
  logged_->met_fence = publication.met_fence;
  logged_->frame_end = publication.frame_end;
  if (!logged_before_) logged_->may_hold = publication.may_hold;
  if (publication.end == End::kPublished) {
    remember_published(publication.seen, base, claimed);
    return applied(version_of(shard_->geometry(), publication.seen));
  }
  if (publication.end == End::kBeaten) {
    TESSERA_PROBE("publish beaten");
    contention_->count_loss();
    return see(publication.seen);
  }
  if (claimed) contention_->note_left(base);
  logged_->unanswered = logged_->unanswered || publication.end == End::kUnanswered;
  // A claim, or the look before a publish, was a reading of the slot too.
  if ((claimed || publication.end != End::kNotSent) && !has_first_sight(base.index)) first_ = {base, route_};
  retry();
}

// Whoever publishes a version holds the number after it, and can write again without a claim.
void Write::remember_published(SlotAt published, SlotAt base, bool claimed) {
  Hints& hints = cluster_.hints();
  // No number is held on an empty slot: an insert must claim, so that rivals can see it.
  if (!published.slot.full()) return hints.forget(hash_);
  const Hint* old = hints.find(hash_);
  const bool usual =
      !claimed || (old != nullptr && old->held_epoch != 0 && old->slot.version() == base.slot.version());
  Hint& hint = hints.note(hash_, published);
  hint.held_epoch = holding_period();
  hint.usual_writer = usual;
  hints.keep_frame(hash_, shard_->codec(), frame());
}

// ---- Planning and ending ----

// Returns whether a request with an id has just become too old to trust what the key remembers. The cluster's
// time counts too, because a virtual machine's monotonic clock can miss a pause.
bool Write::mark_old_attempts() {
  bool found = false;
  for (Submission& request : requests_) {
    if (!request.has_id || request.outlasted_id || TESSERA_MUTANT(trust_old_ids)) continue;
    const Time now = cluster_.env().now();
    const int64_t now_ms = cluster_.peers().sender().clock().unix_ms(now);
    const Duration by_the_cluster = request.asked_ms == 0 ? 0ms : (now_ms - request.asked_ms) * 1ms;
    request.outlasted_id = std::max(now - request.asked_at, by_the_cluster) > kLongestAttempt;
    found = found || request.outlasted_id;
  }
  if (found) TESSERA_PROBE("attempt outlasted its id");
  return found;
}

void Write::plan(const Fetched* current, SlotAt seen) {
  mark_old_attempts();
  lost_a_request_ = false;
  planned_as_full_ = shard_->full();
  if (planned_as_full_ && cluster_.settings().restores) shard_->call_keeper(*route_, Call::kRoomToRestore);
  const bool judges_expiry = seen.slot.expires() && !TESSERA_MUTANT(expiry_at_begin);
  const Time seen_at = judges_expiry ? cluster_.env().now() : job_.begin.time;
  const PlanInput input{
      .current = current,
      .version =
          current != nullptr ? version_of(shard_->geometry(), seen, current->record) : tessera_version{},
      .time = cluster_.time().at(job_.begin.time, job_.begin.time),
      .estimate_ms = cluster_.peers().sender().clock().latest_unix_ms(job_.begin.time),
      .expired_through_ms = horizon_.expired_through_ms(cluster_, job_, seen_at).value_or(0),
      .replayed_ids = shard_->view().replayed_ids,
      .memory_full = shard_->full(),
      .max_value_bytes = shard_->geometry().max_value_bytes,
      .max_request_ids = shard_->geometry().max_request_ids};
  plan_ = make_plan(requests_, input);
}

void Write::retry() {
  set_racing(false);
  release_claim();
  if (contention_) {
    ticket_->give_back();
    contention_->note_fault(route_.get());
  }
  Operation::retry();
}

void Write::damaged(std::optional<SlotIndex> slot) {
  job_.delay = report_slot(*shard_, *route_, slot);
  retry();
}

void Write::applied(tessera_version version) {
  for (Submission& request : requests_) {
    if (request.wrote_last) request.result.version = version;
  }
  end({});
}

void Write::end(Cause cause) {
  set_racing(false);
  if (contention_ && route_) contention_->withdraw(*route_);
  if (logged_ && cause.status != TESSERA_OK && !TESSERA_MUTANT(forget_abandoned))
    engine_.abandoned().add(key_, *logged_);
  note_.reset();
  while (!requests_.empty()) engine_.finish(requests_.front(), cause, logged_ || maybe_applied_);
  if (cause.status == TESSERA_OK) engine_.settle_surplus();
  engine_.retire(*this, queued_);
}

Time Write::expire(Time now) {
  Time next = Time::max();
  for (List<Submission>* requests : {&requests_, &queued_}) {
    const bool under_way = requests == &requests_;
    for (auto place = requests->begin(); place != requests->end();) {
      Submission& request = *place++;
      if (request.deadline > now) {
        next = std::min(next, request.deadline);
        continue;
      }
      engine_.finish(request, job_.delay, under_way && (logged_ || maybe_applied_));
      lost_a_request_ = lost_a_request_ || under_way;
      // Those that are left may need none.
      if (under_way) job_.needs_time = false;
    }
  }
  job_.abandoned = requests_.empty();
  return next;
}

}  // namespace tessera
