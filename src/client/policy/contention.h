// When a writer waits for others, and for how long. Only fairness rests on this, never safety.
#pragma once

#include "client/read/lookup.h"

namespace tessera {

class Contention {
 public:
  static constexpr int kIdBits = 42;

  // In a batch, a waiting writer's look waits this long for a message to ride on, before it makes its own.
  static constexpr Duration kRide = 1ms;
  static constexpr Duration kLate = 2s;

  Contention(Shard& shard, KeyHash hash, Time begin)
      : shard_(shard),
        key_(key_of(hash)),
        write_id_(1 + shard.cluster().random().below((uint64_t{1} << kIdBits) - 1)),
        begin_(begin) {}

  // Whether some writer has asked the key's others to stand back.
  static bool is_wanted(Shard& shard, KeyHash hash) {
    const Priorities& priorities = shard.priorities();
    if (!priorities.any_is_taken()) return false;
    const PriorityWord& word = priorities.at(priorities.place_of(key_of(hash)));
    return word.ticket != 0 && word.key == key_of(hash);
  }

  // Whether this claim has stood unchanged for so long that its holder is presumably dead.
  // A plain put is the less patient, because a holder that it overtakes is usually another plain put, which
  // then ends as overwritten.
  bool is_stale(SlotAt seen, bool plain_put = false);
  // Whether it is the first claim that is_stale() saw after a fault.
  bool left_by_fault(SlotAt seen) const {
    return seen.slot.claims() > 0 && seen.slot.granted_number() == left_by_fault_;
  }
  // This write has made that claim, or may have, and will neither use nor release it.
  void note_left(SlotAt claimed) { left_ = claimed; }
  // Whether the slot's latest claim is that one, for which it need not wait.
  bool is_own(SlotAt seen) const;
  // Whether an older writer of this key has asked the others to stand back.
  bool must_stand_back(const Route& route);

  void count_loss();
  void note_fault(const Route* route);
  uint32_t losses() const { return losses_; }
  bool has_long_been_losing() const;
  // Whether it has taken long, for whatever reason.
  bool is_late() const;
  // Counts a loss, and returns how long to wait before looking again.
  Duration back_off();
  // A waiting writer reads the priority words with each look at its slot. A plain put never asks for
  // priority, and so makes do with what the shard's writers read between them.
  void start_look(Round& round, const Route& route, Duration patience, bool plain_put);
  void end_look();
  // Asks for priority if it has been losing for a while, and says whether it did.
  bool press(const Route& route);
  bool has_priority() const { return priority().ticket == ticket(); }
  // It has the claim now, and lets any writer that has waited take the priority word.
  void pass_on(const Route& route);
  void withdraw(const Route& route);

 private:
  struct Watched {
    SlotIndex index;
    SlotVersion number;
    Time since;
  };
  static uint32_t key_of(KeyHash hash) {
    return static_cast<uint32_t>(low_bits(hash.low, PriorityWord::kKeyBits));
  }
  uint32_t place() const { return shard_.priorities().place_of(key_); }
  const PriorityWord& priority() const { return shard_.priorities().at(place()); }
  // Names this write, and the epoch in which it asks.
  uint64_t ticket() const;
  PriorityWord passed_on_word() const;
  bool priority_is_stale() const;

  Shard& shard_;
  uint32_t key_;
  uint64_t write_id_;
  Time begin_;
  std::optional<Time> losing_since_;
  uint32_t losses_ = 0;
  std::optional<PriorityWord> asked_;
  uint32_t asked_at_ = 0;      // The place.
  bool had_priority_ = false;  // Since it last asked.
  bool passed_on_ = false;
  // The round trip of the writer that has passed the word on, whose claim this one then leaves alone.
  std::optional<Duration> follows_another_;
  bool after_fault_ = false;
  SlotVersion left_by_fault_{};  // The number of the first claim that was seen after it.
  std::optional<SlotAt> left_;
  PooledVector<Watched> watched_;
  PooledVector<PriorityWord> shown_;  // It is empty unless the look under way reads them.
  Time look_due_at_;
};

}  // namespace tessera
