#include "admin/accept_loss.h"

#include "base/check.h"
#include "remote/peers.h"

namespace tessera {
namespace {

uint64_t count_loss(const ClusterStatus& listed, Spec& spec) {
  // An old copy of etcd has an old count, so the time goes above it. A scan's cursor has only the lowest
  // bits.
  const uint64_t next = spec.losses_accepted + 1;
  const uint64_t now_ms = TESSERA_MUTANT(losses_are_only_counted) ? 0 : std::max<int64_t>(listed.now_ms, 0);
  const uint64_t number = std::max(next, (now_ms << kLossCountBits) | low_bits(next, kLossCountBits));
  spec.losses_accepted = number;
  return number;
}

}  // namespace

Task<std::optional<int64_t>> ask_the_time(Env& env, ClientSettings settings) {
  Peers peers(env, settings.secret, settings.silence);
  std::vector<std::shared_ptr<Link>> links;
  Round round;
  for (const std::string& address : settings.servers)
    round.ping(*links.emplace_back(peers.at(address).shared_link()));
  co_await round;
  co_await sleep_for(env, 0ns);  // A link must not be destroyed from inside its own event.
  const ClusterClock& clock = peers.sender().clock();
  co_return clock.readings().empty() ? std::nullopt : std::optional(clock.unix_ms(env.now()));
}

void vouch_for_silent_servers(const Acceptance& acceptance, int64_t now_ms, Spec& spec) {
  spec.losses_lapse_at_ms = now_ms + (acceptance.lasts / 1ms);
  spec.losses.clear();
  for (ShardId shard{}; shard < spec.shards(); ++shard)
    spec.losses.push_back({.shard = shard, .switched_off = true, .last_member = ~0U});
}

void vouch_for_awaited_copies(const ClusterStatus& listed, const Acceptance& acceptance, Spec& spec) {
  spec.losses_lapse_at_ms = listed.now_ms + (acceptance.lasts / 1ms);
  spec.losses.clear();
  for (const ShardStatus& shard : listed.shards) {
    if (shard.awaited_copy.empty()) continue;
    spec.losses.push_back({.shard = shard.shard,
                           .switched_off = true,
                           .last_member = shard.unreadable.last_member,
                           .present = shard.unreadable.present});
  }
}

Task<Verdict> end_open_transactions(Operator& admin, const ClusterStatus& listed, Patience patience) {
  const auto serves = [](const ShardStatus& shard) { return shard.serving || shard.changing; };
  const auto has_nothing = [&](const ShardStatus& shard) { return !serves(shard) && shard.index_lost; };
  if (std::ranges::all_of(listed.shards, has_nothing) || TESSERA_MUTANT(loss_before_its_fence))
    co_return Verdict{};
  uint64_t number = 0;
  Verdict verdict = co_await admin.edit([&](Spec& spec) {
    number = count_loss(listed, spec);
    return Failure();
  });
  if (verdict.status != TESSERA_OK) co_return verdict;
  const Pending awaited = [&](const ClusterStatus& status) -> std::optional<std::string> {
    for (const View& view : status.views) {
      const ShardStatus& shard = status.shards[view.shard];
      // Such a shard answers nobody until its keeper has heard of the loss that follows.
      if (!shard.serving && (shard.index_lost || shard.log_lost || shard.lacks_quorum)) continue;
      // Any other may go on with its gets, or resume, while a commit is on its way there.
      const bool is_fenced = view.spec.losses_accepted >= number ||
                             (!shard.serving && TESSERA_MUTANT(loss_passes_a_stopped_shard));
      const bool served = view.shard >= listed.shards.size() || serves(listed.shards[view.shard]);
      if (!is_fenced || (served && !shard.serving && !shard.unvouched))
        return "nothing is given up until shard " + std::to_string(view.shard) +
               " has ended its open transactions";
    }
    return std::nullopt;
  };
  // `admin` would wait for every shard.
  Operator watcher(admin.env(), admin.coordinator(), admin.settings());
  co_return (co_await watcher.until(awaited, std::move(patience))).verdict;
}

std::optional<ShardId> find_undecided_shard(const ClusterStatus& status) {
  uint64_t open = 0;
  for (const View& view : status.views) {
    if (view.losses_settled < view.losses_accepted) open = std::max(open, view.losses_accepted);
  }
  if (open == 0 || TESSERA_MUTANT(refill_before_a_replay)) return std::nullopt;
  for (const View& view : status.views) {
    const ShardStatus& shard = status.shards[view.shard];
    const bool has_a_log = !view.copies.empty() && !shard.index_lost && !shard.log_lost;
    const bool is_unsent =
        std::ranges::count(view.streams, kReplayUnsent) != 0 && !TESSERA_MUTANT(refill_before_a_replays_pass);
    if (has_a_log && (view.must_replay || is_unsent || view.spec.losses_accepted < open)) return view.shard;
  }
  return std::nullopt;
}

void settle_losses(uint64_t last, Spec& spec) {
  spec.losses_settled = std::max(spec.losses_settled, last);
  if (spec.refill.loss <= last) spec.refill = {};
  if (spec.losses_accepted <= last) spec.load = 0;
}

uint64_t accept_listed_loss(const ClusterStatus& listed, const Acceptance& acceptance, Spec& spec) {
  const uint64_t number = count_loss(listed, spec);
  spec.losses_lapse_at_ms = listed.now_ms + (acceptance.lasts / 1ms);
  spec.losses.clear();
  // If this one lapses, the earlier loss must not await the archive again.
  if (acceptance.no_backup) settle_losses(spec.refill.loss, spec);
  for (const ShardStatus& shard : listed.shards) {
    if (!shard.has_losses()) continue;
    Loss& loss = spec.losses.emplace_back(shard.unreadable);
    loss.number = number;
    loss.switched_off = acceptance.switched_off;
    loss.no_backup = acceptance.no_backup;
  }
  return number;
}

}  // namespace tessera
