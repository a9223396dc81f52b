// Counts the slots of some tables end to end, whatever their numbers are.
#pragma once

#include "format/index_map.h"

namespace tessera {

class SlotRuns {
 public:
  // Slots whose numbers follow each other, and the rank of the first.
  struct Run {
    SlotIndex first;
    uint32_t count;
    uint32_t rank;
  };

  SlotRuns() = default;
  explicit SlotRuns(std::span<const IndexTable> tables) {
    for (const IndexTable& table : tables) {
      if (runs_.empty() || runs_.back().first + runs_.back().count != table.first)
        runs_.push_back({table.first, 0, static_cast<uint32_t>(size())});
      runs_.back().count += static_cast<uint32_t>(table.shape.slots());
    }
  }

  uint64_t size() const { return runs_.empty() ? 0 : uint64_t{runs_.back().rank} + runs_.back().count; }
  // A rehash reads only a few parts, so a search would gain nothing.
  std::optional<uint32_t> rank_of(SlotIndex index) const {
    for (const Run& run : runs_) {
      if (index - run.first < run.count) return run.rank + (index - run.first);
    }
    return std::nullopt;
  }
  // What is left of a run, from that rank on.
  Run from_rank(uint32_t rank) const {
    const Run& run = *(std::ranges::upper_bound(runs_, rank, {}, &Run::rank) - 1);
    return {run.first + (rank - run.rank), run.count - (rank - run.rank), rank};
  }

 private:
  std::vector<Run> runs_;
};

}  // namespace tessera
