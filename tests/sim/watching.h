// A client that has the servers in view, so that a shard can do without a copy that dies while no keeper
// does.
#pragma once

#include "stories.h"

namespace tessera::sim {

// It asks four times a second, as a gateway does, for the next `duration`.
inline void ask_in_the_background(Stage& stage, ClientProcess& client, Duration duration) {
  for (Duration after{}; after < duration; after += 250ms)
    stage.world.after(after, [&stage, &client] { stage.start(client, {.key = "gold", .timeout = 200ms}); });
}

inline void add_a_watching_client(Stage& stage) {
  ask_in_the_background(stage, stage.client(), 20s);
  stage.world.run_for(1s);
}

}  // namespace tessera::sim
