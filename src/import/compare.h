// Compares two stores while one is kept in step with the other.
#pragma once

#include "import/workers.h"

namespace tessera::importer {

struct Comparison {
  uint64_t keys = 0;
  Keys different;        // These stayed as they were on both sides, and different, for several seconds.
  Keys changing;         // These were never seen equal, and were being written.
  uint64_t skipped = 0;  // Keys that cannot be moved.
};

// It counts the keys of the source.
Comparison compare(const ValkeyAccess& valkey, const std::function<void(uint64_t keys)>& show_progress);

}  // namespace tessera::importer
