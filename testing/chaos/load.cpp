#include "chaos/load.h"

#include <csignal>
#include <iostream>

#include "chaos/trades.h"

namespace tessera::chaos {
namespace {

namespace fs = std::filesystem;

// Two entries of a history file, a little over their usual size.
constexpr uint64_t kBytesPerOperation = 200;
constexpr uint32_t kKeysPerSweeper = 100'000;
constexpr uint32_t kMaxSweepers = 4;

uint64_t size_so_far(const fs::path& file) {
  std::error_code not_yet;
  const uint64_t size = fs::file_size(file, not_yet);
  return not_yet ? 0 : size;
}

}  // namespace

Load::Load(const rig::Cluster& cluster, KeySpace keys, uint64_t seed, Kind kind)
    : cluster_(cluster), keys_(std::move(keys)), seed_(seed), kind_(kind) {}

Load::Client Load::launch(rig::Arguments flags) {
  using std::to_string;
  const std::string client = to_string(++launched_);
  const fs::path history = dir() / (client + ".history");
  flags.insert(
      flags.begin(),
      {"chaos", "record", "--one-machine", "--history=" + history.string(), "--client=" + client,
       "--seed=" + to_string(seed_), "--prefix=" + keys_.prefix, "--keys=" + to_string(keys_.cold_keys),
       "--hot-keys=" + to_string(keys_.hot_keys), "--mixed-keys=" + to_string(keys_.mixed_keys),
       "--value-size=" + to_string(keys_.value_bytes)});
  if (kind_ == Kind::kTrades) flags.emplace_back("--trades");
  Client started{.history = history};
  started.process = std::make_unique<rig::Process>(cluster_.command(flags));
  return started;
}

void Load::finish(Client& client) {
  // Every request has a deadline, so a client that outlasts several is stuck.
  uint64_t size = size_so_far(client.history);
  while (!rig::eventually([&] { return !client.process->running(); })) {
    if (const uint64_t now = size_so_far(client.history); std::exchange(size, now) == now) {
      throw std::runtime_error("a client never finished: " + client.process->err());
    }
  }
  const rig::Ran ran = client.process->wait();
  if (ran.code != 0)
    throw std::runtime_error("a client ended with code " + std::to_string(ran.code) + ": " + ran.err);
  std::cerr << ran.err;
}

void Load::sweep(tessera_op op) {
  if (kind_ == Kind::kTrades) return;
  const std::string verb = op == TESSERA_GET ? "get" : op == TESSERA_PUT ? "put" : "del";
  const uint32_t parts = std::min(keys_.size() / kKeysPerSweeper + 1, kMaxSweepers);
  std::vector<Client> sweepers;
  last_sweep_.clear();
  for (uint32_t part = 0; part < parts; ++part) {
    sweepers.push_back(
        launch({"--sweep=" + verb, "--part=" + std::to_string(part), "--parts=" + std::to_string(parts)}));
    last_sweep_.push_back(sweepers.back().history);
  }
  for (Client& sweeper : sweepers) finish(sweeper);
}

std::vector<pid_t> Load::start(size_t clients, uint32_t rate_each) {
  std::vector<pid_t> started;
  while (started.size() < clients) {
    Client client = launch({"--rate=" + std::to_string(rate_each), "--seconds=86400"});
    started.push_back(client.process->pid());
    running_.emplace(started.back(), std::move(client));
  }
  advance(10, started);
  return started;
}

std::vector<pid_t> Load::clients() const {
  std::vector<pid_t> pids;
  pids.reserve(running_.size());
  for (const auto& [pid, client] : running_) pids.push_back(pid);
  return pids;
}

void Load::kill(pid_t client) {
  if (!running_.at(client).process->running()) finish(running_.at(client));
  running_.erase(client);
}

void Load::signal(pid_t client, int number) const { running_.at(client).process->signal(number); }

void Load::advance(uint64_t operations, std::vector<pid_t> pids) const {
  if (pids.empty()) pids = clients();
  std::map<pid_t, uint64_t> goals;
  for (const pid_t pid : pids)
    goals[pid] = size_so_far(running_.at(pid).history) + operations * kBytesPerOperation;
  for (const pid_t pid : pids) {
    const Client& client = running_.at(pid);
    const auto arrived = [&] { return size_so_far(client.history) >= goals.at(pid); };
    if (!rig::eventually([&] { return arrived() || !client.process->running(); }) || !arrived()) {
      throw std::runtime_error("a client " +
                               std::string(client.process->running() ? "is stuck: " : "ended: ") +
                               client.process->err());
    }
  }
}

void Load::stop() {
  for (const auto& [pid, client] : running_) client.process->signal(SIGTERM);
  for (auto& [pid, client] : running_) finish(client);
  running_.clear();
}

Findings Load::verify() {
  stop();
  sweep(TESSERA_GET);
  const std::vector<fs::path> files{fs::directory_iterator(dir()), fs::directory_iterator()};
  return kind_ == Kind::kTrades ? examine_trades(cluster_.config(), keys_, files) : examine(files);
}

void Load::forget_last_sweep() {
  for (const fs::path& file : std::exchange(last_sweep_, {})) fs::remove(file);
}

}  // namespace tessera::chaos
