// One server at a time fails, or any number of clients and keepers.
#include "faults/story.h"

namespace tessera::faults {
namespace {

class OneServer : public testing::TestWithParam<Role> {};

INSTANTIATE_TEST_SUITE_P(Any, OneServer, testing::Values(Role::kHome, Role::kStandby, Role::kBlockHolder),
                         [](const auto& test) { return name_of(test.param); });

TEST_P(OneServer, DiesWhileRecordsAreInTheLog) {
  Story story;
  story.store_in_logs();
  story.start_load();

  story.cluster.kill(server_in(story.testbed.roles(), GetParam()));
  story.fold_logs_that_fill();
  story.work();
  story.expect_stored_keys_intact();

  story.resume_folding();
  story.cluster.wait_until_whole();
  story.expect_promises_kept();
}

TEST_P(OneServer, DiesWhileRecordsAreInStripes) {
  Story story({.more_flags = {"--rebuild-mib-per-s=1"}}, 30'000);
  story.store_in_stripes();
  story.start_load();

  story.cluster.kill(server_in(story.testbed.roles(), GetParam()));
  story.work();
  story.expect_stored_keys_intact();  // From parity, while the rebuild crawls.

  story.tessera({"tune", "--rebuild-mib-per-s=0"});
  story.cluster.wait_until_whole();
  story.expect_promises_kept();
}

TEST_P(OneServer, FreezesIsReplacedAndWakes) {
  Story story;
  story.store_in_stripes();
  story.start_load();

  const std::string sleeper = server_in(story.testbed.roles(), GetParam());
  story.cluster.stop(sleeper);
  story.testbed.wait_until_dropped(sleeper);
  story.cluster.wait_until_whole();
  story.work();
  story.cluster.cont(sleeper);
  story.testbed.wait_until_healed();
  story.work();
  story.expect_promises_kept();
}

TEST(Crash, SecondServerDiesOnceTheClusterIsWhole) {
  Story story;
  story.store_in_stripes();
  story.start_load();

  const std::string first = story.testbed.roles().home;
  story.cluster.kill(first);
  story.testbed.wait_until_dropped(first);
  story.cluster.wait_until_whole();
  story.cluster.kill(story.testbed.roles().home);
  story.load.advance(4000);
  story.expect_promises_kept();
}

TEST(Crash, EveryServerInTurnComesBackEmpty) {
  Story story;
  story.store_in_stripes();
  story.start_load();

  for (const std::string& server : story.testbed.servers()) {
    story.cluster.restart(server);
    story.work();
    story.testbed.wait_until_healed();
  }
  story.expect_promises_kept();
}

TEST(Crash, ClientsAndKeepersDieInMidWrite) {
  Story story;
  story.store_in_stripes();
  story.start_load();

  for (const Role role : {Role::kStandby, Role::kHome}) {
    // Each client stops part of the way through what it is sending to one copy of the log.
    const Roles roles = story.testbed.roles();
    const std::vector<pid_t> clients = story.load.clients();
    const uint64_t held = story.network.bytes_held();
    for (const pid_t client : clients) {
      story.network.add({{server_in(roles, role)}, {client}, Way::kRequests, Obstacle::kCut, 20'001});
    }
    ASSERT_TRUE(rig::eventually([&] { return story.network.bytes_held() > held; }));
    for (const pid_t client : clients) story.load.kill(client);
    story.cluster.kill(roles.keeper);

    story.load.start(4, kClientRate);
    story.work();
    story.network.heal();  // The rest of their bytes arrives only now.
    story.cluster.start(roles.keeper);
    story.testbed.wait_until_healed();
  }
  story.load.stop();
  story.testbed.wait_until_folded();  // The chunks that they left open have been taken back.
  story.cluster.kill(story.testbed.roles().home);
  story.expect_promises_kept();
}

class HalfWrittenStripe : public testing::TestWithParam<Role> {};

INSTANTIATE_TEST_SUITE_P(KeeperDiesWith, HalfWrittenStripe, testing::Values(Role::kHome, Role::kBlockHolder),
                         [](const auto& test) { return name_of(test.param); });

TEST_P(HalfWrittenStripe, MixesNoOldAndNewBytes) {
  Story story({.more_flags = {"--silence-ms=3000"}});
  story.store_in_stripes();
  story.store_in_logs();  // New values of the same keys and size.
  story.start_load();

  // Only stripes are this large among what keepers send to a holder of blocks.
  const Roles roles = story.testbed.roles();
  story.network.add({{roles.block_holders.at(1)},
                     {story.cluster.pid(roles.keeper)},
                     Way::kRequests,
                     Obstacle::kCut,
                     700'001});
  story.resume_folding();
  ASSERT_TRUE(rig::eventually([&] { return story.network.bytes_held() > 0; }));
  story.kill_together({roles.keeper, server_in(roles, GetParam())});

  story.work();
  story.expect_stored_keys_intact();
  story.cluster.wait_until_whole();
  story.load.stop();
  story.store_in_stripes();
  story.load.start(4, kClientRate);
  story.network.heal();  // The dead keeper's other half arrives once other values have its memory.
  story.work();
  story.cluster.kill(roles.block_holders.at(2));  // So that the parity is read.
  story.expect_promises_kept();
}

// benchmarks/stale-checkpoint times this at ten times the size.
TEST(StaleCheckpoint, EveryMissingUpdateIsReapplied) {
  Story story({.memory = "1GiB", .more_flags = {"--shards=4", "--log-size=128MiB"}}, 150'000);
  story.store_in_stripes();
  story.store_in_logs();
  story.start_load();

  story.cluster.kill(story.testbed.roles().home);
  story.fold_logs_that_fill();
  story.work();
  story.expect_promises_kept();
}

}  // namespace
}  // namespace tessera::faults
