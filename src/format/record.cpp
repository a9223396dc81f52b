#include "format/record.h"

#include <isa-l/crc.h>

#include <algorithm>

#include "base/check.h"
#include "base/wide_vectors.h"
#include "format/extensions.h"
#include "format/index_map.h"

namespace tessera {
namespace {

// The header's flags.
constexpr uint64_t kTombstone = 1;
constexpr uint64_t kBlind = 2;
constexpr uint64_t kGhost = 4;
constexpr uint64_t kHasExpiry = 8;
constexpr uint64_t kHasIds = 16;
constexpr uint64_t kHasKeptVersion = 32;
constexpr uint64_t kHasExtensions = 64;
constexpr uint64_t kAnnotations = kHasIds | kHasKeptVersion | kHasExtensions;

constexpr uint64_t kInStripe = 0x5bd1e9955bd1e995;

// A writer often reads only the header and the key, so these fields have a check of their own. It is XORed
// with a byte of the key's tag.
struct [[gnu::packed]] Fields {
  uint64_t check : 8, version : 48, flags : 7, size : 24, key_length : 11, gap : 7, epoch : kRecordEpochBits,
                                                                                            place : 5;
};
struct Header {
  uint64_t checksum;
  Fields fields;
};
// What lies between a frame's mark and its record.
struct Target {
  SlotIndex slot;
  uint32_t key_tag;
};
static_assert(sizeof(Header) == kRecordHeaderBytes && kMaxRecordBytes < 1 << 24);

Fields with_check(Fields fields, uint32_t key_tag) {
  return std::bit_cast<Fields>(with_byte_check(load<Word>(bytes_of(fields).data())) ^
                               Word{key_tag & 0xff, 0});
}

// Whether these first bytes hold the whole key and an undamaged header, at the slot's version.
bool starts_well(Bytes start, Slot slot, uint32_t key_tag) {
  if (start.size() < kRecordHeaderBytes) return false;
  const Fields fields = load<Header>(start.data()).fields;
  return (with_check(fields, key_tag).check == fields.check || TESSERA_MUTANT(trust_header)) &&
         fields.version == slot.version() && (fields.flags & kTombstone) == 0 &&
         start.size() >= kRecordHeaderBytes + fields.key_length;
}

uint64_t flags_of(const Record& record) {
  return (record.tombstone ? kTombstone : 0) | (record.blind ? kBlind : 0) | (record.ghost ? kGhost : 0) |
         (record.expires_at_ms != 0 ? kHasExpiry : 0) | (record.request_ids.empty() ? 0 : kHasIds) |
         (record.kept_version != Word{} ? kHasKeptVersion : 0) |
         (record.extensions.empty() ? 0 : kHasExtensions);
}

SlotFlags slot_flags(uint64_t flags) {
  return {.blind = (flags & kBlind) != 0,
          .expires = (flags & kHasExpiry) != 0,
          .annotated = (flags & kAnnotations) != 0};
}

// Writes the fields that follow the value, and returns their end.
char* append_options(char* end, const Record& record) {
  if (!record.extensions.empty()) {
    const auto size = static_cast<uint32_t>(record.extensions.size());
    end = append(append(end, record.extensions), bytes_of(size));
  }
  if (record.kept_version != Word{}) end = append(end, bytes_of(record.kept_version));
  if (record.expires_at_ms != 0) end = append(end, bytes_of(record.expires_at_ms));
  if (!record.request_ids.empty()) {
    const auto count = static_cast<uint32_t>(record.request_ids.size() / sizeof(RequestId));
    end = append(append(end, record.request_ids), bytes_of(count));
  }
  return end;
}

// Takes those fields off the end of `record.value`. False unless they are just what the flags announce.
bool take_options(uint64_t flags, Record& record) {
  bool fits = true;
  const auto take_bytes = [&](uint64_t count) {
    fits = fits && count <= record.value.size();
    if (!fits) return Bytes();
    const Bytes last = record.value.substr(record.value.size() - count);
    record.value.remove_suffix(count);
    return last;
  };
  const auto take = [&]<class T>(T none) {
    const Bytes bytes = take_bytes(sizeof(T));
    return fits ? load<T>(bytes.data()) : none;
  };
  if ((flags & kHasIds) != 0) record.request_ids = take_bytes(take(uint32_t{0}) * sizeof(RequestId));
  if ((flags & kHasExpiry) != 0) record.expires_at_ms = take(int64_t{0});
  if ((flags & kHasKeptVersion) != 0) record.kept_version = take(Word{});
  if ((flags & kHasExtensions) != 0) record.extensions = take_bytes(take(uint32_t{0}));
  return fits && flags == flags_of(record) && are_extensions(record.extensions);
}

uint32_t crc32c(Bytes bytes, uint32_t start) {
  const WideVectors wide;
  return crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                     static_cast<int>(bytes.size()), start);
}

}  // namespace

uint32_t FrameTrailer::crc_of(Bytes piece, uint64_t nonce, uint64_t offset) {
  return crc32c(piece, static_cast<uint32_t>(mix(mix(~nonce) + offset)));
}

uint64_t Record::size() const {
  return kRecordHeaderBytes + key.size() + value.size() + (kept_version != Word{} ? sizeof kept_version : 0) +
         (expires_at_ms != 0 ? sizeof expires_at_ms : 0) +
         (request_ids.empty() ? 0 : request_ids.size() + sizeof(uint32_t)) +
         (extensions.empty() ? 0 : extensions.size() + sizeof(uint32_t));
}

Slot Record::to_slot(uint32_t fingerprint, RecordAddress address) const {
  if (tombstone) return Slot::of_tombstone(version, replaced, epoch);
  return Slot::of_record(version, fingerprint, address, size(), slot_flags(flags_of(*this)));
}

uint64_t largest_frame(uint64_t max_value_bytes, uint64_t max_request_ids) {
  const Record with_options{.expires_at_ms = 1, .kept_version = {1, 1}};
  const uint64_t ids = (max_request_ids * sizeof(RequestId)) + sizeof(uint32_t);
  return frame_bytes(with_options.size() + kMaxKeyBytes + max_value_bytes + ids);
}

uint64_t RecordCodec::checksum_of(Bytes record, Place place) const {
  return mix(checksum(record.substr(sizeof(uint64_t))) ^ seed_) ^ (place == Place::kStripe ? kInStripe : 0);
}

Buffer RecordCodec::draft_frame(const Record& record) {
  Buffer draft(frame_bytes(record.size()));
  append(append(draft.data() + kFrameKeyAt, record.key), record.value);
  return draft;
}

Buffer RecordCodec::encode_frame(const Record& record, Buffer draft) const {
  const uint64_t size = record.size();
  const uint64_t gap = gap_between(record.replaced, record.version);
  TESSERA_CHECK(size <= kMaxRecordBytes, "the record is too large");
  TESSERA_CHECK(record.version <= kMaxVersion, "the slot has run out of versions");
  TESSERA_CHECK(gap < 128 && version_before(record.version, gap) == record.replaced,
                "no slot grants that number");
  Buffer frame = draft.size() == frame_bytes(size) ? std::move(draft) : draft_frame(record);
  char* const start = frame.data() + kFrameHeadBytes;
  const Fields fields{.version = record.version,
                      .flags = flags_of(record),
                      .size = size,
                      .key_length = record.key.size(),
                      .gap = gap,
                      .epoch = record.epoch,
                      .place = record.place};
  store(start - sizeof(Target), Target{record.slot, record.key_tag});
  store(start, Header{.fields = with_check(fields, record.key_tag)});
  char* const end =
      append_options(frame.data() + kFrameKeyAt + record.key.size() + record.value.size(), record);
  std::fill(end, frame.data() + frame.size(), 0);
  store(start, checksum_of({start, size}, Place::kLog));
  return frame;
}

uint64_t RecordCodec::frame_mark(const char* frame, uint64_t nonce, uint64_t offset) {
  const uint64_t place = TESSERA_MUTANT(no_nonce) ? 0 : mix(mix(nonce) + offset);
  return place ^ checksum({frame + kFrameMarkBytes, sizeof(Target) + kRecordHeaderBytes});
}

void RecordCodec::mark_frame(MutableBytes frame, uint64_t nonce, uint64_t offset) {
  store(frame.data(), frame_mark(frame.data(), nonce, offset));
  char* const trailer = &frame[frame.size() - sizeof(FrameTrailer)];
  for_each_piece(frame, [&](MutableBytes piece, char* crc) {
    store(crc, FrameTrailer::crc_of(bytes_in(piece), nonce, offset));
  });
  store(trailer + offsetof(FrameTrailer, seal), FrameTrailer::seal_of(nonce, offset + frame.size()));
  store(trailer + offsetof(FrameTrailer, tag), FrameTrailer::tag_of(nonce));
}

std::optional<uint64_t> RecordCodec::frame_size(Bytes chunk, uint64_t nonce, uint64_t offset) {
  if (offset + kFrameHeadBytes + kRecordHeaderBytes > chunk.size()) return std::nullopt;
  const char* header = chunk.data() + offset + kFrameHeadBytes;
  if (load<uint64_t>(chunk.data() + offset) != frame_mark(chunk.data() + offset, nonce, offset))
    return std::nullopt;
  const uint64_t size = frame_bytes(peek_size(header));
  if (size < frame_bytes(kRecordHeaderBytes) || offset + size > chunk.size()) return std::nullopt;
  return size;
}

Record RecordCodec::peek(const char* header) {
  const Fields fields = load<Header>(header).fields;
  return {.version = SlotVersion{fields.version},
          .replaced = version_before(SlotVersion{fields.version}, fields.gap),
          .epoch = static_cast<RecordEpoch>(fields.epoch),
          .place = static_cast<uint32_t>(fields.place),
          .tombstone = (fields.flags & kTombstone) != 0,
          .blind = (fields.flags & kBlind) != 0,
          .ghost = (fields.flags & kGhost) != 0};
}

Record RecordCodec::peek_logged(const char* header) {
  const auto target = load<Target>(header - sizeof(Target));
  Record record = peek(header);
  record.slot = target.slot;
  record.key_tag = target.key_tag;
  return record;
}

uint64_t RecordCodec::peek_size(const char* header) { return load<Header>(header).fields.size; }

Slot RecordCodec::peek_slot(const char* header, uint32_t fingerprint, RecordAddress address) {
  const Record record = peek(header);
  if (record.tombstone) return record.to_slot(fingerprint, address);
  return Slot::of_record(record.version, fingerprint, address, peek_size(header),
                         slot_flags(load<Header>(header).fields.flags));
}

std::optional<Record> RecordCodec::decode(Bytes bytes, Place place) const {
  if (bytes.size() < kRecordHeaderBytes) return std::nullopt;
  const auto header = load<Header>(bytes.data());
  const Fields& fields = header.fields;
  if (fields.size > bytes.size() || fields.size < kRecordHeaderBytes + fields.key_length) return std::nullopt;
  bytes = bytes.substr(0, fields.size);
  if (header.checksum != checksum_of(bytes, place)) return std::nullopt;

  Record record = peek(bytes.data());
  record.key = bytes.substr(kRecordHeaderBytes, fields.key_length);
  record.value = bytes.substr(kRecordHeaderBytes + fields.key_length);
  if ((fields.flags & (kHasExpiry | kAnnotations)) != 0 && !take_options(fields.flags, record))
    return std::nullopt;
  return record;
}

Bytes RecordCodec::peek_key(Bytes start) {
  if (start.size() < kRecordHeaderBytes) return {};
  return start.substr(kRecordHeaderBytes, load<Header>(start.data()).fields.key_length);
}

bool RecordCodec::may_start(Bytes start, HashSeed hash_seed) {
  if (start.size() < kRecordHeaderBytes) return false;
  const Fields fields = load<Header>(start.data()).fields;
  return fields.key_length <= kHiddenKeyBytes && fields.size >= kRecordHeaderBytes + fields.key_length &&
         with_check(fields, KeyHash(peek_key(start), hash_seed).tag()).check == fields.check;
}

bool RecordCodec::starts_plain(Bytes start, SlotAt sighting, Bytes key, KeyHash hash) {
  return starts_well(start, sighting.slot, hash.tag()) && peek_key(start) == key &&
         (!sighting.slot.annotated() || TESSERA_MUTANT(trust_header));
}

// Damage to the key would have to spare its fingerprint, its bucket and the byte in the header's check.
std::optional<KeyHash> RecordCodec::key_hash_of(Bytes start, SlotAt sighting, const IndexMap& index,
                                                HashSeed hash_seed) {
  const KeyHash hash(peek_key(start), hash_seed);
  const bool fits = starts_well(start, sighting.slot, hash.tag()) &&
                    hash.fingerprint() == sighting.slot.fingerprint() &&
                    index.place_of(hash, sighting.index) < kPlaces;
  return fits ? std::optional(hash) : std::nullopt;
}

void RecordCodec::move_to_stripe(char* record) { store(record, load<uint64_t>(record) ^ kInStripe); }

}  // namespace tessera
