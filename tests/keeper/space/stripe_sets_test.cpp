#include "keeper/space/stripe_sets.h"

#include "groups.h"
#include "keeper/space/berths.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

using Members = std::multiset<uint32_t>;
using Free = std::map<uint32_t, uint64_t>;

View wide_group(uint32_t servers, uint32_t shards, std::string_view racks = "") {
  View view = view_of(8, 2, std::vector<uint64_t>(servers, 16'384), racks, shards);
  view.spec.tuning.homes = 40;
  return view;
}

Free equally_free(const View& view) {
  Free free;
  for (const Member& member : view.members) free[member.id] = 1000;
  return free;
}

// A new segment of each shard.
std::vector<Segment> segments_of(View view, const Free& free) {
  std::vector<Segment> segments;
  for (view.shard = ShardId{}; view.shard < view.spec.shards(); ++view.shard) {
    Free left = free;
    segments.push_back(place_segment(view, view.geometry().k, left, Roles(view)).value());
  }
  return segments;
}

std::vector<Segment> segments_of(const View& view) { return segments_of(view, equally_free(view)); }

Members members_of(const Segment& segment, size_t columns = kMaxColumns) {
  Members members;
  for (size_t i = 0; i < std::min(columns, segment.columns.size()); ++i)
    members.insert(segment.columns[i].member);
  return members;
}

size_t count_changes(const std::vector<Segment>& before, const std::vector<Segment>& after) {
  std::vector<uint32_t> left;
  for (size_t i = 0; i < before.size(); ++i)
    std::ranges::set_difference(members_of(before[i]), members_of(after[i]), std::back_inserter(left));
  return left.size();
}

TEST(StripeSets, EveryServerHasItsShareOfDataAndOfAllBlocks) {
  for (const uint32_t shards : {40, 50, 80, 160}) {
    Members data;
    Members all;
    for (const Segment& segment : segments_of(wide_group(40, shards))) {
      data.merge(members_of(segment, 8));
      all.merge(members_of(segment));
    }
    for (uint32_t member = 1; member <= 40; ++member) {
      EXPECT_NEAR(data.count(member), shards * 8 / 40.0, 1) << shards;
      EXPECT_NEAR(all.count(member), shards * 10 / 40.0, 1.5) << shards;
    }
  }
}

TEST(StripeSets, TheCopiesServersHoldData) {
  const View view = wide_group(40, 80);
  const auto copies = place_copies(view.geometry(), group_of(view), 80, 40);
  const std::vector<Segment> segments = segments_of(view);
  for (size_t shard = 0; shard < 80; ++shard) {
    for (const uint32_t member : copies[shard]) EXPECT_TRUE(members_of(segments[shard], 8).contains(member));
  }
}

TEST(StripeSets, NoSurvivorGetsHalfOfADeadServersWork) {
  const std::vector<Segment> segments = segments_of(wide_group(40, 80));
  for (uint32_t dead = 1; dead <= 40; ++dead) {
    Members sources;
    for (const Segment& segment : segments) {
      if (members_of(segment).contains(dead)) sources.merge(members_of(segment));
    }
    for (const uint32_t member : sources) {
      if (member != dead) EXPECT_LE(sources.count(member), sources.count(dead) * 2 / 5);
    }
  }
}

TEST(StripeSets, ADeathChangesOnlyTheDeadServersSeatsAndHeirsTakeOnlyParity) {
  const View view = wide_group(40, 80);
  const std::vector<Segment> before = segments_of(view);
  const View hit = without(view, 7);
  const std::vector<Segment> after = segments_of(hit);
  EXPECT_EQ(count_changes(before, after), 20);
  Members were;
  Members all;
  Members data;
  for (size_t shard = 0; shard < 80; ++shard) {
    were.merge(members_of(before[shard]));
    all.merge(members_of(after[shard]));
    data.merge(members_of(after[shard], 8));
  }
  for (const uint32_t member : all) EXPECT_LE(all.count(member), 22);
  const auto heirs = overloaded_homes(hit.geometry(), group_of(hit), 80, 40);
  ASSERT_EQ(heirs.size(), 2);
  for (const uint32_t heir : heirs) {
    EXPECT_EQ(data.count(heir), 0);
    EXPECT_EQ(all.count(heir), were.count(heir));
  }
}

TEST(StripeSets, ANewServerChangesFewSeatsEvenIfTheOthersAreNearlyFull) {
  const View grown = wide_group(41, 80);
  Free free = equally_free(grown);
  free[41] = 10'000;
  const std::vector<Segment> after = segments_of(grown, free);
  EXPECT_LE(count_changes(segments_of(wide_group(40, 80)), after), 800 / 5);
  EXPECT_NEAR(std::ranges::count_if(after, [](const Segment& each) { return members_of(each).contains(41); }),
              20, 1);
}

TEST(StripeSets, AServerThatIsMuchFullerIsPassedOver) {
  const View view = wide_group(40, 40);
  Free free = equally_free(view);
  free[5] = 200;
  for (const Segment& segment : segments_of(view, free)) EXPECT_FALSE(members_of(segment).contains(5));
}

TEST(StripeSets, SetsKeepToRacksAndSoNeedNoOtherServer) {
  View view = wide_group(40, 40, "aaaaaaaabbbbbbbbccccccccddddddddeeeeeeee");
  const IsAlive up = [](uint32_t) { return true; };
  for (const Segment& segment : segments_of(view)) {
    EXPECT_EQ(segment_can_lose(view, segment, up), 1);
    const Roles roles(view);
    const std::span set = roles.suited_to_take(segment, 0);
    EXPECT_EQ(members_of(segment), Members(set.begin(), set.end()));
    ++view.shard;
  }
}

TEST(StripeSets, FewShardsStillUseEveryServer) {
  for (const uint32_t shards : {1, 2, 3, 4}) {
    View view = wide_group(40, shards);
    Free free = equally_free(view);
    for (uint32_t turn = 0; turn < 60; ++turn) {
      view.shard = ShardId{turn % shards};
      ASSERT_TRUE(place_segment(view, 8, free, Roles(view)));
    }
    for (const auto& [member, left] : free) EXPECT_LT(left, 1000) << shards;
  }
}

}  // namespace
}  // namespace tessera
