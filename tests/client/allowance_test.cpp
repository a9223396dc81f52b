#include "client/policy/allowance.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// A shard that ends requests at a given rate, and a caller that offers some every 10 ms.
class OneShard : public testing::Test {
 protected:
  // Both rates are for 10 ms. Returns how many were refused.
  uint64_t run(Duration time, uint64_t offered, uint64_t served) {
    uint64_t refused = 0;
    for (const Time end = now_ + time; now_ < end;) {
      for (uint64_t i = 0; i < offered; ++i)
        ++(allowance_.admits(now_, holding_.held) ? holding_.held : refused);
      most_held_ = std::max(most_held_, holding_.held);
      allowance_.look(now_, holding_, terms_);
      const uint64_t ended = std::min(served, holding_.held);
      holding_ = {holding_.held - ended, holding_.ended + ended};
      allowance_.look(now_ += 10ms, holding_, terms_);
    }
    return refused;
  }

  uint64_t limit() const {
    uint64_t held = 0;
    while (held < kNoLimit && !allowance_.refuses(now_, held)) ++held;
    return held;
  }

  static constexpr uint64_t kNoLimit = 16384;
  Allowance allowance_;
  Allowance::Terms terms_{.wanted = 60ms, .spare = 100};
  Holding holding_;
  uint64_t most_held_ = 0;
  Time now_{1h};
};

TEST_F(OneShard, HoldsWhatItFinishesInTheWantedTimeAndStaysBusy) {
  run(2s, 200, 100);
  const uint64_t ended = holding_.ended;
  most_held_ = 0;
  run(10s, 200, 100);
  EXPECT_EQ(holding_.ended - ended, 100'000U);
  EXPECT_LE(most_held_, 800U);
}

TEST_F(OneShard, StopsFiveTimesItsCapacityBeforeTwoSecondsOfWorkHaveGathered) {
  run(10s, 500, 100);
  EXPECT_LT(most_held_, 20'000U);
}

TEST_F(OneShard, RefusesNothingForAPauseOrItsBacklog) {
  EXPECT_EQ(run(1s, 70, 100) + run(200ms, 70, 0) + run(2s, 70, 100), 0U);
  EXPECT_EQ(run(3s, 70, 0) + run(2s, 70, 10'000), 0U);
}

TEST_F(OneShard, RefusesNothingForASlowStartAfterAFailover) {
  run(1s, 70, 100);
  run(300ms, 70, 0);
  allowance_.excuse();
  EXPECT_EQ(run(100ms, 70, 40) + run(3s, 70, 100), 0U);
}

TEST_F(OneShard, TakesSilenceForOverloadWhereOtherShardsShowIt) {
  run(1s, 70, 100);
  terms_.others_are_overloaded = true;
  EXPECT_EQ(run(500ms, 70, 0), 0U);
  EXPECT_GT(run(200ms, 70, 0), 0U);
}

TEST_F(OneShard, NeedsNoSecondLapBehindAQueueThatStands) {
  terms_.has_queue = true;
  EXPECT_GT(run(100ms, 70, 0), 0U);
}

TEST_F(OneShard, RefusesNothingForRequestsThatAreStuckWhileRepliesArePrompt) {
  terms_.replies_are_late = false;
  EXPECT_EQ(run(5s, 100, 80), 0U);
}

TEST_F(OneShard, DoublesItsLimitOnceInAQuickMomentAndLosesItWithinASecond) {
  run(3s, 200, 10);
  const uint64_t before = limit();
  run(50ms, 1, 10'000);
  EXPECT_LE(limit(), 2 * before);
  run(1s, 1, 10'000);
  EXPECT_EQ(limit(), kNoLimit);
}

TEST_F(OneShard, ShrinksItsSpareWhereThatAloneIsSecondsOfWork) {
  run(20s, 20, 1);
  EXPECT_LT(limit(), 75U);
  EXPECT_GE(limit(), 25U);
}

TEST_F(OneShard, LosesItsLimitOnceThePressureHasEnded) {
  run(3s, 200, 10);
  ASSERT_LT(limit(), 200U);
  now_ += 5s;
  EXPECT_EQ(limit(), kNoLimit);
}

TEST_F(OneShard, KeepsABacklogFromGrowingAfterAStallAndThenForgetsIt) {
  run(100ms, 70, 100);
  run(10ms, 400, 0);
  allowance_.freeze(now_ += 1s, terms_.spare);
  EXPECT_EQ(limit(), 400U);
  run(10ms, 0, 400);
  EXPECT_EQ(limit(), 400U) << "one stall is no reason to narrow it";
  run(10ms, 10, 400);
  EXPECT_FALSE(allowance_.is_wary());
}

}  // namespace
}  // namespace tessera
