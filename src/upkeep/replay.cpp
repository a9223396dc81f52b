#include "upkeep/replay.h"

#include "base/check.h"
#include "upkeep/slot_repair.h"

namespace tessera {

Task<bool> replay(Tenure& tenure, SegmentTable& segments, const Copy& copy, std::vector<Sighting> found) {
  for (const uint32_t index : tenure.damaged_slots()) found.push_back({index, Slot()});
  std::ranges::sort(found, {},
                    [](const Sighting& seen) { return std::pair(seen.index, ~seen.slot.version()); });
  found.erase(std::ranges::unique(found, {}, &Sighting::index).begin(), found.end());

  Link& link = tenure.link(copy);
  const Word mask = copy.mask();
  for (std::span<const Sighting> rest = found; !rest.empty();) {
    const auto batch = rest.first(std::min<size_t>(rest.size(), kSlotsPerStep));
    rest = rest.subspan(batch.size());
    std::vector<Word> stored(batch.size());
    Round reading;
    for (size_t i = 0; i < batch.size(); ++i)
      read_slot(reading, tenure, link, copy, batch[i].index, stored[i]);
    if (!co_await reading) co_return false;
    std::vector<Sighting> newer;
    std::vector<Sighting> repaired;
    for (size_t i = 0; i < batch.size(); ++i) {
      Sighting newest{batch[i].index, Slot(stored[i] ^ mask)};
      const uint64_t logged = batch[i].slot.version();
      // The log may be behind the checkpoint, so it cannot simply replace a damaged slot.
      if (!newest.slot.intact() && TESSERA_MUTANT(replay_over_damage)) newest = batch[i];
      if (!newest.slot.intact() && !co_await repair_slot(tenure, segments, copy, newest, logged))
        co_return false;
      if (logged > newest.slot.version()) newest = batch[i];
      if (newest.slot.word() != (stored[i] ^ mask)) newer.push_back(newest);
      if (!Slot(stored[i] ^ mask).intact()) repaired.push_back(newest);
    }
    Round writing;
    for (const auto [index, slot] : newer) write_slot(writing, tenure, link, copy, index, slot);
    // The damage may have been copied to them.
    for (const auto [index, slot] : repaired) {
      for (const Copy& standby : tenure.standbys())
        write_slot(writing, tenure, tenure.link(standby), standby, index, slot);
      segments.recount();
    }
    if (!co_await writing) co_return false;
  }
  tenure.damaged_slots().clear();
  co_return true;
}

}  // namespace tessera
