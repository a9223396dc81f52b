#include "client/policy/throttle.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// A client that has just stalled, and whose caller always has more to submit than is accepted.
class PressedClient : public testing::Test {
 protected:
  PressedClient() {
    throttle_.note_new_read();
    throttle_.note_batch(now_, 40, 40, random_);
    throttle_.note_overdue(now_ += 1s, 1s);
  }

  size_t window() const {
    size_t in_flight = 0;
    while (in_flight < kNoLimit && !throttle_.refuses(now_, in_flight)) ++in_flight;
    return in_flight;
  }

  void run_batch(Duration time, bool has_gets) {
    const size_t in_flight = window();
    throttle_.note_batch(now_, in_flight, in_flight, random_);
    if (has_gets) {
      throttle_.note_new_read();
      throttle_.note_answered_read(now_);
    }
    throttle_.check_backlog(now_ += time, in_flight, 0);
  }

  static constexpr size_t kNoLimit = 16384;
  Throttle throttle_;
  Random random_{1};
  Time now_{1h};
};

TEST_F(PressedClient, KeepsItsLimitWhileNoGetEnds) {
  for (int batch = 0; batch < 70; ++batch) run_batch(100ms, false);
  EXPECT_EQ(window(), 256U);
}

TEST_F(PressedClient, SoonLosesItsLimitIfItGoesOnWithWritesAlone) {
  throttle_.note_answered_read(now_ - 1s);
  for (int batch = 0; batch < 20; ++batch) run_batch(100ms, false);
  EXPECT_EQ(window(), kNoLimit);
}

TEST(Throttle, SetsNoLimitForAStallWithOnlyWrites) {
  Throttle throttle;
  Random random(1);
  const Time now(1h);
  throttle.note_batch(now, 40, 40, random);
  throttle.note_overdue(now + 1s, 1s);
  EXPECT_FALSE(throttle.refuses(now + 1s, 10'000));
}

TEST_F(PressedClient, DoublesItsLimitOnceInAQuickMoment) {
  for (int batch = 0; batch < 20; ++batch) run_batch(1ms, true);
  EXPECT_EQ(window(), 512U);
  for (int batch = 0; batch < 1500; ++batch) run_batch(1ms, true);
  EXPECT_EQ(window(), kNoLimit);
}

TEST_F(PressedClient, TakesNoSlowGetForAQuickOneBecauseAViewHasChanged) {
  throttle_.note_batch(now_, 256, 256, random_);
  throttle_.note_answered_read(now_);
  throttle_.check_backlog(now_ += 3s, 256, 1);
  EXPECT_EQ(window(), 256U);
}

// It has stalled with a large batch in flight.
class StalledClient : public PressedClient {
 protected:
  StalledClient() {
    throttle_.note_batch(now_ += 1min, 2000, 2000, random_);
    throttle_.note_overdue(now_ += 1s, 1s);
  }
};

TEST_F(StalledClient, NarrowsItsLimitAtItsNextStall) {
  throttle_.note_overdue(now_ += 1ms, 1001ms);
  EXPECT_EQ(window(), 2000U) << "that was the same stall";
  throttle_.note_overdue(now_ += 1s, 1s);
  EXPECT_EQ(window(), 500U);
}

TEST_F(StalledClient, KeepsItsLimitIfAGetWasQuickBetweenTwoStalls) {
  run_batch(1ms, true);
  const size_t before = window();
  throttle_.note_overdue(now_ += 1s, 1s);
  EXPECT_EQ(window(), before);
}

TEST_F(PressedClient, LosesItsLimitOnceThePressureHasEnded) {
  run_batch(100ms, false);
  ASSERT_EQ(window(), 256U);
  now_ += 6s;
  EXPECT_EQ(window(), kNoLimit);
}

}  // namespace
}  // namespace tessera
