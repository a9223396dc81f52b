// For a race that a story cannot decide from outside, such as one between two tasks of a keeper.
#pragma once

#include "stories.h"

namespace tessera::sim {

// Plays the story so many times, each with another seed.
template <void (*kPlay)(Stage&), uint64_t kTimes>
void raced(Stage& stage) {
  for (uint64_t time = 1; time < kTimes; ++time) {
    Stage again = stage.sibling(time);
    kPlay(again);
    again.check();
  }
  kPlay(stage);
}

}  // namespace tessera::sim
