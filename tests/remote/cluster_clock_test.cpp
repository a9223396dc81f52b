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
  void hear(ClusterClock& clock, uint64_t machine) {
    clock.connect(machine, machine);
    clock.note(machine, now(), machine == kThisMachine ? wall_ms() : true_ms());
  }
  int64_t true_ms() const { return kTrueMs + (stalled_ / 1ms); }

  Duration stalled_{0};
};

TEST_P(WrongMachine, HasOneVoteForItsClientAndItsServer) {
  ClusterClock clock(*this);
  hear(clock, kThisMachine);
  hear(clock, 1);
  EXPECT_LE(clock.unix_ms(now()), kTrueMs) << "a key would expire early";
  EXPECT_GE(clock.latest_unix_ms(now()), kTrueMs) << "a lifetime would be short";
  hear(clock, 2);
  EXPECT_EQ(clock.unix_ms(now()), kTrueMs - 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), kTrueMs + 1);
}

TEST_P(WrongMachine, WinsNoTieAfterItHasBeenOutvoted) {
  ClusterClock clock(*this);
  for (const uint64_t machine : {kThisMachine, uint64_t{1}, uint64_t{2}}) hear(clock, machine);
  clock.disconnect(2);
  hear(clock, 1);
  EXPECT_EQ(clock.unix_ms(now()), kTrueMs - 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), kTrueMs + 1);
}

TEST_P(WrongMachine, HasOneVoteForAllItsServers) {
  ClusterClock clock(*this);
  clock.expect({ClusterClock::Group{1, 2, 10, 11, 12}});
  for (const uint64_t server : {10, 11, 12}) {
    clock.connect(server, kThisMachine);
    clock.note(server, now(), wall_ms());
  }
  hear(clock, 1);
  EXPECT_TRUE(clock.awaits_readings());
  EXPECT_LE(clock.unix_ms(now()), kTrueMs) << "a key would expire early";
  EXPECT_GE(clock.latest_unix_ms(now()), kTrueMs) << "a lifetime would be short";
  hear(clock, 2);
  EXPECT_FALSE(clock.awaits_readings());
  EXPECT_EQ(clock.unix_ms(now()), kTrueMs - 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), kTrueMs + 1);
}

TEST_P(WrongMachine, DecidesNothingByAnsweringFirstAfterAStall) {
  ClusterClock clock(*this);
  clock.expect({ClusterClock::Group{1, 2, 3, 10, 11}});
  for (const uint64_t machine : {1, 2, 3}) hear(clock, machine);
  for (const uint64_t server : {10, 11}) clock.connect(server, kThisMachine);
  stalled_ = 4s;
  for (const uint64_t server : {10, 11}) clock.note(server, now(), wall_ms());
  EXPECT_LE(clock.unix_ms(now()), true_ms()) << "a key would expire early";
  EXPECT_GE(clock.latest_unix_ms(now()), true_ms()) << "a lifetime would be short";
  hear(clock, 1);
  EXPECT_EQ(clock.unix_ms(now()), true_ms() - 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), true_ms() + 1);
}

TEST_P(WrongMachine, FollowsMostOfOneGroupWhenAllClocksHaveBeenSet) {
  ClusterClock clock(*this);
  clock.expect({{1, 2, 3}, {4, 5, 6}});
  for (const uint64_t machine : {1, 2, 3, 4, 5, 6}) hear(clock, machine);
  stalled_ = 4s;
  for (const uint64_t machine : {1, 2}) clock.note(machine, now(), wall_ms());
  EXPECT_LE(std::abs(clock.unix_ms(now()) - wall_ms()), 1);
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
    clock.connect(machine, machine);
    const int64_t shown = wall_ms();
    const Time asked = now() - 100ms;
    elapsed_ += 100ms;
    pause_ = 50ms;
    clock.note(machine, asked, shown);
    pause_ = 0ms;
  }
  EXPECT_LE(std::abs(clock.unix_ms(now()) - wall_ms()), 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), wall_ms());
}

INSTANTIATE_TEST_SUITE_P(, BusyMachine, testing::Values(0, 1));
INSTANTIATE_TEST_SUITE_P(, WrongMachine, testing::Values(kErrorMs, -kErrorMs));

}  // namespace
}  // namespace tessera
