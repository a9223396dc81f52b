#include "format/view.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

TEST(View, AwaitsNoRefillOnceItHasSettledALossThatCostNoKey) {
  View view;
  view.spec.archiving.archivers = {"archiver:1"};
  view.spec.archiving.prefixes = {"item:"};
  view.losses_accepted = 7;
  EXPECT_TRUE(view.may_be_refilled("item:sword"));
  view.losses_settled = 7;
  EXPECT_FALSE(view.may_be_refilled("item:sword"));
}

TEST(View, KeepsTheSlotOfEachDeletedKeyThatABackupMayYetWrite) {
  View view;
  view.losses_accepted = 7;
  EXPECT_TRUE(view.may_be_refilled("match:1"));
  view.blind_loss = 7;
  view.spec.refill = {7, {"item:"}};
  EXPECT_TRUE(view.may_be_refilled("match:1"));
  EXPECT_FALSE(view.may_be_refilled("item:sword"));
}

}  // namespace
}  // namespace tessera
