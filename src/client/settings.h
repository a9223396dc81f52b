#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "verbs/env.h"
#include "verbs/secret.h"

namespace tessera {

namespace collection {
class PageCache;
}

// The expiry with which a restore's scan lists an absent key that remembers request ids.
constexpr int64_t kAbsentEntry = -1;

struct ClientSettings {
  std::vector<std::string> servers;  // Any that answers tells the client of the rest.
  // Returns that list as last read. A client calls it when the servers that it knows do not answer.
  std::function<std::vector<std::string>()> reread_servers;
  // 0 takes the cluster that `servers` stand for (see ClusterChoice), and is the default because a file is
  // written before its cluster exists. Set it where clusters share a secret and addresses pass between them,
  // and the client can use no other. See journal/switches.md.
  uint64_t cluster_id = 0;
  Secret secret;
  // The longest that open() may take. With none, that is 10 s while servers are answering.
  std::optional<Duration> connect_timeout;
  Duration timeout = 10s;            // Of a request that names none.
  Duration silence = 1s;             // Until a connection that owes a reply is given up.
  Duration poll_budget = 2ms;        // Of a poll that may not wait, while bytes keep coming.
  uint64_t value_cache_bytes = 0;    // tessera_options says why it is off.
  uint32_t remembered_keys = 32768;  // Whose slots the client keeps. A power of two.
  uint32_t max_in_flight = 16384;
  uint64_t max_in_flight_bytes = 256 * kMiB;
  uint64_t burst_bytes = kMiB;     // Of writes to one shard, until its log has shown that it takes more.
  uint32_t most_lone_rows = 8;     // With more in flight, it batches.
  uint64_t page_bytes = 8 * kKiB;  // Of the large collections that it writes. See journal/pages.md.
  uint64_t page_cache_bytes = 256 * kMiB;
  std::shared_ptr<collection::PageCache> page_cache;  // If it is set, it outlasts the store.
  bool merges = true;                                 // A keeper's own client is too short-lived for that.
  bool is_application = false;                        // See wire::Proof.
  // For `tessera restore`: it may write the keys that answer "lost" to other clients, and its writes drop
  // request ids. Its scans pass over lost keys, and list the absent ones that remember ids.
  bool restores = false;
  // With that, its writes take effect only on keys that answer "lost" to other clients.
  bool refills = false;
  // Or they may replace any key, for as long as all of that shard's answer "lost" to other clients.
  bool replaces = false;
  uint64_t load = 0;  // If it is set, they may only while the spec has the same.
  // What a restore may write depends on the loss, so it stays out of a shard that takes up a later one.
  uint64_t last_loss = UINT64_MAX;
};

}  // namespace tessera
