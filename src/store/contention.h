// When a writer waits for others, and for how long. Only fairness rests on this, never safety.
#pragma once

#include "store/lookup.h"

namespace tessera {

class Contention {
 public:
  Contention(Shard& shard, KeyHash hash, uint64_t write_id, Time begin)
      : shard_(shard), key_(static_cast<uint32_t>(hash.low)), write_id_(write_id), begin_(begin) {}

  // Whether this claim has stood unchanged for so long that its holder is presumably dead.
  bool is_stale(Sighting seen);
  // Whether it is the first claim that is_stale() saw after a fault.
  bool left_by_fault(Sighting seen) const {
    return seen.slot.claims() > 0 && seen.slot.granted_number() == left_by_fault_;
  }
  // Whether an older writer of this key has asked the others to stand back.
  bool must_stand_back(const Route& route);

  void count_loss();
  void note_fault(const Route* route);
  uint32_t losses() const { return losses_; }
  // Counts a loss, and returns how long to wait before looking again.
  Duration back_off();
  // Asks for priority if it has been losing for a while, and says whether it did.
  bool press(const Route& route);
  // It has the claim now, and lets any writer that has waited take the priority word.
  void pass_on(const Route& route);
  void withdraw(const Route& route);

 private:
  struct Watched {
    uint32_t index;
    uint64_t number;
    Time since;
  };
  uint32_t place() const { return shard_.priorities().place_of(key_); }
  const PriorityWord& priority() const { return shard_.priorities().at(place()); }
  // Names this write, and the epoch in which it asks.
  uint64_t ticket() const;
  bool priority_is_stale() const;

  Shard& shard_;
  uint32_t key_;
  uint64_t write_id_;
  Time begin_;
  std::optional<Time> losing_since_;
  uint32_t losses_ = 0;
  std::optional<PriorityWord> asked_;
  uint32_t asked_at_ = 0;  // The place.
  bool passed_on_ = false;
  bool follows_another_ = false;  // Whose claim it then leaves alone, however slow that writer is.
  bool after_fault_ = false;
  uint64_t left_by_fault_ = 0;  // The number of the first claim that was seen after it.
  std::vector<Watched> watched_;
};

}  // namespace tessera
