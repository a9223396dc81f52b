// Geometries from a laptop's to a fleet's, the sharing of shards among groups, and views.
#include <map>

#include "format/archive.h"
#include "format/layout.h"
#include "format/samples.h"
#include "format/view.h"

namespace tessera {
namespace {

TEST(Geometry, WhatIsPlannedIsValidAndAddressesAllTheMemory) {
  for (const uint64_t region_bytes : {256 * kMiB, 3 * kGiB, 16 * kGiB, 200 * kGiB, 1024 * kGiB}) {
    for (const auto [k, m] : {std::pair(1U, 1U), {2, 1}, {4, 1}, {8, 1}, {8, 2}, {16, 4}}) {
      for (const uint32_t groups : {1, 4, 16}) {
        const uint32_t each = k + (2 * m);
        const Geometry geometry = plan_geometry(k, m, each * groups, groups, region_bytes);
        SCOPED_TRACE(testing::Message()
                     << groups << " groups of " << k << "+" << m << " on " << region_bytes);
        EXPECT_EQ(find_fault(spec_of_groups(std::vector(groups, each), geometry)), std::nullopt);
        const uint64_t share = region_bytes * each / (k + m) * k / (geometry.shards / groups);
        EXPECT_GE(geometry.max_segments * geometry.segment_bytes(), share);
        const SegmentPlace last{segment_ids(geometry) - 1, geometry.segment_bytes() - 1};
        EXPECT_LT(segment_address(geometry, last), kAddressSpace);
        const SegmentPlace read = segment_place(geometry, segment_address(geometry, last));
        EXPECT_EQ(std::pair(read.id, read.offset), std::pair(last.id, last.offset));
      }
    }
  }
}

TEST(Geometry, ALargeGroupGetsFewShardsAndLogsForSecondsOfItsWrites) {
  const Geometry fleet = plan_geometry(8, 1, 40, 4, 229 * kGiB);
  EXPECT_EQ(fleet.shards, 32U);
  EXPECT_EQ(fleet.log_bytes, kGiB);
}

TEST(Spec, IsRefusedUnlessTheViewOfAShardBetweenTwoGroupsFits) {
  for (size_t name_bytes = 5; name_bytes < 260; name_bytes += 5) {
    View view;
    view.spec.geometry = plan_geometry(4, 1, 128, 2, kGiB);
    for (uint32_t i = 0; i < 128; ++i) {
      const std::string address = std::to_string(i) + std::string(name_bytes, 'x');
      view.spec.servers.push_back({.address = address, .group = i % 2});
      view.members.push_back({.address = address});
      view.voters.emplace_back();
    }
    assign_shards(view.spec);
    const bool leaves_room_for_copies = publishable(view).size() < view.geometry().view_bytes / 10 * 9;
    EXPECT_TRUE(find_fault(view.spec) ? name_bytes > 100 : leaves_room_for_copies) << name_bytes;
  }
}

TEST(Spec, TakesTheLossOfEveryShard) {
  Spec spec{.geometry = plan_geometry(4, 1, 20, 1, kGiB)};
  for (int i = 0; i < 20; ++i) spec.servers.push_back({.address = std::to_string(i)});
  assign_shards(spec);
  spec.losses.assign(kMaxShards, {.present = std::vector<uint32_t>(20)});
  EXPECT_EQ(find_fault(spec), std::nullopt);
}

TEST(Spec, TakesTuningOfLevel5OnlyAtThatLevel) {
  Spec spec = spec_of_groups({6}, plan_geometry(4, 1, 6, 1, kGiB));
  spec.tuning = {.keys = 5'000'000, .link_mbit = 25'000, .rebuild_least_percent = 0};
  spec.level = 5;
  ASSERT_EQ(find_fault(spec), std::nullopt);
  const Tuning read = archive::decode<Spec>(archive::encode(spec)).value_or(Spec{}).tuning;
  EXPECT_EQ(std::tuple(read.keys, read.link_mbit, read.rebuild_least_percent, read.rebuild_most_percent),
            std::tuple(5'000'000U, 25'000U, 0U, 25U));
  spec.level = 4;
  EXPECT_EQ(find_fault(spec), kNeedsLevel5);
}

TEST(Spec, TakesOneLargeGroupWithTheLongestNames) {
  Spec spec{.geometry = plan_geometry(4, 1, 60, 1, kGiB)};
  for (int i = 10; i < 70; ++i)
    spec.servers.push_back({.address = std::to_string(i) + std::string(253, 'x')});
  assign_shards(spec);
  EXPECT_EQ(find_fault(spec), std::nullopt);
}

TEST(CopyLayout, BucketsStayInTheirAreaAndInOneExtentUpToTheLargestIndex) {
  const Geometry geometry = plan_geometry(8, 1, 40, 4, 200 * kGiB);
  Random random(1);
  for (uint64_t slots = kMaxIndexSlots; slots >= kBucketSlots;
       slots = slots / 3 / kBucketSlots * 2 * kBucketSlots) {
    const CopyLayout layout(geometry, slots);
    Copy copy;
    while (copy.extents.size() < layout.extents()) copy.extents.push_back(3199 - copy.extents.size());
    for (int key = 0; key < 2000; ++key) {
      const KeyHash hash(random_bytes(random, 8), 1);
      for (uint32_t bucket = 0; bucket < kKeyBuckets; ++bucket) {
        const SlotIndex start = layout.buckets(hash)[bucket];
        const IndexShape::Area area =
            bucket < kUsualBuckets ? IndexShape(slots).main() : IndexShape(slots).overflow();
        ASSERT_TRUE(area.holds(start / kBucketSlots) && start + kBucketSlots <= layout.slots()) << start;
        const uint64_t first = layout.locate(copy, layout.slot(SlotIndex{start}));
        ASSERT_EQ(first / geometry.extent_bytes, 3199 - (layout.slot(start) / geometry.extent_bytes));
        ASSERT_EQ(layout.locate(copy, layout.slot(start + kBucketSlots - 1)), first + (7 * kWordBytes));
        ASSERT_EQ(layout.index().slot_at(hash, layout.place_of(hash, start + 3)), start + 3);
      }
    }
  }
}

std::map<uint32_t, int> shards_by_group(const Spec& spec) {
  std::map<uint32_t, int> counts;
  for (const uint32_t group : spec.shard_groups) ++counts[group];
  return counts;
}

TEST(AssignShards, SharesFollowSizesAndOnlyTheSurplusMoves) {
  Random random(2);
  for (int i = 0; i < 300; ++i) {
    std::vector<uint32_t> sizes(2 + random.below(5));
    for (uint32_t& size : sizes) size = 6 + static_cast<uint32_t>(random.below(8));
    Spec spec = spec_of_groups(sizes, {.shards = 16 + static_cast<uint32_t>(random.below(100))});
    const auto leaving = static_cast<uint32_t>(random.below(sizes.size()));
    for (const bool draining : {true, false, false, true}) {
      for (ServerSpec& server : spec.servers) server.draining = draining && server.group == leaving;
      const Spec before = spec;
      assign_shards(spec);
      ASSERT_EQ(spec.shard_groups.size(), spec.geometry.shards);

      auto had = shards_by_group(before);
      auto has = shards_by_group(spec);
      const auto servers =
          static_cast<double>(std::ranges::count(spec.servers, false, &ServerSpec::draining));
      int surplus = 0;
      for (uint32_t group = 0; group < sizes.size(); ++group) {
        const bool gone = draining && group == leaving;
        ASSERT_NEAR(has[group], gone ? 0 : spec.geometry.shards * sizes[group] / servers, gone ? 0 : 1.5);
        surplus += std::max(had[group] - has[group], 0);
      }
      int moved = 0;
      for (size_t shard = 0; shard < before.shard_groups.size(); ++shard)
        moved += before.shard_groups[shard] != spec.shard_groups[shard] ? 1 : 0;
      ASSERT_EQ(moved, surplus);
    }
  }
}

// A shard that moves between two groups of the largest size, with an index of 2^32 slots and two failovers
// behind it.
View largest_view() {
  View view{.spec =
                spec_of_groups(std::vector(4, kMaxGroupServers), plan_geometry(8, 2, 256, 4, 200 * kGiB))};
  assign_shards(view.spec);
  for (uint32_t id = 1; id <= 2 * kMaxGroupServers; ++id)
    view.members.push_back({id, view.spec.servers[id].address, mix(id), id, true});
  const Copy copy{.member = 1, .extents = std::vector<uint32_t>(64 * kGiB / view.geometry().extent_bytes, 7)};
  view.copies.assign(6, copy);
  view.retired.assign(2, copy);
  view.endings.resize(8);
  return view;
}

TEST(View, TheLargestFitsADirectoryAndIsReadBack) {
  const View view = largest_view();
  ASSERT_EQ(find_fault(view.spec), std::nullopt);
  const std::string bytes = publishable(view);
  EXPECT_LE(bytes.size(), view.geometry().view_bytes);
  EXPECT_EQ(published_size(load<Word>(bytes.data())), bytes.size());
  EXPECT_TRUE(publishable(parse_published(bytes + "left by a longer view").value_or(View{})) == bytes);
}

TEST(View, OneThatIsTornCutShortOrOfAnotherVersionIsRefused) {
  const View view{.keeper = "keeper", .members = {{1, "a:1"}}, .copies = {{.member = 1, .extents = {4, 5}}}};
  const std::string bytes = publishable(view);
  for (size_t at = 0; at < bytes.size(); ++at) {
    std::string torn = bytes;
    ++torn[at];
    EXPECT_FALSE(parse_published(torn)) << at;
    EXPECT_FALSE(parse_published(bytes.substr(0, at))) << at;
  }
  std::string stored = archive::encode(view);
  for (size_t size = 0; size < stored.size(); ++size)
    EXPECT_FALSE(archive::decode<View>(stored.substr(0, size)));
  EXPECT_FALSE(archive::decode<View>(stored + '\0'));
  ++stored[0];
  EXPECT_FALSE(archive::decode<View>(stored));
}

}  // namespace
}  // namespace tessera
