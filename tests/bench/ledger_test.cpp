#include "bench/ledger.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tessera::bench {
namespace {

// Each step takes a few microseconds, on a clock of the test's own.
class LedgerTest : public testing::Test {
 protected:
  Nanos step() { return time += 3 * kMicrosecond; }
  Ledger::Write begin(uint32_t key = 0, bool removes = false) {
    return ledger.begin(key, removes, step()).value();
  }
  Ledger::Write end(const Ledger::Write& write, Fate fate = Fate::kApplied) {
    ledger.end(write, fate, step());
    return write;
  }
  Finding read(const Ledger::Write& write) {
    return ledger.judge_value(0, ledger.floor(0), write.stamp, step());
  }
  Finding read_nothing() { return ledger.judge_absence(0, ledger.floor(0)); }
  void turn_the_ring() {
    for (int i = 0; i < 5000; ++i) end(begin(1));
  }

  Ledger ledger{2, Ledger::kMaxClients, false};  // Many clients have short rings.
  Nanos time = now();
};

TEST_F(LedgerTest, CallsAnOverwrittenValueStale) {
  const auto first = end(begin());
  const auto second = begin();
  const Ledger::Floor early_floor = ledger.floor(0);
  EXPECT_EQ(read(first), Finding::kCorrect);
  end(second);
  EXPECT_EQ(ledger.judge_value(0, early_floor, first.stamp, step()), Finding::kCorrect);
  EXPECT_EQ(read(first), Finding::kStale);
  turn_the_ring();
  EXPECT_EQ(read(first), Finding::kStale);
  EXPECT_EQ(read(second), Finding::kCorrect);
}

TEST_F(LedgerTest, LetsTheEarlierOfTwoConcurrentWritesWin) {
  const auto first = begin();
  const auto second = begin();
  end(first);
  end(second);
  EXPECT_EQ(read(first), Finding::kCorrect);
  turn_the_ring();
  EXPECT_EQ(read(first), Finding::kCorrect);
}

TEST_F(LedgerTest, CallsAValueStaleOnceANewerOneWasRead) {
  const auto first = end(begin());
  EXPECT_EQ(read(begin()), Finding::kCorrect);
  EXPECT_EQ(read(first), Finding::kStale);
}

TEST_F(LedgerTest, LetsAnUnknownWriteLandLateButNeverARefusedOne) {
  const auto unknown = end(begin(), Fate::kUnknown);
  turn_the_ring();
  end(begin());
  EXPECT_EQ(read(end(begin(), Fate::kNotApplied)), Finding::kRefusedWrite);
  EXPECT_EQ(read(unknown), Finding::kCorrect);
}

TEST_F(LedgerTest, RefusesAStampThatItDidNotIssue) {
  const auto write = end(begin());
  for (int bit = 0; bit < 64; ++bit) {
    const Stamp forged{static_cast<uint64_t>(write.stamp) ^ (uint64_t{1} << bit)};
    EXPECT_NE(read({.stamp = forged}), Finding::kCorrect) << bit;
  }
}

TEST_F(LedgerTest, AllowsAbsenceOnlyWhileARemovalMayBeTheLastWrite) {
  end(begin());
  EXPECT_EQ(read_nothing(), Finding::kMissing);
  const auto put = end(begin());
  const auto removal = begin(0, true);
  EXPECT_EQ(read_nothing(), Finding::kCorrect);
  end(removal);
  EXPECT_EQ(read_nothing(), Finding::kCorrect);
  EXPECT_EQ(read(put), Finding::kStale);
  end(begin());
  EXPECT_EQ(read_nothing(), Finding::kMissing);
}

TEST_F(LedgerTest, AcceptsAnEarlierRunsValueUntilTheKeyIsWritten) {
  const Stamp old = end(begin()).stamp;
  sleep_for(kMillisecond);
  Ledger heir(1, 1, true);
  EXPECT_EQ(heir.judge_value(0, heir.floor(0), old, now()), Finding::kCorrect);
  heir.end(heir.begin(0, false, now()).value(), Fate::kApplied, now());
  EXPECT_EQ(heir.judge_value(0, heir.floor(0), old, now()), Finding::kStale);
}

// Fifty operations at a time on one register, each taking effect at a random moment while it is in flight.
TEST_F(LedgerTest, NeverFaultsALinearizableStore) {
  struct Flight {
    int stage = 0;
    std::optional<Ledger::Write> write;
    Ledger::Floor floor = 0;
    Ledger::Write seen;
  };
  std::array<Flight, 50> flights;
  Ledger::Write held = end(begin());
  Random random(3);
  for (int i = 0; i < 1'000'000; ++i) {
    if (i % 1000 == 0) turn_the_ring();
    Flight& flight = flights[random.below(random.below(flights.size()) + 1)];  // Some are much slower.
    if (flight.stage == 0) {
      flight.write = random.below(2) == 0 ? std::optional(begin(0, random.below(8) == 0)) : std::nullopt;
      flight.floor = ledger.floor(0);
    } else if (flight.stage == 1) {
      flight.seen = held = flight.write.value_or(held);
    } else if (flight.write) {
      end(*flight.write);
    } else {
      ASSERT_EQ(flight.seen.removes ? ledger.judge_absence(0, flight.floor)
                                    : ledger.judge_value(0, flight.floor, flight.seen.stamp, step()),
                Finding::kCorrect)
          << i;
    }
    flight.stage = (flight.stage + 1) % 3;
  }
}

}  // namespace
}  // namespace tessera::bench
