// When a writer waits for others, and for how long. Only fairness rests on this, never safety.
#pragma once

#include "store/lookup.h"

namespace tessera {

class Contention {
 public:
  Contention(Shard& shard, KeyHash hash, uint64_t ticket)
      : shard_(shard), key_(static_cast<uint32_t>(hash.low)), ticket_(ticket) {}

  // Whether this claim has stood unchanged for so long that its holder is presumably dead.
  bool is_stale(Sighting seen);
  // Whether an older writer of this key has asked the others to stand back.
  bool must_stand_back(const Route& route);

  void count_loss();
  uint32_t losses() const { return losses_; }
  // Counts a loss, and returns how long a writer that began at `begin` should wait before it looks again.
  Duration back_off(Time begin);
  // Asks for priority if it has been losing for a while, and says whether it did.
  bool press(const Route& route, Time begin);
  void withdraw(const Route& route);
  void note_round_trip(Duration time) { round_trip_ = time; }

 private:
  struct Watched {
    uint32_t index;
    uint64_t number;
    Time since;
  };
  bool priority_is_stale() const;

  Shard& shard_;
  uint32_t key_;
  uint64_t ticket_;
  uint32_t losses_ = 0;
  Duration round_trip_{0};
  std::optional<PriorityWord> asked_;
  std::vector<Watched> watched_;
};

}  // namespace tessera
