#include "chaos/testbed.h"

#include <fmt/format.h>

#include <algorithm>

namespace tessera::chaos {
namespace {

using nlohmann::json;

std::vector<std::string> numbered(const char* kind, uint32_t count) {
  std::vector<std::string> names;
  while (names.size() < count) names.push_back(fmt::format("{}-{}", kind, names.size()));
  return names;
}

}  // namespace

Testbed::Testbed(const std::string& program, const Shape& shape)
    : servers_(numbered("memd", shape.servers)),
      keepers_(numbered("keeper", shape.keepers)),
      cluster_(program, [&](const rig::Cluster& cluster) { return add_relays(shape, cluster); }) {}

rig::Arguments Testbed::add_relays(const Shape& shape, const rig::Cluster& cluster) {
  rig::Arguments flags = shape.more_flags;
  flags.insert(flags.end(),
               {fmt::format("--servers={}", shape.servers), fmt::format("--code={}+{}", shape.k, shape.m),
                fmt::format("--keepers={}", shape.keepers), "--memory=" + shape.memory});
  std::vector<std::string> nodes = servers_;
  nodes.emplace_back("etcd");
  for (const std::string& node : nodes) {
    const std::string relay = network_.add_relay(node, [&cluster, node] { return cluster.address(node); });
    flags.insert(flags.end(), {"--relay", node, relay});
  }
  return flags;
}

std::set<pid_t> Testbed::keeper_pids() const {
  std::set<pid_t> pids;
  for (const std::string& keeper : keepers_) pids.insert(cluster_.pid(keeper));
  return pids;
}

std::string Testbed::server_at(const std::string& address) const {
  for (const auto& [node, relay] : network_.relays()) {
    if (relay == address) return node;
  }
  throw std::runtime_error("no server is at '" + address + "'");
}

Roles Testbed::roles() const {
  const json shards = cluster_.status().at("shards");
  const json& first = shards.at(0);
  const std::string keeper = first.at("keeper");  // Its name, then '#' and its run.
  Roles roles{.home = server_at(first.at("home")),
              .keeper = keeper.substr(0, keeper.find('#')),
              .block_holders = servers_};
  for (const json& standby : first.at("standbys")) roles.standbys.push_back(server_at(standby));
  for (const json& shard : shards) {
    std::erase(roles.block_holders, server_at(shard.at("home")));
    for (const json& standby : shard.at("standbys")) std::erase(roles.block_holders, server_at(standby));
  }
  return roles;
}

void Testbed::wait_until_dropped(const std::string& server) const {
  const std::string address = network_.relays().at(server);
  cluster_.wait_for([&](const json& status) {
    const auto is_it = [&](const json& other) { return other == address; };
    const auto counts_on_it = [&](const json& shard) {
      return is_it(shard.at("home")) || std::ranges::any_of(shard.at("standbys"), is_it);
    };
    return status.at("serving") == true && std::ranges::none_of(status.at("shards"), counts_on_it);
  });
}

void Testbed::wait_until_healed() const {
  cluster_.wait_for([](const json& status) {
    return status.at("serving") == true && status.at("whole") == true &&
           std::ranges::all_of(status.at("servers"),
                               [](const json& server) { return server.at("joined") == true; });
  });
}

void Testbed::wait_until_folded() const {
  // An older report may be from before the last write.
  const int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  cluster_.wait_for([&](const json& status) {
    return status.at("serving") == true && status.at("written_at_ms") > now_ms && status.at("log_bytes") == 0;
  });
}

}  // namespace tessera::chaos
