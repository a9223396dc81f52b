// Keeps a folder of backups up to date, with a restore point about every second.
#pragma once

#include <filesystem>

#include "backup/recorder.h"

namespace tessera::backup {

struct FollowOptions {
  unsigned threads = 1;
  int64_t keep_ms = 0;          // How far back restore points must go.
  std::string metrics_address;  // Empty serves none.
  Part part;
};

// A longer time between two restore points is a hole.
constexpr int64_t kLongestGapMs = 5000;

// Returns after a signal to stop. It logs to standard error.
void follow(const ClientSettings& settings, const std::filesystem::path& path, const FollowOptions& options);

}  // namespace tessera::backup
