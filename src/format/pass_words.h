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

// Where a backup listens. It writes this, and then makes Call::kBackUp.
struct Doorbell {
  uint32_t check = 0;
  uint32_t id = 0;              // Random, and not 0.
  std::array<char, 16> host{};  // Text, or else the bytes of an IPv6 address.
  uint16_t port = 0;
  uint16_t is_ipv6 = 0;

  uint32_t checksum() const;
  std::string address() const;
};

struct PassWords {
  Doorbell doorbell;
  // Clients write kRaised to these: ahead of a frame with a guard, and when they wait for a sync.
  uint16_t guarded = 0;
  uint16_t awaited = 0;
  PassWord begun;  // The latest pass that the keeper has begun.
  PassWord saved;  // A restore from any archiver has all that was published before this pass began.

  static constexpr uint16_t kRaised = UINT16_MAX;
  static RegionOffset at(const Directory& directory, ShardId shard) {
    return directory.draft(shard) - sizeof(PassWords);
  }
};
static_assert(sizeof(PassWords) == Directory::kArchiveBytes);

}  // namespace tessera
