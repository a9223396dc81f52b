// What a keeper's attendant knows of the servers, for its workers. Any thread may use it.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "format/view.h"
#include "keeper/membership/progress_record.h"
#include "remote/attendance.h"

namespace tessera {

class Standings {
 public:
  // The server had not gone back when a READ was sent at `as_of`. `server` is as in WitnessWord.
  void vouch(uint64_t server, uint16_t lapses, uint16_t watched, Time as_of) {
    const std::scoped_lock lock(mutex_);
    if (!vouched_.contains(server))
      std::erase_if(vouched_, [&](const auto& entry) { return as_of - entry.second.as_of > 1min; });
    vouched_[server] = {lapses, watched, as_of};
  }
  // As in its stamp. Empty unless the attendant has vouched for it lately.
  std::optional<uint16_t> lapses(uint64_t server, Time now) const {
    const std::scoped_lock lock(mutex_);
    const auto found = vouched_.find(server);
    if (found == vouched_.end() || now - found->second.as_of >= kViewLease - kBetweenStamps)
      return std::nullopt;
    return found->second.lapses;
  }
  // Whether a client has testified to all its lapses after that one. See testimony_of().
  bool was_watched_since(uint64_t server, uint16_t lapses) const {
    const std::scoped_lock lock(mutex_);
    const auto found = vouched_.find(server);
    if (found == vouched_.end()) return false;
    for (uint16_t left = found->second.watched; left > 0; --left) {
      lapses = next_lapse(lapses);
      if (lapses == found->second.lapses) return true;
    }
    return false;
  }

  // A connection outlives a change of what its address leads to. So a worker says what it has found there.
  void expect(const std::string& address, uint64_t incarnation) {
    const std::scoped_lock lock(mutex_);
    expected_[address] = incarnation;
  }
  std::optional<uint64_t> take_expected(const std::string& address) {
    const std::scoped_lock lock(mutex_);
    const auto node = expected_.extract(address);
    return node ? std::optional(node.mapped()) : std::nullopt;
  }

  // Calls `use` with the record, which it must not keep.
  auto with_record(auto use) {
    const std::scoped_lock lock(mutex_);
    return use(record_);
  }
  uint64_t count_of(uint64_t server) {
    return with_record([&](const ProgressRecord& record) { return record.count_of(server); });
  }

 private:
  struct Vouched {
    uint16_t lapses = 0;
    uint16_t watched = 0;
    Time as_of;
  };

  mutable std::mutex mutex_;
  std::map<uint64_t, Vouched> vouched_;
  std::map<std::string, uint64_t> expected_;
  ProgressRecord record_;
};

}  // namespace tessera
