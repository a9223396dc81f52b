// Looks for damage in an archiver's file, and mends it from the other archivers.
#pragma once

#include "archive/snapshot.h"

namespace tessera::archiver {

struct Scrubbed {
  uint64_t repaired_batches = 0;
  std::optional<std::string> damage;  // That is left. No other archiver has the same base or headers.
};

// `pace` is told the size of each batch. It may wait, or throw.
Scrubbed scrub_file(Disk& disk, const File& file, std::span<const NamedDisk> others,
                    const std::function<void(uint64_t)>& pace);

}  // namespace tessera::archiver
