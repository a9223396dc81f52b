// The keeper's pass over the log, and a client's wait for the disk, with one key and two slots.
//
// The writes are, in order: a put, another put, a delete, an insert of another key into the slot that is
// left, and a put into the second slot, which may expire. Each may stay unpublished. A fault is that the
// keeper is deposed, the home fails over with a replay, or the index's part moves.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <utility>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out.
  kSyncAwaitsALaterPass,
  kUnpublishedFrameStaysPending,
  kOnlyPublishedFramesAreSent,
  kOvertakenFrameNeedsALookup,
  kTombstoneNeedsALookup,
  kFrameOfAMovedPartNeedsALookup,
  kChunkIsFreedOnceSaved,
  kLogIsReadAgainInANewEpoch,
  kArchiverRefusesOldTerms,
};

constexpr int kWrites = 5;
constexpr int kDelete = 2;
constexpr int kStranger = 3;
constexpr int kExpiring = 4;
constexpr int kNone = -1;
constexpr int kFaults = 1;  // With two it has 7.7 million states, and takes half a minute.

struct Pass {
  using Writes = uint8_t;  // A bit for each.
  struct Slot {
    int16_t version = 0;  // A write has its own number plus 1, and an expiry the next.
    int16_t write = kNone;
  };
  struct Keeper {
    enum Step : uint8_t { kIdle, kBegun, kLogRead, kSlotsRead, kReady } step = kIdle;
    Writes read = 0, found_closed = 0, settled = 0, saved = 0;
    bool must_look_up = false;
    int16_t batch = kNone;
  };
  struct State {
    std::array<Slot, 2> slots;
    Keeper keeper;
    int16_t truth = kNone, disk = kNone, deposed_batch = kNone, seen = kNone;
    Writes log = 0, open = 0, applied = 0, before_move = 0;
    uint8_t next_write = 0, faults = 0;
    bool swapped = false;
    enum Sync : uint8_t { kNotAsked, kAwaitsAPass, kInThatPass, kSynced } sync = kNotAsked;
  };
  using Next = Successors<State>;

  Rule without;

  static bool has(Writes writes, int write) { return (writes >> write & 1) != 0; }
  static int place_of(const State& s, int write) { return (write == kExpiring) != s.swapped ? 1 : 0; }
  static void apply(State& s, int write) {
    s.slots[place_of(s, write)] = {static_cast<int16_t>(write + 1),
                                   static_cast<int16_t>(write == kDelete ? kNone : write)};
    s.applied |= 1 << write;
    if (write != kStranger) s.truth = write;
  }

  static void write(const State& s, Next& next) {
    const int last = s.next_write - 1;
    const bool possible = s.next_write < kWrites && (s.next_write <= kDelete || has(s.applied, kDelete));
    next.add_if(possible, [](State& n) {
      n.log |= 1 << n.next_write;
      n.open = 1 << n.next_write++;
    });
    next.add_if(last >= 0 && has(s.open & ~s.applied, last), [&](State& n) { apply(n, last); });
    next.add_if(s.open != 0, [](State& n) { n.open = 0; });
  }

  void fold(const State& s, Next& next) const {
    const Writes free =
        (without == Rule::kChunkIsFreedOnceSaved ? s.keeper.settled : s.keeper.saved) & ~s.open;
    for (int w = 0; w < kWrites; ++w) {
      next.add_if(has(s.log & free, w), [&](State& n) {
        for (Writes* set : {&n.log, &n.keeper.settled, &n.keeper.saved, &n.before_move}) *set &= ~(1 << w);
      });
    }
    // An expiry leaves no frame.
    next.add_if(s.slots[place_of(s, kExpiring)].write == kExpiring,
                [](State& n) { n.slots[place_of(n, kExpiring)] = {kExpiring + 2, kNone}; });
  }

  void settle(State& s, int w) const {
    Keeper& keeper = s.keeper;
    const int version = s.slots[place_of(s, w)].version;
    if (w == kStranger) {
      // It is not kept.
    } else if (has(s.before_move, w)) {
      keeper.must_look_up |= without != Rule::kFrameOfAMovedPartNeedsALookup;
    } else if (version < w + 1) {
      if (without == Rule::kOnlyPublishedFramesAreSent) keeper.batch = w;
      if (!has(keeper.found_closed, w) && without != Rule::kUnpublishedFrameStaysPending) return;
    } else if (version > w + 1) {
      keeper.must_look_up |= without != Rule::kOvertakenFrameNeedsALookup;
    } else if (w == kDelete && without != Rule::kTombstoneNeedsALookup) {
      keeper.must_look_up = true;
    } else {
      keeper.batch = w;
    }
    keeper.settled |= 1 << w;
  }

  void pass(State& s) const {
    Keeper& keeper = s.keeper;
    if (keeper.step == Keeper::kIdle && s.sync == State::kAwaitsAPass) s.sync = State::kInThatPass;
    if (keeper.step == Keeper::kBegun) {
      keeper.read = s.log & ~keeper.settled;
      keeper.found_closed = keeper.read & ~s.open;
    }
    for (int w = 0; w < kWrites && keeper.step == Keeper::kLogRead; ++w) {
      if (has(keeper.read, w)) settle(s, w);
    }
    // A frame that its slot points at makes the lookup needless.
    if (keeper.step == Keeper::kSlotsRead && keeper.must_look_up && keeper.batch == kNone)
      keeper.batch = s.truth;
    if (keeper.step != Keeper::kReady) {
      keeper.step = static_cast<Keeper::Step>(keeper.step + 1);
      return;
    }
    if (without != Rule::kArchiverRefusesOldTerms) s.deposed_batch = kNone;
    if (keeper.batch != kNone) s.disk = keeper.batch;
    if (s.sync == State::kInThatPass) s.sync = State::kSynced;
    keeper = {.settled = keeper.settled, .saved = keeper.settled};
  }

  void new_epoch(State& s) const {
    ++s.faults;
    s.open = 0;
    if (without != Rule::kLogIsReadAgainInANewEpoch) s.keeper = {};
  }

  void fail(const State& s, Next& next) const {
    next.add_if(true, [](State& n) {
      ++n.faults;
      if (n.keeper.step == Keeper::kReady) n.deposed_batch = n.keeper.batch;
      n.keeper = {};
    });
    next.add_if(s.keeper.step == Keeper::kIdle, [this](State& n) {
      new_epoch(n);
      for (int w = kWrites - 1; w >= 0; --w) {
        if (has(n.log & ~n.before_move, w) && n.slots[place_of(n, w)].version <= w) apply(n, w);
      }
    });
    next.add_if(s.keeper.step == Keeper::kIdle, [this](State& n) {
      new_epoch(n);
      n.before_move = n.log;
      n.swapped = !n.swapped;
      std::swap(n.slots[0], n.slots[1]);
    });
  }

  void steps(const State& s, Next& next) const {
    write(s, next);
    fold(s, next);
    next.add_if(true, [this](State& n) { pass(n); });
    if (s.faults < kFaults) fail(s, next);
    next.add_if(s.deposed_batch != kNone, [](State& n) { n.disk = std::exchange(n.deposed_batch, kNone); });
    next.add_if(s.sync == State::kNotAsked, [this](State& n) {
      n.seen = n.truth;
      n.sync = without == Rule::kSyncAwaitsALaterPass ? State::kInThatPass : State::kAwaitsAPass;
    });
  }

  static bool is_good(const State& s) {
    return (s.disk == kNone || has(s.applied, s.disk)) && (s.sync != State::kSynced || s.disk >= s.seen) &&
           (s.log != 0 || s.disk == s.truth);
  }
};

TEST(PassModel, SavesWhatASyncHasSeenAndNothingUnpublished) {
  const Finding finding = search(Pass{Rule::kAll});
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(PassModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kArchiverRefusesOldTerms); ++rule)
    EXPECT_FALSE(search(Pass{static_cast<Rule>(rule)}).holds) << "rule " << rule;
}

}  // namespace
}  // namespace tessera::model
