#include "gateway/arrivals.h"

#include <gtest/gtest.h>

namespace tessera::gateway {
namespace {

Time at(Duration time) { return Time() + time; }

TEST(Arrivals, LaterBytesDoNotMakeAWaitingCommandYoung) {
  Arrivals arrivals;
  arrivals.note_look(at(0s), 0);
  arrivals.note_read(100);
  size_t waiting = 100;
  for (Duration time = 20s; time <= 20min; time += 20s) {
    arrivals.note_look(at(time), 0);
    arrivals.note_read(6);
    EXPECT_EQ(arrivals.are_recent(waiting += 6, at(time)), time <= 1min);
    EXPECT_TRUE(arrivals.are_recent(6, at(time)));
  }
}

TEST(Arrivals, WhatIsReadAfterAFreezeIsOldUntilTheSocketHasBeenEmpty) {
  Arrivals arrivals;
  arrivals.note_look(at(0s), 0);
  arrivals.note_read(100);
  arrivals.note_look(at(15min), 0);
  EXPECT_FALSE(arrivals.are_recent(1, at(15min)));
  arrivals.note_read(100);
  EXPECT_TRUE(arrivals.are_recent(100, at(15min)));
  EXPECT_FALSE(arrivals.are_recent(101, at(15min)));
}

TEST(Arrivals, AConnectionThatIsNeverIdleStaysRecent) {
  Arrivals arrivals;
  for (Duration time = 0s; time < 10min; time += 1s) {
    arrivals.note_look(at(time), 0);
    arrivals.note_read(1);
    EXPECT_TRUE(arrivals.are_recent(std::min<size_t>((time / 1s) + 1, 50), at(time)));
  }
}

TEST(Arrivals, ASocketThatIsNeverEmptyDatesItsBytesOnlyWhileTheyFlow) {
  Arrivals arrivals;
  arrivals.note_look(at(0s), 0);
  Duration time = 0s;
  const auto go_on_for = [&](Duration span, size_t bytes_a_second) {
    for (const Duration end = time + span; time < end;) {
      arrivals.note_read(bytes_a_second);
      time += 1s;
      if (arrivals.wants_a_look(at(time))) arrivals.note_look(at(time), 500);
    }
  };
  for (int i = 0; i < 100; ++i) {
    go_on_for(3s, 100);
    EXPECT_TRUE(arrivals.are_recent(300, at(time))) << i;
  }
  go_on_for(15min, 0);
  go_on_for(10s, 1000);
  EXPECT_FALSE(arrivals.are_recent(1, at(time)));
  go_on_for(30s, 1000);
  EXPECT_TRUE(arrivals.are_recent(1, at(time)));
}

}  // namespace
}  // namespace tessera::gateway
