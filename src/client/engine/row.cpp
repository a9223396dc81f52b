#include "client/engine/row.h"

#include "base/check.h"
#include "client/engine/engine.h"
#include "client/read/outage.h"

namespace tessera {

bool Party::find_route() {
  if (chosen_at != cluster.owners().changes() || cluster.shard(shard_number) == nullptr) return false;
  shard = cluster.shard(shard_number);
  const std::shared_ptr<Route>& latest = shard->route(job.begin, use);
  if (!latest) return false;
  if (latest != route) route = latest;
  had_doubts = tessera::doubts_absence(*shard, {});
  was_refilled = had_doubts && shard->view().trusts_refill();
  if (use == Use::kRead) {
    shard->start_confirming(route, job.begin, Shard::Trust::kLease);
    shard->known_segments().read_ahead(job.begin.time);
  }
  return true;
}

bool Row::home_shows_epoch(Round& round, Bytes signs, uint64_t message) {
  Party& party = *static_cast<Row&>(round).party_;
  if (party.passed_message == message) return true;
  if (!party.shard->home_shows_epoch(*party.route, load<Signs>(signs.data()))) return false;
  party.passed_message = message;
  return true;
}

Party& Row::leave_party() {
  auto* const own = new Party(*party_);
  own->rows = 1;
  --std::exchange(party_, own)->rows;
  return *own;
}

void Row::resume() {
  Party& own = alone();
  Job& job = own.job;
  if (job.abandoned) return end(job.delay);
  if (std::exchange(own.chosen_at, cluster().owners().changes()) != own.chosen_at &&
      !TESSERA_MUTANT(row_stays_with_parent))
    own.shard_number = find_shard();
  if (!own.find_route()) return retry();
  if (job.delay.kind == kNoKeeper.kind) job.delay = kNoAnswer;
  if (job.needs_time && !cluster().time().is_known(job.begin.time))
    return detour_then<&Row::resume>(await_time());
  job.needs_time = false;
  look_up();
}

void Row::retry() { engine().park(*this); }

void Row::defer(Step next) { engine().defer(*this, next); }

void Row::spawn(Task<> task) { engine().spawn(std::move(task)); }

void Row::ask_standbys(Trust trust, Step again) {
  spawn(go_on_if(shard().confirm(shared_route(), begin(), trust), again));
}

Task<> Row::go_on_if(Task<bool> task, Step next) {
  const bool good = co_await task;
  good ? next(*this) : retry();
}

Task<bool> Row::sleep(Duration pause) {
  co_await sleep_for(cluster().env(), pause);
  co_return true;
}

// A check takes one round trip, unless something is wrong. Rows then wait for that in their Lot.
Task<bool> Row::await_check() {
  constexpr Duration kLongestCheck = 10ms;
  TESSERA_PROBE("batch waited for a check");
  Party& own = alone();
  Env& env = cluster().env();
  const Time until = env.now() + kLongestCheck;
  do {
    co_await cluster().heard().wait_at_most(until - env.now());
  } while (!own.find_route() && own.is_in_check() && env.now() < until);
  co_return true;
}

Task<bool> Row::await_time() {
  TESSERA_PROBE("time awaited");
  Job& own = job();
  own.delay = kNoTime;
  while (own.needs_time && !own.abandoned && !cluster().time().is_known(own.begin.time))
    co_await cluster().time().ask();
  own.delay = kNoAnswer;
  co_return true;
}

}  // namespace tessera
