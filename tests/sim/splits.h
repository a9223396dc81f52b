// Steps of the stories in which shards split. Their cast needs `most_splits`.
#pragma once

#include "format/offspring.h"
#include "stories.h"

namespace tessera::sim {

inline void ask_for_shards(Stage& stage, uint32_t shards) {
  stage.edit([shards](Spec& spec) { add_shards(spec, shards); });
}

inline void until_split(Stage& stage, uint32_t shards) {
  stage.await("the shards have split", [&] { return stage.views().size() == shards; });
  stage.await_whole();
}

inline void split(Stage& stage, uint32_t shards) {
  ask_for_shards(stage, shards);
  until_split(stage, shards);
}

// A key with that start, which that shard has once each root has split so often.
inline std::string key_in(Stage& stage, uint32_t shard, uint32_t splits, std::string key) {
  const Geometry& geometry = stage.view().geometry();
  while (KeyHash(key, geometry.hash_seed).slice(geometry.shards, splits).shard != shard) key += '+';
  return key;
}

}  // namespace tessera::sim
