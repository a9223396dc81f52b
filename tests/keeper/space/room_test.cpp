#include "keeper/space/room.h"

#include <climits>

#include "format/layout.h"
#include "groups.h"
#include "keeper/space/failover_room.h"
#include "keeper/space/neighbours.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// Gives every shard its copies and fills it to its quota, with the functions that keepers use.
struct Filled {
  explicit Filled(const View& view) : views(view.geometry().shards, view) {
    const Geometry& geometry = view.geometry();
    const CopySize size = copy_size_for(view, 0);
    const uint64_t quota = quota_of(view);
    uint32_t homes = homes_for(view);
    while (homes < view.members.size() && Room(view).with_homes(size, homes).columns < capacity_of(view))
      ++homes;
    auto kept = Room(view).plan(size, homes, 0).kept;
    std::map<uint32_t, uint64_t> for_blocks;
    const IsAlive up = [&](uint32_t member) { return view.is_up(member); };
    for (const Member& member : view.members) {
      free[member.address] = extents_in(geometry, member.region_bytes);
      for_blocks[member.id] = free[member.address] - std::min(free[member.address], kept[member.id]);
    }
    for (ShardId shard{}; shard < geometry.shards; ++shard) {
      views[shard].shard = shard;
      views[shard].spec.tuning.homes = homes;
      const std::vector<uint32_t> ranked = rank_sites(view, shard, homes);
      for (uint32_t copy = 0; copy <= geometry.m; ++copy) {
        views[shard].copies.push_back({.member = ranked.at(copy)});
        take(view, ranked[copy], CopyLayout(geometry, 1).extents());
      }
    }
    for (uint64_t columns = 0, turn = 0; columns < quota * geometry.shards; ++turn) {
      const View& of_shard = views[turn % views.size()];
      const auto segment =
          place_segment(of_shard, widest_k(of_shard, for_blocks), for_blocks, Roles(of_shard));
      if (!segment) throw std::runtime_error("a segment within the quota has no place");
      can_lose = std::min(can_lose, segment_can_lose(view, *segment, up));
      for (const Column& column : segment->columns) take(view, column.member, 1);
      columns += segment->k;
    }
  }

  void take(const View& view, uint32_t member, uint64_t extents) {
    uint64_t& left = free.at(view.member(member)->address);
    if (left < extents) throw std::runtime_error("a server is overdrawn");
    left -= extents;
  }

  std::vector<View> views;
  std::map<std::string, uint64_t> free;
  int can_lose = INT_MAX;  // The racks that every segment survives.
};

struct Shape {
  const char* name;
  uint32_t k;
  uint32_t m;
  std::vector<uint64_t> mib;
  const char* racks = "";
  uint32_t homes = 1;
};

class EveryShape : public testing::TestWithParam<Shape> {
 protected:
  EveryShape() { view_.spec.tuning.homes = GetParam().homes; }
  View view_ = view_of(GetParam().k, GetParam().m, GetParam().mib, GetParam().racks);
};

TEST_P(EveryShape, HoldsItsQuotaAndCanThenFailAnyServerOver) {
  ASSERT_GT(quota_of(view_), 0U);
  const Filled filled(view_);
  EXPECT_EQ(filled.can_lose, GetParam().m);
  const FailoverRoom room(view_.spec, filled.views, filled.free);
  for (const Member& member : view_.members)
    EXPECT_TRUE(room.suffices_without(member.address)) << member.address;
  for (const View& view : filled.views) EXPECT_EQ(room.can_lose(view.shard), GetParam().m);
}

TEST_P(EveryShape, KeepsItsQuotaThroughAnyLoss) {
  for (const Member& member : view_.members)
    EXPECT_EQ(quota_of(without(view_, member.id)), quota_of(view_)) << member.address;
}

INSTANTIATE_TEST_SUITE_P(
    Room, EveryShape,
    testing::Values(Shape{"Smallest", 2, 1, {1024, 1024, 1024}},
                    Shape{"NoSpareServer", 4, 1, std::vector<uint64_t>(5, 512)},
                    Shape{"Default", 4, 1, std::vector<uint64_t>(6, 256)},
                    Shape{"ManySmallServers", 4, 1, std::vector<uint64_t>(16, 256)},
                    Shape{"Wide", 8, 2, std::vector<uint64_t>(40, 2048), "", 40},
                    Shape{"WideInRacks", 4, 1, std::vector<uint64_t>(15, 1024), "aaaabbbcccddeef"},
                    Shape{"WideOfTwoSizes", 2, 1, {512, 512, 512, 512, 512, 512, 4096, 4096, 4096}},
                    Shape{"TwoParityColumns", 8, 2, std::vector<uint64_t>(12, 4096)},
                    Shape{"ThreeHomes", 8, 1, std::vector<uint64_t>(10, 8192), "", 3},
                    Shape{"Large", 8, 1, std::vector<uint64_t>(10, 229 * 1024)},
                    Shape{"OldestIsTiny", 4, 1, {1024, 32768, 32768, 32768, 32768, 32768}},
                    Shape{"TwoSizes", 4, 1, {1024, 1024, 1024, 1024, 4096, 4096, 4096}},
                    Shape{"OneIsHuge", 4, 1, {2048, 2048, 2048, 2048, 2048, 8192}},
                    Shape{"Racks", 4, 1, std::vector<uint64_t>(12, 1024), "aabbccddeeff"},
                    Shape{"SmallRack", 2, 1, {1024, 1024, 1024, 1024, 1024, 1024, 768}, "aaabbbc"},
                    Shape{"UnevenRacks", 2, 1, std::vector<uint64_t>(7, 1024), "aaaabcd"}),
    [](const auto& info) { return info.param.name; });

TEST(Room, ASmallServerTakesNoRoomAway) {
  const uint64_t alone = quota_of(view_of(4, 1, std::vector<uint64_t>(5, 32768)));
  // The first index is sized by the number of servers, which must not differ here.
  View view = view_of(4, 1, {1024, 32768, 32768, 32768, 32768, 32768});
  view.spec.geometry = view_of(4, 1, std::vector<uint64_t>(5, 32768)).geometry();
  EXPECT_GE(quota_of(view), alone);
}

TEST(Room, FreeExtentsThatAreSpreadThinHoldNoCopy) {
  const View view = view_of(4, 1, std::vector<uint64_t>(16, 256));
  Filled filled(view);
  for (auto& [address, extents] : filled.free) extents = CopyLayout(view.geometry(), 1).extents() - 1;
  const FailoverRoom room(view.spec, filled.views, filled.free);
  EXPECT_EQ(room.can_lose(ShardId{0}), 0);
  EXPECT_FALSE(room.suffices_without(view.member(filled.views[0].copies[1].member)->address));
  EXPECT_TRUE(room.suffices_without("s15"));
}

TEST(Room, UsableBytesAreThoseAtWhichTheShardIsFull) {
  const auto storable = [](uint64_t keys) { return kGiB - std::min(kGiB, keys * 16); };
  EXPECT_EQ(usable_bytes({}, storable), kGiB);
  // Each key has 16 live bytes, takes 48 in a segment and costs 16 of the room.
  for (const uint64_t keys : {kGiB / 64 / 4, kGiB / 64 / 2, kGiB / 64 - 1}) {
    const auto usable = static_cast<double>(usable_bytes({keys, keys * 16, keys * 48}, storable));
    EXPECT_NEAR(usable / kGiB, 0.25, 0.01) << keys;
  }
  EXPECT_LT(usable_bytes({1, kGiB, 2 * kGiB}, storable), kGiB);
}

TEST(Room, UsableBytesOfAnOverfullShardCountOnTheRoomThatFewerKeysLeave) {
  // From 900 keys on, the room that is kept for a rehash leaves none for segments.
  const auto storable = [](uint64_t keys) { return keys < 900 ? kGiB : 0; };
  EXPECT_EQ(usable_bytes({1000, 16'000, 48'000}, storable), (900 * 16) - 1);
  EXPECT_EQ(usable_bytes({1000, kGiB, 2 * kGiB}, storable), kGiB / 2);
  EXPECT_EQ(usable_bytes({1000, 16'000, 48'000}, [](uint64_t) { return 0; }), 0U);
}

TEST(Room, DeletesFromAnOverfullGroupShrinkTheNeighboursCopiesToo) {
  const View view = view_of(3, 2, std::vector<uint64_t>(6, 128));
  const CopySize fewer = copy_size_for(view, 200'000);
  const CopySize present = copy_size_for(view, 350'000);
  ASSERT_LT(fewer.extents, present.extents);
  Neighbours neighbours(view);
  neighbours.add({.copy_extents = present.extents + 1});
  EXPECT_EQ(neighbours.berth_after(present, fewer).extents, fewer.extents + 1);
  EXPECT_EQ(neighbours.berth_after(fewer, present).extents, present.extents + 1);
}

// A new keeper whose standby is incomplete has no count, but its segments may fill the shard.
TEST(Room, UsableBytesOfAFullShardThatIsNotCountedAskForNoKeys) {
  const auto storable = [](uint64_t keys) {
    EXPECT_EQ(keys, 0U);
    return kGiB;
  };
  EXPECT_EQ(usable_bytes({.stored_bytes = 2 * kGiB}, storable), 0U);
}

TEST(Room, ADrainThatSendsAShardAwayKeepsTheQuota) {
  View view = view_of(2, 1, std::vector<uint64_t>(8, 512));
  view.spec.geometry.shards = 3;
  for (size_t server = 4; server < 8; ++server) view.spec.servers[server].group = 1;
  view.spec.shard_groups = {0, 0, 1};
  const uint64_t before = quota_of(view);
  view.spec.servers[3].draining = true;
  view.spec.shard_groups = {0, 1, 1};
  const uint64_t during =
      std::min(capacity_of(view), Room(view, {ShardId{1}}).for_now(copy_size_for(view, 0)).columns);
  const uint64_t after = quota_of(view);
  EXPECT_GE(during, std::min(before, after));
  EXPECT_LE(during, after);
}

TEST(Room, SmallServersKeepSomeRoomThroughMLosses) {
  const View view = view_of(2, 2, std::vector<uint64_t>(5, 256));
  for (uint32_t first = 1; first <= 5; ++first) {
    for (uint32_t second = first + 1; second <= 5; ++second) {
      const View rest = without(without(view, first), second);
      EXPECT_GT(quota_of(rest), 0U) << first << " and " << second;
      EXPECT_NO_THROW(Filled{rest});
    }
  }
}

TEST(Room, ASlowServerThatKeepsItsBlocksCostsNoRoom) {
  View whole = view_of(4, 1, std::vector<uint64_t>(5, 384));
  whole.spec.tuning.homes = 5;
  for (size_t slow = 0; slow < 5; ++slow) {
    View view = whole;
    view.spec.servers[slow].slow = true;
    EXPECT_GE(quota_of(view), quota_of(whole)) << slow;
  }
}

TEST(Room, ARackWithServersOutCostsSomeRoomAndNoProtection) {
  // The code, the racks, and how many of them each segment must survive.
  for (const auto& [k, m, racks, can_lose] :
       {std::tuple(4, 1, "aaaabbbbccccddddeeee", 1), std::tuple(2, 1, "aaaaabbbbbccccc", 1),
        std::tuple(2, 2, "aaaabbbbccccdddd", 2), std::tuple(4, 2, "aaaaaabbbbbbcccccc", 1),
        std::tuple(4, 1, "aaaaaabbbbbbcccccc", 0)}) {
    const std::string_view names = racks;
    const View whole = view_of(k, m, std::vector<uint64_t>(names.size(), 1024), names);
    View view = without(whole, names.size());
    for (uint32_t member = names.size() - 1; names[member - 2] == names.back(); --member) {
      view = without(view, member);
      SCOPED_TRACE(std::string(names) + " up to " + std::to_string(member - 1));
      EXPECT_GE(quota_of(view), quota_of(whole) / 2);
      const int possible = next_segment_can_lose(view, [&](uint32_t id) { return view.is_up(id); });
      const Filled filled(view);
      EXPECT_GE(filled.can_lose, std::min(can_lose, possible));
    }
  }
}

TEST(Room, ManyLogsLeaveRoomAfterMLosses) {
  for (const View& view : {view_of(3, 2, std::vector<uint64_t>(5, 384), "", 8),
                           view_of(6, 3, std::vector<uint64_t>(11, 512), "", 16)}) {
    View rest = view;
    for (uint32_t member = 1; member <= view.geometry().m; ++member) rest = without(rest, member);
    EXPECT_GT(quota_of(rest), 0U);
    EXPECT_NO_THROW(Filled{rest});
  }
}

TEST(Capacity, IsTheSameForAnyOrderOfServersAndAnyHomes) {
  for_many_groups(300, [](const View& view, std::mt19937& random) {
    View other = view;
    std::ranges::shuffle(other.spec.servers, random);
    for (Member& member : other.members) member.joined_at_ms = random();
    other.spec.tuning.homes = 1 + (random() % view.members.size());
    other.spec.servers.front().slow = true;
    other.index_slots = 8 * view.slots();
    for (const uint64_t keys : {0, 1'000'000}) EXPECT_EQ(capacity_of(other, keys), capacity_of(view, keys));
  });
}

TEST(Capacity, StillFitsWithoutAnyOneServer) {
  for_many_groups(300, [](const View& view, std::mt19937&) {
    for (const Member& member : view.members)
      EXPECT_EQ(quota_of(without(view, member.id)), capacity_of(view)) << member.address;
  });
}

TEST(Capacity, NeverRisesWithTheKeys) {
  for_many_groups(300, [](const View& view, std::mt19937&) {
    for (uint64_t keys = 50'000; keys < 500'000'000; keys += keys / 2)
      EXPECT_LE(capacity_of(view, keys + (keys / 2)), capacity_of(view, keys)) << keys;
  });
}

TEST(Capacity, IsReachedWithAHomeForEachServer) {
  for_many_groups(1000, [](View view, std::mt19937& random) {
    for (Member& member : view.members) member.joined_at_ms = random();
    EXPECT_EQ(Room(view).with_homes(copy_size_for(view, 0), view.members.size()).columns, capacity_of(view));
  });
}

TEST(Capacity, CanBeFilledWithTheKeepersOwnPlacement) {
  for_many_groups(200, [](const View& view, std::mt19937&) {
    if (capacity_of(view) > 0 && capacity_of(view) < 2000) EXPECT_NO_THROW(Filled{view});
  });
}

}  // namespace
}  // namespace tessera
