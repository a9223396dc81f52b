#include "keeper/membership/stored_progress.h"

#include "base/check.h"
#include "format/archive.h"
#include "format/hash.h"

namespace tessera {

StoredProgress::StoredProgress(const std::vector<Coordinator::Entry>& entries) {
  for (const Coordinator::Entry& entry : entries) {
    if (entry.key == kProgressKey) base_bytes_ = entry.value;
    if (entry.key == kRisesKey) rises_bytes_ = entry.value;
  }
  record_ = base_ = archive::decode<ProgressRecord>(base_bytes_).value_or(ProgressRecord{});
  if (const std::string name = name_of_base(); rises_bytes_.starts_with(name))
    record_.add_rises(Bytes(rises_bytes_).substr(name.size()));
}

std::string StoredProgress::name_of_base() const { return std::string(bytes_of(checksum(base_bytes_))); }

Coordinator::Transaction StoredProgress::replace_by(const ProgressRecord& next) const {
  Coordinator::Transaction transaction;
  if (!TESSERA_MUTANT(record_is_overwritten))
    transaction.expects = {{kProgressKey, base_bytes_}, {kRisesKey, rises_bytes_}};
  if (const auto rises = next.rises_since(base_)) {
    transaction.puts = {{kRisesKey, name_of_base() + *rises}};
  } else {
    transaction.puts = {{kProgressKey, archive::encode(next)}};
    transaction.erases = {kRisesKey};
  }
  return transaction;
}

}  // namespace tessera
