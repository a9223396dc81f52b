// Checks a backup file, and writes its keys to a serving cluster.
#pragma once

#include <atomic>

#include "backup/reader.h"
#include "client/settings.h"

namespace tessera::backup {

// Half the cores, within limits.
unsigned usual_threads();

// Reads the whole file, and returns its number of keys.
uint64_t verify(Reader& file, unsigned threads);

bool cluster_has_keys(const ClientSettings& settings);

// A deleted key remembers its request ids for a while. After a rollback, a request that is sent again must
// take effect again, so they are dropped.
enum class Sweep : uint8_t { kIdsOfAbsentKeys, kAllKeys };
// Removes those of the keys with that prefix of which `goes` holds, and returns their number.
uint64_t sweep(const ClientSettings& settings, Bytes prefix, Sweep kind,
               const std::function<bool(Bytes)>& goes);

uint64_t delete_keys(const ClientSettings& settings, std::vector<std::string> keys);

struct Restored {
  std::atomic<uint64_t> written = 0;
  std::atomic<uint64_t> expired = 0;
  std::atomic<uint64_t> kept = 0;  // The cluster had the key already.
};

// The keys that it writes have only the request ids that the source gives. `tally` is right even if it
// throws.
void restore(const ClientSettings& settings, Source& file, unsigned threads, bool overwrite, bool after_loss,
             Restored& tally);

// A collection that has lost a page is a lost key, although its head is there. This scans the cluster for
// those of which `wanted` holds, and gives each what the file has, or else deletes it. `open` begins a pass
// over the file. It returns their number.
uint64_t restore_lost_collections(const ClientSettings& settings, const std::function<Source&()>& open,
                                  const std::function<bool(Bytes)>& wanted, unsigned threads);

}  // namespace tessera::backup
