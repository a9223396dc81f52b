// A second server fails before the cluster has recovered from the first.
#include <algorithm>
#include <functional>
#include <thread>

#include "faults/story.h"

namespace tessera::faults {
namespace {

using namespace std::chrono_literals;

Shape two_parities(const rig::Arguments& flags = {}) { return {.servers = 8, .m = 2, .more_flags = flags}; }

void wait_until_rebuilding(const Story& story, const std::string& gone) {
  story.testbed.wait_until_dropped(gone);
  story.cluster.wait_for([](const json& status) { return status.at("to_move_bytes") > 0; });
}

class TwoParities : public testing::TestWithParam<std::pair<Role, Role>> {};

INSTANTIATE_TEST_SUITE_P(
    Any, TwoParities,
    testing::Values(std::pair(Role::kHome, Role::kStandby), std::pair(Role::kHome, Role::kBlockHolder),
                    std::pair(Role::kStandby, Role::kStandby), std::pair(Role::kStandby, Role::kBlockHolder),
                    std::pair(Role::kBlockHolder, Role::kBlockHolder)),
    [](const auto& test) { return name_of(test.param.first) + name_of(test.param.second); });

TEST_P(TwoParities, TwoServersDieAtOnce) {
  Story story(two_parities());
  story.store_in_stripes();
  story.start_load();

  const auto [first, second] = GetParam();
  const Roles roles = story.testbed.roles();
  story.kill_together({server_in(roles, first), server_in(roles, second, first == second ? 1 : 0)});
  story.work();
  story.cluster.wait_until_whole();
  story.expect_promises_kept();
}

TEST(TwoParitiesInTurn, SuccessorDiesDuringRecovery) {
  Story story(two_parities());
  story.store_in_stripes();
  story.store_in_logs();
  story.start_load();

  // The keepers get part of the way through reading the log of a standby, which then dies too.
  const Roles roles = story.testbed.roles();
  story.network.add(
      {{roles.standbys.at(0)}, story.testbed.keeper_pids(), Way::kReplies, Obstacle::kCut, 2'000'000});
  story.cluster.kill(roles.home);
  ASSERT_TRUE(rig::eventually([&] { return story.network.bytes_held() > 0; }));
  story.cluster.kill(roles.standbys.at(0));
  story.network.heal();
  story.fold_logs_that_fill();

  story.work();
  story.resume_folding();
  story.cluster.wait_until_whole();
  story.expect_promises_kept();
}

TEST(TwoParitiesInTurn, NewHomeDiesDuringRebuild) {
  // With a home on every server, each holds blocks too.
  Story story(two_parities({"--shards=8", "--homes=8", "--rebuild-mib-per-s=1"}), 100'000);
  story.store_in_stripes();
  story.start_load();

  const std::string first = story.testbed.roles().home;
  story.cluster.kill(first);
  wait_until_rebuilding(story, first);
  story.cluster.kill(story.testbed.roles().home);
  story.work();
  story.expect_stored_keys_intact();

  story.tessera({"tune", "--rebuild-mib-per-s=0"});
  story.cluster.wait_until_whole();
  story.expect_promises_kept();
}

// Roles change when the sleeper is dropped, so the victim is picked after that.
void crash_while_paused_one_is_rebuilt(Story& story, const std::string& sleeper,
                                       const std::function<std::string()>& pick_victim) {
  story.cluster.stop(sleeper);
  wait_until_rebuilding(story, sleeper);
  story.cluster.kill(pick_victim());
  story.cluster.wait_for([](const json& status) { return status.at("can_lose") < 0; });
  std::this_thread::sleep_for(1s);  // For the keepers and clients to act on what looks like a loss.

  story.cluster.cont(sleeper);
  story.tessera({"tune", "--rebuild-mib-per-s=0"});
  story.cluster.wait_until_whole();
  story.work();
  story.expect_nothing_lost();
}

class OneParity : public testing::TestWithParam<Role> {};

INSTANTIATE_TEST_SUITE_P(ThenCrashOf, OneParity,
                         testing::Values(Role::kHome, Role::kStandby, Role::kBlockHolder),
                         [](const auto& test) { return name_of(test.param); });

TEST_P(OneParity, PausedHomeWakesAndNothingIsLost) {
  // With a home on every server, each holds blocks too.
  Story story({.more_flags = {"--shards=6", "--homes=6", "--rebuild-mib-per-s=1"}}, 100'000);
  story.store_in_stripes();
  story.start_load();

  const std::string sleeper = story.testbed.roles().home;
  crash_while_paused_one_is_rebuilt(story, sleeper, [&] {
    Roles roles = story.testbed.roles();
    roles.block_holders = story.testbed.servers();  // As far as the first shard goes.
    for (const std::string& server : {sleeper, roles.home, roles.standbys.at(0)})
      std::erase(roles.block_holders, server);
    return server_in(roles, GetParam());
  });
}

// The default layout, in which a server holds blocks or indexes but not both, and one is to spare.
TEST(OneParityAmongBlockHolders, PausedOneWakesAndNothingIsLost) {
  Story story({.servers = 7, .more_flags = {"--rebuild-mib-per-s=1"}}, 100'000);
  story.store_in_stripes();
  story.start_load();

  const std::vector<std::string> holders = story.testbed.roles().block_holders;
  crash_while_paused_one_is_rebuilt(story, holders.at(0), [&] { return holders.at(1); });
}

class OneParityInTurn : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Shards, OneParityInTurn, testing::Values(1, 4), testing::PrintToStringParamName());

TEST_P(OneParityInTurn, NewHomeDiesBeforeItsIndexIsCopiedAndThePausedOneWakes) {
  Story story({.more_flags = {"--shards=" + std::to_string(GetParam())}}, 100'000);
  story.store_in_stripes();
  story.start_load();

  // Whichever server becomes the standby, the copy of the index takes seconds to reach it.
  const Roles roles = story.testbed.roles();
  Obstacle obstacle{{roles.block_holders.begin(), roles.block_holders.end()},
                    story.testbed.keeper_pids(),
                    Way::kRequests,
                    100ms};
  story.network.add(obstacle);
  story.cluster.stop(roles.home);
  story.testbed.wait_until_dropped(roles.home);
  // From here the copy stands still, however long the clients take.
  obstacle.delay = Obstacle::kCut;
  story.network.add(obstacle);
  story.load.advance(100);  // Writes that the paused home knows nothing of.
  story.cluster.kill(roles.standbys.at(0));
  story.network.heal();
  story.cluster.wait_for([](const json& status) {
    return std::ranges::any_of(status.at("shards"),
                               [](const json& shard) { return shard.at("index_lost") == true; });
  });

  story.cluster.cont(roles.home);
  story.cluster.wait_until_whole();
  story.work();
  story.expect_nothing_lost();
}

}  // namespace
}  // namespace tessera::faults
