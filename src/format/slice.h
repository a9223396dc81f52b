// Which part of the hash each shard has. See "A split" in docs/protocol.md.
//
// The shards that a cluster is created with are its roots, and have equal slices of the hash in the order of
// their numbers. A split halves a slice. The shard keeps the lower half, and its child gets the upper half
// and the next free number. Shards split in the order of their numbers, so those are always 0 to n - 1.
#pragma once

#include <bit>

#include "base/numbers.h"

namespace tessera {

constexpr uint32_t kMostSplits = 7;

struct HashSlice {
  uint32_t roots = 1;
  uint32_t splits = 0;  // That lie between its root and this slice.
  ShardId shard{};

  // Of all the slices of that size, the one that has `rank` of them before it in the hash.
  static HashSlice at(uint32_t roots, uint32_t splits, uint32_t rank) {
    return {roots, splits, ShardId{(rank >> splits) + (roots * reversed(rank, splits))}};
  }
  // That of a shard, while the cluster has so many.
  static HashSlice among(uint32_t roots, uint32_t shards, ShardId shard) {
    HashSlice slice{roots, static_cast<uint32_t>(std::bit_width(shard / roots)), shard};
    while (slice.child() < shards) ++slice.splits;
    return slice;
  }

  // So many slices of this size make the whole hash.
  uint32_t count() const { return roots << splits; }
  uint32_t rank() const { return (root() << splits) | reversed(shard / roots, splits); }
  ShardId root() const { return ShardId{shard % roots}; }
  // The shard that its next split makes.
  ShardId child() const { return shard + count(); }
  // A cluster in which a shard has this slice has at least so many.
  uint32_t least_shards() const { return splits == 0 ? roots : (shard % (count() / 2)) + (count() / 2) + 1; }
  // Tells it from the other slices of its root, of any size. It is 0 for the root's own.
  uint8_t label() const { return static_cast<uint8_t>((1U << splits) + (shard / roots) - 1); }
  HashSlice with_label(uint8_t label) const {
    const uint32_t first = std::bit_floor(label + 1U);
    return {roots, static_cast<uint32_t>(std::countr_zero(first)), root() + (roots * (label + 1 - first))};
  }
  bool contains(HashSlice other) const { return other.splits >= splits && other.shard % count() == shard; }

  friend bool operator==(const HashSlice&, const HashSlice&) = default;

 private:
  static uint32_t reversed(uint32_t number, uint32_t bits) {
    return __builtin_bitreverse8(static_cast<uint8_t>(number)) >> (8 - bits);
  }
};

}  // namespace tessera
