#include "keeper/failover/replay.h"

#include "base/check.h"
#include "keeper/repair/slot_repair.h"

namespace tessera {
namespace {

// Of two slots at one version, the one whose record has been folded wins, since its chunk may be free.
auto rank(const Geometry& geometry, Slot slot) {
  return std::pair(slot.version(), slot.full() && !slot.lost() && !in_log(geometry, slot.address()));
}

}  // namespace

Task<bool> replay(ShardOwner& owner, SegmentTable& segments, const Copy& copy, std::vector<SlotAt> found) {
  for (const SlotIndex index : owner.damaged_slots()) found.push_back({index, Slot()});
  const Geometry& geometry = owner.geometry();
  std::ranges::sort(found, [&](const SlotAt& a, const SlotAt& b) {
    return std::pair(a.index, rank(geometry, b.slot)) < std::pair(b.index, rank(geometry, a.slot));
  });
  found.erase(std::ranges::unique(found, {}, &SlotAt::index).begin(), found.end());

  Link& link = owner.link(copy);
  const Word mask = copy.mask();
  for (std::span<const SlotAt> rest = found; !rest.empty();) {
    const auto batch = rest.first(std::min<size_t>(rest.size(), kSlotsPerStep));
    rest = rest.subspan(batch.size());
    std::vector<Word> stored(batch.size());
    Round reading;
    for (size_t i = 0; i < batch.size(); ++i)
      read_slot(reading, owner, link, copy, batch[i].index, stored[i]);
    if (!co_await reading) co_return false;
    std::vector<SlotAt> newer;
    std::vector<SlotAt> repaired;
    for (size_t i = 0; i < batch.size(); ++i) {
      SlotAt newest{batch[i].index, Slot(stored[i] ^ mask)};
      const SlotVersion logged = batch[i].slot.version();
      // The log may be behind the checkpoint, so it cannot simply replace a damaged slot.
      if (!newest.slot.intact() && !co_await repair_slot(owner, segments, copy, newest, logged))
        co_return false;
      if (rank(geometry, batch[i].slot) > rank(geometry, newest.slot)) newest = batch[i];
      if (newest.slot.word() != (stored[i] ^ mask)) newer.push_back(newest);
      if (!Slot(stored[i] ^ mask).intact()) repaired.push_back(newest);
    }
    Round writing;
    for (const auto [index, slot] : newer) write_slot(writing, owner, link, copy, index, slot);
    // The damage may have been copied to them.
    for (const auto [index, slot] : repaired) {
      for (const Copy& standby : owner.standbys())
        write_slot(writing, owner, owner.link(standby), standby, index, slot);
      segments.recount();
    }
    if (!co_await writing) co_return false;
  }
  owner.damaged_slots().clear();
  co_return true;
}

}  // namespace tessera
