// How a write begins and ends, and which step follows each state.
#include "client/write/write.h"

#include "base/check.h"
#include "client/engine/engine.h"

namespace tessera {

Write::Write(Engine& engine, Cluster& cluster, const Submission& first)
    : Operation(engine, cluster, first.hash.shard(cluster.geometry().shards), Use::kWrite),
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
  pool::prefetch(key_.data() - kHeader, kHeader + (number_ && !logged_ ? 1536 : key_.size()));
}

// ---- States ----

void Write::step(Fetch fetch) {
  switch (state_) {
    case State::kFreshStart:
      return resume();
    case State::kSlot:
      return see(shown());
    case State::kBuckets:
      return search_buckets();
    case State::kCandidate:
      return after_candidate(identify(seen_, fetch));
    case State::kAnchors:
      return check_neighbours();
    case State::kStrays:
      return after_strays(fetch);
    case State::kPause:
      return look_again();
    case State::kLook:
      return after_look();
    case State::kRoomToUpdate:
      return update();
    case State::kClaim:
    case State::kKey:
    case State::kRecord:
      return after_update_claim();
    case State::kCurrent:
      return after_current(identify(seen_, fetch));
    case State::kWinner:
      identify(seen_, fetch);
      return lose_claim();
    case State::kStandbys:
      return finish_unchanged();
    case State::kRoomToInsert:
      return insert();
    case State::kInsertClaim:
      return after_insert_claim();
    case State::kRival:
      return after_rival(identify(search_->buckets[search_->next - 1], fetch));
    case State::kRoomToLog:
      return start_commit();
    case State::kCommit:
      if (const auto publication = step_commit()) after_commit(*publication);
      return;
    case State::kKeyOfOverwriter:
      return after_key_of_overwriter();
    case State::kOverwriter:
      return after_overwriter(identify(seen_, fetch));
    case State::kStandbysOfOverwritten:
      return overwritten();
    case State::kMovedSlot:
      return find_moved_slot();
    case State::kNewest:
      return after_newest(fetch);
    case State::kOwnFrame:
      return compare_with_newest();
    case State::kAbandonedSlot:
      return after_abandoned_slot();
    case State::kRecordToOutbid:
      return after_record_to_outbid(fetch);
    case State::kRoomToOutbid:
      return outbid();
    case State::kOutbidClaim:
      return after_outbid_claim();
    case State::kOutbidCommit:
      return step_outbid_commit();
  }
}

void Write::await_home(State state) {
  state_ = state;
  Operation::await_home(&Write::go_on);
}

void Write::await_unfenced(State state) {
  state_ = state;
  Operation::await_unfenced(&Write::go_on);
}

void Write::await(State state, Task<Fetch> detour) {
  state_ = state;
  Operation::detour(std::move(detour), &Write::step);
}

void Write::await(State state, Task<bool> detour) {
  state_ = state;
  detour_then(std::move(detour), &Write::go_on);
}

// The record lands in `current_`.
void Write::await_record(State state, SlotAt seen) {
  await(state, fetch(*shard_, route_, job_, seen, current_));
}

void Write::sleep(State state, Duration pause) {
  state_ = state;
  sleep_then(pause, &Write::go_on);
}

bool Write::awaits_standbys(State state, Trust trust) {
  state_ = state;
  return Operation::awaits_standbys(trust, &Write::go_on);
}

bool Write::awaits_room(State state, uint64_t bytes) {
  if (shard_->log().has_room(route_, bytes, *ticket_)) {
    race_if_late();
    return false;
  }
  await(state, shard_->log().make_room(route_, bytes, *ticket_));
  return true;
}

// ---- Ending ----

void Write::retry() {
  set_racing(false);
  release_number();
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
  while (!requests_.empty()) engine_.finish(requests_.front(), cause, may_be_applied());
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
      engine_.finish(request, job_.delay, under_way && may_be_applied());
      // Those that are left may need none.
      if (under_way) job_.needs_time = false;
    }
  }
  job_.abandoned = requests_.empty();
  return next;
}

}  // namespace tessera
