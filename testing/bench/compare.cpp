#include "bench/compare.h"

#include <fmt/format.h>

#include <ranges>

#include "bench/echo.h"
#include "bench/tessera_driver.h"
#include "bench/valkey_cluster.h"

namespace tessera::bench {
namespace {

constexpr int64_t kValueCacheBytes = 16 * kMiB;
// Once the first case has brought cleaning to its steady state, the others only have to settle.
constexpr double kLaterWarmupSeconds = 8;
constexpr double kLongestLatencyCaseSeconds = 5;

// The clusters that a case runs on.
enum class Size : uint8_t {
  kUsual,  // Tessera's plan, and four primaries.
  kGroup,  // One of the fleet's groups: ten servers at 8+1, and eight primaries.
};

struct Case {
  std::string name;
  std::string peer;  // The case whose Valkey run it is set against.
  Job job;
  ClientOptions client;
  Size size = Size::kUsual;
};

std::vector<Case> make_cases(const Job& main_job) {
  std::vector<Case> cases;
  const auto add = [&](const std::string& name, const Job& job) -> Case& {
    return cases.emplace_back(Case{name, name, job, {}});
  };
  add("main", main_job);
  for (const auto& [name, bytes] : {std::pair("cache-on", kValueCacheBytes), {"cache-off", -1}}) {
    add(name, main_job).client.value_cache_bytes = bytes;
    cases.back().peer = "main";
  }
  add("poisson", main_job).job.shape = Shape::kPoisson;
  add("uniform", main_job).job.zipf = 0;
  add("half-writes", main_job).job.reads = 0.5;
  add("mixed-sizes", main_job).job.shift_seconds = 2;
  add("fleet-tick", main_job).job.rate = main_job.clients * kFleetRateOfAClient;
  cases.back().size = Size::kGroup;
  for (const auto& [name, shape] : {std::pair("window", Shape::kClosed), {"batch", Shape::kBatch}}) {
    for (const uint32_t in_flight : {64U, 512U}) {
      Job& job = add(fmt::format("{}-{}", name, in_flight), main_job).job;
      job.shape = shape;
      job.clients = 4;
      job.in_flight = in_flight;
    }
  }

  Job single = main_job;
  single.shape = Shape::kClosed;
  single.clients = single.in_flight = 1;
  single.reads = 1;
  single.seconds = std::min(single.seconds, kLongestLatencyCaseSeconds);
  Job& cold = add("cold-get", single).job;
  cold.sweep = true;
  cold.warmup_seconds = 0;
  single.keys = std::min(single.keys, 1000U);
  single.zipf = 0;
  single.warmup_seconds = 1;
  add("one-get", single).client.value_cache_bytes = -1;
  add("one-get-spin", single).client = {.value_cache_bytes = -1, .spin = true};
  cases.back().peer = "one-get";
  return cases;
}

// Runs jobs on one cluster, and keeps the table.
class Session {
 public:
  explicit Session(const Comparison& comparison) : comparison_(comparison) {
    const auto wanted = [&](const std::string& name) {
      return std::ranges::count(comparison.cases, name) > 0;
    };
    all_cases_ = make_cases(comparison.job);
    for (const Case& one : all_cases_) {
      if (wanted(one.name) || wanted("all")) cases_.push_back(one);
    }
    if (comparison.json) return;
    say(fmt::format("{:13}{:22}{:>10}{:>10}{:>26}{:>9}{:>9}{:>11}{:>9}{:>8}{:>8}{:>7}{:>10}", "case", "store",
                    "ops/s", "ops/CPU-s", "us/op: cli srv keep etcd", "get p50", "get p99", "write p99",
                    "max ms", "msg/op", "rt/op", "errors", "resident"));
  }

  bool needs(Size size) const { return std::ranges::count(cases_, size, &Case::size) > 0; }

  void run_tessera(Size size) {
    ClusterPlan plan = comparison_.plan;
    if (size == Size::kGroup) std::tie(plan.servers, plan.code) = std::pair(10U, "8+1");
    const TesseraCluster cluster(plan, comparison_.job.live_bytes());
    load(cluster.driver());
    bool is_first = true;
    for (Case& one : cases_) {
      if (one.size != size) continue;
      if (one.job.reads == 1 && written_) cluster.status_at_rest();
      one.client.config_path = cluster.client_options().config_path;
      Run run(next_job(one, std::exchange(is_first, false)), tessera_driver(one.client), cluster.roles());
      const Json before = cluster.status();
      run.finish_timed_part();
      const Json after = cluster.status();
      Json row = make_row(one.name, "Tessera", run.finish(), cluster.roles());
      row["used_bytes"] = after.at("used_bytes");
      row["used_ratio"] =
          after.at("used_bytes").get<double>() / static_cast<double>(comparison_.job.live_bytes());
      for (const char* total : {"folded_bytes", "cleaned_bytes", "failovers", "clients_cut"}) {
        row[total] = after.at(total).get<int64_t>() - before.at(total).get<int64_t>();
      }
      add(row);
      if (one.name == "one-get") add_echo(one, "echo", {});
      if (one.client.spin) {
        add_echo(one, "echo, client spins", {.client_spins = true});
        add_echo(one, "echo, both spin", {.client_spins = true, .server_spins = true});
        add_echo(one, "echo of two servers, all spin",
                 {.client_spins = true, .server_spins = true, .with_home = true});
      }
    }
  }

  void run_valkey(const ValkeyProgram& program, Size size) {
    peer_name_ = program.name + " WAIT";
    const ValkeyCluster cluster(program, size == Size::kGroup ? 8 : 4);
    load(cluster.driver(true));
    for (const Case& one : all_cases_) {
      if (one.size != size || std::ranges::count(cases_, one.name, &Case::peer) == 0) continue;
      for (const bool durable : {true, false}) {
        if (!durable && one.name != "main") continue;
        const Result result = Run(next_job(one, false), cluster.driver(durable), cluster.roles()).finish();
        add(make_row(one.name, durable ? peer_name_ : program.name + " no WAIT", result, cluster.roles()));
      }
    }
  }

  // Last case first, so that the main job has the last line.
  void conclude() const {
    Json summary = Json::object();
    for (const Case& one : std::views::reverse(cases_)) {
      const Json* ours = find(one.name, "Tessera");
      const Json* peers = find(one.peer, peer_name_);
      const double figure = (ours != nullptr ? ours : peers)->at("ops_per_cpu_second");
      std::string line = fmt::format("{}: {:.0f} ops per CPU-second", one.name, figure);
      summary[one.name]["ops_per_cpu_second"] = figure;
      if (ours != nullptr && peers != nullptr) {
        const double ratio = figure / peers->at("ops_per_cpu_second").get<double>();
        summary[one.name]["over_valkey"] = ratio;
        line += fmt::format(", {:.2f} times {}", ratio, peer_name_);
      }
      if (!comparison_.json) say(line);
    }
    if (comparison_.json) print_figures("compare", {{"summary", summary}, {"rows", rows_}}, true);
  }

 private:
  void load(const Connect& connect) {
    Job job = comparison_.job;
    job.warmup_seconds = 0;
    job.seconds = 0.05;
    insist_correct(Run(job, connect).finish());
    written_ = true;
  }

  Job next_job(const Case& one, bool first) {
    Job job = one.job;
    job.load = false;
    if (!first) job.warmup_seconds = std::min(job.warmup_seconds, kLaterWarmupSeconds);
    written_ = job.reads < 1;
    return job;
  }

  Json make_row(const std::string& name, const std::string& store, const Result& result,
                const Roles& roles) const {
    insist_correct(result);
    const double resident = servers_resident_bytes(roles);
    Json row{{"case", name},
             {"store", store},
             {"ops_per_cpu_second", result.ops_per_cpu_second()},
             {"cpu_seconds", result.cpu_seconds},
             {"resident_bytes", resident},
             {"resident_ratio", resident / static_cast<double>(comparison_.job.live_bytes())}};
    row.update(describe(result));
    row.erase("series");
    return row;
  }

  void add(const Json& row) {
    rows_.push_back(row);
    if (comparison_.json) return;
    const auto at = [&](const std::string& path) { return row.value(Json::json_pointer(path), 0.0); };
    const bool ours = row.contains("used_bytes");
    const std::string round_trips = ours ? fmt::format("{:.2f}", at("/per_op/round_trips")) : "-";
    std::string cpu;
    for (const std::string role : {"clients", "servers", "keepers", "etcd"}) {
      cpu += fmt::format("{:6.2f}", at("/cpu_seconds/" + role) * 1e6 / at("/ops"));
    }
    say(fmt::format(
        "{:13}{:22}{:10.0f}{:10.0f}{:>26}{:9.0f}{:9.0f}{:11.0f}{:9.1f}{:8.3f}{:>8}{:7.0f}{:9.2f}x",
        row["case"].get<std::string>(), row["store"].get<std::string>(), at("/ops_per_second"),
        at("/ops_per_cpu_second"), cpu, at("/gets/p50_us"), at("/gets/p99_us"), at("/writes/p99_us"),
        at("/max_us") / 1000, at("/per_op/messages"), round_trips, at("/failed") + at("/unknown"),
        at("/resident_ratio")));
    if (!ours) return;
    say(fmt::format(
        "{:13}used {:.2f}x, folded {:.0f} MB, cleaned {:.0f} MB, {:.0f} failovers, {:.0f} clients cut, "
        "{:.0f}% cache hits",
        "", at("/used_ratio"), at("/folded_bytes") / 1e6, at("/cleaned_bytes") / 1e6, at("/failovers"),
        at("/clients_cut"), at("/per_op/cache_hits") * 100));
  }

  void add_echo(const Case& one, const std::string& name, Echo echo) {
    echo.reply_bytes = one.job.value_size;
    const Latency latency = time_echo(echo, from_seconds(one.job.seconds));
    const double ratio = find(one.name, "Tessera")->at("p50_us").get<double>() / latency.p50_us;
    rows_.push_back({{"case", one.name},
                     {"store", name},
                     {"p50_us", latency.p50_us},
                     {"p99_us", latency.p99_us},
                     {"tessera_over_echo", ratio}});
    if (comparison_.json) return;
    say(fmt::format("{:13}{:68}{:9.0f}{:9.0f}  Tessera's p50 is {:.2f} times this", one.name, name,
                    latency.p50_us, latency.p99_us, ratio));
  }

  const Json* find(const std::string& name, const std::string& store) const {
    const auto row =
        std::ranges::find_if(rows_, [&](const Json& r) { return r["case"] == name && r["store"] == store; });
    return row == rows_.end() ? nullptr : &*row;
  }

  const Comparison& comparison_;
  std::vector<Case> all_cases_, cases_;
  std::string peer_name_;
  bool written_ = false;
  std::vector<Json> rows_;
};

}  // namespace

std::vector<std::string> case_names() {
  std::vector<std::string> names{"all"};
  for (const Case& one : make_cases({})) names.push_back(one.name);
  return names;
}

void compare(const Comparison& comparison) {
  // Looked for first, so that its absence does not waste Tessera's run.
  const std::optional<ValkeyProgram> valkey =
      comparison.only == "tessera" ? std::nullopt : std::optional(find_valkey(comparison.valkey_path));
  Session session(comparison);
  for (const Size size : {Size::kUsual, Size::kGroup}) {
    if (!session.needs(size)) continue;
    if (comparison.only != "valkey") session.run_tessera(size);
    if (valkey) session.run_valkey(*valkey, size);
  }
  session.conclude();
}

}  // namespace tessera::bench
