#include "client/engine/engine.h"

#include "base/check.h"
#include "client/read/get.h"
#include "client/read/outage.h"

namespace tessera {
namespace {

constexpr Duration kWatchInterval = 25ms;

bool is_older(const Operation& a, const Operation& b) { return a.turn().number < b.turn().number; }

}  // namespace

Engine::Engine(Cluster& cluster, Results& results, RequestBudget& budget, AbandonedRecords& abandoned)
    : cluster_(cluster),
      env_(cluster.env()),
      results_(results),
      budget_(budget),
      abandoned_(abandoned),
      start_timer_(env_, [this] { start_in_phase(); }),
      hold_timer_(env_, [this] { start_fresh(); }),
      watch_timer_(env_, [this] { watch(); }) {
  abandoned_.take_in_notes();
}

Engine::~Engine() {
  tasks_.reset();
  for (auto& [shard, lot] : lots_) running_.splice(running_.end(), lot.parked);
  for (List<Operation>* operations : {&fresh_, &running_, &awaiting_memory_, &releasing_})
    operations->clear_and_dispose(std::default_delete<Operation>());
}

// ---- Starting ----

void Engine::start_get(const tessera_request& request, uint64_t tag, KeyHash hash, Duration timeout) {
  if (fresh_gets_.empty()) fresh_gets_.prefetch();
  Get* earlier =
      request.if_changed != 0 ? nullptr : fresh_gets_.find(hash, {request.key.data, request.key.size});
  if (earlier != nullptr && earlier->timeout() == timeout) return earlier->add_twin(tag);
  cluster_.hints().prefetch(hash);
  Get& get = *new Get(*this, cluster_, hash, request, tag, timeout);
  budget_.note_new_read();
  add(get);
  shortest_fresh_timeout_ = std::min(shortest_fresh_timeout_, timeout);
  if (budget_.is_slowing()) {
    const Time now = env_.now();
    get.set_submitted(now);
    note_deadline(now + timeout);
    limit_hold(now, now + timeout);
  }
  if (request.if_changed == 0) fresh_gets_.add(get);
}

// A request keeps at least half of its time for itself.
void Engine::limit_hold(Time now, Time deadline) {
  hold_limit_ = std::min(hold_limit_, now + ((deadline - now) / 2));
}

void Engine::note_deadline(Time deadline) {
  next_deadline_ = std::min(next_deadline_, deadline);
  if (watch_timer_.armed() && deadline < watch_at_) watch_timer_.at(watch_at_ = deadline);
}

void Engine::add(Operation& operation) {
  operation.turn().number = ++added_;
  fresh_.push_back(operation);
  ++operations_;
  ++fresh_operations_;
  cluster_.count_jobs(1);
  if (!start_timer_.armed()) start_timer_.soon();
}

// An operation's second round goes to every server with data, and its others only to the home or the
// standbys. So operations start on every other step, and those wide rounds coincide.
void Engine::start_in_phase() {
  if (const Time held_until = std::min(budget_.not_before(), hold_limit_);
      budget_.is_slowing() && env_.now() < held_until) {
    TESSERA_PROBE("batch held back");
    return hold_timer_.at(held_until);
  }
  SendScheduler& sender = cluster_.peers().sender();
  if (!running_.empty()) sender.expect_more();
  if (cluster_.batching() && sender.step() == started_at_step_ + 1)
    return sender.after_next_step(start_timer_);
  start_fresh();
}

void Engine::start_fresh() {
  started_at_step_ = cluster_.peers().sender().step();
  fresh_gets_.clear();
  const Moment begin = cluster_.moment();
  cluster_.call_every_roll(begin.time);
  hold_timer_.cancel();
  hold_limit_ = Time::max();
  budget_.note_batch(begin.time, std::exchange(fresh_operations_, 0));
  if (const Duration timeout = std::exchange(shortest_fresh_timeout_, Duration::max());
      timeout != Duration::max())
    note_deadline(begin.time + timeout);

  releasing_.swap(fresh_);
  release([&](Operation& operation) {
    operation.set_begin(begin);
    return false;
  });
  if (!watch_timer_.armed() && operations_ > 0)
    watch_timer_.at(watch_at_ = std::min(begin.time + kWatchInterval, next_deadline_));
}

// Resumes each operation in `releasing_`, or ends it with what has held it up.
void Engine::release(auto should_end) {
  while (!releasing_.empty()) {
    Operation& operation = releasing_.front();
    releasing_.pop_front();
    running_.push_back(operation);
    should_end(operation) ? operation.end(operation.job().delay) : operation.resume();
  }
}

// ---- Waiting ----

void Engine::park(Operation& operation, const std::shared_ptr<Route>& tried) {
  Shard* shard = cluster_.shard(operation.shard_number());
  if (operation.job().abandoned || (shard != nullptr && is_hopeless(*shard, operation.job())))
    return operation.end(operation.job().delay);
  Lot& lot = lots_[{operation.shard_number(), operation.use()}];
  // If any of them has yet to try the latest route, they all go on as soon as that is usable.
  if (lot.parked.empty() || shard == nullptr || tried != shard->latest_route()) lot.tried = tried;
  operation.unlink();
  lot.parked.push_back(operation);
  if (!std::exchange(lot.watched, true)) spawn(watch_lot(lot, operation.shard_number()));
}

// Thousands of operations may wait for one shard. They sleep, and this one coroutine looks out for them all.
Task<> Engine::watch_lot(Lot& lot, ShardId shard_number) {
  for (uint32_t setbacks = 0; !lot.parked.empty();) {
    co_await sleep_for(env_, 0ns);  // Others join in this turn.
    Shard* shard = cluster_.shard(shard_number);
    bool gone = false;
    if (shard == nullptr) {
      co_await cluster_.await_missing_shard();
    } else if (gone = co_await is_gone(*shard); !gone && !lot.parked.empty()) {
      setbacks = std::max(setbacks, lot.parked.front().job().setbacks);
      co_await shard->await_retry(lot.tried.get(), setbacks);
      if (lot.parked.empty()) break;
      Operation& first = lot.parked.front();
      if (!shard->view().stranded && !shard->route(first.job().begin, first.use())) continue;
    }
    releasing_.swap(lot.parked);
    release([&](Operation& operation) {
      ++operation.job().setbacks;
      if (gone) operation.job().delay = kShardGone;
      return gone;
    });
  }
  lot.tried.reset();
  lot.watched = false;
}

bool Engine::admit_fetch(Operation& get, uint64_t bytes) {
  const uint64_t held = fetched_bytes_ + results_.answer_bytes();
  if (held > 0 && held + bytes > cluster_.settings().max_in_flight_bytes) {
    get.unlink();
    get.turn().awaited_bytes = bytes;
    line_is_mixed_ |= !awaiting_memory_.empty() && is_older(get, awaiting_memory_.back());
    awaiting_memory_.push_back(get);
    return false;
  }
  fetched_bytes_ += bytes;
  return true;
}

void Engine::note_results_taken() {
  // Each looks its key up again, and the quickest get the room. A caller may be unable to use any answer
  // before the oldest, so the oldest are woken, and no more than fit.
  constexpr int kAtOnce = 64;
  const uint64_t most = cluster_.settings().max_in_flight_bytes;
  uint64_t bytes = fetched_bytes_ + results_.answer_bytes();
  if (awaiting_memory_.empty() || bytes > most / 2) return;
  if (std::exchange(line_is_mixed_, false)) awaiting_memory_.sort(is_older);
  for (int i = 0; i < kAtOnce && !awaiting_memory_.empty(); ++i) {
    bytes += awaiting_memory_.front().turn().awaited_bytes;
    if (i > 0 && bytes > most) break;
    releasing_.splice(releasing_.end(), awaiting_memory_, awaiting_memory_.begin());
  }
  release([](Operation& /*get*/) { return false; });
}

// Ends requests at their deadlines, and notices a server that has gone quiet.
void Engine::watch() {
  const Time now = env_.now();
  if (now >= next_deadline_) {
    if (!fresh_.empty()) start_fresh();
    next_deadline_ = Time::max();
    const auto expire_all = [&](List<Operation>& operations, bool idle) {
      for (auto next = operations.begin(); next != operations.end();) {
        Operation& operation = *next++;
        if (idle) operation.note_wait();
        const Time deadline = operation.expire(now);
        next_deadline_ = std::min(next_deadline_, deadline);
        // One that waits for replies ends when they have come.
        if (idle && operation.job().abandoned)
          releasing_.splice(releasing_.end(), operations, List<Operation>::s_iterator_to(operation));
      }
    };
    expire_all(running_, false);
    expire_all(awaiting_memory_, true);
    for (auto& [shard, lot] : lots_) expire_all(lot.parked, true);
    release([](Operation& /*operation*/) { return true; });
  }
  note_results_taken();
  cluster_.look_if_stalled();
  cluster_.call_every_roll(now);
  if (operations_ > 0)
    watch_timer_.at(watch_at_ = std::clamp(next_deadline_, now + 1ms, now + kWatchInterval));
}

// ---- Ending ----

void Engine::retire(Operation& operation) {
  budget_.note_answered_read(operation.job().begin.time);
  destroy(operation);
}

void Engine::destroy(Operation& operation) {
  delete &operation;
  cluster_.count_jobs(-1);
  budget_.note_ended();
  if (--operations_ > 0) return;
  budget_.note_idle();
  watch_timer_.cancel();
}

}  // namespace tessera
