// Steps of the stories in which a cluster runs out of room.
#pragma once

#include "stories.h"

namespace tessera::sim {

inline const std::string kValue(550, 'v');

inline std::string item(uint64_t number) { return fmt::format("item{}", number); }

// Returns how many keys were stored before a put was refused.
inline uint64_t fill_until_refused(Stage& stage, ClientProcess& client) {
  for (uint64_t keys = 0;; ++keys) {
    const Answer answer = stage.finish(stage.start(client, putting(item(keys), kValue)));
    if (answer.status == TESSERA_FULL) return keys;
    expect(answer.status == TESSERA_OK,
           fmt::format("put {} is stored or refused as full: {}", keys, answer.message));
  }
}

inline uint64_t usable_bytes(Stage& stage) {
  const auto knows = [](const ClusterStatus& status) { return status.total.usable_bytes > 0; };
  return stage.await_status("status knows the room", knows).total.usable_bytes;
}

// Yields whether it was stored. The keys of place N are those of shard N.
inline bool put_placed(Stage& stage, ClientProcess& client, uint64_t key, uint32_t place,
                       const std::string& value) {
  const Answer answer =
      stage.finish(stage.start(client, putting(fmt::format("{}{{@{}}}", key, place), value)));
  expect(answer.status == TESSERA_OK || answer.status == TESSERA_FULL,
         "a put is stored or refused as full: " + answer.message);
  return answer.status == TESSERA_OK;
}

// As if the blocks of another shard had taken them.
inline void take_every_free_extent(Stage& stage, const ServerProcess* spared = nullptr) {
  const Geometry geometry = stage.view().geometry();
  const Directory directory(geometry);
  for (ServerProcess& server : stage.servers) {
    if (&server == spared) continue;
    const MutableBytes region = server.region();
    for (auto extent = directory.first_extent(geometry.extent_bytes, region.size());
         extent < region.size() / geometry.extent_bytes; ++extent) {
      char* const entry = &region[directory.extent_entry(extent)];
      if (load<ExtentEntry>(entry).free()) store(entry, ExtentEntry(ShardId{7}, ExtentEntry::Use::kBlock, 0));
    }
  }
}

}  // namespace tessera::sim
