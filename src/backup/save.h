// Takes one backup of a serving cluster.
#pragma once

#include <filesystem>

#include "client/settings.h"
#include "follower/blocks.h"

namespace tessera::backup {

struct SaveOptions {
  unsigned threads = 1;
  bool replace = false;        // The file may be an earlier backup.
  bool readable_only = false;  // Keys and shards that cannot be read are left out.
};

struct Saved {
  Point point;
  uint64_t keys = 0;
  uint64_t bytes = 0;
};

Saved save(const ClientSettings& settings, const std::filesystem::path& path, const SaveOptions& options);

}  // namespace tessera::backup
