// The hashes that place keys and check bytes.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/random.h"
#include "format/index_part.h"
#include "format/slice.h"

namespace tessera {

// Non-linear, unlike a CRC, so that a wrongly decoded mix of records does not pass.
uint64_t checksum(Bytes bytes);

// All that a key's hash depends on, besides the key. It is fixed when the cluster is created.
struct HashSeed {
  // NOLINTNEXTLINE(google-explicit-constructor): a number alone is the seed of a cluster of format 3.
  constexpr HashSeed(uint64_t its_value = 0) : value(its_value) {}

  uint64_t value;
  // The most shards that the cluster can come to have. It is 0 in one that was created before format 4, where
  // keys of any form may be stored by their hash alone, and so none is placed.
  uint16_t places = 0;
  uint8_t most_splits = 0;

  uint32_t roots() const { return places >> most_splits; }
  // A record stays as it is when its shard splits, so its checks go by the root.
  uint64_t for_records(ShardId shard) const { return mix(value + (places == 0 ? shard : shard % roots())); }
};

// The number N of a key that ends in "{@N}", with 1 to 19 decimal digits.
std::optional<uint64_t> place_named_by(Bytes key);

struct KeyHash {
  uint64_t low = 0;
  uint64_t high = 0;

  KeyHash() = default;
  // The hash of a placed key lies in the smallest slice that shard N % places can come to have.
  KeyHash(Bytes key, HashSeed seed);

  // The key's root, given their number. See Cluster::shard_of() for the shard that has it now.
  ShardId shard(uint32_t shards) const { return static_cast<ShardId>(((high >> 37) * shards) >> 27); }
  HashSlice slice(uint32_t roots, uint32_t splits) const {
    return HashSlice::at(roots, splits, shard(roots << splits));
  }
  // Where in its shard's share of the hash the key lies. It picks the key's table. With twice the shards,
  // each would have one half of these positions, in the same order.
  uint32_t position(uint32_t shards) const {
    return static_cast<uint32_t>(((high >> 37) * shards) >> 10) % kPositions;
  }
  uint32_t fingerprint() const { return static_cast<uint32_t>(low_bits(high, 15)); }
  // It picks the key's buckets in that table.
  uint32_t tag() const { return static_cast<uint32_t>(low >> 32); }
  // 64 bits that are random also among the keys of one place.
  uint64_t identity() const { return high ^ low; }

  friend bool operator==(const KeyHash&, const KeyHash&) = default;
};

}  // namespace tessera
