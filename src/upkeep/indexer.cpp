#include "upkeep/indexer.h"

#include "base/check.h"

namespace tessera {

bool Indexer::copy_due() const {
  return !std::ranges::all_of(tenure_.view().copies, &Copy::complete) || !tenure_.view().retired.empty();
}

Task<bool> Indexer::copy_more() {
  if (std::exchange(copying_in_epoch_, tenure_.view().epoch) != tenure_.view().epoch) copied_slots_ = 0;
  if (copied_slots_ < tenure_.layout().slots()) {
    std::vector<Copy> targets;
    std::ranges::remove_copy_if(tenure_.standbys(), std::back_inserter(targets), &Copy::complete);
    // Nothing is folded until this is done, so it must not wait for one round trip at a time.
    constexpr int kPartsAtOnce = 8;
    bool good = true;
    uint64_t first = copied_slots_;
    TaskGroup parts(tenure_.env());
    for (int part = 0; part < kPartsAtOnce && first < tenure_.layout().slots();
         ++part, first += kSlotsPerStep)
      parts.spawn(copy_slots(tenure_, tenure_.home(), targets, first), good);
    co_await parts.join();
    if (good) copied_slots_ = first;
    co_return good;
  }
  TESSERA_PROBE("index copied");
  View next = tenure_.view();
  for (Copy& copy : next.copies) copy.complete = true;
  next.retired.clear();
  extents_.ask_for_sweep();
  co_return co_await tenure_.commit(std::move(next));
}

bool Indexer::growth_due() const {
  if (copy_due() || !tenure_.certain() || tenure_.env().now() < retry_at_) return false;
  // Two choices of eight slots start to overflow at about 60%. Older levels fill further, into newer ones.
  const uint64_t percent = tenure_.view().levels == 1 ? 58 : 78;
  return asked_in_epoch_ == tenure_.view().epoch ||
         tenure_.report().keys * 100 > tenure_.layout().slots() * percent;
}

// Nothing pauses. An insert of the old epoch has claimed before it saw the epoch, so a rival sees its claim.
Task<bool> Indexer::grow() {
  View next = tenure_.view();
  const CopyLayout larger(tenure_.geometry(), ++next.levels);
  co_await extents_.refresh();
  bool has_room = larger.slots() < (uint64_t{1} << 32);
  for (Copy& copy : next.copies) has_room = has_room && co_await extents_.extend(copy, larger.extents());
  if (!has_room && tenure_.disturbed()) co_return false;
  if (!has_room) {
    tenure_.complain("its index cannot grow: the servers that hold it are full");
    // If inserts still lack room after that, they will ask again.
    inserts_wait_ = std::exchange(asked_in_epoch_, 0) == tenure_.view().epoch;
    retry_at_ = tenure_.env().now() + 1s;
    co_return true;
  }
  bool cleared = true;
  TaskGroup copies(tenure_.env());
  for (const Copy& copy : next.copies) {
    copies.spawn(clear_slots(tenure_, copy, tenure_.layout().slots(), larger.slots(), next.first_version),
                 cleared);
  }
  co_await copies.join();
  if (!cleared) co_return false;
  TESSERA_PROBE("index grown");
  ++next.epoch;
  co_return co_await tenure_.commit(std::move(next));
}

}  // namespace tessera
