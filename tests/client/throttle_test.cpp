#include "client/policy/throttle.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

class TickingClient : public testing::Test {
 protected:
  // Runs a batch for which two homes are so late. Returns how long after its start the next may start.
  Duration run_batch(Duration one, Duration other) {
    const Time start = now_ = std::max(now_ + 50ms, throttle_.not_before());
    throttle_.note_batch(start, 100, random_);
    now_ += std::max(one, other);
    throttle_.note_look(now_, std::array{one, other});
    for (int ended = 0; ended < 100; ++ended) throttle_.note_ended();
    throttle_.note_idle(now_);
    return throttle_.is_slowing() ? throttle_.not_before() - start : 0ns;
  }

  Throttle throttle_;
  Random random_{1};
  Time now_{1h};
};

TEST_F(TickingClient, HoldsNothingForQueuesThatComeAndGo) {
  for (int batch = 0; batch < 20; ++batch) {
    EXPECT_EQ(run_batch(80ms, 0ms), 0ns);
    EXPECT_EQ(run_batch(0ms, 80ms), 0ns);
  }
}

TEST_F(TickingClient, HoldsBatchesApartWhileOneHomesQueueStands) {
  for (int batch = 0; batch < 3; ++batch) run_batch(0ms, 80ms);
  for (int batch = 0; batch < 20; ++batch) EXPECT_GE(run_batch(0ms, 80ms), 200ms);
}

// Where bytes are the limit, a batch queues for as much longer as it is larger.
TEST_F(TickingClient, ClosesAGapThatCausesItsOwnQueue) {
  Duration gap{0};
  for (int batch = 0; batch < 10; ++batch) gap = run_batch(200ms, 200ms);
  ASSERT_GE(gap, 250ms);
  for (int batch = 0; batch < 8; ++batch) gap = run_batch(5ms + (gap / 8), 5ms);
  EXPECT_EQ(gap, 0ns);
}

TEST_F(TickingClient, HoldsOnlySmallMessagesForAShortQueue) {
  for (int batch = 0; batch < 20; ++batch) EXPECT_EQ(run_batch(20ms, 20ms), 0ns);
  throttle_.note_message_size(500);
  run_batch(20ms, 20ms);
  for (int batch = 0; batch < 20; ++batch) EXPECT_GE(run_batch(20ms, 20ms), 40ms);
}

TEST_F(TickingClient, HoldsNothingForAFewLateHomesOfMany) {
  const auto is_slowed_by = [&](int late_shards) {
    std::vector<Duration> owed(80);
    std::fill_n(owed.begin(), late_shards, 80ms);
    for (int batch = 0; batch < 5; ++batch) {
      throttle_.note_look(now_ += 100ms, owed);
      throttle_.note_idle(now_);
    }
    return throttle_.is_slowing();
  };
  EXPECT_FALSE(is_slowed_by(6));
  EXPECT_TRUE(is_slowed_by(20));
}

TEST_F(TickingClient, RestsAtOnceAfterALongWaitForAProcessorAndSoonRecovers) {
  throttle_.note_queue(now_, 5ms);
  EXPECT_FALSE(throttle_.is_slowing());
  throttle_.note_queue(now_, 1min);
  EXPECT_EQ(throttle_.not_before() - now_, 1s);
  for (int batch = 0; batch < 6; ++batch) run_batch(0ms, 0ms);
  EXPECT_FALSE(throttle_.is_slowing());
}

}  // namespace
}  // namespace tessera
