// Counts the large records that a transaction has read among the client's bytes in flight. The engine bounds
// those that are being fetched, but a transaction keeps each until it has them all. So it cannot wait for
// room.
#pragma once

#include "client/results.h"

namespace tessera {

class Hoard {
 public:
  // Requests may have `limit` bytes in flight. What transactions read may come to as much again.
  // This one may read no more than `most`.
  Hoard(Results& results, uint64_t most, uint64_t limit)
      : results_(results), most_(std::min(most, limit)), limit_(limit) {}

  // The records of the last round of reads are no longer needed.
  void begin_round() { used_ = 0; }
  Cause add(uint64_t record_bytes) {
    if (record_bytes < kLargeAnswerBytes) return {};
    used_ += record_bytes;
    if (used_ > most_) return {TESSERA_INVALID, "the keys' values are more than max_in_flight_mib together"};
    const uint64_t more = used_ - std::min(used_, counted_);
    if (more > 0 && results_.in_flight_bytes() + more > 2 * limit_)
      return {TESSERA_BUSY, "other transactions hold all the memory that this client may use"};
    results_.count_bytes(more);
    counted_ += more;
    return {};
  }
  // The transaction's result must take these out of flight.
  uint64_t counted() const { return counted_; }

 private:
  Results& results_;
  uint64_t most_;
  uint64_t limit_;
  uint64_t used_ = 0;
  uint64_t counted_ = 0;
};

}  // namespace tessera
