// Archives a run's keys, strikes the archivers, and checks what a power cut would leave after each sync.
#pragma once

#include "sim/backup.h"
#include "sim/cluster.h"

namespace tessera::sim {

// Starts two archivers, and has the cluster keep these keys.
void start_archiving(Cluster& cluster, std::vector<std::string> prefixes = {""});

// Syncs the key. If that succeeds, whatever each archiver has of the key's shard goes into the history, as
// reads that last as long as the sync. Every key must be kept.
void sync_and_record(Cluster& cluster, ClientProcess& client, const std::string& key, Duration timeout,
                     std::function<void(const Answer&)> done, uint64_t loss_mark = 0);

class Archives {
 public:
  // It does nothing in most runs.
  explicit Archives(Cluster& cluster);

  // The faults stop, and every shard must then take a sync and a backup.
  void heal();

 private:
  void keep_syncing();
  void strike();
  void keep_backing_up();
  std::string key_of(ShardId shard) const;

  Cluster& cluster_;
  ClientProcess* client_ = nullptr;
  std::optional<BackupProcess> backup_;
  std::optional<checker::Scan> backup_scan_;  // It began with the backup.
  uint64_t backups_ = 0;
  bool storms_ = true;
};

}  // namespace tessera::sim
