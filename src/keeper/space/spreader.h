// Raises the cluster's `homes` setting when a shard has more writers than its group's homes should serve, or
// when the copies on so few servers take room that its data will soon need. The capacity stays the same.
//
// Each client sends a home about three messages a batch, however small the batch is. So it is the number of
// clients that keeps a home busy. Those that write show in the log, as the owners of open chunks.
#pragma once

#include <set>

#include "keeper/log_io.h"
#include "keeper/shard_term.h"
#include "keeper/space/budget.h"

namespace tessera {

// The setting that so many writers of one shard call for.
uint32_t homes_for_writers(const View& view, uint64_t writers, uint32_t writers_per_home);
// The setting to try after that one. It doubles, because each change moves most shards.
uint32_t next_homes(const View& view, uint32_t homes);

class Spreader {
 public:
  Spreader(ShardTerm& owner, Budget& budget) : owner_(owner), budget_(budget) {}

  // Is shown each reading of the home's chunk table.
  void count_writers(const ChunkTable& table);
  bool due() const;
  Task<bool> spread();

 private:
  struct Count {
    Time since;
    ChunkTable table;                // As it was then.
    uint64_t newest_connection = 0;  // Seen by then. A server numbers its connections in order.
    std::set<uint64_t> connections;
  };

  uint32_t homes_wanted() const;

  ShardTerm& owner_;
  Budget& budget_;
  uint64_t home_ = 0;  // Its salt.
  uint64_t newest_connection_ = 0;
  Time next_look_;
  Time next_try_;
  Count count_;
  size_t writers_ = 0;  // By the last count that ran to its end.
};

}  // namespace tessera
