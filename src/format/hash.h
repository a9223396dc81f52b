// The hashes that place keys and check bytes.
#pragma once

#include "base/bytes.h"
#include "base/random.h"
#include "format/index_part.h"

namespace tessera {

// Non-linear, unlike a CRC, so that a wrongly decoded mix of records does not pass.
uint64_t checksum(Bytes bytes);

struct KeyHash {
  uint64_t low = 0;
  uint64_t high = 0;

  KeyHash() = default;
  KeyHash(Bytes key, uint64_t seed);

  ShardId shard(uint32_t shards) const { return static_cast<ShardId>(((high >> 37) * shards) >> 27); }
  // Where in its shard's share of the hash the key lies. It picks the key's table. With twice the shards,
  // each would have one half of these positions, in the same order.
  uint32_t position(uint32_t shards) const {
    return static_cast<uint32_t>(((high >> 37) * shards) >> 10) % kPositions;
  }
  uint32_t fingerprint() const { return static_cast<uint32_t>(low_bits(high, 15)); }
  // It picks the key's buckets in that table.
  uint32_t tag() const { return static_cast<uint32_t>(low >> 32); }

  friend bool operator==(const KeyHash&, const KeyHash&) = default;
};

}  // namespace tessera
