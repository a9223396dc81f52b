#pragma once

#include "verbs/env.h"

namespace tessera {

// A point in one client's history. The order is exact even when the clock is not.
struct Moment {
  Time time;
  uint64_t order = 0;  // 0: never.
};

// Whether what a READ that was sent at `read` showed can be relied on for a request that began at `begin`, if
// it holds for `lease`.
inline bool covers(Moment read, Moment begin, Duration lease) {
  return read.order > begin.order || (read.order != 0 && begin.time - read.time < lease);
}

inline Moment earlier(Moment a, Moment b) { return a.order < b.order ? a : b; }

}  // namespace tessera
