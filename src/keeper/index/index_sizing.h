// Decides when a shard's index is rehashed, and to what size. Nothing here affects safety.
#pragma once

#include <optional>

#include "format/view.h"
#include "verbs/env.h"

namespace tessera {

// Shares of an index's slots that keys take.
struct IndexLoads {
  double least;  // Below this it shrinks,
  double usual;  // to this,
  double most;   // and above this it grows.
};
// Keys that only arrive spread evenly over their buckets. Keys that keep coming and going do not, and from
// 72% they fill the overflow area. See journal/index.md.
constexpr IndexLoads kSteadyLoads{.least = 0.45, .usual = 0.75, .most = 0.83};
constexpr IndexLoads kChurnLoads{.least = 0.35, .usual = 0.60, .most = 0.72};

// The most keys that the shard's index holds before it grows, however slowly they arrive.
uint64_t most_keys(const View& view);
// The size of an index that holds so many keys at its usual load.
uint64_t slots_for(const View& view, uint64_t keys);

class IndexSizing {
 public:
  struct Wish {
    uint64_t least_slots;
    uint64_t slots;  // More, while keys are pouring in, if memory is plentiful.
  };

  // Call it often, with the number of keys that have been folded.
  void observe(Time now, uint64_t keys);
  // Inserts find their buckets full in the present index, or soon will.
  void note_crowded(uint64_t slots) { too_small_ = std::max(too_small_, slots); }
  // A rehash to this size has found no room for a key.
  void note_too_small(uint64_t slots) {
    too_small_ = slots;
    sample_.reset();
  }
  void note_rehash(const Wish& wish, uint64_t slots);

  std::optional<Wish> wish(const View& view, Time now) const;

 private:
  uint64_t keys_ = 0;
  double keys_per_s_ = 0;
  // The count at the start of the present reading of that rate.
  std::optional<std::pair<Time, uint64_t>> sample_;
  // Since when the count has stayed within a percent of this.
  std::pair<Time, uint64_t> steady_;
  uint64_t too_small_ = 0;
  bool grew_ahead_ = false;  // The index has room for keys that were expected.
};

}  // namespace tessera
