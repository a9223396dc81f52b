// `tessera check-secret`, which stands between the two steps of a change of secret.
#include <fmt/format.h>

#include <thread>

#include "cli/admin.h"
#include "cli/commands.h"
#include "command/options.h"
#include "keeperd/commands.h"

namespace tessera::cli {
namespace {

// Every process reads its files, and a keeper seals etcd again, within about a second.
constexpr Duration kPatience = 10s;

// Returns what would stop working if the next secret were the only one.
std::vector<std::string> not_ready(const Config& config, const std::string& next) {
  std::vector<std::string> names;
  for (const ServerStatus& server : Admin(config).status().servers) {
    if (!server.reachable) names.push_back(server.address + " (no answer)");
    if (!server.knows_secret) names.push_back(server.address);
  }

  // Each keeper seals its own entry, so this covers the keepers too.
  Config afterwards = config;
  afterwards.client.secret = next;
  net::Loop loop;
  keeper::EtcdCoordinator etcd(loop, config);
  const auto now = loop.run(etcd.list(""));
  if (!now) fail(kUnavailable, etcd.last_error());
  const auto then = loop.run(keeper::EtcdCoordinator(loop, afterwards).list(""));
  if (!then) names.emplace_back("the spec in etcd (is a keeper running?)");
  for (const Coordinator::Entry& entry : *now) {
    if (then && std::ranges::count(*then, entry.key, &Coordinator::Entry::key) == 0)
      names.push_back(entry.key + " in etcd");
  }
  return names;
}

void check_secret() {
  const Config config = keeper::require_config_with_etcd();
  const Secret::Values values = config.client.secret.values();
  if (values.size() < 2)
    fail(kBadInput,
         "there is no next secret: write one of at least 16 bytes to " + config.secret_file + ".next");
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  for (auto names = not_ready(config, values.back()); !names.empty();
       names = not_ready(config, values.back())) {
    if (std::chrono::steady_clock::now() > deadline)
      fail(1, fmt::format("these lack the next secret: {}", fmt::join(names, ", ")));
    std::this_thread::sleep_for(250ms);
  }
  std::cout << "Every server, every keeper and etcd have the next secret. Clients and gateways cannot be "
               "checked.\n";
}

}  // namespace

void add_secret_command(CLI::App& app) {
  add_cluster_command(app, "Administration", "check-secret",
                      "Check that the cluster is ready for the next secret")
      .callback(check_secret);
}

}  // namespace tessera::cli
