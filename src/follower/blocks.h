// The bytes of a backup file, as docs/formats.md describes them. Format 2 is written, and both are read.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "format/hash.h"

namespace tessera::backup {

constexpr std::array<char, 8> kMagic = {'T', 'E', 'S', 'S', 'E', 'R', 'A', 'B'};
constexpr uint32_t kFileFormat = 2;
constexpr size_t kMaxPayloadBytes = 16 * kMiB;
constexpr size_t kMovesInABlock = 65536;
constexpr size_t kIdBytes = 16;  // Of a request id, and of a transaction's id.

enum class FileKind : uint32_t {
  kWhole,    // It restores by itself, and ends with its only restore point.
  kChanges,  // Part of a continuous backup. It may have any number of points, and may stop anywhere.
};

struct FileHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t version = kFileFormat;
  FileKind kind = FileKind::kWhole;
  int64_t started_at_ms = 0;
  uint64_t id = 0;  // Random.
  // Format 1 lacks these two.
  uint64_t cluster_id = 0;
  uint64_t follows = 0;  // The id of the restore point that its changes build on, or 0 for an empty cluster.
  uint64_t checksum = 0;

  size_t stored_bytes() const { return version == 1 ? 40 : sizeof(FileHeader); }
};
static_assert(sizeof(FileHeader) == 56);

enum class BlockKind : uint16_t { kEntries, kPoint, kEnd, kMoves };

struct BlockHeader {
  uint64_t checksum = 0;
  uint32_t payload_bytes = 0;
  uint32_t entries = 0;
  // Format 1 lacks the rest. There a block with no entries is the end, and holds their total.
  BlockKind kind = BlockKind::kEntries;
  uint16_t shard = 0;
  uint32_t slots = 0;  // Every entry's slot is below this.
  // Rises when the shard's keys move to other slots. An entry of an earlier generation then counts
  // only where a move has taken it.
  uint64_t generation = 0;

  static size_t stored_bytes(uint32_t version) { return version == 1 ? 16 : sizeof(BlockHeader); }
};
static_assert(sizeof(BlockHeader) == 32);

// A restore point. The newest entry of each slot before it makes the cluster's state at one instant.
struct Point {
  uint64_t id = 0;      // Random.
  int64_t time_ms = 0;  // On the cluster's clock. It holds every write that was acknowledged by then.
  uint64_t unreadable_keys = 0;
  uint64_t missing_shards = 0;

  bool complete() const { return unreadable_keys == 0 && missing_shards == 0; }
};

enum class State : uint8_t {
  kPresent,
  kAbsent,  // The key has no value, and may still remember request ids.
  kEmpty,   // The slot holds no key.
};

struct Item {
  State state = State::kPresent;
  uint8_t type = 0;
  int64_t expires_at_ms = 0;
  Bytes value;

  friend bool operator==(const Item&, const Item&) = default;
};

// What a transaction that has not finished would make of a key.
struct Intent {
  Word transaction;
  Item item;

  friend bool operator==(const Intent&, const Intent&) = default;
};

// One version of one slot of the cluster's index. Format 1 has only keys, values and expiry times.
struct Entry {
  Bytes key;
  Item item;
  uint32_t slot = 0;
  uint64_t version = 0;
  Bytes request_ids;
  std::optional<Intent> intent;
  Bytes decisions;  // The ids of transactions that have committed, and whose intents may still stand.

  friend bool operator==(const Entry&, const Entry&) = default;
};

// Says that a slot of the block's generation continues a slot of the shard's generation before it.
struct Move {
  uint32_t from;
  uint32_t to;
};

// Orders the entries of one slot, and says whether the slot holds a key. Zero stands for no entry.
class Rank {
 public:
  Rank() = default;
  Rank(uint64_t version, bool full) : bits_((2 * version) + (full ? 1 : 2)) {}
  explicit Rank(const Entry& entry) : Rank(entry.version, entry.item.state != State::kEmpty) {}

  bool full() const { return bits_ % 2 == 1; }
  uint64_t version() const { return (bits_ - 1) / 2; }
  bool has_reached(uint64_t version) const { return bits_ > 2 * version; }
  friend auto operator<=>(Rank, Rank) = default;

 private:
  uint64_t bits_ = 0;
};

// The parts of a key's hash by which it is found in an index of any size.
struct KeyTrace {
  KeyTrace() = default;
  explicit KeyTrace(KeyHash hash) : tag(hash.tag()), fingerprint(hash.fingerprint()) {}

  uint32_t tag = 0;
  uint32_t fingerprint = 0;
};

// What a backup holds of one shard.
struct Holdings {
  uint64_t generation = 0;
  std::vector<Rank> ranks;       // By slot.
  std::vector<KeyTrace> traces;  // By slot too. A restore does without them.
};

uint64_t checksum_of(const FileHeader& header);
// It depends on the file and the offset too, so a whole block that is in the wrong place fails it.
uint64_t checksum_of(Bytes block, const FileHeader& file, uint64_t offset);

class BlockBuilder {
 public:
  explicit BlockBuilder(ShardId shard = {}, uint64_t generation = 0)
      : header_{.shard = static_cast<uint16_t>(shard), .generation = generation} {}
  static BlockBuilder of(const Point& point);
  static BlockBuilder end();
  // At most kMovesInABlock.
  static BlockBuilder of(ShardId shard, uint64_t generation, std::span<const Move> moves);

  void add(const Entry& entry);
  BlockKind kind() const { return header_.kind; }
  ShardId shard() const { return ShardId{header_.shard}; }
  uint64_t generation() const { return header_.generation; }
  uint32_t entries() const { return header_.entries; }
  size_t size() const { return bytes_.size(); }
  // Small blocks stay in the cache, and leave room for one more entry of any size.
  bool full() const { return size() >= kMiB / 2; }

  // They point into the block.
  std::vector<Entry> view_entries() const;
  std::vector<Move> moves() const;
  Bytes seal(const FileHeader& file, uint64_t offset);

 private:
  BlockHeader header_;
  std::string bytes_ = std::string(sizeof(BlockHeader), '\0');
};

// Returns false unless the payload is exactly the entries that the header announces, and the store would
// take them.
bool decode_entries(uint32_t version, const BlockHeader& header, Bytes payload, std::vector<Entry>& entries);
bool decode_moves(const BlockHeader& header, Bytes payload, std::vector<Move>& moves);

}  // namespace tessera::backup
