#include "keeperd/commands.h"

#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <future>

#include "admin/admin.h"
#include "admin/same_cluster.h"
#include "admin/slow_servers.h"
#include "command/options.h"
#include "etcd/etcd_coordinator.h"
#include "keeperd/cluster_metrics.h"
#include "keeperd/etcd_gauge.h"
#include "keeperd/status_watch.h"
#include "keeperd/thread_host.h"
#include "metrics/endpoint.h"
#include "net/stop_signals.h"

namespace tessera::keeper {
namespace {

// A pause that lasts longer is waiting for something else than this keeper.
constexpr Duration kToEndPauses = 5s;

struct Options {
  std::string name;
  // The alerts need it, so set it in production. It is off because its port asks for no login. See
  // journal/switches.md.
  std::string metrics;
  uint32_t home_load_percent = KeeperSettings{}.home_load_percent;
};

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Answers /health and /metrics, on the endpoint's threads.
class Monitor {
 public:
  Monitor(net::Loop& loop, const Keeper& keeper, const EtcdGauge& etcd, ClientSettings settings,
          const std::string& address)
      : loop_(loop),
        keeper_(keeper),
        etcd_(etcd),
        status_(std::move(settings)),
        endpoint_(
            address, [this](metrics::Page& page) { collect(page); }, [this] { return find_problem(); }) {}

  const std::string& address() const { return endpoint_.address(); }

 private:
  // Empty if the keeper's loop is stuck.
  std::optional<Keeper::Health> health() {
    const auto answer = std::make_shared<std::promise<Keeper::Health>>();
    std::future<Keeper::Health> awaited = answer->get_future();
    loop_.post([answer, &keeper = keeper_] { answer->set_value(keeper.health()); });
    if (awaited.wait_for(700ms) != std::future_status::ready) return std::nullopt;
    return awaited.get();
  }

  std::optional<std::string> find_problem() {
    const std::optional<Keeper::Health> now = health();
    if (!now) return "the keeper's loop does not answer";
    return now->problem;
  }

  void collect(metrics::Page& page) {
    const Keeper::Health now = health().value_or(Keeper::Health{.problem = "stuck"});
    page.gauge("tessera_keeper_in_touch", "Whether this keeper finds its cluster in etcd.",
               now.in_touch ? 1 : 0);
    page.gauge("tessera_keeper_shards", "The shards that this keeper works on.", now.shards);
    page.gauge("tessera_keeper_healthy", "Whether this keeper could carry out a failover now.",
               now.problem ? 0 : 1);
    page.gauge("tessera_keeper_clock_error_seconds", "How far its clock is ahead of the cluster's time.",
               std::chrono::duration<double>(now.clock_error).count());
    page.gauge("tessera_keeper_info", "Its release.", 1, {{"release", TESSERA_VERSION}});
    etcd_.add_to(page);
    const auto cluster_health = keeper_.board().read();
    if (const auto status = cluster_health ? status_.read() : nullptr)
      add_cluster_metrics(page, *status, *cluster_health);
  }

  net::Loop& loop_;
  const Keeper& keeper_;
  const EtcdGauge& etcd_;
  StatusWatch status_;
  metrics::Endpoint endpoint_;
};

// Sets `mixed` if the file's servers turn out to belong to another cluster than the one that the keeper
// follows. etcd may have gone back to an earlier one since. A keeper may start before its cluster exists, and
// with a file whose servers have all left, so it does not wait for this.
Task<> watch_for_a_mixed_file(Env& env, const HealthBoard& board, ClientSettings settings, bool& mixed) {
  for (;; co_await sleep_for(env, 2s)) {
    const auto health = board.read();
    if (!health) continue;
    const Kinship kinship = co_await compare_with_servers(env, settings, health->spec);
    mixed = mixed || kinship == Kinship::kOtherCluster;
    if (kinship != Kinship::kUnknown) co_return;
  }
}

Task<bool> find_a_mixed_file(Env& env, ClientSettings settings, Spec spec, bool& mixed) {
  const bool found =
      co_await compare_with_servers(env, std::move(settings), std::move(spec)) == Kinship::kOtherCluster;
  mixed = mixed || found;
  co_return found;
}

Task<bool> rest(Env& env) {
  co_await sleep_for(env, 5ms);
  co_return true;
}

void serve_until_signalled(net::Loop& loop, EtcdCoordinator& coordinator, int signals, const Config& config,
                           const Options& options) {
  ThreadHost host(coordinator.session());
  bool mixed = false;
  Keeper keeper(loop, coordinator, host,
                {options.name, config.client.secret, TESSERA_VERSION, config.client.reread_servers,
                 options.home_load_percent,
                 [&](Spec spec) { return find_a_mixed_file(loop, config.client, std::move(spec), mixed); }});
  const auto slow_servers = host.spawn([&](Env& env, Coordinator& its_coordinator) {
    return watch_for_slow_servers(env, its_coordinator, host, keeper.board(), config.client);
  });
  std::optional<EtcdGauge> etcd_gauge;
  std::optional<Monitor> monitor;
  if (!options.metrics.empty()) {
    try {
      monitor.emplace(loop, keeper, etcd_gauge.emplace(loop, coordinator.session()), config.client,
                      options.metrics);
    } catch (const std::runtime_error& problem) {
      cli::fail(cli::kBadInput, std::string("--metrics: ") + problem.what());
    }
    host.log(Severity::kInfo, "serving /metrics and /health on " + monitor->address());
  }
  // Ready without a cluster too: keepers are started before `tessera create`, and while etcd is down.
  sd_notify(0, "READY=1");

  bool signalled = false;
  auto watch = loop.watch(signals, [&] { signalled = true; });
  Scope checks;
  checks.spawn(watch_for_a_mixed_file(loop, keeper.board(), config.client, mixed));
  while (!signalled && !mixed) loop.turn();
  watch = {};  // The signal stays pending, and would keep the loop awake.
  sd_notify(0, "STOPPING=1");
  host.log(Severity::kInfo, "stopping");
  for (const Time limit = loop.now() + kToEndPauses; !keeper.wind_down() && loop.now() < limit;)
    loop.run(rest(loop));

  // A request in progress needs the loop, so it turns while the endpoint stops.
  bool stopped = false;
  const std::jthread stopper([&] {
    monitor.reset();
    loop.post([&] { stopped = true; });
  });
  while (!stopped) loop.turn();
  if (mixed) cli::fail(cli::kBadInput, describe(Kinship::kOtherCluster));
}

void run(const Options& options) {
  const Config config = require_config_with_etcd();
  const int signals = net::catch_stop_signals();
  net::Loop loop;
  loop.follow_names();
  EtcdCoordinator coordinator(loop, config);
  serve_until_signalled(loop, coordinator, signals, config, options);
  loop.run(coordinator.withdraw());
}

}  // namespace

Config require_config() {
  std::string error;
  std::optional<Config> config = load_config("", error);
  if (!config) cli::fail(cli::kBadInput, error);
  return std::move(*config);
}

Config require_config_with_etcd() {
  Config config = require_config();
  if (config.etcd.empty()) {
    cli::fail(cli::kBadInput, "this command needs etcd = [\"host:port\"] in the configuration file");
  }
  return config;
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>(Options{.name = host_name()});
  CLI::App& command =
      cli::add_cluster_command(app, "Administration", "keeper", "Run a keeper in the foreground");
  command.add_option("--name", options->name, "Its name in status and logs (default: the host's)")
      ->check([](const std::string& name) {
        const auto plain = [](unsigned char c) {
          return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
        };
        const bool fit = !name.empty() && name.size() <= 64 && std::ranges::all_of(name, plain);
        return fit ? "" : "use 1 to 64 letters, digits, '-', '_' and '.'";
      });
  command.add_option("--metrics", options->metrics, "Serve /metrics and /health there")
      ->type_name("HOST:PORT");
  command
      .add_option("--home-load-percent", options->home_load_percent,
                  "Raise `homes` when one's threads are busier than this, or its link is full; 0 never does")
      ->check(CLI::Range(0, 100).description(""))
      ->capture_default_str();
  const auto keep_homes = [options](uint32_t writers) {
    if (writers == 0) options->home_load_percent = 0;
  };
  command.add_option_function<uint32_t>("--writers-per-home", keep_homes)->group("");
  command.callback([options] { run(*options); });
}

}  // namespace tessera::keeper
