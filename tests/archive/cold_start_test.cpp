#include "admin/cold_start.h"

#include <gtest/gtest.h>

#include "admin/accept_loss.h"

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

TEST(ColdStart, IsNotUndoneByAnAcceptanceWithNoBackupThatLapses) {
  View view;
  view.blind_loss = view.losses_accepted = view.spec.losses_accepted = 7;
  view.spec.refill = {7, {"inventory:"}};
  ASSERT_FALSE(view.awaits_restore());
  accept_listed_loss({}, {.no_backup = true}, view.spec);
  EXPECT_FALSE(view.awaits_restore());
  EXPECT_FALSE(view.doubts_absence_of("inventory:ann"));
}

}  // namespace
}  // namespace tessera
