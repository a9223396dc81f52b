// Raises the cluster's `homes` setting when a shard has more writers than its group's homes should serve.
//
// Each client sends a home about three messages a batch, however small the batch is. So it is the number of
// clients that keeps a home busy. Those that write show in the log, as the owners of open chunks.
#pragma once

#include <set>

#include "keeper/log_io.h"
#include "keeper/shard_term.h"

namespace tessera {

class Spreader {
 public:
  explicit Spreader(ShardTerm& owner) : owner_(owner) {}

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
  uint64_t home_ = 0;  // Its salt.
  uint64_t newest_connection_ = 0;
  Time next_look_;
  Count count_;
  size_t writers_ = 0;  // By the last count that ran to its end.
};

}  // namespace tessera
