// Raises the cluster's `homes` setting when a shard has more writers than its group's homes should serve.
//
// Each client sends a home about three messages a batch, however small the batch is. So it is the number of
// clients that fills a home's one thread. Those that write show in the log, as the owners of open chunks.
#pragma once

#include "upkeep/chunks.h"

namespace tessera {

class Spreader {
 public:
  explicit Spreader(Tenure& tenure) : tenure_(tenure) {}

  // Is shown each reading of the home's chunk table.
  void count_writers(const ChunkTable& table);
  bool due() const;
  Task<> spread();

 private:
  struct Count {
    Time since;
    ChunkTable table;                // As it was then.
    uint64_t newest_connection = 0;  // Seen by then. A server numbers its connections in order.
    std::set<uint64_t> connections;
  };

  uint32_t homes_wanted() const;

  Tenure& tenure_;
  uint64_t home_ = 0;  // Its salt.
  uint64_t newest_connection_ = 0;
  Time next_look_;
  Count count_;
  size_t writers_ = 0;  // By the last count that ran to its end.
};

}  // namespace tessera
