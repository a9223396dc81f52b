// Where clients tell a shard's keeper which segments they have to decode, so that it rebuilds those first.
// Only speed rests on it.
#pragma once

#include "format/directory.h"

namespace tessera {

// It lies on the home. A client overwrites any one sample now and then, and the keeper clears them.
struct MuchRead {
  static constexpr uint64_t kAt = 408;  // In a shard's part of the directory.
  static constexpr uint64_t kSamples = 2;

  std::array<uint32_t, kSamples> samples{};  // A segment's id plus 1, or 0.

  static RegionOffset place(const Directory& directory, ShardId shard, uint64_t sample = 0) {
    return directory.promise(shard) + kAt + (sample % kSamples * sizeof(uint32_t));
  }
};

}  // namespace tessera
