#include "verbs/cluster_clock.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr int64_t kTrueMs = 1'800'000'000'000;
constexpr int64_t kErrorMs = 600'000;
constexpr uint64_t kThisMachine = 7;

class WrongMachine : public Env, public testing::TestWithParam<int64_t> {
 public:
  Time now() override { return Time(stalled_); }
  int64_t wall_ms() override { return true_ms() + GetParam(); }
  uint64_t machine_id() override { return kThisMachine; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Stream> connect(const std::string& /*address*/, StreamEvents& /*events*/) override {
    return {};
  }

 protected:
  // The servers are named 0, 1 and so on. Each letter of `racks` is the rack of one.
  ClusterClock clock_of(int servers, const std::string& racks = "abcdefghi") {
    ClusterClock::Servers listed;
    for (int server = 0; server < servers; ++server) listed[std::to_string(server)] = racks.substr(server, 1);
    ClusterClock clock(*this);
    clock.set_servers(std::move(listed));
    return clock;
  }
  void hear(ClusterClock& clock, int server, uint64_t machine, int64_t shown_ms) {
    if (!clock.readings().contains(std::to_string(server)))
      clock.connect(std::to_string(server), server + 1, machine);
    clock.note(std::to_string(server), now(), shown_ms);
  }
  // Of a server on a machine of its own.
  void hear_right(ClusterClock& clock, int server) { hear(clock, server, 100 + server, true_ms()); }
  void hear_wrong(ClusterClock& clock, int server) { hear(clock, server, 100 + server, wall_ms()); }
  void hear_local(ClusterClock& clock, int server) { hear(clock, server, kThisMachine, wall_ms()); }
  bool knows_time(ClusterClock& clock) { return clock.agreed(now(), now()).has_value(); }
  bool knows_true_time(ClusterClock& clock) {
    const ClusterTime time = clock.agreed(now(), now()).value_or(ClusterTime{});
    return time.earliest_ms == true_ms() - 1 && time.latest_ms == true_ms() + 1;
  }
  int64_t true_ms() const { return kTrueMs + (stalled_ / 1ms); }

  Duration stalled_{0};
};

TEST_P(WrongMachine, HasOneVoteForItsClientAndItsServer) {
  ClusterClock clock = clock_of(3);
  hear_local(clock, 0);
  hear_right(clock, 1);
  EXPECT_FALSE(knows_time(clock));
  hear_right(clock, 2);
  EXPECT_TRUE(knows_true_time(clock));
}

TEST_P(WrongMachine, WinsNoTieAfterItHasBeenOutvoted) {
  ClusterClock clock = clock_of(3);
  hear_local(clock, 0);
  for (const int server : {1, 2}) hear_right(clock, server);
  EXPECT_TRUE(knows_true_time(clock));
  clock.disconnect("2");
  EXPECT_FALSE(knows_time(clock));
  hear_right(clock, 1);
  EXPECT_FALSE(knows_time(clock));
  EXPECT_EQ(clock.unix_ms(now()), kTrueMs - 1) << "the estimate stays with the last majority";
  EXPECT_EQ(clock.latest_unix_ms(now()), kTrueMs + 1);
}

TEST_P(WrongMachine, WaitsForTheLivingBeforeItLeavesOutTheDead) {
  ClusterClock clock = clock_of(7);
  clock.set_servers(clock.servers(), {"5", "6"});
  for (const int server : {0, 1, 2}) hear_wrong(clock, server);
  EXPECT_FALSE(knows_time(clock));
}

class SlightlyWrongMachine : public WrongMachine {};
INSTANTIATE_TEST_SUITE_P(, SlightlyWrongMachine, testing::Values(900, -900));

// The clocks are close enough to count as agreeing, and only one of those that answer is right.
TEST_P(SlightlyWrongMachine, OutvotesNoSurvivorByASmallError) {
  for (const int servers : {3, 4, 5, 6}) {
    const int living = (servers + 1) / 2;
    ClusterClock clock = clock_of(servers);
    std::set<std::string> dead;
    for (int server = living; server < servers; ++server) dead.insert(std::to_string(server));
    clock.set_servers(clock.servers(), dead);
    hear_right(clock, 0);
    for (int server = 1; server < living; ++server) hear_wrong(clock, server);
    const ClusterTime time = clock.agreed(now(), now()).value_or(ClusterTime{});
    EXPECT_LE(time.earliest_ms, true_ms()) << servers << " servers";
    EXPECT_GE(time.latest_ms, true_ms()) << servers << " servers";
  }
}

TEST_P(WrongMachine, HasOneVoteForAllItsServers) {
  ClusterClock clock = clock_of(5);
  hear_right(clock, 0);
  for (const int server : {2, 3, 4}) hear_local(clock, server);
  EXPECT_FALSE(knows_time(clock));
  hear_right(clock, 1);
  EXPECT_TRUE(knows_true_time(clock));
}

TEST_P(WrongMachine, DecidesNothingAloneByHavingMostServers) {
  ClusterClock clock = clock_of(6, "aaaabc");
  for (const int server : {0, 1, 2, 3}) hear_local(clock, server);
  EXPECT_FALSE(knows_time(clock));
  for (const int server : {4, 5}) hear_right(clock, server);
  EXPECT_TRUE(knows_true_time(clock));
}

TEST_P(WrongMachine, NeedsNoSmallRackBesideMostMachines) {
  ClusterClock clock = clock_of(6, "aaaabc");
  for (const int server : {0, 1, 2, 3}) hear_right(clock, server);
  EXPECT_TRUE(knows_true_time(clock));
}

TEST_P(WrongMachine, NeedsOnlyMostRacksOfAClusterOnOneMachine) {
  ClusterClock clock = clock_of(6, "aabbcc");
  for (const int server : {0, 1, 2, 3}) hear(clock, server, 1, true_ms());
  EXPECT_TRUE(knows_true_time(clock));
}

TEST_P(WrongMachine, DecidesNothingByAnsweringFirstAfterAStall) {
  ClusterClock clock = clock_of(5);
  for (const int server : {0, 1, 2}) hear_right(clock, server);
  EXPECT_TRUE(knows_true_time(clock));
  stalled_ = 4s;
  for (const int server : {3, 4}) hear_local(clock, server);
  EXPECT_FALSE(knows_time(clock));
  EXPECT_TRUE(clock.agreed(now() - 4s, now())) << "a request from before the stall goes on";
  EXPECT_FALSE(knows_time(clock));
  for (const int server : {0, 1, 2}) hear_right(clock, server);
  EXPECT_TRUE(knows_true_time(clock));
}

TEST_P(WrongMachine, LearnsNoTimeFromAMinorityThatSharesItsOwn) {
  ClusterClock clock = clock_of(9);
  for (const int server : {0, 1, 2, 3}) hear_wrong(clock, server);
  hear_wrong(clock, 9);
  EXPECT_FALSE(knows_time(clock)) << "a server that is not listed has no say";
  for (const int server : {4, 5, 6, 7}) hear_right(clock, server);
  EXPECT_FALSE(knows_time(clock));
  EXPECT_FALSE(clock.has_ever_agreed());
  hear_right(clock, 8);
  EXPECT_TRUE(knows_true_time(clock));
}

TEST_P(WrongMachine, CountsAServerOnceThoughADeadOnesAddressLeadsToIt) {
  ClusterClock clock = clock_of(5);
  for (const int server : {0, 1}) hear_wrong(clock, server);
  clock.connect("2", clock.readings().at("0").incarnation, clock.readings().at("0").machine);
  clock.note("2", now(), wall_ms());
  EXPECT_FALSE(knows_time(clock));
}

TEST_P(WrongMachine, FollowsAMajorityWhenAllClocksHaveBeenSet) {
  ClusterClock clock = clock_of(6);
  for (int server = 0; server < 6; ++server) hear_right(clock, server);
  stalled_ = 4s;
  for (const int server : {0, 1}) hear_wrong(clock, server);
  EXPECT_FALSE(knows_time(clock));
  hear_wrong(clock, 2);
  EXPECT_LE(std::abs(clock.agreed(now(), now()).value_or(ClusterTime{}).earliest_ms - wall_ms()), 1)
      << "half of the servers and this machine are most";
}

TEST_P(WrongMachine, NeedsMostServersOfAClusterOnOneMachine) {
  ClusterClock clock = clock_of(6);
  for (const int server : {0, 1, 2}) hear(clock, server, 1, true_ms());
  EXPECT_FALSE(knows_time(clock));
  hear(clock, 3, 1, true_ms());
  EXPECT_TRUE(knows_true_time(clock));
}

// Its thread loses the processor for 50 ms, just before or just after it next reads the wall clock.
class BusyMachine : public WrongMachine {
 public:
  Time now() override { return Time(elapsed_); }
  int64_t wall_ms() override {
    const Duration pause = std::exchange(pause_, 0ms);
    elapsed_ += pause;
    return kTrueMs + ((elapsed_ - (GetParam() == 0 ? pause : 0ms)) / 1ms);
  }

 protected:
  Duration elapsed_ = 1s;
  Duration pause_{};
};

TEST_P(BusyMachine, TakesNoPauseForAnErrorOfItsClock) {
  ClusterClock clock(*this);
  for (const uint64_t machine : {1, 2, 3}) {
    clock.connect(std::to_string(machine), machine, machine);
    const int64_t shown = wall_ms();
    const Time asked = now() - 100ms;
    elapsed_ += 100ms;
    pause_ = 50ms;
    clock.note(std::to_string(machine), asked, shown);
    pause_ = 0ms;
  }
  EXPECT_LE(std::abs(clock.unix_ms(now()) - wall_ms()), 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), wall_ms());
}

INSTANTIATE_TEST_SUITE_P(, BusyMachine, testing::Values(0, 1));
INSTANTIATE_TEST_SUITE_P(, WrongMachine, testing::Values(kErrorMs, -kErrorMs));

}  // namespace
}  // namespace tessera
