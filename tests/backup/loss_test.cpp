// From the loss of more servers than the code covers to the end of the restore.
#include "backup/fixture.h"

namespace tessera::backup {
namespace {

using nlohmann::json;

// The parameter says whether the servers that die hold the indexes, or only blocks.
class AfterALoss : public testing::TestWithParam<bool> {
 protected:
  void lose_servers() {
    cluster.wait_for([](const json& status) { return status.at("log_bytes") == 0; });
    std::vector<std::string> victims;
    const json status = cluster.status();
    const json& shard = status.at("shards").at(0);
    for (const json& server : status.at("servers")) {
      const json& address = server.at("address");
      const bool dies = GetParam() ? address == shard.at("home") || address == shard.at("standbys").at(0)
                                   : server.at("homes") == 0 && server.at("standbys") == 0;
      if (dies && victims.size() < 2) victims.push_back(cluster.node_at(address));
    }
    // The keepers are held, so that they rebuild nothing between the deaths.
    for (const char* node : {"keeper-0", "keeper-1"}) cluster.stop(node);
    for (const std::string& node : victims) cluster.restart(node);
    for (const char* node : {"keeper-0", "keeper-1"}) cluster.cont(node);
  }

  std::set<std::string> lost_among(const Contents& contents) {
    std::vector<Request> gets;
    for (const auto& [key, item] : contents) gets.push_back(Request::get(key));
    std::set<std::string> lost;
    auto expected = contents.begin();
    for (const Answer& answer : client.call_all(gets)) {
      if (answer.status == TESSERA_LOST) lost.insert(expected->first);
      EXPECT_THAT(answer.status, testing::AnyOf(TESSERA_OK, TESSERA_ABSENT, TESSERA_LOST)) << answer.message;
      if (answer.status != TESSERA_LOST) EXPECT_EQ(answer.value, expected->second.first) << answer.message;
      ++expected;
    }
    return lost;
  }

  LocalCluster cluster{{"--memory", "256MiB", "--fold-age-ms", "200"}};
  Client client{{cluster.config()}};
  std::string file = cluster.dir() / "backup";
};

INSTANTIATE_TEST_SUITE_P(Of, AfterALoss, testing::Bool(),
                         [](const auto& test) { return test.param ? "Indexes" : "Blocks"; });

TEST_P(AfterALoss, LostKeysTakeNoWriteUntilExactlyTheyAreRestored) {
  const Contents saved = sample(3000, 2000);
  load(cluster, saved);
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  Contents live = saved;
  Contents later;
  Contents deleted;
  for (int i = 0; i < 500; ++i) {
    later["key:" + std::to_string(i)] = later["new:" + std::to_string(i)] = {std::string(1000, 'n'), 0};
    ASSERT_EQ(client.erase("key:" + std::to_string(500 + i)).status, TESSERA_OK);
    live.erase("key:" + std::to_string(500 + i));
    deleted["key:" + std::to_string(500 + i)] = {};
  }
  load(cluster, later);
  for (const auto& [key, item] : later) live[key] = item;

  lose_servers();
  const std::set<std::string> lost = lost_among(live);
  ASSERT_FALSE(lost.empty());
  EXPECT_THAT(cluster.tessera({"backup", file + ".all"}), exits_with(3));
  ASSERT_THAT(cluster.tessera({"backup", file + ".rest", "--readable"}), exits_with(0));
  Contents readable = live;
  std::erase_if(readable, [&](const auto& each) { return lost.contains(each.first); });
  EXPECT_TRUE(contents_of(*open_image(file + ".rest")) == readable);

  ASSERT_THAT(cluster.tessera({"accept-loss", "--yes", "--timeout-s", "60"}), exits_with(0));
  // Neither a backup that lacks them, nor a restore of one key, ends the wait.
  EXPECT_THAT(cluster.tessera({"restore", file + ".rest", "--lost"}), exits_with(1));
  cluster.tessera({"restore", file, "--key", "nothing"});
  cluster.wait_for([](const json& status) { return status.at("whole") == true; });
  cluster.restart(cluster.node_at(cluster.status()["shards"][0]["home"]));
  EXPECT_EQ(lost_among(live), lost);
  EXPECT_EQ(client.put(*lost.begin(), "10").status, TESSERA_LOST);
  EXPECT_EQ(client.erase(*lost.begin()).status, TESSERA_LOST);

  // Nothing says that these were deleted, if their shard is lost or they share a fingerprint with a lost key.
  const std::set<std::string> forgotten = lost_among(deleted);
  if (!GetParam()) EXPECT_LT(forgotten.size(), 5);

  const Ran restored = cluster.tessera({"restore", file, "--lost"});
  ASSERT_THAT(restored, exits_with(0));
  Contents expected = readable;
  for (const std::string& key : forgotten) expected[key] = saved.at(key);
  int64_t unsaved = 0;
  for (const std::string& key : lost) {
    if (saved.contains(key)) expected[key] = saved.at(key);
    if (GetParam()) continue;
    unsaved += saved.contains(key) ? 0 : 1;
    const bool listed = restored.out.find(" " + key + "\n") != std::string::npos;
    EXPECT_EQ(listed, saved.contains(key) && later.contains(key)) << key;
  }
  EXPECT_GE(std::ranges::count(restored.out, '\n'), unsaved);
  EXPECT_THAT(keys_that_differ(contents_of(cluster), expected), testing::IsEmpty()) << restored;
  EXPECT_EQ(client.put(*lost.rbegin(), "anew").status, TESSERA_OK);
  EXPECT_EQ(cluster.status().at("serving"), true);
}

}  // namespace
}  // namespace tessera::backup
