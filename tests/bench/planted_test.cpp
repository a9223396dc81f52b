// Whole runs against a real cluster, through a driver that misbehaves once.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/report.h"
#include "bench/tessera_driver.h"
#include "support/local_cluster.h"

namespace tessera::bench {
namespace {

using testing::HasSubstr;

enum class Plant : uint8_t { kNothing, kStaleValue, kLostWrite, kTornValue, kStall, kBusy };

constexpr Bytes kHotKey = "bench:000000000000000000";
constexpr Nanos kStall = 500 * kMillisecond;

// Shared by the clients, so that the one which lies can use a value that another one wrote.
struct Plot {
  std::array<char, 1200> loaded_value;
  std::atomic<int> puts;  // Of the hot key.
  std::atomic<bool> done;
};

class PlantingDriver final : public Driver {
 public:
  PlantingDriver(std::unique_ptr<Driver> inner, Plant plant, Plot& plot)
      : inner_(std::move(inner)), plant_(plant), plot_(plot) {}

  bool submit(const Command& command) override {
    if (command.key != kHotKey) return inner_->submit(command);
    if (command.op == TESSERA_PUT) {
      if (plot_.puts++ == 0) {
        command.value.copy(plot_.loaded_value.data(), plot_.loaded_value.size());
      } else if (plant_ == Plant::kLostWrite) {
        return answer_later({command.tag}, 0);
      }
    } else if (plant_ != Plant::kNothing && plot_.puts > 200 && !plot_.done.exchange(true)) {
      if (plant_ == Plant::kBusy) return false;
      if (plant_ == Plant::kTornValue) plot_.loaded_value.back() ^= 1;
      if (plant_ == Plant::kStall) return answer_later({command.tag, TESSERA_UNAVAILABLE}, kStall);
      if (plant_ != Plant::kLostWrite)
        return answer_later({command.tag, TESSERA_OK, bytes_in(plot_.loaded_value)}, 0);
    }
    return inner_->submit(command);
  }

  std::span<const Response> poll(Nanos patience) override {
    if (invented_.empty() || now() < invented_at_) return inner_->poll(patience);
    returned_ = std::exchange(invented_, {});
    return returned_;
  }

  Traffic traffic() const override { return inner_->traffic(); }

 private:
  bool answer_later(const Response& response, Nanos delay) {
    invented_.push_back(response);
    invented_at_ = now() + delay;
    return true;
  }

  std::unique_ptr<Driver> inner_;
  Plant plant_;
  Plot& plot_;
  std::vector<Response> invented_, returned_;
  Nanos invented_at_ = 0;
};

Result run_with(Plant plant, double reads = 0.5) {
  const support::LocalCluster cluster;
  const Shared<Plot> plot;
  const Connect honest = tessera_driver({.config_path = cluster.config()});
  const Job job{.keys = 100, .reads = reads, .clients = 4, .rate = 4000, .seconds = 3};
  return bench::Run(job, [&] { return std::make_unique<PlantingDriver>(honest(), plant, *plot); }).finish();
}

TEST(Planted, NothingIsFoundInAnHonestRun) {
  const Result result = run_with(Plant::kNothing);
  EXPECT_NEAR(static_cast<double>(result.tally.ops), 12'000, 4);
  EXPECT_NO_THROW(insist_correct(result));
}

TEST(Planted, OneStaleValueIsFound) {
  const Result result = run_with(Plant::kStaleValue);
  EXPECT_EQ(result.tally.wrong, 1);
  EXPECT_EQ(result.tally.lost, 0);
  EXPECT_THAT(result.first_wrong, HasSubstr("older"));
  EXPECT_THROW(insist_correct(result), Failure);
}

TEST(Planted, OneTornValueIsFound) {
  const Result result = run_with(Plant::kTornValue);
  EXPECT_EQ(result.tally.wrong, 1);
  EXPECT_THAT(result.first_wrong, HasSubstr("damaged"));
}

TEST(Planted, ALostWriteThatNobodyReadsIsFoundAtTheEnd) {
  const Result result = run_with(Plant::kLostWrite, 0);
  EXPECT_EQ(result.tally.lost, 1);
  EXPECT_THAT(result.first_wrong, HasSubstr(std::string(kHotKey)));
  EXPECT_THROW(insist_correct(result), Failure);
}

TEST(Planted, ARefusalAsBusyIsCountedAndIsNoFailure) {
  const Json figures = describe(run_with(Plant::kBusy));
  EXPECT_EQ(figures.at("busy"), 1);
  EXPECT_EQ(figures.at("failed"), 0);
}

TEST(Planted, AStalledOperationShowsInFull) {
  const Result result = run_with(Plant::kStall);
  EXPECT_EQ(result.tally.failed, 1);
  EXPECT_GE(result.latency.gets.max_us, kStall / kMicrosecond);
}

}  // namespace
}  // namespace tessera::bench
