// Where a key may lie in one table of an index. See IndexMap.
//
// A table is a run of buckets. A key's tag picks two of them, and an insert takes the emptier. If both are
// full it takes a third, in the overflow area, which is the last 32nd of the table. That area holds under
// half a percent of the keys, so a get reads the third bucket only if the other two lack its key.
#pragma once

#include <algorithm>
#include <array>

#include "format/slot.h"

namespace tessera {

constexpr uint32_t kUsualBuckets = 2;
constexpr uint32_t kKeyBuckets = kUsualBuckets + 1;
// A key's place is which of its buckets holds it, times kBucketSlots, plus which slot of that bucket.
constexpr uint32_t kPlaces = kKeyBuckets * kBucketSlots;
constexpr uint64_t kMaxIndexSlots = (uint64_t{1} << 32) - kBucketSlots;

// kPlaces or more if that slot is in none of the buckets that have these first slots.
inline uint32_t place_among(const std::array<SlotIndex, kKeyBuckets>& starts, SlotIndex index) {
  const auto bucket = std::ranges::find(starts, index - (index % kBucketSlots)) - starts.begin();
  return (static_cast<uint32_t>(bucket) * kBucketSlots) + (index % kBucketSlots);
}
inline SlotIndex slot_among(const std::array<SlotIndex, kKeyBuckets>& starts, uint32_t place) {
  return starts[place / kBucketSlots % kKeyBuckets] + (place % kBucketSlots);
}

class IndexShape {
 public:
  // A run of buckets, by their numbers.
  struct Area {
    uint64_t first;
    uint64_t count;

    bool holds(uint64_t bucket) const { return bucket - first < count; }
    // Keeps the order of hashes, so that one bucket's keys go to neighbouring buckets of another size.
    uint64_t pick(uint32_t hash) const { return first + ((hash * count) >> 32); }
  };

  // In a table of under 32 buckets, the last serves both areas.
  explicit IndexShape(uint64_t slots)
      : buckets_(slots / kBucketSlots),
        main_{0, buckets_ - (buckets_ / 32)},
        overflow_{std::min(main_.count, buckets_ - 1), std::max<uint64_t>(buckets_ / 32, 1)} {}

  uint64_t slots() const { return buckets_ * kBucketSlots; }
  Area main() const { return main_; }
  Area overflow() const { return overflow_; }

  // The size at which each bucket of the main area becomes exactly two.
  uint64_t doubled_slots() const { return ((2 * buckets_) + (buckets_ % 32 / 16)) * kBucketSlots; }

  // The first slots of the key's buckets. They need not differ.
  std::array<SlotIndex, kKeyBuckets> buckets(uint32_t key_tag) const {
    const uint64_t bits = mix(key_tag);
    const auto start = [](Area area, uint64_t hash) {
      return static_cast<SlotIndex>(area.pick(static_cast<uint32_t>(hash)) * kBucketSlots);
    };
    return {start(main_, bits >> 32), start(main_, bits), start(overflow_, key_tag)};
  }

 private:
  uint64_t buckets_;
  Area main_;
  Area overflow_;
};

// Each slot of a new table starts at a random version of 46 bits, and a key takes its version along when it
// moves to another table. So a version also says which slot's history it belongs to: a record, a token or a
// hint needs no slot number, and one from elsewhere matches by chance once in 2^46 tries.
inline Slot fresh_slot(uint64_t seed, SlotIndex index) {
  return Slot::unused(SlotVersion{mix(mix(seed) + index) >> 18});
}

// Whether a slot at version `later` has come from one at `earlier`, given that their fingerprints agree. It
// may say no for a key that has been written more than a million times in between.
inline bool same_history(SlotVersion earlier, SlotVersion later) {
  return later - earlier < uint64_t{1} << 20;
}

}  // namespace tessera
