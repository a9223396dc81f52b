// How often and how long the guard asks the kernel for what no event tells of.
#pragma once

#include "verbs/env.h"

namespace tessera::gateway {

constexpr Duration kLookInterval = 2ms;
constexpr Duration kFollowInterval = 25ms;
// A closed socket holds at most 4 MiB by default, which takes less than this at 100 Mbit/s.
constexpr Duration kLongestDrain = 400ms;

}  // namespace tessera::gateway
