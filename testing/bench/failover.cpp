#include "bench/failover.h"

#include <fmt/format.h>

#include <csignal>

#include "net/descriptor.h"

namespace tessera::bench {
namespace {

constexpr size_t kPatienceSeconds = 300;

struct Target {
  std::string node;
  std::string keeper;
  double bytes = 0;
};

Victim role_of(const Json& server) {
  if (server.at("homes") > 0) return Victim::kHome;
  return server.at("standbys") > 0 ? Victim::kStandby : Victim::kBlocks;
}

Target choose_target(const TesseraCluster& cluster, Victim victim) {
  const Json status = cluster.status();
  for (const Json& server : status.at("servers")) {
    if (role_of(server) != victim) continue;
    const std::string node = cluster.node_at(server.at("address"));
    // Allocated memory that was never touched holds nothing to rebuild.
    const double bytes =
        std::min(server.at("allocated_bytes").get<double>(), resident_bytes(cluster.pid(node)));
    const Json& shards = status.at("shards");
    const auto shard =
        std::ranges::find_if(shards, [&](const Json& one) { return one.at("home") == server.at("address"); });
    // A keeper's name is its node's, then a suffix that tells one start from the next.
    const std::string keeper = (shard == shards.end() ? shards.front() : *shard).at("keeper");
    return {node, keeper.substr(0, keeper.find('#')), bytes};
  }
  throw Failure("no server has that role", kExitUsage);
}

}  // namespace

Recovery run_failover(const TesseraCluster& cluster, const Failover& failover) {
  Recovery recovery{.fault_second = static_cast<size_t>(std::max(std::ceil(failover.job.seconds), 2.0))};
  const size_t fault_second = recovery.fault_second;
  Job job = failover.job;
  job.seconds = static_cast<double>((2 * fault_second) + kPatienceSeconds);
  Run run(job, cluster.driver());
  const Nanos fault_at = run.started_at() + (static_cast<Nanos>(fault_second) * kSecond);

  struct Notes {
    FirstMessage node;
    double lost_bytes;
    std::atomic<Nanos> until_whole;
  };
  const Shared<Notes> notes;
  // A process of its own, because a status can take a while and the narration should not.
  Crew saboteur;
  saboteur.start([&] {
    sleep_until(fault_at - kSecond);
    const Target target = choose_target(cluster, failover.victim);
    notes->node.offer(target.node);
    notes->lost_bytes = target.bytes;
    sleep_until(fault_at);
    const Nanos struck_at = now();
    if (failover.fault == Fault::kKillWithKeeper)
      net::or_throw(kill(cluster.pid(target.keeper), SIGKILL), "kill");
    net::or_throw(kill(cluster.pid(target.node), failover.fault == Fault::kSilence ? SIGSTOP : SIGKILL),
                  "kill");
    do {
      sleep_for(100 * kMillisecond);
    } while (cluster.status().at("whole") != true);
    notes->until_whole = now() - struck_at;
  });

  if (failover.narrate) print_series_heading();
  for (size_t second = 0; run.started_at() + (static_cast<Nanos>(second + 1) * kSecond) < run.ends_at();
       ++second) {
    const Latencies latencies = run.watch_second(second);
    saboteur.check();
    std::string remark = second == fault_second ? notes->node.text() + " is killed. " : "";
    if (notes->until_whole != 0 && !recovery.seconds_until_whole) {
      recovery.seconds_until_whole = to_seconds(notes->until_whole);
      remark += "The cluster is whole again.";
      run.end_after(std::max(kSecond, fault_at + (static_cast<Nanos>(fault_second - 1) * kSecond) - now()));
    }
    if (failover.narrate) print_second(second, latencies, remark);
  }
  recovery.result = run.finish();
  recovery.lost_bytes = notes->lost_bytes;
  if (failover.narrate) print_second(recovery.result.series.size() - 1, recovery.result.series.back());
  return recovery;
}

Json describe(const Recovery& recovery) {
  const std::span<const Latencies> series = recovery.result.series;
  const double until_whole = recovery.seconds_until_whole.value_or(kPatienceSeconds);
  // From a second after the fault until whole, and one second at least.
  const size_t degraded = std::max(static_cast<size_t>(until_whole), size_t{1});
  const P99s normal = spread_of_p99(series.first(recovery.fault_second));
  const P99s after = spread_of_p99(series.subspan(recovery.fault_second + 1, degraded));
  Json json = describe_briefly(recovery.result);
  json.update({{"normal_p99_us", normal.median_us},
               {"worst_p99_us", after.worst_us},
               {"worst_over_normal", after.worst_us / normal.median_us},
               {"whole", recovery.seconds_until_whole.has_value()},
               {"seconds_until_whole", until_whole},
               {"lost_gb", recovery.lost_bytes / 1e9},
               {"rebuild_gb_per_s", recovery.lost_bytes / 1e9 / until_whole}});
  return json;
}

void insist_recovered(const Recovery& recovery) {
  insist_correct(recovery.result);
  if (!recovery.seconds_until_whole)
    throw Failure(fmt::format("the cluster was not whole after {} s", kPatienceSeconds));
}

}  // namespace tessera::bench
