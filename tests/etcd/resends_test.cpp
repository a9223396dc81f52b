#include "etcd/resends.h"

#include <gtest/gtest.h>

#include <map>

namespace tessera::etcd {
namespace {

using Step = Resends::Step;
constexpr Time kStart{1h};

// Counts the steps of 256 calls that began together, and that have no answer between these times.
std::map<Step, int> count_steps(Resends& resends, std::vector<Time>& sent, Duration from, Duration to) {
  sent.resize(256, kStart);
  std::map<Step, int> steps;
  for (Time now = kStart + from; now <= kStart + to; now += 50ms) {
    for (Time& sent_at : sent) {
      const Step step = resends.next_step(kStart, sent_at, now);
      if (step != Step::kWait) sent_at = now;
      ++steps[step];
    }
  }
  return steps;
}

TEST(Resends, AStallCostsFourCopiesASecondAndTheOthersFollowTheFirstAnswer) {
  Resends resends;
  std::vector<Time> sent;
  auto steps = count_steps(resends, sent, 0s, 2s);
  EXPECT_EQ(steps[Step::kScout], 8);
  EXPECT_EQ(steps[Step::kFollow], 0);
  EXPECT_EQ(resends.scouts(), 8);

  // A new leader answers the last scout, and knows nothing of the other calls.
  resends.note_answer(kStart + 2s, kStart + 2005ms);
  steps = count_steps(resends, sent, 2050ms, 2200ms);
  EXPECT_EQ(steps[Step::kFollow], 255);
  EXPECT_EQ(steps[Step::kScout], 0);
}

TEST(Resends, ASlowEtcdGetsNoCopyOfACallThatTakesItsUsualTime) {
  Resends resends;
  resends.note_answer(kStart - 500ms, kStart);
  EXPECT_EQ(resends.next_step(kStart, kStart, kStart + 1400ms), Step::kWait);
  EXPECT_EQ(resends.next_step(kStart, kStart, kStart + 1500ms), Step::kScout);
}

TEST(Resends, ALostCallIsSentAgainHoweverSlowEtcdWas) {
  Resends resends;
  resends.note_answer(kStart - 4s, kStart);
  EXPECT_EQ(resends.next_step(kStart, kStart, kStart + 2s), Step::kScout);
}

}  // namespace
}  // namespace tessera::etcd
