#include "sim/archives.h"

#include "admin/admin.h"

namespace tessera::sim {
namespace {

ShardId shard_of(const Cluster& cluster, const std::string& key) {
  const Geometry& geometry = cluster.views().at(ShardId{0}).geometry();
  const KeyHash hash(key, geometry.hash_seed);
  HashSlice slice = hash.slice(geometry.shards, 0);
  while (cluster.views().contains(slice.shard) && cluster.views().at(slice.shard).splits > slice.splits)
    slice = hash.slice(geometry.shards, slice.splits + 1);
  return slice.shard;
}

void record(Cluster& cluster, checker::Scan scan, ShardId shard, const ArchivedKeys& archived) {
  std::vector<std::string> keys = cluster.ledger.keys();
  std::erase_if(keys, [&](const std::string& key) { return shard_of(cluster, key) != shard; });
  for (const auto& [key, state] : archived) {
    if (shard_of(cluster, key) != shard) continue;
    // A restore drops what has expired by its own time.
    if (state.expires_at_ms != 0 && state.expires_at_ms <= cluster.ledger.latest_clock_ms()) {
      std::erase(keys, key);
    } else if (!state.absent) {
      const tessera_entry entry{
          {key.data(), key.size()}, {state.value.data(), state.value.size()}, state.expires_at_ms};
      scan.add_page({.entries = &entry, .entry_count = 1});
    }
  }
  merge(cluster.ledger.history, scan.finish(keys, cluster.ledger.tick(), cluster.ledger.latest_clock_ms()));
}

void record_disks(Cluster& cluster, const checker::Scan& scan, ShardId shard) {
  const View& view = cluster.views().at({});
  for (ArchiverProcess& archiver : cluster.archivers)
    record(cluster, scan, shard, archiver.after_power_cut(view));
  const size_t good = cluster.world.dice.below(2);
  record(cluster, scan, shard, cluster.archivers[good].beside_a_bad_disk(cluster.archivers[1 - good], view));
}

}  // namespace

void start_archiving(Cluster& cluster, std::vector<std::string> prefixes) {
  Archiving archiving{.prefixes = std::move(prefixes)};
  for (const char* address : {"a0:1", "a1:1"}) {
    cluster.archivers.emplace_back(cluster.network.add_machine(address)).start();
    archiving.archivers.emplace_back(address);
  }
  const auto choose = [&](Spec& spec) {
    spec.archiving = archiving;
    return Failure();
  };
  const Verdict verdict = cluster.run(edit_spec(cluster.operator_thread, *cluster.coordinator, choose));
  if (verdict.status != TESSERA_OK) throw Violation("cannot start archiving: " + verdict.message);
  // Until then, an etcd that goes back would undo the edit.
  cluster.await("every shard has the new spec", [&] {
    return std::ranges::all_of(cluster.views(),
                               [&](const auto& each) { return each.second.spec.archiving == archiving; });
  });
  cluster.await_whole();
}

void sync_and_record(Cluster& cluster, ClientProcess& client, const std::string& key, Duration timeout,
                     std::function<void(const Answer&)> done, uint64_t loss_mark) {
  const checker::Scan scan({.with_values = 1}, cluster.ledger.new_client(), cluster.ledger.tick(),
                           cluster.ledger.earliest_clock_ms());
  const auto kept_key = std::make_shared<std::string>(key);
  const tessera_request request{.size = sizeof request,
                                .op = TESSERA_SYNC,
                                .key = {kept_key->data(), kept_key->size()},
                                .cursor = loss_mark,
                                .timeout_ms = static_cast<uint32_t>(timeout / 1ms)};
  client.submit_raw(request, [&cluster, scan, kept_key,
                              done = std::move(done)](const tessera_result& result) {
    const Answer answer{.status = static_cast<tessera_status>(result.status), .message = result.message};
    const ShardId shard = shard_of(cluster, *kept_key);
    try {
      if (answer.status == TESSERA_OK) record_disks(cluster, scan, shard);
    } catch (const archiver::Refusal& refusal) {
      cluster.world.fail(std::string("broken promise: after a sync, ") + refusal.what(), Harm::kBrokenRule);
    }
    done(answer);
  });
}

Archives::Archives(Cluster& cluster) : cluster_(cluster) {
  const Spec& spec = cluster.layout.spec;
  // Each check copies the disks, which would be slow with large values.
  if (spec.geometry.log_bytes > kMiB) return;
  if (cluster.world.dice.one_in(6)) {
    backup_.emplace(cluster.network.add_machine("b0:1"), cluster.with_addresses());
    keep_backing_up();
  }
  if (!cluster.world.dice.one_in(4)) return;
  start_archiving(cluster);
  client_ = &cluster.add_client();
  client_->start();
  keep_syncing();
  strike();
}

std::string Archives::key_of(ShardId shard) const {
  for (int number = 0;; ++number) {
    if (std::string key = std::to_string(number); shard_of(cluster_, key) == shard) return key;
  }
}

void Archives::keep_syncing() {
  if (!storms_) return;
  Dice& dice = cluster_.world.dice;
  client_->start();
  if (client_->is_open() && client_->in_flight() == 0) {
    const auto shard = static_cast<ShardId>(dice.below(cluster_.views().size()));
    sync_and_record(cluster_, *client_, key_of(shard), dice.any_scale(20ms, 5s), [](const Answer&) {});
  }
  cluster_.world.after(dice.any_scale(5ms, 500ms), [this] { keep_syncing(); });
}

// What a backup holds goes into the history, as reads that last as long as it does.
void Archives::keep_backing_up() {
  Ledger& ledger = cluster_.ledger;
  Duration rest = 5ms;
  if (backup_->is_taken()) {
    const ArchivedKeys keys = keys_of({&*backup_}, cluster_.views().at({}).spec.losses_accepted);
    for (const auto& [shard, view] : cluster_.views()) record(cluster_, *backup_scan_, shard, keys);
    backup_->kill();
    ++backups_;
    if (!storms_) return;
    rest = cluster_.world.dice.any_scale(200ms, 10s);
  } else if (!backup_->running()) {
    backup_scan_.emplace(tessera_request{.with_values = 1}, ledger.new_client(), ledger.tick(),
                         ledger.earliest_clock_ms());
    backup_->reconfigure(cluster_.with_addresses());
    backup_->start();
  }
  cluster_.world.after(rest, [this] { keep_backing_up(); });
}

void Archives::strike() {
  World& world = cluster_.world;
  world.after(world.dice.any_scale(20ms, 10s), [this, &world] {
    if (!storms_) return;
    ArchiverProcess& victim = world.dice.among(cluster_.archivers);
    const uint64_t kind = world.dice.below(4);
    if (kind == 0) victim.kill();
    if (kind == 1) victim.machine.pause();
    if (kind >= 2) victim.disk.fails_after = world.dice.below(8);
    world.after(world.dice.any_scale(1ms, 3s), [this, &victim, kind] {
      if (kind == 1) victim.machine.resume();
      if (kind == 2) victim.cut_power();
      victim.disk.fails_after.reset();
      victim.start();
      strike();
    });
  });
}

void Archives::heal() {
  storms_ = false;
  if (backup_) {
    backup_->kill();
    cluster_.await("a backup has been taken", [this, had = backups_] { return backups_ > had; });
  }
  if (client_ == nullptr) return;
  ClientProcess& client = cluster_.add_client();
  client.start();
  cluster_.await("a client that syncs has opened", [&] { return client.is_open(); });
  for (const auto& [shard, view] : cluster_.views()) {
    sync_and_record(cluster_, client, key_of(shard), 40s, [this](const Answer& answer) {
      if (answer.status != TESSERA_OK) cluster_.world.fail("after healing, a sync fails: " + answer.message);
    });
  }
  cluster_.await("every shard has taken a sync", [&] { return client.in_flight() == 0; });
}

}  // namespace tessera::sim
