#include "client/syncs.h"

#include "client/counter.h"
#include "client/pages/host.h"
#include "client/routing/home_round.h"
#include "client/transaction/transactions.h"
#include "client/write/abandoned.h"
#include "format/pass_words.h"

namespace tessera {
namespace {

constexpr Duration kBetweenPolls = 2ms;
constexpr Duration kBetweenLooks = 25ms;

constexpr Cause kNotKept{TESSERA_INVALID,
                         "the key is not archived; `tessera archive` lists the prefixes that are"};
constexpr Cause kNotSaved{TESSERA_UNKNOWN, "not every archiver had confirmed the key by the deadline"};
constexpr Cause kMayBeLost{TESSERA_UNKNOWN,
                           "a loss has been accepted that may have undone the write; repeat it, and give the "
                           "sync the loss mark from before that"};

}  // namespace

void Syncs::start(Request request, KeyHash hash) {
  const auto sync = std::make_shared<Sync>(std::move(request), hash);
  if (sync->request.all_shards) sync->of_all = Need::kSaved;
  sync->is_settled = sync->request.only_answered;
  add_waiters(sync);
}

// A shard may split meanwhile, and pass the writes on to its child. The count of shards need not rise then,
// since the client may have heard of a later split first.
void Syncs::add_waiters(const std::shared_ptr<Sync>& sync) {
  const auto add = [&](ShardId number, Need need) {
    const Time look = std::min(sync->request.deadline, cluster_.env().now() + kBetweenLooks);
    if (!timer_.armed() || look < next_look_) timer_.at(next_look_ = look);
    ++sync->waiters;
    Line& line = lines_[number];
    line.waiters.push_back({sync, need});
    if (!std::exchange(line.watched, true)) tasks_.spawn(watch(line, number));
  };
  while (sync->of_all != Need::kNothing && sync->shards < cluster_.shards())
    add(ShardId{sync->shards++}, sync->of_all);
  if (sync->of_all == Need::kSaved || (sync->owner && TESSERA_MUTANT(sync_stays_with_parent))) return;
  const ShardId owner = cluster_.shard_of(sync->hash);
  if (std::exchange(sync->owner, owner) != owner) add(owner, Need::kSaved);
}

// Returns true if no write by this client that the sync covers can still be applied, and otherwise works
// towards that.
bool Syncs::settle(const Sync& sync) {
  const auto is_settled = [this](Bytes key) {
    const KeyHash hash(key, cluster_.geometry().hash_seed);
    // A failover could apply an abandoned record after its sync.
    if (engine_.abandoned().find(key) != nullptr && !TESSERA_MUTANT(sync_ignores_abandoned))
      engine_.tidy(key);
    Transactions* const transactions = engine_.transactions_if_any();
    return !engine_.is_writing(hash, key) &&
           (transactions == nullptr || !transactions->will_write(hash, key));
  };
  const std::string& key = sync.request.key;
  if (!is_settled(key)) return false;
  return !counters_.may_have_used(key) || TESSERA_MUTANT(sync_overtakes_additions) ||
         (!counters_.is_adding(key) && std::ranges::all_of(Counters::parts_of(key), is_settled));
}

// The owner has saved the key. Transactions, counters and pages reach into other shards.
Task<> Syncs::look_further(std::shared_ptr<Sync> sync, size_t copies) {
  co_await sleep_for(cluster_.env(), 0ns);
  const Bytes key = sync->request.key;
  // Nothing is stored under a counter's name, so any name without a value may be one.
  bool may_be_counter = counters_.may_have_used(key);
  bool has_pages = false;
  if (!may_be_counter) {
    Readings found;
    co_await engine_.transactions().resolver().read_all({&key, 1}, {sync->request.deadline}, found);
    may_be_counter = found[0].cause.status != TESSERA_OK || !found[0].contents.present;
    has_pages = paged_head_in(found[0]) && !TESSERA_MUTANT(sync_leaves_out_pages);
  }
  if (has_pages || (may_be_counter && !TESSERA_MUTANT(sync_leaves_out_counters))) {
    sync->of_all = Need::kSaved;
  } else if (sync->met_guards && !TESSERA_MUTANT(sync_asks_one_shard_for_losses)) {
    // The owner has waited for a line, so the others have saved their parts, unless they had lost them.
    sync->of_all = Need::kNoLoss;
  }
  finish(sync, {}, copies);
}

// One READ serves all that wait for the shard.
Task<> Syncs::watch(Line& line, ShardId number) {
  co_await sleep_for(cluster_.env(), 0ns);
  for (uint32_t setbacks = 0; !line.waiters.empty();) {
    Shard* shard = cluster_.shard(number);
    if (shard == nullptr) {
      co_await cluster_.await_missing_shard();
      continue;
    }
    for (Waiter& waiter : line.waiters) {
      Sync& sync = *waiter.sync;
      waiter.ready = sync.is_settled =
          sync.is_settled || settle(sync) || TESSERA_MUTANT(sync_overtakes_writes);
    }
    const Moment asked = cluster_.moment();
    cluster_.call_every_roll(asked.time);
    const std::shared_ptr<Route> route = shard->recent_route();
    PassWords words;
    bool answered = false;
    if (route) {
      HomeRound round(*shard, *route);
      round.read(round.home(), PassWords::at(Directory(shard->geometry()), number), mutable_bytes_of(words));
      answered = co_await round && co_await shard->confirm(route, asked, Shard::Trust::kLease) &&
                 round.revision() <= shard->view().revision && route->epoch == shard->view().epoch;
    }
    if (!answered) {
      co_await shard->await_retry(route.get(), setbacks);
      continue;
    }
    setbacks = 0;
    const auto needs_a_pass = [&](const Waiter& waiter) {
      return waiter.need == Need::kSaved && waiter.begun.value_or(~0ULL) >= words.begun.number;
    };
    if (words.awaited == 0 && std::ranges::any_of(line.waiters, needs_a_pass)) {
      Link& home = route->home().peer->link();
      home.write(PassWords::at(Directory(shard->geometry()), number) + offsetof(PassWords, awaited),
                 bytes_of(PassWords::kRaised));
      home.flush();
    }
    line.waiters.remove_if([&](Waiter& waiter) {
      const auto end = waiter.ready ? judge(waiter, shard->view(), words) : std::nullopt;
      if (end) finish(waiter.sync, *end, shard->view().spec.archiving.archivers.size());
      return end.has_value();
    });
    co_await sleep_for(cluster_.env(), kBetweenPolls);
  }
  line.watched = false;
}

std::optional<Cause> Syncs::judge(Waiter& waiter, const View& view, const PassWords& words) {
  const Request& request = waiter.sync->request;
  const Archiving& archiving = view.spec.archiving;
  const bool is_kept = request.names_no_key ? !archiving.archivers.empty() : archiving.keeps(request.key);
  if (!is_kept && !waiter.sync->has_looked_further) return kNotKept;
  if (losses_.has_lost_since(request.since) && !TESSERA_MUTANT(sync_ignores_losses)) return kMayBeLost;
  if (waiter.need == Need::kNoLoss) return Cause{};
  // This shard has yet to follow the owner's prefixes.
  if (!is_kept) return std::nullopt;
  waiter.sync->met_guards = waiter.sync->met_guards || words.guarded != 0;
  if (std::exchange(waiter.epoch, view.epoch) != view.epoch) waiter.begun.reset();
  // The words of one READ have no order, so `saved` counts only against the `begun` of an earlier one.
  const std::optional<PassWord> saved = checked(words.saved);
  if (saved && waiter.begun &&
      saved->number + (TESSERA_MUTANT(sync_takes_the_same_pass) ? 1 : 0) > *waiter.begun)
    return Cause{};
  // The lowest, since the word may be left from a keeper whose clock was ahead.
  if (const auto begun = checked(words.begun))
    waiter.begun = std::min(waiter.begun.value_or(~0ULL), begun->number);
  return std::nullopt;
}

void Syncs::finish(const std::shared_ptr<Sync>& sync, Cause cause, size_t copies) {
  if (sync->waiters == 0) return;
  if (cause.status == TESSERA_OK) {
    add_waiters(sync);
    // The task takes the last waiter's place.
    if (sync->waiters == 1 && !sync->request.all_shards && cluster_.shards() > 1 &&
        !std::exchange(sync->has_looked_further, true))
      return tasks_.spawn(look_further(sync, copies));
    if (--sync->waiters > 0) return;
  }
  sync->waiters = 0;
  const Request& request = sync->request;
  if (request.errand != nullptr) return request.errand->end(cause);
  tessera_result& result =
      results_.add(request.tag, request.submitted, {}, {}, static_cast<uint32_t>(request.key.size()));
  result.status = cause.status;
  result.message = cause.message;
  result.counter = static_cast<int64_t>(copies);
  result.cursor = cause.message == kMayBeLost.message ? losses_.mark() : 0;
}

void Syncs::keep_deadlines() {
  const Time now = cluster_.env().now();
  next_look_ = Time::max();
  for (auto& [number, line] : lines_) {
    line.waiters.remove_if([&](const Waiter& waiter) {
      const bool late = waiter.sync->request.deadline <= now;
      if (late) finish(waiter.sync, kNotSaved);
      if (!late) next_look_ = std::min({next_look_, waiter.sync->request.deadline, now + kBetweenLooks});
      return late;
    });
  }
  if (next_look_ == Time::max()) return;
  cluster_.look_if_stalled();
  timer_.at(next_look_);
}

}  // namespace tessera
