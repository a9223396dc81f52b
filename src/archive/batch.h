// A batch: the whole states of some keys of one shard. Keepers send batches, and archivers store the same
// bytes. docs/formats.md describes them.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "format/hash.h"

namespace tessera::archiver {

constexpr size_t kMaxPayloadBytes = 8 * kMiB;

struct Entry {
  Bytes key;
  Bytes value;
  int64_t expires_at_ms = 0;
  bool absent = false;  // It may still have request ids.
  Bytes request_ids;    // These two are as in a record.
  Bytes extensions;

  friend bool operator==(const Entry&, const Entry&) = default;
};

// Orders the keepers of a shard.
struct Author {
  uint64_t term = 0;
  uint64_t since = 0;  // Below the numbers of all its passes. An etcd that goes back can grant a term twice.

  friend auto operator<=>(const Author&, const Author&) = default;
};

// For a struct that starts with the checksum of its other bytes.
template <class Header>
uint64_t checksum_of(const Header& header) {
  return checksum(bytes_of(header).substr(sizeof header.checksum));
}

struct BatchHeader {
  // A base is a pass over all the keys. From its first batch to its last, every key that exists has an entry.
  enum Mark : uint32_t { kNone, kBeginsBase, kEndsBase };

  uint64_t checksum = 0;
  uint64_t previous = 0;  // The checksum of the stream's batch before this, or 0 in its first.
  uint64_t stream = 0;
  Author author;
  uint64_t number = 0;  // Of the pass. It follows the cluster's time, in Unix milliseconds.
  uint64_t payload_checksum = 0;
  uint32_t payload_bytes = 0;
  uint32_t mark = kNone;

  bool intact() const {
    return checksum == checksum_of(*this) && payload_bytes <= kMaxPayloadBytes && mark <= kEndsBase;
  }
};
static_assert(sizeof(BatchHeader) == 64);

struct Batch {
  BatchHeader header;
  Bytes bytes;  // With the header.

  Bytes payload() const { return bytes.substr(sizeof header); }
};

// The batch at the start of these bytes, if it is whole.
std::optional<Batch> parse_batch(Bytes bytes);

void encode_entry(const Entry& entry, std::string& payload);
// False unless the payload is nothing but entries that a store could hold.
bool decode_entries(Bytes payload, std::vector<Entry>& entries);

}  // namespace tessera::archiver
