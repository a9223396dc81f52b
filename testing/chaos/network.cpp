#include "chaos/network.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <optional>

#include "chaos/socket_owner.h"
#include "local/ports.h"

namespace tessera::chaos {
namespace {

constexpr size_t kBufferBytes = 256 * 1024;

net::Descriptor tcp_socket() {
  return net::Descriptor(net::or_throw(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
}

sockaddr_in loopback(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

void send_at_once(const net::Descriptor& socket) {
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

// Closed if the node is down.
net::Descriptor connect_to(const std::string& address) {
  net::Descriptor socket = local::connect_to(address);
  send_at_once(socket);
  return socket;
}

void send_all(int socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (sent < 0) return;
    bytes.remove_prefix(sent);
  }
}

}  // namespace

Network::~Network() {
  heal();
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  for (const auto& [node, listener] : listeners_) shutdown(listener.get(), SHUT_RDWR);
  acceptors_.clear();
  for (const Connection& connection : connections_) {
    shutdown(connection.to_peer.get(), SHUT_RDWR);
    shutdown(connection.to_node.get(), SHUT_RDWR);
  }
  connections_.clear();
}

std::string Network::add_relay(const std::string& node, std::function<std::string()> find_node) {
  const int listener = (listeners_[node] = tcp_socket()).get();
  sockaddr_in address = loopback(0);
  socklen_t size = sizeof address;
  net::or_throw(bind(listener, reinterpret_cast<sockaddr*>(&address), size), "bind");
  net::or_throw(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  net::or_throw(listen(listener, SOMAXCONN), "listen");
  acceptors_.emplace_back([=, this] { accept_loop(listener, node, find_node); });
  return addresses_[node] = "127.0.0.1:" + std::to_string(ntohs(address.sin_port));
}

void Network::close_relay(const std::string& node) { shutdown(listeners_.at(node).get(), SHUT_RDWR); }

void Network::add(Obstacle obstacle) {
  // If each connection looked up its own peer, under the lock, all traffic could stand still for seconds.
  std::map<pid_t, std::set<uint64_t>> sockets;
  for (const pid_t peer : obstacle.peers) sockets[peer] = sockets_of(peer);
  const std::lock_guard lock(mutex_);
  for (Connection& connection : connections_) {
    const auto holds_it = [&](const auto& peer) { return peer.second.contains(connection.peer_inode); };
    // One that no peer holds may be newer than the lists.
    if (std::ranges::none_of(sockets, holds_it)) continue;
    for (const auto& peer : sockets) connection.belongs_to.try_emplace(peer.first, holds_it(peer));
  }
  obstacles_.push_back(std::move(obstacle));
}

void Network::heal() {
  const std::lock_guard lock(mutex_);
  obstacles_.clear();
  changed_.notify_all();
}

void Network::accept_loop(int listener, const std::string& node,
                          const std::function<std::string()>& find_node) {
  for (std::string address;;) {
    net::Descriptor to_peer(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
    if (!to_peer.is_open() && errno == EINVAL) return;
    if (to_peer.is_open() && address.empty()) address = find_node();
    net::Descriptor to_node = to_peer.is_open() ? connect_to(address) : net::Descriptor();
    // Every link waits for the lock, so threads are started and joined outside it.
    std::list<Connection> fresh;
    std::list<Connection> ended;
    if (to_node.is_open()) {
      send_at_once(to_peer);
      Connection& connection = fresh.emplace_back();
      connection.node = node;
      connection.peer_inode = peer_socket(to_peer.get());
      connection.to_peer = std::move(to_peer);
      connection.to_node = std::move(to_node);
      connection.pumps = {std::jthread([this, &connection] { pump(connection, Way::kRequests); }),
                          std::jthread([this, &connection] { pump(connection, Way::kReplies); })};
    }
    const std::lock_guard lock(mutex_);
    connections_.splice(connections_.end(), fresh);
    if (closing_) return;
    for (auto next = connections_.begin(); next != connections_.end();) {
      if (const auto each = next++; each->pumps_ended == 2) ended.splice(ended.end(), connections_, each);
    }
  }
}

// Searching /proc takes long, and while the lock is held every server looks silent to the keepers.
void Network::learn_owner(Connection& connection, std::unique_lock<std::mutex>& lock) {
  for (;;) {
    std::optional<pid_t> unknown;
    for (const Obstacle& obstacle : obstacles_) {
      if (!obstacle.nodes.contains(connection.node)) continue;
      for (const pid_t pid : obstacle.peers) {
        if (!connection.belongs_to.contains(pid)) unknown = pid;
      }
    }
    if (!unknown) return;
    lock.unlock();
    const bool holds = sockets_of(*unknown).contains(connection.peer_inode);
    lock.lock();
    connection.belongs_to.try_emplace(*unknown, holds);
  }
}

void Network::pump(Connection& connection, Way way) {
  const int from = (way == Way::kRequests ? connection.to_peer : connection.to_node).get();
  const int to = (way == Way::kRequests ? connection.to_node : connection.to_peer).get();
  const auto buffer = std::make_unique_for_overwrite<std::array<char, kBufferBytes>>();
  for (;;) {
    const size_t size = std::max<ssize_t>(TEMP_FAILURE_RETRY(recv(from, buffer->data(), kBufferBytes, 0)), 0);
    std::string_view bytes(buffer->data(), size);
    do {
      const size_t passing = wait_for_passage(connection, way, bytes.size());
      // If the receiver has gone, go on reading: late requests must not be stopped by replies that back up.
      send_all(to, bytes.substr(0, passing));
      bytes.remove_prefix(passing);
    } while (!bytes.empty());
    if (size == 0) break;
  }
  shutdown(to, SHUT_WR);
  ++connection.pumps_ended;
}

size_t Network::wait_for_passage(Connection& connection, Way way, size_t bytes) {
  const auto is_peer = [&](pid_t pid) { return connection.belongs_to.at(pid); };
  const auto applies = [&](const Obstacle& obstacle) {
    return obstacle.nodes.contains(connection.node) && (obstacle.way == Way::kBoth || obstacle.way == way) &&
           std::ranges::any_of(obstacle.peers, is_peer);
  };
  const auto delay = [&] {
    std::chrono::milliseconds longest{0};
    for (const Obstacle& obstacle : obstacles_) {
      if (obstacle.after_bytes == 0 && applies(obstacle)) longest = std::max(longest, obstacle.delay);
    }
    return longest;
  };
  std::unique_lock lock(mutex_);
  learn_owner(connection, lock);
  if (const auto wait = delay(); wait == Obstacle::kCut) {
    bytes_held_ += bytes;
    changed_.wait(lock, [&] {
      learn_owner(connection, lock);
      return delay() != Obstacle::kCut;
    });
  } else if (wait.count() != 0) {
    changed_.wait_for(lock, wait, [&] { return obstacles_.empty(); });
    learn_owner(connection, lock);
  }
  for (Obstacle& obstacle : obstacles_) {
    if (obstacle.after_bytes == 0 || !applies(obstacle)) continue;
    bytes = std::min<uint64_t>(bytes, obstacle.after_bytes);
    obstacle.after_bytes -= bytes;
  }
  return bytes;
}

}  // namespace tessera::chaos
