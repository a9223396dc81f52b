#include "remote/attendance.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

using Belief = Attendance::Belief;

// All times are in milliseconds from the start of the test.
struct Reader {
  static constexpr int64_t kStart = 1'800'000'000'000;

  Belief read(int64_t now, int64_t stamp, int64_t answered_after = 1) {
    const Time sent = Time{} + (now * 1ms);
    return attendance.judge(
        {.sent = sent,
         .own_ms = kStart + now + own_error,
         .server_ms = kStart + now + server_lead + server_error,
         .regular = stamp_at(kStart + stamp + keeper_error, 0, server_lead - keeper_error)},
        sent + (answered_after * 1ms));
  }

  int64_t own_error = 0;
  int64_t keeper_error = 0;
  int64_t server_lead = 0;   // It had this when it was stamped,
  int64_t server_error = 0;  // and this has come since.
  Attendance attendance;
};

TEST(Attendance, BelievesANewStampAtOnce) { EXPECT_EQ(Reader().read(1000, 0), Belief::kAsOfThis); }

TEST(Attendance, WaitsForTheNextStamp) {
  Reader reader;
  EXPECT_EQ(reader.read(5000, 0), Belief::kNone);
  EXPECT_EQ(reader.read(5500, 0), Belief::kNone);
  EXPECT_EQ(reader.read(5600, 5550), Belief::kAsOfThis);
}

TEST(Attendance, IsNotFooledByAServersClockThatWentBackToo) {
  EXPECT_EQ(Reader{.server_error = -5000}.read(5000, 0), Belief::kNone);
}

TEST(Attendance, IsNotFooledByItsOwnSlowClock) {
  EXPECT_EQ(Reader{.own_error = -5000}.read(5000, 0), Belief::kNone);
}

TEST(Attendance, NeverFindsAnOldStampNewForTheKeepersWrongClock) {
  for (int64_t error = -6000; error <= 6000; error += 100) {
    for (int64_t now = 2000; now <= 8000; now += 100) {
      for (const int64_t undone : {int64_t{0}, now})
        ASSERT_EQ((Reader{.keeper_error = error, .server_error = -undone}.read(now, 0)), Belief::kNone);
    }
  }
}

TEST(Attendance, NeverStopsWaitingForAKeeper) {
  Reader reader;
  for (int64_t now = 5000; now < 60'000; now += 500) EXPECT_EQ(reader.read(now, 0), Belief::kNone);
}

TEST(Attendance, GoesOnWatchingUntilItLooksAwayOrItsConnectionChanges) {
  for (const bool looks_away : {false, true}) {
    Reader reader;
    EXPECT_EQ(reader.read(1000, 0), Belief::kAsOfThis);
    for (int64_t now = 2000; now <= 60'000; now += 1000) EXPECT_EQ(reader.read(now, 0), Belief::kWatched);
    if (!looks_away) reader.attendance.lose_sight();
    EXPECT_EQ(reader.read(looks_away ? 62'000 : 60'100, 0), Belief::kNone);
    EXPECT_EQ(reader.read(62'100, 0), Belief::kNone);
  }
}

TEST(Attendance, TakesTheStampOfALaterSnapshotForNoKeepersVisit) {
  Reader reader;
  EXPECT_EQ(reader.read(9000, 1000), Belief::kNone);
  reader.attendance.lose_sight();
  EXPECT_EQ(reader.read(9100, 5000), Belief::kNone);
}

TEST(Attendance, DoesNotCountTheTimeForWhichItWasIdleAsAWait) {
  Reader reader;
  EXPECT_EQ(reader.read(100, 0), Belief::kAsOfThis);
  EXPECT_EQ(reader.read(10'000, 0), Belief::kNone);
}

TEST(Attendance, NoticesAQuickRestoreBetweenTwoReadings) {
  Reader reader;
  EXPECT_EQ(reader.read(10'000, 9900), Belief::kAsOfThis);
  EXPECT_EQ(reader.read(10'100, 0), Belief::kNone);
}

TEST(Attendance, BelievesAStampThatRoseLongAgoOnlyForEarlierRequests) {
  Reader reader;
  EXPECT_EQ(reader.read(100, 0), Belief::kAsOfThis);
  EXPECT_EQ(reader.read(20'000, 10'000), Belief::kAsOfTheLast);
  EXPECT_EQ(reader.read(20'010, 10'000), Belief::kNone);
}

TEST(Attendance, ServesASlowReaderWhileBothClocksAreWrong) {
  Reader reader{.own_error = 3'600'000, .server_error = 60'000};
  EXPECT_EQ(reader.read(100, 0, 3000), Belief::kNone);
  EXPECT_EQ(reader.read(3100, 3000, 3000), Belief::kAsOfTheLast);
}

TEST(Attendance, LearnsOfOneWrongClockFromTwoReadingsFarApart) {
  for (Reader reader : {Reader{.own_error = 2000}, Reader{.keeper_error = 9000},
                        Reader{.server_lead = -60'000}, Reader{.server_lead = -Reader::kStart}}) {
    EXPECT_EQ(reader.read(400, 0), Belief::kNone);
    EXPECT_EQ(reader.read(3400, 3000), Belief::kAsOfThis);
    EXPECT_EQ(reader.read(9000, 9000), Belief::kAsOfThis);
    EXPECT_NE(reader.read(21'500, 20'000), Belief::kAsOfThis);
  }
}

TEST(Attendance, GetsOverAServersClockThatStepsBackBetweenStamps) {
  Reader reader{.server_error = -60'000};
  EXPECT_EQ(reader.read(400, 0), Belief::kNone);
  reader.server_lead = std::exchange(reader.server_error, 0);
  // It takes two stamps from after the step to tell that from a restore.
  EXPECT_EQ(reader.read(3400, 3000), Belief::kAsOfTheLast);
  EXPECT_EQ(reader.read(9000, 9000), Belief::kAsOfThis);
  EXPECT_NE(reader.read(21'500, 20'000), Belief::kAsOfThis);
}

TEST(Attendance, TakesNoRestoreOfAServersClockForAnErrorOfItsOwn) {
  Reader reader;
  EXPECT_EQ(reader.read(100, 0), Belief::kAsOfThis);
  reader.server_error = -10'000;
  EXPECT_NE(reader.read(20'100, 10'000), Belief::kAsOfThis);
  EXPECT_EQ(reader.read(20'110, 10'000), Belief::kNone);
}

TEST(Attendance, LearnsOfAWrongClock) {
  Reader reader{.own_error = 3'600'000};
  EXPECT_EQ(reader.read(490, 0), Belief::kNone);
  EXPECT_EQ(reader.read(510, 500), Belief::kAsOfThis);
  EXPECT_EQ(reader.read(60'400, 60'000), Belief::kAsOfThis);
  EXPECT_NE(reader.read(90'000, 88'000), Belief::kAsOfThis);
}

}  // namespace
}  // namespace tessera
