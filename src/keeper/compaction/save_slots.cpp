#include "keeper/compaction/save_slots.h"

namespace tessera {

Task<std::optional<int64_t>> save_slots(ShardOwner& owner, SegmentTable& segments,
                                        std::span<const SlotAt> slots) {
  const Copy* counted = segments.counted_copy();
  const auto mask = counted != nullptr ? std::optional(counted->mask()) : std::nullopt;
  segments.begin_change();
  std::vector<Word> replaced(slots.size());
  Round round;
  for (const Copy& standby : owner.standbys()) {
    Link& link = owner.link(standby);
    for (size_t i = 0; i < slots.size(); ++i) {
      if (&standby == counted) read_slot(round, owner, link, standby, slots[i].index, replaced[i]);
      write_slot(round, owner, link, standby, slots[i].index, slots[i].slot);
    }
  }
  if (!co_await round) {
    segments.recount();
    segments.end_change();
    co_return std::nullopt;
  }
  const auto length = [](Slot slot) { return static_cast<int64_t>(slot.full() ? slot.length() : 0); };
  int64_t growth = 0;
  for (size_t i = 0; i < slots.size(); ++i) {
    const auto [index, slot] = slots[i];
    const auto before = mask ? std::optional(Slot(replaced[i] ^ *mask)) : std::nullopt;
    segments.replace(index, before, slot);
    growth += length(slot) - length(before.value_or(slot));
  }
  segments.end_change();
  co_return growth;
}

}  // namespace tessera
