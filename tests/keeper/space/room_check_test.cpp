#include "admin/room_check.h"

#include "groups.h"

namespace tessera {
namespace {

// The status of a cluster whose shards are that full, in percent.
ClusterStatus status_of(const View& view, uint64_t percent) {
  ClusterStatus status{.geometry = view.geometry(), .spec = view.spec};
  for (const Member& member : view.members)
    status.servers.push_back({.address = member.address,
                              .rack = member.rack,
                              .reachable = member.up,
                              .region_bytes = member.region_bytes});
  const uint64_t stored_bytes = storable_bytes(view.geometry(), quota_of(view)) * percent / 100;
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

TEST(RoomCheck, AnEditThatSendsShardsToAnotherGroupWeighsItWithItsServersBack) {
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

TEST(RoomCheck, ADrainCountsWhatWaitsInTheLog) {
  const View view = view_of(4, 1, std::vector<uint64_t>(8, 512));
  Spec drained = view.spec;
  drained.servers[6].draining = drained.servers[7].draining = true;
  ClusterStatus status = status_of(view, 45);
  EXPECT_FALSE(find_lack_of_room(status, drained));
  status.shards[2].report.log_bytes = status.shards[2].stored_bytes;
  EXPECT_TRUE(find_lack_of_room(status, drained));
}

TEST(RoomCheck, ADeadServerThatHasBeenReplacedCountsForNothing) {
  const View view = view_of(4, 1, std::vector<uint64_t>(7, 256), "abcdefg");
  View replaced = without(view_of(4, 1, std::vector<uint64_t>(8, 256), "abcdefgg"), 7);
  replaced.spec.geometry = view.geometry();
  replaced.spec.servers[6].memory_bytes = 0;
  EXPECT_EQ(capacity_of(replaced), capacity_of(view));
  for (uint64_t percent = 0; percent < 100; ++percent) {
    const auto refuses_a_drain = [&](const View& each) {
      Spec drained = each.spec;
      drained.servers[0].draining = true;
      return find_lack_of_room(status_of(each, percent), drained).has_value();
    };
    EXPECT_EQ(refuses_a_drain(replaced), refuses_a_drain(view)) << percent;
  }
}

TEST(RoomCheck, FewerHomesMustHoldTheData) {
  const View view = view_of(4, 1, std::vector<uint64_t>(6, 512));
  EXPECT_FALSE(find_too_few_homes(status_of(view, 50), view.spec));
  EXPECT_TRUE(find_too_few_homes(status_of(view, 90), view.spec));
  Spec spread = view.spec;
  spread.tuning.homes = 4;
  EXPECT_FALSE(find_too_few_homes(status_of(view, 110), spread));
}

}  // namespace
}  // namespace tessera
