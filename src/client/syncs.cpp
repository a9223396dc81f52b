#include "client/syncs.h"

#include "client/routing/home_round.h"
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
                           "a loss has been accepted since this client opened, and may have undone its "
                           "write; open a new client and repeat the write"};

uint64_t losses_of(const View& view) { return std::max(view.losses_accepted, view.loss.number); }

}  // namespace

void Syncs::note_losses() {
  if (!at_open_.by_shard.empty() && !TESSERA_MUTANT(new_store_forgets_losses)) return;
  at_open_ = {cluster_.geometry().cluster_id, std::vector<uint64_t>(cluster_.geometry().shards)};
  for (ShardId number{}; number < cluster_.geometry().shards; ++number) {
    const Shard* shard = cluster_.shard(number);
    if (shard != nullptr) at_open_.by_shard[static_cast<size_t>(number)] = losses_of(shard->view());
  }
}

void Syncs::start(Request request, KeyHash hash) {
  const Time look = std::min(request.deadline, request.submitted + kBetweenLooks);
  if (!timer_.armed() || look < next_look_) timer_.at(next_look_ = look);
  const ShardId number = hash.shard(cluster_.geometry().shards);
  Line& line = lines_[number];
  line.waiters.push_back({std::move(request), hash});
  if (!std::exchange(line.watched, true)) tasks_.spawn(watch(line, number));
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
      waiter.ready =
          waiter.ready || settle_(waiter.hash, waiter.request.key) || TESSERA_MUTANT(sync_overtakes_writes);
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
    line.waiters.remove_if([&](Waiter& waiter) {
      const auto end = waiter.ready ? judge(waiter, shard->view(), words) : std::nullopt;
      if (end) finish(waiter.request, *end);
      return end.has_value();
    });
    if (!line.waiters.empty()) co_await sleep_for(cluster_.env(), kBetweenPolls);
  }
  line.watched = false;
}

std::optional<Cause> Syncs::judge(Waiter& waiter, const View& view, const PassWords& words) const {
  if (!view.spec.archiving.keeps(waiter.request.key)) return kNotKept;
  // A sync does not know its write, which may be from before the loss however many syncs have failed since.
  const bool same_history = view.geometry().cluster_id == at_open_.cluster_id &&
                            losses_of(view) == at_open_.by_shard[static_cast<size_t>(view.shard)];
  if (!same_history && !TESSERA_MUTANT(sync_ignores_losses)) return kMayBeLost;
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

void Syncs::finish(const Request& request, Cause cause) {
  tessera_result& result =
      results_.add(request.tag, request.submitted, {}, {}, static_cast<uint32_t>(request.key.size()));
  result.status = cause.status;
  result.message = cause.message;
}

void Syncs::keep_deadlines() {
  const Time now = cluster_.env().now();
  next_look_ = Time::max();
  for (auto& [number, line] : lines_) {
    line.waiters.remove_if([&](const Waiter& waiter) {
      const bool late = waiter.request.deadline <= now;
      if (late) finish(waiter.request, kNotSaved);
      if (!late) next_look_ = std::min({next_look_, waiter.request.deadline, now + kBetweenLooks});
      return late;
    });
  }
  if (next_look_ == Time::max()) return;
  cluster_.look_if_stalled();
  timer_.at(next_look_);
}

}  // namespace tessera
