// A simulated etcd, and the Coordinator through which a thread reaches it.
#pragma once

#include <map>

#include "keeper/coordinator.h"
#include "keeper/membership/progress_record.h"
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
  };

  explicit Etcd(Network& network) : machine_(network.add_machine("etcd")) {}

  // While it is paused, etcd has no quorum.
  Machine& machine() const { return machine_; }
  std::unique_ptr<Coordinator> connect(Thread& thread);

  const Disk& disk() const { return disk_; }
  ProgressRecord progress() const;
  // Requests that are on their way are lost. Nothing else shows it, so this stands for a snapshot of its
  // machine's memory, with a clock that stays right, as well as for an old copy of its disk.
  void restore(Disk copy) {
    disk_ = std::move(copy);
    ++restores_;
  }
  void restart() { restore(disk_); }
  // As a new leader does.
  void restart_leases();

  Trouble trouble;
  // How much later a list of that prefix arrives, or a transaction whose first put has that key.
  std::function<Duration(const Machine& from, const std::string& key)> delay_of;
  std::map<std::string, uint64_t> reads;  // How many it has answered, by prefix.
  // For each key that a transaction has put, once all of it is applied.
  std::function<void(const std::string& key, const std::string& value)> on_commit;

 private:
  class Client;

  std::vector<Coordinator::Entry> list(const std::string& prefix);
  bool transact(const Coordinator::Transaction& transaction);
  void audit_progress(ProgressRecord before) const;
  void announce(const std::string& key, const std::string& value, Duration ttl);

  Machine& machine_;
  Disk disk_;
  uint32_t restores_ = 0;
};

}  // namespace tessera::sim
