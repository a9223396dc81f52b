// The words on a shard's home by which a client waits for the archive. See docs/protocol.md.
#pragma once

#include "format/directory.h"

namespace tessera {

struct PassWord {
  uint64_t number = 0;
  // Only in `saved`, and on the standbys too: a disk whose last batch has a lower number may lack changes
  // that have left the log.
  uint64_t last_batch : 48 = 0;
  uint64_t check : kWordCheckBits = 0;

  Word word() const { return with_word_check(as_word(*this)); }
};

// Empty if it is damaged beyond repair.
inline std::optional<PassWord> checked(PassWord stored) {
  const PassWord word = corrected(stored);
  return passes_word_check(as_word(word)) ? std::optional(word) : std::nullopt;
}

struct PassWords {
  PassWord begun;    // The latest pass that the keeper has begun.
  PassWord saved;    // Every archiver has synced all that was published before this pass began.
  PassWord shipped;  // Reserved for a standby region.

  static RegionOffset at(const Directory& directory, ShardId shard) {
    return directory.draft(shard) - sizeof(PassWords);
  }
};

}  // namespace tessera
