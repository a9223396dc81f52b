// Simulated TCP between machines: ordered byte streams that are slow, split, held, cut short and broken.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "sim/machine.h"

namespace tessera::sim {

// How a network behaves when no fault is aimed at it. Odds are "one in", and 0 is never.
struct Weather {
  Duration latency = 20us;  // One way, and up to twice this.
  uint32_t split_odds = 0;  // A send arrives in two parts.
  uint32_t lag_odds = 0;    // A part is late by up to `lag`, and so is all that follows it.
  Duration lag = 10ms;
  size_t window_bytes = 1 * kMiB;  // Sent and not yet received. A send beyond it is short.
};

class Connection;

class Network {
 public:
  using OpenStream = std::function<std::unique_ptr<Stream>(StreamEvents&)>;
  using Accept = std::function<void(const OpenStream&)>;

  Network(World& world, Weather its_weather);
  ~Network();

  // Its name is its address.
  Machine& add_machine(std::string name);
  std::deque<Machine>& machines() { return machines_; }

  void listen(Thread& thread, Accept accept);
  void stop_listening(const Machine& machine);
  std::unique_ptr<Stream> connect(Thread& thread, const std::string& address, StreamEvents& events);

  // Holds what goes one way until each block() has had its unblock(). Nothing is lost, as with TCP.
  void block(const Machine& from, const Machine& to);
  void unblock(const Machine& from, const Machine& to);
  bool blocked(const Machine& from, const Machine& to) const;

  // A firewall that answers: it breaks the connections from one machine to the other, and refuses new ones.
  void reject(const Machine& from, const Machine& to, bool rejects);
  // Holds what goes to or from a machine in parts that are larger than this. 0 lifts the limit.
  void limit_packets(const Machine& machine, size_t bytes);
  // The machine keeps its connections, and can open no more.
  void deny_descriptors(const Machine& machine, bool denied) {
    limit_descriptors(machine, denied ? std::optional(0) : std::nullopt);
  }
  // The same, whenever so many that it has dialled are open.
  void limit_descriptors(const Machine& machine, std::optional<int> most) {
    most_descriptors_[machine.index] = most;
  }

  // A machine without power says nothing, not even that its connections are gone, and loses the end of what
  // it was sending. Call power_off() before destroying its processes.
  void power_off(const Machine& machine);
  void power_on(const Machine& machine);

  // Breaks one of a machine's connections, a busy one if it can. The end that connected learns of it soon.
  // Part of what that end had sent still arrives, after `lateness`.
  void break_connection(const Machine& machine, Duration lateness);
  // Breaks every connection to a machine at once, or only those of one thread.
  void reset_connections(const Machine& machine, const Thread* from = nullptr);
  // New connections to that address go to another machine, or with null to its own again.
  void redirect(const std::string& address, Machine* to) { redirects_[address] = to; }

  // Shown each send before it leaves. Stories use it to stop a machine at one step of the protocol.
  std::function<void(const Machine& from, const Machine& to, Bytes bytes)> on_send;
  Weather weather;
  // The longest that a server has taken to get a handshake. A reading of its clock is that much too high.
  Duration longest_set_up{0};

 private:
  friend class Connection;
  friend class Endpoint;
  static constexpr size_t kMaxMachines = 160;

  struct Listener {
    Thread* thread = nullptr;
    Accept accept;
  };

  bool passes(const Machine& from, const Machine& to, size_t bytes) const;
  void release_held();

  World& world_;
  std::deque<Machine> machines_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<class Endpoint*> held_;
  std::map<std::string, Machine*> redirects_;
  std::array<Listener, kMaxMachines> listeners_;
  std::array<std::array<uint16_t, kMaxMachines>, kMaxMachines> blocks_{};
  std::array<bool, kMaxMachines> off_{};
  std::array<std::optional<int>, kMaxMachines> most_descriptors_{};
  std::array<size_t, kMaxMachines> largest_packet_{};
  std::set<std::pair<uint32_t, uint32_t>> rejected_;
};

}  // namespace tessera::sim
