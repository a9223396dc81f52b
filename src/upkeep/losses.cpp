#include "upkeep/losses.h"

#include <deque>

#include "base/check.h"
#include "upkeep/slot_repair.h"

namespace tessera {
namespace {

CopySet copies_up(const View& view) {
  CopySet up = 0;
  for (size_t i = 0; i < view.copies.size(); ++i)
    up |= view.is_up(view.copies[i].member) ? kHomeCopy << i : 0;
  return up;
}

Slot as_lost(Slot slot) {
  if (!slot.full() || slot.lost()) return slot;
  return Slot::of_lost(slot.version(), slot.fingerprint(), slot.address()).with_claims(slot.claims());
}

// False too if the slot has changed since it was seen.
Task<bool> swap_live_slot(Tenure& tenure, Sighting seen, Slot desired) {
  const Copy& home = tenure.home();
  Word before;
  Round round;
  round.cas(tenure.link(home), tenure.layout().locate(home, tenure.layout().slot(seen.index)),
            seen.slot.word() ^ home.mask(), desired.word() ^ home.mask(), before);
  co_return (co_await round) && before == (seen.slot.word() ^ home.mask());
}

// Empties a slot at a version above every number that it can have granted. The live slot goes first: if
// this keeper dies before the checkpoints follow, the key is merely unreadable again.
Task<bool> erase_slot(Tenure& tenure, Sighting seen, uint64_t& erased) {
  const uint64_t version =
      seen.slot.intact() ? seen.slot.version() + kMaxClaims + 2 : tenure.view().first_version + kVersionJump;
  const Slot empty = Slot::unused(version);
  if (!co_await swap_live_slot(tenure, seen, empty)) co_return false;
  Round round;
  for (const Copy& standby : tenure.standbys())
    write_slot(round, tenure, tenure.link(standby), standby, seen.index, empty);
  ++erased;
  co_return co_await round;
}

}  // namespace

View with_unreadable_logs(Tenure& tenure) {
  tenure.log(Severity::kError,
             "its log is damaged on every copy that is up, and some writes cannot be named");
  View next = tenure.view();
  next.unreadable_logs = copies_up(next);
  next.stranded = true;
  return next;
}

bool awaits_a_readable_log(const View& view) {
  return view.unreadable_logs != 0 && (copies_up(view) & ~view.unreadable_logs) == 0 &&
         !view.accepts_losses();
}

Task<bool> write_off_chunks(Tenure& tenure, SegmentTable& segments, const ChunkTable& table,
                            std::span<const uint32_t> heads) {
  const auto in_chunks = [&](Slot slot) {
    const uint64_t unit = slot.address() / tenure.geometry().log_unit_bytes;
    return std::ranges::any_of(heads, [&](uint32_t head) {
      if (unit < head || unit >= std::min<uint64_t>(head + ChunkEntry(table[head]).units(), table.size()))
        return false;
      // A chunk that was folded before may have left its first entry, and another may have the rest.
      const ChunkEntry entry(table[unit]);
      return entry.unknown() || entry.nonce() == ChunkEntry(table[head]).nonce() ||
             TESSERA_MUTANT(reuse_as_damage);
    });
  };
  segments.recount();
  for (IndexWalk walk(tenure); walk.more(); walk.advance()) {
    if (!co_await walk.read(tenure.home())) co_return false;
    Round round;
    std::vector<Sighting> lost;
    for (const Sighting seen : walk.slots()) {
      // Nothing says which tombstones were there, so every empty slot is saved.
      if (!seen.slot.intact() || (seen.slot.full() && !in_chunks(seen.slot))) continue;
      for (const Copy& standby : tenure.standbys())
        write_slot(round, tenure, tenure.link(standby), standby, seen.index,
                   as_lost(seen.slot).with_claims(0));
      if (seen.slot != as_lost(seen.slot)) lost.push_back(seen);
    }
    if (!co_await round) co_return false;
    for (const Sighting seen : lost) {
      TESSERA_PROBE("logged record written off");
      if (!co_await swap_live_slot(tenure, seen, as_lost(seen.slot))) co_return false;
      tenure.log(Severity::kError, "a record is damaged on every copy of the log, and its key is lost");
    }
  }
  co_return true;
}

View give_up_index(View view) {
  view.unreadable_logs = 0;
  view.copies.clear();
  view.retired.clear();
  view.active = view.stranded = view.must_replay = false;
  view.first_version += kVersionJump;
  view.losses_accepted = view.spec.losses_accepted;
  return view;
}

Task<bool> forget_unused(Tenure& tenure, SegmentTable& segments, Extents& extents) {
  std::set<uint32_t> unused;
  for (const auto& [id, state] : segments.all()) {
    if (state.live_bytes == 0 && !state.searched_for && !tenure.view().can_decode(state.segment))
      unused.insert(id);
  }
  const std::set<uint32_t> suspects = unused;
  for (const Copy& copy : tenure.view().copies) {
    for (IndexWalk walk(tenure); walk.more() && !unused.empty(); walk.advance()) {
      if (!co_await walk.read(copy)) co_return false;
      for (const auto [index, slot] : walk.slots()) {
        if (!slot.intact()) unused.clear();
        if (slot.full() && !in_log(tenure.geometry(), slot.address()))
          unused.erase(segment_place(tenure.geometry(), slot.address()).id);
      }
    }
  }
  for (const uint32_t id : suspects) segments.find(id)->searched_for = true;
  for (const uint32_t id : unused) {
    extents.ask_for_sweep();
    if (!co_await segments.erase(id)) co_return false;
  }
  co_return true;
}

Task<bool> give_up_records(Tenure& tenure, SegmentTable& segments, Extents& extents) {
  std::set<uint32_t> hopeless;
  for (auto& [id, state] : segments.all()) {
    if (!state.damaged && tenure.view().can_decode(state.segment)) continue;
    hopeless.insert(id);
    state.open = false;
    state.doomed = true;
  }
  Packer packer(tenure, segments, extents, tenure.report().cleaned_bytes);
  uint64_t erased = 0;
  for (IndexWalk walk(tenure); walk.more(); walk.advance()) {
    if (!co_await walk.read(tenure.home())) co_return false;
    std::deque<std::string> saved;
    std::vector<Candidate> candidates;
    for (const Sighting seen : walk.slots()) {
      if (seen.slot.intact() && !seen.slot.lost()) {
        if (!seen.slot.full() || in_log(tenure.geometry(), seen.slot.address())) continue;
        const uint32_t id = segment_place(tenure.geometry(), seen.slot.address()).id;
        if (!hopeless.contains(id)) continue;
        if (co_await salvage(tenure, segments.find(id)->segment, seen, saved.emplace_back())) {
          candidates.push_back({saved.back(), seen.slot.address()});
          continue;
        }
        saved.pop_back();
      }
      // A read that failed for a passing reason must not cost a key.
      if (tenure.disturbed() || !co_await erase_slot(tenure, seen, erased)) co_return false;
    }
    if (co_await packer.move_live(candidates) != Packer::Result::kMoved) co_return false;
  }
  for (const uint32_t id : hopeless) {
    if (!co_await segments.erase(id)) co_return false;
  }
  for (auto& [id, state] : segments.all()) state.open = false;
  segments.recount();
  extents.ask_for_sweep();
  if (erased > 0) tenure.log(Severity::kWarning, "gave up " + std::to_string(erased) + " unreadable keys");
  View next = tenure.view();
  next.losses_accepted = next.spec.losses_accepted;
  co_return co_await tenure.commit(std::move(next));
}

}  // namespace tessera
