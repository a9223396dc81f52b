#include "keeper/failover/replay.h"

#include "base/check.h"
#include "keeper/repair/slot_repair.h"

namespace tessera {
namespace {

// The copy may have been the home before, and whoever claimed the slot there may yet release that claim.
Slot past_lost_claims(Slot repaired) {
  return repaired.lost() || TESSERA_MUTANT(repair_drops_claims) ? repaired
                                                                : repaired.with_claims(kRepairedClaims);
}

// Of two slots at one version, the one whose record has been folded wins, since its chunk may be free.
auto rank(const Geometry& geometry, Slot slot) {
  return std::pair(slot.version(), slot.full() && !slot.lost() && !in_log(geometry, slot.address()));
}

// Damage that passes a slot's check may leave it with a low version, over which an old record of the log
// would win. A high one stays in the index, where its anchor gives it away.
Task<bool> has_sunk(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt saved,
                    Anchor anchor) {
  if (anchor.vouches_for(saved.slot) || saved.slot.version() > anchor.version() ||
      TESSERA_MUTANT(replay_ignores_anchors))
    co_return false;
  co_return !co_await matches_its_record(owner, segments, copy, saved);
}

}  // namespace

Task<bool> replay(ShardOwner& owner, SegmentTable& segments, const Copy& copy, std::vector<SlotAt> found) {
  std::erase_if(owner.damaged_slots(), [&](SlotIndex index) { return !owner.layout().index().holds(index); });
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
    std::vector<Anchor> anchors(batch.size());
    Round anchoring;
    for (size_t i = 0; i < batch.size(); ++i) {
      if (is_far_above(batch[i].slot.version(), Slot(stored[i] ^ mask).version()))
        read_range(anchoring, owner, copy, owner.layout().anchor(batch[i].index),
                   mutable_bytes_of(anchors[i]));
    }
    if (!co_await anchoring) co_return false;
    std::vector<SlotAt> newer;
    std::vector<SlotAt> repaired;
    for (size_t i = 0; i < batch.size(); ++i) {
      SlotAt newest{batch[i].index, Slot(stored[i] ^ mask)};
      const SlotVersion logged = batch[i].slot.version();
      // The log may be behind the checkpoint, so it cannot simply replace a damaged slot.
      const bool damaged =
          !newest.slot.intact() || (is_far_above(logged, newest.slot.version()) &&
                                    co_await has_sunk(owner, segments, copy, newest, anchors[i]));
      if (damaged && !co_await repair_slot(owner, segments, copy, newest, logged)) co_return false;
      if (rank(geometry, batch[i].slot) > rank(geometry, newest.slot)) newest = batch[i];
      if (damaged) {
        newest.slot = past_lost_claims(newest.slot);
        repaired.push_back(newest);
      }
      if (newest.slot.word() != (stored[i] ^ mask)) newer.push_back(newest);
    }
    Round writing;
    for (const auto [index, slot] : newer) write_slot(writing, owner, link, copy, index, slot);
    // The damage may have been copied to them.
    for (const auto [index, slot] : repaired) {
      for (const Copy& standby : owner.standbys())
        write_slot(writing, owner, owner.link(standby), standby, index, slot.with_claims(0));
      segments.recount();
    }
    if (!co_await writing) co_return false;
  }
  owner.damaged_slots().clear();
  co_return true;
}

}  // namespace tessera
