#include "sim/backup.h"

#include "client/doorbell.h"

namespace tessera::sim {

using archiver::BatchHeader;

void BackupProcess::build() {
  const auto id = static_cast<uint32_t>(thread().random()) | 1;
  const auto output = [this](ShardId, const BatchHeader& header, Bytes payload) {
    places_.push_back({std::make_shared<const std::string>(std::to_string(places_.size())), 0, header});
    disk_.write(*places_.back().file, sizeof header, payload);
  };
  places_.clear();
  cluster_.emplace(thread(), settings_);
  conductor_.emplace(part_.count, 1);
  collector_.emplace(archiver::Collector::Settings{kSecret, id, part_, 2 * kKiB}, output,
                     part_.index == 0 ? &*conductor_ : nullptr);
  tasks_.emplace().spawn(ring(id));
  if (part_.index != 0) tasks_->spawn(follow());
  machine.network.listen(thread(), [this](const Network::OpenStream& open) {
    tasks_->spawn(collector_->serve(thread(), open));
  });
}

void BackupProcess::destroy() {
  machine.network.stop_listening(machine);
  tasks_.reset();
  collector_.reset();
  cluster_.reset();
}

Task<> BackupProcess::ring(uint32_t id) {
  while ((co_await cluster_->open()).status != TESSERA_OK) co_await sleep_for(thread(), 50ms);
  Doorbell bell{.id = id, .port = 1};
  machine.name.copy(bell.host.data(), machine.name.find(':'));
  const auto wanted = [this](HashSlice slice) { return collector_->wants_ring(slice, thread().now()); };
  co_await keep_ringing(*cluster_, bell, wanted, [this](ShardId shard) { lost_shard = shard; });
}

Task<> BackupProcess::follow() { co_await collector_->follow(thread(), first_part_); }

void BackupProcess::read(archiver::Snapshot& snapshot, archiver::Decided& decided) {
  for (const archiver::TakenShard& shard : collector_->taken())
    snapshot.shards.emplace_back(
        archiver::Contents(disk_, up_to_instant(disk_, places_, shard, decided), std::nullopt, {}));
}

ArchivedKeys keys_of(std::initializer_list<BackupProcess*> parts, uint64_t losses_accepted) {
  archiver::Snapshot snapshot;
  archiver::Decided decided;
  for (BackupProcess* part : parts) part->read(snapshot, decided);
  snapshot.cut_transactions(std::move(decided), {});
  return keys_of(snapshot, losses_accepted);
}

}  // namespace tessera::sim
