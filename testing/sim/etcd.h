// A simulated etcd, and the Coordinator through which a thread reaches it.
#pragma once

#include <map>

#include "keeper/coordinator.h"
#include "sim/network.h"

namespace tessera::sim {

class Etcd {
 public:
  struct Item {
    std::string value;
    int64_t revision = 0;
    Duration committed_at{};
    Duration ttl{};  // Zero: it has no lease.
    Duration lapses_at{};
    uint64_t writes = 0;
  };
  struct Disk {
    std::map<std::string, Item> items;
    int64_t revision = 0;
  };

  // Odds are "one in", and 0 is never.
  struct Trouble {
    uint32_t lost_reply_odds = 0;
    uint32_t late_odds = 0;  // A request is applied up to seconds late, maybe after its caller gave up.
    Duration slowness{};     // Added to every request.
    bool full = false;       // It refuses transactions, and still answers reads and renews leases.
    // For so many of the next reads of a view through each member, the last two members are too slow.
    uint32_t short_reads = 0;
    uint32_t short_looks = 0;  // The same for the reads that only look for the members.
  };

  explicit Etcd(Network& network) : machine_(network.add_machine("etcd")) {}

  // While it is paused, etcd has no quorum.
  Machine& machine() const { return machine_; }
  std::unique_ptr<Coordinator> connect(Thread& thread);

  const Disk& disk() const { return disk_; }
  // As a new process, which requests on their way to the old one never reach.
  void restore(Disk copy) {
    revert(std::move(copy));
    ++run_;
  }
  void restart() { restore(disk_); }
  // As the same process, from a snapshot of its machine's memory. Its clock stays right.
  void revert(Disk copy) {
    disk_ = std::move(copy);
    ++restores_;
  }
  // As a new leader does.
  void restart_leases();

  Trouble trouble;
  size_t members = 1;  // They share one machine, and restart together.
  // For each key that a transaction has put, once all of it is applied.
  std::function<void(const std::string& key, const std::string& value)> on_commit;

 private:
  class Client;

  std::vector<Coordinator::Entry> list(const std::string& prefix);
  bool transact(const Coordinator::Transaction& transaction);
  void announce(const std::string& key, const std::string& value, Duration ttl);

  Machine& machine_;
  Disk disk_;
  uint32_t restores_ = 0;
  EtcdRun run_ = 1;
};

}  // namespace tessera::sim
