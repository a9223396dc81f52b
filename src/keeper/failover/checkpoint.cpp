#include "keeper/failover/checkpoint.h"

#include "base/check.h"

namespace tessera {

bool Checkpointer::copy_due() const {
  return !std::ranges::all_of(owner_.view().copies, &Copy::complete) || !owner_.view().retired.empty();
}

bool Checkpointer::has_slots_to_copy() const {
  return copy_due() && (copying_in_epoch_ != owner_.view().epoch || copied_slots_ < owner_.layout().slots());
}

Task<bool> Checkpointer::copy_more() {
  if (std::exchange(copying_in_epoch_, owner_.view().epoch) != owner_.view().epoch) copied_slots_ = 0;
  if (copied_slots_ < owner_.layout().slots()) {
    std::vector<Copy> targets;
    std::ranges::remove_copy_if(owner_.standbys(), std::back_inserter(targets), &Copy::complete);
    // The shard is not whole until this is done, so it must not wait for one round trip at a time.
    constexpr int kPartsAtOnce = 8;
    // A small index takes several steps too, as a large one does, with folds between them.
    const uint64_t count = std::min(kSlotsPerStep, divide_up(owner_.layout().slots(), 16 * kPartsAtOnce));
    bool good = true;
    uint64_t first = copied_slots_;
    TaskGroup parts(owner_.env());
    for (int part = 0; part < kPartsAtOnce && first < owner_.layout().slots(); ++part, first += count)
      parts.spawn(copy_slots(owner_, owner_.home(), targets, first, count), good);
    co_await parts.join();
    if (good) copied_slots_ = first;
    co_return good;
  }
  TESSERA_PROBE("index copied");
  View next = owner_.view();
  for (Copy& copy : next.copies) copy.complete = true;
  next.retired.clear();
  extents_.ask_for_sweep();
  co_return co_await owner_.commit(std::move(next));
}

}  // namespace tessera
