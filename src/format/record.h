// A record: one version of one slot. It never changes, and proves by itself that it is whole.
//
//   checksum 64
//   version 48 | flags 5 | key length 11
//   slot 32 | size 23 | gap 6 | epoch 3        gap = version - replaced version - 1
//   write id 42 | key tag 22
//   key, value, [expiry 64], [request ids 128 each, their count 32]
//
// In the log, a frame puts a mark before it and a trailer behind it. Both tie it to its chunk and its offset.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "format/hash.h"
#include "format/slot.h"

namespace tessera {

constexpr uint64_t kRecordHeaderBytes = 32;
constexpr uint64_t kFrameMarkBytes = 8;
constexpr uint64_t kMaxKeyBytes = 1024;
constexpr uint32_t kRecordEpochs = 8;

// It shows that the whole frame arrived, and where in the record a few bits have flipped since.
struct FrameTrailer {
  uint32_t crc;
  uint32_t tag;  // The same throughout a chunk.

  static uint32_t tag_of(uint64_t nonce) { return static_cast<uint32_t>(mix(~nonce) >> 32) | 1; }
  static FrameTrailer of(Bytes record, uint64_t nonce, uint64_t offset);
};

constexpr uint64_t frame_bytes(uint64_t record_bytes) {
  return kFrameMarkBytes + round_up(record_bytes, kRecordAlignment) + sizeof(FrameTrailer);
}
// With its alignment.
inline Bytes record_of_frame(Bytes frame) {
  return frame.substr(kFrameMarkBytes, frame.size() - frame_bytes(0));
}

struct RequestId {
  uint64_t low = 0;
  uint32_t high = 0;
  uint32_t forget_at_s = 0;  // Unix time.
};

struct Record {
  uint32_t slot = 0;
  uint64_t version = 0;
  uint64_t replaced = 0;
  uint64_t write_id = 0;  // The same in every attempt of one write.
  uint32_t key_tag = 0;
  uint32_t epoch = 0;  // In which it was logged. Only its remainder by kRecordEpochs is stored.
  bool tombstone = false;
  bool blind = false;
  bool ghost = false;         // The key is absent, but keeps its version and request ids until the expiry.
  int64_t expires_at_ms = 0;  // 0 is never.
  Bytes key;
  Bytes value;
  Bytes request_ids;

  uint64_t size() const;
  uint64_t stored_size() const { return round_up(size(), kRecordAlignment); }
  bool expired(int64_t wall_ms) const { return expires_at_ms != 0 && expires_at_ms <= wall_ms; }
  // The word that publishes it.
  Slot to_slot(uint32_t fingerprint, uint64_t address) const;
};

// The size of the largest record, with its frame.
uint64_t largest_frame(uint64_t max_value_bytes, uint64_t max_request_ids);

// Checksums differ by cluster and shard, and between the log and stripes. So a record that was logged and
// never published cannot pass for one in a stripe.
class RecordCodec {
 public:
  enum class Place : uint8_t { kLog, kStripe };

  RecordCodec(uint64_t hash_seed, uint32_t shard) : seed_(mix(hash_seed + shard)) {}

  // A frame, to be marked once its place is known.
  Buffer encode_frame(const Record& record) const;
  static void mark_frame(MutableBytes frame, uint64_t nonce, uint64_t offset);
  // The size of the frame that starts there, if it belongs to this chunk. Its record may still be torn.
  static std::optional<uint64_t> frame_size(Bytes chunk, uint64_t nonce, uint64_t offset);

  // The record at the start of `bytes`, if it is whole.
  std::optional<Record> decode(Bytes bytes, Place place) const;
  // The header's fields, unchecked.
  static Record peek(const char* header);
  static uint64_t peek_size(const char* header);
  static Slot peek_slot(const char* header, uint32_t fingerprint, uint64_t address);
  // As much of the key as these first bytes hold, unchecked.
  static Bytes peek_key(Bytes start);
  // Whether these first bytes of a record show `key` at the sighted version, with no request ids.
  static bool starts_plain(Bytes start, Sighting sighting, Bytes key, KeyHash hash);
  static void move_to_stripe(char* record);

  // Says that the rest of a stripe is empty.
  uint64_t padding_mark(uint64_t offset) const { return mix(seed_ + offset); }

 private:
  uint64_t seal(Bytes record, Place place) const;

  uint64_t seed_;
};

}  // namespace tessera
