// Histories of transactions with planted violations, each beside the nearest history that is allowed.
#include "checker/serial.h"

#include <gmock/gmock.h>

namespace tessera::checker {
namespace {

using End = Transaction::End;

constexpr uint64_t kBrief = 9;

Access reads(uint32_t key, uint64_t value) {
  return {key, Access::Test::kEquals, value_id(value, value == kBrief)};
}
Access writes(uint32_t key, uint64_t value) {
  return {.key = key, .writes = value_id(value, value == kBrief)};
}
Transaction done(Time start, Time end, std::vector<Access> accesses, uint32_t id = 0) {
  return {start, end, End::kDone, id, std::move(accesses)};
}
Transaction ending(End outcome, Transaction transaction) {
  transaction.outcome = outcome;
  return transaction;
}

// Both keys start at 1.
bool allowed(std::vector<Transaction> history) {
  history.push_back(done(0, 0, {writes(0, 1), writes(1, 1)}));
  const std::optional<Violation> why = check_serial(std::move(history));
  EXPECT_FALSE(why && why->undecided);
  return !why;
}

const Transaction kTrade = done(10, 20, {writes(0, 2), writes(1, 2)});

TEST(Serial, ASnapshotOfHalfATrade) {
  EXPECT_TRUE(allowed({kTrade, done(11, 19, {reads(0, 2), reads(1, 2)})}));
  EXPECT_FALSE(allowed({kTrade, done(11, 19, {reads(0, 2), reads(1, 1)})}));
}

TEST(Serial, TwoGetsThatSeeATradeAndThenMissIt) {
  EXPECT_TRUE(allowed({kTrade, done(11, 14, {reads(0, 2)}), done(13, 15, {reads(1, 1)})}));
  EXPECT_FALSE(allowed({kTrade, done(11, 12, {reads(0, 2)}), done(13, 15, {reads(1, 1)})}));
}

TEST(Serial, AStaleSnapshot) {
  EXPECT_TRUE(allowed({kTrade, done(20, 22, {reads(0, 1), reads(1, 1)})}));
  EXPECT_FALSE(allowed({kTrade, done(21, 22, {reads(0, 1), reads(1, 1)})}));
}

TEST(Serial, WriteSkew) {
  const Transaction one = done(10, 20, {reads(0, 1), writes(1, 2)});
  EXPECT_TRUE(allowed({one, done(10, 20, {reads(1, 2), writes(0, 3)})}));
  EXPECT_FALSE(allowed({one, done(10, 20, {reads(1, 1), writes(0, 3)})}));
}

TEST(Serial, AnUnknownTradeIsAllOrNothing) {
  const Transaction unknown = ending(End::kUnknown, kTrade);
  EXPECT_TRUE(allowed({unknown, done(30, 31, {reads(0, 1)}), done(40, 41, {reads(1, 2)})}));
  EXPECT_FALSE(allowed({unknown, done(30, 31, {reads(0, 2)}), done(40, 41, {reads(1, 1)})}));
}

TEST(Serial, ManyUnknownWritesAreDecided) {
  const auto may_see = [](uint64_t last) {
    std::vector<Transaction> history{done(30, 31, {reads(0, 20)}), done(40, 41, {reads(0, 21)}),
                                     done(50, 51, {reads(0, last)})};
    for (uint64_t value = 10; value < 50; ++value)
      history.push_back(ending(End::kUnknown, done(10, 20, {writes(0, value)})));
    return allowed(history);
  };
  EXPECT_TRUE(may_see(22));
  EXPECT_FALSE(may_see(20));
}

TEST(Serial, AFailedTradeIsNeverSeen) {
  EXPECT_TRUE(allowed({ending(End::kFailed, kTrade), done(11, 12, {reads(0, 1)})}));
  EXPECT_FALSE(allowed({ending(End::kFailed, kTrade), done(11, 12, {reads(0, 2)})}));
}

TEST(Serial, ARefusalNeedsItsReason) {
  EXPECT_TRUE(allowed({kTrade, done(5, 12, {reads(0, 1).refuted()})}));
  EXPECT_FALSE(allowed({kTrade, done(5, 9, {reads(0, 1).refuted()})}));
}

TEST(Serial, OnlyAValueThatExpiresVanishesAndNeverReturns) {
  const Transaction brief = done(10, 20, {writes(0, kBrief), writes(1, 2)});
  EXPECT_TRUE(allowed({brief, done(30, 40, {reads(0, 0)}), done(35, 50, {reads(0, kBrief)})}));
  EXPECT_FALSE(allowed({brief, done(30, 40, {reads(0, 0)}), done(45, 50, {reads(0, kBrief)})}));
  EXPECT_FALSE(allowed({brief, done(30, 40, {reads(1, 0)})}));
}

TEST(Serial, AValueExpiresNeitherEarlyNorAfterALaterOne) {
  Transaction brief = done(10, 20, {writes(0, kBrief), writes(1, kBrief)});
  brief.accesses[0].expires_at_ms = 100;
  brief.accesses[1].expires_at_ms = 150;
  const auto may_see = [&](uint64_t first, uint64_t second, Clocks clocks) {
    Transaction snapshot = done(30, 40, {reads(0, first), reads(1, second)});
    snapshot.clocks = clocks;
    return allowed({brief, snapshot});
  };
  EXPECT_TRUE(may_see(0, kBrief, {90, 100}));
  EXPECT_FALSE(may_see(0, kBrief, {90, 99}));
  EXPECT_TRUE(may_see(kBrief, 0, {200, 251}));
  EXPECT_FALSE(may_see(kBrief, 0, {200, 250}));
}

TEST(Serial, ARequestIdAppliesOnce) {
  const Transaction first = done(10, 20, {writes(0, 2)}, 7);
  const Transaction again = done(30, 40, {writes(0, 2)}, 7);
  EXPECT_TRUE(allowed({first, ending(End::kRepeated, again)}));
  EXPECT_FALSE(allowed({first, again}));
  EXPECT_FALSE(allowed({first, done(30, 40, {reads(0, 1).refuted()}, 7)}));
  EXPECT_FALSE(allowed({ending(End::kRepeated, again), done(50, 60, {reads(0, 1)})}));
}

}  // namespace
}  // namespace tessera::checker
