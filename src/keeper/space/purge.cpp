#include "keeper/space/purge.h"

#include "base/check.h"
#include "keeper/space/placement.h"
#include "keeper/space/wipe.h"

namespace tessera {
namespace {

constexpr Duration kBetweenLooks = 20ms;

}  // namespace

Duration Purger::since_last_pass() const {
  const View& view = owner_.view();
  const auto oldest = std::ranges::min_element(view.members, {}, &Member::joined_at_ms);
  const auto last_ms =
      view.purged_at_ms != 0 ? view.purged_at_ms : static_cast<int64_t>(oldest->joined_at_ms);
  return std::clamp<int64_t>(owner_.cluster_ms() - last_ms, 0, int64_t{1} << 40) * 1ms;
}

// By the setting as it is now. A pass that is late, as after a change of keeper, does not rest.
Time Purger::due() const {
  if (period() == 0s && !holds_extent_) return Time::max();
  if (phase_ == Phase::kNone) return since_last_pass() >= period() ? Time::min() : Time::max();
  const bool hurries = holds_extent_ || since_last_pass() > period() * 3 / 2;
  const auto rest = std::chrono::duration_cast<Duration>(period() / 8 * (hurries ? 0 : share_));
  return stepped_at_ + std::max(rest, waits_ ? kBetweenLooks : Duration::zero());
}

void Purger::rest_for_share(uint64_t part, uint64_t whole) {
  share_ = static_cast<double>(part) / static_cast<double>(std::max(part, whole));
}

void Purger::enter(Phase phase) {
  phase_ = phase;
  ids_.clear();
  for (const auto& [id, state] : segments_.all()) ids_.push_back(id);
  listed_at_ = owner_.env().now();
  listed_ = ids_.size();
  epoch_ = owner_.view().epoch;
  copy_ = offset_ = 0;
  wiped_units_.clear();
}

Task<bool> Purger::purge_more() {
  stepped_at_ = owner_.env().now();
  share_ = 0;
  waits_ = false;
  // The copies are others now.
  if ((phase_ == Phase::kGaps || phase_ == Phase::kLogs) && epoch_ != owner_.view().epoch)
    enter(Phase::kGaps);
  switch (phase_) {
    case Phase::kNone:
    case Phase::kFolding:
      co_return co_await await_folding();
    case Phase::kSegments:
      condemn_next_segment();
      co_return true;
    case Phase::kSweep:
      co_return co_await list_free_extents();
    case Phase::kFreeExtents:
      co_return co_await wipe_free_extent();
    case Phase::kTails:
      co_return co_await wipe_next_tail();
    case Phase::kGaps:
      co_return co_await wipe_gap();
    case Phase::kLogs:
      co_return co_await wipe_free_units();
    case Phase::kCommit:
      break;
  }
  waits_ = true;
  if (!owner_.certain()) co_return true;
  View next = owner_.view();
  next.purged_at_ms = began_at_ms_;
  if (!co_await owner_.commit(std::move(next))) co_return false;
  TESSERA_PROBE("shard purged");
  if (since_last_pass() > period()) owner_.complain("a purge took longer than a quarter of `purge_after_s`");
  phase_ = Phase::kNone;
  co_return true;
}

// Until then a checkpoint may still call a deleted record live, and a chunk may hold its value.
Task<bool> Purger::await_folding() {
  const int64_t now_ms = owner_.cluster_ms();
  ChunkTable table;
  if (!co_await read_chunk_table(owner_, owner_.home(), table)) co_return false;
  std::set<uint64_t> left;
  for (const Word word : table) {
    const uint64_t nonce = ChunkEntry(word).nonce();
    if (word != Word{} && (phase_ == Phase::kNone || nonces_.contains(nonce))) left.insert(nonce);
  }
  nonces_ = std::move(left);
  if (std::exchange(phase_, Phase::kFolding) == Phase::kNone) began_at_ms_ = now_ms;
  waits_ = !nonces_.empty();
  rest_for_share(1, 64);
  if (nonces_.empty()) enter(Phase::kSegments);
  co_return true;
}

// One at a time, which sets the pace. A segment that is damaged beyond repair cannot be rewritten.
void Purger::condemn_next_segment() {
  if (ids_.empty()) {
    extents_.ask_for_sweep();
    return enter(Phase::kSweep);
  }
  SegmentState* state = segments_.find_as_of(listed_at_, ids_.back());
  waits_ = state != nullptr && !state->damaged;
  if (!waits_) return ids_.pop_back();
  if (!std::exchange(state->condemned, true)) rest_for_share(1, listed_);
}

// The shards of a group share the work.
Task<bool> Purger::list_free_extents() {
  waits_ = extents_.sweep_due();
  if (waits_) co_return true;
  co_await extents_.refresh();
  free_ = extents_.list_free();
  const View& view = owner_.view();
  const uint32_t shards = shards_in_group(view);
  if (view.spec.shard_groups[view.shard] == working_group(view)) {
    std::erase_if(free_,
                  [&](Column column) { return column.extent % shards != place_in_group(view, view.shard); });
  }
  enter(Phase::kFreeExtents);
  listed_ = free_.size();
  co_return true;
}

// It is taken only once it turns out to hold something. If another shard has it by then, that one wipes it.
Task<bool> Purger::wipe_free_extent() {
  if (free_.empty()) {
    enter(Phase::kTails);
    co_return true;
  }
  const Column column = free_.back();
  const uint64_t extent_bytes = owner_.geometry().extent_bytes;
  const MutableBytes room = scratch_.resize(std::min(kWipeBytes, extent_bytes));
  Link* link = owner_.if_up(column.member);
  // A member that may take no data may be let go at any time, and what was taken there would never be freed.
  bool goes_on = link != nullptr && (holds_extent_ || is_eligible(owner_.view(), column.member));
  if (goes_on && holds_extent_) {
    if (!co_await wipe(*link, owner_.reader().address(column, offset_), room)) co_return false;
  } else if (goes_on) {
    Round round;
    round.read(*link, owner_.reader().address(column, offset_), room);
    if (!co_await round) co_return false;
    if (!is_zero(bytes_in(room))) {
      TESSERA_PROBE("free extent wiped");
      holds_extent_ = goes_on = co_await extents_.take_and_hold(column);
      if (holds_extent_) co_return true;
    }
  }
  rest_for_share(room.size(), listed_ * extent_bytes);
  offset_ += room.size();
  if (goes_on && offset_ < extent_bytes) co_return true;
  if (std::exchange(holds_extent_, false)) {
    extents_.let_go(column);
    extents_.ask_for_sweep();
  }
  free_.pop_back();
  offset_ = 0;
  co_return true;
}

Task<bool> Purger::wipe_next_tail() {
  if (ids_.empty()) {
    enter(Phase::kGaps);
    co_return true;
  }
  if (SegmentState* state = segments_.find_as_of(listed_at_, ids_.back())) {
    waits_ = state->moving || state->writer != nullptr;
    if (waits_) co_return true;
    state->moving = true;
    const bool wiped = co_await wipe_tail(owner_, state->segment, offset_, scratch_);
    state->moving = false;
    if (!wiped || offset_ < owner_.geometry().extent_bytes) co_return wiped;
  }
  ids_.pop_back();
  offset_ = 0;
  co_return true;
}

Task<bool> Purger::wipe_gap() {
  // A commit whose outcome is unknown may have given the index more of the copy.
  waits_ = !owner_.certain();
  if (waits_) co_return true;
  const CopyLayout layout = owner_.layout();
  const Geometry& geometry = owner_.geometry();
  if (copy_ == owner_.view().copies.size()) {
    enter(Phase::kLogs);
    co_return true;
  }
  const Copy& copy = owner_.view().copies[copy_];
  const std::array<std::pair<CopyOffset, CopyOffset>, 3> gaps{
      {{layout.census(), layout.log(RecordAddress{0})},
       {layout.log(RecordAddress{geometry.log_bytes}), layout.slot(SlotIndex{0})},
       {layout.slot(static_cast<SlotIndex>(layout.slots())),
        CopyOffset{layout.extents() * geometry.extent_bytes}}}};
  const auto* gap = std::ranges::find_if(
      gaps, [&](auto each) { return std::max(CopyOffset{offset_}, each.first) < each.second; });
  if (gap == gaps.end()) {
    ++copy_;
    offset_ = 0;
    co_return true;
  }
  const CopyOffset first = std::max(CopyOffset{offset_}, gap->first);
  const uint64_t length =
      std::min({kWipeBytes, gap->second - first, geometry.extent_bytes - (first % geometry.extent_bytes)});
  // The census does not fill its room, so it is wiped with the rest and saved again.
  const auto guard = co_await segments_.slot_lock().lock();
  segments_.unseal_census();
  if (!co_await wipe(owner_.link(copy), layout.locate(copy, first), scratch_.resize(length))) co_return false;
  segments_.save_census();
  offset_ = first + length;
  co_return true;
}

// Units that are in use are wiped when they have been folded.
Task<bool> Purger::wipe_free_units() {
  const Geometry& geometry = owner_.geometry();
  if (copy_ == owner_.view().copies.size()) {
    enter(Phase::kCommit);
    co_return true;
  }
  const Copy& copy = owner_.view().copies[copy_];
  ChunkTable on_home;
  ChunkTable table;
  if (!co_await read_chunk_table(owner_, owner_.home(), on_home) ||
      !co_await read_chunk_table(owner_, copy, table))
    co_return false;
  wiped_units_.resize(table.size());
  // A small share of the log, so that writers still find room.
  const uint64_t most = std::clamp<uint64_t>(4 * kMiB / geometry.log_unit_bytes, 1, table.size() / 16);
  std::vector<uint32_t> units;
  for (uint32_t unit = 0; unit < table.size() && units.size() < most; ++unit) {
    if (!wiped_units_[unit] && table[unit] == Word{} && on_home[unit] == Word{}) units.push_back(unit);
  }
  waits_ = units.empty();
  rest_for_share(units.size(), table.size() * owner_.view().copies.size());
  if (!co_await wipe_units(copy, std::move(units))) co_return false;
  if (std::ranges::count(wiped_units_, false) == 0) {
    ++copy_;
    wiped_units_.clear();
  }
  co_return true;
}

// The keeper takes each unit as a client would, so that no writer can have it meanwhile. If the keeper is
// interrupted, what it leaves is an open chunk of a dead connection, with no frames.
Task<bool> Purger::wipe_units(const Copy& copy, std::vector<uint32_t> units) {
  const uint64_t unit_bytes = owner_.geometry().log_unit_bytes;
  const CopyLayout layout = owner_.layout();
  Link& link = owner_.link(copy);
  const Word free = copy.mask();
  const uint64_t nonce = low_bits(owner_.env().random(), ChunkEntry::kNonceBits);
  const Word mine = ChunkEntry::opened(nonce, 1, link.welcome().connection).word() ^ copy.mask();
  const auto entry = [&](uint32_t unit) { return layout.locate(copy, CopyLayout::chunk_entry(unit)); };
  std::vector<Word> before(units.size());
  Round taking;
  for (size_t i = 0; i < units.size(); ++i) taking.cas(link, entry(units[i]), free, mine, before[i]);
  if (!co_await taking) co_return false;

  const MutableBytes room = scratch_.resize(units.size() * unit_bytes);
  bool good = true;
  TaskGroup wipes(owner_.env());
  for (size_t i = 0; i < units.size(); ++i) {
    if (before[i] != free) continue;
    layout.for_each_part(copy, layout.log(RecordAddress{units[i] * unit_bytes}), unit_bytes,
                         [&](RegionOffset at, uint64_t done, uint64_t length) {
                           wipes.spawn(wipe(link, at, room.subspan((i * unit_bytes) + done, length)), good);
                         });
  }
  co_await wipes.join();
  if (!good) co_return false;
  Round freeing;
  for (size_t i = 0; i < units.size(); ++i) {
    if (before[i] != free) continue;
    wiped_units_[units[i]] = true;
    freeing.cas(link, entry(units[i]), mine, free, before[i]);
  }
  co_return co_await freeing;
}

}  // namespace tessera
