// A failover that leaves the old log behind. One key has two writers, each with a chunk of its own. The home
// or the standby is dropped although it may only be paused, and the home that is left may then crash.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  kAReplayLeavesOnlyWhatTheDroppedCopyHad,
  kAFreedChunkIsForgotten,
  kAHollowEntryKeepsTheChunksPlace,
  kOnlyHollowChunksComeFromARetiredCopy,
  kFillBeforeARevival,
  kFillBeforeComplete,
};

// Writer w logs version w + 1, and the last may begin after the failover.
constexpr int kWriters = 2;

enum class Entry : uint8_t { kFree, kOpen, kClosed, kCut, kHollow };

struct Slot {
  uint8_t version = 0;
  bool folded = true;
  auto operator<=>(const Slot&) const = default;
};

struct Copy {
  std::array<Entry, kWriters> entries{};
  std::array<bool, kWriters> frames{};
  std::array<bool, kWriters> seen_closed{};  // By the keeper's last poll.
  Slot slot;

  bool logs(int w) const { return frames[w] && entries[w] != Entry::kFree && entries[w] != Entry::kHollow; }
  bool is_hollow() const { return std::ranges::count(entries, Entry::kHollow) != 0; }
  void seal() { std::ranges::replace(entries, Entry::kOpen, Entry::kCut); }
  void replay() {
    for (int w = 0; w < kWriters; ++w)
      slot = logs(w) ? std::max(slot, {static_cast<uint8_t>(w + 1), false}) : slot;
  }
  void take(const Copy& from, int w) {
    entries[w] = from.entries[w];
    frames[w] = from.frames[w];
  }
};

struct Hollows {
  enum class Phase : uint8_t { kBefore, kIncomplete, kComplete, kCrashed };
  enum class Writer : uint8_t { kIdle, kWriting, kDone, kFolded };
  struct State {
    Phase phase = Phase::kBefore;
    Copy home;
    Copy standby;
    Copy retired;
    std::array<Writer, kWriters> writers{};
    std::array<bool, kWriters> denied{};  // A replay has not found it, so its client was told that it failed.
    Slot noted;                           // The highest in the fold notes.
    bool has_index = false;               // The new standby.
    uint8_t seen = 0;                     // The highest version that anybody can have read.
  };
  using Next = Successors<State>;

  Rule without;

  static void write(const State& s, Next& next, int w) {
    next.add_if((s.phase == Phase::kBefore || w == kWriters - 1) && s.writers[w] == Writer::kIdle,
                [w](State& n) {
                  n.writers[w] = Writer::kWriting;
                  n.home.entries[w] = n.standby.entries[w] = Entry::kOpen;
                });
    // Nobody has sealed a dropped copy, so what was sent to it can still arrive.
    for (Copy State::* copy : {&State::home, &State::standby, &State::retired}) {
      if ((s.*copy).entries[w] != Entry::kOpen) continue;
      next.add_if(true, [=](State& n) { (n.*copy).frames[w] = true; });
      next.add_if((s.*copy).frames[w], [=](State& n) { (n.*copy).entries[w] = Entry::kClosed; });
      next.add_if(copy != &State::retired, [=](State& n) { (n.*copy).entries[w] = Entry::kCut; });
    }
    const bool is_logged = s.home.entries[w] == Entry::kOpen && s.home.frames[w] && s.standby.frames[w];
    next.add_if(is_logged && s.home.slot.version <= w, [w](State& n) {
      n.home.slot = {n.seen = w + 1, false};
      n.writers[w] = Writer::kDone;
    });
  }

  void fold(const State& s, Next& next, int w) const {
    const bool is_closed = s.home.entries[w] == Entry::kClosed || s.home.entries[w] == Entry::kCut;
    next.add_if(is_closed && s.writers[w] != Writer::kFolded, [w](State& n) {
      n.writers[w] = Writer::kFolded;
      if (n.home.slot.version != w + 1) return;
      n.home.slot.folded = true;
      n.standby.slot = n.home.slot;
      if (n.phase == Phase::kIncomplete) n.noted = n.home.slot;
    });
    for (Copy State::* copy : {&State::home, &State::standby}) {
      next.add_if(s.writers[w] == Writer::kFolded && (s.*copy).entries[w] != Entry::kOpen, [&](State& n) {
        (n.*copy).entries[w] = Entry::kFree;
        if (without != Rule::kAFreedChunkIsForgotten) (n.*copy).seen_closed[w] = false;
      });
      next.add_if(s.phase == Phase::kBefore,
                  [=](State& n) { (n.*copy).seen_closed[w] = (n.*copy).entries[w] == Entry::kClosed; });
    }
  }

  void fail_over(State& n, bool loses_home) const {
    n.phase = Phase::kIncomplete;
    n.retired = loses_home ? std::exchange(n.home, n.standby) : n.standby;
    n.home.seal();
    n.standby = {};
    for (int w = 0; w < kWriters; ++w) {
      if (n.writers[w] == Writer::kFolded) n.writers[w] = Writer::kDone;
      n.denied[w] = loses_home && n.writers[w] == Writer::kWriting && !n.home.logs(w);
      const bool is_shared =
          n.home.entries[w] == Entry::kClosed &&
          (n.retired.seen_closed[w] || without == Rule::kAReplayLeavesOnlyWhatTheDroppedCopyHad);
      if (loses_home && !is_shared) {
        n.standby.take(n.home, w);
      } else if (n.home.entries[w] != Entry::kFree && without != Rule::kAHollowEntryKeepsTheChunksPlace) {
        n.standby.entries[w] = Entry::kHollow;
      }
    }
    n.home.seen_closed = n.retired.seen_closed = {};
    if (loses_home) n.home.replay();
    n.seen = n.home.slot.version;
  }

  void revive(State& n) const {
    n.retired.seal();
    for (int w = 0; w < kWriters; ++w) {
      const bool is_wanted =
          n.standby.entries[w] == Entry::kHollow ||
          (n.standby.entries[w] == Entry::kFree && without == Rule::kOnlyHollowChunksComeFromARetiredCopy);
      if (is_wanted && without != Rule::kFillBeforeARevival) n.standby.take(n.retired, w);
    }
    n.standby.slot = std::max(n.retired.slot, n.noted);
  }

  void steps(const State& s, Next& next) const {
    if (s.phase == Phase::kCrashed) return;
    for (int w = 0; w < kWriters; ++w) {
      write(s, next, w);
      fold(s, next, w);
      next.add_if(s.standby.entries[w] == Entry::kHollow, [w](State& n) { n.standby.take(n.home, w); });
    }
    for (const bool loses_home : {false, true})
      next.add_if(s.phase == Phase::kBefore, [&](State& n) { fail_over(n, loses_home); });
    next.add_if(s.phase == Phase::kIncomplete && !s.has_index, [](State& n) {
      n.standby.slot = n.home.slot;
      n.has_index = true;
    });
    const bool is_filled = !s.standby.is_hollow() || without == Rule::kFillBeforeComplete;
    next.add_if(s.phase == Phase::kIncomplete && s.has_index && is_filled, [](State& n) {
      n.phase = Phase::kComplete;
      n.retired = {};
    });
    next.add_if(s.phase != Phase::kBefore, [this](State& n) {
      if (n.phase == Phase::kIncomplete) revive(n);
      n.standby.replay();
      n = {.phase = Phase::kCrashed, .home = n.standby, .denied = n.denied, .seen = n.seen};
    });
  }

  static bool is_good(const State& s) {
    const auto [version, folded] = s.home.slot;
    return version >= s.seen &&
           (version == 0 || (!s.denied[version - 1] && (folded || s.home.logs(version - 1))));
  }
};

TEST(HollowModel, NoVersionThatWasSeenIsLost) {
  const Finding finding = search(Hollows{Rule::kAll});
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(HollowModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kFillBeforeComplete); ++rule)
    EXPECT_FALSE(search(Hollows{static_cast<Rule>(rule)}).holds) << "rule " << rule;
}

}  // namespace
}  // namespace tessera::model
