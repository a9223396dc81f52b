// Small groups, and the servers that only vote for them.
#include "cli/helpers.h"

namespace tessera::cli {
namespace {

const Arguments kTwoRacks{"--servers", "4", "--racks", "2", "--code", "1+1", "--memory", "1GiB"};

TEST(Voters, UpGivesTwoRacksAVoterSoThatEitherCanFail) {
  const LocalCluster cluster(kTwoRacks);
  const RestingData data(cluster);
  const json status = cluster.wait_until_whole();
  ASSERT_EQ(status.at("servers").size(), 5);
  EXPECT_FALSE(status.at("lacks_votes"));
  const json rack = server_in(status, status.at("shards").at(0).at("home")).at("rack");
  for (const json& server : status.at("servers")) {
    if (server.at("rack") == rack) cluster.kill(cluster.node_at(server.at("address")));
  }
  EXPECT_THAT(cluster.tessera({"put", "k", "v"}), succeeds());
  data.verify();
  const json voter = server_in(cluster.status(), cluster.address("voter-0"));
  EXPECT_TRUE(voter.at("voter"));
  EXPECT_FALSE(voter.at("draining"));
  EXPECT_EQ(voter.at("allocated_bytes"), 0);
}

TEST(Voters, OneGoesOnlyOnceAnotherHasComeInAThirdRack) {
  const LocalCluster cluster(kTwoRacks);
  const std::string first = cluster.address("voter-0");
  cluster.start("voter-1");
  cluster.start("voter-2");
  const auto add = [&](const char* node, const char* rack) {
    return cluster.tessera(
        {"add-server", "--voter", cluster.address(node), "--rack", rack, "--timeout-s", "60"});
  };
  EXPECT_THAT(cluster.tessera({"add-server"}), ends_with(2, "--voter"));
  EXPECT_THAT(cluster.tessera({"add-server", "--voter", cluster.address("memd-0")}),
              ends_with(2, "holds data"));
  EXPECT_THAT(
      cluster.tessera({"add-server", "--voter", cluster.address("voter-1"), "--rack", "c", "--group", "1"}),
      ends_with(2, "no servers"));
  ASSERT_THAT(add("voter-1", "rack-0"), succeeds());
  EXPECT_THAT(cluster.tessera({"drain", first}), ends_with(2, "add-server --voter"));
  ASSERT_THAT(add("voter-2", "c"), succeeds());
  EXPECT_THAT(cluster.tessera({"remove-server", first}), ends_with(2, "tessera drain"));
  ASSERT_THAT(cluster.tessera({"drain", first, "--timeout-s", "60"}), succeeds());
  ASSERT_THAT(cluster.tessera({"remove-server", first}), succeeds());
  cluster.kill("voter-0");
  EXPECT_EQ(cluster.wait_until_whole().at("can_lose"), 1);
}

TEST(Voters, ANewGroupMustBringItsOwn) {
  const LocalCluster cluster({"--servers", "5", "--code", "2+2", "--shards", "2", "--memory", "1GiB"});
  Arguments add{"add-server", "--group", "1", "--timeout-s", "60"};
  for (const char* node : {"memd-5", "memd-6", "memd-7", "memd-8"}) {
    cluster.start(node);
    add.push_back(cluster.address(node));
  }
  EXPECT_THAT(cluster.tessera(add), ends_with(2, "group 1 needs 1 more voter"));
  cluster.start("voter-0");
  add.insert(add.end(), {"--voter", cluster.address("voter-0")});
  ASSERT_THAT(cluster.tessera(add), succeeds());
  EXPECT_EQ(cluster.wait_until_whole().at("can_lose"), 2);
}

TEST(Voters, CreateRefusesAGroupThatLacksOne) {
  const LocalCluster cluster({"--servers", "4", "--code", "2+2", "--memory", "1GiB"});
  std::string text = support::read_file(cluster.config());
  text.erase(text.rfind("[[server]]"));
  support::write_file(cluster.config(), text);
  EXPECT_THAT(cluster.tessera({"create", "--code", "2+2"}), ends_with(2, "`voter = true`"));
}

}  // namespace
}  // namespace tessera::cli
