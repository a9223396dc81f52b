// A cluster of real processes, from `tessera up` to `tessera down`. It ends even if its owner is killed.
// Nodes are named as their pid files are: "memd-3", "keeper-0", "etcd".
#pragma once

#include <nlohmann/json.hpp>

#include "net/descriptor.h"
#include "rig/process.h"

namespace tessera::rig {

class Cluster {
 public:
  // `program` is the path of `tessera`, and `flags` go to its `up`. Throws if that fails.
  Cluster(std::string program, const Arguments& flags);
  // For flags that depend on the cluster's folder.
  Cluster(std::string program, const std::function<Arguments(const Cluster&)>& choose_flags);
  ~Cluster();

  // Ends every node. The destructor does so too, but cannot tell whether that worked.
  Ran down() const;

  const std::filesystem::path& dir() const { return dir_.path(); }
  std::string config() const { return dir() / "cluster.toml"; }

  // The command line of `tessera ARGUMENTS` on this cluster, for a Process.
  Arguments command(const Arguments& arguments) const;
  Ran tessera(const Arguments& arguments, const std::string& input = "") const;

  pid_t pid(const std::string& node) const;
  // Where the node listens. For a keeper, that is /metrics and /health.
  std::string address(const std::string& node) const;
  std::string node_at(const std::string& wanted) const;
  std::string log(const std::string& node) const;

  // Sends SIGKILL, and waits until the process has gone.
  void kill(const std::string& node) const;
  void stop(const std::string& node) const;
  void cont(const std::string& node) const;
  // Starts a dead node again at its address, or a further one. A further server is not yet in the cluster.
  void start(const std::string& node) const;
  void restart(const std::string& node) const;

  // Of `tessera status --json`.
  nlohmann::json status() const;
  // Returns the first status that meets the condition. Throws, showing the last one, if none does in time.
  nlohmann::json wait_for(const std::function<bool(const nlohmann::json&)>& condition,
                          std::chrono::seconds limit = std::chrono::seconds(60)) const;
  nlohmann::json wait_until_whole() const;

 private:
  std::string program_;
  net::Descriptor alive_;  // Locked until the folder has gone, or this process has.
  TempDir dir_;
};

}  // namespace tessera::rig
