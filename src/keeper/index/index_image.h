// New tables, in the keeper's memory, that mirror the keys of some tables of the index in use. It does no
// I/O.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "keeper/index/slot_runs.h"

namespace tessera {

// What places a key in any index of its shard.
struct KeyTag {
  uint32_t position = 0;
  uint32_t tag = 0;
  uint64_t identity = 0;  // For its deed.
};

class IndexImage {
 public:
  // Both lists have the same positions. `seed` gives the versions of the empty slots.
  IndexImage(std::vector<IndexTable> from, std::vector<IndexTable> to, uint64_t seed);
  // A large one takes several steps to fill with empty slots, so that a failover need not wait for all of
  // them. Nothing else may be called until then.
  bool is_laid_out() const {
    return slots_.size() == new_slots_.size() && moved_to_.size() == old_slots_.size();
  }
  void lay_out_more();

  // Nothing says which key a lost slot held, so it goes to every bucket where that key would now be looked
  // for. Those buckets must have room, so all the lost slots come before any key.
  void add_lost(SlotAt seen);
  // For a lost slot that the new index does without.
  void drop_lost(SlotAt seen) { lost_[seen.index] = seen.slot.with_claims(0); }

  enum class Update : uint8_t {
    kDone,
    kNewKey,      // The slot holds a key that the image lacks. Learn its tag, and call add_key.
    kImpossible,  // The slot is damaged, or it is or was lost and has changed.
  };
  // Takes note of what a slot of the old index holds now.
  Update update(SlotAt seen);
  // False if the key's buckets are full.
  bool add_key(SlotAt seen, KeyTag key);

  // The slots of all the new tables, end to end. The rest of this class counts them so.
  std::span<const Slot> slots() const { return slots_; }
  Deed deed(uint64_t rank) const { return Deed::for_slot(origins_[rank].identity, slots_[rank]); }
  const SlotRuns& numbers() const { return new_slots_; }
  // Slots below `end` have been copied out. From now on take_changes() names those of them that change.
  void copied_up_to(uint64_t end) { copied_ = end; }
  uint64_t copied() const { return copied_; }
  std::vector<SlotIndex> take_changes() { return std::exchange(changes_, {}); }

 private:
  static constexpr SlotIndex kNowhere{~uint32_t{0}};

  // What the image knows of the key in one of its slots.
  struct Origin {
    SlotIndex index = kNowhere;  // Among the old slots. Lost slots have none.
    uint32_t key_tag = 0;
    uint64_t identity = 0;
  };

  void put(SlotIndex bucket, Slot slot, Origin origin);
  std::optional<SlotIndex> make_room(const IndexTable& table, std::span<const SlotIndex> buckets,
                                     uint32_t most_free);
  void set(SlotIndex index, Slot slot);
  void add_lost_to(uint64_t bucket, Slot lost, uint64_t counted);
  uint32_t free_slots(SlotIndex first) const;

  SlotRuns old_slots_;
  SlotRuns new_slots_;
  // Their first slots are counted end to end.
  std::vector<IndexTable> from_;
  std::vector<IndexTable> to_;
  uint64_t seed_;
  std::vector<Slot> slots_;
  std::vector<Origin> origins_;
  std::vector<SlotIndex> moved_to_;  // For each of the old slots.
  std::map<SlotIndex, Slot> lost_;   // By their places in the old index.
  uint64_t copied_ = 0;
  std::vector<SlotIndex> changes_;
};

}  // namespace tessera
