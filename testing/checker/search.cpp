// A depth-first search that places each step as late as it can, earliest deadline first.
//
// Four rules keep it from trying orders that cannot differ:
// - A step that changes nothing is placed as soon as the key allows it.
// - When a blind write is placed, other blind writes that nobody waits to read may have come just before it.
//   They become *spare*: still free to be placed until their end, but no longer bound to be.
//   An unknown write that a later write of its client limits is spare from its start.
// - Of interchangeable steps, only the first is tried.
// - A position is skipped if an equal one has been tried with all of its spare and unknown steps in hand.
#include <algorithm>
#include <deque>
#include <unordered_map>

#include "checker/problem.h"

namespace tessera::checker {
namespace {

// How far the search can back up, and how many positions it remembers. They bound its memory.
constexpr size_t kMaxDepth = 30'000;
constexpr size_t kMaxRemembered = 400'000;

struct State {
  bool present = false;
  Value value;
  VersionId version = kForgotten;
  Expiry expiry;
};

// What may be placed, but need not be.
struct Freedom {
  bool includes(const Freedom& other) const {
    return std::ranges::includes(spare, other.spare) && std::ranges::includes(other.used, used);
  }

  std::vector<uint32_t> spare;  // Sorted steps.
  std::vector<uint32_t> used;   // Sorted Unknowns::tally, once for each unknown write that has been placed.
};

struct Position {
  State state;
  Time horizon = kDawn;           // The earliest end of any step that is pending, spare or yet to start.
  uint32_t started = 0;           // How many steps began by then.
  std::vector<uint32_t> pending;  // The certain ones among them that are not placed, by end.
  Freedom freedom;
  uint32_t last_write = kNoIndex;
};

struct Move {
  enum Kind : uint8_t { kLetSparesLapse, kPlacePending, kPlaceSpare, kPlaceUnknown, kVanish };
  Kind kind = kLetSparesLapse;
  uint32_t step = kNoIndex;
  uint32_t tally = kNoIndex;
};

// Most positions are left by their first move and never returned to, so the others are listed on demand.
struct Frame {
  Position position;
  std::vector<Move> moves;
  size_t tried = 0;
  bool all_listed = false;
};

// Unknown writes with one rule, by start.
struct Unknowns {
  std::vector<uint32_t> steps;
  uint32_t tally = kNoIndex;
};

struct WordsHash {
  size_t operator()(const std::vector<uint32_t>& words) const {
    return std::hash<std::string_view>{}({reinterpret_cast<const char*>(words.data()), words.size() * 4});
  }
};

class Search {
 public:
  Search(const Problem& problem, Orders orders)
      : problem_(problem),
        orders_(orders),
        steps_(problem.steps),
        first_end_from_(steps_.size() + 1, kNever),
        least_clock_from_(first_end_from_) {
    for (auto s = static_cast<uint32_t>(steps_.size()); s-- > 0;) {
      first_end_from_[s] = std::min(first_end_from_[s + 1], steps_[s].end);
      least_clock_from_[s] =
          std::min(least_clock_from_[s + 1], steps_[s].certain() ? clock_at_end(s) : kNever);
    }

    // One that has a place in its client's order is like no other.
    std::map<std::pair<Rule, uint32_t>, Unknowns> unknowns;
    for (uint32_t s = 0; s < steps_.size(); ++s) {
      if (steps_[s].end == kNever)
        unknowns[{steps_[s].rule, steps_[s].ordered ? s : kNoIndex}].steps.push_back(s);
    }
    for (auto& [kind, alike] : unknowns) {
      const Rule& rule = kind.first;
      // A version never returns, so a write that needs one cannot be placed twice, and needs no tally.
      if (rule.needed_version == kUnnamed) alike.tally = alike.steps[0] * 2;
      if (rule.attempts != kNoIndex) alike.tally = tally_of_attempts(rule);
      unknowns_by_needed_version_[rule.needed_version].push_back(std::move(alike));
    }
  }

  std::optional<Contradiction> run(uint64_t budget) {
    std::deque<Frame> path;
    bool gave_up = false;
    for (Position position;;) {
      settle(position);
      if (position.pending.empty() && first_end_from_[position.started] == kNever) return {};
      if (is_new(position)) path.push_back({.position = std::move(position)});
      if (path.size() > kMaxDepth) {
        path.pop_front();
        gave_up = true;
      }
      while (!path.empty() && !has_move(path.back())) {
        Position& stuck = path.back().position;
        if (stuck.horizon > furthest_.horizon) furthest_ = std::move(stuck);
        path.pop_back();
      }
      if (path.empty()) return explain(gave_up);
      if (budget-- == 0) return explain(true);
      position = after(path.back().position, path.back().moves[path.back().tried++]);
    }
  }

 private:
  static uint32_t tally_of_attempts(const Rule& rule) { return rule.attempts * 2 + 1; }

  const VersionFacts& facts(VersionId version) const { return problem_.versions[version]; }

  // Whether nothing that is yet to be placed can depend on this version.
  bool is_finished(VersionId version, Time horizon) const {
    return facts(version).held_until <= horizon && facts(version).replaced_by == kNoIndex;
  }

  VersionId essence(VersionId version, Time horizon) const {
    const bool matters = version == kUnnamed || facts(version).asked_about || !is_finished(version, horizon);
    return matters ? version : kForgotten;
  }

  static bool need_is_met(const Rule& rule, const Position& position) {
    const State& state = position.state;
    if (rule.need == Need::kShownOrAbsent && !state.present) return true;
    if (rule.needed_value.recorded() && rule.needed_value != state.value) return false;
    switch (rule.need) {
      case Need::kNothing:
        return true;
      case Need::kAbsent:
        return !state.present;
      case Need::kPresent:
        return state.present;
      case Need::kVersion:
        return state.version == rule.needed_version;
      case Need::kOtherVersion:
        return state.version != rule.needed_version;
      case Need::kShownOrAbsent:
        return state.version == rule.needed_version || state.version == kUnnamed ||
               rule.needed_version == kUnnamed;
      case Need::kIdApplied:
        return std::ranges::binary_search(position.freedom.used, tally_of_attempts(rule));
    }
    return false;
  }

  // The state after the step, if it can be placed.
  std::optional<State> outcome(const Step& step, const Position& position) const {
    const Rule& rule = step.rule;
    State state = position.state;
    if (!need_is_met(rule, position)) return {};
    if (rule.writes()) {
      const VersionFacts& current = facts(state.version);
      if (current.held_until > position.horizon) return {};
      if (current.replaced_by != kNoIndex && current.replaced_by != step.operation) return {};
      const auto is_refusal = [&](uint32_t s) {
        return steps_[s].rule.refused_id == rule.refused_id && steps_[s].rule.effect == Effect::kNone;
      };
      if (rule.refused_id != 0 && std::ranges::any_of(position.pending, is_refusal)) return {};
    }
    if (rule.effect == Effect::kRemove) return State{};
    if (rule.effect == Effect::kSet) state.value = rule.value;
    if (rule.effect == Effect::kAdd) {
      if (!state.present) state.value = Value::integer(0);
      if (state.value.kind != Value::Kind::kInteger) return {};
      if (__builtin_add_overflow(state.value.bits, rule.delta, &state.value.bits)) return {};
    }
    state.present = true;
    state.version = step.version;
    state.expiry = rule.expiry.value_or(state.expiry);
    if (rule.shown_value.recorded() && rule.shown_value != state.value) return {};
    if (const auto shown = rule.shown_expiry_ms) {
      if (state.expiry.or_later ? *shown < state.expiry.at_ms : *shown != state.expiry.at_ms) return {};
      state.expiry = {.at_ms = *shown};
    }
    return state;
  }

  static bool is_to_come(uint32_t step, const Position& position) {
    return step != kNoIndex && (step >= position.started || std::ranges::count(position.pending, step) != 0);
  }

  bool has_its_turn(const Step& step, const Position& position) const {
    return !step.ordered || !is_to_come(step.follows, with_blind_writes_spare(position, step));
  }

  bool goes_by_number(const Step& step) const {
    return orders_ == Orders::kByVersionNumber && step.version != kUnnamed;
  }

  void add_pending(Position& position, uint32_t step) const {
    const auto by_end = [&](uint32_t s) { return std::pair(steps_[s].end, s); };
    position.pending.insert(std::ranges::upper_bound(position.pending, by_end(step), {}, by_end), step);
  }

  // Moves the horizon on, and places the steps that change nothing.
  void settle(Position& position) const {
    for (bool placed = true; placed;) {
      position.horizon = first_end_from_[position.started];
      if (!position.pending.empty())
        position.horizon = std::min(position.horizon, steps_[position.pending[0]].end);
      for (const uint32_t s : position.freedom.spare)
        position.horizon = std::min(position.horizon, steps_[s].end);
      for (uint32_t& s = position.started; s < steps_.size() && steps_[s].start <= position.horizon; ++s) {
        if (steps_[s].certain()) add_pending(position, s);
        if (steps_[s].optional) position.freedom.spare.push_back(s);
      }
      placed = std::erase_if(position.pending, [&](uint32_t s) {
                 return steps_[s].rule.effect == Effect::kNone && need_is_met(steps_[s].rule, position);
               }) != 0;
    }
  }

  bool is_new(const Position& position) {
    if (tried_.size() > kMaxRemembered) tried_.clear();
    const State& state = position.state;
    std::vector<uint32_t> key = position.pending;
    for (const int64_t number : {position.horizon, state.value.bits, state.expiry.at_ms}) {
      key.insert(key.end(), {static_cast<uint32_t>(number), static_cast<uint32_t>(number >> 32)});
    }
    key.insert(key.end(), {essence(state.version, position.horizon), static_cast<uint32_t>(state.value.kind),
                           uint32_t{state.present}, uint32_t{state.expiry.or_later}});
    // A placed attempt can be needed later, so having it in hand is not better than having used it.
    std::ranges::copy_if(position.freedom.used, std::back_inserter(key),
                         [](uint32_t t) { return t % 2 == 1; });

    std::vector<Freedom>& tried = tried_[std::move(key)];
    if (std::ranges::any_of(tried, [&](const Freedom& f) { return f.includes(position.freedom); }))
      return false;
    std::erase_if(tried, [&](const Freedom& f) { return position.freedom.includes(f); });
    tried.push_back(position.freedom);
    return true;
  }

  bool has_move(Frame& frame) const {
    if (frame.tried == frame.moves.size() && !frame.all_listed) {
      frame.all_listed = frame.tried != 0;
      frame.moves = list_moves(frame.position, frame.all_listed ? std::numeric_limits<size_t>::max() : 1);
    }
    return frame.tried < frame.moves.size();
  }

  // The moves from a position, the likeliest first. Stops once it has `wanted` of them.
  std::vector<Move> list_moves(const Position& position, size_t wanted) const {
    std::vector<Move> moves;
    const auto offer_distinct = [&](Move::Kind kind, const std::vector<uint32_t>& by_end) {
      const size_t first = moves.size();
      for (size_t i = 0; i < by_end.size() && moves.size() < wanted; ++i) {
        const Step& step = steps_[by_end[i]];
        const auto is_alike = [&](const Move& move) {
          const Step& other = steps_[move.step];
          return !step.ordered && !other.ordered && step.rule == other.rule &&
                 essence(step.version, position.horizon) == essence(other.version, position.horizon);
        };
        if (step.rule.effect == Effect::kNone || !outcome(step, position)) continue;
        if (goes_by_number(step) && is_to_come(step.numbered_after, position)) continue;
        if (std::ranges::any_of(std::span(moves).subspan(first), is_alike)) continue;
        if (has_its_turn(step, position)) {
          moves.push_back({kind, by_end[i]});
        }
      }
    };

    if (position.pending.empty() || steps_[position.pending[0]].end > position.horizon) moves.emplace_back();
    offer_distinct(Move::kPlacePending, position.pending);
    if (moves.size() >= wanted) return moves;
    if (may_vanish(position)) moves.push_back({.kind = Move::kVanish});
    std::vector<uint32_t> spare = position.freedom.spare;
    std::ranges::sort(spare, {}, [&](uint32_t s) { return std::pair(steps_[s].end, s); });
    offer_distinct(Move::kPlaceSpare, spare);
    offer_unknowns(position, kUnnamed, moves);
    if (position.state.version != kUnnamed) offer_unknowns(position, position.state.version, moves);
    // A short list must be the start of the full one, and spare steps may be missing from its middle.
    moves.resize(std::min(moves.size(), wanted));
    return moves;
  }

  void offer_unknowns(const Position& position, VersionId needed_version, std::vector<Move>& moves) const {
    const auto found = unknowns_by_needed_version_.find(needed_version);
    if (found == unknowns_by_needed_version_.end()) return;
    for (const Unknowns& alike : found->second) {
      const size_t used = std::ranges::equal_range(position.freedom.used, alike.tally).size();
      if (used < alike.steps.size() && alike.steps[used] < position.started &&
          outcome(steps_[alike.steps[used]], position) && has_its_turn(steps_[alike.steps[used]], position)) {
        moves.push_back({Move::kPlaceUnknown, alike.steps[used], alike.tally});
      }
    }
  }

  int64_t clock_at_end(uint32_t step) const { return problem_.operations[steps_[step].ended_by].clock_to_ms; }

  // It would vanish before every step that is still to come ends, so the clocks must have reached its time by
  // each.
  bool may_vanish(const Position& position) const {
    const State& state = position.state;
    return state.expiry.at_ms != 0 && is_finished(state.version, position.horizon) &&
           least_clock_from_[position.started] >= state.expiry.at_ms &&
           std::ranges::all_of(position.pending,
                               [&](uint32_t s) { return clock_at_end(s) >= state.expiry.at_ms; });
  }

  Position with_blind_writes_spare(Position position, const Step& placed) const {
    if (!placed.rule.blind()) return position;
    std::vector<uint32_t>& spare = position.freedom.spare;
    for (size_t i = 0; i < position.pending.size();) {
      const uint32_t s = position.pending[i];
      const Step& step = steps_[s];
      if (&step != &placed && step.rule.blind() && is_finished(step.version, position.horizon) &&
          !goes_by_number(step) && !is_to_come(step.follows, position) && outcome(step, position)) {
        spare.insert(std::ranges::upper_bound(spare, s), s);
        position.pending.erase(position.pending.begin() + static_cast<ptrdiff_t>(i));
      } else {
        ++i;
      }
    }
    return position;
  }

  // Once a client's write is placed, its earlier ones cannot be any more, and its later ones must be.
  void keep_client_order(Position& position, const Step& placed) const {
    const uint64_t client = problem_.operations[placed.operation].client;
    std::erase_if(position.freedom.spare, [&](uint32_t s) {
      if (!steps_[s].ordered || problem_.operations[steps_[s].operation].client != client) return false;
      if (steps_[s].operation < placed.operation) return true;
      if (steps_[s].certain()) add_pending(position, s);
      return steps_[s].certain();
    });
  }

  Position after(const Position& before, const Move& move) const {
    if (move.kind == Move::kLetSparesLapse || move.kind == Move::kVanish) {
      Position position = before;
      if (move.kind == Move::kVanish) {
        position.state = {};
        std::erase_if(position.freedom.spare,
                      [&](uint32_t s) { return clock_at_end(s) < before.state.expiry.at_ms; });
      } else {
        std::erase_if(position.freedom.spare, [&](uint32_t s) { return steps_[s].end == before.horizon; });
      }
      return position;
    }
    const Step& step = steps_[move.step];
    Position position = with_blind_writes_spare(before, step);
    position.state = outcome(step, before).value_or(State{});
    position.last_write = step.operation;
    std::erase(position.pending, move.step);
    std::erase(position.freedom.spare, move.step);
    if (step.ordered) keep_client_order(position, step);
    if (move.tally != kNoIndex) {
      position.freedom.used.insert(std::ranges::upper_bound(position.freedom.used, move.tally), move.tally);
    }
    return position;
  }

  Contradiction explain(bool undecided) const {
    Contradiction contradiction{undecided ? "could not decide; no order was found that gets past these"
                                          : "no order of the operations gets past these",
                                {furthest_.last_write, facts(furthest_.state.version).held_by},
                                undecided};
    for (size_t i = 0; i < furthest_.pending.size() && i < 4; ++i) {
      const Step& step = steps_[furthest_.pending[i]];
      contradiction.operations.insert(contradiction.operations.end(), {step.operation, step.ended_by});
    }
    return contradiction;
  }

  const Problem& problem_;
  Orders orders_;
  const std::vector<Step>& steps_;
  std::vector<Time> first_end_from_;  // Of the certain steps from each index on.
  std::vector<int64_t> least_clock_from_;
  std::map<VersionId, std::vector<Unknowns>> unknowns_by_needed_version_;
  std::unordered_map<std::vector<uint32_t>, std::vector<Freedom>, WordsHash> tried_;
  Position furthest_;
};

}  // namespace

std::optional<Contradiction> search(const Problem& problem, Orders orders, uint64_t budget) {
  return Search(problem, orders).run(budget);
}

}  // namespace tessera::checker
