// A fault that the simulator only seems to inject would make every other test here pass for nothing.
#include <gtest/gtest.h>

#include "sim/cluster.h"
#include "verbs/link.h"

namespace tessera::sim {
namespace {

constexpr size_t kRegionBytes = 4096;

class SimulatedWorld : public testing::Test {
 protected:
  static Task<bool> ping(Link& link) {
    Round round;
    round.ping(link);
    co_return co_await round;
  }

  static Task<std::string> read_all(Link& link) {
    std::string bytes(kRegionBytes, '\0');
    Round round;
    round.read(link, RegionOffset{0}, bytes);
    co_await round;
    co_return bytes;
  }

  void fill(char letter) {
    link.write(RegionOffset{0}, std::string(kRegionBytes, letter));
    link.flush();
    cluster.operator_thread.wake();
  }

  Cluster cluster{1, {.region_bytes = kRegionBytes, .turn_bytes = 64}};
  Machine& machine = cluster.operator_thread.machine();
  ServerProcess& server = cluster.add_server({});
  SendScheduler sender{cluster.operator_thread, kSecret, 1s};
  Link link{sender, server.role.address, 0};
};

TEST_F(SimulatedWorld, TearsALongReadThatMeetsALongWrite) {
  Link reader(sender, server.role.address, 0);
  int torn = 0;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    fill(letter);
    const std::string bytes = cluster.run(read_all(reader));
    torn += bytes.find_first_not_of(bytes.front()) != std::string::npos ? 1 : 0;
    ASSERT_TRUE(cluster.run(ping(link)));
  }
  EXPECT_GT(torn, 0);
}

TEST_F(SimulatedWorld, DeliversBytesLongAfterTheirSenderGaveUp) {
  ASSERT_TRUE(cluster.run(ping(link)));
  cluster.network.block(machine, server.machine);
  fill('x');
  cluster.world.run_for(1min);
  EXPECT_EQ(link.fault(), Link::Fault::kSilent);
  EXPECT_EQ(server.region().front(), '\0');

  cluster.network.unblock(machine, server.machine);
  cluster.world.run_for(1s);
  EXPECT_EQ(server.region().front(), 'x');
}

TEST_F(SimulatedWorld, AppliesVerbsWhoseRepliesAreBlocked) {
  ASSERT_TRUE(cluster.run(ping(link)));
  cluster.network.block(server.machine, machine);
  fill('x');
  EXPECT_FALSE(cluster.run(ping(link)));
  EXPECT_EQ(server.region().back(), 'x');
}

TEST_F(SimulatedWorld, RefusesForAKilledServerAndIsSilentForAMachineWithoutPower) {
  ASSERT_TRUE(cluster.run(ping(link)));
  const uint64_t first_incarnation = server.incarnation();
  server.kill();
  Link refused(sender, server.role.address, 0);
  EXPECT_FALSE(cluster.run(ping(refused)));
  EXPECT_EQ(refused.fault(), Link::Fault::kRefused);
  EXPECT_EQ(link.fault(), Link::Fault::kBroken);

  server.lose_power();
  Link ignored(sender, server.role.address, 0);
  EXPECT_FALSE(cluster.run(ping(ignored)));
  EXPECT_EQ(ignored.fault(), Link::Fault::kSilent);

  server.start();
  Link stale(sender, server.role.address, first_incarnation);
  EXPECT_FALSE(cluster.run(ping(stale)));
  EXPECT_EQ(stale.fault(), Link::Fault::kRestarted);
}

TEST_F(SimulatedWorld, RunsTimersByTheMachinesOwnClock) {
  machine.set_clock_rate(0.5);
  bool rang = false;
  Timer timer(cluster.operator_thread, [&] { rang = true; });
  timer.after(1s);
  ASSERT_TRUE(cluster.world.run_until([&] { return rang; }, 10s));
  EXPECT_NEAR(seconds(cluster.world.now()), 2, 0.001);
}

TEST_F(SimulatedWorld, HasAnEtcdThatAppliesACommitAndLosesTheReply) {
  cluster.etcd.trouble.lost_reply_odds = 1;
  EXPECT_FALSE(cluster.run(cluster.coordinator->commit("key", "value", "")));
  EXPECT_EQ(cluster.etcd.disk().items.at("key").value, "value");
}

}  // namespace
}  // namespace tessera::sim
