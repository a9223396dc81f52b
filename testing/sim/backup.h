// The shipping parts of a backup at one instant, on a simulated machine.
#pragma once

#include "archive/collector.h"
#include "client/routing/cluster.h"
#include "sim/archiver.h"

namespace tessera::sim {

class BackupProcess final : public Process {
 public:
  // Its machine's name must end in ":1".
  BackupProcess(Machine& its_machine, ClientSettings settings, archiver::Part part = {},
                std::string first_part = "")
      : Process(its_machine),
        settings_(std::move(settings)),
        part_(part),
        first_part_(std::move(first_part)) {}
  ~BackupProcess() override { kill(); }

  // It takes effect at the next start.
  void reconfigure(ClientSettings settings) { settings_ = std::move(settings); }
  bool is_taken() { return running() && collector_->order().all.step == archiver::Stride::kTaken; }
  std::span<const archiver::Place> output() const { return places_; }
  // Adds its shards and its decisions.
  void read(archiver::Snapshot& snapshot, archiver::Decided& decided);

  std::optional<ShardId> lost_shard;

 private:
  void build() override;
  void destroy() override;
  Task<> ring(uint32_t id);
  Task<> follow();

  ClientSettings settings_;
  archiver::Part part_;
  std::string first_part_;
  Disk disk_;
  std::vector<archiver::Place> places_;
  std::optional<tessera::Cluster> cluster_;
  std::optional<archiver::Conductor> conductor_;
  std::optional<archiver::Collector> collector_;
  std::optional<Scope> tasks_;
};

// What a restore of these parts would write.
ArchivedKeys keys_of(std::initializer_list<BackupProcess*> parts, uint64_t losses_accepted = 0);

}  // namespace tessera::sim
