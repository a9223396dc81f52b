#include "admin/cold_start.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

TEST(ColdStart, YieldsToAnAcceptanceThatNoKeeperHasSeenUntilItLapses) {
  ClusterStatus status;
  status.views.emplace_back();
  Spec stored;
  EXPECT_FALSE(is_accepted(status, stored));
  stored.losses.push_back({.number = ++stored.losses_accepted});
  stored.losses_lapse_at_ms = status.now_ms + 30'000;
  EXPECT_TRUE(is_accepted(status, stored));
  status.now_ms += 31'000;
  EXPECT_FALSE(is_accepted(status, stored));
}

}  // namespace
}  // namespace tessera
