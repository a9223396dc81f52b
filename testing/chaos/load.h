// Recording client processes on one key space of a local cluster, and their common history. Failures throw.
#pragma once

#include <map>
#include <set>

#include "chaos/findings.h"
#include "chaos/workload.h"
#include "rig/cluster.h"

namespace tessera::chaos {

class Load {
 public:
  // Its clients make single-key requests, or transactions.
  enum class Kind : uint8_t { kKeys, kTrades };

  Load(const rig::Cluster& cluster, KeySpace keys, uint64_t seed = 1, Kind kind = Kind::kKeys);

  // Gets, puts or deletes every key once, and waits for that. Trades need none of this.
  void sweep(tessera_op op);

  // Starts clients, and returns their pids once each has been answered.
  std::vector<pid_t> start(size_t clients, uint32_t rate_each);
  std::vector<pid_t> clients() const;
  void kill(pid_t client);
  void signal(pid_t client, int number) const;

  // Waits until each of these clients, or of all, has recorded about so many more operations.
  void advance(uint64_t operations, std::vector<pid_t> pids = {}) const;

  // Lets the clients finish what is in flight, and waits for them.
  void stop();

  // Stops, reads every key once more, and checks the whole history.
  Findings verify();
  // Drops the latest sweep from the history. After a get sweep, that lets it be repeated in constant space.
  void forget_last_sweep();
  const std::vector<std::filesystem::path>& last_sweep() const { return last_sweep_; }

  const KeySpace& keys() const { return keys_; }
  const std::filesystem::path& dir() const { return dir_.path(); }

 private:
  struct Client {
    std::unique_ptr<rig::Process> process;
    std::filesystem::path history;
  };

  Client launch(rig::Arguments flags);
  static void finish(Client& client);

  const rig::Cluster& cluster_;
  KeySpace keys_;
  uint64_t seed_;
  Kind kind_;
  uint64_t launched_ = 0;
  rig::TempDir dir_;
  std::map<pid_t, Client> running_;
  std::vector<std::filesystem::path> last_sweep_;
};

}  // namespace tessera::chaos
