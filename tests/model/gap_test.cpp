// One archiver's streams of a shard with two keys, through gaps, new keepers, and disks that are replaced
// by empty ones or go back.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out.
  kUnlistBeforeFoldingAhead,
  kListOnlyWhenCaughtUp,
  kResumeOnlyAListedStream,
  kOldDiskIsNoticed,
  kNoSyncBeforeTheBase,
  kOldStreamOutlastsTheNewBase,
  kChangesAreSentDuringTheBase,
};

struct Gaps {
  using Values = std::array<uint8_t, 2>;  // In a batch, 0 is no entry.
  struct Disk {
    uint8_t stream = 0;  // The last whose base is whole.
    uint8_t last_change = 0;
    Values values{}, next_values{};
  };
  struct Keeper {
    bool greeted = false;
    uint8_t stream = 0, scanned = 0;
    Values read{}, unsent{};
    bool ahead = false;  // Something that is unsent has left the log.
  };
  struct State {
    Values memory{1, 1}, log{}, synced{};
    uint8_t writes = 1, streams = 0, faults = 0;
    uint8_t listed = 0;       // In the view.
    uint8_t last_change = 0;  // In the word `saved`.
    Keeper keeper;
    Disk disk, snapshot;
  };
  using Next = Successors<State>;

  Rule without;

  static bool is_based(const Keeper& keeper) { return keeper.stream != 0 && keeper.scanned == 2; }

  void follow_log(const State& s, Next& next, int key) const {
    const Keeper& keeper = s.keeper;
    next.add_if(s.writes < 3, [&](State& n) { n.log[key] = n.memory[key] = ++n.writes; });
    if (s.log[key] == 0) return;
    const bool read = keeper.read[key] == s.log[key];
    next.add_if(keeper.stream != 0 && !read, [&](State& n) {
      n.keeper.read[key] = n.log[key];
      if (is_based(keeper) || without != Rule::kChangesAreSentDuringTheBase)
        n.keeper.unsent[key] = n.log[key];
    });
    const bool saved = keeper.stream == s.listed && read && keeper.unsent[key] == 0;
    const bool allowed = s.listed == 0 || saved || without == Rule::kUnlistBeforeFoldingAhead;
    next.add_if(allowed && (keeper.stream == 0 || read), [&](State& n) {
      n.log[key] = n.keeper.read[key] = 0;
      n.keeper.ahead |= keeper.unsent[key] != 0;
    });
  }

  void greet(State& s) const {
    Keeper& keeper = s.keeper;
    if (keeper.stream == 0 && without == Rule::kResumeOnlyAListedStream)
      keeper = {.stream = s.disk.stream, .scanned = 2};
    const bool is_old = s.disk.last_change < s.last_change && without != Rule::kOldDiskIsNoticed;
    if (!is_based(keeper) || s.disk.stream != keeper.stream || is_old) {
      keeper = {.stream = ++s.streams};
      s.disk.next_values = {};
      if (without == Rule::kOldStreamOutlastsTheNewBase) s.disk = {};
    }
    keeper.greeted = true;
  }

  static void send(State& s) {
    Values& values = is_based(s.keeper) ? s.disk.values : s.disk.next_values;
    for (const int key : {0, 1}) {
      if (s.keeper.unsent[key] != 0) values[key] = s.keeper.unsent[key];
    }
    if (is_based(s.keeper)) s.disk.last_change = ++s.last_change;
    s.keeper.unsent = {};
    s.keeper.ahead = false;
  }

  static void scan(State& s) {
    s.disk.next_values[s.keeper.scanned] = s.memory[s.keeper.scanned];
    if (++s.keeper.scanned == 2) s.disk = {s.keeper.stream, s.last_change, s.disk.next_values, {}};
  }

  static void fail(Next& next) {
    const auto fault = [&](auto change) {
      next.add_if(true, [&](State& n) {
        change(n);
        n.keeper.greeted = false;
        ++n.faults;
      });
    };
    fault([](State& n) { n.keeper = {.stream = n.listed, .scanned = 2}; });
    fault([](State& n) { n.keeper = {}; });  // Too much waits for the archiver.
    fault([](State& n) { n.disk = {}; });
    fault([](State& n) { n.disk = n.snapshot; });
  }

  void steps(const State& s, Next& next) const {
    const Keeper& keeper = s.keeper;
    for (const int key : {0, 1}) follow_log(s, next, key);
    const bool idle = keeper.greeted && keeper.unsent == Values{};
    next.add_if(!keeper.greeted, [this](State& n) { greet(n); });
    next.add_if(keeper.greeted && !idle, send);
    next.add_if(idle && !is_based(keeper), scan);
    next.add_if(true, [](State& n) { n.listed = 0; });
    next.add_if(is_based(keeper) && (!keeper.ahead || without == Rule::kListOnlyWhenCaughtUp),
                [](State& n) { n.listed = n.keeper.stream; });
    next.add_if(idle && keeper.read == s.log && (is_based(keeper) || without == Rule::kNoSyncBeforeTheBase),
                [](State& n) { n.synced = n.memory; });
    next.add_if(s.snapshot.stream == 0 && s.disk.stream == 1 && s.streams == 1,
                [](State& n) { n.snapshot = n.disk; });
    if (s.faults == 2) return;
    const size_t first = next.all.size();
    fail(next);
    // What a disk loses, only the other archiver has.
    for (State& n : std::span(next.all).subspan(first)) {
      if (n.disk.values != s.disk.values) n.synced = {};
    }
  }

  static bool is_good(const State& s) {
    return std::ranges::equal(s.disk.values, s.synced, std::greater_equal());
  }
};

TEST(GapModel, ADiskKeepsWhatWasSynced) {
  const Finding finding = search(Gaps{Rule::kAll});
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(GapModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kChangesAreSentDuringTheBase); ++rule)
    EXPECT_FALSE(search(Gaps{static_cast<Rule>(rule)}).holds) << "rule " << rule;
}

}  // namespace
}  // namespace tessera::model
