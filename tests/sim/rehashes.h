// Steps of the stories in which an index is resized.
#pragma once

#include "stories.h"

namespace tessera::sim {

inline std::string key(int number) { return "k" + std::to_string(number); }

inline void put_keys(Stage& stage, int first, int end) {
  ClientProcess& writer = stage.client();
  for (int k = first; k < end; ++k) stage.put(writer, key(k), "old");
  writer.leave();
}

// Does what a client does when its insert finds no free slot.
inline void ask_for_growth(Stage& stage) {
  const Word call{static_cast<uint64_t>(Call::kGrowIndex), stage.view().epoch};
  store(&stage.home().region()[Directory(stage.view().geometry()).call(ShardId{0})], call);
}

inline void until_rehashed(Stage& stage, uint32_t count = 1) {
  stage.await("the index is rehashed", [&] { return stage.view().rehashes >= count && stage.view().active; });
  stage.world.run_for(1ms);
}

inline void rehash(Stage& stage) {
  ask_for_growth(stage);
  until_rehashed(stage, stage.view().rehashes + 1);
}

}  // namespace tessera::sim
