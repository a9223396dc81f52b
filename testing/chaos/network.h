// Partitions and delay without privileges. The cluster reaches each node through a relay of ours, which holds
// bytes back by who sent them and where they go.
//
// As with TCP, a cut loses nothing: the bytes arrive when it heals, even if their sender has closed or died.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "net/descriptor.h"

namespace tessera::chaos {

enum class Way : uint8_t { kRequests, kReplies, kBoth };

struct Obstacle {
  static constexpr std::chrono::milliseconds kCut = std::chrono::milliseconds::max();

  std::set<std::string> nodes;
  std::set<pid_t> peers;  // The processes whose connections to those nodes it affects.
  Way way = Way::kBoth;
  std::chrono::milliseconds delay = kCut;
  uint64_t after_bytes = 0;  // It lets so many through first, and so can split a message.
};

class Network {
 public:
  Network() = default;
  ~Network();

  // Returns the address of a new relay. `find_node` gives the node's own, on loopback, at the first
  // connection.
  std::string add_relay(const std::string& node, std::function<std::string()> find_node);
  std::map<std::string, std::string> relays() const { return addresses_; }

  // From now on its port refuses connections, as that of a dead node does.
  void close_relay(const std::string& node);

  void add(Obstacle obstacle);
  void heal();

  // Bytes that cuts have held back so far. It shows that a cut met traffic.
  uint64_t bytes_held() const { return bytes_held_; }

 private:
  struct Connection {
    std::string node;
    net::Descriptor to_peer;
    net::Descriptor to_node;
    uint64_t peer_inode = 0;
    std::map<pid_t, bool> belongs_to;
    std::atomic<int> pumps_ended = 0;
    std::array<std::jthread, 2> pumps;
  };

  void accept_loop(int listener, const std::string& node, const std::function<std::string()>& find_node);
  void pump(Connection& connection, Way way);
  void learn_owner(Connection& connection, std::unique_lock<std::mutex>& lock);
  // Returns how many of the bytes may go now.
  size_t wait_for_passage(Connection& connection, Way way, size_t bytes);

  std::map<std::string, std::string> addresses_;
  std::map<std::string, net::Descriptor> listeners_;
  std::vector<std::jthread> acceptors_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Obstacle> obstacles_;
  std::list<Connection> connections_;
  bool closing_ = false;
  std::atomic<uint64_t> bytes_held_ = 0;
};

}  // namespace tessera::chaos
