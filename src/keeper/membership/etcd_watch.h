// Keeps a keeper's heartbeat in etcd, and follows what etcd says of the cluster.
#pragma once

#include <functional>
#include <map>

#include "format/spec.h"
#include "keeper/keeper.h"
#include "keeper/membership/heartbeat.h"

namespace tessera {

class EtcdWatch {
 public:
  // The name in `settings` has its random suffix. `changed` is called after each reading of etcd.
  EtcdWatch(Env& env, Coordinator& coordinator, KeeperHost& host, const KeeperSettings& settings,
            std::function<void()> changed);

  // A change is sent at once.
  void announce(const Heartbeat& heartbeat);

  void read_soon() { hurry_.notify(); }
  // When the last reading that succeeded began.
  Time read_at() const { return read_at_; }
  // How much longer its readings have lately taken than a failover can afford. A lost packet makes one late.
  Duration lag() const;

  // Why no view could be committed now, if there is a reason.
  std::optional<std::string> problem() const { return read_problem_ ? read_problem_ : commit_problem_; }
  // The latest that etcd has ever shown.
  const std::optional<Spec>& spec() const { return spec_; }
  bool has_spec() const { return stored_serial_ != 0; }
  // Whether etcd is known to have gone back, and has yet to be recovered.
  bool doubted() const { return mark_ == kDoubted || spec_lost(); }
  const std::vector<Heartbeat>& other_keepers() const { return others_; }

 private:
  Task<> keep_reading();
  Task<> keep_announcing();
  Task<> keep_trying_commits();
  void note(std::optional<std::string>& problem, std::optional<std::string> found);
  Task<> look_for_a_former_cluster(const std::vector<Coordinator::Entry>& entries);
  void learn(const std::vector<Coordinator::Entry>& entries);
  void learn_spec(const std::string& value);
  bool spec_lost() const { return spec_ && stored_serial_ < spec_->serial; }

  Env& env_;
  Coordinator& coordinator_;
  KeeperHost& host_;
  const std::string name_;
  const Secret secret_;
  const std::function<Task<bool>(Spec)> is_of_another_cluster_;
  uint64_t former_cluster_ = 0;  // Its spec counts as none.
  Heartbeat heartbeat_;
  std::function<void()> changed_;
  Signal hurry_;
  Time read_at_;
  std::optional<Time> reading_since_;
  Duration usual_read_{0};

  std::optional<std::string> read_problem_ = "etcd has yet to answer";
  std::optional<std::string> commit_problem_;
  std::optional<bool> told_in_touch_;
  std::optional<Spec> spec_;
  uint64_t stored_serial_ = 0;                // Of the spec in etcd.
  std::optional<std::string> unusable_spec_;  // Why this release cannot work with that spec.
  std::string mark_;
  std::vector<Heartbeat> others_;
  Scope tasks_;
};

}  // namespace tessera
