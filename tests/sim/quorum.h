// Keeps a new standby incomplete, while the keeper's other work goes on.
#pragma once

#include "format/vote_only.h"
#include "stories.h"

namespace tessera::sim {

// Most of the votes are with servers that hold nothing, so only the keeper's commits are held up.
inline void withhold_quorum(Stage& stage, bool withholds) {
  for (const ServerProcess& server : stage.servers) {
    if (only_votes(server.role)) stage.network.reject(stage.keeper().machine, server.machine, withholds);
  }
}

}  // namespace tessera::sim
