#include "client/policy/window.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// A client that has just stalled, and whose caller always has more to submit than is accepted.
class PressedClient : public testing::Test {
 protected:
  PressedClient() {
    limiter_.note_new_read();
    limiter_.note_batch(40);
    limiter_.note_overdue(now_ += 1s, 1s);
  }

  size_t window() const {
    size_t in_flight = 0;
    while (in_flight < kNoLimit && !limiter_.refuses(now_, in_flight)) ++in_flight;
    return in_flight;
  }

  void run_batch(Duration time, bool has_gets) {
    const size_t in_flight = window();
    EXPECT_EQ(limiter_.admits(now_, in_flight), !limiter_.refuses(now_, in_flight));
    limiter_.note_batch(in_flight);
    if (has_gets) {
      limiter_.note_new_read();
      limiter_.note_answered_read(now_);
    }
    limiter_.check(now_ += time, in_flight, 0);
  }

  static constexpr size_t kNoLimit = 16384;
  RequestWindow limiter_;
  Time now_{1h};
};

TEST_F(PressedClient, KeepsItsLimitWhileNoGetEnds) {
  for (int batch = 0; batch < 70; ++batch) run_batch(100ms, false);
  EXPECT_EQ(window(), 256U);
}

TEST_F(PressedClient, SoonLosesItsLimitIfItGoesOnWithWritesAlone) {
  limiter_.note_answered_read(now_ - 1s);
  for (int batch = 0; batch < 20; ++batch) run_batch(100ms, false);
  EXPECT_EQ(window(), kNoLimit);
}

TEST(RequestWindow, SetsNoLimitForAStallWithOnlyWrites) {
  RequestWindow limiter;
  const Time now(1h);
  limiter.note_batch(40);
  limiter.note_overdue(now + 1s, 1s);
  EXPECT_FALSE(limiter.refuses(now + 1s, 10'000));
}

TEST(RequestWindow, StopsABacklogAtTheFirstSlowGet) {
  RequestWindow limiter;
  const Time start(1h);
  limiter.note_new_read();
  limiter.note_batch(3000);
  limiter.note_answered_read(start);
  limiter.check(start + 600ms, 3000, 0);
  EXPECT_TRUE(limiter.admits(start + 600ms, 2999));
  EXPECT_FALSE(limiter.admits(start + 600ms, 3000));
}

TEST(RequestWindow, CountsTheTimeForWhichAQuickGetWasHeld) {
  RequestWindow limiter;
  const Time start(1h);
  limiter.note_new_read();
  limiter.note_batch(3000);
  limiter.note_answered_read(start);
  limiter.check(start + 150ms, 3000, 0, 400ms);
  EXPECT_FALSE(limiter.admits(start + 150ms, 3000));
}

TEST_F(PressedClient, TellsTheStallThatSetItsLimitFromALaterOne) {
  EXPECT_FALSE(limiter_.has_had_limit_since(now_ - 1s, now_));
  EXPECT_TRUE(limiter_.has_had_limit_since(now_ + 1ms, now_ + 1s));
}

TEST_F(PressedClient, DoublesItsLimitOnceInAQuickMoment) {
  for (int batch = 0; batch < 20; ++batch) run_batch(1ms, true);
  EXPECT_EQ(window(), 512U);
  for (int batch = 0; batch < 1500; ++batch) run_batch(1ms, true);
  EXPECT_EQ(window(), kNoLimit);
}

TEST_F(PressedClient, TakesNoSlowGetForAQuickOneBecauseAViewHasChanged) {
  limiter_.note_batch(256);
  limiter_.note_answered_read(now_);
  limiter_.check(now_ += 3s, 256, 1);
  EXPECT_EQ(window(), 256U);
}

// It has stalled with a large batch in flight.
class StalledClient : public PressedClient {
 protected:
  StalledClient() {
    now_ += 1min;
    limiter_.note_batch(2000);
    limiter_.note_overdue(now_ += 1s, 1s);
  }
};

TEST_F(StalledClient, NarrowsItsLimitAtItsNextStall) {
  limiter_.note_overdue(now_ += 1ms, 1001ms);
  EXPECT_EQ(window(), 2000U) << "that was the same stall";
  limiter_.note_overdue(now_ += 1s, 1s);
  EXPECT_EQ(window(), 500U);
}

TEST_F(StalledClient, KeepsItsLimitIfAGetWasQuickBetweenTwoStalls) {
  run_batch(1ms, true);
  const size_t before = window();
  limiter_.note_overdue(now_ += 1s, 1s);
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
