#include "follower/blocks.h"

#include <xxhash.h>

#include <utility>

#include "tessera/tessera.h"

namespace tessera::backup {
namespace {

constexpr uint64_t kMaxEntryVersion = (uint64_t{1} << 62) - 1;

struct FirstEntryHeader {
  uint32_t key_bytes = 0;
  uint32_t value_bytes = 0;
  int64_t expires_at_ms = 0;
};

struct EntryHeader {
  uint64_t version = 0;
  uint32_t slot = 0;
  uint16_t key_bytes = 0;
  uint16_t request_ids = 0;
};

// A byte of flags says which of the optional parts follow the value.
struct [[gnu::packed]] ItemHeader {
  uint32_t value_bytes = 0;
  State state = State::kPresent;
  uint8_t type = 0;
  uint8_t parts = 0;
};
constexpr uint8_t kExpiry = 1;
constexpr uint8_t kDecisions = 2;
constexpr uint8_t kIntent = 4;

void add_item(std::string& bytes, const Item& item, uint8_t parts) {
  const bool expires = item.expires_at_ms != 0;
  bytes.append(bytes_of(ItemHeader{static_cast<uint32_t>(item.value.size()), item.state, item.type,
                                   static_cast<uint8_t>(parts | (expires ? kExpiry : 0))}));
  bytes.append(item.value);
  if (expires) bytes.append(bytes_of(item.expires_at_ms));
}

// Takes fields from the front of a payload. After the first that does not fit, all are empty or zero.
class Parser {
 public:
  explicit Parser(Bytes bytes) : rest_(bytes) {}

  bool good() const { return good_; }
  bool more() const { return good_ && !rest_.empty(); }
  void require(bool condition) { good_ = good_ && condition; }

  Bytes bytes(uint64_t size, uint64_t limit = kMaxPayloadBytes) {
    require(size <= limit && size <= rest_.size());
    return good_ ? std::exchange(rest_, rest_.substr(size)).substr(0, size) : Bytes();
  }
  template <class T>
  T field() {
    const Bytes taken = bytes(sizeof(T));
    return good_ ? load<T>(taken.data()) : T{};
  }

  // Returns the item's flags.
  uint8_t item(Item& item, uint8_t allowed_parts) {
    const auto header = field<ItemHeader>();
    item = {header.state, header.type, 0, bytes(header.value_bytes, TESSERA_MAX_VALUE_BYTES)};
    if ((header.parts & kExpiry) != 0) require((item.expires_at_ms = field<int64_t>()) > 0);
    require(header.state <= State::kEmpty && (header.parts & ~allowed_parts) == 0);
    return header.parts;
  }

 private:
  Bytes rest_;
  bool good_ = true;
};

void parse_first_format(Parser& parser, Entry& entry) {
  const auto header = parser.field<FirstEntryHeader>();
  entry.key = parser.bytes(header.key_bytes, TESSERA_MAX_KEY_BYTES);
  entry.item.value = parser.bytes(header.value_bytes, TESSERA_MAX_VALUE_BYTES);
  entry.item.expires_at_ms = header.expires_at_ms;
  parser.require(header.expires_at_ms >= 0);
}

void parse(Parser& parser, uint32_t slots, Entry& entry) {
  const auto header = parser.field<EntryHeader>();
  parser.require(header.slot < slots && header.version <= kMaxEntryVersion);
  entry.slot = header.slot;
  entry.version = header.version;
  entry.key = parser.bytes(header.key_bytes, TESSERA_MAX_KEY_BYTES);
  entry.request_ids = parser.bytes(header.request_ids * kIdBytes);
  const uint8_t parts = parser.item(entry.item, kExpiry | kDecisions | kIntent);
  if ((parts & kDecisions) != 0) {
    entry.decisions = parser.bytes(parser.field<uint32_t>() * kIdBytes);
    parser.require(!entry.decisions.empty());
  }
  if ((parts & kIntent) != 0) {
    Intent& intent = entry.intent.emplace(parser.field<Word>());
    parser.item(intent.item, kExpiry);
  }
}

}  // namespace

uint64_t checksum_of(const FileHeader& header) {
  return XXH3_64bits(&header, header.stored_bytes() - sizeof header.checksum);
}

uint64_t checksum_of(Bytes block, const FileHeader& file, uint64_t offset) {
  block.remove_prefix(sizeof BlockHeader::checksum);
  return XXH3_64bits_withSeed(block.data(), block.size(), file.checksum + offset);
}

BlockBuilder BlockBuilder::of(const Point& point) {
  BlockBuilder block;
  block.header_.kind = BlockKind::kPoint;
  block.bytes_.append(bytes_of(point));
  return block;
}

BlockBuilder BlockBuilder::end() {
  BlockBuilder block;
  block.header_.kind = BlockKind::kEnd;
  return block;
}

BlockBuilder BlockBuilder::of(ShardId shard, uint64_t generation, std::span<const Move> moves) {
  BlockBuilder block(shard, generation);
  block.header_.kind = BlockKind::kMoves;
  block.header_.entries = static_cast<uint32_t>(moves.size());
  for (const Move move : moves) {
    block.header_.slots = std::max(block.header_.slots, move.to + 1);
    block.bytes_.append(bytes_of(move));
  }
  return block;
}

void BlockBuilder::add(const Entry& entry) {
  if (header_.entries++ == 0) bytes_.reserve(kMiB / 2 + (16 * kKiB));
  header_.slots = std::max(header_.slots, entry.slot + 1);
  bytes_.append(bytes_of(EntryHeader{entry.version, entry.slot, static_cast<uint16_t>(entry.key.size()),
                                     static_cast<uint16_t>(entry.request_ids.size() / kIdBytes)}));
  bytes_.append(entry.key).append(entry.request_ids);
  add_item(bytes_, entry.item, (entry.decisions.empty() ? 0 : kDecisions) | (entry.intent ? kIntent : 0));
  if (!entry.decisions.empty())
    bytes_.append(bytes_of(static_cast<uint32_t>(entry.decisions.size() / kIdBytes))).append(entry.decisions);
  if (entry.intent) add_item(bytes_.append(bytes_of(entry.intent->transaction)), entry.intent->item, 0);
}

std::vector<Entry> BlockBuilder::view_entries() const {
  std::vector<Entry> entries;
  if (kind() == BlockKind::kEntries)
    decode_entries(kFileFormat, header_, Bytes(bytes_).substr(sizeof header_), entries);
  return entries;
}

std::vector<Move> BlockBuilder::moves() const {
  std::vector<Move> moves;
  if (kind() == BlockKind::kMoves) decode_moves(header_, Bytes(bytes_).substr(sizeof header_), moves);
  return moves;
}

Bytes BlockBuilder::seal(const FileHeader& file, uint64_t offset) {
  header_.payload_bytes = static_cast<uint32_t>(size() - sizeof header_);
  store(bytes_.data(), header_);
  store(bytes_.data(), checksum_of(bytes_, file, offset));
  return bytes_;
}

bool decode_entries(uint32_t version, const BlockHeader& header, Bytes payload, std::vector<Entry>& entries) {
  entries.clear();
  Parser parser(payload);
  while (parser.more()) {
    Entry& entry = entries.emplace_back();
    version == 1 ? parse_first_format(parser, entry) : parse(parser, header.slots, entry);
  }
  return parser.good() && entries.size() == header.entries;
}

bool decode_moves(const BlockHeader& header, Bytes payload, std::vector<Move>& moves) {
  moves.clear();
  Parser parser(payload);
  while (parser.more()) parser.require(moves.emplace_back(parser.field<Move>()).to < header.slots);
  return parser.good() && moves.size() == header.entries;
}

}  // namespace tessera::backup
