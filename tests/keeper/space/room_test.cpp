#include "keeper/space/room.h"

#include <gtest/gtest.h>

#include <climits>

#include "admin/room_check.h"
#include "format/layout.h"
#include "keeper/space/failover_room.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// One group whose servers have these sizes in MiB, and a letter each for their racks.
View view_of(uint32_t k, uint32_t m, const std::vector<uint64_t>& mib, std::string_view racks = "") {
  View view;
  view.spec.geometry = plan_geometry(k, m, mib.size(), 1, std::ranges::max(mib) * kMiB);
  for (size_t i = 0; i < mib.size(); ++i) {
    const std::string address = "s" + std::to_string(i);
    view.spec.servers.push_back({.address = address,
                                 .rack = std::string(racks.substr(std::min(i, racks.size()), 1)),
                                 .memory_bytes = mib[i] * kMiB});
    view.members.push_back({.id = ++view.last_member,
                            .address = address,
                            .joined_at_ms = i,
                            .up = true,
                            .region_bytes = mib[i] * kMiB,
                            .rack = view.spec.servers.back().rack});
  }
  assign_shards(view.spec);
  return view;
}

Room room_of(const View& view) {
  Tenants tenants = tenants_of(view, {});
  tenants.copy_extents = copy_extents_for(view, 0);
  return {view.geometry(), group_of(view), tenants};
}

View without(View view, uint32_t member) {
  view.members.at(member - 1).up = false;
  return view;
}

// Gives every shard its copies and fills it to its quota, with the functions that keepers use.
struct Filled {
  explicit Filled(const View& view) : views(view.geometry().shards, view) {
    const Geometry& geometry = view.geometry();
    const Room room = room_of(view);
    std::map<uint32_t, uint64_t> for_blocks;
    const IsAlive up = [&](uint32_t member) { return view.is_up(member); };
    for (const Member& member : view.members) {
      free[member.address] = extents_in(geometry, member.region_bytes);
      const auto kept = room.kept(room.quota()).find(member.id);
      const uint64_t for_copies = kept == room.kept(room.quota()).end() ? 0 : kept->second;
      for_blocks[member.id] = free[member.address] - std::min(free[member.address], for_copies);
    }
    for (ShardId shard{}; shard < geometry.shards; ++shard) {
      views[shard].shard = shard;
      const std::vector<uint32_t> ranked = rank_sites(view, shard, homes_for(view));
      for (uint32_t copy = 0; copy <= geometry.m; ++copy) {
        views[shard].copies.push_back({.member = ranked.at(copy)});
        take(view, ranked[copy], CopyLayout(geometry, 1).extents());
      }
    }
    for (uint64_t columns = 0, turn = 0; columns < room.quota() * geometry.k * geometry.shards; ++turn) {
      const View& of_shard = views[turn % views.size()];
      const auto segment = place_segment(of_shard, widest_k(of_shard, for_blocks), for_blocks);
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
  ASSERT_GT(room_of(view_).quota(), 0U);
  const Filled filled(view_);
  EXPECT_EQ(filled.can_lose, GetParam().m);
  const FailoverRoom room(view_.spec, filled.views, filled.free);
  for (const Member& member : view_.members)
    EXPECT_TRUE(room.suffices_without(member.address)) << member.address;
  for (const View& view : filled.views) EXPECT_EQ(room.can_lose(view.shard), GetParam().m);
}

TEST_P(EveryShape, KeepsItsQuotaThroughAnyLoss) {
  for (const Member& member : view_.members)
    EXPECT_GE(room_of(without(view_, member.id)).quota(), room_of(view_).quota()) << member.address;
}

INSTANTIATE_TEST_SUITE_P(
    Room, EveryShape,
    testing::Values(Shape{"Smallest", 2, 1, {1024, 1024, 1024}},
                    Shape{"NoSpareServer", 4, 1, std::vector<uint64_t>(5, 512)},
                    Shape{"Default", 4, 1, std::vector<uint64_t>(6, 256)},
                    Shape{"ManySmallServers", 4, 1, std::vector<uint64_t>(16, 256)},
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
  const uint64_t alone = room_of(view_of(4, 1, std::vector<uint64_t>(5, 32768))).quota();
  // The first index is sized by the number of servers, which must not differ here.
  View view = view_of(4, 1, {1024, 32768, 32768, 32768, 32768, 32768});
  view.spec.geometry = view_of(4, 1, std::vector<uint64_t>(5, 32768)).geometry();
  EXPECT_GE(room_of(view).quota(), alone);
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

// The status of a cluster whose shards are that full, in percent.
ClusterStatus status_of(const View& view, uint64_t percent) {
  ClusterStatus status{.geometry = view.geometry(), .spec = view.spec};
  for (const Member& member : view.members)
    status.servers.push_back({.address = member.address,
                              .rack = member.rack,
                              .reachable = member.up,
                              .joined_at_ms = member.joined_at_ms,
                              .region_bytes = member.region_bytes});
  const uint64_t stored_bytes = storable_bytes(view.geometry(), room_of(view).quota()) * percent / 100;
  for (ShardId shard{}; shard < view.geometry().shards; ++shard)
    status.shards.push_back({.shard = shard, .stored_bytes = stored_bytes});
  return status;
}

TEST(RoomCheck, ADrainNeedsRoomAndServers) {
  const View view = view_of(4, 1, std::vector<uint64_t>(8, 512));
  Spec drained = view.spec;
  drained.servers[6].draining = drained.servers[7].draining = true;
  EXPECT_FALSE(find_lack_of_room(status_of(view, 40), drained));
  EXPECT_TRUE(find_lack_of_room(status_of(view, 89), drained));
  EXPECT_FALSE(find_lack_of_room(status_of(view, 110), view.spec));

  ClusterStatus two_dead = status_of(view, 1);
  two_dead.servers[0].reachable = two_dead.servers[1].reachable = false;
  EXPECT_TRUE(find_weakness(two_dead, drained));
}

TEST(RoomCheck, ALoneServerInARackThatEverySegmentWouldNeedIsRefused) {
  const View view = view_of(4, 1, std::vector<uint64_t>(12, 1024), "aaabbbcccddd");
  Spec grown = view.spec;
  grown.servers.push_back({.address = "new", .rack = "e", .memory_bytes = kGiB});
  EXPECT_TRUE(find_weakness(status_of(view, 60), grown));
  EXPECT_FALSE(find_weakness(status_of(view, 20), grown));
  grown.servers.back().rack = "a";
  EXPECT_FALSE(find_weakness(status_of(view, 120), grown));
}

TEST(RoomCheck, ADeadServerStaysListedIfTheRestCouldNotKeepRoomForALoss) {
  const View view = without(view_of(4, 1, std::vector<uint64_t>(6, 1024)), 6);
  Spec removed = view.spec;
  removed.servers.pop_back();
  EXPECT_TRUE(find_lack_of_room(status_of(view, 90), removed));
  EXPECT_FALSE(find_lack_of_room(status_of(view, 50), removed));
}

TEST(RoomCheck, GoesByTheOrderInWhichServersJoined) {
  // The other seven have less room once the first has restarted.
  for (const uint64_t joined_at_ms : {0, 100}) {
    View view = view_of(3, 1, std::vector<uint64_t>(8, 192), "abcdeabf");
    view.members[0].joined_at_ms = joined_at_ms;
    ClusterStatus status = status_of(view, 0);
    view.spec.servers[7].draining = true;
    const uint64_t room = storable_bytes(view.geometry(), room_of(view).quota());
    for (const uint64_t stored_bytes : {room - 1, room}) {
      for (ShardStatus& shard : status.shards) shard.stored_bytes = stored_bytes;
      EXPECT_EQ(find_lack_of_room(status, view.spec).has_value(), stored_bytes == room) << joined_at_ms;
    }
  }
}

TEST(Room, ADrainThatSendsAShardAwayKeepsTheQuota) {
  View view = view_of(2, 1, std::vector<uint64_t>(8, 512));
  view.spec.geometry.shards = 3;
  for (size_t server = 4; server < 8; ++server) view.spec.servers[server].group = 1;
  view.spec.shard_groups = {0, 0, 1};
  const uint64_t before = room_of(view).quota();
  view.spec.servers[3].draining = true;
  view.spec.shard_groups = {0, 1, 1};
  Tenants tenants = tenants_of(view, {ShardId{1}});
  tenants.copy_extents = copy_extents_for(view, 0);
  const uint64_t during = Room(view.geometry(), group_of(view), tenants).quota();
  const uint64_t after = room_of(view).quota();
  EXPECT_GE(during, std::min(before, after));
  EXPECT_LE(during, after);
}

TEST(Room, AnEditThatSendsShardsToAnotherGroupWeighsItWithItsServersBack) {
  // The second group is drained, and one of its servers is down.
  const auto objection = [](std::string_view racks, uint64_t stored_mib) {
    Spec changed = view_of(2, 1, {1024, 1024, 1024, 1024, 1024, 1024}, racks).spec;
    for (size_t server = 3; server < 6; ++server) changed.servers[server].group = 1;
    ClusterStatus status{.spec = changed};
    for (ServerSpec& server : status.spec.servers) {
      server.draining = server.group == 1;
      status.servers.push_back({.address = server.address,
                                .rack = server.rack,
                                .reachable = server.address != "s5",
                                .region_bytes = server.memory_bytes});
    }
    for (ShardId shard{}; shard < changed.geometry.shards; ++shard) status.shards.push_back({.shard = shard});
    for (ShardStatus& shard : status.shards) shard.stored_bytes = stored_mib * kMiB;
    for (size_t server = 0; server < 3 && stored_mib > 0; ++server) status.servers[server].region_bytes *= 8;
    return find_lasting_weakness(status, changed).value_or("");
  };
  EXPECT_EQ(objection("abcabc", 0), "");
  EXPECT_NE(objection("abcabb", 0).find("racks"), std::string::npos);
  EXPECT_NE(objection("abcabc", 1000).find("would have room"), std::string::npos);
}

TEST(Room, SmallServersKeepSomeRoomThroughMLosses) {
  const View view = view_of(2, 2, std::vector<uint64_t>(5, 256));
  for (uint32_t first = 1; first <= 5; ++first) {
    for (uint32_t second = first + 1; second <= 5; ++second) {
      const View rest = without(without(view, first), second);
      EXPECT_GT(room_of(rest).quota(), 0U) << first << " and " << second;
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
    EXPECT_GE(room_of(view).quota(), room_of(whole).quota()) << slow;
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
      EXPECT_GE(room_of(view).quota(), room_of(whole).quota() / 2);
      const int possible = next_segment_can_lose(view, [&](uint32_t id) { return view.is_up(id); });
      const Filled filled(view);
      EXPECT_GE(filled.can_lose, std::min(can_lose, possible));
      // What narrow segments add to the quota is not taken from the room for a failover.
      const Room room = room_of(view);
      if (room.quota() > room.quota_for_moves()) EXPECT_EQ(room.kept(room.quota()), room.kept(0));
    }
  }
}

TEST(RoomCheck, ADrainNeedsRoomForSegmentsAsWideAsTheyAre) {
  for (const View& view : {view_of(2, 1, {4096, 4096, 4096, 4096, 1024, 4096}, "aabbcc"),
                           view_of(4, 1, {4096, 4096, 4096, 4096, 1024, 4096})}) {
    Spec drained = view.spec;
    drained.servers[5].draining = true;
    EXPECT_TRUE(find_weakness(status_of(view, 60), drained));
    EXPECT_FALSE(find_weakness(status_of(view, 10), drained));
  }
}

TEST(RoomCheck, ADrainBesideDeadServersNeedsRoomInItsRack) {
  const View view = without(without(view_of(2, 1, std::vector<uint64_t>(12, 1024), "aaaabbbbcccc"), 12), 11);
  Spec drained = view.spec;
  drained.servers[9].draining = true;
  EXPECT_TRUE(find_weakness(status_of(view, 70), drained));
  EXPECT_FALSE(find_weakness(status_of(view, 20), drained));
}

TEST(RoomCheck, GroupsGetShardsByTheirMemory) {
  const View view = view_of(4, 1, std::vector<uint64_t>(6, 3072));
  Spec grown = view.spec;
  for (int i = 0; i < 6; ++i)
    grown.servers.push_back({.address = "new" + std::to_string(i), .group = 1, .memory_bytes = kGiB});
  EXPECT_FALSE(find_lack_of_room(status_of(view, 80), grown));
  assign_shards(grown);
  EXPECT_EQ(std::ranges::count(grown.shard_groups, 1U), view.geometry().shards / 4);
}

TEST(RoomCheck, ADrainKeepsDataSafeFromARackWhoseLossWouldStopTheGroup) {
  const View view = view_of(2, 2, std::vector<uint64_t>(6, 1024), "aaaabb");
  for (const size_t server : {0, 5}) {
    Spec drained = view.spec;
    drained.servers[server].draining = true;
    EXPECT_EQ(find_weakness(status_of(view, 1), drained).has_value(), server == 5);
  }
}

TEST(RoomCheck, ADeadRackStaysListedWhileADrainCountsOnIt) {
  const auto objection = [](std::string_view racks, bool holds_data) {
    View view = without(view_of(2, 1, std::vector<uint64_t>(racks.size(), 1024), racks), racks.size());
    view.spec.servers[2].draining = true;
    ClusterStatus status = status_of(view, 1);
    status.servers[2].draining = true;
    status.servers[2].holds_data = holds_data;
    view.spec.servers.pop_back();
    return find_lasting_weakness(status, view.spec).value_or("");
  };
  EXPECT_NE(objection("aabcd", true).find("drain --undo s2"), std::string::npos);
  EXPECT_EQ(objection("aabcd", false), "");
  EXPECT_EQ(objection("aabcde", true), "");
  EXPECT_EQ(objection("aaabc", true), "");  // The rack is lost with or without the drain.
}

TEST(RoomCheck, ANewClusterNeedsRoom) {
  const View view = view_of(4, 1, std::vector<uint64_t>(6, 256));
  EXPECT_FALSE(find_lack_of_room(view.spec));
  EXPECT_TRUE(find_lack_of_room(view_of(4, 1, std::vector<uint64_t>(6, 64)).spec));
}

}  // namespace
}  // namespace tessera
