#include "format/record.h"

#include <isa-l/crc.h>

#include <algorithm>

#include "base/check.h"

namespace tessera {
namespace {

constexpr uint64_t kTombstone = 1;
constexpr uint64_t kBlind = 2;
constexpr uint64_t kGhost = 4;
constexpr uint64_t kHasExpiry = 8;
constexpr uint64_t kHasIds = 16;
constexpr uint64_t kInStripe = 0x5bd1e9955bd1e995;

struct Header {
  uint64_t checksum;
  uint64_t version : 48, flags : 5, key_length : 11;
  uint64_t slot : 32, size : 23, gap : 6, epoch : 3;
  uint64_t write_id : kWriteIdBits, key_tag : 22;
};
static_assert(sizeof(Header) == kRecordHeaderBytes);

uint64_t frame_mark(const char* header, uint64_t nonce, uint64_t offset) {
  const uint64_t place = TESSERA_MUTANT(no_nonce) ? 0 : mix(mix(nonce) + offset);
  return place ^ checksum({header, kRecordHeaderBytes});
}

}  // namespace

FrameTrailer FrameTrailer::of(Bytes record, uint64_t nonce, uint64_t offset) {
  auto* const bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(record.data()));
  const auto place = static_cast<uint32_t>(mix(mix(~nonce) + offset));
  return {crc32_iscsi(bytes, static_cast<int>(record.size()), place), tag_of(nonce)};
}

uint64_t Record::size() const {
  return kRecordHeaderBytes + key.size() + value.size() + (expires_at_ms != 0 ? sizeof expires_at_ms : 0) +
         (request_ids.empty() ? 0 : request_ids.size() + sizeof(uint32_t));
}

Slot Record::to_slot(uint32_t fingerprint, uint64_t address) const {
  if (tombstone) return Slot::of_tombstone(version, replaced, write_id);
  return Slot::of_record(version, fingerprint, address, size(), blind, expires_at_ms != 0);
}

uint64_t largest_frame(uint64_t max_value_bytes, uint64_t max_request_ids) {
  const uint64_t trailer = sizeof(int64_t) + (max_request_ids * sizeof(RequestId)) + sizeof(uint32_t);
  return frame_bytes(kRecordHeaderBytes + kMaxKeyBytes + max_value_bytes + trailer);
}

uint64_t RecordCodec::seal(Bytes record, Place place) const {
  return mix(checksum(record.substr(sizeof(uint64_t))) ^ seed_) ^ (place == Place::kStripe ? kInStripe : 0);
}

Buffer RecordCodec::encode_frame(const Record& record) const {
  Buffer frame(frame_bytes(record.size()));
  char* const start = frame.data() + kFrameMarkBytes;
  const uint64_t flags = (record.tombstone ? kTombstone : 0) | (record.blind ? kBlind : 0) |
                         (record.ghost ? kGhost : 0) | (record.expires_at_ms != 0 ? kHasExpiry : 0) |
                         (record.request_ids.empty() ? 0 : kHasIds);
  store(start, Header{.version = record.version,
                      .flags = flags,
                      .key_length = record.key.size(),
                      .slot = record.slot,
                      .size = record.size(),
                      .gap = record.version - record.replaced - 1,
                      .epoch = record.epoch % kRecordEpochs,
                      .write_id = record.write_id,
                      .key_tag = record.key_tag});
  char* end = append(append(start + kRecordHeaderBytes, record.key), record.value);
  if (record.expires_at_ms != 0) end = append(end, bytes_of(record.expires_at_ms));
  if (!record.request_ids.empty()) {
    const auto count = static_cast<uint32_t>(record.request_ids.size() / sizeof(RequestId));
    end = append(append(end, record.request_ids), bytes_of(count));
  }
  std::fill(end, frame.data() + frame.size(), 0);
  store(start, seal({start, record.size()}, Place::kLog));
  return frame;
}

void RecordCodec::mark_frame(MutableBytes frame, uint64_t nonce, uint64_t offset) {
  store(frame.data(), frame_mark(frame.data() + kFrameMarkBytes, nonce, offset));
  store(&frame[frame.size() - sizeof(FrameTrailer)],
        FrameTrailer::of(record_of_frame(bytes_in(frame)), nonce, offset));
}

std::optional<uint64_t> RecordCodec::frame_size(Bytes chunk, uint64_t nonce, uint64_t offset) {
  if (offset + kFrameMarkBytes + kRecordHeaderBytes > chunk.size()) return std::nullopt;
  const char* header = chunk.data() + offset + kFrameMarkBytes;
  if (load<uint64_t>(chunk.data() + offset) != frame_mark(header, nonce, offset)) return std::nullopt;
  const uint64_t size = frame_bytes(peek_size(header));
  if (size < frame_bytes(kRecordHeaderBytes) || offset + size > chunk.size()) return std::nullopt;
  return size;
}

Record RecordCodec::peek(const char* header) {
  const auto fields = load<Header>(header);
  return {.slot = static_cast<uint32_t>(fields.slot),
          .version = fields.version,
          .replaced = fields.version - fields.gap - 1,
          .write_id = fields.write_id,
          .key_tag = static_cast<uint32_t>(fields.key_tag),
          .epoch = static_cast<uint32_t>(fields.epoch),
          .tombstone = (fields.flags & kTombstone) != 0,
          .blind = (fields.flags & kBlind) != 0,
          .ghost = (fields.flags & kGhost) != 0};
}

uint64_t RecordCodec::peek_size(const char* header) { return load<Header>(header).size; }

Slot RecordCodec::peek_slot(const char* header, uint32_t fingerprint, uint64_t address) {
  const Record record = peek(header);
  if (record.tombstone) return record.to_slot(fingerprint, address);
  return Slot::of_record(record.version, fingerprint, address, peek_size(header), record.blind,
                         (load<Header>(header).flags & kHasExpiry) != 0);
}

std::optional<Record> RecordCodec::decode(Bytes bytes, Place place) const {
  if (bytes.size() < kRecordHeaderBytes) return std::nullopt;
  const auto header = load<Header>(bytes.data());
  if (header.size > bytes.size() || header.size < kRecordHeaderBytes + header.key_length) return std::nullopt;
  bytes = bytes.substr(0, header.size);
  if (header.checksum != seal(bytes, place)) return std::nullopt;

  Record record = peek(bytes.data());
  record.key = bytes.substr(kRecordHeaderBytes, header.key_length);
  Bytes rest = bytes.substr(kRecordHeaderBytes + header.key_length);
  const auto take_last = [&rest](uint64_t count) -> std::optional<Bytes> {
    if (count > rest.size()) return std::nullopt;
    const Bytes last = rest.substr(rest.size() - count);
    rest.remove_suffix(count);
    return last;
  };
  if ((header.flags & kHasIds) != 0) {
    const auto count = take_last(sizeof(uint32_t));
    const auto ids = count ? take_last(load<uint32_t>(count->data()) * sizeof(RequestId)) : std::nullopt;
    if (!ids || ids->empty()) return std::nullopt;
    record.request_ids = *ids;
  }
  if ((header.flags & kHasExpiry) != 0) {
    const auto expiry = take_last(sizeof(int64_t));
    if (!expiry || load<int64_t>(expiry->data()) == 0) return std::nullopt;
    record.expires_at_ms = load<int64_t>(expiry->data());
  }
  record.value = rest;
  return record;
}

Bytes RecordCodec::peek_key(Bytes start) {
  if (start.size() < kRecordHeaderBytes) return {};
  return start.substr(kRecordHeaderBytes, load<Header>(start.data()).key_length);
}

bool RecordCodec::starts_plain(Bytes start, Sighting sighting, Bytes key, KeyHash hash) {
  if (start.size() < kRecordHeaderBytes + key.size()) return false;
  const auto header = load<Header>(start.data());
  return header.slot == sighting.index && header.version == sighting.slot.version() &&
         header.key_tag == hash.tag() && (header.flags & (kHasIds | kTombstone)) == 0 &&
         header.key_length == key.size() && start.substr(kRecordHeaderBytes, key.size()) == key;
}

void RecordCodec::move_to_stripe(char* record) { store(record, load<uint64_t>(record) ^ kInStripe); }

}  // namespace tessera
