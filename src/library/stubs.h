// The library's own note of each request that went straight to the store. Like a Ticket it outlives a store
// that had to be discarded, but it holds no copy of anything, and a whole tick's lie in a few cache lines.
#pragma once

#include "library/ticket.h"

namespace tessera::library {

class Stubs {
 public:
  struct Stub {
    uint64_t tag = 0;
    uint32_t next_free = 0;
    bool in_use = false;
    bool writes = false;
    bool calls_back = false;
    bool lost = false;
  };

  // Returns the tag by which the store knows the request. It is odd, unlike that of a ticket.
  [[gnu::always_inline]] uint64_t add(const tessera_request& request) {
    if (in_use_ == 0) {  // Each tick takes them in order.
      stubs_.clear();
      first_free_ = 0;
    }
    if (first_free_ == stubs_.size()) stubs_.emplace_back().next_free = first_free_ + 1;
    Stub& stub = stubs_[first_free_];
    prefetch_beyond(&stub);
    stub.tag = request.tag;
    stub.in_use = true;
    stub.writes = is_write(request.op);
    stub.calls_back = has_function(request);
    ++in_use_;
    return (2 * uint64_t{std::exchange(first_free_, stub.next_free)}) + 1;
  }
  static bool names_one(uint64_t store_tag) { return store_tag % 2 == 1; }
  // The stub can be read until the next add().
  const Stub& remove(uint64_t store_tag) {
    Stub& stub = stubs_[store_tag / 2];
    stub.in_use = stub.lost = false;
    stub.next_free = std::exchange(first_free_, static_cast<uint32_t>(store_tag / 2));
    --in_use_;
    return stub;
  }
  bool any_calls_back() const {
    return std::ranges::any_of(stubs_, [](const Stub& stub) { return stub.in_use && stub.calls_back; });
  }

  // The store has gone, and may have begun to carry out any of them.
  void lose_all() noexcept {
    for (Stub& stub : stubs_) stub.lost = stub.in_use;
    lost_ = in_use_;
    next_lost_ = 0;
  }
  bool has_lost() const { return lost_ > 0; }
  // Returns the result of one of those, with the store's tag.
  tessera_result take_lost() noexcept {
    while (!stubs_[next_lost_].lost) ++next_lost_;
    --lost_;
    const bool writes = stubs_[next_lost_].writes;
    return {.tag = (2 * next_lost_++) + 1, .status = status_of_lost(writes), .message = kNoMemory.message};
  }

 private:
  PooledVector<Stub> stubs_;
  uint32_t first_free_ = 0;
  size_t in_use_ = 0;
  size_t lost_ = 0;
  size_t next_lost_ = 0;  // None before it is.
};

}  // namespace tessera::library
