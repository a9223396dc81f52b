// A record: one version of one slot. It never changes, and proves by itself that it is whole. Widths are in
// bits.
//
//   checksum 64
//   check 8 | version 48 | flags 7 | size 24 | key length 11 | gap 7 | epoch 18 | place 5
//   key, value, and then whichever of these it has:
//   extensions and their size 32 | kept version 128 | expiry 64 | request ids 128 each and their count 32
//
// A record does not name its slot, because keys move when the index is resized. In the log it lies in a
// frame, which does:
//
//   mark 64 | slot 32 | key tag 32 | record | a CRC of 64 for each piece after the first | trailer 128
//
// The mark and the trailer tie the frame to its chunk and its offset. The slot, the key tag and the record
// are the frame's inside. That is cut into pieces, each short enough for a CRC to locate two flipped bits in
// it.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "format/hash.h"
#include "format/hidden_key.h"
#include "format/index_shape.h"

namespace tessera {

class IndexMap;

constexpr uint64_t kRecordHeaderBytes = 24;
constexpr uint64_t kFrameMarkBytes = 8;
// All of a frame that comes before its record.
constexpr uint64_t kFrameHeadBytes = kFrameMarkBytes + 8;
constexpr uint64_t kFrameKeyAt = kFrameHeadBytes + kRecordHeaderBytes;
constexpr uint64_t kMaxKeyBytes = 1024;  // Of a user's. See kHiddenKeyBytes.
// Enough for a value of the largest size, with its key and its annotations.
constexpr uint64_t kMaxRecordBytes = 5 * kMiB;

struct FrameTrailer {
  uint64_t seal;  // Shows that a frame ends here, whatever has become of its header.
  uint32_t crc;   // Shows where in the first piece a few bits have flipped.
  uint32_t tag;   // Shows that the whole frame arrived. It is the same throughout a chunk.

  static uint64_t seal_of(uint64_t nonce, uint64_t end) { return mix(mix(nonce) - end); }
  static uint32_t tag_of(uint64_t nonce) { return static_cast<uint32_t>(mix(~nonce) >> 32) | 1; }
  static uint32_t crc_of(Bytes piece, uint64_t nonce, uint64_t offset);
};

constexpr uint64_t kPieceBytes = 64 * kKiB;
constexpr uint64_t kPieceCrcBytes = 8;  // With its alignment.

constexpr uint64_t frame_bytes(uint64_t record_bytes) {
  const uint64_t inside = kFrameHeadBytes - kFrameMarkBytes + round_up(record_bytes, kRecordAlignment);
  return kFrameMarkBytes + inside + ((inside - 1) / kPieceBytes * kPieceCrcBytes) + sizeof(FrameTrailer);
}
constexpr uint64_t inside_bytes(uint64_t frame_size) {
  const uint64_t with_crcs = frame_size - kFrameMarkBytes - sizeof(FrameTrailer);
  return with_crcs - ((with_crcs - 1) / (kPieceBytes + kPieceCrcBytes) * kPieceCrcBytes);
}
// With its alignment.
inline Bytes record_of_frame(Bytes frame) {
  return frame.substr(kFrameHeadBytes, kFrameMarkBytes + inside_bytes(frame.size()) - kFrameHeadBytes);
}
inline MutableBytes inside_of_frame(MutableBytes frame) {
  return frame.subspan(kFrameMarkBytes, inside_bytes(frame.size()));
}

// Calls visit(piece, where its CRC is kept) for each piece, in order.
void for_each_piece(MutableBytes frame, auto visit) {
  const MutableBytes inside = inside_of_frame(frame);
  char* crc = &frame[frame.size() - sizeof(FrameTrailer) + offsetof(FrameTrailer, crc)];
  for (uint64_t piece = 0; piece * kPieceBytes < inside.size(); ++piece) {
    const MutableBytes rest = inside.subspan(piece * kPieceBytes);
    visit(rest.first(std::min(rest.size(), kPieceBytes)), crc);
    crc = inside.data() + inside.size() + (piece * kPieceCrcBytes);
  }
}

struct RequestId {
  uint64_t low = 0;
  uint32_t high : 31 = 0;
  uint32_t wrote_value : 1 = 0;  // No write has followed this one. Only a record's last id can have it.
  uint32_t forget_at_s = 0;      // Unix time.
};

// For the ids of a key whose value is being replaced.
inline void note_later_write(std::span<RequestId> ids) {
  if (!ids.empty()) ids.back().wrote_value = false;
}

struct Record {
  SlotIndex slot{};  // Only frames keep this and the key tag. In a decoded record they are zero.
  SlotVersion version{};
  SlotVersion replaced{};
  uint32_t key_tag = 0;
  RecordEpoch epoch{};     // In which it was logged.
  uint32_t place = 0;      // Of its slot among the key's, in the index of that epoch. See IndexShape.
  bool tombstone = false;  // It has the key that it deletes, if any, unless it is of format 3.
  bool blind = false;
  bool ghost =
      false;  // The key is absent, but has request ids or a mark. Its value is the mark's expiry, if any.
  int64_t expires_at_ms = 0;  // 0 is never.
  Bytes key;
  Bytes value;
  Bytes request_ids;
  Word kept_version;  // The version that users see, if it is not this record's own. Zero is none.
  Bytes extensions;   // See format/extensions.h.

  // Whether a write that replaces this record must read all of it first.
  bool annotated() const { return !request_ids.empty() || kept_version != Word{} || !extensions.empty(); }
  uint64_t size() const;
  uint64_t stored_size() const { return round_up(size(), kRecordAlignment); }
  bool expired(int64_t wall_ms) const { return expires_at_ms != 0 && expires_at_ms <= wall_ms; }
  // The word that publishes it.
  Slot to_slot(uint32_t fingerprint, RecordAddress address) const;
};

// The size of the largest record, with its frame. Extensions must fit into what the other parts leave of it.
uint64_t largest_frame(uint64_t max_value_bytes, uint64_t max_request_ids);

// Checksums differ by cluster and shard, and between the log and stripes. So a record that was logged and
// never published cannot pass for one in a stripe.
class RecordCodec {
 public:
  enum class Place : uint8_t { kLog, kStripe };

  RecordCodec(HashSeed hash_seed, ShardId shard) : seed_(hash_seed.for_records(shard)) {}

  // The room for a record's frame, with only its key and its value in place. They start at kFrameKeyAt.
  static Buffer draft_frame(const Record& record);
  // A frame, to be marked once its place is known. It is made in `draft` if that has the right size, which
  // spares a copy. A draft must have the record's key and value, and must not have been used before.
  Buffer encode_frame(const Record& record, Buffer draft = {}) const;
  static uint64_t frame_mark(const char* frame, uint64_t nonce, uint64_t offset);
  static void mark_frame(MutableBytes frame, uint64_t nonce, uint64_t offset);
  // The slot that a frame's record was logged for.
  static SlotIndex slot_of_frame(Bytes frame) { return peek_logged(frame.data() + kFrameHeadBytes).slot; }
  // The size of the frame that starts there, if it belongs to this chunk. Its record may still be torn.
  static std::optional<uint64_t> frame_size(Bytes chunk, uint64_t nonce, uint64_t offset);

  // The record at the start of `bytes`, if it is whole.
  std::optional<Record> decode(Bytes bytes, Place place) const;
  // The header's fields, unchecked.
  static Record peek(const char* header);
  // With the slot and the key tag, for a header that lies in a frame.
  static Record peek_logged(const char* header);
  static uint64_t peek_size(const char* header);
  static Slot peek_slot(const char* header, uint32_t fingerprint, RecordAddress address);
  // As much of the key as these first bytes hold, unchecked.
  static Bytes peek_key(Bytes start);
  // Whether these bytes start with a header and a key that agree. One in some thousands of others pass too.
  static bool may_start(Bytes start, HashSeed hash_seed);
  // Whether these first bytes of a record show `key` at the sighted version, and it is not annotated.
  static bool starts_plain(Bytes start, SlotAt sighting, Bytes key, KeyHash hash);
  // The hash of the key in these first bytes of a record, if they are the sighted version's and show no
  // damage.
  static std::optional<KeyHash> key_hash_of(Bytes start, SlotAt sighting, const IndexMap& index,
                                            HashSeed hash_seed);
  static void move_to_stripe(char* record);

  // Says that the rest of a stripe is empty.
  uint64_t padding_mark(uint64_t offset) const { return mix(seed_ + offset); }

 private:
  uint64_t checksum_of(Bytes record, Place place) const;

  uint64_t seed_;
};

}  // namespace tessera
