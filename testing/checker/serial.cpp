#include "checker/serial.h"

#include <algorithm>
#include <array>
#include <map>
#include <sstream>
#include <tuple>
#include <utility>

namespace tessera::checker {
namespace {

using End = Transaction::End;

struct Content {
  friend auto operator<=>(const Content&, const Content&) = default;

  ValueId value = kNoValue;
  int64_t expires_at_ms = 0;  // It stays once the value has expired.
};

struct State {
  friend auto operator<=>(const State&, const State&) = default;

  std::vector<Content> keys;
  uint64_t spent_ids = 0;
};

uint64_t id_bit(const Transaction& transaction) {
  return transaction.request_id == 0 ? 0 : uint64_t{1} << (transaction.request_id - 1);
}

bool passes(const Access& access, ValueId value) {
  return access.test == Access::Test::kNone ||
         (value == access.tested) == (access.test == Access::Test::kEquals);
}

// If that is all that it does.
std::optional<uint32_t> deleted_key(const Transaction& transaction) {
  if (transaction.request_id != 0 || transaction.accesses.size() != 1) return std::nullopt;
  const Access& access = transaction.accesses.front();
  return access.test == Access::Test::kNone && access.writes == kNoValue ? std::optional(access.key)
                                                                         : std::nullopt;
}

// The state after the transaction, if it can come next. A value expires only when a test needs that.
std::optional<State> after(const Transaction& transaction, State state) {
  if ((state.spent_ids & id_bit(transaction)) != 0)
    return transaction.outcome == End::kRepeated ? std::optional(state) : std::nullopt;
  if (transaction.outcome == End::kRepeated) return std::nullopt;
  int64_t passed_ms = 0;                                   // The latest expiry that it has found passed,
  int64_t ahead_ms = std::numeric_limits<int64_t>::max();  // and the earliest that it has found ahead.
  for (const Access& access : transaction.accesses) {
    auto& [value, expires_at_ms] = state.keys[access.key];
    if (!passes(access, value) && expires(value)) value = kNoValue;
    if (!passes(access, value)) return std::nullopt;
    if (access.test != Access::Test::kNone && expires_at_ms != 0) {
      if (value == kNoValue) passed_ms = std::max(passed_ms, expires_at_ms);
      if (!passes(access, kNoValue)) ahead_ms = std::min(ahead_ms, expires_at_ms);
    }
    if (access.writes) state.keys[access.key] = {*access.writes, access.expires_at_ms};
  }
  const auto [earliest_ms, latest_ms] = transaction.clocks;
  if (passed_ms > latest_ms || passed_ms - ahead_ms >= latest_ms - earliest_ms) return std::nullopt;
  if (transaction.writes()) state.spent_ids |= id_bit(transaction);
  return state;
}

// Tries every order, depth first, and never visits the same set of placed transactions and state twice.
class Search {
 public:
  explicit Search(std::vector<Transaction> history) {
    std::ranges::sort(history, {}, &Transaction::start);
    for (Transaction& transaction : history) {
      for (const Access& access : transaction.accesses) keys_ = std::max<size_t>(keys_, access.key + 1);
      if (transaction.outcome == End::kUnknown && transaction.writes()) {
        unknown_.push_back(std::move(transaction));
      } else if (transaction.outcome == End::kDone || transaction.outcome == End::kRepeated) {
        certain_.push_back(std::move(transaction));
      }
    }
  }

  std::optional<Violation> run(uint64_t most_steps) {
    std::vector<Node> stack{{.state = {std::vector<Content>(keys_)}}};
    for (uint64_t steps = 0; !stack.empty(); ++steps) {
      if (steps == most_steps)
        return Violation{.explanation = "could not decide within " + std::to_string(most_steps) + " steps",
                         .undecided = true};
      Node node = std::move(stack.back());
      stack.pop_back();
      place_reads(node);
      if (node.next == certain_.size()) return std::nullopt;
      if (node.next + node.placed.size() >= deepest_.next + deepest_.placed.size()) deepest_ = node;
      for (Node& next : successors(node))
        if (is_new(next)) stack.push_back(std::move(next));
    }
    return Violation{.explanation = explain()};
  }

 private:
  struct Node {
    size_t next = 0;               // All the certain transactions before this one are placed.
    std::vector<uint32_t> placed;  // The later ones that are, in order of their indexes.
    std::vector<uint32_t> placed_unknown;
    State state;
  };

  static void add(std::vector<uint32_t>& set, uint32_t index) {
    set.insert(std::ranges::upper_bound(set, index), index);
  }

  // An unknown write need never take effect. So a node can do nothing that an earlier one could not, if it
  // differs only in having used more of those.
  bool is_new(const Node& node) {
    auto& ways = visited_[{node.next, node.placed, node.state}];
    const auto& used = node.placed_unknown;
    if (std::ranges::any_of(ways, [&](const auto& way) { return std::ranges::includes(used, way); }))
      return false;
    std::erase_if(ways, [&](const auto& way) { return std::ranges::includes(way, used); });
    ways.push_back(used);
    return true;
  }

  // The certain transactions that may come next, and the time by which any other must have started.
  std::pair<std::vector<uint32_t>, Time> candidates(const Node& node) const {
    std::vector<uint32_t> found;
    Time limit = kNever;
    for (auto index = static_cast<uint32_t>(node.next);
         index < certain_.size() && certain_[index].start <= limit; ++index) {
      if (std::ranges::binary_search(node.placed, index)) continue;
      found.push_back(index);
      limit = std::min(limit, certain_[index].end);
    }
    return {found, limit};
  }

  static void place(Node& node, uint32_t index) {
    add(node.placed, index);
    for (; !node.placed.empty() && node.placed.front() == node.next; ++node.next)
      node.placed.erase(node.placed.begin());
  }

  // A transaction that changes nothing hinders no other, so it goes as early as it can.
  void place_reads(Node& node) const {
    for (bool any = true; std::exchange(any, false);) {
      for (const uint32_t index : candidates(node).first) {
        if (certain_[index].writes() || after(certain_[index], node.state) != node.state) continue;
        place(node, index);
        any = true;
      }
    }
  }

  // An unknown plain delete need come only just before a test that fails without it. Of several of one key,
  // the first will do.
  bool can_wait(const Node& node, uint32_t index, const std::vector<uint32_t>& certain, Time limit) const {
    const std::optional<uint32_t> key = deleted_key(unknown_[index]);
    if (!key) return false;
    const auto needs_it = [&](const Transaction& transaction) {
      return std::ranges::any_of(transaction.accesses, [&](const Access& access) {
        return access.key == *key && passes(access, kNoValue) && !passes(access, node.state.keys[*key].value);
      });
    };
    bool is_needed = std::ranges::any_of(certain, [&](uint32_t each) { return needs_it(certain_[each]); });
    for (uint32_t other = 0; other < unknown_.size() && unknown_[other].start <= limit; ++other) {
      if (std::ranges::binary_search(node.placed_unknown, other)) continue;
      if (other < index && deleted_key(unknown_[other]) == key) return true;
      is_needed = is_needed || needs_it(unknown_[other]);
    }
    return !is_needed;
  }

  // The likeliest comes last: no unknown write, and the earliest end first.
  std::vector<Node> successors(const Node& node) const {
    std::vector<Node> found;
    auto [indexes, limit] = candidates(node);
    for (uint32_t index = 0; index < unknown_.size() && unknown_[index].start <= limit; ++index) {
      if (std::ranges::binary_search(node.placed_unknown, index) || can_wait(node, index, indexes, limit))
        continue;
      if (std::optional<State> state = after(unknown_[index], node.state)) {
        found.push_back({node.next, node.placed, node.placed_unknown, std::move(*state)});
        add(found.back().placed_unknown, index);
      }
    }
    std::ranges::sort(indexes, std::greater{}, [&](uint32_t index) { return certain_[index].end; });
    for (const uint32_t index : indexes) {
      if (std::optional<State> state = after(certain_[index], node.state)) {
        found.push_back({node.next, node.placed, node.placed_unknown, std::move(*state)});
        place(found.back(), index);
      }
    }
    return found;
  }

  std::string explain() const {
    std::string text = "the longest order leaves the keys at";
    for (const Content& key : deepest_.state.keys) text += " " + std::to_string(key.value);
    text += ", and then none of these can follow:\n";
    for (const uint32_t index : candidates(deepest_).first) text += "  " + describe(certain_[index]) + "\n";
    return text;
  }

  std::vector<Transaction> certain_;
  std::vector<Transaction> unknown_;
  size_t keys_ = 0;
  // The sets of unknown writes with which each state has been reached.
  std::map<std::tuple<size_t, std::vector<uint32_t>, State>, std::vector<std::vector<uint32_t>>> visited_;
  Node deepest_;
};

}  // namespace

bool Transaction::writes() const {
  return std::ranges::any_of(accesses, [](const Access& access) { return access.writes.has_value(); });
}

std::optional<Violation> check_serial(std::vector<Transaction> history, uint64_t most_steps) {
  return Search(std::move(history)).run(most_steps);
}

std::string encode(const Transaction& transaction) {
  std::ostringstream line;
  line << transaction.start << ' ' << transaction.end << ' ' << static_cast<int>(transaction.outcome) << ' '
       << transaction.request_id << ' ' << transaction.clocks.earliest_ms << ' '
       << transaction.clocks.latest_ms;
  for (const Access& access : transaction.accesses) {
    line << ' ' << access.key << ' ' << static_cast<int>(access.test) << ' ' << access.tested << ' '
         << access.writes.has_value() << ' ' << access.writes.value_or(kNoValue) << ' '
         << access.expires_at_ms;
  }
  return line.str();
}

Transaction decode_transaction(std::istream& line) {
  Transaction transaction;
  int outcome = 0;
  line >> transaction.start >> transaction.end >> outcome >> transaction.request_id >>
      transaction.clocks.earliest_ms >> transaction.clocks.latest_ms;
  transaction.outcome = static_cast<End>(outcome);
  Access access;
  int test = 0;
  bool writes = false;
  for (ValueId value = kNoValue;
       line >> access.key >> test >> access.tested >> writes >> value >> access.expires_at_ms;)
    transaction.accesses.push_back({access.key, static_cast<Access::Test>(test), access.tested,
                                    writes ? std::optional(value) : std::nullopt, access.expires_at_ms});
  return transaction;
}

std::string describe(const Transaction& transaction) {
  constexpr std::array kEnds{"unknown", "done", "repeated", "failed"};
  std::string text = "[" + std::to_string(transaction.start) + ", " +
                     (transaction.end == kNever ? "" : std::to_string(transaction.end)) + "] " +
                     kEnds.at(static_cast<size_t>(transaction.outcome));
  if (transaction.request_id != 0) text += " id " + std::to_string(transaction.request_id);
  for (const Access& access : transaction.accesses) {
    text += ", key " + std::to_string(access.key);
    if (access.test != Access::Test::kNone)
      text += (access.test == Access::Test::kEquals ? " is " : " is not ") + std::to_string(access.tested);
    if (access.writes) text += " gets " + std::to_string(*access.writes);
    if (access.expires_at_ms != 0) text += " until " + std::to_string(access.expires_at_ms);
  }
  return text;
}

}  // namespace tessera::checker
