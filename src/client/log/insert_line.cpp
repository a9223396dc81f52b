#include "client/log/insert_line.h"

#include "base/check.h"
#include "client/routing/home_round.h"

namespace tessera {
namespace {

// Turns that go unused are kept for so long, which lets a tick's inserts go together.
constexpr Duration kTurnsKept = 50ms;
constexpr Duration kBetweenCalls = 4ms;
constexpr Duration kPaceLasts = 1s;
// An insert that was accepted at a quicker pace goes after this long, with or without a turn.
constexpr Duration kLongestWait = 3s;

}  // namespace

bool InsertLine::is_long(Time now, uint64_t other_writes) const {
  const uint64_t inserts = waiting_ + (now < overdue_at_ + (2 * kLongestWait) ? other_writes : 0);
  if (credit_ > 0 && inserts < kMostCredit && !TESSERA_MUTANT(game_passes_for_a_loader)) return false;
  return static_cast<int64_t>(inserts) * pace_ > kLongestWait / 2;
}

bool InsertLine::take_turn() {
  const Time now = env_.now();
  // A turn that was put off at a slower pace comes sooner now.
  next_turn_ = std::clamp(next_turn_, now - kTurnsKept, now + pace_);
  if (next_turn_ > now) return false;
  next_turn_ += pace_;
  return true;
}

Task<bool> InsertLine::await_turn(const Job& job) {
  TESSERA_PROBE("insert slowed");
  Waiter waiter{.job = job, .called = Signal(env_), .since = env_.now()};
  line_.push_back(waiter);
  ++waiting_;
  if (credit_ > 0) --credit_;
  if (!std::exchange(calling_, true)) tasks_.spawn(call_waiters());
  co_await waiter.called.wait();
  co_return true;
}

// The pace outlasts a pause of the shard. It lapses in a longer outage, so that the inserts learn of that.
Task<> InsertLine::read_pace() {
  const std::shared_ptr<Route> route = shard_.latest_route();
  LogSigns signs;
  if (env_.now() - heard_at_ > kPaceLasts) pace_ = {};
  if (route) {
    HomeRound round(shard_, *route);
    round.read(round.home(), Directory(shard_.geometry()).log_signs(shard_.view().shard),
               mutable_bytes_of(signs));
    if (co_await round) note(signs);
  }
}

Task<> InsertLine::call_waiters() {
  while (!line_.empty()) {
    co_await sleep_for(env_, kBetweenCalls);
    co_await read_pace();
    while (!line_.empty()) {
      Waiter& waiter = line_.front();
      if (!waiter.job.abandoned && !take_turn()) {
        if (env_.now() - waiter.since < kLongestWait) break;
        overdue_at_ = env_.now();
      }
      line_.pop_front();
      --waiting_;
      waiter.called.notify();
    }
  }
  waiting_ = 0;
  calling_ = false;
}

}  // namespace tessera
