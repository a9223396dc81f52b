// A list of the cache lines that a burst of work will need, so that they can all be fetched at once. A thread
// that has slept would otherwise wait for each in turn, as it follows pointers from one to the next.
//
// The addresses are never read, so it does no harm if their memory has been freed.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/pool.h"

namespace tessera {

class WorkingSet {
 public:
  // With more, the first would be pushed out again, and most would go unused.
  static constexpr size_t kMostLines = 768;

  void add(const void* start, size_t bytes) {
    if (start == nullptr) return;
    const auto first = reinterpret_cast<uintptr_t>(start);
    for (uintptr_t line = first / kLineBytes; line * kLineBytes < first + bytes && !is_too_large(); ++line)
      lines_.push_back(line * kLineBytes);
  }
  template <class T>
  void add(const T* object) {
    add(object, sizeof(T));
  }
  bool is_too_large() const { return lines_.size() > kMostLines; }
  void clear() { lines_.clear(); }

  void prefetch() const {
    if (is_too_large()) return;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    for (const uintptr_t line : lines_) __builtin_prefetch(reinterpret_cast<const void*>(line), 1);
  }

 private:
  static constexpr uintptr_t kLineBytes = 64;

  PooledVector<uintptr_t> lines_;
};

}  // namespace tessera
