// What must hold between one view of a shard and the next. It is checked before every commit.
#pragma once

#include "format/view.h"

namespace tessera {

// Stops the program if going from `before` to `next` would break an invariant of docs/protocol.md.
void check_succession(const View& before, const View& next);

}  // namespace tessera
