// Keeps one store equal to another. For each key that the source's feed names, it reads the key from both
// stores, and writes it to the target if they differ. So a repeat does no harm, and a fresh start keeps what
// has been copied and repairs whatever was missed.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "import/valkey_feed.h"
#include "import/workers.h"

namespace tessera::importer {

class Mirror {
 public:
  // No write of an earlier one may still be able to take effect.
  explicit Mirror(const ValkeyAccess& valkey);

  // Copies what is new. Returns whether the target then has every change from before the call.
  bool step();
  // Copies the last changes. Returns why the target may not take over, if so.
  std::optional<std::string> drain();

  Valkey& source() { return stores_.source; }
  uint64_t expected() const { return expected_; }
  uint64_t checked() const { return checked_; }
  uint64_t written() const { return written_; }
  // The source's keys that cannot be moved, with the reasons.
  std::map<std::string, std::string> obstacles() const;

 private:
  // The workers run these two.
  size_t copy(Stores& stores, std::span<const std::string> keys);
  size_t delete_strays(Stores& stores, std::span<const std::string> keys);

  Stores stores_;
  uint64_t expected_;
  bool began_empty_;
  Walk sweep_;  // Of the target, for keys that the source lacks. Null once it has ended.
  ValkeyFeed feed_;
  bool in_step_ = false;
  std::atomic<uint64_t> checked_ = 0;
  std::atomic<uint64_t> written_ = 0;
  std::atomic<uint64_t> changes_ = 0;  // The writes that an expiry cannot explain.
  mutable std::mutex mutex_;           // Guards `obstacles_`.
  std::map<std::string, std::string> obstacles_;
  Workers workers_;  // It is last, because its threads use the rest.
};

}  // namespace tessera::importer
