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
    constexpr size_t kAhead = 2;
    for (size_t i = 0; i < puts_.size(); ++i) {
      if (i + kAhead < puts_.size()) pool::prefetch(puts_[i + kAhead].get(), sizeof(BatchedPut));
      if (!stays(puts_[i])) puts_[i].reset();
    }
    std::erase(puts_, nullptr);
  }
  // The write must then be told where to go on, and the put be dropped.
  Write& hand_over(BatchedPut& put);

  PooledVector<Put> puts_;
  VerbRun slots_;

 private:
  // It stands in no line, and so is never ended from outside or resumed.
  void end(Cause /*cause*/) final {}
  ShardId find_shard() const final { return party().shard_number; }
};

}  // namespace tessera
