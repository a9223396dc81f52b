// Room is kept for one lost server. With two out, a cluster still takes puts while it has room.
#include <gtest/gtest.h>

#include "support/local_cluster.h"

namespace tessera::faults {
namespace {

using nlohmann::json;

TEST(TwoOut, SmallServersThatAreNearlyEmptyAreNotFull) {
  // Four logs take a large share of such servers.
  const support::LocalCluster cluster({"--memory=256MiB", "--servers=5", "--code=3+2", "--shards=4"});
  const auto every_shard = [&](auto holds) {
    return cluster.wait_for([&](const json& status) {
      // A new home shows no keeper's figures at first, not even the size of its index.
      return status.at("serving") == true && std::ranges::all_of(status.at("shards"), [&](const json& shard) {
               return shard.at("index_slots") != 0 && holds(shard.at("usable_bytes"));
             });
    });
  };
  const json whole = every_shard([](uint64_t usable) { return usable > 0; });
  cluster.stop("memd-0");
  cluster.stop("memd-4");
  const json two_out =
      every_shard([&](uint64_t usable) { return usable < whole.at("shards").at(0).at("usable_bytes"); });
  ASSERT_GT(two_out.at("usable_bytes"), 36'000'000) << "which is half as much again as the load below";

  // Several times what the servers hold, so that it is folded and cleaned again and again.
  for (uint64_t written = 0; written < 200'000;) {
    const rig::Ran ran = cluster.tessera(
        {"bench", "--keys=20000", "--reads=0", "--clients=2", "--shape=closed", "--seconds=2", "--json"});
    ASSERT_EQ(ran.code, 0) << ran;
    const json run = json::parse(ran.out);
    ASSERT_EQ(run.at("failed"), 0) << run;
    ASSERT_GT(run.at("ops"), 0) << run;
    written += run.at("ops").get<uint64_t>();
  }
}

}  // namespace
}  // namespace tessera::faults
