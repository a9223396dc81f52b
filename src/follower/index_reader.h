// Reads a shard's slots and their records directly, in bulk. It never writes, not even for an expired key.
#pragma once

#include "client/read/lookup.h"
#include "client/routing/home_round.h"

namespace tessera::backup {

constexpr uint64_t kPageSlots = 16384;

// Null while the shard is paused or unknown. It then asks the servers for news.
Task<std::shared_ptr<Route>> find_route(Cluster& cluster, ShardId shard);

// Awaits the round, and looks for a newer view if that fails.
Task<bool> ask_home(Shard& shard, HomeRound& round);

// Reads up to kPageSlots slots, from `first` on.
Task<bool> read_page(Shard& shard, const Route& route, uint64_t first, std::vector<SlotAt>& slots);
// Reads the slots with these indexes.
Task<bool> read_slots(Shard& shard, const Route& route, std::span<const SlotIndex> indexes,
                      std::vector<SlotAt>& slots);

struct Sighting {
  SlotAt seen;
  Fetch result = Fetch::kFound;  // kTrouble or kLost: the record cannot be read now.
  Fetched fetched;
  RecordRead read;
};

// Fetches the records of the first few of these full slots, as many as make a few megabytes.
Task<> fetch_records(Shard& shard, std::shared_ptr<Route> route, std::span<const SlotAt> slots,
                     std::vector<Sighting>& sightings);

}  // namespace tessera::backup
