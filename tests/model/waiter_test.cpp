// A plain put of key A that writes nothing, and ends as overwritten by what it reads in one slot. Key B may
// get that slot too. See "A put in a batch" in docs/protocol.md.
//
// It is ordered just before another plain put of A, where nobody could see it. So such a put must take effect
// between its beginning and its end, and that is what is checked. The first home never learns of the
// failover.
#include <gtest/gtest.h>

#include <array>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out.
  kFirstSightFollowsItsBeginning,
  kVersionIsHigher,
  kOverwriterIsPlain,
  kOverwriterHasItsKey,
  kInsertMakesTheVersionJump,
  kBothSightsInOneEpoch,
  kStandbysShowTheEpoch,
  kLeaseDoesNotCount,
};

constexpr int kJump = 8;
constexpr int kRecords = 4;

struct Waiters {
  enum Key : uint8_t { kNoKey, kA, kB };
  struct Record {
    uint8_t version = 0;  // None has 0.
    Key key = kNoKey;
    bool plain = false;
  };
  struct Home {
    Record slot;
    Record deed;    // It is written ahead of the publish, and may be left out.
    Record logged;  // On top of the slot.
  };
  struct State {
    std::array<Home, 2> homes{Home{.slot = {1, kA, true}}};  // By epoch.
    enum Failover : uint8_t { kNone, kFenced, kReplayed } failover = kNone;
    uint8_t records = 0;

    bool has_begun = false;
    std::array<bool, 2> confirmed{};
    uint8_t first = 0;  // The version of its first sight,
    uint8_t epoch = 0;  // and where that was.
    uint8_t known = 0;  // The slot held A at this version.
    bool was_overwritten = false;
    bool is_wrong = false;
  };
  using Next = Successors<State>;

  Rule without;

  static void take_effect(State& s, Record record) {
    s.was_overwritten = s.was_overwritten || (s.has_begun && record.key == kA && record.plain);
  }

  void write(const State& s, int epoch, Next& next) const {
    const Home& home = s.homes[epoch];
    const bool may_log = s.failover == (epoch == 0 ? State::kNone : State::kReplayed) && s.records < kRecords;
    const bool inserts = home.slot.key == kNoKey;
    const int jump = inserts && without != Rule::kInsertMakesTheVersionJump ? kJump : 0;
    for (const Key key : {kNoKey, kA, kB}) {
      if (inserts ? key == kNoKey : key != kNoKey && key != home.slot.key) continue;
      for (const bool plain : {false, key != kNoKey}) {
        next.add_if(may_log && home.logged.version == 0, [&](State& n) {
          ++n.records;
          n.homes[epoch].logged = {static_cast<uint8_t>(home.slot.version + 1 + jump), key, plain};
        });
      }
    }
    next.add_if(home.logged.plain, [&](State& n) { n.homes[epoch].deed = home.logged; });
    // After the replay, a publish on the old home is only an echo.
    next.add_if(home.logged.version != 0, [&](State& n) {
      if (epoch == 1 || s.failover != State::kReplayed) take_effect(n, home.logged);
      n.homes[epoch].slot = std::exchange(n.homes[epoch].logged, {});
    });
  }

  static void fail_over(const State& s, Next& next) {
    next.add_if(s.failover == State::kNone, [](State& n) { n.failover = State::kFenced; });
    next.add_if(s.failover == State::kFenced, [](State& n) {
      const Home& old = n.homes[0];
      n.failover = State::kReplayed;
      take_effect(n, old.logged);
      n.homes[1].slot = old.logged.version != 0 ? old.logged : old.slot;
    });
  }

  void wait(const State& s, uint8_t epoch, Next& next) const {
    const Record slot = s.homes[epoch].slot;
    const Record deed = s.homes[epoch].deed;
    const bool standbys_show_it = s.failover == (epoch == 0 ? State::kNone : State::kReplayed);
    next.add_if(standbys_show_it && (s.has_begun || without == Rule::kLeaseDoesNotCount),
                [&](State& n) { n.confirmed[epoch] = true; });
    // A get, or an earlier put, has left a hint.
    next.add_if(slot.key == kA, [&](State& n) { n.known = slot.version; });
    next.add_if(s.first == 0 && (s.has_begun || without == Rule::kFirstSightFollowsItsBeginning),
                [&](State& n) {
                  n.first = slot.version;
                  n.epoch = epoch;
                });

    const bool has_its_key = (deed.key == kA && deed.version == slot.version) ||
                             (s.known != 0 && slot.version >= s.known && slot.version - s.known < kJump);
    const bool ends = s.has_begun && s.first != 0 && slot.key != kNoKey &&
                      (slot.version > s.first || without == Rule::kVersionIsHigher) &&
                      (slot.plain || without == Rule::kOverwriterIsPlain) &&
                      (has_its_key || without == Rule::kOverwriterHasItsKey) &&
                      (epoch == s.epoch || without == Rule::kBothSightsInOneEpoch) &&
                      (s.confirmed[epoch] || without == Rule::kStandbysShowTheEpoch);
    next.add_if(ends, [](State& n) { n.is_wrong = !n.was_overwritten; });
  }

  void steps(const State& s, Next& next) const {
    next.add_if(!s.has_begun, [](State& n) { n.has_begun = true; });
    fail_over(s, next);
    const uint8_t epochs = s.failover == State::kReplayed ? 2 : 1;
    for (uint8_t epoch = 0; epoch < epochs; ++epoch) {
      write(s, epoch, next);
      wait(s, epoch, next);
    }
  }

  static bool is_good(const State& s) { return !s.is_wrong; }
};

TEST(WaiterModel, EndsOnlyBesideAPlainPutOfItsKey) {
  const Finding finding = search(Waiters{Rule::kAll});
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(WaiterModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kLeaseDoesNotCount); ++rule)
    EXPECT_FALSE(search(Waiters{static_cast<Rule>(rule)}).holds) << "rule " << rule;
}

}  // namespace
}  // namespace tessera::model
