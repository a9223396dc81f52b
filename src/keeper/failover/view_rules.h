// What must hold between one view of a shard and the next. It is checked before every commit.
#pragma once

#include "format/view.h"

namespace tessera {

// Whether `next` is unproven and lacks a copy, so that nobody acts on it. It then keeps the generation and
// the origin of `before`, so that a draft which turns up on a missing server can still follow it.
bool only_waits(const View& before, const View& next);

// Stops the program if going from `before` to `next` would break an invariant of docs/protocol.md.
void check_succession(const View& before, const View& next);

}  // namespace tessera
