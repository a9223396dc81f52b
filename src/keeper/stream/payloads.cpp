#include "keeper/stream/payloads.h"

namespace tessera {
namespace {

constexpr size_t kUsualBytes = kMiB / 2;
static_assert(kUsualBytes + kMaxRecordBytes <= archiver::kMaxPayloadBytes);

}  // namespace

// A mark names a version, and versions do not outlast a restore. So a ghost keeps only its request ids.
void Payloads::add(const Record& record) {
  // No view goes with the entry, so it must say by itself how long a replay has made its ids last.
  std::string ids;
  replayed_ids_.for_each_living_id(record, 0, [&](const RequestId& id) { ids += bytes_of(id); });
  append({.key = record.key,
          .value = record.ghost ? Bytes() : record.value,
          .expires_at_ms = record.ghost ? 0 : record.expires_at_ms,
          .absent = record.ghost,
          .request_ids = ids,
          .extensions = record.extensions});
}

void Payloads::append(const archiver::Entry& entry) {
  archiver::encode_entry(entry, open_);
  if (open_.size() >= kUsualBytes) full_.emplace_back(std::exchange(open_, {}));
}

std::vector<Payload> Payloads::take() {
  if (!open_.empty()) full_.emplace_back(std::exchange(open_, {}));
  return std::exchange(full_, {});
}

}  // namespace tessera
