#include "bench/generator.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "bench/histogram.h"

namespace tessera::bench {
namespace {

TEST(Zipf, MatchesTheExactDistribution) {
  constexpr uint32_t kRanks = 2000;
  constexpr int kDraws = 20'000'000;
  for (const double exponent : {0.0, 0.99, 1.5}) {
    const Zipf zipf(kRanks, exponent);
    Dice dice(7);
    std::vector<double> seen(kRanks);
    for (int i = 0; i < kDraws; ++i) ++seen.at(zipf.draw(dice));

    double weights = 0;
    for (uint32_t rank = 0; rank < kRanks; ++rank) weights += std::pow(rank + 1, -exponent);
    double chi_squared = 0;
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      const double expected = kDraws * std::pow(rank + 1, -exponent) / weights;
      chi_squared += std::pow(seen[rank] - expected, 2) / expected;
    }
    EXPECT_LT(chi_squared, kRanks + (4 * std::sqrt(2.0 * kRanks))) << exponent;
  }
}

TEST(Zipf, StaysInRangeAtTheExtremes) {
  Dice dice(1);
  for (const uint32_t n : {1U, 2U, 4'000'000'000U}) {
    const Zipf zipf(n, 0);
    uint32_t highest = 0;
    for (int i = 0; i < 1000; ++i) highest = std::max(highest, zipf.draw(dice));
    EXPECT_LT(highest, n);
    EXPECT_GE(highest, n / 2);
  }
}

TEST(Timetable, GivesEachClientItsShareOnTwentyTicksOfItsOwn) {
  const Job job;
  std::set<Nanos> phases;
  for (uint32_t client = 0; client < job.clients; ++client) {
    std::map<Nanos, int> batches;
    int total = 0;
    for (Timetable timetable(job, client, 0); timetable.due() < kSecond; timetable.advance(), ++total) {
      ++batches[timetable.due()];
    }
    EXPECT_EQ(batches.size(), 20);
    EXPECT_NEAR(total, job.rate / job.clients, 1);
    phases.insert(batches.begin()->first);
  }
  EXPECT_EQ(phases.size(), job.clients);
}

TEST(Timetable, KeepsTheRateOfPoissonArrivals) {
  const Job job{.clients = 1, .shape = Shape::kPoisson};
  double total = 0;
  for (Timetable timetable(job, 0, 0); timetable.due() < kSecond; timetable.advance()) ++total;
  EXPECT_NEAR(total, job.rate, job.rate / 100);
}

TEST(Generator, ShiftsSizesAroundOneMean) {
  const Job job{.shift_seconds = 1};
  const Zipf zipf(job.keys, job.zipf);
  Generator generator(job, zipf, 0);
  std::set<uint32_t> largest_kib;
  for (Nanos elapsed = 0; elapsed < 4 * kSecond; elapsed += kSecond) {
    constexpr int kDraws = 400'000;
    double sum = 0;
    uint32_t largest = 0;
    for (int i = 0; i < kDraws; ++i) {
      const uint32_t size = generator.draw_write(0, elapsed).value_size;
      sum += size;
      largest = std::max(largest, size);
    }
    EXPECT_NEAR(sum / kDraws, job.value_size, job.value_size * 0.03);
    largest_kib.insert(largest / 1024);
  }
  EXPECT_EQ(largest_kib.size(), 4);
}

TEST(Histogram, NeverUnderstatesAndIsWithinTwoPercent) {
  for (const Nanos step : {kMicrosecond, 37 * kMicrosecond, 20 * kMillisecond}) {
    Histogram odd;
    Histogram all;
    for (Nanos i = 1; i <= 1000; ++i) (i % 2 == 1 ? odd : all).record(i * step);
    all.add(odd);
    const Latency latency = all.summary();
    const double step_us = static_cast<double>(step) / kMicrosecond;
    EXPECT_EQ(latency.count, 1000);
    EXPECT_EQ(latency.max_us, 1000 * step_us);
    for (const auto& [got, rank] :
         {std::pair(latency.p50_us, 500), {latency.p99_us, 990}, {latency.p999_us, 999}}) {
      EXPECT_GE(got, rank * step_us);
      EXPECT_LE(got, rank * step_us * 1.02);
    }
  }
}

}  // namespace
}  // namespace tessera::bench
