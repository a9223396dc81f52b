// What one thread needs to run the turns of any connection. They all share it, so it stays in that core's
// cache.
#pragma once

#include <atomic>
#include <functional>

#include "base/buffer.h"
#include "verbs/wire.h"

namespace tessera::memserver {

// Only one thread adds to it, and any may read it.
class Counter {
 public:
  void add(uint64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct alignas(64) Workspace {
  // Input is left over from one turn to the next, and replies run past the end of a turn, by less than this.
  static constexpr size_t kSpareBytes = 256;
  static_assert(sizeof(wire::Proof) < kSpareBytes && sizeof(wire::Welcome) < kSpareBytes);

  explicit Workspace(size_t its_turn_bytes)
      : turn_bytes(std::max<size_t>(its_turn_bytes, kWordBytes)),
        input(turn_bytes + kSpareBytes),
        replies(turn_bytes + kSpareBytes) {}

  // What one connection may move each way before others get their turn, and what is buffered for it. A READ
  // or WRITE that spans turns is split between words.
  const size_t turn_bytes;
  const Buffer input;
  const Buffer replies;

  // The simulator has one real thread. With this it ends a turn before a verb, where another could have run.
  std::function<bool(wire::Verb)> ends_turn_before;

  Counter verbs;
  Counter bytes_received;
  Counter bytes_sent;
};

}  // namespace tessera::memserver
