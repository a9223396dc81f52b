// The bytes of a backup file, as docs/formats.md describes them.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tessera::backup {

constexpr std::array<char, 8> kMagic = {'T', 'E', 'S', 'S', 'E', 'R', 'A', 'B'};
constexpr uint32_t kScanFormat = 1;     // Blocks follow the header, as below.
constexpr uint32_t kInstantFormat = 2;  // Batches do. See backup/instant_files.h.
constexpr size_t kMaxPayloadBytes = 8 * kMiB;

struct FileHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t version = kScanFormat;
  uint32_t reserved = 0;
  int64_t started_at_ms = 0;
  uint64_t id = 0;  // Random.
  uint64_t checksum = 0;
};
static_assert(sizeof(FileHeader) == 40);

struct BlockHeader {
  uint64_t checksum = 0;
  uint32_t payload_bytes = 0;
  uint32_t entries = 0;  // 0 in the last block, whose payload is the number of entries in the file.
};
static_assert(sizeof(BlockHeader) == 16);

struct Entry {
  Bytes key;
  Bytes value;
  int64_t expires_at_ms = 0;
  bool absent = false;  // Only an archive has these two.
  Bytes request_ids;
  uint8_t type = 0;  // A tessera_type.

  friend bool operator==(const Entry&, const Entry&) = default;
};

uint64_t checksum_of(const FileHeader& header);
// It depends on the file and the offset too, so a whole block that is in the wrong place fails it.
uint64_t checksum_of(Bytes block, const FileHeader& file, uint64_t offset);

class BlockBuilder {
 public:
  static BlockBuilder last(uint64_t entries_in_file);

  void add(const Entry& entry);
  uint32_t entries() const { return entries_; }
  size_t size() const { return bytes_.size(); }
  // Small blocks stay in the cache, and leave room for one more entry of any size.
  bool full() const { return size() >= kMiB / 2; }

  // The block's bytes, until clear().
  Bytes seal(const FileHeader& file, uint64_t offset);
  void clear();

 private:
  std::string bytes_ = std::string(sizeof(BlockHeader), '\0');
  uint32_t entries_ = 0;
};

// Returns false unless the payload is exactly `count` entries that the store would take.
bool decode_entries(Bytes payload, uint32_t count, std::vector<Entry>& entries);

}  // namespace tessera::backup
