// The archive, on real clusters.
#include <fmt/chrono.h>
#include <gmock/gmock.h>
#include <httplib.h>

#include <atomic>
#include <csignal>
#include <regex>
#include <thread>

#include "archive/file.h"
#include "cli/admin.h"
#include "support/local_cluster.h"
#include "tessera/tessera.hpp"

namespace tessera {
namespace {

namespace fs = std::filesystem;
using support::LocalCluster;
using support::Ran;
using testing::HasSubstr;

MATCHER_P(exits_with, code, "") { return arg.code == code; }

std::vector<std::string> kill_all_at_once(const LocalCluster& cluster) {
  std::vector<std::string> nodes;
  for (const fs::directory_entry& file : fs::directory_iterator(cluster.dir() / "pids"))
    nodes.push_back(file.path().stem());
  for (const std::string& node : nodes) ::kill(cluster.pid(node), SIGSTOP);
  for (const std::string& node : nodes) cluster.kill(node);
  return nodes;
}

std::string order(int64_t number) { return "order " + std::to_string(number); }

TEST(Archive, BringsSyncedPurchasesAndTheirIdsBackAfterAllProcessesDie) {
  const LocalCluster cluster({"--memory", "256MiB", "--archive"});
  std::array<std::atomic<int64_t>, 3> synced{};
  const auto key_of = [](size_t player) { return "items:" + std::to_string(player); };
  ASSERT_THAT(cluster.tessera({"put", "refunded", "sword", "--request-id", "gift"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"del", "refunded", "--sync"}), exits_with(0));

  for (int64_t cut = 1; cut <= 2; ++cut) {
    std::vector<std::jthread> buyers(synced.size());
    for (size_t player = 0; player < synced.size(); ++player) {
      buyers[player] = std::jthread([&, player](const std::stop_token& stop) {
        Client client(
            {.config_path = cluster.config(), .timeout = std::chrono::seconds(1), .io_thread = player == 0});
        while (!stop.stop_requested()) {
          if (client.increment(key_of(player), 1, order(synced[player])).status == TESSERA_OK &&
              client.sync(key_of(player)).status == TESSERA_OK)
            ++synced[player];
        }
      });
    }
    const int64_t before = synced[0] + synced[1] + synced[2];
    ASSERT_TRUE(support::eventually([&] { return synced[0] + synced[1] + synced[2] > before + 60; }));
    kill_all_at_once(cluster);
    for (std::jthread& buyer : buyers) buyer.request_stop();
    buyers.clear();
    ASSERT_THAT(support::run({support::program("tessera"), "up", "--dir", cluster.dir(), "--memory", "256MiB",
                              "--archive"}),
                exits_with(0));

    Client client({cluster.config()});
    for (size_t player = 0; player < synced.size(); ++player) {
      // The order that was under way counts once, whether or not it had reached the disk.
      const Answer repeat = client.increment(key_of(player), 1, order(synced[player]));
      EXPECT_EQ(repeat.counter, ++synced[player]) << repeat.message;
      ASSERT_EQ(client.sync(key_of(player)).status, TESSERA_OK);
    }
    EXPECT_THAT(cluster.tessera({"put", "refunded", "sword", "--request-id", "gift"}).err,
                HasSubstr("applied before"));
    EXPECT_TRUE(client.get("refunded").absent());
  }
}

TEST(Archive, RestoresChosenKeysToAnotherClusterFromWhicheverCopyIsSound) {
  const LocalCluster cluster;
  ASSERT_THAT(cluster.tessera({"put", "item:old", "from before", "--ttl", "1h"}), exits_with(0));
  EXPECT_THAT(cluster.tessera({"sync", "item:old"}), exits_with(2));
  for (const char* node : {"archiver-0", "archiver-1"}) cluster.start(node);
  const std::string first = cluster.address("archiver-0");
  EXPECT_THAT(cluster.tessera({"archive", "--to", first, "--to", first, "--all"}).err, HasSubstr("twice"));
  EXPECT_THAT(cluster.tessera({"archive", "--to", first, "--prefix", "item:"}).err,
              HasSubstr("--other-keys"));
  ASSERT_THAT(cluster.tessera({"archive", "--to", first, "--to", cluster.address("archiver-1"), "--prefix",
                               "item:", "--other-keys=absent"}),
              exits_with(0));
  const std::string largest(TESSERA_MAX_VALUE_BYTES, 'x');
  ASSERT_THAT(cluster.tessera({"put", "match:1", "state"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"put", "item:large", "-", "--sync"}, largest), exits_with(0));

  cluster.kill("archiver-0");
  EXPECT_THAT(cluster.tessera({"put", "item:new", "sword"}), exits_with(0));
  EXPECT_THAT(cluster.tessera({"sync", "item:new", "--timeout-ms", "300"}), exits_with(3));
  EXPECT_TRUE(support::eventually([&] { return cluster.tessera({"archive"}).code == 1; }));
  cluster.start("archiver-0");
  ASSERT_THAT(cluster.tessera({"sync", "item:new"}), exits_with(0));
  ASSERT_THAT(cluster.down(), exits_with(0));

  const fs::path damaged = cluster.dir() / "archive" / "archiver-0";
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(damaged)) {
    if (file.is_regular_file() && file.file_size() > largest.size()) fs::resize_file(file, largest.size());
  }
  const LocalCluster next;
  EXPECT_THAT(next.tessera({"restore", damaged}), exits_with(2));
  const Ran restored = next.tessera({"restore", damaged, cluster.dir() / "archive" / "archiver-1"});
  EXPECT_THAT(restored.out, HasSubstr("restored 3 keys")) << restored;
  Client client({next.config()});
  EXPECT_TRUE(client.get("item:large").value == largest);
  EXPECT_EQ(client.get("item:new").value, "sword");
  EXPECT_GT(client.get("item:old").expires_at_ms, client.time_ms());
  EXPECT_TRUE(client.get("match:1").absent());
}

TEST(Archive, LoadsTheClusterAfterAPowerCutAndLetsNoKeyBeAbsent) {
  const LocalCluster cluster({"--memory", "256MiB", "--archive"});
  Client client({.config_path = cluster.config(), .timeout = std::chrono::milliseconds(200)});
  ASSERT_THAT(cluster.tessera({"put", "ann", "sword", "--sync"}), exits_with(0));
  ASSERT_TRUE(support::eventually([&] { return client.get("ann").found(); }));
  for (const std::string& node : kill_all_at_once(cluster)) cluster.start(node);
  Answer answer;
  ASSERT_TRUE(support::eventually([&] { return (answer = client.get("ann")).status <= TESSERA_ABSENT; }));
  EXPECT_EQ(answer.value, "sword");
  EXPECT_EQ(client.sync("ann").status, TESSERA_UNKNOWN);
  const uint64_t mark = client.stats().loss_mark;
  EXPECT_TRUE(support::eventually([&] { return client.sync("ann", mark).status == TESSERA_OK; }));
}

TEST(Archive, ServesItsKeysAfterPowerCutsWhileThoseOfABackupAreLost) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "2"});
  cluster.start("archiver-0");
  ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                               "item:", "--other-keys=backup"}),
              exits_with(0));
  for (const char* key : {"item:kept", "item:sold", "profile"})
    ASSERT_THAT(cluster.tessera({"put", key, "old"}), exits_with(0));
  const fs::path backup = cluster.dir() / "backup";
  ASSERT_THAT(cluster.tessera({"backup", "--scan", backup}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"del", "item:sold", "--sync"}), exits_with(0));

  for (const char* key : {"item:first", "item:second"}) {
    // It returns once the keepers have reported, by when their views list the new streams.
    ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                                 "item:", "--other-keys=backup"}),
                exits_with(0));
    for (const std::string& node : kill_all_at_once(cluster)) cluster.start(node);
    ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"get", "item:kept"}).out == "old"; }));
    Client client({cluster.config()});
    ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"scan", "item:"}).code == 0; }));
    EXPECT_TRUE(client.get("item:sold").absent());
    EXPECT_THAT(cluster.tessera({"put", key, "new", "--sync"}), exits_with(0));
    EXPECT_EQ(client.get("profile").status, TESSERA_LOST);
    EXPECT_EQ(client.put("profile", "from nothing").status, TESSERA_LOST);
  }
  EXPECT_NE(cluster.tessera({"backup", "--scan", backup, "--overwrite"}).code, 0);
  EXPECT_THAT(cluster.tessera({"restore", cluster.address("archiver-0"), "--keep-existing"}), exits_with(1));

  ASSERT_THAT(cluster.tessera({"restore", backup, "--keep-existing"}), exits_with(0));
  Client client({cluster.config()});
  EXPECT_EQ(client.get("profile").value, "old");
  EXPECT_EQ(client.get("item:first").value, "new");
  EXPECT_TRUE(client.get("item:sold").absent());
  EXPECT_TRUE(client.get("match").absent());
}

// So it is in a cluster that 0.4.0 has set up. A backup that was taken while etcd and the archiver were out
// would have left their disks just as they are here.
TEST(Archive, WithNoChoiceForOtherKeysLetsThemAwaitABackup) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "1"});
  cluster.start("archiver-0");
  std::string error;
  uint64_t cluster_id = 0;
  cli::Admin(load_config(cluster.config(), error).value()).edit([&](Spec& spec) {
    cluster_id = spec.geometry.cluster_id;
    spec.archiving = {{cluster.address("archiver-0")}, {"item:"}};
    return Failure();
  });
  // The second returns once the keepers have reported, by when their views list the streams.
  for (int times = 0; times < 2; ++times) {
    ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix", "item:"}),
                exits_with(0));
  }
  ASSERT_THAT(cluster.tessera({"put", "profile", "old"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"put", "item:kept", "new", "--sync"}), exits_with(0));
  for (const std::string& node : kill_all_at_once(cluster)) cluster.start(node);
  ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"get", "item:kept"}).out == "new"; }));
  ASSERT_THAT(cluster.tessera({"get", "profile"}).err, HasSubstr("restore"));
  EXPECT_THAT(cluster.tessera({"restore", "--finish"}).err, HasSubstr("--without-backup"));
  ASSERT_THAT(cluster.tessera({"restore", "--finish", "--without-backup"}), exits_with(0));
  EXPECT_THAT(cluster.tessera({"get", "profile"}), exits_with(1));

  // An archiver of 0.4.0 still goes by this note, during a roll or after a roll back.
  ASSERT_THAT(cluster.tessera({"backup", cluster.dir() / "backup"}), exits_with(0));
  const fs::path note = cluster.dir() / "archive/archiver-0" / archiver::backed_up_name(cluster_id);
  EXPECT_TRUE(support::eventually([&] { return fs::exists(note); }));
}

TEST(Archive, ThatHasFallenBehindIsNotLoadedAtASecondPowerCut) {
  const LocalCluster cluster({"--memory", "256MiB"});
  cluster.start("archiver-0");
  ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--all"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"put", "ann", "old", "--sync"}), exits_with(0));
  const std::vector<std::string> nodes = kill_all_at_once(cluster);
  for (const std::string& node : nodes) cluster.start(node);
  const auto has_logged = [&](const char* text) {
    return support::read_file(cluster.dir() / "logs/archiver-0.log").find(text) != std::string::npos;
  };
  ASSERT_TRUE(support::eventually([&] { return has_logged("serves again"); }));

  // No stream of these prefixes can be listed.
  ::kill(cluster.pid("archiver-0"), SIGSTOP);
  cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix", "ann", "--other-keys=absent",
                   "--no-wait"});
  ASSERT_TRUE(
      support::eventually([&] { return cluster.tessera({"sync", "bo", "--timeout-ms", "300"}).code == 2; }));
  ASSERT_THAT(cluster.tessera({"put", "ann", "new"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"sync", "ann", "--timeout-ms", "2000"}), exits_with(3));
  for (const std::string& node : kill_all_at_once(cluster)) cluster.start(node);
  ASSERT_TRUE(support::eventually([&] { return has_logged("had fallen behind"); }));
  EXPECT_THAT(cluster.tessera({"get", "ann", "--timeout-ms", "300"}), exits_with(3));
}

TEST(Archive, BringsItsKeysBackTogetherWithABackup) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "1"});
  cluster.start("archiver-0");
  ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                               "item:", "--other-keys=backup"}),
              exits_with(0));
  Client idle({cluster.config()});
  for (const char* key : {"item:kept", "item:sold", "match"})
    ASSERT_THAT(cluster.tessera({"put", key, "old"}), exits_with(0));
  const fs::path backup = cluster.dir() / "backup";
  ASSERT_THAT(cluster.tessera({"backup", backup}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"put", "item:kept", "new", "--sync"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"del", "item:sold", "--sync"}), exits_with(0));
  for (const std::string& node : kill_all_at_once(cluster)) {
    if (node != "archiver-0") cluster.start(node);
  }
  ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"accept-loss", "--yes"}).code == 0; }));
  ASSERT_THAT(cluster.tessera({"restore", backup, "--keep-existing"}), exits_with(1));
  ASSERT_THAT(cluster.tessera({"restore", backup, "--archive", cluster.dir() / "archive/archiver-0"}),
              exits_with(0));
  Client client({cluster.config()});
  EXPECT_EQ(client.get("match").value, "old");
  EXPECT_EQ(client.get("item:kept").value, "new");
  EXPECT_TRUE(client.get("item:sold").absent());

  // The loss counts for a client that had only opened before it, and for one that asks about all time.
  cluster.start("archiver-0");
  ASSERT_TRUE(support::eventually([&] { return client.sync("item:kept").status == TESSERA_OK; }));
  ASSERT_TRUE(support::eventually([&] { return idle.get("item:kept").found(); }));
  EXPECT_EQ(idle.sync("item:kept").status, TESSERA_UNKNOWN);
  EXPECT_EQ(client.sync("item:kept", UINT64_MAX).status, TESSERA_UNKNOWN);
}

// A power cut takes etcd's data too, and the archiver stays down.
void start_again_for_a_restore(const LocalCluster& cluster) {
  const std::vector<std::string> nodes = kill_all_at_once(cluster);
  ASSERT_GT(fs::remove_all(cluster.dir() / "etcd/member"), 0);
  for (const std::string& node : nodes) {
    if (node != "archiver-0") cluster.start(node);
  }
  ASSERT_THAT(cluster.tessera({"create", "--for-restore", "--shards", "1"}), exits_with(0));
  ASSERT_TRUE(support::eventually(
      [&] { return cluster.tessera({"get", "match"}).err.find("restore") != std::string::npos; }));
}

TEST(Archive, FollowsAWholeBackupIntoAClusterThatWasCreatedForThem) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "1"});
  cluster.start("archiver-0");
  ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                               "item:", "--other-keys=backup"}),
              exits_with(0));
  for (const char* key : {"item:kept", "item:sold", "match"})
    ASSERT_THAT(cluster.tessera({"put", key, "old"}), exits_with(0));
  const fs::path backup = cluster.dir() / "backup";
  ASSERT_THAT(cluster.tessera({"backup", backup}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"put", "item:kept", "new", "--sync"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"del", "item:sold", "--sync"}), exits_with(0));
  ASSERT_NO_FATAL_FAILURE(start_again_for_a_restore(cluster));
  ASSERT_THAT(cluster.tessera({"restore", backup, "--keep-existing"}), exits_with(1));
  ASSERT_THAT(cluster.tessera({"restore", backup, "--archive", cluster.dir() / "archive/archiver-0"}),
              exits_with(0));
  Client client({cluster.config()});
  EXPECT_EQ(client.get("match").value, "old");
  EXPECT_EQ(client.get("item:kept").value, "new");
  EXPECT_TRUE(client.get("item:sold").absent());
}

TEST(Archive, FollowsBackupsThatDoNotKnowOfItIntoANewCluster) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "1"});
  for (const char* key : {"item:kept", "item:sold", "match"})
    ASSERT_THAT(cluster.tessera({"put", key, "old"}), exits_with(0));
  const fs::path older = cluster.dir() / "older";
  const fs::path scan = cluster.dir() / "scan";
  ASSERT_THAT(cluster.tessera({"backup", older}), exits_with(0));
  cluster.start("archiver-0");
  ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                               "item:", "--other-keys=backup"}),
              exits_with(0));
  ASSERT_THAT(cluster.tessera({"backup", scan, "--scan"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"put", "item:kept", "new", "--sync"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"del", "item:sold", "--sync"}), exits_with(0));
  ASSERT_NO_FATAL_FAILURE(start_again_for_a_restore(cluster));
  const fs::path copy = cluster.dir() / "archive/archiver-0";
  for (const fs::path& alone : {older, scan, copy})
    ASSERT_THAT(cluster.tessera({"restore", alone, "--keep-existing"}).err, HasSubstr("--archive"));
  // What this leaves behind must not outlast the restore that follows.
  ASSERT_THAT(cluster.tessera({"restore", older, "--part=1/2", "--keep-existing", "--without-archive"}),
              exits_with(0));
  ASSERT_THAT(cluster.tessera({"get", "item:kept"}).err, HasSubstr("restore"));
  EXPECT_THAT(cluster.tessera({"restore", "--finish"}).err, HasSubstr("--without-archive"));
  ASSERT_THAT(cluster.tessera({"restore", scan, "--archive", copy}), exits_with(0));
  EXPECT_EQ(cluster.tessera({"get", "match"}).out, "old");
  EXPECT_EQ(cluster.tessera({"get", "item:kept"}).out, "new");
  EXPECT_THAT(cluster.tessera({"get", "item:sold"}), exits_with(1));
}

TEST(Archive, IsNotAwaitedByANewClusterWhoseOperatorSaysThatThereIsNone) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "1"});
  const fs::path backup = cluster.dir() / "backup";
  ASSERT_THAT(cluster.tessera({"put", "match", "old"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"backup", backup}), exits_with(0));
  ASSERT_NO_FATAL_FAILURE(start_again_for_a_restore(cluster));
  ASSERT_THAT(cluster.tessera({"restore", backup, "--keep-existing", "--without-archive"}), exits_with(0));
  EXPECT_EQ(cluster.tessera({"get", "match"}).out, "old");
  EXPECT_THAT(cluster.tessera({"get", "other"}), exits_with(1));
}

TEST(Archive, OfAFormerArchiverDoesNotStandForThatOfASilentOne) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "1"});
  for (const char* node : {"archiver-0", "archiver-1"}) {
    cluster.start(node);
    ASSERT_THAT(cluster.tessera({"archive", "--to", cluster.address(node), "--all"}), exits_with(0));
    ASSERT_THAT(cluster.tessera({"put", "key", node, "--sync"}), exits_with(0));
  }
  for (const std::string& node : kill_all_at_once(cluster)) {
    if (!node.starts_with("archiver")) cluster.start(node);
  }
  ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"accept-loss", "--yes"}).code == 0; }));
  const auto restore = [&](const char* node) {
    return cluster.tessera({"restore", cluster.dir() / "archive" / node, "--keep-existing"});
  };
  ASSERT_THAT(restore("archiver-0").err, HasSubstr("--allow-older"));
  ASSERT_THAT(restore("archiver-1"), exits_with(0));
  EXPECT_EQ(cluster.tessera({"get", "key"}).out, "archiver-1");
}

TEST(Archive, PutsOnePlayerBackAsItWas) {
  const LocalCluster cluster({"--memory", "256MiB", "--archive"});
  Client client({cluster.config()});
  const auto sync_all = [&] { return client.call(Request::sync("").count(1)).status; };
  for (const char* key : {"ann:gold", "ann:sword", "bo:gold"})
    ASSERT_EQ(client.put(key, "then").status, TESSERA_OK);
  ASSERT_EQ(sync_all(), TESSERA_OK);
  const int64_t then_ms = client.time_ms() + 20;
  ASSERT_TRUE(support::eventually([&] { return client.time_ms() > then_ms + 20; }));
  // No pass from before that time is still under way.
  ASSERT_EQ(sync_all(), TESSERA_OK);
  for (const char* key : {"ann:gold", "ann:loot", "bo:gold"})
    ASSERT_EQ(client.put(key, "now").status, TESSERA_OK);
  ASSERT_EQ(client.erase("ann:sword").status, TESSERA_OK);
  ASSERT_EQ(sync_all(), TESSERA_OK);

  const auto restore_as_of = [&](const std::string& time) {
    return cluster.tessera({"restore", cluster.address("archiver-0"), cluster.address("archiver-1"), "--at",
                            time, "--prefix", "ann:", "--overwrite"});
  };
  EXPECT_THAT(restore_as_of("2027-02-30T00:00:00Z").err, HasSubstr("--at takes"));
  EXPECT_THAT(restore_as_of("2001-01-01T00:00:00Z").err, HasSubstr("as old"));
  const Ran ran = restore_as_of(fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(then_ms / 1000), then_ms % 1000));
  ASSERT_THAT(ran, exits_with(0));
  EXPECT_EQ(client.get("ann:gold").value + client.get("ann:sword").value + client.get("bo:gold").value,
            "thenthennow");
  EXPECT_TRUE(client.get("ann:loot").absent());
}

TEST(Archive, AKeyThatIsPutBackIsAbsentIfItsOldValueHasExpired) {
  const LocalCluster cluster({"--memory", "256MiB"});
  Client client({cluster.config()});
  for (const char* key : {"boost", "gone"})
    ASSERT_THAT(cluster.tessera({"put", key, "then", "--ttl", "2s"}), exits_with(0));
  const fs::path backup = cluster.dir() / "backup";
  ASSERT_THAT(cluster.tessera({"backup", backup}), exits_with(0));
  ASSERT_EQ(client.put("boost", "now").status, TESSERA_OK);
  ASSERT_TRUE(support::eventually([&] { return client.get("gone").absent(); }));
  ASSERT_THAT(cluster.tessera({"restore", backup, "--key", "boost", "--key", "gone", "--overwrite"}),
              exits_with(0));
  EXPECT_TRUE(client.get("boost").absent());
}

TEST(Archive, AnArchiverHasTheMetricsOfItsAlerts) {
  const support::TempDir dir;
  support::write_file(dir.path() / "secret", std::string(64, 's'));
  ASSERT_THAT(support::run({support::program("tessera"), "init-archive", dir.path() / "files"}),
              exits_with(0));
  support::Process archiver({support::program("tessera"), "archiver", "--dir", dir.path() / "files",
                             "--listen", "127.0.0.1:0", "--secret-file", dir.path() / "secret", "--metrics",
                             "127.0.0.1:0"});
  ASSERT_TRUE(support::eventually([&] { return archiver.err().find("/health") != std::string::npos; }));
  const httplib::Result page =
      httplib::Client("127.0.0.1", std::stoi(archiver.err().substr(archiver.err().rfind(':') + 1)))
          .Get("/metrics");
  ASSERT_TRUE(page);
  const std::string rules = support::read_file(TESSERA_RULES);
  const std::regex metric("tessera_archiver_[a-z_]+");
  const std::set<std::string> names(std::sregex_token_iterator(rules.begin(), rules.end(), metric), {});
  EXPECT_EQ(names.size(), 3);
  for (const std::string& name : names) EXPECT_THAT(page->body, HasSubstr(name));
  archiver.signal(SIGTERM);
  EXPECT_THAT(archiver.wait(), exits_with(0));
}

}  // namespace
}  // namespace tessera
