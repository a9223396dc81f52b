// A row that holds the puts of many keys of one shard.
#pragma once

#include "client/batch/batched_put.h"
#include "client/engine/row.h"

namespace tessera {

class PutRow : public Row {
 public:
  using Row::Row;

  Time expire(Time now) final;

 protected:
  using Put = std::unique_ptr<BatchedPut>;

  // Drops those for which `stays` returns false.
  void for_each_put(auto stays) {
    for (size_t i = 0; i < 2 * kAhead; ++i) fetch_ahead(i);
    for (size_t i = 0; i < puts_.size(); ++i) {
      fetch_ahead(i + (2 * kAhead));
      if (!stays(puts_[i])) puts_[i].reset();
    }
    std::erase(puts_, nullptr);
  }
  // The write must then be told where to go on, and the put be dropped.
  Write& hand_over(BatchedPut& put);

  PooledVector<Put> puts_;
  VerbRun slots_;

 private:
  static constexpr size_t kAhead = 2;

  // Fetches that put, and what an earlier one points to. Another process may have had the cache since the
  // last round.
  void fetch_ahead(size_t place);
  // It stands in no line, and so is never ended from outside or resumed.
  void end(Cause /*cause*/) final {}
  ShardId find_shard() const final { return party().shard_number; }
};

}  // namespace tessera
