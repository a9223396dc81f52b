// `tessera backup` and `tessera restore` on real clusters.
#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "backup/fixture.h"

namespace tessera::backup {
namespace {

using testing::HasSubstr;

class Backup : public testing::Test {
 protected:
  // The size of the file that a backup is writing, or -1 if there is none.
  int64_t partial_bytes() const {
    for (const auto& entry : std::filesystem::directory_iterator(cluster.dir())) {
      std::error_code renamed;
      if (entry.path().string().starts_with(file + ".partial"))
        return static_cast<int64_t>(entry.file_size(renamed));
    }
    return -1;
  }

  LocalCluster cluster;
  std::string file = cluster.dir() / "backup";
};

TEST_F(Backup, MovesEverythingToAClusterOfAnotherShape) {
  Contents contents = sample(20'000, 2000);
  contents[std::string("\0\xff", 2)] = {"", 0};
  contents[""] = {"of the empty key", 0};
  for (const char fill : {'a', 'b', 'c'}) {
    contents[std::string(TESSERA_MAX_KEY_BYTES, fill)] = {std::string(TESSERA_MAX_VALUE_BYTES, fill), 0};
  }
  load(cluster, contents);
  cluster.tessera({"del", "key:7"});
  contents.erase("key:7");
  ASSERT_THAT(cluster.tessera({"backup", file, "--threads", "16"}), exits_with(0));

  const LocalCluster other({"--servers", "4", "--code", "2+1", "--shards", "3", "--memory", "256MiB"});
  const Ran restored = other.tessera({"restore", file});
  ASSERT_THAT(restored, exits_with(0));
  EXPECT_THAT(restored.out, HasSubstr("restored 20004 keys"));
  EXPECT_TRUE(contents_of(other) == contents);
}

TEST_F(Backup, HoldsWhatWasAcknowledgedWhileWritersRunAndAHomeDies) {
  Contents contents = sample(30'000, 2000);
  load(cluster, contents);
  constexpr int kCounters = 200;
  std::atomic<int64_t> acknowledged = 0;  // Every counter has reached it.
  std::jthread writer([&](const std::stop_token& stop) {
    Client client({cluster.config()});
    for (int64_t round = 1; !stop.stop_requested(); ++round) {
      bool all = true;
      for (int i = 0; i < kCounters; ++i)
        all &= client.put("counter:" + std::to_string(i), std::to_string(round)).status == TESSERA_OK;
      if (all) acknowledged = round;
    }
  });
  ASSERT_TRUE(support::eventually([&] { return acknowledged >= 3; }));

  const std::string home = cluster.node_at(cluster.status()["shards"][0]["home"]);
  const int64_t before = acknowledged;
  support::Process backup(cluster.command({"backup", file, "--threads", "1"}));
  ASSERT_TRUE(support::eventually([&] { return partial_bytes() > 0 || !backup.running(); }));
  cluster.kill(home);
  ASSERT_THAT(backup.wait(), exits_with(0));
  writer = {};

  const LocalCluster other;
  ASSERT_THAT(other.tessera({"restore", file}), exits_with(0));
  Contents restored = contents_of(other);
  for (int i = 0; i < kCounters; ++i) {
    const auto counter = restored.extract("counter:" + std::to_string(i));
    ASSERT_FALSE(counter.empty());
    EXPECT_GE(std::stoll(counter.mapped().first), before);
  }
  EXPECT_TRUE(restored == contents);
}

TEST_F(Backup, ARestoreOutlivesTheDeathOfAHome) {
  const Contents contents = sample(100'000, 2000);
  write_backup(file, contents);
  const std::string home = cluster.node_at(cluster.status()["shards"][0]["home"]);
  Client client({cluster.config()});
  support::Process restore(cluster.command({"restore", file, "--threads", "1"}));
  ASSERT_TRUE(support::eventually([&] { return client.get(contents.begin()->first).found(); }));
  cluster.kill(home);
  ASSERT_THAT(restore.wait(), exits_with(0));
  EXPECT_TRUE(contents_of(cluster) == contents);
}

TEST_F(Backup, ADamagedFileChangesNothing) {
  write_backup(file, sample(5000, 2000));
  std::string bytes = support::read_file(file);
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("5000 keys"));
  support::write_file(file, bytes.substr(0, bytes.size() - 1));
  EXPECT_THAT(cluster.tessera({"restore", file}), exits_with(2));
  bytes[bytes.size() - 100] ^= 1;
  support::write_file(file, bytes);
  EXPECT_THAT(cluster.tessera({"restore", file}), exits_with(2));
  EXPECT_TRUE(contents_of(cluster).empty());
}

TEST_F(Backup, LiveKeysAreReplacedOnlyOnRequest) {
  write_backup(file, {{"both", {"old", 0}}, {"saved", {"old", 0}}, {"expired", {"old", 1}}});
  const Contents live = {{"both", {"new", 0}}, {"expired", {"new", 0}}};
  load(cluster, live);
  EXPECT_THAT(cluster.tessera({"restore", file}), exits_with(1));
  EXPECT_EQ(contents_of(cluster), live);

  Contents expected = live;
  expected["saved"] = {"old", 0};
  EXPECT_THAT(cluster.tessera({"restore", file, "--keep-existing"}).out,
              HasSubstr("1 expired and 1 existing"));
  EXPECT_EQ(contents_of(cluster), expected);
  expected["both"] = {"old", 0};
  EXPECT_THAT(cluster.tessera({"restore", file, "--overwrite"}), exits_with(0));
  EXPECT_EQ(contents_of(cluster), expected);
}

TEST_F(Backup, AnEarlierOneIsReplacedOnlyOnRequest) {
  write_backup(file, {{"saved", {"old", 0}}});
  EXPECT_THAT(cluster.tessera({"backup", file}), exits_with(1));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("1 keys"));
  EXPECT_EQ(partial_bytes(), -1);
  EXPECT_THAT(cluster.tessera({"backup", file, "--overwrite"}), exits_with(0));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("0 keys"));
}

TEST_F(Backup, ItIsTheWayBackAfterEveryServerHasRestarted) {
  const Contents contents = sample(1000, 2000);
  load(cluster, contents);
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  for (int i = 0; i < 6; ++i) cluster.kill("memd-" + std::to_string(i));
  for (int i = 0; i < 6; ++i) cluster.start("memd-" + std::to_string(i));
  ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"accept-loss", "--yes"}).code == 0; }));
  ASSERT_THAT(cluster.tessera({"restore", file}), exits_with(0));
  EXPECT_TRUE(contents_of(cluster) == contents);
}

TEST_F(Backup, OneThatFailsLeavesTheLastFileAlone) {
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  const std::string earlier = support::read_file(file);
  for (int i = 0; i < 6; ++i) cluster.kill("memd-" + std::to_string(i));
  EXPECT_THAT(cluster.tessera({"backup", file, "--overwrite"}), exits_with(3));
  EXPECT_EQ(support::read_file(file), earlier);
  EXPECT_EQ(partial_bytes(), -1);
}

TEST_F(Backup, OneThatIsInterruptedLeavesNoFile) {
  cluster.stop("keeper-0");
  cluster.stop("keeper-1");
  cluster.kill(cluster.node_at(cluster.status()["shards"][0]["home"]));  // So that it cannot finish.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    support::Process backup(cluster.command({"backup", file}));
    ASSERT_TRUE(support::eventually([&] { return !backup.err().empty(); }));  // Its first line of progress.
    backup.signal(signal);
    EXPECT_THAT(backup.wait(), exits_with(3));
    EXPECT_FALSE(std::filesystem::exists(file));
    EXPECT_EQ(partial_bytes(), -1);
  }
}

TEST_F(Backup, ItsProgressStaysOutOfTheFileWhenStandardErrorIsClosed) {
  load(cluster, sample(100, 100));
  cluster.stop("keeper-0");
  cluster.stop("keeper-1");
  cluster.kill(cluster.node_at(cluster.status()["shards"][0]["home"]));  // It waits, and shows its progress.
  support::Arguments command = {"sh", "-c", R"(exec "$@" <&- 2>&-)", "sh"};
  for (const std::string& word : cluster.command({"backup", file})) command.push_back(word);
  support::Process backup(command);
  std::this_thread::sleep_for(std::chrono::seconds(2));
  cluster.cont("keeper-0");
  cluster.cont("keeper-1");
  ASSERT_THAT(backup.wait(), exits_with(0));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}), exits_with(0));
}

TEST(Restore, RefusesWhatCannotFitAndSaysHowFarItGotWhenTheClusterFills) {
  const LocalCluster small({"--servers", "4", "--code", "2+1", "--memory", "256MiB"});
  const std::string file = small.dir() / "backup";
  {
    Writer writer(file, {});
    BlockBuilder block;
    const std::string value(100'000, 'v');
    for (uint32_t i = 0; i < 7000; ++i) {
      block.add({"k" + std::to_string(i), {.value = value}, i, 1});
      writer.append(block);
    }
    writer.mark({});
    writer.finish();
  }
  EXPECT_THAT(small.tessera({"restore", file}), exits_with(1));
  EXPECT_TRUE(contents_of(small).empty());
  // Nothing is worked out beforehand for a part.
  const Ran ran = small.tessera({"restore", file, "--prefix", "k"});
  EXPECT_THAT(ran, exits_with(1));
  EXPECT_THAT(ran.err, HasSubstr("7000"));
  EXPECT_FALSE(contents_of(small).empty());
}

TEST_F(Backup, IsOneInstantOfAllKeys) {
  load(cluster, sample(30'000, 2000));
  const Relay relay(cluster);
  for (int round = 0; round < 20; ++round) {
    const Relay::Laps before = relay.acknowledged();
    ASSERT_THAT(cluster.tessera({"backup", file, "--overwrite"}), exits_with(0));
    Relay::expect_an_instant(contents_of(*open_image(file)), before);
  }
}

TEST_F(Backup, ARestoreReplacesRequestIdsWithTheBackups) {
  const auto order = [](const LocalCluster& where, const std::string& key, const std::string& id) {
    return Client({where.config()}).call(Request::increment(key, 50).request_id(id)).counter;
  };
  ASSERT_EQ(order(cluster, "gold", "before"), 50);
  ASSERT_EQ(order(cluster, "spent", "before"), 50);
  cluster.tessera({"del", "spent"});
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  ASSERT_EQ(order(cluster, "gold", "after"), 100);
  ASSERT_EQ(order(cluster, "new", "after"), 50);
  cluster.tessera({"del", "new"});

  const LocalCluster other;
  for (const LocalCluster* where : {&std::as_const(cluster), &other}) {
    ASSERT_THAT(where->tessera({"restore", file, "--overwrite"}), exits_with(0));
    EXPECT_EQ(order(*where, "gold", "before"), 50);
    EXPECT_EQ(order(*where, "gold", "after"), 100);
    order(*where, "spent", "before");
    order(*where, "new", "after");
    EXPECT_EQ(contents_of(*where), Contents({{"gold", {"100", 0}}, {"new", {"50", 0}}}));
  }
}

TEST_F(Backup, StreamsThroughAPipeAndRestoresChosenKeys) {
  load(cluster,
       {{"ann:gold", {"1", 0}}, {"ann:bag", {"2", 0}}, {"bo:gold", {"3", 0}}, {"cy:gold", {"4", 0}}});
  const Ran saved = cluster.tessera({"backup", "-"});
  ASSERT_THAT(saved, exits_with(0));
  EXPECT_EQ(cluster.tessera({"restore", "-", "--list", "--prefix", "bo"}, saved.out).out,
            "bo:gold\t1\tnever\n");

  const LocalCluster other;
  EXPECT_THAT(other.tessera({"restore", "-"}, saved.out.substr(0, saved.out.size() - 1)), exits_with(2));
  EXPECT_THAT(other.tessera({"restore", "-", "--key", "ann"}, saved.out), exits_with(1));
  EXPECT_THAT(other.tessera({"restore", "-", "--key", "bo:gold"}, saved.out), exits_with(0));
  EXPECT_EQ(contents_of(other).size(), 1);
  EXPECT_THAT(other.tessera({"restore", "-", "--prefix", "ann:"}, saved.out), exits_with(0));
  EXPECT_EQ(contents_of(other).size(), 3);
  support::write_file(file, "zed:\ncy:\ncy:gol\n");
  EXPECT_THAT(other.tessera({"restore", "-", "--overwrite", "--erased", file}, saved.out), exits_with(0));
  EXPECT_EQ(contents_of(other).size(), 3);
}

TEST_F(Backup, AnErasedGroupStaysOutAndOneWithALongerNameComesBack) {
  for (const std::string name : {"ann", "anna"}) {
    for (const std::string& key : {"inventory:" + name, "gold:" + name})
      ASSERT_THAT(cluster.tessera({"put", key, "1", "--group", "player:" + name}), exits_with(0));
  }
  const std::string saved = cluster.tessera({"backup", "-"}).out;
  support::write_file(file, "tessera:group:player:ann\n");
  const LocalCluster other;
  ASSERT_THAT(other.tessera({"restore", "-", "--erased", file}, saved), exits_with(0));
  using testing::Key;
  EXPECT_THAT(contents_of(other), testing::UnorderedElementsAre(Key("gold:anna"), Key("inventory:anna"),
                                                                Key("tessera:group:player:anna")));
  EXPECT_THAT(other.tessera({"restore", "-", "--list", "--erased", file}, saved).out,
              testing::Not(testing::HasSubstr("ann\t")));
}

TEST_F(Backup, AFileOfFormat1Restores) {
  ASSERT_THAT(cluster.tessera({"restore", TESSERA_FORMAT_1_SAMPLE}), exits_with(0));
  EXPECT_EQ(contents_of(cluster), Contents({{"player:1", {"sword", 0}},
                                            {"empty", {"", 0}},
                                            {std::string("\0\xff\r\n", 4), {std::string("\0\1\2", 3), 0}},
                                            {"session", {"until 2200", 7'258'118'400'000}}}));
}

}  // namespace
}  // namespace tessera::backup
