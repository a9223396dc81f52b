// INFO, and the stock tools that read it.
#include "gateway/in_process.h"
#include "gateway/on_cluster.h"

namespace tessera::gateway {
namespace {

using testing::HasSubstr;

Task<std::optional<Census>> count_to(Census census) { co_return census; }

TEST(Info, HasTheClustersKeysAndMemoryOnlyIfTheyAreKnown) {
  EXPECT_EQ(InProcess().connect()("INFO keyspace memory"), bulk(""));
  const InProcess gateway({.take_census = [](Env& /*env*/) {
    return count_to({.keys = 7, .live_bytes = 1536, .usable_bytes = 3 * kGiB, .used_bytes = 4000});
  }});
  EXPECT_THAT(gateway.connect()("INFO"),
              AllOf(HasSubstr("\ndb0:keys=7,"), HasSubstr("\nused_memory:1536\r"),
                    HasSubstr("\nused_memory_human:1.50K\r"), HasSubstr("\nmaxmemory_human:3.00G\r")));
}

TEST_F(GatewayOnCluster, InfoGivesTheRoomThatStatusKnows) {
  RawClient redis = connect();
  EXPECT_TRUE(support::eventually(
      [&] { return testing::Matches(testing::ContainsRegex("maxmemory:[1-9]"))(redis("INFO")); }));
}

TEST_F(GatewayOnCluster, TheCliFindsTheBiggestKeys) {
  const std::string large(5000, 'v');
  ASSERT_TRUE(
      support::eventually([&] { return connect().call({"MSET", "small", "v", "large", large}) == kOk; }));
  EXPECT_THAT(cli({"--bigkeys"}).out,
              testing::ContainsRegex("Biggest string found .*large.* has 5000 bytes"));
}

}  // namespace
}  // namespace tessera::gateway
