#include "keeper/space/crossing.h"

#include "format/offspring.h"
#include "keeper/space/placement.h"

namespace tessera {

std::vector<SegmentState*> Crossing::left_behind() const {
  std::vector<SegmentState*> found;
  const std::vector<uint32_t> foreigners = members_of_other_groups(owner_.view());
  // A full shard lacks the room to keep the halves apart, and would clean for ever.
  const bool sorts = owner_.view().is_to_split() && !owner_.full();
  if (foreigners.empty() && !sorts) return found;
  for (auto& [id, state] : segments_.all()) {
    if (has_block_on(state.segment, foreigners) || (sorts && !is_sorted(owner_.view(), state.segment)))
      found.push_back(&state);
  }
  return found;
}

int64_t Crossing::spare_blocks(const SegmentState* state) const {
  const auto is_up = [this](const Column& column) { return owner_.view().is_up(column.member); };
  return std::ranges::count_if(state->segment.columns, is_up) - state->segment.k;
}

SegmentState* Crossing::next(const std::function<bool(const SegmentState&)>& can_clean) {
  std::vector<SegmentState*> states = left_behind();
  if (states.empty()) return nullptr;
  const View& view = owner_.view();
  const IsAlive up = [&](uint32_t member) { return view.is_up(member); };
  const int there = next_segment_can_lose(view, up);
  const bool is_at_its_best = there >= planned_can_lose(view);
  std::erase_if(states, [&](const SegmentState* state) {
    return !can_clean(*state) || (!is_at_its_best && there < segment_can_lose(view, state->segment, up));
  });
  return states.empty() ? nullptr
                        : std::ranges::min(states, {}, [this](auto* state) { return spare_blocks(state); });
}

uint64_t Crossing::bytes_to_move() const {
  uint64_t bytes = 0;
  for (const SegmentState* state : left_behind()) {
    const Segment& segment = state->segment;
    bytes += std::max<uint64_t>(segment.stripes * segment.columns.size() * owner_.geometry().cell_bytes, 1);
  }
  return bytes;
}

bool Crossing::is_urgent() const {
  const std::vector<uint32_t> foreigners = members_of_other_groups(owner_.view());
  return std::ranges::any_of(left_behind(), [&](const SegmentState* state) {
    return has_block_on(state->segment, foreigners) && spare_blocks(state) >= 0 &&
           spare_blocks(state) < owner_.geometry().m;
  });
}

void Crossing::note_step(Time began, std::span<const Candidate> records) {
  uint64_t record_bytes = 0;
  for (const Candidate& record : records) record_bytes += record.bytes.size();
  step_began_ = began;
  step_bytes_ = record_bytes * owner_.geometry().columns() / owner_.geometry().k;
}

// By the limit as it is now, so that a change of it acts on a rest that has begun.
bool Crossing::rests() const {
  return owner_.env().now() - step_began_ < time_to_move(owner_.view(), step_bytes_);
}

}  // namespace tessera
