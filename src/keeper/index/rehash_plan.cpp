#include "keeper/index/rehash_plan.h"

#include "format/offspring.h"

#include <cmath>
#include <map>

namespace tessera {
namespace {

using Kind = RehashGoal::Kind;

// A scan's cursor can name each slot of such a table.
constexpr uint64_t kMostTableSlots = 1 << 15;
// A rehash of so many slots takes most of a second, which is worth its pause.
constexpr uint64_t kUsualRehashSlots = 1 << 20;
// Each part takes about 40 bytes of a view, so they leave it five sixths for the rest.
constexpr uint64_t kViewBytesPerPart = 256;
// A rehash reads at most so many times the slots that it may make.
constexpr uint64_t kMostShrinkage = 4;
// If there is memory, a rehash leaves at most this share of its new parts unused.
constexpr uint64_t kUnusedOneIn = 8;

void give_latches(IndexPart& part, uint64_t scale) {
  part.latches = static_cast<uint32_t>(std::max<uint64_t>(part.live_slots() * latches_for(scale) / scale, 1));
}

// Cuts the positions into `count` tables or slightly fewer, and deals those to parts.
std::vector<IndexPart> lay_out_as(const PartSize& size, uint32_t begin, uint32_t end, uint64_t scale,
                                  uint64_t count, uint32_t grain) {
  const auto width = static_cast<uint32_t>(round_up(divide_up(end - begin, count), grain));
  const auto table_slots =
      static_cast<uint32_t>(round_up(divide_up(scale * width, kPositions), kBucketSlots));
  const uint64_t most = std::clamp<uint64_t>(size.slots / table_slots, 1, UINT16_MAX);
  std::vector<IndexPart> parts;
  for (uint32_t at = begin; at < end; at += parts.back().tables * width)
    parts.push_back(
        {at, width, table_slots, static_cast<uint16_t>(std::min(most, divide_up(end - at, width)))});
  for (IndexPart& part : parts) give_latches(part, scale);
  return parts;
}

uint64_t slots_of(std::span<const IndexPart> parts) {
  uint64_t slots = 0;
  for (const IndexPart& part : parts) slots += part.live_slots();
  return slots;
}

// The last table is as large as the others, however few positions are left for it. So it tries some widths.
std::vector<IndexPart> lay_out_evenly(const View& view, uint32_t begin, uint32_t end, uint64_t scale) {
  const PartSize size(view.geometry(), scale);
  const uint32_t grain = 1U << view.splits;  // A scan's cursor counts the positions of the shard's root.
  const uint64_t fewest =
      divide_up(end - begin, std::max<uint64_t>(size.table_slots * kPositions / scale, 1));
  const auto cost = [](const std::vector<IndexPart>& parts) {
    return std::pair(parts.size(), slots_of(parts));
  };
  std::vector<IndexPart> best = lay_out_as(size, begin, end, scale, fewest, grain);
  for (uint64_t more = 1; more <= std::min<uint64_t>(fewest / 3, 32); ++more) {
    std::vector<IndexPart> other = lay_out_as(size, begin, end, scale, fewest + more, grain);
    if (cost(other) < cost(best)) best = std::move(other);
  }
  return best;
}

// In a shard that is to split, no part crosses the middle.
std::vector<IndexPart> lay_out(const View& view, uint32_t begin, uint32_t end, uint64_t scale) {
  if (!view.is_to_split() || begin >= kMiddle || end <= kMiddle)
    return lay_out_evenly(view, begin, end, scale);
  std::vector<IndexPart> parts = lay_out_evenly(view, begin, kMiddle, scale);
  std::ranges::copy(lay_out_evenly(view, kMiddle, end, scale), std::back_inserter(parts));
  return parts;
}

uint64_t doubled_until(uint64_t slots, uint64_t least) {
  do {
    slots = IndexShape(slots).doubled_slots();
  } while (slots < least);
  return slots;
}

// Gives each new part the lowest numbers that are free. False if there are none.
bool give_numbers(const Geometry& geometry, std::span<const IndexPart> kept, std::span<IndexPart> made) {
  const uint64_t stride = geometry.extent_bytes / kWordBytes;
  std::map<uint64_t, uint64_t> taken;  // The ends of runs of strides, by their starts.
  const auto take = [&](const IndexPart& part) {
    taken[part.first_slot / stride] = (part.first_slot / stride) + extents_of(part, geometry);
  };
  std::ranges::for_each(kept, take);
  for (IndexPart& part : made) {
    uint64_t first = 0;
    for (const auto [start, end] : taken) {
      if (first + extents_of(part, geometry) > start) first = end;
    }
    if ((first * stride) + part.live_slots() > kMaxIndexSlots) return false;
    part.first_slot = static_cast<SlotIndex>(first * stride);
    take(part);
  }
  return true;
}

// What is left of the parts when the tables of these positions have gone. They start with a part.
std::vector<IndexPart> parts_without(const IndexMap& index, uint32_t begin, uint32_t end) {
  std::vector<IndexPart> kept;
  for (const IndexMap::Part& part : index.parts()) {
    if (part.begin >= begin && part.end <= end) continue;
    IndexPart& rest = kept.emplace_back(part);
    if (part.begin < begin || part.begin >= end) continue;
    rest.gone += (end - part.begin) / part.width;
    rest.begin = end;
  }
  return kept;
}

uint8_t next_generation(const IndexMap& index, uint32_t begin, uint32_t end) {
  uint8_t latest = index.part_at(begin).generation;
  for (const IndexMap::Part& part : index.parts()) {
    if (part.begin >= begin && part.begin < end && static_cast<int8_t>(part.generation - latest) > 0)
      latest = part.generation;
  }
  return latest + 1;
}

bool is_worth_moving(const IndexPart& part, const RehashGoal& goal) {
  if (goal.kind == Kind::kRenew) return part.epoch < goal.since;
  return goal.kind == Kind::kShrink ? part.scale() * 25 > goal.scale * 26
                                    : part.scale() * 21 < goal.scale * 20;
}

RehashPlan plan_doubling(const IndexMap::Part& part, uint64_t scale) {
  const auto table_slots =
      static_cast<uint32_t>(doubled_until(part.table_slots, scale * part.width / kPositions));
  IndexPart made{part.begin, part.width, table_slots, static_cast<uint16_t>(part.tables - part.gone)};
  give_latches(made, made.scale());
  return {part.begin, part.end, made.scale(), {made}, true};
}

// A rehash takes whole tables, so it may leave the room of one unused, or else most of a part. Where tables
// grow manyfold, that would be much of the index, and every berth of the group would be as much larger.
uint64_t most_parts_at_once(const Geometry& geometry, const IndexPart& first, uint64_t scale) {
  const PartSize size(geometry, scale);
  if (geometry.part_slots != 0) return size.most_at_once;
  const uint64_t grown_table = scale * first.width / kPositions;
  return std::max(size.most_at_once,
                  std::min(divide_up(kUnusedOneIn * grown_table, size.slots), kUnusedOneIn));
}

// Takes as many tables as the new parts hold, and at least one.
RehashPlan plan_from(const View& view, const IndexMap& index, const IndexMap::Part& first,
                     const RehashGoal& goal) {
  const Geometry& geometry = view.geometry();
  const PartSize size(geometry, goal.scale);
  const uint64_t parts =
      std::clamp<uint64_t>(goal.most_parts, 1, most_parts_at_once(geometry, first, goal.scale));
  const bool may_read_all = index.slots() <= kMostShrinkage * parts * size.slots;
  const uint64_t scale = may_read_all ? goal.scale : std::max(goal.scale, first.scale() / kMostShrinkage);
  const uint64_t span = parts * PartSize(geometry, scale).slots * kPositions / scale;
  // A rehash from the start that did not take the whole index might never get to `first`.
  const bool takes_all =
      may_read_all && span >= kPositions && lay_out(view, 0, kPositions, scale).size() <= parts;
  const uint32_t begin = takes_all ? 0 : first.begin;
  std::vector<IndexTable> tables =
      index.tables(begin, static_cast<uint32_t>(std::min<uint64_t>(begin + span + 1, kPositions)));
  for (;; tables.pop_back()) {
    RehashPlan plan{begin, tables.back().end, scale, lay_out(view, begin, tables.back().end, scale)};
    if (plan.made.size() <= parts || tables.size() == 1) return plan;
  }
}

std::optional<RehashPlan> plan_for_one_table(const View& view, const RehashGoal& goal) {
  if (goal.kind == Kind::kRenew && view.index_epoch >= goal.since) return std::nullopt;
  RehashPlan plan{.scale = goal.kind == Kind::kDouble ? doubled_until(view.slots(), goal.scale) : goal.scale};
  if (plan.scale > kMaxIndexSlots) return std::nullopt;
  if (goal.may_cut_into_parts && goal.kind != Kind::kDouble)
    plan.made = lay_out(view, 0, kPositions, plan.scale);
  if (!give_numbers(view.geometry(), {}, plan.made)) plan.made.clear();
  return plan;
}

}  // namespace

// A table of n slots is fuller than the rest by a few times 1 / sqrt(n). But a rehash takes whole tables, so
// it leaves about half of one unused in its last extent.
PartSize::PartSize(const Geometry& geometry, uint64_t scale) {
  const uint64_t usual =
      geometry.part_slots != 0 ? geometry.part_slots : slots_that_fit(geometry.extent_bytes, scale);
  const uint64_t step = usual * std::max<uint64_t>(geometry.view_bytes / kViewBytesPerPart, 1);
  slots = usual * divide_up(scale, step);
  smaller_up_to = round_up(scale, step) - step;
  tables = std::max({static_cast<uint64_t>(std::sqrt(slots / 1600)), std::clamp<uint64_t>(slots / 16, 1, 4),
                     divide_up(slots, kMostTableSlots)});
  table_slots = slots / tables / kBucketSlots * kBucketSlots;
  most_at_once = std::max<uint64_t>(geometry.part_slots != 0 ? tables / 2 : kUsualRehashSlots / slots, 1);
}

std::vector<Stretch> sweep_order(const View& view) {
  const std::vector<IndexPart> parts = view.parts();
  std::vector<Stretch> order;
  order.reserve(parts.size());
  size_t youngest = 0;
  for (size_t i = 0; i < parts.size(); ++i) {
    const uint32_t end = i + 1 < parts.size() ? parts[i + 1].begin : kPositions;
    order.push_back({i, parts[i].scale(), static_cast<double>(end - parts[i].begin) / kPositions});
    if (parts[i].epoch >= parts[youngest].epoch) youngest = i;
  }
  std::ranges::rotate(order, order.begin() + static_cast<std::ptrdiff_t>(youngest) + 1);
  return order;
}

uint64_t least_scale(const View& view) {
  return view.index_parts.empty() ? view.slots()
                                  : std::ranges::min(view.index_parts, {}, &IndexPart::scale).scale();
}

uint64_t largest_scale(const View& view) {
  return view.index_parts.empty() ? view.slots()
                                  : std::ranges::max(view.index_parts, {}, &IndexPart::scale).scale();
}

void RehashPlan::apply_to(View& view) const {
  const IndexMap before(view.geometry(), view.parts());
  view.rehashes_of_parts += view.index_parts.empty() ? 0 : 1;
  ++view.rehashes;
  view.index_epoch = view.epoch;
  view.index_slots = scale;
  if (made.empty()) return;

  std::vector<IndexPart> fresh = made;
  view.index_parts = parts_without(before, begin, end);
  TESSERA_CHECK(give_numbers(view.geometry(), view.index_parts, fresh), "the plan is for another index");
  for (IndexPart& part : fresh) {
    part.epoch = view.epoch;
    part.generation = next_generation(before, begin, end);
    view.index_parts.push_back(part);
  }
  std::ranges::sort(view.index_parts, {}, &IndexPart::begin);
  view.index_slots = slots_of(view.index_parts);
}

std::optional<RehashPlan> plan_rehash(const View& view, const RehashGoal& goal) {
  if (view.index_parts.empty()) return plan_for_one_table(view, goal);
  const IndexMap index(view.geometry(), view.index_parts);
  for (const Stretch& stretch : sweep_order(view)) {
    const IndexMap::Part& part = index.parts()[stretch.part];
    if (!is_worth_moving(part, goal)) continue;
    RehashPlan plan =
        goal.kind == Kind::kDouble ? plan_doubling(part, goal.scale) : plan_from(view, index, part, goal);
    const std::vector<IndexPart> kept = parts_without(index, plan.begin, plan.end);
    // Tables are whole buckets, so a small one may come out as large as it was.
    if (goal.kind == Kind::kShrink && slots_of(kept) + slots_of(plan.made) >= index.slots()) continue;
    if (give_numbers(view.geometry(), kept, plan.made)) return plan;
  }
  return std::nullopt;
}

std::optional<RehashPlan> plan_to_align(const View& view, uint64_t least_scale, bool may_take_all) {
  if (!view.is_to_split() || is_aligned(view) || view.index_parts.empty()) return std::nullopt;
  const IndexMap index(view.geometry(), view.index_parts);
  const IndexMap::Part& part = index.part_at(kMiddle);
  RehashPlan plan{part.begin, part.end, part.scale()};
  // Each cut leaves a part short of full, which would be much of a small index.
  const PartSize size(view.geometry(), largest_scale(view));
  if (may_take_all && largest_scale(view) <= size.most_at_once * size.slots)
    plan = {.scale = largest_scale(view)};
  plan.scale = std::max(plan.scale, least_scale);
  plan.made = lay_out(view, plan.begin, plan.end, plan.scale);
  if (!give_numbers(view.geometry(), parts_without(index, plan.begin, plan.end), plan.made))
    return std::nullopt;
  return plan;
}

void lay_out_empty_index(View& view) {
  // A cluster that was created at format 3 begins with that format's index.
  const bool begins_as_one_table = view.geometry().hash_seed.places == 0 && view.replayed_epoch == 0;
  if (view.index_parts.empty() && !begins_as_one_table) {
    std::vector<IndexPart> parts = lay_out(view, 0, kPositions, view.slots());
    if (!give_numbers(view.geometry(), {}, parts)) return;
    view.index_slots = slots_of(parts);
    view.index_parts = std::move(parts);
    view.rehashes += view.replayed_epoch != 0 ? 1 : 0;  // A scan may have a cursor in the one table.
  }
  for (IndexPart& part : view.index_parts) part.epoch = view.index_epoch;
}

}  // namespace tessera
