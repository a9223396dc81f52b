// Visits every state that a model can reach.
#pragma once

#include <cstdint>
#include <functional>
#include <memory_resource>
#include <type_traits>
#include <unordered_set>
#include <vector>

#include "base/bytes.h"

namespace tessera::model {

struct Finding {
  bool holds = true;
  size_t states = 0;
};

// Collects the states that follow one.
template <class State>
struct Successors {
  const State& from;
  std::vector<State> all;

  void add_if(bool enabled, auto change) {
    if (enabled) change(all.emplace_back(from));
  }
};

// A model has a `State`, whose default is the first, `steps(state, successors)` and `is_good(state)`.
template <class Model>
Finding search(const Model& model) {
  using State = Model::State;
  static_assert(std::has_unique_object_representations_v<State>);
  using Hash = decltype([](const State& state) { return std::hash<Bytes>()(bytes_of(state)); });
  using Equal = decltype([](const State& a, const State& b) { return bytes_of(a) == bytes_of(b); });
  std::pmr::monotonic_buffer_resource memory;
  std::pmr::unordered_set<State, Hash, Equal> seen(&memory);
  seen.insert(State{});
  for (std::vector<State> open{State{}}; !open.empty();) {
    const State state = open.back();
    open.pop_back();
    if (!model.is_good(state)) return {false, seen.size()};
    Successors<State> next{state, {}};
    model.steps(state, next);
    for (const State& each : next.all) {
      if (!Equal()(each, state) && seen.insert(each).second) open.push_back(each);
    }
  }
  return {true, seen.size()};
}

}  // namespace tessera::model
