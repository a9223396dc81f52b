#include "client/syncs.h"

#include "client/routing/home_round.h"
#include "client/write/abandoned.h"
#include "format/pass_words.h"

namespace tessera {
namespace {

constexpr Duration kBetweenPolls = 2ms;
constexpr Duration kBetweenLooks = 25ms;
// As a loss mark, it is from before the cluster's first loss.
constexpr uint64_t kEver = UINT64_MAX;

constexpr Cause kNotKept{TESSERA_INVALID,
                         "the key is not archived; `tessera archive` lists the prefixes that are"};
constexpr Cause kNotSaved{TESSERA_UNKNOWN, "not every archiver had confirmed the key by the deadline"};
constexpr Cause kMayBeLost{TESSERA_UNKNOWN,
                           "a loss has been accepted that may have undone the write; repeat it, and give the "
                           "sync the loss mark from before that"};

}  // namespace

void Syncs::open() {
  const uint64_t cluster_id = cluster_.geometry().cluster_id;
  const bool is_another =
      std::exchange(losses_.cluster_id, cluster_id) != cluster_id && !losses_.by_shard.empty();
  if (is_another || TESSERA_MUTANT(new_store_forgets_losses)) losses_.by_shard.clear();
  losses_.by_shard.resize(cluster_.geometry().most_shards(),
                          is_another ? std::optional(KnownLosses::OfShard{0, ++losses_.mark}) : std::nullopt);
  loss_mark();  // A new shard first takes over what an earlier store knew of its parent.
  // A sync covers the writes of other clients too, so losses count from now, even in a shard that is never
  // used.
  uint64_t accepted = 0;
  for (ShardId number{}; number < cluster_.shards(); ++number) {
    if (const Shard* shard = cluster_.shard(number))
      accepted = std::max(accepted, shard->view().spec.losses_accepted);
  }
  for (ShardId number{}; number < cluster_.shards(); ++number) {
    const Shard* shard = cluster_.shard(number);
    auto& known = losses_.by_shard[number];
    if (!known) known = {shard != nullptr ? shard->losses() : accepted};
  }
}

uint64_t Syncs::loss_mark() {
  const uint32_t roots = cluster_.geometry().shards;
  if (roots == 0) return losses_.mark;
  for (ShardId number{}; number < std::min<size_t>(cluster_.shards(), losses_.by_shard.size()); ++number) {
    const Shard* shard = cluster_.shard(number);
    auto& known = losses_.by_shard[number];
    // Its keys were its parent's.
    if (!known && number >= roots)
      known = losses_.by_shard[number - (roots * std::bit_floor(number / roots))];
    if (shard == nullptr) continue;
    if (known && shard->losses() > known->number) known = {shard->losses(), ++losses_.mark};
  }
  return losses_.mark;
}

void Syncs::start(Request request, KeyHash hash) {
  const Time look = std::min(request.deadline, request.submitted + kBetweenLooks);
  if (!timer_.armed() || look < next_look_) timer_.at(next_look_ = look);
  add_waiters(std::make_shared<Sync>(std::move(request), hash));
}

// A shard may split meanwhile, and pass the writes on to its child. The count of shards need not rise then,
// since the client may have heard of a later split first.
void Syncs::add_waiters(const std::shared_ptr<Sync>& sync) {
  const auto add = [&](ShardId number) {
    ++sync->waiters;
    Line& line = lines_[number];
    line.waiters.push_back({sync});
    if (!std::exchange(line.watched, true)) tasks_.spawn(watch(line, number));
  };
  if (sync->request.all_shards) {
    while (sync->shards < cluster_.shards()) add(ShardId{sync->shards++});
    return;
  }
  if (sync->owner && TESSERA_MUTANT(sync_stays_with_parent)) return;
  const ShardId owner = cluster_.shard_of(sync->hash);
  if (std::exchange(sync->owner, owner) != owner) add(owner);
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
      waiter.ready = waiter.ready || settle_(waiter.sync->hash, waiter.sync->request.key) ||
                     TESSERA_MUTANT(sync_overtakes_writes);
    }
    const Moment asked = cluster_.moment();
    cluster_.call_every_roll(asked.time);
    const std::shared_ptr<Route> route = shard->route(asked, Use::kRead);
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
      return waiter.begun.value_or(~0ULL) >= words.begun.number;
    };
    if (words.awaited == 0 && std::ranges::any_of(line.waiters, needs_a_pass)) {
      Link& home = route->home().peer->link();
      home.write(PassWords::at(Directory(shard->geometry()), number) + offsetof(PassWords, awaited),
                 bytes_of(PassWords::kRaised));
      home.flush();
    }
    line.waiters.remove_if([&](Waiter& waiter) {
      const auto end = waiter.ready ? judge(waiter, shard->view(), words) : std::nullopt;
      if (end) finish(waiter, *end, shard->view().spec.archiving.archivers.size());
      return end.has_value();
    });
    if (!line.waiters.empty()) co_await sleep_for(cluster_.env(), kBetweenPolls);
  }
  line.watched = false;
}

std::optional<Cause> Syncs::judge(Waiter& waiter, const View& view, const PassWords& words) {
  const Request& request = waiter.sync->request;
  const Archiving& archiving = view.spec.archiving;
  const bool names_no_key = request.all_shards && request.key.empty();
  if (names_no_key ? archiving.archivers.empty() : !archiving.keeps(request.key)) return kNotKept;
  const auto& known = losses_.by_shard[view.shard];
  if (!known || known->number != cluster_.shard(view.shard)->losses()) loss_mark();
  const bool is_lost =
      request.since == kEver ? known->number != 0 || known->mark != 0 : known->mark > request.since;
  if (is_lost && !TESSERA_MUTANT(sync_ignores_losses)) return kMayBeLost;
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

void Syncs::finish(const Waiter& waiter, Cause cause, size_t copies) {
  Sync& sync = *waiter.sync;
  if (sync.waiters == 0) return;
  if (cause.status == TESSERA_OK) add_waiters(waiter.sync);
  sync.waiters = cause.status == TESSERA_OK ? sync.waiters - 1 : 0;
  if (sync.waiters > 0) return;
  const Request& request = sync.request;
  tessera_result& result =
      results_.add(request.tag, request.submitted, {}, {}, static_cast<uint32_t>(request.key.size()));
  result.status = cause.status;
  result.message = cause.message;
  result.counter = static_cast<int64_t>(copies);
  result.cursor = cause.message == kMayBeLost.message ? losses_.mark : 0;
}

void Syncs::keep_deadlines() {
  const Time now = cluster_.env().now();
  next_look_ = Time::max();
  for (auto& [number, line] : lines_) {
    line.waiters.remove_if([&](const Waiter& waiter) {
      const bool late = waiter.sync->request.deadline <= now;
      if (late) finish(waiter, kNotSaved);
      if (!late) next_look_ = std::min({next_look_, waiter.sync->request.deadline, now + kBetweenLooks});
      return late;
    });
  }
  if (next_look_ == Time::max()) return;
  cluster_.look_if_stalled();
  timer_.at(next_look_);
}

}  // namespace tessera
