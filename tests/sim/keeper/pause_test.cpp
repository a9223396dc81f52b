#include "keeper/failover/pause.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// A second record would pass for a new move, beside a failover that has begun meanwhile.
TEST(Pause, IsOneRecordAlthoughTheShardLeavesAGroupHalfWay) {
  View view;
  view.spec.shard_groups = {1};
  view.spec.servers = {{.address = "old", .group = 0}, {.address = "new", .group = 1}};
  view.members = {{.id = 1, .address = "old"}, {.id = 2, .address = "new"}};
  view.copies = {{.member = 1}, {.member = 2}};
  view.active = false;
  Coordinator::Transaction begins;
  const Pause begun = record_pause(view, true, std::nullopt, begins);
  EXPECT_EQ(begins.puts.size(), 3);

  view.copies.erase(view.copies.begin());
  Coordinator::Transaction goes_on;
  const Pause going = record_pause(view, true, begun, goes_on);
  EXPECT_TRUE(goes_on.puts.empty());

  view.active = true;
  Coordinator::Transaction ends;
  record_pause(view, true, going, ends);
  EXPECT_EQ(ends.erases, std::vector{pause_key(ShardId{0})});
  EXPECT_EQ(ends.puts.size(), 2) << "both groups learn of the end";
}

}  // namespace
}  // namespace tessera
