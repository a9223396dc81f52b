// What etcd adds to the status that the servers show.
#include "admin/control_status.h"

#include "etcd/fixture.h"
#include "format/archive.h"

namespace tessera::keeper {
namespace {

TEST_F(Etcd, TellsANewShardFromOneWhoseServersHaveRestarted) {
  start(1);
  ClusterStatus shown{.can_lose = -1,
                      .servers = {{.address = "a:1", .reachable = true, .incarnation = 7}},
                      .shards = {{.can_lose = -1}}};
  const auto lays_out = [&] { return loop.run(inspect_control(*etcd, shown)).lays_out; };
  EXPECT_TRUE(support::eventually(lays_out));
  View view;
  view.members = {{.id = 1, .address = "a:1", .incarnation = 7}};
  ASSERT_TRUE(loop.run(etcd->commit(view_key(view.shard), archive::encode(view), "")));
  EXPECT_TRUE(support::eventually(lays_out));
  ++shown.servers.front().incarnation;
  EXPECT_FALSE(lays_out());
}

}  // namespace
}  // namespace tessera::keeper
