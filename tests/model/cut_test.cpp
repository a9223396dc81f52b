// The design of a backup at one instant: all batches of all shards up to one number.
//
// Two transactions share a key on shard 1, and have their anchors on shards 0 and 2. Each writes an intent
// there, decides at its anchor, finishes the intent, and collects the decision. A keeper's clock may be
// anything, so a shard's next pass takes any higher number.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out. The first three have the number of the step that waits.
  kSyncBeforeDeciding,
  kSyncBeforeFinishing,
  kSyncBeforeCollecting,
  kAllItsShardsReachTheNumber,
};

struct Cut {
  enum Step : uint8_t { kIntent, kDecide, kFinish, kCollect, kEnd };
  static constexpr uint8_t kLastNumber = 8;
  struct Transaction {
    uint8_t next = kIntent;
    std::array<uint8_t, kEnd> batch{};  // That has each step, or 0.
  };
  struct State {
    std::array<Transaction, 2> transactions;
    std::array<uint8_t, 3> saved{};
  };

  Rule without;

  static int shard_of(int transaction, int step) { return step % 2 == 0 ? 1 : 2 * transaction; }

  bool may_step(const State& s, int t) const {
    const auto& [next, batch] = s.transactions[t];
    if (next == kEnd) return false;
    if (next == kIntent) return s.transactions[1 - t].next == kIntent || s.transactions[1 - t].next > kFinish;
    if (next == static_cast<uint8_t>(without)) return true;
    return batch[next - 1] != 0 &&
           (s.saved[shard_of(t, next)] >= batch[next - 1] || without == Rule::kAllItsShardsReachTheNumber);
  }

  static void pass(State& s, int shard, uint8_t number) {
    s.saved[shard] = number;
    for (const int t : {0, 1}) {
      auto& [next, batch] = s.transactions[t];
      for (int step = 0; step < next; ++step) {
        if (batch[step] == 0 && shard_of(t, step) == shard) batch[step] = number;
      }
    }
  }

  void steps(const State& s, Successors<State>& next) const {
    for (const int t : {0, 1}) next.add_if(may_step(s, t), [&](State& n) { ++n.transactions[t].next; });
    for (const int shard : {0, 1, 2}) {
      for (uint8_t number = 1; number <= kLastNumber; ++number)
        next.add_if(number > s.saved[shard], [&](State& n) { pass(n, shard, number); });
    }
  }

  // A restore finishes the intents whose decisions it has, and undoes the others.
  static bool is_whole(const State& s, uint8_t cut) {
    const auto has = [&](int t, int step) {
      return s.transactions[t].batch[step] != 0 && s.transactions[t].batch[step] <= cut;
    };
    return std::ranges::all_of(std::array{0, 1}, [&](int t) {
      const bool shared_key_is_new =
          has(t, kFinish) || (has(t, kIntent) && has(t, kDecide) && !has(t, kCollect));
      const bool lacks_its_cause = has(t, kDecide) && has(1 - t, kFinish) && !has(1 - t, kDecide);
      return has(t, kDecide) == shared_key_is_new && !lacks_its_cause;
    });
  }

  static bool is_good(const State& s) {
    for (uint8_t cut = 1; cut <= std::ranges::min(s.saved); ++cut) {
      if (!is_whole(s, cut)) return false;
    }
    return true;
  }
};

TEST(CutModel, SplitsNoTransaction) {
  const Finding finding = search(Cut{Rule::kAll});
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(CutModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kAllItsShardsReachTheNumber); ++rule)
    EXPECT_FALSE(search(Cut{static_cast<Rule>(rule)}).holds) << "rule " << rule;
}

}  // namespace
}  // namespace tessera::model
