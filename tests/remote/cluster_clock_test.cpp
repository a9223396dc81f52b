#include "verbs/cluster_clock.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr int64_t kTrueMs = 1'800'000'000'000;
constexpr int64_t kErrorMs = 600'000;
constexpr uint64_t kThisMachine = 7;

class WrongMachine : public Env, public testing::TestWithParam<int64_t> {
 public:
  Time now() override { return {}; }
  int64_t wall_ms() override { return kTrueMs + GetParam(); }
  uint64_t machine_id() override { return kThisMachine; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Stream> connect(const std::string& /*address*/, StreamEvents& /*events*/) override {
    return {};
  }

 protected:
  void hear(ClusterClock& clock, uint64_t machine) {
    clock.connect(machine, machine);
    clock.note(machine, now(), machine == kThisMachine ? wall_ms() : kTrueMs);
  }
};

TEST_P(WrongMachine, HasOneVoteForItsClientAndItsServer) {
  ClusterClock clock(*this);
  hear(clock, kThisMachine);
  hear(clock, 1);
  EXPECT_LE(clock.unix_ms(now()), kTrueMs) << "a key would expire early";
  EXPECT_GE(clock.latest_unix_ms(now()), kTrueMs) << "a lifetime would be short";
  hear(clock, 2);
  EXPECT_EQ(clock.unix_ms(now()), kTrueMs - 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), kTrueMs + 1);
}

TEST_P(WrongMachine, WinsNoTieAfterItHasBeenOutvoted) {
  ClusterClock clock(*this);
  for (const uint64_t machine : {kThisMachine, uint64_t{1}, uint64_t{2}}) hear(clock, machine);
  clock.disconnect(2);
  hear(clock, 1);
  EXPECT_EQ(clock.unix_ms(now()), kTrueMs - 1);
  EXPECT_EQ(clock.latest_unix_ms(now()), kTrueMs + 1);
}

INSTANTIATE_TEST_SUITE_P(, WrongMachine, testing::Values(kErrorMs, -kErrorMs));

}  // namespace
}  // namespace tessera
