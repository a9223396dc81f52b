#include "archive/batch.h"

#include <utility>

#include "archive/file.h"
#include "format/extensions.h"
#include "format/record.h"

namespace tessera::archiver {
namespace {

struct EntryHeader {
  uint16_t key_bytes;
  uint16_t absent : 1;
  uint16_t overtaken : 1;
  uint16_t tombstone : 1;
  uint16_t keeps_version : 1;
  uint16_t epoch : 12;
  uint32_t value_bytes;
  uint32_t id_bytes;
  uint32_t extension_bytes;
  int64_t expires_at_ms;
  uint64_t version : 48;
  uint64_t step : 16;

  uint64_t body_bytes() const {
    return uint64_t{key_bytes} + value_bytes + id_bytes + extension_bytes + (keeps_version * kWordBytes);
  }
  bool plausible() const {
    return key_bytes <= kHiddenKeyBytes && body_bytes() <= kMaxRecordBytes && step <= version &&
           id_bytes % sizeof(RequestId) == 0 && (absent == 0 || (value_bytes == 0 && expires_at_ms == 0));
  }
};
static_assert(sizeof(EntryHeader) == 32);

}  // namespace

bool ShardNote::has(Bytes key) const {
  HashSeed whole(seed);
  whole.places = places;
  whole.most_splits = static_cast<uint8_t>(most_splits);
  return KeyHash(key, whole).slice(slice.roots, slice.splits) == slice;
}

std::optional<ShardNote> ShardNote::from(const Entry& entry) {
  if (!entry.overtaken || entry.key != kKey || entry.value.size() != sizeof(ShardNote)) return std::nullopt;
  const auto note = load<ShardNote>(entry.value.data());
  const bool is_sound = is_plausible(note.slice) && note.most_splits <= kMostSplits &&
                        (note.places == 0 || note.places == note.slice.roots << note.most_splits);
  return is_sound ? std::optional(note) : std::nullopt;
}

std::optional<Batch> parse_batch(Bytes bytes) {
  if (bytes.size() < sizeof(BatchHeader)) return std::nullopt;
  const auto header = load<BatchHeader>(bytes.data());
  const Batch batch{header, bytes.substr(0, sizeof header + header.payload_bytes)};
  if (!header.intact() || batch.payload().size() != header.payload_bytes ||
      checksum(batch.payload()) != header.payload_checksum)
    return std::nullopt;
  return batch;
}

BatchHeader sealed(BatchHeader header, Bytes payload) {
  header.payload_bytes = static_cast<uint32_t>(payload.size());
  header.payload_checksum = checksum(payload);
  header.checksum = checksum_of(header);
  return header;
}

void encode_entry(const Entry& entry, std::string& payload) {
  const bool keeps_version = entry.kept_version != Word{};
  payload += bytes_of(EntryHeader{.key_bytes = static_cast<uint16_t>(entry.key.size()),
                                  .absent = static_cast<uint16_t>(entry.absent),
                                  .overtaken = static_cast<uint16_t>(entry.overtaken),
                                  .tombstone = static_cast<uint16_t>(entry.tombstone),
                                  .keeps_version = static_cast<uint16_t>(keeps_version),
                                  .epoch = entry.epoch,
                                  .value_bytes = static_cast<uint32_t>(entry.value.size()),
                                  .id_bytes = static_cast<uint32_t>(entry.request_ids.size()),
                                  .extension_bytes = static_cast<uint32_t>(entry.extensions.size()),
                                  .expires_at_ms = entry.expires_at_ms,
                                  .version = entry.version,
                                  .step = entry.version - std::min(entry.replaced, entry.version)});
  for (const Bytes part : {entry.key, entry.value, entry.request_ids, entry.extensions}) payload += part;
  if (keeps_version) payload += bytes_of(entry.kept_version);
}

bool decode_entries(Bytes payload, std::vector<Entry>& entries) {
  const auto take = [&](size_t size) { return std::exchange(payload, payload.substr(size)).substr(0, size); };
  entries.clear();
  while (payload.size() >= sizeof(EntryHeader)) {
    const auto header = load<EntryHeader>(take(sizeof(EntryHeader)).data());
    if (!header.plausible() || header.body_bytes() > payload.size()) return false;
    entries.push_back({take(header.key_bytes), take(header.value_bytes), header.expires_at_ms,
                       header.absent != 0, take(header.id_bytes), take(header.extension_bytes),
                       header.version, header.version - header.step,
                       header.keeps_version != 0 ? load<Word>(take(kWordBytes).data()) : Word{},
                       header.overtaken != 0, header.tombstone != 0, header.epoch});
    const Entry& entry = entries.back();
    if (!are_extensions(entry.extensions) || (header.keeps_version != 0 && entry.kept_version == Word{}))
      return false;
  }
  return payload.empty();
}

}  // namespace tessera::archiver
