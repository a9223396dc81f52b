#include "memserver/server.h"

#include <algorithm>

namespace tessera::memserver {

Server::Server(Env& env, MutableBytes region, Secret secret, std::function<wire::Load()> describe)
    : env_(env),
      region_(region),
      secret_(std::move(secret)),
      describe_(std::move(describe)),
      machine_(env.machine_id()),
      incarnation_(std::max<uint64_t>(env.random(), 1)) {}

Workspace& Server::add_workspace(size_t turn_bytes) {
  const std::scoped_lock lock(mutex_);
  return workspaces_.emplace_back(turn_bytes);
}

uint64_t Server::enrol(std::shared_ptr<Gate> gate) {
  const std::scoped_lock lock(mutex_);
  gates_.emplace(++last_connection_, std::move(gate));
  return last_connection_;
}

void Server::forget(uint64_t connection) {
  const std::scoped_lock lock(mutex_);
  gates_.erase(connection);
}

void Server::cut(uint64_t connection) {
  std::unique_lock lock(mutex_);
  const auto found = gates_.find(connection);
  if (found == gates_.end()) return;
  const std::shared_ptr<Gate> gate = found->second;
  lock.unlock();
  gate->shut(Gate::State::kCut);
}

void Server::sweep() {
  std::vector<std::shared_ptr<Gate>> gates;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [connection, gate] : gates_) gates.push_back(gate);
  }
  const Time now = env_.now();
  const Secret::Values accepted = secret_.values();
  // Each of them dials again at once, and a whole fleet's handshakes would hold up its requests.
  int cuts_left = 64;
  for (const auto& gate : gates) {
    std::unique_lock held(gate->mutex);
    const std::optional<Time> deadline = gate->deadline;
    const bool is_outdated = !deadline && std::ranges::count(accepted, gate->secret) == 0;
    held.unlock();
    if (is_outdated && gate->state == Gate::State::kOpen && cuts_left-- > 0) gate->shut(Gate::State::kCut);
    if (deadline && now >= *deadline) gate->shut(Gate::State::kDropped);
  }
}

wire::Welcome Server::facts_for(uint64_t connection) {
  wire::Load load = describe_ ? describe_() : wire::Load{};
  const std::scoped_lock lock(mutex_);
  load.connections = gates_.size();
  load.denied = denied_;
  for (const Workspace& workspace : workspaces_) {
    load.verbs += workspace.verbs.get();
    load.bytes_received += workspace.bytes_received.get();
    load.bytes_sent += workspace.bytes_sent.get();
  }
  return {.incarnation = incarnation_,
          .connection = connection,
          .region_bytes = region_.size(),
          .wall_ms = env_.wall_ms(),
          .machine = machine_,
          .load = load};
}

}  // namespace tessera::memserver
