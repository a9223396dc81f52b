// How a write begins and ends, and which step follows each state.
#include "client/write/write.h"

#include "base/check.h"
#include "client/engine/engine.h"

namespace tessera {

Write::Write(Party& party, const Submission& first) : Row(party), KeyWrites(first) {}

void Write::start() {
  requests_.splice(requests_.end(), queued_);
  set_out();
}

// Whatever has queued since the party began must wait for the next write.
void Write::set_out() {
  if (!lacks_time(party())) return Row::start();
  job().needs_time = true;
  resume();
}

Write::Extras& Write::extras() {
  if (!extras_) extras_ = std::make_unique<Extras>(shard(), hash_, begin().time);
  return *extras_;
}

// A thread that has slept often wakes with cold caches. The value is summed once the claim has been granted.
inline void Write::prefetch_next() const {
  constexpr size_t kStartOfFrame = 1344;
  if (ahead_.row == nullptr) return;
  pool::prefetch(ahead_.row, sizeof(Write));
  pool::prefetch(ahead_.request, sizeof(Submission));
  cluster().hints().prefetch(ahead_.hash);
  pool::prefetch(ahead_.frame, number_ && !logged_ ? kStartOfFrame : 1);
}

// ---- States ----

void Write::step(Fetch fetch) {
  prefetch_next();
  switch (state_) {
    case State::kFreshStart:
      return resume();
    case State::kSlot:
      return see(shown());
    case State::kBuckets:
      return after_buckets();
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
      return after_current(identify(seen_, fetch), extras().current);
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
  Row::await_home<&Write::go_on>();
}

void Write::await_unfenced(State state) {
  state_ = state;
  Row::await_unfenced<&Write::go_on>();
}

void Write::await(State state, Task<Fetch> task) {
  state_ = state;
  detour<&Write::step>(std::move(task));
}

void Write::await(State state, Task<bool> task) {
  state_ = state;
  detour_then<&Write::go_on>(std::move(task));
}

// The record lands in Extras::current.
void Write::await_record(State state, SlotAt seen) {
  await(state, fetch(shard(), shared_route(), job(), seen, extras().current));
}

void Write::sleep(State state, Duration pause) {
  state_ = state;
  sleep_then<&Write::go_on>(pause);
}

bool Write::awaits_standbys(State state, Trust trust) {
  state_ = state;
  return Row::awaits_standbys<&Write::go_on>(trust);
}

bool Write::awaits_room(State state, uint64_t bytes) {
  if (shard().log().has_room(shared_route(), bytes, ticket_)) {
    race_if_late();
    return false;
  }
  await(state, shard().log().make_room(shared_route(), bytes, ticket_, job()));
  return true;
}

// Before anybody can see that the plan has taken a value to be expired.
bool Write::awaits_horizon(State state) {
  if (plan_.expired_ms <= route().raised_horizon_ms || TESSERA_MUTANT(write_raises_no_horizon)) return false;
  await(state, declare_expired(shard(), shared_route(), begin().time, plan_.expired_ms));
  return true;
}

// ---- Ending ----

void Write::retry() {
  set_racing(false);
  release_number();
  ticket_.give_back();
  buckets_ = {};
  read_ = {};
  release_memory();
  if (shared_route()) contention().note_fault(&route());
  Row::retry();
}

void Write::damaged(std::optional<SlotIndex> slot) {
  job().delay = report_slot(shard(), route(), slot);
  retry();
}

void Write::applied(tessera_version version) {
  cluster().time().note_horizon(horizon_.word());
  give_version(version);
  end({});
}

void Write::end(Cause cause) {
  set_racing(false);
  if (extras_) contention().withdraw(route());
  release_memory();
  end_requests(party(), cause);
  engine().retire(*this);
}

Time Write::expire(Time now) {
  const size_t under_way = requests_.size();
  const Time next = end_late_requests(party(), now);
  // Those that are left may need none.
  if (requests_.size() != under_way) job().needs_time = false;
  if (requests_.empty()) job().abandoned = true;
  return next;
}

}  // namespace tessera
