#include "chaos/nemesis.h"

#include <fmt/chrono.h>

#include <csignal>
#include <ostream>

#include "net/stop_signals.h"

namespace tessera::chaos {
namespace {

using namespace std::chrono_literals;

// The promise of 10 s starts when a fault ends, if the fault itself keeps a client from the cluster. With
// these, the fault and the recovery fit in 10 s together.
constexpr uint64_t kMaxGapMs = 400;
constexpr uint64_t kMaxHoldMs = 2000;
// Longer than the promise, so that a cluster which only waits for the fault to end fails.
constexpr auto kLongHold = 11s;

void pause_for(std::chrono::milliseconds length) {
  const auto end = std::chrono::steady_clock::now() + length;
  while (!net::stop_requested() && std::chrono::steady_clock::now() < end) std::this_thread::sleep_for(5ms);
}

std::set<pid_t> with_clients(std::set<pid_t> pids, const Load& load) {
  for (const pid_t client : load.clients()) pids.insert(client);
  return pids;
}

}  // namespace

Nemesis::Nemesis(Testbed& testbed, uint32_t m, uint32_t client_rate, uint64_t seed, std::ostream& log)
    : testbed_(testbed), m_(m), client_rate_(client_rate), random_(seed), log_(log) {}

void Nemesis::run_episode(Load& load) {
  const Roles roles = testbed_.roles();
  std::vector<std::function<void()>> blows;
  for (uint32_t i = 0; i < m_; ++i) {
    if (random_.below(8) != 0) blows.emplace_back([&] { hit_server(roles, load); });
  }
  if (random_.below(3) == 0) blows.emplace_back([&] { hit_keeper(roles); });
  if (random_.below(8) == 0) blows.emplace_back([&] { hit_etcd(); });
  if (random_.below(2) == 0) blows.emplace_back([&] { hit_client(load); });
  if (random_.below(5) == 0) blows.emplace_back([&] { slow_network(load); });

  hit_.clear();
  stalls_ = false;
  while (!blows.empty()) {
    std::swap(blows[random_.below(blows.size())], blows.back());
    blows.back()();
    blows.pop_back();
    if (random_.below(2) == 0) pause_for(random_.below(kMaxGapMs) * 1ms);
  }
  const bool hold_long = random_.below(12) == 0 && !stalls_;
  pause_for(hold_long ? kLongHold : std::chrono::milliseconds(random_.below(kMaxHoldMs)));

  log_ << fmt::format("{:%T} undo\n", fmt::gmtime(std::chrono::system_clock::now())) << std::flush;
  testbed_.network().heal();
  for (const auto& undo : std::exchange(undo_, {})) undo();
  load.advance(200);
  testbed_.wait_until_healed();
  count_failovers();
}

void Nemesis::hit_server(const Roles& roles, const Load& load) {
  std::string server;
  while (server.empty() || !hit_.insert(server).second) {
    const uint64_t role = random_.below(4);
    server = role < 2 ? roles.home : pick(role == 2 ? roles.standbys : testbed_.servers());
  }
  switch (random_.below(7)) {
    case 0:
    case 1:
      return kill(server);
    case 2:
      note("restart " + server + " empty");
      return testbed_.cluster().restart(server);
    case 3:
      return freeze(server);
    case 4:
      return cut(server + " from the keepers", {server}, testbed_.keeper_pids());
    case 5: {
      const std::string keeper = pick(testbed_.keepers());
      return cut(server + " from " + keeper, {server}, {testbed_.cluster().pid(keeper)});
    }
    default:
      return cut(server + " from everyone", {server}, with_clients(testbed_.keeper_pids(), load));
  }
}

void Nemesis::hit_keeper(const Roles& roles) {
  const std::string keeper = random_.below(2) == 0 ? roles.keeper : pick(testbed_.keepers());
  const uint64_t kind = random_.below(6);
  if (kind == 0 || testbed_.keepers().size() == 1) {
    stalls_ = true;
    for (const std::string& each : testbed_.keepers()) kill(each);
  } else if (kind == 1) {
    cut(keeper + " from etcd", {"etcd"}, {testbed_.cluster().pid(keeper)});
  } else {
    kind < 4 ? kill(keeper) : freeze(keeper);
  }
}

void Nemesis::hit_etcd() {
  stalls_ = true;
  random_.below(2) == 0 ? kill("etcd") : freeze("etcd");
}

void Nemesis::hit_client(Load& load) {
  const pid_t client = pick(load.clients());
  const uint64_t kind = random_.below(3);
  if (kind == 0) {
    note("kill a client");
    load.kill(client);
    undo_.emplace_back([this, &load] { load.start(1, client_rate_); });
    return;
  }
  stalls_ = true;
  if (kind == 1) {
    note("freeze a client");
    load.signal(client, SIGSTOP);
    undo_.insert(undo_.begin(), [&load, client] { load.signal(client, SIGCONT); });
    return;
  }
  std::set<std::string> servers;
  for (const std::string& server : testbed_.servers()) {
    if (random_.below(2) == 0) servers.insert(server);
  }
  cut(fmt::format("a client from {} servers", servers.size()), servers, {client});
}

void Nemesis::slow_network(const Load& load) {
  const std::chrono::milliseconds delay(1 + random_.below(20));
  note(fmt::format("delay all servers by {}", delay));
  testbed_.network().add({.nodes = {testbed_.servers().begin(), testbed_.servers().end()},
                          .peers = with_clients(testbed_.keeper_pids(), load),
                          .delay = delay});
}

void Nemesis::kill(const std::string& node) {
  note("kill " + node);
  testbed_.cluster().kill(node);
  undo_.emplace_back([this, node] { testbed_.cluster().start(node); });
}

void Nemesis::freeze(const std::string& node) {
  note("freeze " + node);
  testbed_.cluster().stop(node);
  // Before anything is started, which may need this node.
  undo_.insert(undo_.begin(), [this, node] { testbed_.cluster().cont(node); });
}

void Nemesis::cut(const std::string& what, std::set<std::string> nodes, std::set<pid_t> peers) {
  constexpr std::array kWays{" (requests only)", " (replies only)", ""};
  const uint64_t way = std::min<uint64_t>(random_.below(4), 2);
  note("cut " + what + kWays.at(way));
  testbed_.network().add({std::move(nodes), std::move(peers), static_cast<Way>(way)});
}

void Nemesis::note(const std::string& fault) {
  ++faults_;
  log_ << fmt::format("{:%T} {}\n", fmt::gmtime(std::chrono::system_clock::now()), fault) << std::flush;
}

void Nemesis::count_failovers() {
  const nlohmann::json status = testbed_.cluster().status();
  for (const nlohmann::json& shard : status.at("shards")) {
    const uint64_t now = shard.at("failovers");
    const uint64_t before = std::exchange(reported_failovers_[shard.at("shard")], now);
    failovers_ += now >= before ? now - before : now;  // A new keeper counts from zero.
  }
}

}  // namespace tessera::chaos
