#include "sim/keeper/lone_owner.h"

#include "keeper/log_io.h"

namespace tessera::sim {
namespace {

Layout small_layout() {
  Layout layout{.region_bytes = 512 * kKiB, .turn_bytes = 16 * kKiB};
  layout.spec.geometry = {.k = 2,
                          .m = 1,
                          .shards = 2,
                          .max_value_bytes = 4 * kKiB,
                          .view_bytes = 4 * kKiB,
                          .max_segments = 16,
                          .extent_bytes = 4 * kKiB,
                          .cell_bytes = 64,
                          .log_bytes = 16 * kKiB,
                          .log_unit_bytes = 512,
                          .first_index_slots = 64};
  layout.spec.shard_groups = {0, 0};
  layout.spec.servers.resize(5);
  return layout;
}

Task<bool> write_bytes(ShardOwner& owner, const Copy& copy, CopyOffset offset, Bytes bytes) {
  Round round;
  write_range(round, owner, copy, offset, bytes);
  co_return co_await round;
}

}  // namespace

LoneOwner::LoneOwner(Cluster& cluster, ShardId shard)
    : ShardOwner(cluster.operator_thread, shard, cluster.layout.spec.geometry) {
  View view{.shard = shard, .epoch = Epoch{1}, .active = true, .spec = cluster.layout.spec};
  while (cluster.servers.size() < view.spec.servers.size()) cluster.add_server({});
  for (const ServerProcess& server : cluster.servers) {
    view.spec.servers.at(view.last_member) = server.role;
    view.members.push_back({.id = ++view.last_member,
                            .address = server.role.address,
                            .incarnation = server.incarnation(),
                            .up = true,
                            .region_bytes = server.role.memory_bytes});
    links_.emplace_back(sender_, server.role.address, 0);
  }
  replace_view(std::move(view));
}

Task<bool> LoneOwner::lay_out(Extents& extents, SegmentTable& segments) {
  Round round;
  for (Link& each : links_) round.ping(each);
  if (!co_await round) co_return false;
  co_await extents.refresh();
  View next = view_;
  for (const uint32_t member : {1, 2}) {
    std::optional<Copy> copy = co_await extents.new_copy(member, layout().extents());
    if (!copy || !co_await clear_slots(*this, *copy, 1)) co_return false;
    if (!co_await write_words(*this, *copy, CopyLayout::chunk_entry(0), ChunkTable(geometry_.log_units())))
      co_return false;
    copy->complete = true;
    next.copies.push_back(*copy);
  }
  replace_view(std::move(next));
  if (!co_await segments.load({}) || !co_await segments.write_to(view_.copies)) co_return false;
  while (!segments.counted()) co_await segments.count_more();
  co_return true;
}

Task<bool> LoneOwner::commit(View next) {
  ++next.revision;
  replace_view(std::move(next));
  co_return true;
}

Link* LoneOwner::if_up(uint32_t member) {
  return view_.is_up(member) && !links_.at(member - 1).failed() ? &links_.at(member - 1) : nullptr;
}

JobTest::JobTest() : cluster(1, small_layout()), owner(cluster, ShardId{0}) {
  EXPECT_TRUE(cluster.run(owner.lay_out(extents, segments)));
}

std::vector<Slot> JobTest::slots_of(const Copy& copy) {
  std::vector<Word> words(owner.layout().slots());
  EXPECT_TRUE(cluster.run(read_words(owner, copy, owner.layout().slot(SlotIndex{0}), words)));
  return {words.begin(), words.end()};
}

void JobTest::set_slot(const Copy& copy, SlotIndex index, Slot slot) {
  EXPECT_TRUE(cluster.run(write_words(owner, copy, owner.layout().slot(index), {slot.word()})));
}

SlotAt JobTest::put(Bytes key, Bytes value) {
  const KeyHash hash(key, owner.geometry().hash_seed);
  const std::vector<Slot> slots = slots_of(owner.home());
  SlotIndex index = owner.layout().buckets(hash).front();
  while (slots.at(index).full() && slots[index].fingerprint() != hash.fingerprint()) ++index;
  const Record record{.slot = index,
                      .version = slots[index].granted_number(),
                      .replaced = slots[index].version(),
                      .key_tag = hash.tag(),
                      .epoch = in_record(owner.view().epoch),
                      .place = owner.layout().place_of(hash, index),
                      .key = key,
                      .value = value};
  const auto units =
      static_cast<uint32_t>(divide_up(frame_bytes(record.size()), owner.geometry().log_unit_bytes));
  const uint32_t unit = std::exchange(next_unit_, next_unit_ + units);
  const uint64_t nonce = 1000 + unit;
  const RecordAddress start{unit * owner.geometry().log_unit_bytes};
  const Buffer frame = owner.codec().encode_frame(record);
  RecordCodec::mark_frame(frame.writable(), nonce, 0);
  ChunkTable entries(units, ChunkEntry::opened(nonce, 0, 1).closed(frame.size()).word());
  entries.front() = ChunkEntry::opened(nonce, units, 1).closed(frame.size()).word();
  for (const Copy& copy : owner.view().copies) {
    EXPECT_TRUE(cluster.run(write_bytes(owner, copy, owner.layout().log(start), frame.bytes())));
    EXPECT_TRUE(cluster.run(write_words(owner, copy, CopyLayout::chunk_entry(unit), entries)));
  }
  const Slot slot = record.to_slot(hash.fingerprint(), start + kFrameHeadBytes);
  set_slot(owner.home(), index, slot);
  return {index, slot};
}

std::optional<std::string> JobTest::folded_value(Slot slot) {
  if (in_log(owner.geometry(), slot.address())) return std::nullopt;
  const SegmentPlace place = segment_place(owner.geometry(), slot.address());
  const SegmentState* state = segments.find(place.id);
  std::string bytes(slot.length(), 0);
  if (state == nullptr || !cluster.run(owner.reader().read(state->segment, place.offset, bytes)))
    return std::nullopt;
  const std::optional<Record> record = owner.codec().decode(bytes, RecordCodec::Place::kStripe);
  return record ? std::optional(std::string(record->value)) : std::nullopt;
}

}  // namespace tessera::sim
