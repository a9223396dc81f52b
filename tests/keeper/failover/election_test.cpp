#include "keeper/failover/election.h"

#include <gtest/gtest.h>

#include <bit>

#include "keeper/failover/election_fixture.h"

namespace tessera {
namespace {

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
      ASSERT_FALSE(suffices(view, left, {.doubted = true, .etcd_runs = kFirstRun}) && suffices(view, lost))
          << lost;
      ASSERT_FALSE(suffices(view, left, {.etcd_runs = {2}}) && suffices(view, lost)) << lost;
      ASSERT_FALSE(suffices(stranded, left) && suffices(view, lost)) << lost;
    }
  }
}

TEST(Election, ANewRunOfEtcdGetsItsVoteFromAnOldOneOrFromMostServers) {
  const View before = view_of(2, 2, "....");
  const ClusterHealth restarted{.etcd_runs = {2}};
  ASSERT_FALSE(has_due_voters(before, restarted));
  View joint = before;
  pass_on_votes(before, true, restarted, joint);
  EXPECT_FALSE(suffices(joint, 0b0011, restarted));
  EXPECT_TRUE(suffices(joint, 0b0111, restarted));
  EXPECT_TRUE(suffices(joint, 0b0011, {.etcd_runs = {1, 2}}));
  View after = joint;
  pass_on_votes(joint, true, restarted, after);
  EXPECT_TRUE(has_due_voters(after, restarted));
  EXPECT_TRUE(suffices(after, 0b1100, restarted));
}

TEST(Election, EtcdsVoteTakesMostOfTheRunsThatAreNamed) {
  View view = view_of(2, 2, "....");
  view.etcd_runs = {1, 2, 3};
  EXPECT_TRUE(suffices(view, 0b1100, {.etcd_runs = {1, 3}}));
  EXPECT_FALSE(suffices(view, 0b1100, {.etcd_runs = {3, 4}}))
      << "the run that was cut off follows a restored one";
  EXPECT_TRUE(has_due_voters(view, {.etcd_runs = {1, 3}}));
  EXPECT_FALSE(has_due_voters(view, {.etcd_runs = {1, 3}, .etcd_members = 2})) << "a member was removed";
  View next = view;
  const ClusterHealth one_restarted{.etcd_runs = {1, 3, 4}};
  pass_on_votes(view, true, one_restarted, next);
  EXPECT_EQ(next.etcd_runs, one_restarted.etcd_runs);
  EXPECT_TRUE(suffices(next, 0b1100, one_restarted));
}

TEST(Election, TheHalfOfASmallGroupThatHasGoneOnNeedsEtcdsVoteNoMore) {
  for (View view : {view_of(2, 2, "...."), view_of(1, 1, "aabb"), view_of(2, 2, "abcd")}) {
    view.members[2].up = view.members[3].up = false;
    view.voters = elect_voters(view);
    EXPECT_TRUE(suffices(view, 0b0011, {.etcd_runs = {2}}));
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

TEST(Election, AServerThatAnotherKeeperReachesCountsAmongTheRacksThatAreLeft) {
  for (const View& whole : {view_of(1, 1, "abbcc"), view_of(2, 1, "aaabc"), view_of(1, 1, "abb"),
                            view_of(2, 2, "abbcd"), view_of(2, 2, "...."), view_of(3, 2, "aabbcdde")}) {
    for (uint32_t lost = 0; lost <= everyone(whole); ++lost) {
      if (std::cmp_greater(racks_among(whole, lost), whole.geometry().m)) continue;
      // The keeper has noticed only some of the losses so far, and a firewall refuses it at one more server.
      for (uint32_t noticed = 0; noticed <= lost; ++noticed) {
        for (const Member& refusing : whole.members) {
          const uint32_t missed = 1U << (refusing.id - 1);
          if ((noticed & ~lost) != 0 || (missed & lost) != 0) continue;
          View view = whole;
          for (Member& member : view.members) member.up = ((noticed | missed) >> (member.id - 1) & 1) == 0;
          view.voters = elect_voters(view, {refusing.address});
          ASSERT_TRUE(suffices(view, everyone(view) & ~lost)) << lost << " " << noticed << " " << missed;
        }
      }
    }
  }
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
