#include "keeper/stream/payloads.h"

#include "base/check.h"
#include "format/guard.h"

namespace tessera {
namespace {

constexpr size_t kUsualBytes = kMiB / 2;
static_assert(kUsualBytes + kMaxRecordBytes <= archiver::kMaxPayloadBytes);

}  // namespace

// A mark names a version, and versions do not outlast a restore. So a ghost keeps only its request ids.
void KeyStates::add(const Record& record, bool overtaken) {
  // No view goes with the entry, so it must say by itself how long a replay has made its ids last.
  std::string ids;
  replayed_ids_.for_each_living_id(record, 0, [&](const RequestId& id) { ids += bytes_of(id); });
  const bool absent = record.ghost || record.tombstone;
  append({.key = record.key,
          .value = absent ? Bytes() : record.value,
          .expires_at_ms = absent ? 0 : record.expires_at_ms,
          .absent = absent,
          .request_ids = ids,
          .extensions = record.extensions,
          .version = record.version,
          .replaced = record.replaced,
          .kept_version = record.kept_version,
          .overtaken = overtaken,
          .tombstone = record.tombstone,
          .epoch = static_cast<uint16_t>(record.epoch % archiver::Entry::kEpochs)});
}

void KeyStates::append(const archiver::Entry& entry) {
  if (for_backups_ != nullptr && !entry.overtaken && !is_ring(entry.key)) for_backups_->append(entry);
  if (for_archivers_ == nullptr || !archiving_.keeps(entry.key)) return;
  has_guard(entry.extensions) ? archive_guarded(entry) : for_archivers_->append(entry);
}

// A restore looks for the intent of each key that a decision lists, so it is told only of archived ones.
void KeyStates::archive_guarded(archiver::Entry entry) {
  has_guards_ = true;
  Guard guard = guard_of({.extensions = entry.extensions});
  if (guard.decisions.empty() || TESSERA_MUTANT(decisions_list_other_keys))
    return for_archivers_->append(entry);
  const Bytes other_extensions = entry.extensions.substr(guard.size());
  std::vector<std::string> lists(guard.decisions.size());
  for (auto list = lists.begin(); Decision & decision : guard.decisions) {
    for (const Bytes key : split_keys(decision.keys)) {
      if (archiving_.keeps(key)) append_key(*list, key);
    }
    decision.keys = *list++;
  }
  const std::string extensions = std::string(guard.encode().bytes()).append(other_extensions);
  entry.extensions = extensions;
  for_archivers_->append(entry);
}

void KeyStates::begin_base(const View& view) {
  const HashSeed seed = view.geometry().hash_seed;
  const archiver::ShardNote note{view.losses_accepted, seed.value, seed.places, seed.most_splits,
                                 view.slice()};
  if (for_archivers_ != nullptr) for_archivers_->append(note.entry());
}

bool KeyStates::would_lack_anchor(const Record& record) const {
  if (for_archivers_ == nullptr || record.extensions.empty() || !archiving_.keeps(record.key)) return false;
  const std::optional<Intent> intent = guard_of(record).intent;
  return intent && intent->changes && !archiving_.keeps(intent->anchor);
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
