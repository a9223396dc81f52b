#include "keeper/lanes.h"

#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace tessera::sim {
namespace {

class WindingDown : public testing::Test {
 protected:
  Task<bool> work(int& steps, Duration length) {
    ++steps;
    co_await sleep_for(env, length);
    co_return true;
  }

  Lanes::Job always_due(uint32_t lane, int& steps, Duration length, bool goes_on = false) {
    return {lane, [] { return Time::min(); }, [this, &steps, length] { return work(steps, length); },
            goes_on};
  }

  Duration run(std::vector<Lanes::Job> jobs) {
    const Duration began = cluster.world.now();
    Lanes lanes(env, std::move(jobs));
    cluster.run(lanes.run([] { return Lanes::Verdict::kWindDown; }));
    return cluster.world.now() - began;
  }

  Cluster cluster{1, {.region_bytes = 4096}};
  Env& env = cluster.operator_thread;
  int folds = 0;
  int rebuilds = 0;
  int others = 0;
};

TEST_F(WindingDown, AJobGoesOnBesideASlowFoldAndTheTwoEnd) {
  EXPECT_LT(run({always_due(1, folds, 1s), always_due(2, rebuilds, 30ms, true)}), 2100ms);
  EXPECT_EQ(folds, 2);
  EXPECT_NEAR(rebuilds, 34, 1);
}

TEST_F(WindingDown, BothGoOnBesideAnotherSlowJob) {
  EXPECT_LT(run({always_due(1, folds, 70ms), always_due(2, rebuilds, 30ms, true), always_due(4, others, 1s)}),
            1200ms);
  EXPECT_EQ(others, 1);
  EXPECT_GE(folds, 14);
  EXPECT_GE(rebuilds, 33);
}

}  // namespace
}  // namespace tessera::sim
