// An operator's connection to a cluster. Each call blocks, and ends the command if it fails.
#pragma once

#include "keeper/etcd_coordinator.h"
#include "upkeep/admin.h"
#include "upkeep/inspect.h"

namespace tessera::cli {

class Admin {
 public:
  explicit Admin(Config config) : config_(std::move(config)), coordinator_(loop_, config_) {}

  const Config& config() const { return config_; }
  int64_t now_ms() { return loop_.wall_ms(); }

  // These three do not end the command: the verdict, or an empty result and etcd_error(), tells of a failure.
  ClusterStatus look();
  std::optional<std::vector<Coordinator::Entry>> live_keepers();
  std::optional<uint64_t> spec_serial();
  std::string etcd_error() const { return coordinator_.last_error(); }

  ClusterStatus status();
  // The smallest memory among these servers.
  uint64_t measure(const std::vector<std::string>& addresses);

  Spec spec();
  void create(const Spec& spec);
  void vet(const std::vector<std::string>& newcomers);
  void edit(const std::function<Failure(Spec&)>& change);
  bool etcd_is_doubted();
  void recover_etcd(bool force);

 private:
  void require(Task<Failure> task);

  Config config_;
  net::Loop loop_;
  keeper::EtcdCoordinator coordinator_;
};

// Null if the cluster has no such server.
const ServerStatus* find_server(const ClusterStatus& status, const std::string& address);
const ServerStatus& require_server(const ClusterStatus& status, const std::string& address);

}  // namespace tessera::cli
