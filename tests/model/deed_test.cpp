// Deeds and latches beside claims and held numbers, on one slot. Keys A and B have the same fingerprint and
// latch. See format/deed.h.
//
// A replay, a write in doubt and a transaction rest on two things: no two records that a replay could apply
// have one number, and no record replaces a key that it has not read, unless both are plain puts of that key.
// So that is what is checked. A writer may give up or lose its connection at any step.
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
  kDeedNamesItsKey,
  kDeedNamesItsVersion,
  kOnlyUnderTheLatch,
  kOnlyOnAnUnclaimedSlot,
  kOnlyOnAPlainRecord,
  kOverwrittenBeforeTheRelease,
  kNumberIsKeptOrLeft,
  kBreakerCutsTheHolder,
  kBreakerErasesTheDeed,
  kFoldGivesDeedsOnlyToStandbys,
  kHeldNumberEndsWithItsEpoch,
  kInsertLeavesItsDeedLast,
  kUpdateLeavesItsDeedFirst,
  kKeepingOverwritesTheDeed,
};

constexpr int kJump = 4;
constexpr int kMostClaims = 2;

enum class Start : uint8_t {
  kWithItsDeed,
  kWithALaterDeed,  // As an abandoned claim leaves it, after the index has been copied to an heir.
  kAtLevel3,
  kEmpty,
};
struct Bounds {
  uint8_t records;
  uint8_t faults;
  Start start;
};

struct Deeds {
  enum Key : uint8_t { kNoKey, kA, kB };
  struct Record {
    uint8_t version = 0;  // None has 0.
    Key key = kNoKey;     // A tombstone has none.
    bool plain = false;

    friend auto operator<=>(const Record&, const Record&) = default;
  };
  struct Deed {
    Key key = kNoKey;
    uint8_t version = 0;
  };
  struct Slot {
    Record record;
    uint8_t claims = 0;

    uint8_t granted() const { return record.version + 1 + claims + (record.key == kNoKey ? kJump : 0); }
    friend bool operator==(const Slot&, const Slot&) = default;
  };
  struct Writer {
    enum Step : uint8_t {
      kIdle,
      kLatched,
      kNumbered,
      kLogged,
      kDeedWritten,
      kPublished,
      kEnding
    } step = kIdle;
    Slot base;
    Record record;
    bool has_latch = false;
    bool leaves_deed = false;
    uint8_t held = 0;  // It has kept the number after this version.
  };
  struct State {
    bool has_begun = false;
    bool has_deeds = false;
    Slot slot;
    Deed deed, standbys_deed;
    uint8_t latch = 0;  // Its holder's number plus 1, or kDead.
    std::array<Writer, 2> writers;
    std::array<Record, 3> log;  // Those above the slot, the highest last.
    uint8_t records = 0, faults = 0;
    bool is_wrong = false;
  };
  using Next = Successors<State>;
  static constexpr uint8_t kDead = 3;

  Rule without;
  Bounds bounds;

  static Deed deed_of(Record record) { return record.plain ? Deed{record.key, record.version} : Deed{}; }
  static void set(State& s, Record record) {
    s.slot = {record};
    std::ranges::replace_if(s.log, [&](Record logged) { return logged.version <= record.version; }, Record{});
    for (Writer& writer : s.writers) writer.held = writer.held == record.version ? writer.held : 0;
  }
  static void take_number(Writer& writer, Slot base, Key key, bool plain) {
    writer.step = Writer::kNumbered;
    writer.base = base;
    writer.record = {base.granted(), key, plain};
  }

  void begin(const State& s, int w, Next& next) const {
    const Key key = s.slot.record.key;
    next.add_if(s.has_deeds && (s.latch == 0 || without == Rule::kOnlyUnderTheLatch), [&](State& n) {
      n.writers[w].step = Writer::kLatched;
      n.writers[w].has_latch = n.latch == 0;
      if (n.latch == 0) n.latch = w + 1;
    });
    // These have read the record, and so may be conditional, delete it, or add request ids or a guard.
    for (const Key written : {kNoKey, kA, kB}) {
      if (key == kNoKey ? written == kNoKey : written != kNoKey && written != key) continue;
      for (const bool plain : {false, written != kNoKey}) {
        next.add_if(s.slot.claims < kMostClaims, [&](State& n) {
          ++n.slot.claims;
          take_number(n.writers[w], n.slot, written, plain);
        });
        next.add_if(s.writers[w].held != 0, [&](State& n) {
          n.writers[w].held = 0;
          take_number(n.writers[w], {n.slot.record}, written, plain);
        });
      }
    }
  }

  void read_deed(const State& s, int w, Next& next) const {
    for (const Key key : {kA, kB}) {
      const bool usable =
          s.slot.record.key != kNoKey && s.deed.key != kNoKey &&
          (s.deed.key == key || without == Rule::kDeedNamesItsKey) &&
          (s.deed.version == s.slot.record.version || without == Rule::kDeedNamesItsVersion) &&
          (s.slot.claims == 0 || without == Rule::kOnlyOnAnUnclaimedSlot) &&
          (s.slot.record.plain || without == Rule::kOnlyOnAPlainRecord);
      next.add_if(usable, [&](State& n) {
        take_number(n.writers[w], n.slot, key, true);
        n.is_wrong = n.slot.record.key != key || !n.slot.record.plain;
      });
    }
  }

  void write_deed(State& s, const Writer& writer, bool published) const {
    const bool inserts = writer.base.record.key == kNoKey;
    const bool comes_last = inserts ? without != Rule::kInsertLeavesItsDeedLast
                                    : without == (writer.has_latch ? Rule::kOverwrittenBeforeTheRelease
                                                                   : Rule::kUpdateLeavesItsDeedFirst);
    const bool overwrites = !inserts && writer.record.plain && without != Rule::kKeepingOverwritesTheDeed;
    if (published == comes_last && (writer.has_latch || writer.leaves_deed || overwrites))
      s.deed = writer.leaves_deed ? deed_of(writer.record) : Deed{};
  }

  void write(const State& s, int w, Next& next) const {
    const Writer& writer = s.writers[w];
    const auto step = [&](Writer::Step from, Writer::Step to, auto change) {
      next.add_if(writer.step == from, [&](State& n) {
        n.writers[w].step = to;
        change(n, n.writers[w]);
      });
    };
    const auto end = [](Writer& ending) {
      ending = {.step = ending.has_latch ? Writer::kEnding : Writer::kIdle,
                .has_latch = ending.has_latch,
                .held = ending.held};
    };
    const bool may_log = s.records < bounds.records;
    if (writer.step == Writer::kIdle && may_log) begin(s, w, next);
    if (writer.step == Writer::kLatched) read_deed(s, w, next);
    step(Writer::kLatched, Writer::kEnding, [&](State&, Writer& it) { end(it); });
    step(Writer::kNumbered, Writer::kEnding, [&](State& n, Writer& it) {
      if (it.base.claims > 0 && n.slot == it.base) --n.slot.claims;
      end(it);
    });
    for (const bool leaves : {false, s.has_deeds && writer.record.plain}) {
      if (!may_log) break;
      step(Writer::kNumbered, Writer::kLogged, [&](State& n, Writer& it) {
        ++n.records;
        it.leaves_deed = leaves;
        n.is_wrong = std::ranges::count(n.log, it.record.version, &Record::version) != 0 ||
                     n.slot.record.version == it.record.version;
        if (it.record.version > n.slot.record.version) n.log.front() = it.record;
        std::ranges::sort(n.log);
      });
    }
    step(Writer::kLogged, Writer::kDeedWritten, [&](State& n, Writer& it) { write_deed(n, it, false); });
    // The publish is never sent, or meets a slot whose record has moved, and the record is abandoned.
    step(Writer::kDeedWritten, Writer::kEnding, [&](State&, Writer& it) { end(it); });
    step(Writer::kDeedWritten, Writer::kPublished, [&](State& n, Writer& it) {
      if (n.slot != it.base) return end(it);
      set(n, it.record);
      const bool keeps = !it.leaves_deed || without == Rule::kNumberIsKeptOrLeft;
      if (keeps && it.record.key != kNoKey) it.held = it.record.version;
    });
    step(Writer::kPublished, Writer::kEnding, [&](State& n, Writer& it) {
      write_deed(n, it, true);
      end(it);
    });
    step(Writer::kEnding, Writer::kIdle, [&](State& n, Writer& it) {
      it.has_latch = false;
      if (n.latch == w + 1) n.latch = 0;
    });
    next.add_if(writer.step != Writer::kIdle, [&](State& n) { cut(n, w); });
  }

  static void cut(State& s, int w) {
    s.writers[w] = {};
    if (s.latch == w + 1) s.latch = kDead;
  }

  void seal(State& s) const {
    ++s.faults;
    for (int w = 0; w < 2; ++w) {
      const uint8_t held = s.writers[w].held;
      cut(s, w);
      if (without == Rule::kHeldNumberEndsWithItsEpoch) s.writers[w].held = held;
    }
    s.slot.claims = 0;
  }

  void keep(const State& s, Next& next) const {
    // Nothing says that the holder is dead.
    next.add_if(s.latch != 0, [&](State& n) {
      if (n.latch != kDead && without != Rule::kBreakerCutsTheHolder) cut(n, n.latch - 1);
      if (without != Rule::kBreakerErasesTheDeed) n.deed = {};
      n.latch = 0;
    });
    next.add_if(s.has_deeds, [&](State& n) {
      if (n.faults < bounds.faults) n.standbys_deed = deed_of(n.slot.record);
      if (without == Rule::kFoldGivesDeedsOnlyToStandbys) n.deed = deed_of(n.slot.record);
    });
    // A fold drops an abandoned record.
    for (size_t i = 0; i < s.log.size(); ++i) {
      next.add_if(std::ranges::count(s.writers, s.log[i], &Writer::record) == 0, [&](State& n) {
        n.log[i] = {};
        std::ranges::sort(n.log);
      });
    }
    if (s.faults == bounds.faults) return;
    // The index is copied to a new standby.
    next.add_if(true, [](State& n) { n.standbys_deed = n.deed; });
    // A failover. The last record need not have reached the heir.
    for (const Record highest : {s.log[2], s.log[1]}) {
      next.add_if(true, [&](State& n) {
        seal(n);
        if (highest.version != 0) set(n, highest);
        n.log = {};
        n.deed = std::exchange(n.standbys_deed, {});
        n.latch = 0;
      });
    }
    // A rehash, which is also how an index of level 3 gets deeds.
    next.add_if(true, [&](State& n) {
      seal(n);
      n.log = {};
      n.has_deeds = true;
      n.deed = deed_of(n.slot.record);
      n.standbys_deed = n.faults < bounds.faults ? n.deed : Deed{};
      n.latch = 0;
    });
  }

  void steps(const State& s, Next& next) const {
    next.add_if(!s.has_begun, [&](State& n) {
      n.has_begun = true;
      n.has_deeds = bounds.start != Start::kAtLevel3;
      n.slot.record = bounds.start == Start::kEmpty ? Record{1} : Record{1, kA, true};
      if (n.has_deeds) n.deed = n.standbys_deed = deed_of(n.slot.record);
      if (bounds.start == Start::kWithALaterDeed) n.deed.version += 2;
    });
    if (!s.has_begun) return;
    for (int w = 0; w < 2; ++w) write(s, w, next);
    keep(s, next);
  }

  static bool is_good(const State& s) { return !s.is_wrong; }
};

// Three records and one fault on a full slot take another three million states.
constexpr std::array kBounds{Bounds{3, 0, Start::kWithItsDeed}, Bounds{3, 0, Start::kWithALaterDeed},
                             Bounds{2, 2, Start::kAtLevel3}, Bounds{3, 1, Start::kEmpty}};

TEST(DeedModel, GivesNoNumberTwiceAndReplacesNoOtherKey) {
  for (const Bounds bounds : kBounds) {
    const Finding finding = search(Deeds{Rule::kAll, bounds});
    EXPECT_TRUE(finding.holds);
    std::cout << finding.states << " states\n";
  }
}

TEST(DeedModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kKeepingOverwritesTheDeed); ++rule) {
    const auto holds = [&](Bounds bounds) { return search(Deeds{static_cast<Rule>(rule), bounds}).holds; };
    EXPECT_FALSE(std::ranges::all_of(kBounds, holds)) << "rule " << rule;
  }
}

}  // namespace
}  // namespace tessera::model
