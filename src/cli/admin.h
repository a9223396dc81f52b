// An operator's connection to a cluster. Each call blocks, and ends the command if it fails.
#pragma once

#include "admin/control_status.h"
#include "admin/operator.h"
#include "etcd/etcd_coordinator.h"

namespace tessera::cli {

class Admin {
 public:
  explicit Admin(Config config)
      : config_(std::move(config)),
        coordinator_(loop_, config_),
        operator_(loop_, coordinator_, config_.client) {}

  const Config& config() const { return config_; }

  // These three do not end the command. Their results tell of a failure.
  ClusterStatus look();
  // See ask_the_time().
  std::optional<int64_t> cluster_ms();
  std::optional<std::vector<Coordinator::Entry>> live_keepers();
  // Empty if the configuration names no etcd.
  std::optional<ControlStatus> control(const ClusterStatus& status);

  ClusterStatus status();
  // The smallest memory among these servers.
  uint64_t measure(const std::vector<std::string>& addresses);

  Spec spec();
  void create(const Spec& spec);
  void edit(const SpecEdit& change);
  Verdict try_edit(const SpecEdit& change);  // It does not end the command.
  // Of a key in etcd. The empty value stands for an absent one.
  std::string read_note(const std::string& key);
  // These commit over the value that they have read, so that a put which is delayed cannot undo a later one.
  void edit_note(const std::string& key, const std::function<std::string(const std::string&)>& change);
  void write_note(const std::string& key, const std::string& value);
  // Makes until() wait for the spec that is in etcd now, if etcd answers.
  void await_stored_spec();
  ClusterStatus until(Pending pending, Patience patience);
  void run(const std::function<Task<Verdict>(Operator&)>& command);
  void recover_etcd(Assurances assurances);
  // As etcd has them. See View::unproven.
  size_t count_unproven_shards();

 private:
  void require(Task<Failure> task);

  Config config_;
  net::Loop loop_;
  keeper::EtcdCoordinator coordinator_;
  Operator operator_;
};

const ServerStatus& require_server(const ClusterStatus& status, const std::string& address);

}  // namespace tessera::cli
