#include "client/batch/put_row.h"

#include "base/check.h"
#include "client/engine/engine.h"
#include "client/write/write.h"

namespace tessera {

void PutRow::fetch_ahead(size_t place) {
  if (place < puts_.size()) pool::prefetch(puts_[place].get(), sizeof(BatchedPut));
  if (place < kAhead || place - kAhead >= puts_.size()) return;
  const BatchedPut& earlier = *puts_[place - kAhead];
  earlier.prefetch_request();
  cluster().hints().prefetch(earlier.hash());
}

Write& PutRow::hand_over(BatchedPut& put) {
  TESSERA_PROBE("put left its batch");
  put.release_latch(party());
  auto made = std::make_unique<Write>(shared_party(), put);
  Write& write = *made;
  engine().adopt(std::move(made), put, put.order);
  return write;
}

// One that has no request left is handed over at its next step, unless it is published.
Time PutRow::expire(Time now) {
  Time next = Time::max();
  for (const Put& put : puts_) next = std::min(next, put->end_late_requests(party(), now));
  return next;
}

}  // namespace tessera
