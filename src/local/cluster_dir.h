// The folder of a local cluster, and the processes that it records. Failures throw.
//
//   cluster.toml, secret   what clients need
//   local.json             what starting a node needs; it also marks the folder as ours
//   nodes/NAME.json        the node's address, and the identity of its last process
//   pids/NAME.pid, logs/NAME.log, etcd/
//   sockets/               where etcd listens; only the owner may enter
//   archive/NAME/          an archiver's files, which outlast the cluster
//   archive/current        a link that names the cluster which `up --archive` would bring back
//   archive/next           names the cluster that takes its place, as soon as an archiver has all of that one
//
// A node's name is "etcd", "memd-N", "voter-N", "keeper-N" or "archiver-N".
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "config/config.h"
#include "local/daemon.h"
#include "local/ports.h"

namespace tessera::local {

// These are passed to tessera-memd, whose main.cpp says what each switch gains and why it is off.
struct MemoryServerFlags {
  uint64_t memory_bytes = kGiB;
  bool prefault = false;
  uint32_t spin_us = 0;
};

constexpr std::array kArchivers = {"archiver-0", "archiver-1"};

// The name of each server's node.
std::vector<std::string> nodes_of(const std::vector<ServerSpec>& servers);

class ClusterDir {
 public:
  // Locks the folder, which must exist, against other commands until this is destroyed.
  explicit ClusterDir(const std::filesystem::path& path);

  std::filesystem::path config_path() const { return path_ / "cluster.toml"; }
  std::filesystem::path archive_path() const { return path_ / "archive"; }
  bool holds_cluster() const;
  bool has_launched(const std::string& node) const { return std::filesystem::exists(record_path(node)); }

  // Replaces the files of a cluster that has ended with those of a new one, and fills in the servers'
  // addresses. Throws std::invalid_argument if a cluster runs here, or if other files would be overwritten.
  // `relays` gives the address by which others reach a node, if that is not its own.
  Config lay_out(std::vector<ServerSpec> servers, const MemoryServerFlags& flags,
                 const std::map<std::string, std::string>& relays = {});

  // Starts the node at the address that it had, or at a free one, and returns that. Throws
  // std::invalid_argument if it runs, or if the name is not a node's.
  std::string launch(const std::string& node);
  // Whether a launched node listens yet. Throws, quoting its log, if it has ended.
  bool ready(const std::string& node) const;
  // Throws in the same way if any node has ended.
  void require_all_running() const;

  void end(const std::vector<std::string>& names) const;
  // Returns how many were running.
  size_t end_all() const;

 private:
  std::filesystem::path record_path(const std::string& node) const;
  std::filesystem::path pid_path(const std::string& node) const;
  std::filesystem::path log_path(const std::string& node) const;
  std::vector<std::string> nodes() const;
  size_t count_running() const;
  std::optional<Daemon> find(const std::string& node) const;
  void require_running(const std::string& node) const;
  std::string address_of(const std::string& node);
  std::vector<std::string> command_of(const std::string& node, const std::string& address) const;

  std::filesystem::path path_;
  net::Descriptor lock_;
  PortPicker ports_;
};

}  // namespace tessera::local
