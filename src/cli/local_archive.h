// The archive of a cluster from `tessera up --archive`.
#pragma once

#include "archive/snapshot.h"
#include "cli/admin.h"
#include "local/cluster_dir.h"

namespace tessera::cli {

bool has_archive(const local::ClusterDir& dir);

// Gives a new cluster the keys of the last one that was archived in this folder, and archives it in that
// one's place. If it is interrupted, the next call starts from those keys, or from all that was synced since.
// `launch_archivers` returns their addresses. It is called once their folders are there.
void take_over_archive(local::ClusterDir& dir, const Config& config, const archiver::Wish& wish,
                       const std::function<std::vector<std::string>()>& launch_archivers);

}  // namespace tessera::cli
