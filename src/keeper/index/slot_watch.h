// Collects the numbers of the slots that have changed, while somebody wants to know.
#pragma once

#include <algorithm>
#include <vector>

#include "base/numbers.h"

namespace tessera {

class SlotWatch {
 public:
  void start(uint64_t slots) { *this = SlotWatch(slots); }
  void stop() { start(0); }

  void note(SlotIndex index) {
    if (index >= listed_.size() || listed_[index]) return;
    listed_[index] = true;
    changed_.push_back(index);
  }
  size_t size() const { return changed_.size(); }

  // A slot that changes after this is listed again.
  std::vector<SlotIndex> take(size_t most) {
    const size_t left = changed_.size() - std::min(most, changed_.size());
    std::vector<SlotIndex> taken(changed_.begin() + static_cast<std::ptrdiff_t>(left), changed_.end());
    changed_.resize(left);
    for (const SlotIndex index : taken) listed_[index] = false;
    return taken;
  }

  explicit SlotWatch(uint64_t slots = 0) : listed_(slots) {}

 private:
  std::vector<bool> listed_;
  std::vector<SlotIndex> changed_;
};

}  // namespace tessera
