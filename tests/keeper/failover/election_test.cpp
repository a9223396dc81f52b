#include "keeper/failover/election.h"

#include <gtest/gtest.h>

#include <bit>

namespace tessera {
namespace {

// One server for each letter, which names its rack. A dot stands for no rack. Member 1 is the home.
View view_of(uint32_t k, uint32_t m, std::string_view racks) {
  View view;
  view.spec.geometry = {.k = k, .m = m, .shards = 1};
  view.spec.shard_groups = {0};
  for (const char rack : racks) {
    const std::string address = "s" + std::to_string(++view.last_member);
    view.spec.servers.push_back({.address = address, .rack = rack == '.' ? "" : std::string(1, rack)});
    view.members.push_back(
        {.id = view.last_member, .address = address, .up = true, .rack = view.spec.servers.back().rack});
  }
  view.copies = {{.member = 1}, {.member = 2}};
  view.voters = elect_voters(view);
  return view;
}

// Bit i of `present` stands for member i + 1.
bool suffices(const View& view, uint32_t present, const ClusterHealth& health = {}) {
  return is_quorum(view, health, [&](const Member& member) {
    return (present >> (member.id - 1) & 1) != 0 ? Presence::kPresent : Presence::kMissing;
  });
}

uint32_t everyone(const View& view) { return (1U << view.members.size()) - 1; }

int racks_among(const View& view, uint32_t servers) {
  std::set<std::string> racks;
  for (const Member& member : view.members) {
    if ((servers >> (member.id - 1) & 1) != 0) racks.insert(member.failure_domain());
  }
  return static_cast<int>(racks.size());
}

TEST(Election, NoTwoSidesOfAPartitionBothHaveAQuorum) {
  for (const View& view :
       {view_of(2, 1, "..."), view_of(4, 1, "......"), view_of(4, 2, "......."), view_of(2, 1, "aaaabc"),
        view_of(4, 1, "aaabbb"), view_of(3, 2, "aaabbcdef"), view_of(2, 2, "....."), view_of(1, 1, "aabbc"),
        view_of(2, 2, "aaabb"), view_of(2, 3, "aabcdefg")}) {
    for (uint32_t side = 0; side <= everyone(view); ++side)
      ASSERT_FALSE(suffices(view, side) && suffices(view, everyone(view) & ~side)) << side;
  }
}

TEST(Election, ASmallGroupOutlastsItsLossesUnlessEtcdIsDoubtedOrTheShardIsStranded) {
  for (const View& view : {view_of(2, 2, "...."), view_of(1, 2, "...."), view_of(1, 1, "aabb"),
                           view_of(3, 3, "......"), view_of(2, 3, "....."), view_of(2, 3, "aabcdef")}) {
    View stranded = view;
    stranded.stranded = true;
    for (uint32_t lost = 0; lost <= everyone(view); ++lost) {
      const uint32_t left = everyone(view) & ~lost;
      if (std::cmp_less_equal(racks_among(view, lost), view.geometry().m))
        ASSERT_TRUE(suffices(view, left)) << lost;
      ASSERT_FALSE(suffices(view, left, {.doubted = true}) && suffices(view, lost)) << lost;
      ASSERT_FALSE(suffices(stranded, left) && suffices(view, lost)) << lost;
    }
  }
}

TEST(Election, EveryLossThatIsPromisedLeavesAQuorum) {
  for (const View& view :
       {view_of(1, 1, "..."), view_of(2, 2, "....."), view_of(1, 1, "aabbc"), view_of(2, 1, "aaaaaaabc"),
        view_of(4, 1, "aaabbb"), view_of(3, 2, "aaaabbbcde")}) {
    const auto m = static_cast<int>(view.geometry().m);
    const bool by_rack =
        std::cmp_greater_equal(racks_among(view, everyone(view)),
                               std::max(view.geometry().columns(), view.geometry().least_votes()));
    for (uint32_t lost = 0; lost <= everyone(view); ++lost) {
      if ((by_rack ? racks_among(view, lost) : std::popcount(lost)) > m) continue;
      ASSERT_TRUE(suffices(view, everyone(view) & ~lost)) << lost;
    }
  }
}

TEST(Election, CountsTheLossesThatLeaveAQuorum) {
  const auto all = [](uint32_t /*member*/) { return true; };
  EXPECT_EQ(quorum_can_lose(view_of(2, 2, "....."), all), 2);
  EXPECT_EQ(quorum_can_lose(view_of(2, 2, "....."), [](uint32_t member) { return member != 5; }), 1);
  EXPECT_EQ(quorum_can_lose(view_of(2, 2, "....."), [](uint32_t member) { return member <= 2; }), -1);
  EXPECT_EQ(quorum_can_lose(view_of(1, 1, "aabb"), all), 1);
  EXPECT_EQ(quorum_can_lose(view_of(2, 2, "...."), all), 2);
  EXPECT_EQ(quorum_can_lose(view_of(1, 1, "aaaabc"), all), 1);
}

TEST(Election, NoRackBecomesAMajorityWhenAnotherIsLost) {
  for (View view : {view_of(3, 2, "bcdeaaaa"), view_of(2, 2, "bcdaaaa")}) {
    view.members[2].up = false;
    view.voters = elect_voters(view);
    EXPECT_EQ(quorum_can_lose(view, [&](uint32_t member) { return view.is_up(member); }), 1);
  }
}

TEST(Election, TheDeadLoseTheirVotesInAGroupThatIsDrained) {
  View view = view_of(2, 1, "........");
  for (size_t server = 0; server < 8; ++server) {
    view.spec.servers[server].group = server < 5 ? 0 : 1;
    view.spec.servers[server].draining = server < 5;
  }
  view.spec.shard_groups = {1};
  view.members[3].up = view.members[4].up = false;
  view.voters = elect_voters(view);
  EXPECT_TRUE(suffices(view, 0b00000011));
  for (size_t server = 0; server < 5; ++server) view.members[server].up = false;
  view.voters = elect_voters(view);
  EXPECT_TRUE(suffices(view, 0b01100000));
}

TEST(Election, AServerThatIsLongDeadTakesNoVoteFromOneThatHasJustGoneDown) {
  View view = view_of(2, 1, "....");
  for (const size_t server : {1, 3}) {
    view.members[server].up = false;
    view.voters = elect_voters(view);
  }
  EXPECT_TRUE(suffices(view, 0b1001));
}

TEST(Election, ARackThatReturnsMakesAQuorumAfterTwoOthersAreLost) {
  View view = view_of(2, 2, "aabcde");
  view.members[2].up = false;
  view.voters = elect_voters(view);
  EXPECT_TRUE(suffices(view, 0b110100));
}

TEST(Election, AChangeOfVotersNeedsTheOldOnesToo) {
  View view = view_of(2, 1, ".......");
  for (Member& member : view.members) member.up = member.id <= 3;
  view.former_voters = std::exchange(view.voters, elect_voters(view));
  ASSERT_EQ(view.voters.size(), 3);
  EXPECT_FALSE(suffices(view, 0b0000111));
  EXPECT_TRUE(suffices(view, 0b0001111));
  EXPECT_FALSE(suffices(view, 0b1111001));
}

TEST(Election, AGroupThatTheShardHasYetToEnterHasNoVote) {
  View view = view_of(2, 1, "......");
  for (size_t server = 3; server < 6; ++server) view.spec.servers[server].group = 1;
  view.spec.shard_groups = {1};
  view.voters = elect_voters(view);
  EXPECT_TRUE(suffices(view, 0b000011));
}

TEST(Election, RefusalsCountOnlyOnceALossIsAccepted) {
  const View view = view_of(2, 1, "...");
  ClusterHealth health{.refusing = {"s1", "s2"}};
  EXPECT_FALSE(suffices(view, 0b100, health));
  health.spec.losses = {{.shard = ShardId{1}, .number = 1, .last_member = 3}};
  EXPECT_FALSE(suffices(view, 0b100, health)) << "the loss is another shard's";
  health.spec.losses = {{.number = 1, .last_member = 3, .present = {2, 3}}};
  EXPECT_FALSE(suffices(view, 0b100, health)) << "one of the two was not listed";
  health.spec.losses = {{.number = 1, .last_member = 3, .present = {3}}};
  EXPECT_TRUE(suffices(view, 0b100, health));
  health.refusing = {"s1"};
  EXPECT_FALSE(suffices(view, 0b100, health));
}

}  // namespace
}  // namespace tessera
