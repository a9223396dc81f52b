// Draws faults from a seed, within what the promises cover.
//
// An episode has up to m server faults, and at most one fault each of a keeper, of etcd, of a client and of
// the network's speed. It ends by undoing them all and waiting until the cluster is whole.
#pragma once

#include <iosfwd>

#include "chaos/load.h"
#include "chaos/testbed.h"

namespace tessera::chaos {

class Nemesis {
 public:
  // Writes a line to `log` for each fault.
  Nemesis(Testbed& testbed, uint32_t m, uint32_t client_rate, uint64_t seed, std::ostream& log);

  void run_episode(Load& load);

  uint64_t faults() const { return faults_; }
  // Of single shards, as far as their keepers lived to report them.
  uint64_t failovers() const { return failovers_; }

 private:
  void hit_server(const Roles& roles, const Load& load);
  void hit_keeper(const Roles& roles);
  void hit_etcd();
  void hit_client(Load& load);
  void slow_network(const Load& load);

  void kill(const std::string& node);
  void freeze(const std::string& node);
  void cut(const std::string& what, std::set<std::string> nodes, std::set<pid_t> peers);
  void note(const std::string& fault);
  void count_failovers();

  template <class T>
  const T& pick(const std::vector<T>& choices) {
    return choices[random_.below(choices.size())];
  }

  Testbed& testbed_;
  uint32_t m_;
  uint32_t client_rate_;
  Random random_;
  std::ostream& log_;

  std::vector<std::function<void()>> undo_;
  std::set<std::string> hit_;
  bool stalls_ = false;  // Some operations must wait for this episode's end, so it has to be short.

  uint64_t faults_ = 0;
  uint64_t failovers_ = 0;
  std::map<uint32_t, uint64_t> reported_failovers_;
};

}  // namespace tessera::chaos
