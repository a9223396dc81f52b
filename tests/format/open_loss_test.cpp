// What a view asks of clients between accept-loss and the end of the restore.
#include <gtest/gtest.h>

#include "format/view.h"

namespace tessera {
namespace {

TEST(AnOpenLoss, BarsProgramsThatLeaveNoGhostsOnlyWhereAnArchiveMayRefillIt) {
  for (const bool has_archive : {false, true}) {
    View view;
    view.spec.geometry.shards = 1;
    if (has_archive) view.spec.archiving = {{"archiver:7200"}, {"coupon:"}};
    Spec spec = view.spec;
    view.follow(spec);
    EXPECT_FALSE(view.bars_plain_deletes);

    view.active = true;
    view.copies.resize(2);
    spec.losses_accepted = 7;
    spec.losses = {{.number = 7}};
    view.follow(spec);
    EXPECT_FALSE(view.active) << "a client could go on with its last view";
    View plain = view;
    plain.bars_plain_deletes = false;
    EXPECT_EQ(archive::encode(view) != archive::encode(plain), has_archive);

    view.finish_loss();
    view.follow(spec);
    EXPECT_EQ(view.bars_plain_deletes, has_archive);
    spec.losses_settled = 7;
    view.follow(spec);
    EXPECT_FALSE(view.bars_plain_deletes);
  }
}

}  // namespace
}  // namespace tessera
