#pragma once

#include <string>
#include <vector>

#include "verbs/env.h"

namespace tessera {

struct ClientSettings {
  std::vector<std::string> servers;  // Any that answers tells the client of the rest.
  std::string secret;
  Duration timeout = 10s;         // Of a request that names none.
  Duration connect_timeout = 2s;  // Of open().
  Duration silence = 1s;          // Until a connection that owes a reply is given up.
  uint64_t value_cache_bytes = 0;
  uint64_t index_copy_bytes = 12 * kMiB;
  uint32_t remembered_keys = 32768;  // Whose slots the client keeps. A power of two.
  uint32_t max_in_flight = 16384;
  uint64_t max_in_flight_bytes = 256 * kMiB;
  uint64_t burst_bytes = kMiB;  // Of writes to one shard, until its log has shown that it takes more.
};

}  // namespace tessera
