#include "gateway/arrivals.h"

#include <gtest/gtest.h>

namespace tessera::gateway {
namespace {

Time at(Duration time) { return Time() + time; }

TEST(Arrivals, LaterBytesDoNotMakeAWaitingCommandYoung) {
  Arrivals arrivals;
  arrivals.note_empty(at(0s));
  arrivals.note_read(100);
  size_t waiting = 100;
  for (Duration time = 20s; time <= 20min; time += 20s) {
    arrivals.note_empty(at(time));
    arrivals.note_read(6);
    EXPECT_EQ(arrivals.are_recent(waiting += 6, at(time)), time <= 1min);
    EXPECT_TRUE(arrivals.are_recent(6, at(time)));
  }
}

TEST(Arrivals, WhatIsReadAfterAFreezeIsOldUntilTheSocketHasBeenEmpty) {
  Arrivals arrivals;
  arrivals.note_empty(at(0s));
  arrivals.note_read(100);
  arrivals.note_empty(at(15min));
  EXPECT_FALSE(arrivals.are_recent(1, at(15min)));
  arrivals.note_read(100);
  EXPECT_TRUE(arrivals.are_recent(100, at(15min)));
  EXPECT_FALSE(arrivals.are_recent(101, at(15min)));
}

TEST(Arrivals, AConnectionThatIsNeverIdleStaysRecent) {
  Arrivals arrivals;
  for (Duration time = 0s; time < 10min; time += 1s) {
    arrivals.note_empty(at(time));
    arrivals.note_read(1);
    EXPECT_TRUE(arrivals.are_recent(std::min<size_t>((time / 1s) + 1, 50), at(time)));
  }
}

}  // namespace
}  // namespace tessera::gateway
