// Checks a backup file, and writes its keys to a serving cluster.
#pragma once

#include <atomic>

#include "backup/reader.h"

namespace tessera::backup {

// Reads the whole file, and returns its number of keys.
uint64_t verify(Reader& file, unsigned threads);

bool cluster_has_keys();

struct Restored {
  std::atomic<uint64_t> written = 0;
  std::atomic<uint64_t> expired = 0;
  std::atomic<uint64_t> kept = 0;  // The cluster had the key already.
};

// `tally` is right even if it throws.
void restore(Reader& file, unsigned threads, bool overwrite, Restored& tally);

}  // namespace tessera::backup
