#include "keeper/repair/losses.h"

#include <deque>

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

Slot as_lost(Slot slot) {
  if (!slot.full() || slot.lost()) return slot;
  return Slot::of_lost(slot.version(), slot.fingerprint(), slot.address()).with_claims(slot.claims());
}

// False too if the slot has changed since it was seen.
Task<bool> swap_live_slot(ShardOwner& owner, SlotAt seen, Slot desired) {
  const Copy& home = owner.home();
  Word before;
  Round round;
  round.cas(owner.link(home), owner.layout().locate(home, owner.layout().slot(seen.index)),
            seen.slot.word() ^ home.mask(), desired.word() ^ home.mask(), before);
  co_return (co_await round) && before == (seen.slot.word() ^ home.mask());
}

// What stands for a slot whose record is given up. A lost one keeps its version, by which a restore can tell
// whether its backup has the last value. An empty one gets a version above every number that it has granted.
Slot given_up(const View& view, SlotAt seen, bool settled) {
  const Slot slot = seen.slot;
  const SlotVersion above = version_above(slot.intact() ? slot.version() : view.restart_version, seen.index);
  if (settled) return Slot::unused(above);
  if (!slot.intact()) return Slot::of_lost(above, std::nullopt, RecordAddress{0});
  return slot.lost() ? slot : as_lost(slot).with_address(RecordAddress{0});
}

// Every version that a key has had is less than kVersionJump above the view's restart_version. A slot whose
// version is unknown starts again beyond that, so restart_version must follow, or the next loss of the same
// slot would start at the same place. Returns whether these slots call for that.
bool outruns_restart_version(const View& view, std::span<const SlotAt> slots) {
  return !TESSERA_MUTANT(keep_restart_version) && std::ranges::any_of(slots, [&](const SlotAt& seen) {
    return !seen.slot.intact() || seen.slot.version() >= view.restart_version + kVersionJump;
  });
}

// Empty unless the slot points at a record in a segment.
std::optional<uint32_t> segment_of(const Geometry& geometry, Slot slot) {
  if (!slot.intact() || !slot.full() || slot.lost() || in_log(geometry, slot.address())) return std::nullopt;
  return segment_place(geometry, slot.address()).id;
}

// The live slots go first. If this keeper dies before the checkpoints follow, its successor repeats the work.
Task<bool> give_up_slots(ShardOwner& owner, std::span<const SlotAt> slots, bool settled) {
  const Copy& home = owner.home();
  std::vector<Word> found(slots.size());
  Round live;
  for (size_t i = 0; i < slots.size(); ++i) {
    live.cas(owner.link(home), owner.layout().locate(home, owner.layout().slot(slots[i].index)),
             slots[i].slot.word() ^ home.mask(),
             given_up(owner.view(), slots[i], settled).word() ^ home.mask(), found[i]);
  }
  if (!co_await live) co_return false;
  bool all = true;
  Round checkpoints;
  for (size_t i = 0; i < slots.size(); ++i) {
    const bool swapped = found[i] == (slots[i].slot.word() ^ home.mask());
    all = all && swapped;
    for (const Copy& standby : swapped ? owner.standbys() : std::span<const Copy>()) {
      write_slot(checkpoints, owner, owner.link(standby), standby, slots[i].index,
                 given_up(owner.view(), slots[i], settled).with_claims(0));
    }
  }
  co_return (co_await checkpoints) && all;
}

// If the operator accepts losses, closes and returns the segments that are damaged or cannot be decoded.
std::set<uint32_t> doom_hopeless(const View& view, SegmentTable& segments) {
  std::set<uint32_t> hopeless;
  for (auto& [id, state] : segments.all()) {
    if (!view.accepts_losses() || (!state.damaged && view.can_decode(state.segment))) continue;
    hopeless.insert(id);
    state.open = false;
    state.doomed = true;
  }
  return hopeless;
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
  return view.unreadable_logs != 0 && (copies_up(view) & ~view.unreadable_logs) == 0 &&
         !view.accepts_losses();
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
        write_slot(round, owner, owner.link(standby), standby, seen.index, as_lost(seen.slot).with_claims(0));
      if (seen.slot != as_lost(seen.slot)) lost.push_back(seen);
    }
    if (!co_await round) co_return false;
    for (const SlotAt seen : lost) {
      TESSERA_PROBE("logged record written off");
      if (!co_await swap_live_slot(owner, seen, as_lost(seen.slot))) co_return false;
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
    Word word;
    if (!co_await read_words(owner, owner.home(), owner.layout().slot(index), {&word, 1})) co_return false;
    const SlotAt seen{index, Slot(word)};
    if (!seen.slot.intact() || seen.slot.with_claims(0) != slot) continue;
    TESSERA_PROBE("folded record written off");
    segments.recount();
    if (!co_await give_up_slots(owner, {&seen, 1}, false)) co_return false;
    owner.log(Severity::kError, "a record is damaged beyond what parity can repair, and its key is lost");
  }
  co_return true;
}

View give_up_index(View view) {
  view.unreadable_logs = 0;
  view.copies.clear();
  view.retired.clear();
  view.active = view.stranded = view.must_replay = false;
  view.index_epoch = view.epoch + 1;
  view.losses_accepted = view.blind_loss = view.spec.losses_accepted;
  return view;
}

Task<bool> forget_unused(ShardOwner& owner, SegmentTable& segments, Extents& extents) {
  std::set<uint32_t> unused;
  for (const auto& [id, state] : segments.all()) {
    if (state.live_bytes == 0 && !state.searched_for && !owner.view().can_decode(state.segment))
      unused.insert(id);
  }
  const std::set<uint32_t> suspects = unused;
  for (const Copy& copy : owner.view().copies) {
    for (IndexWalk walk(owner); walk.more() && !unused.empty(); walk.advance()) {
      if (!co_await walk.read(copy)) co_return false;
      for (const auto [index, slot] : walk.slots()) {
        if (!slot.intact()) unused.clear();
        if (slot.full() && !in_log(owner.geometry(), slot.address()))
          unused.erase(segment_place(owner.geometry(), slot.address()).id);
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

Task<bool> give_up_records(ShardOwner& owner, SegmentTable& segments, Extents& extents) {
  const uint64_t accepted = owner.view().spec.losses_accepted;
  const uint64_t settled = owner.view().spec.losses_settled;
  const bool accepts = owner.view().accepts_losses();
  const std::set<uint32_t> hopeless = doom_hopeless(owner.view(), segments);
  StripeWriter stripe_writer(owner, segments, extents, &Report::cleaned_bytes);
  uint64_t count = 0;
  bool raised = false;
  for (IndexWalk walk(owner); walk.more(); walk.advance()) {
    if (!co_await walk.read(owner.home())) co_return false;
    std::deque<std::string> saved;
    std::vector<Candidate> candidates;
    std::vector<SlotAt> unreadable;
    for (const SlotAt seen : walk.slots()) {
      if (!seen.slot.intact() ? accepts : seen.slot.lost()) unreadable.push_back(seen);
      const std::optional<uint32_t> id = segment_of(owner.geometry(), seen.slot);
      if (!id || !hopeless.contains(*id)) continue;
      const bool read = co_await salvage(owner, segments.find(*id)->segment, seen, saved.emplace_back());
      read ? candidates.push_back({saved.back(), seen.slot.address()}) : unreadable.push_back(seen);
      if (!read) saved.pop_back();
    }
    if (!raised && outruns_restart_version(owner.view(), unreadable)) {
      View next = owner.view();
      next.restart_version += kVersionJump;
      if (!co_await owner.commit(std::move(next))) co_return false;
      raised = true;
    }
    // A read that failed for a passing reason must not cost a key.
    if (!unreadable.empty() &&
        (owner.disturbed() || !co_await give_up_slots(owner, unreadable, settled >= accepted)))
      co_return false;
    count += unreadable.size();
    if (co_await stripe_writer.move_live(candidates) != StripeWriter::Result::kMoved) co_return false;
  }
  for (const uint32_t id : hopeless) {
    if (!co_await segments.erase(id)) co_return false;
  }
  for (auto& [id, state] : segments.all()) state.open = false;
  segments.recount();
  extents.ask_for_sweep();
  if (count > 0) {
    owner.log(Severity::kWarning, "gave up " + std::to_string(count) + " unreadable records" +
                                      (settled >= accepted ? " for good" : ", whose keys await a restore"));
  }
  View next = owner.view();
  next.losses_accepted = accepted;
  next.losses_settled = settled;
  co_return co_await owner.commit(std::move(next));
}

}  // namespace tessera
