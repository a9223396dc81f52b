// Deletes expired keys that nobody reads. It does so by reading them, as any client would.
#pragma once

#include <deque>

#include "store/store.h"
#include "upkeep/segment_walk.h"

namespace tessera {

class Reaper {
 public:
  Reaper(Tenure& tenure, SegmentTable& segments, Scratch& scratch)
      : tenure_(tenure), segments_(segments), scratch_(scratch), walk_(tenure) {}

  bool due();
  Task<bool> reap_more();

 private:
  Task<> delete_keys();

  Tenure& tenure_;
  SegmentTable& segments_;
  Scratch& scratch_;
  SegmentWalk walk_;
  Time next_light_walk_;
  std::deque<std::string> keys_;
  std::optional<Store> client_;
  // Beside the worker's own loop, because the deletes need it to go on folding.
  Scope deleting_;
};

}  // namespace tessera
