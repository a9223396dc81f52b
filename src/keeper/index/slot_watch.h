// Collects the numbers of the slots of some tables that have changed, while somebody wants to know.
#pragma once

#include <algorithm>
#include <vector>

#include "keeper/index/slot_runs.h"

namespace tessera {

class SlotWatch {
 public:
  void start(std::span<const IndexTable> tables) {
    watched_ = SlotRuns(tables);
    listed_ = std::vector<bool>(watched_.size());
    changed_ = {};
  }
  void stop() { start({}); }

  void note(SlotIndex index) {
    const std::optional<uint32_t> rank = watched_.rank_of(index);
    if (!rank || listed_[*rank]) return;
    listed_[*rank] = true;
    changed_.push_back(index);
  }
  size_t size() const { return changed_.size(); }

  // A slot that changes after this is listed again.
  std::vector<SlotIndex> take(size_t most) {
    const size_t left = changed_.size() - std::min(most, changed_.size());
    std::vector<SlotIndex> taken(changed_.begin() + static_cast<std::ptrdiff_t>(left), changed_.end());
    changed_.resize(left);
    for (const SlotIndex index : taken) listed_[*watched_.rank_of(index)] = false;
    return taken;
  }

 private:
  SlotRuns watched_;
  std::vector<bool> listed_;
  std::vector<SlotIndex> changed_;
};

}  // namespace tessera
