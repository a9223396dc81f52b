#include "bench/valkey_cluster.h"

#include <fmt/format.h>

#include <fstream>
#include <regex>

#include "bench/resp.h"
#include "bench/socket.h"
#include "bench/valkey_driver.h"

namespace tessera::bench {
namespace {

constexpr Nanos kPatience = 60 * kSecond;

struct Node {
  uint16_t port;
  uint16_t bus_port;

  std::string ask(std::initializer_list<Bytes> words) const {
    const Descriptor socket = connect_to(port);
    std::string command;
    append_command(command, words);
    send_some(socket, command, 0);
    std::string input(64 * kKiB, '\0');
    for (size_t filled = 0;;) {
      filled += receive_some(socket, MutableBytes(input).subspan(filled), 0);
      Bytes unparsed(input.data(), filled);
      if (const std::optional<Reply> reply = take_reply(unparsed)) {
        if (reply->kind == Reply::Kind::kError) throw Failure("Valkey answered " + std::string(reply->text));
        return std::string(reply->text);
      }
    }
  }

  bool says(std::initializer_list<Bytes> words, Bytes part) const {
    try {
      return ask(words).find(part) != std::string::npos;
    } catch (const std::runtime_error&) {
      return false;
    }
  }
};

std::vector<Node> pick_ports(uint32_t primaries) {
  std::vector<Descriptor> held;  // Until all are picked, so that none is picked twice.
  const auto pick = [&] { return port_of(held.emplace_back(listen_on_free_port())); };
  std::vector<Node> nodes(size_t{2} * primaries);
  for (Node& node : nodes) node = {pick(), pick()};
  return nodes;
}

}  // namespace

ValkeyProgram find_valkey(const std::string& hint) {
  std::vector<std::string> paths{"valkey-server", "redis-server"};
  if (std::filesystem::is_directory(hint)) {
    for (std::string& path : paths) path = std::filesystem::path(hint) / path;
  } else if (!hint.empty()) {
    paths = {hint};
  }
  for (const std::string& path : paths) {
    const std::string banner = rig::run({path, "--version"}).out;
    std::smatch match;
    if (std::regex_search(banner, match, std::regex(R"((\w+) server v=(\S+))"))) {
      return {path, match.format("$1 $2")};
    }
  }
  throw Failure(fmt::format("cannot run {}: install one, or name it with --valkey", fmt::join(paths, " or ")),
                kExitUsage);
}

ValkeyCluster::ValkeyCluster(const ValkeyProgram& program, uint32_t primaries) {
  const std::vector<Node> nodes = pick_ports(primaries);
  for (const Node& node : nodes) {
    const std::filesystem::path folder = directory_.path() / std::to_string(node.port);
    std::filesystem::create_directory(folder);
    std::ofstream(folder / "server.conf") << fmt::format(
        "bind 127.0.0.1\nport {}\ncluster-port {}\ncluster-enabled yes\ndir \"{}\"\nlogfile log\nsave \"\"\n"
        "appendonly no\nrepl-diskless-sync-delay 0\nclient-output-buffer-limit replica 0 0 0\n",
        node.port, node.bus_port, folder.string());
    servers_.start_program({program.path, folder / "server.conf"});
  }
  const auto await = [&](const Node& node, std::initializer_list<Bytes> words, Bytes part) {
    wait_for("Valkey to form a cluster", kPatience,
             [&] { return servers_.check() && node.says(words, part); });
  };
  for (const Node& node : nodes) await(node, {"PING"}, "PONG");
  for (uint32_t i = 0; i < primaries; ++i) {
    const uint32_t share = kValkeySlots / primaries;
    nodes[i].ask(
        {"CLUSTER", "ADDSLOTSRANGE", std::to_string(i * share), std::to_string(((i + 1) * share) - 1)});
    nodes[i].ask({"CLUSTER", "SET-CONFIG-EPOCH", std::to_string(i + 1)});
    primary_ports_.push_back(nodes[i].port);
  }
  for (const Node& node : nodes) {
    for (const Node& other : nodes) {
      if (&other <= &node) continue;
      node.ask({"CLUSTER", "MEET", "127.0.0.1", std::to_string(other.port), std::to_string(other.bus_port)});
    }
  }
  for (uint32_t i = 0; i < primaries; ++i) {
    await(nodes[primaries + i], {"CLUSTER", "REPLICATE", nodes[i].ask({"CLUSTER", "MYID"})}, "OK");
  }
  for (uint32_t i = 0; i < primaries; ++i) await(nodes[i], {"INFO", "replication"}, "state=online");
  for (const Node& node : nodes) await(node, {"CLUSTER", "INFO"}, "cluster_state:ok");
}

Connect ValkeyCluster::driver(bool durable) const { return valkey_driver(primary_ports_, durable); }

}  // namespace tessera::bench
