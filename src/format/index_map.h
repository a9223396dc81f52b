// Which slots a shard's index has, which of them a key may be in, and where their bytes are.
//
// The index is a list of parts, in the order of their keys' positions. A part is a run of tables, and all the
// buckets of a key lie in one table (see IndexShape). An index of format 3 is one part of one table.
//
// Each part starts with an extent, and holds its slots, their anchors, its latches and the slots' deeds. Its
// slot numbers start at a multiple of the words in an extent, so they stay the same while other parts come
// and go.
#pragma once

#include <compare>
#include <vector>

#include "base/check.h"
#include "format/anchor.h"
#include "format/deed.h"
#include "format/index_shape.h"
#include "format/view.h"

namespace tessera {

// A slot and its anchor.
constexpr uint64_t kIndexBytesPerSlot = kWordBytes + sizeof(Anchor);

inline uint64_t extents_of(const IndexPart& part, const Geometry& geometry) {
  const uint64_t each = kIndexBytesPerSlot + (part.latches != 0 ? sizeof(Deed) : 0);
  return divide_up((each * part.tables * part.table_slots) + (part.latches * kWordBytes),
                   geometry.extent_bytes);
}

// How many slots of a part of that scale fit in so many bytes, with all that belongs to them.
inline uint64_t slots_that_fit(uint64_t bytes, uint64_t scale) {
  const uint64_t of_64 =
      (64 * (kIndexBytesPerSlot + sizeof(Deed))) + divide_up(64 * kWordBytes * latches_for(scale), scale);
  return 64 * bytes / of_64;
}

// How far a pass over an index has come. Unlike a slot's number, it outlasts the moves of other tables.
struct IndexPoint {
  uint32_t position = 0;  // Where the table begins.
  uint32_t offset = 0;    // Of the slot in that table.

  friend auto operator<=>(const IndexPoint&, const IndexPoint&) = default;
};
constexpr IndexPoint kEndOfIndex{kPositions, 0};

struct IndexTable {
  uint32_t begin;
  uint32_t end;
  SlotIndex first;
  IndexShape shape;
};

class IndexMap {
 public:
  struct Part : IndexPart {
    uint32_t end;
    uint64_t first_extent;  // Counted from the start of the index.
    IndexShape shape;

    SlotIndex first_slot_at(uint32_t position) const {
      return first_live_slot() + ((position - begin) / width * table_slots);
    }
  };

  IndexMap(const Geometry& geometry, std::span<const IndexPart> parts, uint32_t splits = 0);

  std::span<const Part> parts() const { return parts_; }
  std::span<const uint16_t> parts_by_stride() const { return by_stride_; }
  uint64_t slots() const { return slots_; }
  uint64_t bytes() const { return bytes_; }
  uint64_t extents() const { return extents_; }
  bool has_deeds() const { return parts_.front().latches != 0; }
  // Above the number of every slot.
  uint64_t end_of_numbers() const;

  // ---- By key ----

  uint32_t position_of(KeyHash hash) const { return hash.position(shards_); }
  const Part& part_at(uint32_t position) const {
    // A branch would be mispredicted half of the time.
    const Part* found = parts_.data();
    for (size_t left = parts_.size(); left > 1; left -= left / 2)
      found += found[left / 2].begin <= position ? left / 2 : 0;
    return *found;
  }
  const Part& part_for(KeyHash hash) const { return part_at(position_of(hash)); }
  IndexTable table_at(uint32_t position) const;
  // Those that have any of these positions.
  std::vector<IndexTable> tables(uint32_t begin, uint32_t end) const;

  // The first slots of the key's buckets. They need not differ.
  std::array<SlotIndex, kKeyBuckets> buckets(KeyHash hash) const {
    const uint32_t position = position_of(hash);
    const Part& part = part_at(position);
    const uint32_t first = part.first_slot_at(position);
    auto starts = part.shape.buckets(hash.tag());
    for (SlotIndex& start : starts) start += first;
    return starts;
  }
  uint32_t place_of(KeyHash hash, SlotIndex index) const { return place_among(buckets(hash), index); }
  SlotIndex slot_at(KeyHash hash, uint32_t place) const { return slot_among(buckets(hash), place); }

  // ---- By slot ----

  // Whether a slot has that number. A table that has gone keeps its bytes, and they are out of date.
  bool holds(SlotIndex index) const {
    if (index >> stride_shift_ >= by_stride_.size()) return false;
    const Part& part = part_of(index);
    if (TESSERA_MUTANT(gone_tables_count)) return index - part.first_slot < part.tables * part.table_slots;
    return index - part.first_live_slot() < part.live_slots();
  }
  // Since when the number has meant the slot that it means now. It is empty if it means none.
  std::optional<Epoch> epoch_of(SlotIndex index) const {
    return holds(index) ? std::optional(part_of(index).epoch) : std::nullopt;
  }

  // The rest take only slots that it holds. Offsets count from the start of the index.
  const Part& part_of(SlotIndex index) const { return parts_[by_stride_[index >> stride_shift_]]; }
  uint64_t slot_offset(SlotIndex index) const {
    const Part& part = part_of(index);
    return ((part.first_extent << stride_shift_) + (index - part.first_slot)) * kWordBytes;
  }
  uint64_t anchor_offset(SlotIndex index) const {
    const Part& part = part_of(index);
    return (((part.first_extent << stride_shift_) + (uint64_t{part.tables} * part.table_slots)) *
            kWordBytes) +
           ((index - part.first_slot) * sizeof(Anchor));
  }
  // Of the keys whose first bucket has this slot.
  uint64_t latch_offset(SlotIndex index) const {
    const Part& part = part_of(index);
    const uint64_t buckets = uint64_t{part.tables} * part.table_slots / kBucketSlots;
    return latches_at(part) +
           (uint64_t{(index - part.first_slot) / kBucketSlots} * part.latches / buckets * kWordBytes);
  }
  uint64_t deed_offset(SlotIndex index) const {
    const Part& part = part_of(index);
    return latches_at(part) + (part.latches * kWordBytes) + ((index - part.first_slot) * sizeof(Deed));
  }
  // The slots from this one to the end of its part. Their numbers, bytes and anchors follow each other.
  uint32_t slots_from(SlotIndex index) const {
    return part_of(index).live_slots() - (index - part_of(index).first_live_slot());
  }
  IndexPoint point_of(SlotIndex index) const;
  // If the point's table has been replaced, this may be any slot of the table that has its position now.
  SlotIndex slot_at(IndexPoint point) const;

 private:
  uint64_t latches_at(const Part& part) const {
    return ((part.first_extent << stride_shift_) * kWordBytes) +
           (kIndexBytesPerSlot * part.tables * part.table_slots);
  }

  std::vector<Part> parts_;
  std::vector<uint16_t> by_stride_;  // For each extent's worth of numbers, the part that has them, or else 0.
  uint32_t shards_;
  int stride_shift_;
  uint64_t slots_ = 0;
  uint64_t bytes_ = 0;
  uint64_t extents_ = 0;
};

}  // namespace tessera
