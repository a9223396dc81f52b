// A keeper: it watches the servers, shares the shards with the other keepers, and runs a worker for each
// of its own.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "keeper/coordinator.h"
#include "keeper/membership/cluster_health.h"
#include "keeper/severity.h"
#include "verbs/secret.h"

namespace tessera {

// What a keeper needs of its process.
class KeeperHost {
 public:
  // Anything that runs until it is destroyed.
  class Running {
   public:
    virtual ~Running() = default;
    // The processor time that its thread has used, if it has one of its own.
    virtual Duration cpu_time() { return 0s; }
  };
  using Start = std::function<std::unique_ptr<Running>(Env&, Coordinator&)>;

  virtual ~KeeperHost() = default;

  // Calls `start` on a thread with an Env and a Coordinator of its own, and turns that Env. Destroying the
  // result destroys what `start` returned, on that thread, and waits for it. A simulator may use one thread.
  // Null if the process lacks the means for another.
  virtual std::unique_ptr<Running> spawn(Start start) = 0;

  // Notifies a signal of one of those threads, if it is still there. Any other of them may call this.
  virtual void wake(Env& thread, std::weak_ptr<Signal> signal) = 0;
  virtual Duration cpu_time_of_this_thread() = 0;

  // How many descriptors the process may have open.
  virtual uint64_t descriptor_limit() const { return ~uint64_t{0}; }

  // Called from any of those threads.
  virtual void log(Severity severity, const std::string& line) = 0;
};

struct KeeperSettings {
  std::string name;  // Shown to operators. The keeper adds a random suffix.
  Secret secret;
  std::string release;
  // Those of the configuration file as it was last read. It may list servers that an old copy of etcd lacks.
  std::function<std::vector<std::string>()> listed_servers;
  // It raises the cluster's `homes` when one's threads are busier than this, or its link is full. 0 never
  // does.
  uint32_t home_load_percent = 50;
  // If set, it is asked before the keeper follows its first spec, and so before any server is claimed for it.
  std::function<Task<bool>(Spec)> is_of_another_cluster;
};

class Keeper {
 public:
  struct Health {
    bool in_touch = false;               // etcd takes commits, and holds a cluster that needs no recovery.
    uint32_t shards = 0;                 // That it works on.
    Duration clock_error{0};             // How far this machine's clock is ahead of the cluster's time.
    std::optional<std::string> problem;  // Why it could not carry out a failover now.
  };

  // Runs until it is destroyed. It waits for a cluster that does not exist yet.
  Keeper(Env& env, Coordinator& coordinator, KeeperHost& host, KeeperSettings settings);
  ~Keeper();

  // Begins no more planned changes, and returns whether none is under way. Only a keeper can end their
  // pauses, so call this until it does before the keeper is destroyed.
  bool wind_down();

  Health health() const;
  // Any thread may read it.
  const HealthBoard& board() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera
