// The design of transactions, where it meets abandoned records, request ids, expiry and lost keys. A record's
// guard is its intent, its decisions and its fence.
//
// One trade of two keys is tried twice under one request id, perhaps at once. An attempt's write is logged
// and then published, and can be published for as long as its key has no newer record, even after the attempt
// has ended. All other writes take one step. `truth` is what users may see, if a trade takes effect at its
// commit.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "model/search.h"

namespace tessera::model {
namespace {

enum class Rule : uint8_t {
  kAll,
  // Each of these takes one out.
  kOutbidKeepsIntent,
  kOutbidKeepsDecisions,
  kOutbidKeepsFence,
  kOutbidKeepsVersion,
  kRefusalOutbidsFirst,
  kRefusalEndsOwnIntentFirst,

  kOnlyCommitSpendsId,
  kLateCommitRenewsId,
  kWritesShareTheAttemptsAge,
  kCollectionKeepsId,
  kRefusalLooksForId,

  kIdOutlivesValue,
  kDecisionOutlivesValue,
  kIntentOutlivesValue,
  kGetOfExpiredValueAwaitsIntent,
  kPlanSeesExpiry,

  kLostAnchorIsNoAbort,
  kIntentCountsLosses,
  kLostKeyHoldsDecision,
  kNoCommitAcrossALoss,
  kLossReplaysEveryLog,
  kRefillKeepsGuard,
};

struct Guards {
  static constexpr uint8_t kAnchor = 0;
  static constexpr uint8_t kOther = 1;
  // A value is also the version that users see. All but that of the plain put expire at the horizon.
  static constexpr uint8_t kAbsent = 0;
  static constexpr uint8_t kFirst = 1;
  static constexpr uint8_t kPut = 2;
  static constexpr uint8_t kTraded = 3;      // Plus the attempt's number.
  static constexpr uint8_t kRenumbered = 8;  // Set in a value that has got another version.
  // In ticks. An attempt that begins no later than the tick of a commit must not commit too.
  static constexpr uint8_t kLongestAttempt = 1;
  static constexpr uint8_t kIdLife = 2;

  enum class Fate : uint8_t { kOpen, kCommitted, kGone, kLost };
  enum class Phase : uint8_t { kNew, kLock, kIntent, kCommit, kRefused, kUnknown, kEnded };
  struct Record {
    uint8_t value = kFirst;
    bool fenced = false;
    uint8_t intent = 0;     // Its attempt's value, or 0 for none.
    uint8_t decisions = 0;  // By attempt.
    uint8_t id_ends = 0;
  };
  struct Logged {
    Phase by = Phase::kNew;  // That means that there is none.
    Record record;

    bool is_on(int key) const { return by != Phase::kNew && key == key_of(by); }
  };
  struct Attempt {
    Phase phase = Phase::kNew;
    std::array<uint8_t, 2> read{};
    uint8_t began = 0;
    bool knew_of_loss = false;  // Its intent names the count of losses of the anchor's shard.
    Logged logged;
    bool may_finish = false;
    bool may_undo = false;
    bool precedes_loss = false;
  };
  struct State {
    std::array<Record, 2> keys;
    std::array<uint8_t, 2> truth{kFirst, kFirst};
    std::array<bool, 2> given_up{};
    std::array<bool, 2> had_loss{};
    std::array<Attempt, 2> attempts;
    uint8_t now = 0;
    uint8_t repeats_before = 0;  // An attempt that began before this tick is a repeat.
    bool past_horizon = false;
    bool has_put = false;
    bool wrong = false;
  };
  using Next = Successors<State>;

  Rule without;
  std::array<bool, 2> wants_ticket;  // By attempt. Otherwise it locks the anchor.

  bool keeps(Rule rule) const { return rule != without; }
  static int key_of(Phase phase) { return phase == Phase::kIntent ? kOther : kAnchor; }
  static uint8_t contents(uint8_t value) { return value % kRenumbered; }
  static uint8_t renumbered(uint8_t value) { return value == kAbsent ? value : value | kRenumbered; }
  static bool has_expired(const State& s, uint8_t value) {
    return s.past_horizon && value != kAbsent && contents(value) != kPut;
  }
  static bool is_claimed(const State& s, int key) {
    return std::ranges::any_of(s.attempts, [&](const Attempt& each) { return each.logged.is_on(key); });
  }
  static bool remembers_id(const State& s) { return s.keys[kAnchor].id_ends > s.now; }
  bool has_ticket(const State& s, int a) const {
    return wants_ticket[a] && s.attempts[a].read[kAnchor] != kAbsent;
  }
  bool is_young(const State& s, int a) const {
    return s.now <= s.attempts[a].began + kLongestAttempt || !keeps(Rule::kWritesShareTheAttemptsAge);
  }

  // Returns the key's new record, which overtakes those that were logged on the old one.
  static Record& write(State& s, int key) {
    for (Attempt& each : s.attempts) {
      if (each.logged.is_on(key)) each.logged = {};
    }
    return s.keys[key];
  }

  Fate fate(const State& s, int a) const {
    const Record& anchor = s.keys[kAnchor];
    if (s.given_up[kAnchor]) return keeps(Rule::kLostAnchorIsNoAbort) ? Fate::kLost : Fate::kGone;
    if ((anchor.decisions & (1 << a)) != 0) return Fate::kCommitted;
    if (has_ticket(s, a) ? anchor.value == s.attempts[a].read[kAnchor] && !anchor.fenced
                         : anchor.intent == kTraded + a)
      return Fate::kOpen;
    const bool lost_since = s.had_loss[kAnchor] && !s.attempts[a].knew_of_loss;
    return lost_since && keeps(Rule::kIntentCountsLosses) ? Fate::kLost : Fate::kGone;
  }

  // ---- An attempt's owner ----

  void begin(State& s, int a, std::array<uint8_t, 2> read) const {
    s.attempts[a] = {.read = read, .began = s.now, .knew_of_loss = s.had_loss[kAnchor]};
    s.attempts[a].phase = has_ticket(s, a) ? Phase::kIntent : Phase::kLock;
  }

  void plan(State& s, int a) const {
    Attempt& self = s.attempts[a];
    const int key = key_of(self.phase);
    Record record = s.keys[key];
    if (key == kAnchor && remembers_id(s)) {
      s.wrong = s.repeats_before == 0;
      self.phase = Phase::kEnded;
      return;
    }
    if ((record.intent != 0 && record.intent != kTraded + a) || !is_young(s, a)) return;
    const bool expired = record.intent == 0 && has_expired(s, record.value) && keeps(Rule::kPlanSeesExpiry);
    if (record.value != self.read[key] || expired) {
      self.phase = Phase::kRefused;
      return;
    }
    record.intent = kTraded + a;
    if (self.phase == Phase::kCommit) {
      if (fate(s, a) != Fate::kOpen || (self.precedes_loss && keeps(Rule::kNoCommitAcrossALoss))) return;
      record = {.value = record.intent, .decisions = record.decisions};
      record.decisions |= 1 << a;
      record.id_ends = s.now + kIdLife;
    }
    self.logged = {self.phase, record};
  }

  // By the owner's CAS, or by a replay.
  void publish(State& s, int a) const {
    Attempt& self = s.attempts[a];
    const Logged logged = self.logged;
    Record& record = write(s, key_of(logged.by));
    record = logged.record;
    if (logged.by == Phase::kLock && !keeps(Rule::kOnlyCommitSpendsId)) record.id_ends = s.now + kIdLife;
    if (logged.by != Phase::kCommit) {
      if (self.phase == logged.by) self.phase = logged.by == Phase::kLock ? Phase::kIntent : Phase::kCommit;
      return;
    }
    if (keeps(Rule::kLateCommitRenewsId)) record.id_ends = s.now + kIdLife;
    s.wrong = self.phase == Phase::kEnded || self.began < s.repeats_before;
    for (const int key : {kAnchor, kOther}) {
      s.wrong = s.wrong || contents(self.read[key]) != contents(s.truth[key]);
      s.truth[key] = record.value;
    }
    s.repeats_before = s.now + 1;
    self.may_finish = true;
    self.phase = Phase::kEnded;
  }

  // After an unknown commit, the client's next write of either key comes later, even if that writes nothing.
  bool may_refuse_next_write(const State& s, int a, int key) const {
    return !s.had_loss[key] && (!s.attempts[a].logged.is_on(key) || !keeps(Rule::kRefusalOutbidsFirst)) &&
           (s.keys[key].intent != kTraded + a || !keeps(Rule::kRefusalEndsOwnIntentFirst));
  }

  void owner_steps(const State& s, int a, Next& next) const {
    const Attempt& self = s.attempts[a];
    const bool writes = self.phase >= Phase::kLock && self.phase <= Phase::kCommit;
    const bool has_logged = self.logged.by != Phase::kNew;
    // A batch names the same versions each time, and a function reads them again.
    const bool begins = self.phase == Phase::kNew && (a == 0 || s.attempts[0].phase != Phase::kNew);
    next.add_if(begins, [&](State& n) { begin(n, a, {kFirst, kFirst}); });
    next.add_if(begins && a == 1, [&](State& n) { begin(n, a, s.truth); });
    next.add_if(writes && !has_logged && !s.given_up[key_of(self.phase)], [&](State& n) { plan(n, a); });
    next.add_if(has_logged, [&](State& n) { publish(n, a); });
    next.add_if(has_logged && self.phase == Phase::kCommit,
                [&](State& n) { n.attempts[a].phase = Phase::kUnknown; });
    next.add_if(self.phase == Phase::kUnknown &&
                    (may_refuse_next_write(s, a, kAnchor) || may_refuse_next_write(s, a, kOther)),
                [&](State& n) { n.attempts[a].phase = Phase::kEnded; });
    const auto give_up = [&](State& n) {
      n.attempts[a].phase = Phase::kEnded;
      n.attempts[a].may_undo = true;
    };
    next.add_if(writes && self.logged.by != Phase::kCommit, give_up);
    next.add_if(self.phase == Phase::kRefused && !s.given_up[kAnchor] && is_young(s, a), [&](State& n) {
      const bool says_repeated = remembers_id(s) && keeps(Rule::kRefusalLooksForId);
      n.wrong = !says_repeated && self.began < s.repeats_before;
      give_up(n);
    });
  }

  // ---- Anyone ----

  void resolver_steps(const State& s, int a, Next& next) const {
    const Attempt& its = s.attempts[a];
    const Fate found = fate(s, a);
    const bool shows_intent = s.keys[kOther].intent == kTraded + a && !s.given_up[kOther];
    next.add_if(found == Fate::kOpen, [&](State& n) {
      Record& anchor = write(n, kAnchor);
      has_ticket(s, a) ? void(anchor.fenced = true) : void(anchor.intent = 0);
      n.attempts[a].may_undo = true;
    });
    next.add_if(shows_intent && found == Fate::kGone, [&](State& n) { n.attempts[a].may_undo = true; });
    next.add_if(shows_intent && its.may_undo, [&](State& n) { write(n, kOther).intent = 0; });
    next.add_if(shows_intent && its.may_finish,
                [&](State& n) { write(n, kOther) = {.value = s.keys[kOther].intent}; });
    const bool may_have_intent = shows_intent || (s.given_up[kOther] && keeps(Rule::kLostKeyHoldsDecision));
    next.add_if(found == Fate::kCommitted && !may_have_intent, [&](State& n) {
      write(n, kAnchor).decisions &= ~(1 << a);
      if (!keeps(Rule::kCollectionKeepsId)) n.keys[kAnchor].id_ends = 0;
    });
  }

  void outbid(State& s, int key) const {
    Record& copy = write(s, key);
    if (!keeps(Rule::kOutbidKeepsIntent)) copy.intent = 0;
    if (!keeps(Rule::kOutbidKeepsDecisions)) copy.decisions = 0;
    if (!keeps(Rule::kOutbidKeepsFence)) copy.fenced = false;
    if (!keeps(Rule::kOutbidKeepsVersion)) copy.value = renumbered(copy.value);
  }

  static Record& replace(State& s, int key, uint8_t value) {
    Record& record = write(s, key);
    s.truth[key] = record.value = value;
    record.fenced = false;
    record.intent = 0;
    return record;
  }

  void key_steps(const State& s, int key, Next& next) const {
    const bool is_free = s.keys[key].intent == 0;
    const bool expired = has_expired(s, s.keys[key].value);
    // Any client may have an abandoned record here.
    next.add_if(true, [&](State& n) { outbid(n, key); });
    next.add_if(is_free && !s.has_put, [&](State& n) {
      replace(n, key, kPut);
      n.has_put = true;
    });
    // A get says "absent" by the horizon alone, and writes nothing.
    const bool is_open = !is_free && fate(s, s.keys[key].intent - kTraded) == Fate::kOpen;
    next.add_if(expired && !is_claimed(s, key) &&
                    (is_free || (is_open && !keeps(Rule::kGetOfExpiredValueAwaitsIntent))),
                [&](State& n) { n.truth[key] = kAbsent; });
    next.add_if(expired && (is_free || !keeps(Rule::kIntentOutlivesValue)), [&](State& n) {
      Record& ghost = replace(n, key, kAbsent);
      if (!keeps(Rule::kIdOutlivesValue)) ghost.id_ends = 0;
      if (!keeps(Rule::kDecisionOutlivesValue)) ghost.decisions = 0;
    });
    next.add_if(!s.had_loss[kAnchor] && !s.had_loss[kOther], [&](State& n) {
      write(n, key);
      n.given_up[key] = n.had_loss[key] = true;
      for (Attempt& attempt : n.attempts) {
        attempt.precedes_loss = attempt.phase != Phase::kNew;
        if (attempt.logged.by == Phase::kCommit && keeps(Rule::kLossReplaysEveryLog)) attempt.logged = {};
      }
    });
  }

  // The slot is emptied, or gets its last record back from the archive, under a new version.
  void given_up_steps(const State& s, int key, Next& next) const {
    next.add_if(true, [&](State& n) {
      n.given_up[key] = false;
      n.keys[key] = {.value = kAbsent};
      n.truth[key] = kAbsent;
      if (key == kAnchor) n.repeats_before = 0;  // The request id is lost with its key.
    });
    next.add_if(true, [&](State& n) {
      Record& record = n.keys[key];
      n.given_up[key] = false;
      record.value = renumbered(record.value);
      if (s.truth[key] == s.keys[key].value) n.truth[key] = record.value;
      if (!keeps(Rule::kRefillKeepsGuard)) record = {.value = record.value, .id_ends = record.id_ends};
    });
  }

  void steps(const State& s, Next& next) const {
    for (const int a : {0, 1}) {
      owner_steps(s, a, next);
      resolver_steps(s, a, next);
    }
    for (const int key : {kAnchor, kOther})
      s.given_up[key] ? given_up_steps(s, key, next) : key_steps(s, key, next);
    next.add_if(s.now < kIdLife && s.attempts[0].phase != Phase::kNew, [](State& n) { ++n.now; });
    next.add_if(!s.past_horizon, [](State& n) { n.past_horizon = true; });
  }

  // Whether the key shows the truth, or else answers "lost".
  bool is_true(const State& s, int key) const {
    const Record& record = s.keys[key];
    const Fate found = record.intent != 0 ? fate(s, record.intent - kTraded) : Fate::kGone;
    if (s.given_up[key] || found == Fate::kLost) return true;
    const uint8_t value = found == Fate::kCommitted ? record.intent : record.value;
    return value == s.truth[key] || (has_expired(s, value) && s.truth[key] == kAbsent);
  }

  bool is_good(const State& s) const { return !s.wrong && is_true(s, kAnchor) && is_true(s, kOther); }
};

Finding search_all_kinds(Rule without) {
  Finding all;
  for (const bool first : {true, false}) {
    for (const bool second : {false, true}) {
      const Finding one = search(Guards{without, {first, second}});
      if (!one.holds) return one;
      all.states += one.states;
    }
  }
  return all;
}

TEST(GuardModel, TradesOnceAndWhole) {
  const Finding finding = search_all_kinds(Rule::kAll);
  EXPECT_TRUE(finding.holds);
  std::cout << finding.states << " states\n";
}

TEST(GuardModel, NeedsEachRule) {
  for (int rule = 1; rule <= static_cast<int>(Rule::kRefillKeepsGuard); ++rule)
    EXPECT_FALSE(search_all_kinds(static_cast<Rule>(rule)).holds) << "rule " << rule;
}

}  // namespace
}  // namespace tessera::model
