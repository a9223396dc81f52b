// The records of writes that ended as unknown. Such a record can still be published by a CAS that is on its
// way, or be found by a replay, for as long as its slot keeps the version that it was built on. So the
// client's next write of the key first makes sure that the slot has moved on. Otherwise the earlier write
// could run last.
#pragma once

#include <map>
#include <string>

#include "format/slot.h"

namespace tessera {

// Where a record was logged.
struct LoggedAt {
  Epoch index_epoch;  // Of the index in which `index` is its slot.
  SlotIndex index;
  SlotVersion built_on;
  Epoch epoch;
};

class AbandonedRecords {
 public:
  void add(Bytes key, const LoggedAt& at) { records_.insert_or_assign(std::string(key), at); }

  const LoggedAt* find(Bytes key) const {
    const auto found = records_.find(key);
    return found == records_.end() ? nullptr : &found->second;
  }

  void remove(Bytes key) { records_.erase(records_.find(key)); }

  // A key whose record should be settled now, because too many are waiting for their keys' next writes. They
  // take turns, so that those of a shard which is down hold up no others.
  const std::string* surplus() {
    constexpr size_t kMostKept = 256;
    if (records_.size() <= kMostKept) return nullptr;
    const auto next = records_.upper_bound(last_surplus_);
    last_surplus_ = (next == records_.end() ? records_.begin() : next)->first;
    return &last_surplus_;
  }

 private:
  std::map<std::string, LoggedAt, std::less<>> records_;
  std::string last_surplus_;
};

}  // namespace tessera
