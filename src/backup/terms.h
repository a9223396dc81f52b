// Which keys one load of a restore writes, and how it counts them.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "backup/crew.h"
#include "format/own_request.h"

namespace tessera::backup {

// By name, the version of each head that names a lost page.
using LostHeads = std::map<std::string, tessera_version, std::less<>>;

struct Terms {
  unsigned threads = 1;
  bool overwrite = false;
  bool after_loss = false;
  const LostHeads* replaced = nullptr;  // If it is set, a key is written only over that version.

  // The keeper may still be making room, by cleaning or by growing an index. After a loss it may first have
  // to clear an index of the lost keys, which takes longer.
  Clock::duration patience_when_full() const { return after_loss ? kPatience : std::chrono::seconds(5); }

  // The request that writes a key on these terms.
  tessera_request put(Bytes key, Bytes value, uint8_t type, int64_t expires_at_ms, uint64_t tag) const {
    return {.size = sizeof(tessera_request),
            .op = TESSERA_PUT,
            .tag = tag,
            .key = {key.data(), key.size()},
            .value = {value.data(), value.size()},
            .condition = replaced != nullptr ? TESSERA_IF_VERSION
                         : overwrite         ? TESSERA_ALWAYS
                                             : TESSERA_IF_ABSENT,
            .expiry = expires_at_ms != 0 ? TESSERA_EXPIRY_AT : TESSERA_EXPIRY_NEVER,
            .version = replaced != nullptr ? replaced->find(key)->second : tessera_version{},
            .expiry_ms = expires_at_ms,
            .delta = type,
            .with_values = kOwnMark};
  }
};

struct Restored {
  std::atomic<uint64_t> written = 0;
  std::atomic<uint64_t> expired = 0;
  std::atomic<uint64_t> kept = 0;  // The cluster had the key already.
  std::set<std::string> broken;    // Collections of which the source lacks a page.

  // Threads may call it at once.
  void note_broken(const std::string& name) {
    const std::scoped_lock held(mutex_);
    broken.insert(name);
  }

 private:
  std::mutex mutex_;
};

}  // namespace tessera::backup
