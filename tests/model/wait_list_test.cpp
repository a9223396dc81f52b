// The wait list of src/client/transaction/wait_list.h. One transaction wants two keys. Two rival clients
// begin one younger transaction after another, on any keys and for ever. It starves if some cycle of steps
// leaves it unfinished, although every client that could always take a step does take one.
//
// Its client may doze, and rivals then pass it over.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"

namespace tessera::model {
namespace {

constexpr int kClients = 3;  // The first has the oldest transaction.
constexpr int kKeys = 2;
constexpr uint8_t kAllKeys = 3;

// The sets are of keys.
struct Client {
  uint8_t wants = 0;
  uint8_t holds = 0;
  uint8_t asked = 0;
  uint8_t behind = 0;  // As its last look at the table showed, which may be long ago.
  bool has_looked = false;
};

struct State {
  std::array<Client, kClients> clients{Client{.wants = kAllKeys}};
  uint8_t youngest = 1;
  // These are of the oldest.
  bool has_turn = false;
  bool asleep = false;

  bool is_older(int one, int other) const { return one != other && (one == 0 || other == youngest); }
  bool goes_first(int one, int other) const { return is_older(one, other) && (one != 0 || !asleep); }
};

struct Rules {
  bool yields_to_waiters = true;
  bool younger_lets_go = true;
  bool keeps_turn = true;
};

// The oldest has just taken a step.
void wake_or_sleep(State state, Rules rules, auto&& emit) {
  const Client& oldest = state.clients[0];
  state.has_turn =
      oldest.asked != 0 && (oldest.has_looked || oldest.holds != 0 || (state.has_turn && rules.keeps_turn));
  for (const bool asleep : {false, !state.has_turn}) {
    state.asleep = asleep;
    emit(state);
  }
}

void steps(const State& state, int self, Rules rules, auto&& emit) {
  const Client& client = state.clients[self];
  const auto become = [&](Client changed, bool is_new = false) {
    State next = state;
    next.clients[self] = changed;
    if (is_new) next.youngest = self;
    self == 0 ? wake_or_sleep(next, rules, emit) : emit(next);
  };
  if (client.wants == 0) {
    for (uint8_t keys = 1; keys <= kAllKeys; ++keys) become({.wants = keys}, true);
    return;
  }
  if (client.holds == client.wants) {
    if (self != 0) become({});
    return;
  }
  if (!client.has_looked) {
    uint8_t behind = 0;
    for (int other = 0; other < kClients && rules.yields_to_waiters; ++other)
      behind |= state.goes_first(other, self) ? state.clients[other].asked & client.wants : 0;
    if (client.holds != 0 || (behind & client.asked) == 0)
      become({client.wants, client.holds, client.asked, behind, true});
    return;
  }
  for (uint8_t key = 1; key < 1 << kKeys; key *= 2) {
    if ((client.wants & ~client.holds & key) == 0) continue;
    bool is_held = false;
    bool must_yield = (client.behind & key) != 0;
    for (int other = 0; other < kClients; ++other) {
      if ((state.clients[other].holds & key) == 0) continue;
      is_held = true;
      must_yield = must_yield || (state.is_older(other, self) && rules.younger_lets_go);
    }
    Client next = client;
    if (is_held || must_yield) {
      next = {client.wants, must_yield ? uint8_t{0} : client.holds, static_cast<uint8_t>(client.asked | key)};
    } else {
      next.holds |= key;
    }
    become(next);
  }
}

class Graph {
 public:
  explicit Graph(Rules rules) {
    std::vector<State> states(1);
    std::unordered_map<std::string, size_t> numbers{{std::string(bytes_of(states[0])), 0}};
    for (size_t from = 0; from < states.size(); ++from) {
      const State state = states[from];
      edges_.emplace_back();
      for (int client = 0; client < kClients && state.clients[0].holds != kAllKeys; ++client) {
        steps(state, client, rules, [&](const State& next) {
          const auto [entry, added] = numbers.try_emplace(std::string(bytes_of(next)), states.size());
          if (added) states.push_back(next);
          edges_[from].push_back({client, entry->second});
        });
      }
    }
    order_.resize(size());
    ended_.resize(size());
    visit(0);
  }

  size_t size() const { return edges_.size(); }
  bool starves() const { return starves_; }

 private:
  struct Edge {
    int client;
    size_t to;
  };

  // Tarjan's search for strongly connected components. Returns the earliest state that this one leads back
  // to.
  size_t visit(size_t state) {
    size_t earliest = order_[state] = ++visits_;
    const size_t depth = stack_.size();
    stack_.push_back(state);
    for (const Edge& edge : edges_[state]) {
      if (!ended_[edge.to])
        earliest = std::min(earliest, order_[edge.to] != 0 ? order_[edge.to] : visit(edge.to));
    }
    if (earliest == order_[state]) judge_component(depth);
    return earliest;
  }

  void judge_component(size_t depth) {
    std::array<bool, kClients> is_served{};
    bool has_cycle = false;
    for (size_t place = depth; place < stack_.size(); ++place) {
      std::array<bool, kClients> can_step{};
      for (const Edge& edge : edges_[stack_[place]]) {
        can_step[edge.client] = true;
        if (!ended_[edge.to]) has_cycle = is_served[edge.client] = true;
      }
      for (int client = 0; client < kClients; ++client) is_served[client] |= !can_step[client];
    }
    starves_ = starves_ || (has_cycle && std::ranges::count(is_served, false) == 0);
    for (; stack_.size() > depth; stack_.pop_back()) ended_[stack_.back()] = true;
  }

  std::vector<std::vector<Edge>> edges_;
  std::vector<size_t> order_;
  std::vector<bool> ended_;
  std::vector<size_t> stack_;
  size_t visits_ = 0;
  bool starves_ = false;
};

TEST(WaitListModel, TheOldestGetsItsKeys) {
  const Graph graph({});
  EXPECT_FALSE(graph.starves());
  std::printf("%zu states\n", graph.size());
}

TEST(WaitListModel, AgeAloneIsNotEnough) { EXPECT_TRUE(Graph({.yields_to_waiters = false}).starves()); }

TEST(WaitListModel, TheListAloneIsNotEnough) { EXPECT_TRUE(Graph({.younger_lets_go = false}).starves()); }

TEST(WaitListModel, ASleeperMustKeepItsTurn) { EXPECT_TRUE(Graph({.keeps_turn = false}).starves()); }

}  // namespace
}  // namespace tessera::model
