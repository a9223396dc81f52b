#include "keeper/index/rehash_plan.h"

#include <gtest/gtest.h>

#include "format/layout.h"
#include "format/offspring.h"
#include "keeper/index/copy_size.h"
#include "keeper/index/index_sizing.h"
#include "keeper/index/insert_pacer.h"

namespace tessera {
namespace {

using Kind = RehashGoal::Kind;

void lay_out_as_created(View& view) {
  view.spec.geometry.hash_seed.places = static_cast<uint16_t>(view.geometry().most_shards());
  lay_out_empty_index(view);
}

View empty_shard(uint64_t server_bytes) {
  View view{.spec = {.geometry = plan_geometry(8, 1, 40, 4, server_bytes)}};
  lay_out_as_created(view);
  return view;
}

void carry_out(const RehashPlan& plan, View& view) {
  ++view.epoch;
  plan.apply_to(view);
}

// Each position has one table, and each slot has a number and bytes to itself.
void expect_sound(const View& view) {
  const IndexMap index(view.geometry(), view.parts());
  std::map<uint64_t, uint64_t> numbers;
  std::map<uint64_t, uint64_t> bytes;
  uint64_t slots = 0;
  for (const IndexTable& table : index.tables(0, kPositions)) {
    const SlotIndex last = table.first + static_cast<uint32_t>(table.shape.slots() - 1);
    ASSERT_TRUE(index.holds(table.first) && index.holds(last));
    ASSERT_EQ(index.point_of(last), (IndexPoint{table.begin, last - table.first}));
    ASSERT_EQ(index.slot_at(index.point_of(last)), last);
    numbers[table.first] = last + 1;
    bytes[index.slot_offset(table.first)] = index.slot_offset(last) + kWordBytes;
    bytes[index.anchor_offset(table.first)] = index.anchor_offset(last) + sizeof(Anchor);
    slots += table.shape.slots();
  }
  ASSERT_EQ(slots, view.slots());
  for (const auto* runs : {&numbers, &bytes}) {
    uint64_t used = 0;
    for (const auto [start, end] : *runs) ASSERT_GE(start, std::exchange(used, end));
  }
  ASSERT_LE(bytes.rbegin()->second, index.extents() * view.geometry().extent_bytes);
  ASSERT_LT(archive::encode(view).size(), view.geometry().view_bytes / 4);
}

TEST(RehashPlan, SweepsLeaveASoundIndexOfAboutTheSizeThatWasAskedFor) {
  Random random(1);
  for (const uint64_t server_bytes : {64 * kMiB, kGiB, 16 * kGiB, 200 * kGiB}) {
    View view = empty_shard(server_bytes);
    for (int sweep = 0; sweep < 12; ++sweep) {
      const uint64_t scale =
          view.geometry().first_index_slots * (100 + random.below(900)) / 800 * kBucketSlots;
      const uint64_t most_parts = 1 + random.below(4);
      // Some are cut short, as when the keys stop coming.
      const bool ends = sweep % 3 != 1;
      for (const Kind kind : {Kind::kGrow, Kind::kShrink}) {
        for (uint64_t left = ends ? 10'000 : random.below(20); left > 0; --left) {
          const auto plan = plan_rehash(view, {.kind = kind, .scale = scale, .most_parts = most_parts});
          if (!plan) break;
          carry_out(*plan, view);
          ASSERT_NO_FATAL_FAILURE(expect_sound(view));
        }
      }
      if (!ends) continue;
      EXPECT_GE(least_scale(view), scale * 0.95);
      EXPECT_LE(view.slots(), scale * 1.08);
    }
  }
}

TEST(RehashPlan, AnIndexThatGrowsManyfoldInOneSweepFillsItsExtents) {
  for (const uint64_t server_bytes : {3 * kGiB, 16 * kGiB, 30 * kGiB}) {
    for (const uint64_t factor : {3, 7, 11, 17, 24, 35}) {
      View view{.spec = {.geometry = plan_geometry(8, 1, 40, 4, server_bytes, 80)}};
      lay_out_as_created(view);
      const RehashGoal goal{.kind = Kind::kGrow, .scale = factor * view.slots(), .most_parts = 16};
      while (const auto plan = plan_rehash(view, goal)) carry_out(*plan, view);
      expect_sound(view);
      const uint64_t least = divide_up(goal.scale, slots_that_fit(view.geometry().extent_bytes, goal.scale));
      EXPECT_LE(CopyLayout(view).index().extents(), (least * 8 / 7) + 1) << server_bytes << ' ' << factor;
    }
  }
}

TEST(RehashPlan, ASweepReachesBothHalvesOfASmallIndexThatIsToSplit) {
  View view{.spec = {.geometry = plan_geometry(4, 1, 6, 1, kGiB, 1), .shard_groups = {0, 0}}};
  view.spec.geometry.first_index_slots = 4096;
  lay_out_as_created(view);
  const RehashGoal goal{.kind = Kind::kGrow, .scale = 8192};
  for (int rehashes = 0; const auto plan = plan_rehash(view, goal); ++rehashes) {
    ASSERT_LT(rehashes, 2);
    carry_out(*plan, view);
    EXPECT_TRUE(is_aligned(view));
  }
  EXPECT_GE(least_scale(view), goal.scale);
}

TEST(RehashPlan, APartThatIsNotMovedKeepsItsNumbersAndAMovedOneChangesItsGeneration) {
  View view = empty_shard(16 * kGiB);
  for (int moves = 0; moves < 3000; ++moves) {
    const IndexMap before(view.geometry(), view.parts());
    const auto plan = plan_rehash(view, {Kind::kRenew, view.geometry().first_index_slots, view.epoch + 1});
    carry_out(plan.value(), view);
    const IndexMap after(view.geometry(), view.parts());
    for (const IndexTable& table : before.tables(0, kPositions)) {
      const bool moved = table.begin >= plan->begin && table.begin < plan->end;
      ASSERT_EQ(after.epoch_of(table.first) != before.epoch_of(table.first), moved);
      ASSERT_EQ((after.part_at(table.begin).generation - before.part_at(table.begin).generation) % 128 != 0,
                moved);
      ASSERT_TRUE(moved || after.table_at(table.begin).first == table.first);
    }
  }
}

TEST(RehashPlan, AnIndexOfFormat3IsCutIntoPartsWhenItGrows) {
  View view{.spec = {.geometry = plan_geometry(8, 1, 10, 1, kGiB)}};
  view.spec.geometry.most_log_doublings = 0;
  view.spec.geometry.hash_seed.most_splits = 0;
  lay_out_empty_index(view);
  EXPECT_TRUE(view.index_parts.empty());
  carry_out(plan_rehash(view, {Kind::kGrow, 2'000'000}).value(), view);
  EXPECT_GT(view.index_parts.size(), 10U);
  expect_sound(view);
}

TEST(RehashPlan, AnIndexThatGrowsOnePartAtATimeKeepsToTheRoomThatIsKeptForIt) {
  for (const uint64_t server_bytes : {64 * kMiB, 256 * kMiB, kGiB, 16 * kGiB}) {
    View view = empty_shard(server_bytes);
    CopySize before;
    for (uint64_t keys = 1000; keys < 8 * view.geometry().first_index_slots; keys += keys / 50) {
      const CopySize size = copy_size_for(view, keys);
      ASSERT_GE(size.extents, std::exchange(before, size).extents);
      while (keys > most_keys(view)) {
        const RehashPlan plan = plan_rehash(view, {Kind::kGrow, slots_for(view, keys)}).value();
        ASSERT_LE(CopyLayout(view).extents() + plan.made.size(), size.extents + size.to_resize) << keys;
        carry_out(plan, view);
      }
      ASSERT_LE(CopyLayout(view).extents(), size.extents) << keys;
    }
  }
}

// The loaders would insert five times as fast as the keeper moves keys, and hear of a pace 200 ms late. Most
// other writers insert nothing.
TEST(RehashPlan, AnyNumberOfLoadersKeepsToTheSpeedOfASlowSweep) {
  constexpr Duration kTick = 100ms;
  constexpr Duration kOfAMove = 10us;
  for (const auto [loaders, writers] : {std::pair(1, 1), {1, 1800}, {150, 150}, {1800, 1800}}) {
    View view = empty_shard(16 * kGiB);
    IndexSizing sizing;
    InsertPacer pacer;
    pacer.note_top_speed(5s / kOfAMove);
    Duration heard{};
    Duration told{};
    Time now;
    const uint64_t first = view.slots() / 2;
    uint64_t keys = first;
    while (keys < 20 * first) {
      const auto wish = sizing.wish(view, now);
      const auto plan = wish ? plan_rehash(view, {.kind = Kind::kGrow, .scale = wish->slots}) : std::nullopt;
      const uint64_t moved = plan ? keys * (plan->end - plan->begin) / kPositions : 0;
      for (const Time end = now + (moved * kOfAMove); now <= end; now += kTick) {
        keys += loaders * kTick / std::max(heard, loaders * kOfAMove / 5);
        sizing.observe(now, keys, keys * 40);
        if (!plan) pacer.rest(now, keys);
        heard = std::exchange(told, plan ? pacer.pace(view, now, keys, writers) : 0ns);
        if (told > 0ns) sizing.note_slowed(now);
        ASSERT_LT(keys, least_scale(view) * 0.84) << loaders;
      }
      if (!wish || !plan) continue;
      carry_out(*plan, view);
      sizing.note_rehash(now, *wish, plan->scale, view);
      pacer.note_rehash(moved, moved * kOfAMove);
      sizing.note_speed(pacer.moved_per_s());
    }
    EXPECT_LT(now - Time(), 3.5 * static_cast<double>(keys) * kOfAMove) << loaders << " of " << writers;
  }
}

TEST(RehashPlan, KeysThatTrickleInOrComeAndGoAreNotSlowed) {
  View view = empty_shard(16 * kGiB);
  for (const uint64_t each_second : {2000, 0}) {
    view.index_churns = each_second == 0;
    InsertPacer pacer;
    for (uint64_t second = 0; second < 10; ++second) {
      const uint64_t keys = (view.slots() * 82 / 100) + (second * each_second);
      EXPECT_EQ(pacer.pace(view, Time(second * 1s), keys, 1800), 0ns);
    }
  }
}

// A keeper moves 700,000 keys a second, and a loader would insert as many. See journal/index-in-parts.md.
TEST(RehashPlan, AShardGrowsToFourTimesItsGoalInBoundedSteps) {
  for (const uint64_t server_bytes : {16 * kGiB, 200 * kGiB}) {
    View view = empty_shard(server_bytes);
    IndexSizing sizing;
    InsertPacer pacer;
    IndexSizing::Wish wish{};
    std::optional<RehashPlan> plan;
    Time now;
    Time done_at;
    for (uint64_t keys = 0; keys < 624'000'000; now += 50ms) {
      keys += 50ms / std::max<Duration>(pacer.pace(view, now, keys, 1), 1428ns);
      sizing.observe(now, keys, keys * 40);
      ASSERT_LT(keys, least_scale(view) * 0.855);
      ASSERT_TRUE(view.rehashes == 0 || keys > view.slots() * 0.56) << keys;
      if (plan && now >= done_at) {
        carry_out(*plan, view);
        sizing.note_rehash(now, wish, std::exchange(plan, std::nullopt)->scale, view);
      }
      const auto wanted = plan ? std::nullopt : sizing.wish(view, now);
      if (!wanted) continue;
      wish = *wanted;
      plan = plan_rehash(view, {.kind = Kind::kGrow, .scale = wish.slots});
      const uint64_t moved = keys * (plan.value().end - plan->begin) / kPositions;
      ASSERT_LT(moved, 5'000'000U);
      done_at = now + (moved * 1428ns);
      pacer.note_rehash(moved, done_at - now);
    }
    expect_sound(view);
  }
}

TEST(RehashPlan, ASweepEndsAtEverySize) {
  View small{.spec = {.geometry = plan_geometry(8, 1, 40, 4, kGiB)}};
  small.spec.geometry.first_index_slots = 40'000;
  lay_out_as_created(small);
  for (uint64_t scale = 48'000; scale < 200'000; scale += kBucketSlots) {
    for (const uint64_t parts : {1, 2, 3}) {
      View view = small;
      while (const auto plan =
                 plan_rehash(view, {.kind = Kind::kGrow, .scale = scale, .most_parts = parts})) {
        carry_out(*plan, view);
        ASSERT_LT(view.rehashes, 20U) << scale << " slots, by " << parts;
      }
    }
  }
}

TEST(RehashPlan, SplitsLeaveCopiesOfTheSizeThatRoomIsPlannedFor) {
  View root{.spec = {.geometry = plan_geometry(4, 1, 5, 1, kGiB, 4)}};
  lay_out_as_created(root);
  root.spec.shard_groups.resize(root.geometry().shards);
  add_shards(root.spec, 8 * root.geometry().shards);
  for (std::vector views{root}; !views.empty();) {
    View view = std::move(views.back());
    views.pop_back();
    if (!view.is_to_split()) {
      EXPECT_LE(CopyLayout(view).extents(), copy_size_for(view, 0).extents);
      continue;
    }
    if (const auto plan = plan_to_align(view, 0)) carry_out(*plan, view);
    expect_sound(view);
    views.push_back(upper_half(view, {}));
    views.push_back(lower_half(view, views.back()));
  }
}

}  // namespace
}  // namespace tessera
