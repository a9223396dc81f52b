#include "keeper/compaction/segment_tail.h"

#include <ranges>

#include "base/check.h"
#include "keeper/space/placement.h"

namespace tessera {

bool SegmentTail::can_append(const SegmentState& state) const {
  return !state.doomed && !state.given_up && !state.segment.damaged && !state.moving &&
         (state.writer == nullptr || (state.writer == this && !uses_.at(state.segment.id).broken)) &&
         std::ranges::all_of(state.segment.columns, [&](const Column& column) {
           return owner_.if_up(column.member) != nullptr && is_eligible(owner_.view(), column.member);
         });
}

uint64_t SegmentTail::room_in(const SegmentState& state) const {
  const uint64_t stripes =
      state.writer == this ? uses_.at(state.segment.id).next_stripe : state.segment.stripes;
  return state.segment.capacity(owner_.geometry()) -
         (stripes * state.segment.stripe_bytes(owner_.geometry()));
}

std::optional<Segment> SegmentTail::plan_segment(uint64_t record_bytes) const {
  const View& view = owner_.view();
  const Geometry& geometry = owner_.geometry();
  auto free = extents_.free_extents();
  // A record that is too large for so few servers stays in the log, where it is safe. Two columns on one
  // server would not be.
  const uint32_t k = widest_k(view, free);
  if (record_bytes > k * geometry.extent_bytes) return std::nullopt;
  auto segment = place_segment(view, k, free, extents_.roles());
  size_t entries = segments_.all().size() + 1;
  if (segment && reserve_ == Reserve::kLeave) {
    const size_t spares = place_room_to_clean(view, free, extents_.roles());
    if (spares == 0) return std::nullopt;
    entries += spares;
  }
  return entries <= geometry.max_segments ? segment : std::nullopt;
}

// Each fault leaves a segment unfinished, which must not use up the reserve. Whoever wrote past its last
// stripe has been cut since.
SegmentState* SegmentTail::reopen_segment(uint64_t record_bytes, uint8_t slice) {
  const Geometry& geometry = owner_.geometry();
  // Only cleaning takes the table's last entry. If it was interrupted, it needs that room to free another.
  if (reserve_ == Reserve::kLeave && segments_.all().size() >= geometry.max_segments) return nullptr;
  SegmentState* best = nullptr;
  std::pair<bool, uint64_t> most;
  for (auto& [id, state] : segments_.all()) {
    const std::pair merit(state.segment.slice == slice, room_in(state));
    if (merit.second < record_bytes || merit <= most || !can_append(state)) continue;
    best = &state;
    most = merit;
  }
  if (best != nullptr) TESSERA_PROBE("segment reopened");
  return best;
}

SegmentState& SegmentTail::begin_writing(SegmentState& state, uint8_t slice) {
  // That is saved with the stripes, before any slot points at them.
  if (state.segment.slice != slice && state.segment.slice != 0) {
    TESSERA_PROBE("segment is unsorted again");
    if (!TESSERA_MUTANT(mixed_segment_stays_sorted)) state.segment.slice = 0;
  }
  open_[slice] = state.segment.id;
  state.writer = this;
  ++uses_.try_emplace(state.segment.id, state.segment.stripes).first->second.runs;
  return state;
}

Task<SegmentState*> SegmentTail::open_segment(uint64_t record_bytes, uint8_t slice) {
  if (SegmentState* state = open_.contains(slice) ? segments_.find(open_[slice]) : nullptr;
      state != nullptr && state->open) {
    if (can_append(*state) && (slice == 0 || state->segment.slice == slice))
      co_return &begin_writing(*state, slice);
    state->open = false;
  }
  if (!extents_.plentiful()) co_await extents_.refresh();
  auto planned = plan_segment(record_bytes);
  if (!planned) {
    SegmentState* state = reopen_segment(record_bytes, slice);
    co_return state != nullptr ? &begin_writing(*state, slice) : nullptr;
  }
  Segment& segment = *planned;
  segment.slice = slice;
  if (segment.k < owner_.geometry().k) TESSERA_PROBE("narrow segment");
  bool good = true;
  TaskGroup takes(owner_.env());
  for (Column& column : segment.columns) takes.spawn(extents_.take_block(column), good);
  co_await takes.join();
  SegmentState* state = good ? segments_.add(segment) : nullptr;
  if (state == nullptr) {
    extents_.ask_for_sweep();
    co_return nullptr;
  }
  begin_writing(*state, slice);
  if (co_await segments_.save(state->segment.id)) co_return state;
  release({.state = state});
  co_return nullptr;
}

Task<std::optional<SegmentTail::Run>> SegmentTail::reserve(uint64_t record_bytes, uint8_t slice, Fit fit) {
  const auto guard = co_await reserving_.lock();
  SegmentState* state = co_await open_segment(record_bytes, slice);
  if (state == nullptr) co_return std::nullopt;
  const auto [bytes, is_last] = fit(room_in(*state));
  const auto stripes =
      static_cast<uint32_t>(divide_up(bytes, state->segment.stripe_bytes(owner_.geometry())));
  if (is_last) std::erase_if(open_, [&](const auto& entry) { return entry.second == state->segment.id; });
  uint32_t& next = uses_.at(state->segment.id).next_stripe;
  co_return Run{state, std::exchange(next, next + stripes), stripes, is_last};
}

Task<bool> SegmentTail::finish(Run run, bool was_sent) {
  Segment& segment = run.state->segment;
  Use& use = uses_.at(segment.id);
  use.broken = use.broken || !was_sent;
  while (!use.broken && segment.stripes < run.first) co_await finished_.wait();
  finished_.notify();
  if (use.broken) {
    // Some columns may hold part of these stripes. Nothing points at them, and nothing ever will.
    run.state->open = false;
    co_return false;
  }
  segment.stripes += run.stripes;
  segment.packed = run.is_last;
  run.state->open =
      std::ranges::count(std::views::values(open_), segment.id) != 0 || segment.stripes < use.next_stripe;
  co_return co_await segments_.save(segment.id);
}

void SegmentTail::release(const Run& run) {
  const auto use = uses_.find(run.state->segment.id);
  if (--use->second.runs > 0) return;
  uses_.erase(use);
  run.state->writer = nullptr;
}

}  // namespace tessera
