// What a cluster takes in memory, and in CPU time when nobody uses it.
#include <fmt/format.h>

#include "bench/scenario.h"

namespace tessera::bench {
namespace {

struct Footprint {
  double used = 0, live = 0, resident = 0, folded = 0, cleaned = 0;
};

Footprint footprint(const TesseraCluster& cluster, const Json& status) {
  return {status.at("used_bytes"), status.at("live_bytes"), servers_resident_bytes(cluster.roles()),
          status.at("folded_bytes"), status.at("cleaned_bytes")};
}

// One a second, from the start of the timed part to its end.
std::vector<Footprint> follow(Run& run, const TesseraCluster& cluster) {
  std::vector<Footprint> samples;
  for (Nanos time = run.started_at(); time <= run.ends_at(); time += kSecond) {
    run.wait_until(time);
    samples.push_back(footprint(cluster, cluster.status()));
  }
  return samples;
}

double most(std::span<const Footprint> samples, double Footprint::* field) {
  return std::ranges::max(samples, {}, field).*field;
}

// Bytes written into stripes for each byte that left the log alive.
double write_amplification(std::span<const Footprint> samples) {
  return 1 + ((samples.back().cleaned - samples.front().cleaned) /
              (samples.back().folded - samples.front().folded));
}

}  // namespace

void measure_memory(const Scenario& scenario) {
  const auto live = static_cast<double>(scenario.job.live_bytes());
  const TesseraCluster cluster(scenario.plan, scenario.job.live_bytes());
  Run run(scenario.job, cluster.driver());
  const std::vector<Footprint> samples = follow(run, cluster);
  const Result result = run.finish();
  const Footprint rest = footprint(cluster, cluster.status_at_rest());
  Json figures{{"live_gb", live / 1e9},
               {"used_ratio_under_load", most(samples, &Footprint::used) / live},
               {"resident_ratio_under_load", most(samples, &Footprint::resident) / live},
               {"used_ratio_at_rest", rest.used / live},
               {"resident_ratio_at_rest", rest.resident / live},
               {"write_amplification", write_amplification(samples)}};
  figures.update(describe_briefly(result));
  print_figures("memory", figures, scenario.json);
  insist_correct(result);
}

void measure_sizes(const Scenario& scenario, const std::vector<uint32_t>& sizes, uint64_t live_bytes,
                   uint32_t steps) {
  for (const uint32_t size : sizes) {
    Job job = scenario.job;
    job.value_size = size;
    job.keys =
        static_cast<uint32_t>(divide_up(std::min<uint64_t>(job.keys, divide_up(live_bytes, size)), steps));
    const TesseraCluster cluster(scenario.plan, job.live_bytes() * steps);
    // Keys arrive in steps, so that some reading falls soon after the index has grown.
    for (uint32_t step = 1; step <= steps; ++step) {
      job.key_prefix = fmt::format("step{}:", step);
      insist_correct(Run(job, cluster.driver()).finish());
      const Json status = cluster.status_at_rest();
      const Footprint rest = footprint(cluster, status);
      const uint64_t keys = uint64_t{job.keys} * step;
      const auto live = static_cast<double>(job.live_bytes() * step);
      print_figures(fmt::format("size {}", size),
                    {{"keys", keys},
                     {"index_slots", status.at("index_slots")},
                     {"used_ratio", rest.used / live},
                     {"resident_ratio", rest.resident / live},
                     {"used_over_target", rest.used / ((1.2 * live) + (128 * static_cast<double>(keys)))}},
                    scenario.json);
    }
  }
}

void measure_churn(const Scenario& scenario, const std::vector<uint32_t>& percents_full, double turnovers) {
  for (const uint32_t percent : percents_full) {
    const TesseraCluster cluster(scenario.plan, 0);
    // The first reports overstate it, until every shard has placed its index and log.
    const double usable = cluster.status_at_rest().at("usable_bytes");
    Job job = scenario.job;
    const double record_bytes = job.key_size + job.value_size;
    const double present = (1 - job.deletes) * (1 - job.expiring);
    job.keys = static_cast<uint32_t>(usable * percent / 100 / record_bytes / present);
    const double bytes_per_second = job.rate * (1 - job.reads) * (1 - job.deletes) * record_bytes;
    job.seconds = std::max(std::ceil(turnovers * usable / bytes_per_second), 4.0);
    job.shift_seconds = job.seconds / 8;

    Run run(job, cluster.driver());
    const std::vector<Footprint> samples = follow(run, cluster);
    const Result result = run.finish();
    // Each half of the run goes once through all the mixes of sizes.
    const auto early = std::span(samples).first(samples.size() / 2);
    const auto late = std::span(samples).subspan(early.size());
    Json figures{{"seconds", job.seconds},
                 {"usable_gb", usable / 1e9},
                 {"most_live_percent", 100 * most(late, &Footprint::live) / usable},
                 {"used_growth", most(late, &Footprint::used) / most(early, &Footprint::used)},
                 {"resident_growth", most(late, &Footprint::resident) / most(early, &Footprint::resident)},
                 {"write_amplification", write_amplification(late)}};
    figures.update(describe_briefly(result));
    print_figures(fmt::format("churn {}%", percent), figures, scenario.json);
    insist_correct(result);
  }
}

void measure_idle(const Scenario& scenario) {
  const TesseraCluster cluster(scenario.plan, scenario.job.live_bytes());
  Job load = scenario.job;
  load.seconds = 1;
  insist_correct(Run(load, cluster.driver()).finish());
  cluster.status_at_rest();

  CpuMeter meter(cluster.roles());
  sleep_for(from_seconds(scenario.job.seconds));
  ByRole percents = meter.read();
  for (auto& [role, figure] : percents) figure *= 100 / scenario.job.seconds / scenario.plan.servers;
  Json figures{{"percent_of_a_core_for_each_server", total(percents)}};
  figures.update(Json(percents));
  print_figures("idle", figures, scenario.json);
}

}  // namespace tessera::bench
