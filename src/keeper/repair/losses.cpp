#include "keeper/repair/losses.h"

#include "base/check.h"
#include "keeper/repair/slot_repair.h"

namespace tessera {
namespace {

CopySet copies_up(const View& view) {
  CopySet up = 0;
  for (size_t i = 0; i < view.copies.size(); ++i)
    up |= view.is_up(view.copies[i].member) ? kHomeCopy << i : 0;
  return up;
}

// A copy that the operator has not given up may only be paused, and have everything.
bool lists_all_that_are_out(const View& view) {
  const auto accounted_for = [&](uint32_t member) {
    return view.is_up(member) || view.member(member) == nullptr || view.loss.lists_member(member);
  };
  return std::ranges::all_of(view.copies, accounted_for, &Copy::member) &&
         std::ranges::all_of(view.retired, accounted_for, &Copy::member);
}

// Without its record, only the anchor can say that the slot's fingerprint is right.
Slot as_lost(Slot slot, Anchor anchor) {
  if (!anchor.vouches_for(slot))
    return Slot::of_lost(slot.version(), std::nullopt, RecordAddress{0}).with_claims(slot.claims());
  if (!slot.full() || slot.lost()) return slot;
  return Slot::of_lost(slot.version(), slot.fingerprint(), slot.address()).with_claims(slot.claims());
}

// A read that failed for a passing reason must not cost a key.
Task<bool> is_beyond_repair(ShardOwner& owner, SegmentTable& segments, uint32_t id, SlotAt seen) {
  if (segments.find(id) == nullptr) co_return true;
  const Segment segment = segments.find(id)->segment;
  std::string bytes;
  if (co_await salvage(owner, segment, seen, bytes)) co_return false;
  const SegmentState* state = segments.find(id);
  const auto in_reach = [&](const Column& column) { return owner.if_up(column.member) != nullptr; };
  co_return state != nullptr &&
      state->segment.columns == segment.columns&& std::ranges::all_of(segment.columns, in_reach) &&
      !owner.disturbed();
}

}  // namespace

View with_unreadable_logs(ShardOwner& owner) {
  owner.log(Severity::kError, "its log is damaged on every copy that is up, and some writes cannot be named");
  View next = owner.view();
  next.unreadable_logs = copies_up(next);
  next.stranded = true;
  return next;
}

bool awaits_a_readable_log(const View& view) {
  return view.unreadable_logs != 0 && (copies_up(view) & ~view.unreadable_logs) == 0;
}

bool may_give_up_index(const View& view) {
  return view.stranded && ((view.loss.index && lists_all_that_are_out(view)) ||
                           (view.accepts_losses() && TESSERA_MUTANT(give_up_any_index)));
}

Task<bool> write_off_chunks(ShardOwner& owner, SegmentTable& segments, const ChunkTable& table,
                            std::span<const uint32_t> heads) {
  const auto in_chunks = [&](Slot slot) {
    const uint64_t unit = slot.address() / owner.geometry().log_unit_bytes;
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
  for (IndexWalk walk(owner); walk.more(); walk.advance()) {
    if (!co_await walk.read(owner.home())) co_return false;
    Round round;
    std::vector<SlotAt> lost;
    for (const SlotAt seen : walk.slots()) {
      // Nothing says which tombstones were there, so every empty slot is saved.
      if (!seen.slot.intact() || (seen.slot.full() && !in_chunks(seen.slot))) continue;
      for (const Copy& standby : owner.standbys())
        write_slot(round, owner, owner.link(standby), standby, seen.index,
                   as_lost(seen.slot, walk.anchor(seen.index)).with_claims(0));
      if (seen.slot != as_lost(seen.slot, walk.anchor(seen.index))) lost.push_back(seen);
    }
    if (!co_await round) co_return false;
    for (const SlotAt seen : lost) {
      TESSERA_PROBE("logged record written off");
      if (!co_await swap_live_slot(owner, seen, as_lost(seen.slot, walk.anchor(seen.index)))) co_return false;
      owner.log(Severity::kError, "a record is damaged on every copy of the log, and its key is lost");
    }
  }
  co_return true;
}

Task<bool> write_off_records(ShardOwner& owner, SegmentTable& segments, std::map<SlotIndex, Slot> slots) {
  for (const auto [index, slot] : slots) {
    const std::optional<uint32_t> id = segment_of(owner.geometry(), slot);
    if (!id || !co_await is_beyond_repair(owner, segments, *id, {index, slot})) continue;
    const auto guard = co_await segments.slot_lock().lock();
    IndexWalk walk(owner, index, 1);
    if (!co_await walk.read(owner.home())) co_return false;
    const SlotAt seen = walk.slots().front();
    // If it is the slot that is damaged, a scrub repairs it.
    if (!walk.vouches_for(seen) || seen.slot.with_claims(0) != slot) continue;
    TESSERA_PROBE("folded record written off");
    segments.recount();
    const Slot lost = as_lost(seen.slot, walk.anchor(index)).with_address(RecordAddress{0});
    if (!co_await swap_live_slot(owner, seen, lost)) co_return false;
    Round round;
    for (const Copy& standby : owner.standbys())
      write_slot(round, owner, owner.link(standby), standby, index, lost.with_claims(0));
    if (!co_await round) co_return false;
    owner.log(Severity::kError, "a record is damaged beyond what parity can repair, and its key is lost");
  }
  co_return true;
}

Task<bool> write_off_strays(ShardOwner& owner, SegmentTable& segments) {
  for (IndexWalk walk(owner); walk.more(); walk.advance()) {
    if (!co_await walk.read(owner.home())) co_return false;
    Round round;
    for (const auto [index, slot] : walk.slots()) {
      const std::optional<uint32_t> id = segment_of(owner.geometry(), slot);
      if (!id || segments.find(*id) != nullptr) continue;
      const Slot lost = as_lost(slot, walk.anchor(index)).with_address(RecordAddress{0});
      write_slot(round, owner, owner.link(owner.home()), owner.home(), index, lost);
    }
    if (!co_await round) co_return false;
  }
  co_return true;
}

View give_up_index(View view) {
  view.unreadable_logs = 0;
  view.copies.clear();
  view.retired.clear();
  view.active = view.stranded = view.must_replay = false;
  view.index_epoch = view.epoch + 1;
  view.blind_loss = view.loss.number;
  view.finish_loss();
  return view;
}

Task<bool> forget_unused(ShardOwner& owner, SegmentTable& segments, Extents& extents) {
  std::set<uint32_t> unused;
  for (const auto& [id, state] : segments.all()) {
    if (state.live_bytes == 0 && !state.searched_for && !state.given_up &&
        !owner.view().can_decode(state.segment))
      unused.insert(id);
  }
  const std::set<uint32_t> suspects = unused;
  for (const Copy& copy : owner.view().copies) {
    for (IndexWalk walk(owner); walk.more() && !unused.empty(); walk.advance()) {
      if (!co_await walk.read(copy)) co_return false;
      for (const auto [index, slot] : walk.slots()) {
        if (!slot.intact()) unused.clear();
        if (const auto id = segment_of(owner.geometry(), slot)) unused.erase(*id);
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

}  // namespace tessera
