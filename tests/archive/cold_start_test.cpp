#include "admin/cold_start.h"

#include <gmock/gmock.h>

#include "admin/accept_loss.h"
#include "format/archive.h"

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

TEST(ColdStart, NeedsEveryServerToHaveRestarted) {
  ClusterStatus status{.now_ms = 100'000};
  status.views.resize(2);
  status.servers = {{.address = "a:1", .load = {.uptime_ns = 5'000'000'000}},
                    {.address = "voter:1", .voter = true, .load = {.uptime_ns = 90'000'000'000}}};
  const std::array lines{archiver::Line{.shards = {{.ceiling = 80'000, .top = 80'000}}}};
  status.views[0].unproven = true;
  EXPECT_THAT(find_survivor(status, lines), testing::Optional(testing::HasSubstr("servers of shard")));
  status.views[1].unproven = true;
  EXPECT_EQ(find_survivor(status, lines), std::nullopt);
  status.servers[1].voter = false;
  EXPECT_THAT(find_survivor(status, lines), testing::Optional(testing::HasSubstr("voter:1 has not")));
  status.now_ms = 1000;
  EXPECT_EQ(find_survivor(status, lines), std::nullopt);
}

TEST(ColdStart, DoesNotWaitForAChildThatHasYetToServe) {
  ClusterStatus status;
  status.views.resize(2);
  status.views[0].unproven = true;
  status.views[1].shard = ShardId{1};
  status.views[1].copies.emplace_back();
  const std::array lines{archiver::Line{.shards = {{.ceiling = 80'000, .top = 80'000}}}};
  EXPECT_NE(find_survivor(status, lines), std::nullopt);
  status.views[0].offspring = archive::encode(status.views[1]);
  EXPECT_EQ(find_survivor(status, lines), std::nullopt);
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
