// A run of a shard's index, reduced to what says where a record lies: 8 bytes a key and 2 a bucket.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/segment.h"

namespace tessera {

class IndexPage {
 public:
  // Whether a page has an entry for such a slot. A record leaves the log within seconds. And a large one
  // costs more to read in vain than the round trip that a right guess saves.
  static bool keeps(const Geometry& geometry, Slot slot);
  static uint64_t most_bytes(uint64_t slots);

  // `words` are whole buckets, as a copy with this mask stores them.
  IndexPage(const Geometry& geometry, std::span<const Word> words, Word mask);

  // A slot with the address and length of the first entry that has this fingerprint, and with no version.
  std::optional<Slot> find(uint64_t bucket, uint32_t fingerprint) const;
  uint64_t bytes() const;

  void for_each_address(auto visit) const {
    for (const Entry& entry : entries_) visit(entry.address * kRecordAlignment);
  }

 private:
  static constexpr int kLengthBits = 13;
  struct Entry {
    uint64_t fingerprint : 15;
    uint64_t address : 36;  // These two count units of kRecordAlignment.
    uint64_t length : kLengthBits;
  };

  static uint64_t bytes_for(uint64_t buckets, uint64_t entries);

  std::vector<uint16_t> starts_;  // Of each bucket's entries, and then their end.
  std::vector<Entry> entries_;
};

}  // namespace tessera
