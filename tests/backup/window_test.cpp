#include "backup/window.h"

#include <gtest/gtest.h>

namespace tessera::backup {
namespace {

// Takes all the blocks that fit, and finishes each after that wait. Returns how many they were.
size_t lap(Window& window, Clock::duration wait) {
  size_t taken = 0;
  while (window.try_take()) ++taken;
  for (size_t left = taken; left > 0; --left) window.give_back(wait);
  return taken;
}

TEST(Window, StartsWithOneBlockAndGrowsOnlyWhileAnswersAreQuick) {
  Window window(20);
  EXPECT_EQ(lap(window, 2 * Window::kSlow), 1);
  EXPECT_EQ(lap(window, {}), 1);
  for (int laps = 0; laps < 4; ++laps) lap(window, {});
  EXPECT_EQ(lap(window, 2 * Window::kSlow), 20);
  EXPECT_EQ(lap(window, {}), 1);
}

}  // namespace
}  // namespace tessera::backup
