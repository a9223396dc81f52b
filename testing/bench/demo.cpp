#include "bench/demo.h"

#include <fmt/format.h>

#include "bench/failover.h"
#include "net/limits.h"

namespace tessera::bench {

void demo(double seconds) {
  const uint32_t cores = net::usable_cores();
  const uint64_t memory_bytes = net::usable_memory_bytes();
  Failover failover{.job = {.warmup_seconds = 2, .seconds = seconds / 2}, .narrate = true};
  Job& job = failover.job;
  const uint32_t clients = std::min(job.clients, 3 * cores);
  job.rate *= static_cast<double>(clients) / job.clients;
  job.clients = clients;
  job.keys = static_cast<uint32_t>(
      std::min({uint64_t{job.keys}, uint64_t{cores} * 125'000, memory_bytes / (12 * kKiB)}));
  const ClusterPlan plan;

  say(fmt::format(
      "This machine has {} cores and {} GiB, so the demo runs {} game servers, {:.0f} operations a second\n"
      "in all, on {} keys of {} bytes. Starting {} memory servers at {}.",
      cores, memory_bytes / kGiB, job.clients, job.rate, job.keys, job.value_size, plan.servers, plan.code));
  const TesseraCluster cluster(plan, job.live_bytes());
  say("Loading the keys. Half-way through the run, the server that holds the index is killed.\n");
  const Recovery recovery = run_failover(cluster, failover);
  const auto memory_ratio = [&](const Json& status) {
    return status.at("used_bytes").get<double>() / static_cast<double>(job.live_bytes());
  };
  const double busy_ratio = memory_ratio(cluster.status());

  const Tally& tally = recovery.result.tally;
  say(fmt::format("\noperations:       {} ({} failed, {} unknown)", tally.ops, tally.failed, tally.unknown));
  say(fmt::format("wrong answers:    {}", tally.wrong - tally.lost));
  say(fmt::format("lost writes:      {}", tally.lost));
  say(fmt::format("longest wait:     {:.0f} ms", recovery.result.latency.all.max_us / 1000));
  insist_recovered(recovery);
  say(fmt::format("whole again in:   {:.1f} s", recovery.seconds_until_whole.value_or(0)));
  say(fmt::format("memory ratio:     {:.2f} at rest, {:.2f} as the load ended",
                  memory_ratio(cluster.status_at_rest()), busy_ratio));
}

}  // namespace tessera::bench
