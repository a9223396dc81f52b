// Lets the commands of one plan work on a short head.
//
// Each command copies its head, and a plan of many would copy all the changes so far again and again. So
// those are parked here, as a layer between the head's own and its levels, until the plan needs the true
// head.
#pragma once

#include "collection/head.h"

namespace tessera::collection {

// Writes the run `lower` with this marked entry laid over it. Entries must come in their order.
void lay_over(Order order, Run lower, const Key& key, Bytes marked, RunWriter& writer);

class Parking {
 public:
  bool empty() const { return stored_.empty(); }
  size_t bytes() const { return stored_.size(); }
  const Run& changes(size_t index) const { return changes_[index]; }

  // Takes the changes of a paged head, and returns it without them.
  std::string park(tessera_type type, Bytes head);
  // Returns the head with all the changes again.
  std::string unpark(tessera_type type, Bytes head);
  void clear() { *this = {}; }

 private:
  std::string stored_;
  std::array<Run, kMostIndexes> changes_;
};

}  // namespace tessera::collection
