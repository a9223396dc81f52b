// Random additions to one counter from all of a cluster's clients, of which none may be lost or doubled.
#pragma once

#include "sim/plan.h"

namespace tessera::sim {

class Additions {
 public:
  Additions(Cluster& cluster, const Plan& plan);

  // May send one.
  void act(ClientProcess& client);
  // Reads the counter, and fails the run if it is wrong.
  void check(ClientProcess& reader);

 private:
  Cluster& cluster_;
  uint32_t odds_ = 0;
  // Each addition is a bit of its own, with room above it for a double.
  uint64_t next_bit_ = 1;
  uint64_t possible_ = 0;
  uint64_t certain_ = 0;
  std::map<uint64_t, uint64_t> in_doubt_;  // By ClientProcess::id().
};

}  // namespace tessera::sim
