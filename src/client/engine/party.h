// A party is the rows that began together on one shard. They share their route and all that depends only on
// it, so a batch checks each shard once. A row that meets trouble goes on in a party of its own.
#pragma once

#include "client/job.h"
#include "client/routing/cluster.h"

namespace tessera {

class Engine;
class GetBatch;
class PutBatch;
class Row;

struct Party : ListHook, Pooled {
  Party(Engine& its_engine, Cluster& its_cluster, ShardId its_shard, Use its_use)
      : engine(its_engine),
        cluster(its_cluster),
        shard_number(its_shard),
        first_shard(its_shard),
        chosen_at(cluster.owners().changes()),
        use(its_use) {}

  // Takes the shard's latest route. False, with the old one kept, if there is none for it yet.
  bool find_route();
  // After that has failed: whether the shard has a route, which it has yet to check.
  bool is_in_check() const {
    return shard != nullptr && (use == Use::kRead ? shard->latest_read_route() : shard->latest_route());
  }
  // See read/outage.h.
  bool doubts_absence(Bytes key) const {
    return had_doubts && !(was_refilled && has_prefix(shard->view().spec.refill.prefixes, key));
  }

  Engine& engine;
  Cluster& cluster;
  Shard* shard = nullptr;  // Null until one of its servers has answered.
  std::shared_ptr<Route> route;
  uint64_t passed_message = 0;  // The last in which the home showed the route's epoch.
  uint32_t rows = 0;
  ShardId shard_number;
  ShardId first_shard;  // Under which the budget counts its rows. A split may give them another.
  uint32_t chosen_at;   // The Owners::changes() at which that shard had its rows' keys.
  Use use;
  bool had_doubts = false;  // These two are of the view, as of when the route was taken.
  bool was_refilled = false;
  Job job;
  // Of rows whose requests do not carry their own deadlines.
  Time submitted = Time::max();
  Duration timeout{0};
  // The batches that new requests join. They mean nothing once the party has started.
  GetBatch* gets = nullptr;
  PutBatch* puts = nullptr;
  Row* parked = nullptr;  // Its only row, while the party stands in a line.
};

}  // namespace tessera
