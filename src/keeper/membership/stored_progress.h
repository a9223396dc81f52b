// The record of progress as etcd holds it, in two keys.
//
// etcd keeps every value until it is compacted, and the record changes once or twice a second. So one key has
// a whole record, and the other a byte for each address, by which its count has risen since. The first is
// written again when that no longer says it all, which is about once a minute.
#pragma once

#include "keeper/coordinator.h"
#include "keeper/membership/progress_record.h"

namespace tessera {

// Keepers of release 0.4.0 know only the first key, and take it for the first of the prefix.
constexpr const char* kProgressKey = "progress/counts";
constexpr const char* kRisesKey = "progress/rises";

class StoredProgress {
 public:
  // From a list() of kProgressPrefix.
  explicit StoredProgress(const std::vector<Coordinator::Entry>& entries);

  const ProgressRecord& record() const { return record_; }
  // Stores `next`, which must have merged record(). It replaces only what was read, so it lowers no count
  // however late it arrives.
  Coordinator::Transaction replace_by(const ProgressRecord& next) const;

 private:
  // The rises begin with this, since a keeper that knows nothing of them may replace their base.
  std::string name_of_base() const;

  std::string base_bytes_;
  std::string rises_bytes_;
  ProgressRecord base_;
  ProgressRecord record_;
};

}  // namespace tessera
