// Visits every state of a small model. A model has a type State, which has no padding, and these members:
//
//   std::vector<State> starts() const;
//   void steps(const State&, auto&& emit) const;   // Calls emit(next) for each step that can come next.
//
// A step that breaks a promise calls require(false, ...).
#pragma once

#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

namespace tessera::model {

struct Broken : std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline void require(bool holds, const char* promise) {
  if (!holds) throw Broken(promise);
}

template <class State>
struct ByBytes {
  static_assert(std::has_unique_object_representations_v<State>);

  size_t operator()(const State& state) const {
    return std::hash<std::string_view>()({reinterpret_cast<const char*>(&state), sizeof state});
  }
  bool operator()(const State& one, const State& other) const {
    return std::memcmp(&one, &other, sizeof one) == 0;
  }
};

struct Search {
  size_t states = 0;
  std::string broken;  // The first promise that was.
};

template <class Model>
Search explore(const Model& model) {
  using State = Model::State;
  Search search;
  try {
    for (const State& start : model.starts()) {
      std::unordered_set<State, ByBytes<State>, ByBytes<State>> seen{start};
      for (std::vector<State> open{start}; !open.empty(); ++search.states) {
        const State state = open.back();
        open.pop_back();
        model.steps(state, [&](const State& next) {
          if (seen.insert(next).second) open.push_back(next);
        });
      }
    }
  } catch (const Broken& promise) {
    search.broken = promise.what();
  }
  return search;
}

}  // namespace tessera::model
