#include "client/engine/engine.h"

#include "base/check.h"
#include "client/read/outage.h"
#include "client/transaction/transactions.h"
#include "client/write/write.h"

namespace tessera {
namespace {

constexpr Duration kWatchInterval = 25ms;
constexpr int kStepsOfAPatientGet = 10;

// The visitor may end the row, or put it in another line.
void take_each(List<Party>& line, auto visit) {
  while (!line.empty()) {
    Party& party = line.front();
    line.pop_front();
    visit(party);
  }
}

}  // namespace

Engine::Engine(Cluster& cluster, Results& results, RequestBudget& budget, AbandonedRecords& abandoned)
    : cluster_(cluster), env_(cluster.env()), results_(results), budget_(budget), abandoned_(abandoned) {
  cluster_.peers().sender().passes_fence = Row::home_shows_epoch;
  abandoned_.take_in_notes();
  has_left_doubts_ = !abandoned_.empty();
}

Engine::~Engine() {
  tasks_.reset();
  transactions_.reset();
  rows_.clear();
  // Any that is left was made for a row that could not be allocated.
  fresh_parties_.clear_and_dispose(std::default_delete<Party>());
}

Transactions& Engine::transactions() {
  if (!transactions_) transactions_ = std::make_unique<Transactions>(*this, cluster_);
  return *transactions_;
}

// ---- Starting ----

Party& Engine::own_party(ShardId shard, Use use) {
  fresh_parties_.push_back(*new Party(*this, cluster_, shard, use));
  return fresh_parties_.back();
}

Party& Engine::new_party(ShardId shard, Use use, Duration timeout) {
  if (place_of(shard, use) >= joinable_.size()) joinable_.resize(place_of(shard, use) + 1);
  Party& party = own_party(shard, use);
  party.timeout = timeout;
  joinable_[place_of(shard, use)] = &party;
  return party;
}

void Engine::close_ranks() {
  if (2 * live_rows_ > rows_.size()) return;
  std::erase(rows_, nullptr);
  for (uint32_t number = 0; number < rows_.size(); ++number) rows_[number]->place_ = number;
}

void Engine::warm_up() {
  // To make the list costs as much as to use it once saves. One that is out of date merely saves less.
  constexpr uint32_t kUsesOfAList = 32;
  is_cold_ = false;
  WorkingSet& set = cluster_.peers().sender().working_set;
  set.prefetch();
  if (warm_ups_++ % kUsesOfAList != 0) return;
  set.clear();
  set.add(this);
  set.add(&cluster_);
  set.add(&budget_);
  set.add(&results_);
  for (ShardId number{}; number < cluster_.shards() && !set.is_too_large(); ++number) {
    if (const Shard* shard = cluster_.shard(number)) shard->list_memory(set);
  }
  cluster_.peers().for_each([&](const Peer& peer) {
    if (peer.current() == nullptr || !peer.current()->open()) return;
    set.add(&peer);
    peer.current()->list_memory(set);
  });
}

void Engine::note_deadline(Time deadline) {
  next_deadline_ = std::min(next_deadline_, deadline);
  if (deadline < watch_at_ && watch_timer_.armed()) watch_timer_.at(watch_at_ = deadline);
}

// A row's second round goes to every server with data, and its others only to the home or the standbys. So
// rows start on every other step, and those wide rounds coincide.
void Engine::start_in_phase() {
  SendScheduler& sender = cluster_.peers().sender();
  if (live_rows_ > fresh_.size()) sender.expect_more();
  // A get's timeout counts from its start, so one with little time does not wait for a long step.
  const auto is_urgent = [&](const Party& party) {
    return party.timeout > 0ns && party.timeout < kStepsOfAPatientGet * sender.lockstep &&
           !TESSERA_MUTANT(urgent_get_waits);
  };
  if (cluster_.batching() && sender.step() == started_at_step_ + 1 &&
      std::ranges::none_of(fresh_parties_, is_urgent))
    return sender.after_next_step(start_timer_);
  start_fresh();
}

void Engine::start_fresh() {
  started_at_step_ = cluster_.peers().sender().step();
  gets_.close_batch();
  const Moment begin = cluster_.moment();
  cluster_.call_every_roll(begin.time);
  const size_t count = fresh_.size();
  budget_.note_batch(begin.time);
  lone_starts_ = cluster_.batching() ? 0 : std::min(lone_starts_ + 1, kLoneStartsInARow);

  take_each(fresh_parties_, [&](Party& party) {
    if (const size_t place = place_of(party.shard_number, party.use); place < joinable_.size())
      joinable_[place] = nullptr;
    party.job.begin = begin;
    party.submitted = begin.time;
    if (party.timeout > 0ns) note_deadline(party.submitted + party.timeout);
    party.find_route();
  });
  // A row may add others, which belong to the next batch.
  for (size_t i = 0; i < count; ++i) fresh_[i]->start();
  fresh_.erase(fresh_.begin(), fresh_.begin() + static_cast<ptrdiff_t>(count));
  if ((!watch_timer_.armed() || watch_at_ > begin.time + kWatchInterval) && live_rows_ > 0)
    watch_timer_.at(watch_at_ = std::min(begin.time + kWatchInterval, next_deadline_));
}

void Engine::replace(Row& row, std::unique_ptr<Row> next) {
  next->place_ = row.place_;
  next->order_ = row.order_;
  Row& heir = *next;
  rows_[heir.place_] = std::move(next);
  Party& party = *heir.party_;
  party.unlink();
  party.job.begin = cluster_.moment();
  party.find_route();
  heir.start();
}

void Engine::defer(Row& row, Row::Step next) {
  if (deferred_.empty()) deferred_timer_.soon();
  deferred_.emplace_back(&row, next);
}

void Engine::run_deferred() {
  // NOLINTNEXTLINE(modernize-loop-convert): a step may add to the list.
  for (size_t i = 0; i < deferred_.size(); ++i) deferred_[i].second(*deferred_[i].first);
  deferred_.clear();
}

// ---- Waiting ----

void Engine::stand_in(List<Party>& line, Row& row) {
  Party& party = row.alone();
  party.parked = &row;
  line.push_back(party);
}

void Engine::park(Row& row) {
  Party& party = row.alone();
  if (party.job.abandoned || (party.shard != nullptr && is_hopeless(*party.shard, party.job)))
    return row.end(party.job.delay);
  Lot& lot = lots_[{party.shard_number, party.use}];
  // If any of them has yet to try the latest route, they all go on as soon as that is usable.
  if (lot.parked.empty() || party.shard == nullptr || party.route != party.shard->latest_route())
    lot.tried = party.route;
  stand_in(lot.parked, row);
  if (!std::exchange(lot.watched, true)) spawn(watch_lot(lot, party.shard_number));
}

MemoryLine* Engine::admit_fetch(Row& write, uint64_t bytes) {
  const View& view = write.party().shard->view();
  const std::vector<uint32_t>& groups = view.spec.shard_groups;
  const uint64_t share = cluster_.settings().max_in_flight_bytes / (std::ranges::max(groups) + 1);
  MemoryLine& line =
      write_memory_.try_emplace(TESSERA_MUTANT(one_line_for_fetches) ? 0 : groups[view.shard], share)
          .first->second;
  line.set_limit(share);
  return line.admit(write, bytes) ? &line : nullptr;
}

void Engine::wake_fetches() {
  for (auto& [group, line] : write_memory_) line.wake();
}

// Thousands of rows may wait for one shard. They sleep, and this one coroutine looks out for them all.
Task<> Engine::watch_lot(Lot& lot, ShardId shard_number) {
  for (uint32_t setbacks = 0; !lot.parked.empty();) {
    co_await sleep_for(env_, 0ns);  // Others join in this turn.
    Shard* shard = cluster_.shard(shard_number);
    bool gone = false;
    if (shard == nullptr) {
      co_await cluster_.await_missing_shard();
    } else if (gone = co_await is_gone(*shard); !gone && !lot.parked.empty()) {
      setbacks = std::max(setbacks, lot.parked.front().job.setbacks);
      co_await shard->await_retry(lot.tried.get(), setbacks);
      if (lot.parked.empty()) break;
      const Party& first = lot.parked.front();
      const bool has_split = first.chosen_at != cluster_.owners().changes();
      if (!has_split && !shard->view().stranded && !shard->route(first.job.begin, first.use)) continue;
    }
    List<Party> released;
    released.swap(lot.parked);
    take_each(released, [&](Party& party) {
      ++party.job.setbacks;
      gone ? party.parked->end(kShardGone) : party.parked->resume();
    });
  }
  lot.tried.reset();
  lot.watched = false;
}

// ---- Ending ----

// Ends requests at their deadlines, and notices a server that has gone quiet.
void Engine::watch() {
  const Time now = env_.now();
  if (now >= next_deadline_) expire_rows(now);
  gets_.note_results_taken();
  wake_fetches();
  cluster_.look_if_stalled();
  cluster_.call_every_roll(now);
  if (live_rows_ > 0)
    watch_timer_.at(watch_at_ = std::clamp(next_deadline_, now + 1ms, now + kWatchInterval));
}

void Engine::expire_rows(Time now) {
  while (!fresh_.empty()) start_fresh();
  next_deadline_ = Time::max();
  List<Party> ending;
  for (const std::unique_ptr<Row>& row : rows_) {
    if (!row) continue;
    Party& party = *row->party_;
    const bool in_line = party.is_linked();
    if (in_line && party.job.delay.kind == kNoAnswer.kind && party.shard != nullptr &&
        party.shard->lacks_a_keeper())
      party.job.delay = kNoKeeper;
    next_deadline_ = std::min(next_deadline_, row->expire(now));
    // One that waits for replies ends when they have come.
    if (in_line && party.job.abandoned) {
      party.unlink();
      ending.push_back(party);
    }
  }
  take_each(ending, [](Party& party) { party.parked->end(party.job.delay); });
}

bool Engine::has_late_record(KeyHash hash, Bytes key) {
  // A write leaves its record among the abandoned ones only once its replies have come.
  const KeyWrites* write = TESSERA_MUTANT(refusal_overtakes_row) ? nullptr : writes_.find(hash, key);
  return (write != nullptr && write->outlives_a_request()) || abandoned_.find(key) != nullptr;
}

void Engine::rest() {
  is_cold_ = true;
  rows_.clear();
  budget_.note_idle();
  watch_timer_.cancel();
}

}  // namespace tessera
