// Many writers of one key, and unequal ones.
#include <fmt/format.h>

#include "bench/scenario.h"
#include "bench/tessera_driver.h"

namespace tessera::bench {
namespace {

// What a group of writers saw.
struct Writers {
  Histogram waits;
  std::atomic<int64_t> applied, failed, unknown;
  std::atomic<uint64_t> sum_of_counters;

  void count(uint32_t status, int64_t counter) {
    if (status == TESSERA_OK) {
      ++applied;
      sum_of_counters += static_cast<uint64_t>(counter);
    } else {
      ++(status == TESSERA_UNKNOWN ? unknown : failed);
    }
  }

  Json describe(const std::string& prefix) const {
    const Latency latency = waits.summary();
    return {{prefix + "applied", applied.load()},       {prefix + "failed", failed.load()},
            {prefix + "unknown", unknown.load()},       {prefix + "p50_ms", latency.p50_us / 1000},
            {prefix + "p99_ms", latency.p99_us / 1000}, {prefix + "longest_ms", latency.max_us / 1000}};
  }
};

// Makes one blocking call after another, each no sooner than `interval` after the last began.
void write_in_turn(Client& client, const Request& request, Nanos from, Nanos until, Nanos interval,
                   Writers& writers) {
  Histogram waits;
  for (Nanos due = from; due < until; due = std::max(due + interval, now())) {
    if (due > now()) sleep_until(due);
    const Answer answer = client.call(request);
    waits.record(now() - due);
    writers.count(answer.status, answer.counter);
  }
  writers.waits.add(waits);
}

// Moves only inside one poll a tick, which does not wait.
void write_by_polling(Client& client, const Request& request, Nanos until, Writers& writers) {
  std::optional<Nanos> submitted_at;
  for (Nanos tick = now(); tick < until || submitted_at; tick += kTick) {
    sleep_until(tick);
    if (!submitted_at) {
      if (client.submit(request) != TESSERA_OK) throw Failure(client.last_error());
      submitted_at = tick;
    }
    for (const tessera_result& result : client.poll()) {
      writers.waits.record(now() - std::exchange(submitted_at, std::nullopt).value_or(0));
      writers.count(result.status, result.counter);
    }
  }
}

// The counter must equal the increments that were applied, and each must have been told a different number.
void insist_exact(const TesseraCluster& cluster, const std::string& key, std::span<const Writers> groups) {
  int64_t applied = 0;
  int64_t unknown = 0;
  uint64_t sum = 0;
  for (const Writers& writers : groups) {
    applied += writers.applied;
    unknown += writers.unknown;
    sum += writers.sum_of_counters;
  }
  const Answer read = open_client(cluster.client_options()).increment(key, 0);
  if (read.status != TESSERA_OK) throw Failure("cannot read the counter: " + read.message);
  const bool each_once = unknown > 0 || sum == static_cast<uint64_t>(applied * (applied + 1) / 2);
  if (read.counter < applied || read.counter > applied + unknown || !each_once) {
    throw Failure(fmt::format("the counter is {} after {} increments, whose answers add up to {}",
                              read.counter, applied, sum),
                  kExitWrong);
  }
}

}  // namespace

void measure_counter(const Scenario& scenario, uint32_t incrementers) {
  const TesseraCluster cluster(scenario.plan, scenario.job.live_bytes());
  // The job runs alone, then beside increments on each tick, then beside increments without a pause.
  constexpr std::array<std::pair<const char*, Nanos>, 2> kPaces{
      {{"counter, each tick", kTick}, {"counter, flat out", 0}}};
  const auto part_seconds = static_cast<size_t>(std::ceil(scenario.job.seconds));
  const Nanos part = static_cast<Nanos>(part_seconds) * kSecond;
  Job job = scenario.job;
  job.seconds = to_seconds(3 * part);
  Run run(job, cluster.driver());

  const Shared<Writers> writers(kPaces.size());
  Crew crew;
  for (uint32_t i = 0; i < incrementers; ++i) {
    crew.start([&] {
      Client client = open_client(cluster.client_options());
      Nanos from = run.started_at();
      for (size_t pace = 0; pace < kPaces.size(); ++pace) {
        const auto& [key, interval] = kPaces[pace];
        from += part;
        const Nanos first = std::max(from + (kTick * i / incrementers), now());
        write_in_turn(client, Request::increment(key), first, from + part, interval, writers[pace]);
      }
    });
  }
  crew.join();
  const Result result = run.finish();
  insist_correct(result);

  const auto others = [&](size_t index) {
    return spread_of_p99(std::span(result.series).subspan(index * part_seconds, part_seconds)).median_us;
  };
  for (size_t pace = 0; pace < kPaces.size(); ++pace) {
    Json figures = writers[pace].describe("");
    figures.update({{"others_p99_us", others(pace + 1)}, {"others_p99_alone_us", others(0)}});
    print_figures(kPaces[pace].first, figures, scenario.json);
    insist_exact(cluster, kPaces[pace].first, {&writers[pace], 1});
  }
}

void measure_slow_poller(const Scenario& scenario) {
  const TesseraCluster cluster(scenario.plan, 0);
  const std::string value(scenario.job.value_size, 'v');
  for (const std::string name : {"put", "increment"}) {
    const Request request = name == "put" ? Request::put(name, value) : Request::increment(name);
    const Nanos until = now() + from_seconds(scenario.job.seconds);
    const Shared<Writers> writers(2);
    Crew crew;
    crew.start([&] {
      Client client = open_client(cluster.client_options());
      write_by_polling(client, request, until, writers[0]);
    });
    crew.start([&] {
      Client client = open_client(cluster.client_options());
      write_in_turn(client, request, now(), until, 0, writers[1]);
    });
    crew.join();
    Json figures = writers[0].describe("slow_");
    figures.update(writers[1].describe("fast_"));
    print_figures("poller, " + name, figures, scenario.json);
    if (name == "increment") insist_exact(cluster, name, writers.all());
  }
}

}  // namespace tessera::bench
