#include "admin/portions.h"

#include "client/read/lookup.h"
#include "client/routing/cluster.h"
#include "client/routing/home_round.h"

namespace tessera {
namespace {

constexpr uint64_t kSampleSlots = 1 << 20;  // Of a shard.
constexpr uint64_t kSampleRecords = 1024;   // Of a table.
// A table that is so much narrower than a portion may count for its neighbour.
constexpr uint32_t kNarrowTableOneIn = 16;
constexpr Duration kPatience = 5s;

// Adds a table's keys and bytes to the portions, which are in the order of their positions. If it yields
// false, it has added nothing.
Task<bool> count_table(Shard& shard, std::shared_ptr<Route> route, IndexTable table,
                       std::vector<Portion>& portions) {
  std::vector<Word> words(divide_up(table.shape.slots(), divide_up(route->layout.slots(), kSampleSlots)));
  HomeRound listing(shard, *route);
  listing.read_range(route->layout.slot(table.first), mutable_bytes_in(words));
  if (!co_await listing) co_return false;
  std::vector<SlotAt> slots;
  for (uint32_t i = 0; i < words.size(); ++i) {
    const Slot slot = route->loaded(words[i]);
    if (slot.intact() && slot.full() && !slot.lost()) slots.push_back({table.first + i, slot});
  }

  // In a table that several portions share, only its key says where a record belongs.
  const auto width = static_cast<uint32_t>(kPositions / portions.size());
  const bool is_shared =
      table.begin / width != (table.end - 1) / width && (table.end - table.begin) * kNarrowTableOneIn > width;
  const uint64_t step = is_shared ? divide_up(slots.size(), kSampleRecords) : 1;
  const double weight = static_cast<double>(step * table.shape.slots()) / static_cast<double>(words.size());
  std::vector<Portion> sums = portions;
  for (size_t i = 0; i < slots.size(); i += step) {
    const auto bytes = static_cast<double>(slots[i].slot.length());
    uint32_t position = table.begin;
    if (is_shared) {
      Job job{.begin = shard.cluster().moment()};
      Fetched fetched;
      const Fetch result = co_await fetch(shard, route, job, slots[i], fetched);
      if (result == Fetch::kTrouble) co_return false;
      if (result != Fetch::kFound) continue;
      position = route->layout.index().position_of(KeyHash(fetched.record.key, shard.geometry().hash_seed));
    }
    sums[position / width].keys += weight;
    sums[position / width].bytes += weight * bytes;
  }
  portions = std::move(sums);
  co_return true;
}

Task<bool> count_index(Shard& shard, HashSlice slice, std::vector<Portion>& portions) {
  Cluster& cluster = shard.cluster();
  Time deadline = cluster.env().now() + kPatience;
  for (uint32_t position = 0, setbacks = 0; position < kPositions;) {
    const Moment asked = cluster.moment();
    if (asked.time >= deadline || shard.view().slice() != slice) co_return false;
    cluster.call_every_roll(asked.time);
    const std::shared_ptr<Route> route = shard.recent_route();
    if (route && co_await count_table(shard, route, route->layout.index().table_at(position), portions)) {
      position = route->layout.index().table_at(position).end;
      deadline = cluster.env().now() + kPatience;
    } else {
      co_await shard.await_retry(route.get(), setbacks);
    }
  }
  co_return true;
}

Task<> measure(Shard* shard, HashSlice slice, uint32_t splits, ShardStatus& status) {
  std::vector<Portion> portions(size_t{1} << (splits - slice.splits));
  if (shard == nullptr || !co_await count_index(*shard, slice, portions)) {
    status.portions[slice.shard] = {1, 1};
    co_return;
  }
  Portion all;
  for (const Portion& portion : portions) all += portion;
  if (all.keys == 0) co_return;
  for (uint32_t rank = slice.rank() << (splits - slice.splits); const Portion& portion : portions) {
    status.portions[HashSlice::at(slice.roots, splits, rank++).shard] = {portion.keys / all.keys,
                                                                         portion.bytes / all.bytes};
  }
}

}  // namespace

Task<> measure_portions(Operator& admin, ClusterStatus& status, uint32_t splits) {
  const uint32_t roots = status.geometry.shards;
  if (status.shards.size() >= roots << splits || TESSERA_MUTANT(halves_are_alike)) co_return;
  Cluster cluster(admin.env(), admin.settings());
  const bool is_open = (co_await cluster.open()).status == TESSERA_OK;
  TaskGroup samples(admin.env());
  for (ShardStatus& shard : status.shards) {
    const HashSlice slice = HashSlice::among(roots, status.shards.size(), shard.shard);
    const bool is_known = is_open && shard.shard < cluster.shards();
    if (slice.splits < splits)
      samples.spawn(measure(is_known ? cluster.shard(shard.shard) : nullptr, slice, splits, shard));
  }
  co_await samples.join();
  co_await sleep_for(admin.env(), 0ns);  // A link must not be destroyed from inside its own event.
}

}  // namespace tessera
