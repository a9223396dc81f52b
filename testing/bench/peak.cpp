// The peak: the highest rate of the fleet's ticks that a cluster holds, as clients are added.
#include <fmt/format.h>

#include "bench/scenario.h"

namespace tessera::bench {
namespace {

constexpr double kMostGetP99Us = 10'000;
constexpr double kMostWriteP99Us = 20'000;

bool holds(const Scenario& scenario, const TesseraCluster& cluster, uint32_t clients) {
  Job job = scenario.job;
  job.load = false;
  job.clients = clients;
  job.rate = clients * kFleetRateOfAClient;
  const Json before = cluster.status();
  const Result result = Run(job, cluster.driver(), cluster.roles()).finish();
  const Json after = cluster.status();
  const bool held = result.tally.failed + result.tally.unknown + result.tally.busy == 0 &&
                    result.latency.gets.p99_us <= kMostGetP99Us &&
                    result.latency.writes.p99_us <= kMostWriteP99Us;

  Json figures{{"held", held}, {"ops_per_second", static_cast<double>(result.tally.ops) / result.seconds()}};
  figures.update(describe_briefly(result));
  const double ticks = clients * result.seconds() / to_seconds(kTick);
  figures["busy"] = result.tally.busy;
  figures["messages_a_tick"] = static_cast<double>(result.tally.traffic.messages) / ticks;
  for (const auto& [role, seconds] : result.cpu_seconds) figures[role + "_us_a_tick"] = seconds * 1e6 / ticks;
  for (const char* total : {"failovers", "clients_cut"})
    figures[total] = after.at(total).get<int64_t>() - before.at(total).get<int64_t>();
  print_figures(fmt::format("{} clients", clients), figures, scenario.json);
  insist_correct(result);
  return held;
}

}  // namespace

void measure_peak(const Scenario& scenario, const std::vector<uint32_t>& steps) {
  const TesseraCluster cluster(scenario.plan, scenario.job.live_bytes());
  insist_correct(Run({.keys = scenario.job.keys,
                      .key_size = scenario.job.key_size,
                      .value_size = scenario.job.value_size,
                      .seconds = 1},
                     cluster.driver())
                     .finish());

  uint32_t held = 0;
  uint32_t missed = Ledger::kMaxClients + 1;
  const auto attempt = [&](uint32_t clients) {
    if (holds(scenario, cluster, clients)) {
      held = std::max(held, clients);
    } else {
      missed = clients;
    }
  };
  for (const uint32_t clients : steps) attempt(clients);
  // The search doubles the clients until a run misses, and then halves the gap until it is within a tenth.
  for (uint32_t clients = scenario.job.clients; steps.empty() && clients > held + (held / 20);
       clients = held == 0 ? missed / 2 : std::min(2 * held, (held + missed) / 2)) {
    attempt(clients);
  }
  print_figures("peak", {{"clients", held}, {"ops_per_second", held * kFleetRateOfAClient}}, scenario.json);
}

}  // namespace tessera::bench
