// Tells which keys several of the gateway's connections are writing. It forgets and confuses a few, so only
// speed may rest on it.
#pragma once

#include <atomic>
#include <vector>

#include "verbs/env.h"

namespace tessera::gateway {

// Any thread may use it.
class RecentWriters {
 public:
  // How long ago another writer began to write the key with that hash, if that was the last to do so.
  Duration since_rival(size_t key, uint64_t writer, Time now) const {
    const Entry last = entries_[key % kEntries].load(std::memory_order_relaxed);
    const Entry own = entry_of(key, writer, now);
    if (last.key != own.key || last.writer == own.writer) return Duration::max();
    return std::chrono::abs(static_cast<int32_t>(own.tick - last.tick) * kTick);
  }
  void note(size_t key, uint64_t writer, Time now) {
    entries_[key % kEntries].store(entry_of(key, writer, now), std::memory_order_relaxed);
  }

 private:
  static constexpr size_t kEntries = size_t{1} << 15;
  static constexpr Duration kTick = 16us;

  struct alignas(uint64_t) Entry {
    uint16_t key = 0;
    uint16_t writer = 0;
    uint32_t tick = 0;
  };

  static Entry entry_of(size_t key, uint64_t writer, Time now) {
    return {static_cast<uint16_t>((key / kEntries) | 1), static_cast<uint16_t>(writer),
            static_cast<uint32_t>((now - Time()) / kTick)};
  }

  std::vector<std::atomic<Entry>> entries_{kEntries};
};

}  // namespace tessera::gateway
