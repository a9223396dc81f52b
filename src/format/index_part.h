// One part of a shard's index, as a view lists it. See IndexMap.
#pragma once

#include "base/numbers.h"

namespace tessera {

// A shard's share of the hash is cut into so many positions. See KeyHash::position.
constexpr uint32_t kPositions = 1 << 17;

// A run of equal tables, in extents of its own. It has the positions up to where the next part begins.
struct IndexPart {
  uint32_t begin = 0;
  uint32_t width = kPositions;  // The positions of each table. The last may have fewer.
  uint32_t table_slots = 0;
  uint16_t tables = 1;     // That it was made with.
  uint16_t gone = 0;       // So many of them, at its start, have given their keys to another part.
  SlotIndex first_slot{};  // The number of the first table's first slot, even if that table has gone.
  Epoch epoch{};           // The first in which its slots had these numbers.
  uint8_t generation = 0;  // It differs from those of the parts that had its positions before.
  uint32_t latches = 0;    // With any, its slots have deeds. The one table of format 3 has none.

  // The slots of an index whose tables were all as full as these. Hashes spread keys evenly over positions.
  uint64_t scale() const { return uint64_t{table_slots} * kPositions / width; }
  uint32_t live_slots() const { return static_cast<uint32_t>(tables - gone) * table_slots; }
  SlotIndex first_live_slot() const { return first_slot + (uint32_t{gone} * table_slots); }

  friend bool operator==(const IndexPart&, const IndexPart&) = default;
  void fields(auto& io) {
    io(begin, width, table_slots, tables, gone, first_slot, epoch, generation);
    io.tagged(135, latches);
  }
};

}  // namespace tessera
