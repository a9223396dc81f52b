#include "bench/commands.h"

#include <fmt/format.h>

#include <random>

#include "bench/compare.h"
#include "bench/demo.h"
#include "bench/failover.h"
#include "bench/fill.h"
#include "bench/scenario.h"
#include "bench/tessera_driver.h"
#include "command/options.h"

namespace tessera::bench {
namespace {

constexpr double kLongestSeconds = 7 * 86400;

// CLI::Range lets "nan" through.
CLI::Validator between(double least, double most) {
  const std::string range = fmt::format("{} to {}", least, most);
  return {[=](const std::string& text) {
            double value = 0;
            const bool fits = CLI::detail::lexical_cast(text, value) && value >= least && value <= most;
            return fits ? std::string() : text + " is not a number from " + range;
          },
          range};
}

template <class T>
CLI::Option* add_number(CLI::App& command, const std::string& name, T& value, double least, double most,
                        const std::string& help) {
  return command.add_option(name, value, help)->check(between(least, most))->capture_default_str();
}

CLI::Option* add_bytes(CLI::App& command, const std::string& name, uint64_t& bytes, const std::string& help) {
  return command.add_option(name, bytes, help)
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
}

// The first of `choices` is the default.
template <class T>
void add_choice(CLI::App& command, const std::string& name, T& value,
                const std::vector<std::pair<std::string, T>>& choices, const std::string& help) {
  const auto choose = [&value, choices](const std::string& word) {
    value = std::ranges::find(choices, word, &std::pair<std::string, T>::first)->second;
  };
  command.add_option_function<std::string>(name, choose, help)
      ->check(CLI::IsMember(choices))
      ->default_str(choices[0].first);
}

void add_key_options(CLI::App& command, Job& job) {
  add_number(command, "--keys", job.keys, 1, 4e9, "How many keys");
  add_number(command, "--key-size", job.key_size, 16, TESSERA_MAX_KEY_BYTES, "Bytes in a key");
  add_number(command, "--value-size", job.value_size, kLeastValueBytes, TESSERA_MAX_VALUE_BYTES,
             "Bytes in a value");
  add_number(command, "--clients", job.clients, 1, Ledger::kMaxClients, "Client processes");
}

void add_name_options(CLI::App& command, Job& job) {
  command.add_option("--key-prefix", job.key_prefix, "Give each of several runs at once its own")
      ->capture_default_str();
  add_number(command, "--places", job.places, 0, kMostPlaces,
             "Deal the keys to so many places, and keep each client to one; 0 places no key");
  add_number(command, "--first-place", job.first_place, 0, kMostPlaces, "The number of the first of them");
}

void check_names(const Job& job) {
  if (job.places > job.keys || job.first_place + job.places > kMostPlaces)
    throw Failure(fmt::format("each place needs a key, and a number below {}", kMostPlaces), kExitUsage);
  if (const uint32_t rest = kKeyDigits + (job.places != 0 ? kPlaceBytes : 0);
      job.key_prefix.size() + rest > job.key_size) {
    throw Failure(fmt::format("--key-size must leave {} bytes after --key-prefix", rest), kExitUsage);
  }
}

void add_job_options(CLI::App& command, Job& job) {
  add_key_options(command, job);
  add_number(command, "--reads", job.reads, 0, 1, "The share of operations that are gets");
  add_number(command, "--zipf", job.zipf, 0, 10, "The skew of the keys; 0 is uniform");
  add_number(command, "--rate", job.rate, 1, 1e8, "Operations a second, of all clients together");
  add_number(command, "--warmup", job.warmup_seconds, 0, kLongestSeconds,
             "Seconds of load before the timing");
  add_number(command, "--seconds", job.seconds, 0.05, kLongestSeconds, "Seconds to time");
  job.seed = std::random_device()();
  command.add_option("--seed", job.seed, "Repeats a run's keys, operations and phases (default: random)");
}

void add_cluster_options(CLI::App& command, ClusterPlan& plan) {
  add_number(command, "--servers", plan.servers, 2, 64, "Tessera's memory servers");
  command.add_option("--code", plan.code, "Their erasure code")->capture_default_str();
  add_bytes(command, "--memory", plan.memory_bytes, "Of each server");
  command.add_option("up-flags", plan.flags, "After --, more flags for `tessera up`");
}

// `state` holds what the command's options are bound to.
template <class State, class Action>
void on_run(CLI::App& command, std::shared_ptr<State> state, Action action) {
  command.callback([state = std::move(state), action] {
    unwind_on_signals();
    try {
      action(*state);
    } catch (const Failure& failure) {
      cli::fail(failure.exit_code(), failure.what());
    }
  });
}

struct Bench {
  Job job;
  ClientOptions client;
  uint64_t value_cache_bytes = 0;
  bool json = false;
  bool series = false;
};

void run_bench(const Bench& bench) {
  const Job& job = bench.job;
  check_names(job);
  const Result result = Run(job, tessera_driver(bench.client)).finish();
  if (bench.json) {
    Json figures = describe(result);
    figures["seed"] = job.seed;
    print_figures("bench", figures, true);
  } else {
    if (bench.series) print_series_heading();
    for (size_t i = 0; bench.series && i < result.series.size(); ++i) print_second(i, result.series[i]);
    print_summary(result);
    say(fmt::format("seed: {}", job.seed));
  }
  insist_correct(result);
}

void add_bench(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("bench", "Put a checked load on a cluster; by default, the main job");
  const auto bench = std::make_shared<Bench>();
  Job& job = bench->job;
  cli::add_config_option(command);
  add_job_options(command, job);
  add_choice(command, "--shape", job.shape,
             {{"tick", Shape::kTick},
              {"poisson", Shape::kPoisson},
              {"closed", Shape::kClosed},
              {"batch", Shape::kBatch}},
             "How operations arrive");
  add_number(command, "--in-flight", job.in_flight, 1, 16384,
             "Of each client, in the closed and batch shapes");
  add_name_options(command, job);
  command.add_flag("--no-load{false}", job.load, "Use the keys that an earlier run loaded");
  command.add_flag("--drop-refused", job.drop_refused,
                   "Drop an operation that is refused as busy, and do not retry it");
  command.add_flag("--sweep", job.sweep, "Take the keys in turn, so that none has been seen lately");
  add_number(command, "--deletes", job.deletes, 0, 1, "The share of writes that are deletes");
  add_number(command, "--expiring", job.expiring, 0, 1, "The share of puts that expire");
  add_number(command, "--ttl-ms", job.ttl_ms, 1, 4e9, "How long those live");
  add_number(command, "--shift-seconds", job.shift_seconds, 0, kLongestSeconds,
             "Mix value sizes around --value-size, and change the mix this often");
  const CLI::Option* cache = add_bytes(command, "--value-cache", bench->value_cache_bytes,
                                       "Of each client; 0 is off (default: the configuration's)");
  command.add_option("--index-copy")->group("");  // Scripts for 0.1.0 may pass it. It has no effect.
  command.add_flag("--spin", bench->client.spin, "Wait for answers without sleeping");
  command.add_flag("--io-thread", bench->client.io_thread, "Give each client an I/O thread");
  command.add_flag("--series", bench->series, "Print a line for each second");
  command.add_flag("--json", bench->json, "Print one JSON object");
  on_run(command, bench, [cache](Bench& chosen) {
    const auto or_off = [](uint64_t bytes) { return bytes > 0 ? static_cast<int64_t>(bytes) : -1; };
    if (cache->count() > 0) chosen.client.value_cache_bytes = or_off(chosen.value_cache_bytes);
    run_bench(chosen);
  });
}

void add_fill(CLI::App& app) {
  struct Fill {
    Job job{.clients = 4, .in_flight = 8192};
    uint32_t from = 0;
    bool json = false;
  };
  CLI::App& command = *app.add_subcommand("fill", "Store many new keys quickly, for `bench --no-load`");
  const auto state = std::make_shared<Fill>();
  cli::add_config_option(command);
  add_key_options(command, state->job);
  add_name_options(command, state->job);
  add_number(command, "--from", state->from, 0, 4e9, "The first key's number, to resume");
  add_number(command, "--in-flight", state->job.in_flight, 1, 1e6, "Of each client");
  command.add_flag("--json", state->json, "Print each line as a JSON object");
  on_run(command, state, [](const Fill& chosen) {
    check_names(chosen.job);
    // With so long a timeout, a client keeps its large batches on slow links.
    fill(chosen.job, chosen.from, tessera_driver({.timeout = std::chrono::seconds(50)}),
         [&](const Json& figures) { print_figures("fill", figures, chosen.json); });
  });
}

void add_compare(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("compare", "Run the same load on local Tessera and Valkey clusters");
  const auto comparison = std::make_shared<Comparison>();
  command.add_option("--cases", comparison->cases, "Separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(case_names()))
      ->capture_default_str();
  command.add_option("--only", comparison->only, "Run one store")
      ->check(CLI::IsMember({"tessera", "valkey"}));
  command.add_option("--valkey", comparison->valkey_path,
                     "The server, or its folder (default: valkey-server on the PATH, or else redis-server)");
  command.add_flag("--json", comparison->json, "Print one JSON object");
  add_job_options(command, comparison->job);
  add_cluster_options(command, comparison->plan);
  on_run(command, comparison, compare);
}

void add_demo(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("demo", "Run the main job on a local cluster, and kill a server");
  const auto seconds = std::make_shared<double>(20);
  add_number(command, "--seconds", *seconds, 4, 3600, "How long the load runs");
  on_run(command, seconds, demo);
}

// A scenario, with the options that only some scenarios have.
struct Measurement : Scenario {
  Failover failover;
  std::vector<uint32_t> sizes{8, 64, 1200, 16 * kKiB, 128 * kKiB, kMiB};
  std::vector<uint32_t> percents_full{50, 70, 85};
  uint64_t live_bytes = 0;
  uint32_t steps = 1;
  std::vector<uint32_t> client_counts;
  uint32_t incrementers = 256;
  double turnovers = 10;
};

std::pair<CLI::App&, Measurement&> add_scenario(CLI::App& measure, const std::string& name,
                                                const std::string& help, const Scenario& defaults,
                                                void (*action)(Measurement&)) {
  CLI::App& command = *measure.add_subcommand(name, help);
  const auto measurement = std::make_shared<Measurement>(Measurement{defaults});
  add_job_options(command, measurement->job);
  add_cluster_options(command, measurement->plan);
  command.add_flag("--json", measurement->json, "Print each result as a line of JSON");
  on_run(command, measurement, action);
  return {command, *measurement};
}

void add_size_options(const std::pair<CLI::App&, Measurement&>& scenario, uint64_t live_bytes) {
  const auto& [command, measurement] = scenario;
  measurement.live_bytes = live_bytes;
  add_number(command, "--sizes", measurement.sizes, kLeastValueBytes, TESSERA_MAX_VALUE_BYTES,
             "Of the values")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_bytes(command, "--data", measurement.live_bytes, "Of each size, if --keys allows")
      ->check(between(1, 1e13).description(""))
      ->capture_default_str();
}

void measure_failover(Measurement& m) {
  m.failover.job = m.job;
  const Recovery recovery = run_failover(TesseraCluster(m.plan, m.job.live_bytes()), m.failover);
  print_figures("failover", describe(recovery), m.json);
  insist_recovered(recovery);
}

void add_measure(CLI::App& app) {
  CLI::App& measure =
      *app.add_subcommand("measure", "Measure one property on a local cluster")->require_subcommand(1);
  const ClusterPlan wide{.servers = 10, .code = "8+1"};

  const auto [failover, f] = add_scenario(measure, "failover", "Lose a server under load",
                                          {.job = {.warmup_seconds = 10}}, measure_failover);
  add_choice(
      failover, "--fault", f.failover.fault,
      {{"kill", Fault::kKill}, {"silence", Fault::kSilence}, {"kill-with-keeper", Fault::kKillWithKeeper}},
      "What happens to the server");
  add_choice(failover, "--victim", f.failover.victim,
             {{"home", Victim::kHome}, {"standby", Victim::kStandby}, {"blocks", Victim::kBlocks}},
             "The server's role");
  failover.add_flag("--series", f.failover.narrate, "Print a line for each second");

  const auto [peak, p] =
      add_scenario(measure, "peak", "The highest rate that a group holds, as clients are added",
                   {{.clients = 128, .warmup_seconds = 5, .seconds = 30},
                    {.servers = 10, .code = "8+1", .memory_bytes = 4 * kGiB}},
                   [](Measurement& m) { measure_peak(m, m.client_counts); });
  add_number(peak, "--steps", p.client_counts, 1, Ledger::kMaxClients,
             "Try these numbers of clients, and do not search")
      ->delimiter(',')
      ->allow_extra_args(false);
  peak.remove_option(peak.get_option("--rate"));

  add_scenario(measure, "memory", "Memory in use, under load and at rest",
               {{.keys = 3'500'000, .warmup_seconds = 60, .seconds = 30}, wide},
               [](Measurement& m) { measure_memory(m); });

  const auto sizes = add_scenario(measure, "sizes", "Memory at rest, for each size of value",
                                  {{.keys = 4'000'000, .clients = 8, .rate = 1000, .seconds = 1}, wide},
                                  [](Measurement& m) { measure_sizes(m, m.sizes, m.live_bytes, m.steps); });
  add_size_options(sizes, 2 * kGiB);
  add_number(sizes.first, "--steps", sizes.second.steps, 1, 99,
             "Load the keys in parts, and measure after each");

  const auto [churn, c] = add_scenario(
      measure, "churn", "Overwrite, delete and expire in a nearly full cluster",
      {{.reads = 0.5, .deletes = 0.05, .expiring = 0.05, .zipf = 0}, {.memory_bytes = 512 * kMiB}},
      [](Measurement& m) { measure_churn(m, m.percents_full, m.turnovers); });
  add_number(churn, "--full", c.percents_full, 1, 100, "Live bytes, in percent of the usable memory")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_number(churn, "--turnovers", c.turnovers, 0.01, 1000, "How many times to write the usable memory");
  churn.get_option("--reads")->check(between(0, 0.99).description(""));
  for (const char* derived : {"--keys", "--seconds"}) churn.remove_option(churn.get_option(derived));

  const auto [counter, n] = add_scenario(
      measure, "counter", "Many clients increment one key, beside the main job",
      {.job = {.warmup_seconds = 10}}, [](Measurement& m) { measure_counter(m, m.incrementers); });
  add_number(counter, "--incrementers", n.incrementers, 1, Ledger::kMaxClients, "How many clients");

  add_scenario(measure, "poller", "A slow poller and a fast writer write one key", {},
               [](Measurement& m) { measure_slow_poller(m); });
  add_scenario(measure, "idle", "CPU time of a loaded cluster that nobody uses", {.job = {.seconds = 20}},
               [](Measurement& m) { measure_idle(m); });
  add_size_options(
      add_scenario(measure, "calls", "Every kind of call, for each size of value", {.job = {.keys = 100'000}},
                   [](Measurement& m) { measure_calls(m, m.sizes, m.live_bytes); }),
      256 * kMiB);
}

}  // namespace

void add_commands(CLI::App& app) {
  add_bench(app);
  add_fill(app);
  add_compare(app);
  add_demo(app);
  add_measure(app);
}

}  // namespace tessera::bench
