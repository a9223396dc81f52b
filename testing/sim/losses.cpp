#include "sim/losses.h"

#include "admin/accept_loss.h"
#include "admin/admin.h"
#include "admin/control_status.h"
#include "format/directory.h"
#include "format/hash.h"
#include "keeper/failover/drafts.h"
#include "keeper/failover/witnesses.h"
#include "keeper/membership/progress_record.h"

namespace tessera::sim {

Losses::Losses(Cluster& cluster, uint32_t disasters) : cluster_(cluster), dice_(cluster.world.dice) {
  if (disasters == 0) return;
  striking_ = watching_ = true;
  cluster.spawn(strike(disasters));
  cluster.spawn(watch());
}

// The servers go at once or one by one, so that a failover or a rebuild may be at any step.
Task<> Losses::strike(uint32_t disasters) {
  for (; disasters > 0; --disasters) {
    co_await sleep_for(cluster_.operator_thread, dice_.any_scale(100ms, 5s));
    if (dice_.one_in(4)) {
      co_await put_all_back();
      continue;
    }
    const Duration gap = dice_.pick<Duration>({1us, 5ms, 300ms});
    std::vector<ServerProcess*> dead;
    for (uint32_t left = cluster_.layout.spec.geometry.m + dice_.pick({1U, 1U, 2U, 4U}); left > 0; --left) {
      ServerProcess& server = dice_.among(cluster_.servers);
      if (!server.running()) continue;
      dead.emplace_back(&server)->crash();
      co_await sleep_for(cluster_.operator_thread, dice_.any_scale(1ns, gap));
    }
    for (ServerProcess* server : dead) {
      co_await sleep_for(cluster_.operator_thread, dice_.any_scale(1ms, 1s));
      server->start();
    }
  }
  striking_ = false;
}

// Every server goes back to a snapshot, and every keeper restarts. That is left out unless etcd has recorded
// later counts, since nothing else could show it.
Task<> Losses::put_all_back() {
  std::vector<std::pair<uint64_t, std::string>> snapshots;
  for (ServerProcess& server : cluster_.servers) {
    if (!server.running()) co_return;
    snapshots.emplace_back(server.incarnation(), server.snapshot());
  }
  co_await sleep_for(cluster_.operator_thread, dice_.between(kViewLease + 250ms, 4s));
  const ProgressRecord record = cluster_.etcd.progress();
  for (size_t i = 0; i < cluster_.servers.size(); ++i) {
    if (i >= snapshots.size() || !cluster_.servers[i].running()) co_return;
    const auto& [incarnation, snapshot] = snapshots[i];
    const auto then = load<ProgressWord>(&snapshot[kProgressAt]);
    if (cluster_.servers[i].incarnation() != incarnation ||
        record.count_of(incarnation + then.life) <= then.count)
      co_return;
  }
  std::vector<KeeperProcess*> restarted;
  for (KeeperProcess& keeper : cluster_.keepers) {
    if (keeper.running()) restarted.emplace_back(&keeper)->crash();
  }
  for (size_t i = 0; i < snapshots.size(); ++i) cluster_.servers[i].go_back(snapshots[i].second);
  co_await sleep_for(cluster_.operator_thread, dice_.any_scale(1ms, 3s));
  for (KeeperProcess* keeper : restarted) keeper->start();
}

// The operator is hasty, and gives up servers that are only paused too.
Task<> Losses::watch() {
  while (watching_) {
    co_await sleep_for(cluster_.operator_thread, dice_.any_scale(ending_ ? 1s : 100ms, 4s));
    co_await heed_keepers();
    ClusterStatus status = co_await cluster_.inspect();
    if (status.verdict.status != TESSERA_OK) continue;
    if (std::ranges::any_of(status.shards, &ShardStatus::has_losses)) {
      co_await accept(std::move(status));
    } else if (ending_ && status.whole && status.total.counted != 0 &&
               std::ranges::all_of(status.shards,
                                   [](const ShardStatus& shard) { return shard.loss_under_way == 0; })) {
      // The keepers may have yet to hear of the last loss, which fails any sync that it overtakes.
      const ControlStatus control = co_await inspect_control(*cluster_.coordinator, status);
      watching_ = control.spec_serial == 0 || status.followed_serial < control.spec_serial;
    }
  }
}

// A draft can be lost with most of its servers, so that etcd goes on without it, and then return with one of
// them. Keepers rightly doubt etcd then. A doubt that the servers' memory does not bear out is left standing.
void Losses::saw_probe(std::string_view name) {
  if (name != "servers are ahead of etcd") return;
  for (const auto& [shard, stored] : cluster_.views()) {
    for (ServerProcess& server : cluster_.servers) {
      if (!server.running()) continue;
      const auto draft = load<DraftWord>(&server.region()[Directory(stored.geometry()).draft(shard)]);
      const auto published = load<EpochWord>(&server.region()[Directory::signs(shard)]);
      // etcd may have gone on to a later epoch, from a view that a published draft had long left behind.
      const bool was_passed_by = origin_in(draft).revision > stored.origin.revision &&
                                 published.revision >= origin_in(draft).revision;
      if (origin_in(draft).term < stored.origin.term && (age_of(published) > age_of(stored) || was_passed_by))
        etcd_was_behind_ = true;
    }
  }
}

Task<> Losses::heed_keepers() {
  if (!etcd_was_behind_ || std::ranges::none_of(cluster_.keepers, &KeeperProcess::advises_recovery))
    co_return;
  const Failure failure = co_await recover_coordinator(cluster_.operator_thread, *cluster_.coordinator,
                                                       cluster_.with_addresses(), {});
  cluster_.world.trace(Detail::kEvents, "operator: {}", failure.value_or("etcd is recovered"));
  if (!failure) etcd_was_behind_ = false;
}

Task<> Losses::accept(ClusterStatus listed) {
  const bool ends_restore =
      std::ranges::none_of(listed.shards, &ShardStatus::has_new_losses) && dice_.one_in(2);
  const Acceptance acceptance{.no_backup = dice_.one_in(2), .lasts = dice_.pick<Duration>({1s, 30s})};
  cluster_.world.trace(Detail::kEvents, "operator: {}\n{}", ends_restore ? "a restore ends" : "accept-loss",
                       describe(listed));
  Operator admin(cluster_.operator_thread, *cluster_.coordinator, cluster_.with_addresses());
  if (!ends_restore &&
      (co_await end_open_transactions(admin, listed, {.limit = acceptance.lasts})).status != TESSERA_OK)
    co_return;
  const checker::Time now = cluster_.ledger.tick();
  for (const ShardStatus& shard : listed.shards) {
    if (shard.has_new_losses())
      accepted_.emplace_back(
          HashSlice::among(listed.geometry.shards, static_cast<uint32_t>(listed.shards.size()), shard.shard),
          now);
  }
  co_await edit_spec(cluster_.operator_thread, *cluster_.coordinator, [&](Spec& spec) {
    if (ends_restore) {
      spec.losses_settled = spec.losses_accepted;
    } else {
      accept_listed_loss(listed, acceptance, spec);
    }
    return Failure();
  });
}

void Losses::end() {
  cluster_.await("the disasters are over", [&] { return !striking_; });
  ending_ = true;
  cluster_.await_status("every loss is settled", [&](const ClusterStatus&) { return !watching_; }, 120s);
}

void Losses::excuse(Trades& trades) {
  const Geometry& geometry = cluster_.views().at(ShardId{0}).geometry();
  for (const auto& [slice, time] : std::exchange(accepted_, {})) {
    for (auto& [key, operations] : cluster_.ledger.history) {
      if (KeyHash(key, geometry.hash_seed).slice(slice.roots, slice.splits) == slice)
        operations.push_back({.start = time, .op = TESSERA_DELETE});
    }
    for (const std::string& key : cluster_.ledger.traded_keys) {
      if (KeyHash(key, geometry.hash_seed).slice(slice.roots, slice.splits) == slice)
        trades.excuse(key, time);
    }
  }
}

}  // namespace tessera::sim
