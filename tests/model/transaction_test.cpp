// The design of transactions, over keys whose single writes are atomic: two transactions, a plain
// put and gets, on three keys. Any write may end as unknown, and then lands at once, later or never.
//
// Other clients and keepers are not modelled one by one. A fence may come at any time. A finish, an undo or a
// collection may come at any time after anyone could have learnt that it is allowed.
//
// `truth` is what the keys hold if each transaction takes effect at one instant: at its commit, or at its
// check if it has one. Every answer, and every restore, is compared with that.
//
// guard_test.cpp has abandoned records, request ids, expiry and lost keys.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out.
  kTicketOfIntent,
  kFinishKeepsFence,
  kFence,
  kCommitNeedsTicket,
  kFinishBeforeCollect,
  kRewriteNeedsLock,
  kUnknownIntentAborts,
  kGoneProvesNothing,
  kOneLookAtAnchor,
  kGetReadsAgain,
  kGetWaitsForCheck,
};

constexpr int kKeys = 3;
constexpr int kOwners = 2;

// A value is named by its writer, and is also the version that users see.
constexpr uint8_t kFirstValue = 1;
constexpr uint8_t kPutValue = 2;
constexpr uint8_t value_of(int owner) { return 3 + owner; }
constexpr uint8_t bit(int number) { return 1 << number; }

struct Program {
  // For each key: Put, put on Condition of its version, Verify its version, Read under a lock, or '-'.
  std::string_view steps;
  int anchor;
  bool has_ticket = false;
  bool locks_first = false;  // It locks every key, and then rewrites the locks of those that it puts.

  bool writes(int key) const { return steps[key] == 'P' || steps[key] == 'C'; }
  bool tests(int key) const { return steps[key] == 'C' || steps[key] == 'V'; }
  bool needs_intent(int key) const { return key != anchor && steps[key] != '-' && steps[key] != 'V'; }
  bool hides() const { return steps.find('V') != std::string_view::npos; }
};

constexpr std::array kPrograms{
    Program{"PPV", 0},
    Program{"CC-", 0, true},
    Program{"CC-", 1, true},
    Program{"PP-", 0, false, true},
    Program{"-CC", 1, true},
    Program{"CP-", 0},
    Program{"PP-", 1},
    Program{"VC-", 1},
    Program{"PRP", 0},
    Program{"CV-", 0},
    Program{"RP-", 0, false, true},
};

enum class Fate : uint8_t { kOpen, kChecking, kCommitted, kGone };

class Transactions {
 public:
  struct Record {
    uint8_t value = kFirstValue;
    bool fenced = false;
    uint8_t intent = 0;  // Its owner's value, or 0 for none.
    bool changes = false;
    bool intent_fenced = false;
    uint8_t decisions = 0;  // By owner.
  };
  enum class Phase : uint8_t {
    kNew,
    kAnchor,
    kIntents,
    kRewrites,
    kCheck,
    kCommit,
    kFence,
    kUndo,
    kAnswered
  };
  enum class Guess : uint8_t { kNone, kWillCommit, kWillNot };
  struct Owner {
    Phase phase = Phase::kNew;
    std::array<uint8_t, kKeys> read{};
    uint8_t done = 0;    // By key, in this phase.
    uint8_t placed = 0;  // By key: an intent has been there.
    uint8_t late = 0;    // By key: a write that ended as unknown may still land.
    Guess guess = Guess::kNone;
    bool committed = false;
    bool told_not_applied = false;
    bool may_finish = false;
    uint8_t may_undo = 0;  // By key.
  };
  enum class Look : uint8_t { kNew, kKey, kAnchor };
  struct Get {
    Look next = Look::kNew;
    uint8_t key = 0;
    uint8_t allowed = 0;  // By value: the key has had it since the get began.
    uint8_t gone = 0;     // The intent whose attempt it has seen as gone.
    Record seen;
  };
  struct State {
    std::array<Record, kKeys> keys;
    std::array<uint8_t, kKeys> truth{kFirstValue, kFirstValue, kFirstValue};
    std::array<Owner, kOwners> owners;
    Get get;
    bool has_put = false;
    bool wrong = false;  // It counts once no guess is open.
  };

  Transactions(Program first, Program second, Rule without) : programs_{first, second}, without_(without) {}

  void steps(const State& state, Successors<State>& successors) const {
    // Runs a change on a copy. One that returns false cannot happen now.
    const auto step = [&](auto&& change) {
      if (State next = state; change(next) && settle(next)) successors.all.push_back(next);
    };
    for (int owner = 0; owner < kOwners; ++owner) {
      owner_steps(state, owner, step);
      step([&](State& s) { return s.owners[owner].placed != 0 && (fence(s, owner), true); });
      step([&](State& s) { return collect(s, owner); });
      for (int key = 0; key < kKeys; ++key) {
        step([&](State& s) { return s.owners[owner].may_finish && resolve(s, owner, key, true); });
        step(
            [&](State& s) { return (s.owners[owner].may_undo & bit(key)) && resolve(s, owner, key, false); });
        step([&](State& s) { return land_late(s, owner, key); });
      }
    }
    for (int key = 0; key < kKeys; ++key) {
      if (program(0).steps[key] == '-' && program(1).steps[key] == '-') continue;
      step([&](State& s) { return put(s, key); });
      step([&](State& s) { return advance_get(s, key); });
    }
  }

  bool is_good(const State& s) const {
    if (std::ranges::count(s.owners, Guess::kWillCommit, &Owner::guess) != 0) return true;
    for (int key = 0; key < kKeys; ++key) {
      const Record& record = s.keys[key];
      const bool decided = record.changes && fate(s, record.intent - value_of(0)) == Fate::kCommitted;
      if ((decided ? record.intent : record.value) != s.truth[key]) return false;
    }
    return !s.wrong && std::ranges::none_of(s.owners, [](const Owner& owner) {
      return owner.committed && owner.told_not_applied;
    });
  }

 private:
  bool keeps(Rule rule) const { return rule != without_; }
  const Program& program(int owner) const { return programs_[owner]; }
  uint8_t ticket(const State& s, int owner) const {
    return program(owner).has_ticket ? s.owners[owner].read[program(owner).anchor] : 0;
  }
  static void take_effect(State& s, int key, uint8_t value) {
    s.truth[key] = value;
    if (s.get.next != Look::kNew && s.get.key == key) s.get.allowed |= bit(value);
  }

  // ---- What a plan does to one record ----

  Fate fate(const State& s, int owner) const {
    const Record& anchor = s.keys[program(owner).anchor];
    if (anchor.decisions & bit(owner)) return Fate::kCommitted;
    if (anchor.intent == value_of(owner)) return program(owner).hides() ? Fate::kChecking : Fate::kOpen;
    if (ticket(s, owner) == 0) return Fate::kGone;
    if (anchor.intent == ticket(s, owner) && keeps(Rule::kTicketOfIntent))
      return anchor.intent_fenced ? Fate::kGone : Fate::kOpen;
    return anchor.value == ticket(s, owner) && !anchor.fenced ? Fate::kOpen : Fate::kGone;
  }

  bool resolve(State& s, int owner, int key, bool committed) const {
    Record& record = s.keys[key];
    if (record.intent != value_of(owner)) return false;
    if (committed && record.changes) {
      record.value = record.intent;
      record.fenced = record.intent_fenced && keeps(Rule::kFinishKeepsFence);
    }
    record = {.value = record.value, .fenced = record.fenced, .decisions = record.decisions};
    return true;
  }

  Fate fence(State& s, int owner) const {
    const Fate before = fate(s, owner);
    const int anchor = program(owner).anchor;
    if (before == Fate::kCommitted || before == Fate::kGone) return before;
    if (!keeps(Rule::kFence)) {
      s.owners[owner].may_undo |= s.owners[owner].placed & ~bit(anchor);
    } else if (!resolve(s, owner, anchor, false)) {
      (s.keys[anchor].intent == ticket(s, owner) ? s.keys[anchor].intent_fenced : s.keys[anchor].fenced) =
          true;
    }
    return before;
  }

  bool place(State& s, int owner, int key) const {
    Record& record = s.keys[key];
    Owner& self = s.owners[owner];
    const Program& its = program(owner);
    if (record.intent != 0 || (its.tests(key) && record.value != self.read[key])) return false;
    record.intent = value_of(owner);
    record.changes = key != its.anchor && its.writes(key) && !its.locks_first;
    if (its.locks_first || its.steps[key] == 'R') self.read[key] = record.value;
    self.placed |= bit(key);
    return true;
  }

  void linearize(State& s, int owner) const {
    for (int key = 0; key < kKeys; ++key) {
      const uint8_t read = s.owners[owner].read[key];
      s.wrong = s.wrong || (read != 0 && read != s.truth[key]);
      if (program(owner).writes(key)) take_effect(s, key, value_of(owner));
    }
  }

  bool commit(State& s, int owner) const {
    const Program& its = program(owner);
    Record& anchor = s.keys[its.anchor];
    if (anchor.intent != 0 && anchor.intent != value_of(owner)) return false;
    if (fate(s, owner) == Fate::kGone && keeps(Rule::kCommitNeedsTicket)) return false;
    if (its.tests(its.anchor) && anchor.value != s.owners[owner].read[its.anchor]) return false;
    resolve(s, owner, its.anchor, false);
    if (its.writes(its.anchor)) anchor = {.value = value_of(owner), .decisions = anchor.decisions};
    for (int key = 0; key < kKeys; ++key)
      anchor.decisions |= key != its.anchor && its.writes(key) ? bit(owner) : 0;
    s.owners[owner].committed = true;
    if (!its.hides()) linearize(s, owner);
    return true;
  }

  bool collect(State& s, int owner) const {
    const Program& its = program(owner);
    for (int key = 0; key < kKeys && keeps(Rule::kFinishBeforeCollect); ++key) {
      if (its.writes(key) && s.keys[key].intent == value_of(owner)) return false;
    }
    s.keys[its.anchor].decisions &= ~bit(owner);
    return true;
  }

  static bool put(State& s, int key) {
    if (s.keys[key].intent != 0 || std::exchange(s.has_put, true)) return false;
    s.keys[key] = {.value = kPutValue, .decisions = s.keys[key].decisions};
    take_effect(s, key, kPutValue);
    return true;
  }

  // ---- What an owner does ----

  static bool give_up(State& s, int owner) {
    s.owners[owner].phase = Phase::kAnswered;
    s.owners[owner].told_not_applied = true;
    s.owners[owner].may_undo = bit(kKeys) - 1;
    return true;
  }

  static bool enter(Owner& owner, Phase phase) {
    owner.phase = phase;
    owner.done = 0;
    return true;
  }

  bool land_late(State& s, int owner, int key) const {
    Owner& self = s.owners[owner];
    if ((std::exchange(self.late, self.late & ~bit(key)) & bit(key)) == 0) return false;
    const bool is_commit = key == program(owner).anchor && (self.done & bit(key)) != 0;
    return is_commit ? commit(s, owner) : place(s, owner, key);
  }

  // A linearizable get would wait, and the get below shows that the real one is linearizable.
  bool is_hidden(const State& s, int key) const {
    const uint8_t intent = s.keys[key].intent;
    return intent != 0 && (fate(s, intent - value_of(0)) == Fate::kChecking ||
                           s.owners[intent - value_of(0)].guess == Guess::kWillCommit);
  }

  bool begin(State& s, int owner) const {
    for (int key = 0; key < kKeys; ++key) {
      if (!program(owner).tests(key)) continue;
      if (is_hidden(s, key)) return false;
      s.owners[owner].read[key] = s.truth[key];
    }
    return enter(s.owners[owner], program(owner).has_ticket ? Phase::kIntents : Phase::kAnchor);
  }

  // The check is the transaction's instant only if it goes on to commit, so both futures are tried.
  bool check(State& s, int owner, Guess guess) const {
    const auto key = static_cast<int>(program(owner).steps.find('V'));
    if (is_hidden(s, key) || s.truth[key] != s.owners[owner].read[key]) return false;
    s.owners[owner].guess = guess;
    if (guess == Guess::kWillCommit) linearize(s, owner);
    return enter(s.owners[owner], Phase::kCommit);
  }

  void intent_steps(const State& state, int owner, auto&& step) const {
    const Program& its = program(owner);
    const bool rewrites = state.owners[owner].phase == Phase::kRewrites;
    bool all_done = true;
    for (int key = 0; key < kKeys; ++key) {
      if (!its.needs_intent(key) || (rewrites && !its.writes(key)) || (state.owners[owner].done & bit(key)))
        continue;
      all_done = false;
      step([&](State& s) {
        s.owners[owner].done |= bit(key);
        if (!rewrites) return place(s, owner, key);
        if (!keeps(Rule::kRewriteNeedsLock)) s.keys[key].intent = value_of(owner);
        s.keys[key].changes = true;
        return s.keys[key].intent == value_of(owner);
      });
      step([&](State& s) {
        s.owners[owner].late |= rewrites ? 0 : bit(key);
        s.owners[owner].done |= bit(key);
        return !keeps(Rule::kUnknownIntentAborts) || give_up(s, owner);
      });
    }
    const Phase next = its.locks_first && !rewrites ? Phase::kRewrites
                       : its.hides()                ? Phase::kCheck
                                                    : Phase::kCommit;
    if (all_done) step([&](State& s) { return enter(s.owners[owner], next); });
  }

  void owner_steps(const State& state, int owner, auto&& step) const {
    const int anchor = program(owner).anchor;
    const Phase phase = state.owners[owner].phase;
    if (phase > Phase::kNew && phase <= Phase::kCommit) step([&](State& s) { return give_up(s, owner); });
    if (phase == Phase::kNew) step([&](State& s) { return begin(s, owner); });
    if (phase == Phase::kAnchor) {
      step([&](State& s) { return place(s, owner, anchor) && enter(s.owners[owner], Phase::kIntents); });
      step([&](State& s) { return (s.owners[owner].late |= bit(anchor)) && give_up(s, owner); });
    }
    if (phase == Phase::kIntents || phase == Phase::kRewrites) intent_steps(state, owner, step);
    for (const Guess guess : {Guess::kWillCommit, Guess::kWillNot}) {
      if (phase == Phase::kCheck) step([&](State& s) { return check(s, owner, guess); });
    }
    if (phase == Phase::kCommit) {
      step([&](State& s) { return commit(s, owner) && enter(s.owners[owner], Phase::kAnswered); });
      step([&](State& s) {
        s.owners[owner].phase = Phase::kFence;
        s.owners[owner].late |= bit(anchor);
        s.owners[owner].done |= bit(anchor);
        return true;
      });
    }
    if (phase == Phase::kFence) {
      step([&](State& s) {
        const Fate found = fence(s, owner);
        s.owners[owner].phase = found == Fate::kGone ? Phase::kUndo : Phase::kAnswered;
        const bool is_sure = found != Fate::kGone || !keeps(Rule::kGoneProvesNothing);
        return found == Fate::kCommitted || !is_sure || give_up(s, owner);
      });
    }
    // Only an intent that has survived proves that there was no decision. Otherwise the outcome stays
    // unknown.
    for (int key = 0; key < kKeys && phase == Phase::kUndo; ++key) {
      step([&](State& s) {
        return program(owner).writes(key) && resolve(s, owner, key, false) && give_up(s, owner);
      });
    }
  }

  // ---- What a get does ----

  bool advance_get(State& s, int key) const {
    Get& get = s.get;
    const auto answer = [&](uint8_t value) {
      s.wrong = s.wrong || (get.allowed & bit(value)) == 0;
      get = {};
      return true;
    };
    // One that began before its first look would only be allowed more answers.
    if (get.next == Look::kNew) get = {Look::kKey, static_cast<uint8_t>(key), bit(s.truth[key])};
    if (key != get.key) return false;
    if (get.next == Look::kKey) get.seen = s.keys[key];
    const Record seen = get.seen;
    if (seen.intent == 0 || seen.intent == get.gone) return answer(seen.value);
    const int owner = seen.intent - value_of(0);
    if (!seen.changes && !program(owner).hides()) return answer(seen.value);
    // The sight of an intent on the anchor is itself the look at the anchor.
    const bool on_anchor = key == program(owner).anchor && keeps(Rule::kOneLookAtAnchor);
    if (std::exchange(get.next, Look::kAnchor) == Look::kKey && !on_anchor) return true;
    const Fate found = fate(s, owner);
    if (found == Fate::kCommitted) return answer(seen.changes ? seen.intent : seen.value);
    if (found == Fate::kOpen || !keeps(found == Fate::kGone ? Rule::kGetReadsAgain : Rule::kGetWaitsForCheck))
      return answer(seen.value);
    get = {Look::kKey, get.key, get.allowed, found == Fate::kGone ? seen.intent : get.gone};
    return true;
  }

  // Notes what others could now learn. False if the step refutes a guess.
  bool settle(State& s) const {
    for (int owner = 0; owner < kOwners; ++owner) {
      Owner& self = s.owners[owner];
      if (self.committed && self.guess == Guess::kWillNot) return false;
      if (self.committed) self.guess = Guess::kNone;
      self.may_finish = self.may_finish || self.committed;
      if (fate(s, owner) == Fate::kGone) self.may_undo |= self.placed;
    }
    return true;
  }

  std::array<Program, kOwners> programs_;
  Rule without_;
};

Finding search_all_pairs(Rule without) {
  Finding all;
  for (size_t first = 0; first < kPrograms.size(); ++first) {
    for (size_t second = 0; second <= first && all.holds; ++second) {
      const Finding pair = search(Transactions(kPrograms[first], kPrograms[second], without));
      all = {pair.holds, all.states + pair.states};
    }
  }
  return all;
}

TEST(TransactionModel, KeepsItsPromises) {
  const Finding finding = search_all_pairs(Rule::kAll);
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(TransactionModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kGetWaitsForCheck); ++rule)
    EXPECT_FALSE(search_all_pairs(static_cast<Rule>(rule)).holds) << "rule " << rule;
}

}  // namespace
}  // namespace tessera::model
