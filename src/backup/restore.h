// Checks a backup file, and writes its keys to a serving cluster.
#pragma once

#include <atomic>

#include "backup/reader.h"
#include "client/settings.h"

namespace tessera::backup {

// Reads the whole file, and returns its number of keys.
uint64_t verify(Reader& file, unsigned threads);

bool cluster_has_keys(const ClientSettings& settings);

// A deleted key remembers its request ids for a while. After a rollback, a request that is sent again must
// take effect again, so they are dropped.
void forget_ids_of_absent_keys(const ClientSettings& settings);

struct Restored {
  std::atomic<uint64_t> written = 0;
  std::atomic<uint64_t> expired = 0;
  std::atomic<uint64_t> kept = 0;  // The cluster had the key already.
};

// The keys that it writes have only the request ids that the source gives. `tally` is right even if it
// throws.
void restore(const ClientSettings& settings, Source& file, unsigned threads, bool overwrite, bool after_loss,
             Restored& tally);

}  // namespace tessera::backup
