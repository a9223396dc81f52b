#include "gateway/commands.h"

#include <arpa/inet.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "command/options.h"
#include "gateway/server.h"
#include "metrics/endpoint.h"
#include "net/service.h"

namespace tessera::gateway {
namespace {

struct Flags {
  Settings settings;
  std::string bind = "127.0.0.1";
  uint16_t port = 6379;
  unsigned threads = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U);
  std::string password_file;
  std::string metrics;
};

// Only numeric addresses are taken, so that what was checked is what is bound.
bool is_loopback(const std::string& host) {
  in_addr v4{};
  in6_addr v6{};
  if (::inet_pton(AF_INET, host.c_str(), &v4) == 1)
    return ntohl(v4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  if (::inet_pton(AF_INET6, host.c_str(), &v6) == 1) return IN6_IS_ADDR_LOOPBACK(&v6);
  throw std::runtime_error("--bind takes an IPv4 or IPv6 address");
}

std::string join_address(const std::string& host, uint16_t port) {
  return (host.find(':') == std::string::npos ? host : "[" + host + "]") + ":" + std::to_string(port);
}

Settings settings_from(const Flags& flags) {
  Settings settings = flags.settings;
  settings.address = join_address(flags.bind, flags.port);
  if (!flags.password_file.empty()) settings.password = net::read_own_secret(flags.password_file);
  if (!is_loopback(flags.bind) && settings.password.empty()) {
    throw std::runtime_error("listening on " + flags.bind +
                             " needs --password-file, because it is not loopback");
  }
  return settings;
}

std::vector<Client> open_clients(unsigned count) {
  std::vector<Client> clients(count);
  for (const Client& client : clients) {
    if (!client.is_open()) cli::fail(cli::exit_code(client.open_status()), client.last_error());
  }
  return clients;
}

// Threads that start later inherit the mask.
net::Descriptor divert_stop_signals() {
  sigset_t signals{};
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return net::Descriptor(net::or_throw(::signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
}

void serve(const Flags& flags) {
  Settings settings = settings_from(flags);
  const net::Descriptor signals = divert_stop_signals();
  net::Loop loop;
  const Server server(loop, std::move(settings), open_clients(flags.threads));
  std::optional<metrics::Endpoint> endpoint;
  if (!flags.metrics.empty()) {
    endpoint.emplace(
        flags.metrics, [&](metrics::Page& page) { server.collect(page); }, [&] { return server.problem(); });
    std::cout << "metrics on " << endpoint->address() << '\n';
  }
  std::cout << "listening on " << join_address(flags.bind, server.port()) << '\n' << std::flush;
  ::sd_notify(0, "READY=1");

  bool stopping = false;
  const auto watch = loop.watch(signals.get(), [&] { stopping = true; });
  while (!stopping) loop.turn();
  ::sd_notify(0, "STOPPING=1");
}

}  // namespace

void add_commands(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = *app.add_subcommand("gateway", "Serve the Redis protocol, in the foreground");
  cli::add_config_option(command);
  command.option_defaults()->always_capture_default();
  command.add_option("--port", flags->port, "0 picks a free one");
  command.add_option("--bind", flags->bind, "The address to listen on. Any but loopback needs a password");
  command.add_option("--password-file", flags->password_file, "A file that holds the password for AUTH");
  command.add_option("--metrics", flags->metrics, "HOST:PORT on which to serve /metrics and /health");
  command.add_option("--threads", flags->threads, "Each has its own client")->check(CLI::Range(1, 64));
  command.add_option("--timeout-ms", flags->settings.timeout_ms, "How long a command waits for the store")
      ->check(CLI::Range(10, 60'000));
  command.add_option("--max-connections", flags->settings.max_connections, "Further ones are refused")
      ->check(CLI::Range(1, 1'000'000));
  command
      .add_option("--buffer-memory", flags->settings.buffer_bytes, "Past this, connections are slowed down")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(16 * kMiB, kGiB * kKiB).description("at least 16MiB"))
      ->default_str("1GiB");
  command.add_flag("--unordered", flags->settings.unordered,
                   "Let pipelined commands on different keys take effect in any order, which is faster");
  command.callback([flags] {
    try {
      serve(*flags);
    } catch (const CLI::Error&) {
      throw;
    } catch (const std::runtime_error& problem) {
      cli::fail(cli::kBadInput, problem.what());
    }
  });
}

}  // namespace tessera::gateway
