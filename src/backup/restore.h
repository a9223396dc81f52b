// Writes a backup's keys to a serving cluster.
#pragma once

#include "backup/image.h"
#include "backup/loader.h"
#include "backup/selection.h"

namespace tessera::backup {

// What to do about the keys that the cluster has.
enum class Mode : uint8_t {
  kIntoEmpty,     // Refuse a whole restore if there are any.
  kKeepExisting,  // Leave them.
  kOverwrite,     // Replace them.
  kOnlyLost,      // Write only the keys that answer "lost".
};

struct RestoreOptions {
  unsigned threads = 1;
  Mode mode = Mode::kIntoEmpty;
  Selection selection;
};

// What is known of the keys that were lost, once they have been written.
struct LossReport {
  uint64_t number = 0;  // Of the accepted loss, or 0 if no key was lost.
  std::vector<std::string> older_keys;
  std::vector<std::pair<uint32_t, uint32_t>> unmatched_slots;  // Each with its shard first.
  std::vector<ShardId> blind_shards;
};

// It checks the whole image before it changes anything. `tally` is right even if it throws.
LossReport restore(const ClientSettings& settings, Image& image, RestoreOptions options, Tally& tally);

}  // namespace tessera::backup
