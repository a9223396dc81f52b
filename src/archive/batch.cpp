#include "archive/batch.h"

#include <utility>

#include "format/extensions.h"
#include "format/record.h"

namespace tessera::archiver {
namespace {

struct EntryHeader {
  uint16_t key_bytes;
  uint16_t absent;
  uint32_t value_bytes;
  uint32_t id_bytes;
  uint32_t extension_bytes;
  int64_t expires_at_ms;

  uint64_t body_bytes() const { return uint64_t{key_bytes} + value_bytes + id_bytes + extension_bytes; }
  bool plausible() const {
    return key_bytes <= kMaxKeyBytes && body_bytes() <= kMaxRecordBytes &&
           id_bytes % sizeof(RequestId) == 0 &&
           (absent == 0 || (absent == 1 && value_bytes == 0 && expires_at_ms == 0));
  }
};

}  // namespace

std::optional<Batch> parse_batch(Bytes bytes) {
  if (bytes.size() < sizeof(BatchHeader)) return std::nullopt;
  const auto header = load<BatchHeader>(bytes.data());
  const Batch batch{header, bytes.substr(0, sizeof header + header.payload_bytes)};
  if (!header.intact() || batch.payload().size() != header.payload_bytes ||
      checksum(batch.payload()) != header.payload_checksum)
    return std::nullopt;
  return batch;
}

void encode_entry(const Entry& entry, std::string& payload) {
  payload += bytes_of(
      EntryHeader{static_cast<uint16_t>(entry.key.size()), static_cast<uint16_t>(entry.absent),
                  static_cast<uint32_t>(entry.value.size()), static_cast<uint32_t>(entry.request_ids.size()),
                  static_cast<uint32_t>(entry.extensions.size()), entry.expires_at_ms});
  for (const Bytes part : {entry.key, entry.value, entry.request_ids, entry.extensions}) payload += part;
}

bool decode_entries(Bytes payload, std::vector<Entry>& entries) {
  const auto take = [&](size_t size) { return std::exchange(payload, payload.substr(size)).substr(0, size); };
  entries.clear();
  while (payload.size() >= sizeof(EntryHeader)) {
    const auto header = load<EntryHeader>(take(sizeof(EntryHeader)).data());
    if (!header.plausible() || header.body_bytes() > payload.size()) return false;
    entries.push_back({take(header.key_bytes), take(header.value_bytes), header.expires_at_ms,
                       header.absent != 0, take(header.id_bytes), take(header.extension_bytes)});
    if (!are_extensions(entries.back().extensions)) return false;
  }
  return payload.empty();
}

}  // namespace tessera::archiver
