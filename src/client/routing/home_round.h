// A round of verbs to a shard's home, which cannot be awaited without reading the epoch behind them.
#pragma once

#include "client/routing/shard.h"

namespace tessera {

// Awaiting it yields whether the home answered every verb and then still showed the route's epoch. If not,
// what was read may be the bytes of a home that has been fenced. See invariant 5 in docs/protocol.md.
// Row::await_home does the same for a step of a get or a write.
class [[nodiscard]] HomeRound : public Round {
 public:
  HomeRound(Shard& shard, const Route& route) : shard_(shard), route_(route) {}

  Link& home() const { return route_.home().peer->link(); }
  void read_range(CopyOffset offset, MutableBytes into) { route_.read(*this, route_.home(), offset, into); }
  // The word arrives as it is stored. See Route::loaded.
  void read_slot(SlotIndex index, Word& stored) {
    read(home(), route_.slot_address(index), mutable_bytes_of(stored));
  }

  // Of the view that the home showed behind the verbs.
  uint64_t revision() const { return signs_.epoch.revision; }

  struct Answer {
    HomeRound& round;

    bool await_ready() const noexcept { return round.await_ready(); }
    void await_suspend(std::coroutine_handle<> waiter) const noexcept { round.await_suspend(waiter); }
    [[nodiscard]] bool await_resume() const {
      return !round.failed() && round.shard_.home_shows_epoch(round.route_, round.signs_);
    }
  };
  Answer operator co_await() {
    shard_.read_signs(*this, home(), signs_);
    return {*this};
  }

 private:
  Shard& shard_;
  const Route& route_;
  Signs signs_;
};

}  // namespace tessera
