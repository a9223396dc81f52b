// Finds the servers that have never heard of a shard, in one search for all of a keeper's workers.
//
// A shard that etcd does not know may be new, or may live in any group. Only the servers can tell, and if
// each worker asked them all, a cluster's creation would take a connection for every shard and server.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "format/spec.h"
#include "remote/peers.h"

namespace tessera {

class Traces {
 public:
  using Incarnations = std::map<std::string, uint64_t>;  // By address.

  // The servers that showed no word of the shard to a READ that was sent after this call. Any thread may ask.
  Task<Incarnations> servers_without(Env& env, ShardId shard);

  // The keeper's own thread calls these two. A search answers all who have asked before it began.
  bool is_wanted() const;
  Task<> search(Peers& peers, Spec spec, std::set<std::string> dead);

 private:
  struct Search {
    std::map<ShardId, Incarnations> without;
    std::atomic<bool> done = false;
  };

  static Task<> search_server(Peer& peer, const Geometry& geometry, Search& search);

  mutable std::mutex mutex_;
  std::shared_ptr<Search> next_;
};

}  // namespace tessera
