// Backs a serving cluster up at one instant, from streams that its keepers send.
#pragma once

#include "archive/instant.h"
#include "client/settings.h"

namespace tessera::backup {

struct Errand {
  std::string target;  // A file, "-", or a folder for a file of each shard.
  bool replace = false;
  unsigned threads = 1;
  std::string listen;  // Empty is any port, at the address from which it reaches the servers.
  archiver::Part part;
  std::string first_part;  // Where that one listens, if this is another.
};

struct Taken {
  uint64_t keys = 0;
  bool is_exact = true;  // Otherwise keys have come or gone that it has not counted.
  uint64_t bytes = 0;
};

// Whatever fails throws.
Taken take_instant(ClientSettings settings, const Errand& errand);

// Has the keepers note that the cluster is backed up, as they do when they are asked for an instant.
// Returns the cluster's time.
int64_t announce_scan(ClientSettings settings);

}  // namespace tessera::backup
