#include "sim/audit.h"

#include <set>

#include "format/archive.h"
#include "format/offspring.h"
#include "keeper/failover/pause.h"
#include "sim/shard_image.h"

namespace tessera::sim {
namespace {

template <class... Args>
void require(bool holds, const ShardImage& image, fmt::format_string<Args...> format, Args&&... args) {
  if (holds) return;
  throw Violation(fmt::format("broken invariant in shard {} at epoch {}: {}", image.view.shard,
                              image.view.epoch, fmt::format(format, std::forward<Args>(args)...)),
                  Harm::kBrokenRule);
}

const std::string& name_of(const ShardImage& image, const Copy& copy) {
  return image.server(copy.member)->machine.name;
}

// Returns the record's key, unless a server that holds part of it has crashed.
std::optional<std::string> audit_target(const ShardImage& image, const Copy& copy, SlotIndex index,
                                        Slot slot) {
  const std::optional<std::string> bytes = image.target(copy, slot);
  if (!bytes) return std::nullopt;
  const std::optional<Record> record = image.decode(*bytes, slot.address());
  require(record && record->version == slot.version() &&
              image.layout.place_of(KeyHash(record->key, image.geometry.hash_seed), index) < kPlaces,
          image, "slot {} on {} is at version {}, but address {} holds no such record", index,
          name_of(image, copy), slot.version(), slot.address());
  return record ? std::optional(std::string(record->key)) : std::nullopt;
}

void audit_index(const ShardImage& image, const std::vector<Slot>& live) {
  std::set<std::string> keys;
  std::map<uint32_t, uint8_t> labels;
  for (const Segment& segment : image.segments(image.view.copies.front())) labels[segment.id] = segment.slice;
  for (SlotIndex index{}; index < live.size(); ++index) {
    if (!live[index].full()) continue;
    const std::optional<std::string> key = audit_target(image, image.view.copies.front(), index, live[index]);
    if (!key) continue;
    require(keys.insert(*key).second, image, "two slots hold key {}", *key);
    const HashSlice least = KeyHash(*key, image.geometry.hash_seed)
                                .slice(image.geometry.shards, image.geometry.hash_seed.most_splits);
    const std::optional<uint32_t> segment = segment_of(image.geometry, live[index]);
    require(image.view.slice().contains(least) &&
                least.with_label(segment ? labels[*segment] : 0).contains(least),
            image, "key {} is outside the slice of its shard or its segment", *key);
  }
}

// Returns each slot's highest logged version.
std::map<SlotIndex, SlotVersion> audit_log(const ShardImage& image, const Copy& copy,
                                           const std::vector<Slot>& live) {
  std::map<SlotIndex, SlotVersion> highest;
  std::map<std::pair<uint32_t, uint64_t>, std::string> headers;
  for (const std::string& bytes : image.logged(copy)) {
    const Record record = RecordCodec::peek_logged(record_of_frame(bytes).data());
    if (!image.layout.names_a_slot(record.slot, record.epoch)) continue;
    if (record.version < live[record.slot].version()) continue;
    highest[record.slot] = std::max(highest[record.slot], record.version);
    const std::string header = bytes.substr(kFrameHeadBytes, kRecordHeaderBytes);
    require(headers.emplace(std::pair(record.slot, record.version), header).first->second == header, image,
            "two records on {} have number {} of slot {}", name_of(image, copy), record.version, record.slot);
  }
  return highest;
}

// The higher of the checkpoint and the log is an intact record, at or above the published version.
void audit_standby(const ShardImage& image, const Copy& standby, const std::vector<Slot>& live) {
  const std::map<SlotIndex, SlotVersion> logged = audit_log(image, standby, live);
  const std::vector<Slot> checkpoint = image.slots(standby);
  for (SlotIndex index{}; index < live.size(); ++index) {
    const Slot saved = checkpoint[index];
    if (logged.contains(index) && logged.at(index) >= saved.version()) continue;
    require(saved.version() >= live[index].version(), image,
            "slot {} is published at version {}, but {} has only {}", index, live[index].version(),
            name_of(image, standby), saved.version());
    if (saved.full()) audit_target(image, standby, index, saved);
  }
}

void audit_parity(const ShardImage& image, const Segment& segment) {
  const Geometry& geometry = image.geometry;
  const size_t length = segment.stripes * geometry.cell_bytes;
  std::vector<std::string> parity(geometry.m, std::string(length, '\0'));
  std::vector<char*> columns;
  for (uint32_t index = 0; index < segment.columns.size(); ++index) {
    columns.push_back(index < segment.k ? image.column(segment, index).data()
                                        : parity[index - segment.k].data());
    if (columns.back() == nullptr) return;
  }
  ErasureCode(segment.k, geometry.m).encode(columns, length);
  for (uint32_t index = 0; index < geometry.m; ++index) {
    const Bytes stored = bytes_in(image.column(segment, segment.k + index));
    require(stored.empty() || stored.starts_with(parity[index]), image, "the parity of segment {} is wrong",
            segment.id);
  }
}

// Each extent that a shard uses, on the servers that are left.
std::set<std::pair<ServerProcess*, uint32_t>> used_extents(const ShardImage& image) {
  std::set<std::pair<ServerProcess*, uint32_t>> used;
  const auto add = [&](uint32_t member, uint32_t extent) {
    ServerProcess* server = image.server(member);
    if (server == nullptr) return;
    const auto entry = load<ExtentEntry>(&server->region()[Directory(image.geometry).extent_entry(extent)]);
    require(is_its_own(image.view, entry) && used.emplace(server, extent).second, image,
            "extent {} of {} is used twice, or is not the shard's", extent, server->machine.name);
  };
  for (const auto* copies : {&image.view.copies, &image.view.retired}) {
    for (const Copy& copy : *copies) {
      for (const uint32_t extent : copy.extents) add(copy.member, extent);
    }
  }
  for (const Segment& segment : image.segments(image.view.copies.front())) {
    for (const Column& column : segment.columns) add(column.member, column.extent);
  }
  return used;
}

bool accounts_for_every_extent(Cluster& cluster, const ClusterStatus& status) {
  uint64_t allocated_bytes = 0;
  for (const ServerStatus& server : status.servers) allocated_bytes += server.allocated_bytes;
  uint64_t used_bytes = 0;
  for (const auto& [shard, view] : cluster.views()) {
    const ShardImage image(cluster, view);
    // etcd may have yet to hear that a draft has replaced this home, whose tables are then out of date.
    if (view.epoch < cluster.views_in_force().at(shard).epoch) return false;
    if (!image.is_working() || !view.retired.empty()) return false;
    used_bytes += used_extents(image).size() * image.geometry.extent_bytes;
  }
  return allocated_bytes == used_bytes && allocated_bytes == status.total.allocated_bytes;
}

bool counts_every_key(Cluster& cluster, const ClusterStatus& status) {
  uint64_t keys = 0;
  for (const auto& [shard, view] : cluster.views()) {
    keys += std::ranges::count_if(ShardImage(cluster, view).slots(view.copies.front()), &Slot::full);
  }
  return status.total.counted != 0 && status.total.keys == keys;
}

// A keeper may publish a commit that etcd has lost, or a draft. A recovery of etcd outranks the drafts of a
// keeper that it has yet to depose, and if those replace the home, only a standby knows.
View view_in_force(const ShardImage& by_etcd) {
  const View& stored = by_etcd.view;
  for (const Copy& standby : std::span(stored.copies).subspan(1)) {
    if (by_etcd.server(standby.member) == nullptr) continue;
    View later = by_etcd.published(standby);
    if (later.epoch > stored.epoch && !later.copies.empty() &&
        later.copies.front().salt != stored.copies.front().salt)
      return later;
  }
  const View published = by_etcd.published(stored.copies.front());
  return published.revision > stored.revision || published.origin > stored.origin ? published : stored;
}

}  // namespace

void audit_copies(Cluster& cluster) {
  for (const auto& [shard, stored] : cluster.views_in_force()) {
    const ShardImage by_etcd(cluster, stored);
    if (!by_etcd.is_working()) continue;
    const View view = view_in_force(by_etcd);
    const ShardImage image(cluster, view);
    if (view.epoch != stored.epoch && !image.is_working()) continue;
    const std::vector<Slot> live = image.slots(view.copies.front());
    audit_index(image, live);
    audit_log(image, view.copies.front(), live);
    for (const Copy& standby : std::span(view.copies).subspan(1)) {
      if (standby.complete && image.server(standby.member) != nullptr) audit_standby(image, standby, live);
    }
    used_extents(image);
    for (const Segment& segment : image.segments(view.copies.front())) audit_parity(image, segment);
  }
}

void audit_permit(Cluster& cluster, const std::string& key) {
  const auto& items = cluster.etcd.disk().items;
  const auto move =
      key.starts_with(kPausePrefix) ? archive::decode<Pause>(items.at(key).value) : std::nullopt;
  if (!move || !move->has_permit || key != pause_key(move->shard)) return;
  // A failover that has been stuck for 10 s no longer counts, and a keeper's clock may run ten times too
  // fast.
  const auto is_stuck = [&](ShardId shard) {
    const auto record = items.find(pause_key(shard));
    return record != items.end() &&
           !archive::decode<Pause>(record->second.value).value_or(*move).has_permit &&
           cluster.world.now() - record->second.committed_at >= 1s;
  };
  for (const auto& [name, item] : items) {
    const auto view = name.starts_with(kViewPrefix) ? archive::decode<View>(item.value) : std::nullopt;
    if (!view || view->active || view->shard == move->shard || is_stuck(view->shard)) continue;
    if (std::ranges::find_first_of(move->groups, groups_of(*view)) == move->groups.end()) continue;
    cluster.world.fail(
        fmt::format("broken invariant: shard {} begins a planned move while shard {} is paused", move->shard,
                    view->shard),
        Harm::kBrokenRule);
  }
}

void await_rest(Cluster& cluster) {
  cluster.await_status("the logs are empty",
                       [](const ClusterStatus& status) { return status.total.log_bytes == 0; });
  cluster.await_status("no extent is leaked", [&](const ClusterStatus& status) {
    return status.whole && accounts_for_every_extent(cluster, status) && counts_every_key(cluster, status);
  });
  audit_copies(cluster);
}

}  // namespace tessera::sim
