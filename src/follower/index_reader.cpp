#include "follower/index_reader.h"

namespace tessera::backup {
namespace {

constexpr uint64_t kFetchBytes = 2 * kMiB;
constexpr size_t kFetchRecords = 4096;

// For a record that cannot be read directly: whether decoding it would only wait for silent servers.
bool is_out_of_reach(const Shard& shard, Slot slot) {
  if (slot.lost() || in_log(shard.geometry(), slot.address())) return slot.lost();
  const Segment* segment = shard.segment(segment_place(shard.geometry(), slot.address()).id);
  return segment != nullptr && !shard.view().can_decode(*segment);
}

Task<> fetch_one(Shard& shard, std::shared_ptr<Route> route, Sighting& sighting) {
  Job job;
  sighting.result = co_await fetch(shard, std::move(route), job, sighting.seen, sighting.fetched);
}

// The entries of the segments that the slots point into. Those known from before may have been rebuilt.
Task<> learn_segments(Shard& shard, const Route& route, std::span<const Sighting> sightings) {
  std::map<uint32_t, SegmentEntry> entries;
  HomeRound round(shard, route);
  for (const Sighting& sighting : sightings) {
    const Slot slot = sighting.seen.slot;
    if (slot.lost() || in_log(shard.geometry(), slot.address())) continue;
    const uint32_t id = segment_place(shard.geometry(), slot.address()).id;
    const Segment* known = shard.segment(id);
    const auto up = [&](const Column& column) { return shard.view().is_up(column.member); };
    if ((known == nullptr || !std::ranges::all_of(known->columns, up)) && !entries.contains(id))
      shard.read_entry(round, route, id, entries[id]);
  }
  if (entries.empty() || !co_await ask_home(shard, round)) co_return;
  for (const auto& [id, entry] : entries) shard.remember(entry);
}

}  // namespace

Task<std::shared_ptr<Route>> find_route(Cluster& cluster, ShardId shard) {
  Shard* known = cluster.shard(shard);
  if (known == nullptr) {
    co_await cluster.await_missing_shard();
    co_return nullptr;
  }
  // The client may first have to check that the view still holds, which usually takes one round trip.
  const Moment begin = cluster.moment();
  for (uint32_t setbacks = 0; known->latest_route() && !known->route(begin) && setbacks < 8;)
    co_await known->await_retry(nullptr, setbacks);
  if (!known->route(begin)) cluster.look_for_views(*known);
  co_return known->route(begin);
}

Task<bool> ask_home(Shard& shard, HomeRound& round) {
  const bool good = co_await round;
  if (!good) shard.cluster().look_for_views(shard);
  co_return good;
}

Task<bool> read_page(Shard& shard, const Route& route, uint64_t first, std::vector<SlotAt>& slots) {
  std::vector<Word> words(std::min(kPageSlots, route.layout.slots() - first));
  HomeRound round(shard, route);
  round.read_range(route.layout.slot(static_cast<SlotIndex>(first)), mutable_bytes_in(words));
  if (!co_await ask_home(shard, round)) co_return false;
  slots.clear();
  for (const Word word : words) slots.push_back({static_cast<SlotIndex>(first++), route.loaded(word)});
  co_return true;
}

Task<bool> read_slots(Shard& shard, const Route& route, std::span<const SlotIndex> indexes,
                      std::vector<SlotAt>& slots) {
  std::vector<Word> words(indexes.size());
  HomeRound round(shard, route);
  for (size_t i = 0; i < words.size(); ++i) round.read_slot(indexes[i], words[i]);
  if (!co_await ask_home(shard, round)) co_return false;
  slots.clear();
  for (size_t i = 0; i < words.size(); ++i) slots.push_back({indexes[i], route.loaded(words[i])});
  co_return true;
}

Task<> fetch_records(Shard& shard, std::shared_ptr<Route> route, std::span<const SlotAt> slots,
                     std::vector<Sighting>& sightings) {
  sightings.clear();
  uint64_t bytes = 0;
  for (const SlotAt seen : slots.first(std::min(slots.size(), kFetchRecords))) {
    sightings.push_back({.seen = seen});
    bytes += seen.slot.length();
    if (bytes >= kFetchBytes) break;
  }
  co_await learn_segments(shard, *route, sightings);

  Round round;
  for (Sighting& sighting : sightings) {
    const Slot slot = sighting.seen.slot;
    if ((slot.lost() || !sighting.read.start(round, shard, *route, slot)) && is_out_of_reach(shard, slot))
      sighting.result = Fetch::kTrouble;
  }
  const bool answered = co_await round;
  TaskGroup stragglers(shard.cluster().env());
  for (Sighting& sighting : sightings) {
    if (sighting.result == Fetch::kFound &&
        !(answered && sighting.read.finish(shard, sighting.seen, sighting.fetched)))
      stragglers.spawn(fetch_one(shard, route, sighting));
  }
  co_await stragglers.join();
}

}  // namespace tessera::backup
