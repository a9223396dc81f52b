#include "keeper/commands.h"

#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "command/options.h"
#include "keeper/cluster_metrics.h"
#include "keeper/etcd_coordinator.h"
#include "keeper/thread_host.h"
#include "metrics/endpoint.h"
#include "net/descriptor.h"

namespace tessera::keeper {
namespace {

struct Options {
  std::string name;
  std::string metrics;
  uint32_t writers_per_home = KeeperSettings{}.writers_per_home;
};

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Readable after SIGTERM or SIGINT. Call it before any thread starts, so that all inherit the mask.
net::Descriptor stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return net::Descriptor(net::or_throw(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
}

// Answers /health and /metrics, on the endpoint's threads.
class Monitor {
 public:
  Monitor(net::Loop& loop, const Keeper& keeper, ClientSettings settings, const std::string& address)
      : loop_(loop),
        keeper_(keeper),
        settings_(std::move(settings)),
        endpoint_(
            address, [this](metrics::Page& page) { collect(page); }, [this] { return find_problem(); }) {}

  const std::string& address() const { return endpoint_.address(); }

 private:
  // Empty if the keeper's loop is stuck.
  std::optional<Keeper::Health> health() {
    const auto answer = std::make_shared<std::promise<Keeper::Health>>();
    std::future<Keeper::Health> awaited = answer->get_future();
    loop_.post([answer, &keeper = keeper_] { answer->set_value(keeper.health()); });
    if (awaited.wait_for(2s) != std::future_status::ready) return std::nullopt;
    return awaited.get();
  }

  std::optional<std::string> find_problem() {
    const std::optional<Keeper::Health> now = health();
    if (!now) return "the keeper's loop does not answer";
    if (!now->in_touch) return "etcd does not answer, or holds no cluster, or needs `tessera recover-etcd`";
    return std::nullopt;
  }

  void collect(metrics::Page& page) {
    const Keeper::Health now = health().value_or(Keeper::Health{});
    page.gauge("tessera_keeper_in_touch", "Whether this keeper finds its cluster in etcd.",
               now.in_touch ? 1 : 0);
    page.gauge("tessera_keeper_shards", "The shards that this keeper works on.", now.shards);
    // On a loop of its own, so that scrapes never delay the keeper's probes.
    net::Loop loop;
    const ClusterStatus status = loop.run(inspect(loop, settings_));
    add_cluster_metrics(page, status, loop.wall_ms());
  }

  net::Loop& loop_;
  const Keeper& keeper_;
  ClientSettings settings_;
  metrics::Endpoint endpoint_;
};

void serve_until_signalled(net::Loop& loop, Coordinator& coordinator, int signals, const Config& config,
                           const Options& options) {
  ThreadHost host(config);
  const Keeper keeper(loop, coordinator, host,
                      {options.name, config.client.secret, options.writers_per_home});
  std::optional<Monitor> monitor;
  if (!options.metrics.empty()) {
    try {
      monitor.emplace(loop, keeper, config.client, options.metrics);
    } catch (const std::runtime_error& problem) {
      cli::fail(cli::kBadInput, std::string("--metrics: ") + problem.what());
    }
    host.log(Severity::kInfo, "serving /metrics and /health on " + monitor->address());
  }
  // Ready without a cluster too: keepers are started before `tessera create`, and while etcd is down.
  sd_notify(0, "READY=1");

  bool signalled = false;
  const auto watch = loop.watch(signals, [&] { signalled = true; });
  while (!signalled) loop.turn();
  sd_notify(0, "STOPPING=1");
  host.log(Severity::kInfo, "stopping");

  // A request in progress needs the loop, so it turns while the endpoint stops.
  bool stopped = false;
  const std::jthread stopper([&] {
    monitor.reset();
    loop.post([&] { stopped = true; });
  });
  while (!stopped) loop.turn();
}

void run(const Options& options) {
  const Config config = require_config_with_etcd();
  const net::Descriptor signals = stop_signals();
  net::Loop loop;
  EtcdCoordinator coordinator(loop, config);
  serve_until_signalled(loop, coordinator, signals.get(), config, options);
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
      .add_option("--writers-per-home", options->writers_per_home,
                  "Raise `homes` when more clients than this write for each home; 0 never does")
      ->capture_default_str();
  command.callback([options] { run(*options); });
}

}  // namespace tessera::keeper
