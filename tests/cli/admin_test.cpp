// Creating, watching and repairing a cluster.
#include <sys/stat.h>

#include <csignal>
#include <regex>

#include "cli/helpers.h"
#include "cli/progress.h"
#include "local/ports.h"
#include "tessera/tessera.hpp"

namespace tessera::cli {
namespace {

using support::eventually, support::Process, support::program;

TEST(Admin, CreatesAClusterOfProcessesThatWereStartedByHand) {
  const LocalCluster other;  // For its etcd, which the two share under different prefixes.
  const support::TempDir dir;
  const std::string file = dir.path() / "c.toml";
  support::write_file(dir.path() / "secret", "open sesame, open barley\n");
  Config config{.etcd = {other.address("etcd")}, .etcd_prefix = "second/", .secret_file = "secret"};
  local::PortPicker ports;
  for (int i = 0; i < 5; ++i) config.servers.push_back({.address = ports.pick()});
  support::write_file(file, format_config(config));
  const Arguments create = {"create",   "--config", file,           "--code", "2+2",
                            "--shards", "2",        "--silence-ms", "900"};
  EXPECT_THAT(tessera(create), ends_with(3, config.servers[0].address));

  std::deque<Process> servers;
  for (const ServerSpec& server : config.servers) {
    servers.emplace_back(Arguments{program("tessera-memd"), "--listen", server.address, "--memory", "256MiB",
                                   "--secret-file", dir.path() / "secret"});
    ASSERT_TRUE(eventually([&] { return local::is_listening(server.address); }));
  }
  EXPECT_THAT(tessera({"tune", "--config", file}), ends_with(2, "no cluster"));
  EXPECT_THAT(tessera({"create", "--config", file, "--code", "2+4"}), ends_with(2, "needs from 6"));
  EXPECT_THAT(tessera({"create", "--config", file, "--keys", "10000000"}), ends_with(2, "too little memory"));
  Config slip = config;
  for (size_t i = 0; i < slip.servers.size(); ++i) slip.servers[i].rack = std::string(1, "aAbcd"[i]);
  support::write_file(dir.path() / "slip.toml", format_config(slip));
  EXPECT_THAT(tessera({"create", "--config", dir.path() / "slip.toml"}), ends_with(2, "only by case"));
  EXPECT_THAT(tessera(create), ends_with(0, "once a `tessera keeper` runs"));
  EXPECT_EQ(tessera(create).code, 2);
  Process keeper({program("tessera"), "keeper", "--config", file, "--writers-per-home", "0"});
  ASSERT_THAT(tessera({"wait", "--config", file, "--timeout-s", "60"}), succeeds());

  EXPECT_THAT(tessera({"put", "k", "v", "--config", file}), succeeds());
  EXPECT_EQ(other.tessera({"get", "k"}).code, 1);
  const json status = json::parse(tessera({"status", "--json", "--config", file}).out);
  EXPECT_EQ(status.at("can_lose"), 2);
  EXPECT_EQ(status.at("shards").size(), 2);
  EXPECT_EQ(status.at("tuning").at("silence_ms"), 900);
  keeper.signal(SIGTERM);
  EXPECT_THAT(keeper.wait(), ends_with(0, "stopping"));
  EXPECT_THAT(tessera({"status", "--config", file}), ends_with(0, "NONE IS RUNNING"));
}

TEST(Admin, TuneChangesOnlyWhatItIsGiven) {
  // On smaller servers the indexes would spread by themselves.
  const LocalCluster cluster({"--memory", "1GiB", "--garbage-percent", "30"});
  const json tuning = json::parse(cluster.tessera({"tune", "--homes", "2", "--json"}).out);
  EXPECT_EQ(tuning.at("homes"), 2);
  EXPECT_EQ(tuning.at("garbage_percent"), 30);
  EXPECT_THAT(cluster.tessera({"tune", "--homes", "0"}), ends_with(2, "--homes"));
  cluster.wait_for([&](const json& now) {
    const auto is_home = [](const json& server) { return server.at("homes") > 0; };
    return now.at("tuning") == tuning && std::ranges::count_if(now.at("servers"), is_home) == 2;
  });
}

TEST(Admin, WaitCoversAChangeThatNoKeeperHasReadYet) {
  const LocalCluster cluster({"--memory", "1GiB", "--fold-age-ms", "200"});
  for (const int homes : {2, 1, 4}) {
    ASSERT_EQ(cluster.tessera({"tune", "--homes", std::to_string(homes)}).code, 0);
    ASSERT_EQ(cluster.tessera({"wait", "--timeout-s", "60"}).code, 0);
    const json servers = json::parse(cluster.tessera({"status", "--json"}).out).at("servers");
    EXPECT_EQ(std::ranges::count_if(servers, [](const json& server) { return server.at("homes") > 0; }),
              homes);
  }
}

TEST(Admin, StatusAndMetricsFollowARebuild) {
  // The pace is kept block by block, so one shard gets all the blocks: about 15 s of rebuilding.
  const LocalCluster cluster(
      {"--servers", "4", "--code", "2+1", "--shards", "1", "--memory", "256MiB", "--rebuild-mib-per-s", "1"});
  const RestingData data(cluster);
  const std::string keeper = cluster.address("keeper-0");
  EXPECT_THAT(cluster.tessera({"status"}).out, HasSubstr("serving, whole"));
  EXPECT_THAT(cluster.tessera({"status"}).out, HasSubstr("30000 keys"));
  EXPECT_EQ(fetch(keeper, "/health"), "200 ok\n");
  EXPECT_THAT(fetch(keeper, "/metrics"), HasSubstr("\ntessera_can_lose 1\n"));

  // A server with no index or log has the most blocks.
  const json servers = cluster.status().at("servers");
  const auto copies = [](const json& server) {
    return server.at("homes").get<int>() + server.at("standbys").get<int>();
  };
  cluster.kill(cluster.node_at(std::ranges::min(servers, {}, copies).at("address")));
  cluster.wait_for([](const json& now) { return now.at("serving") == true && now.at("to_move_bytes") > 0; });
  EXPECT_THAT(fetch(keeper, "/metrics"), HasSubstr("\ntessera_can_lose 0\n"));
  const std::string shown = cluster.tessera({"status", "--shards"}).out;
  for (const char* words : {"DEGRADED", "0 more servers", "3 of 4 servers up", "DOWN", "Rebuild", "EPOCH"}) {
    EXPECT_THAT(shown, HasSubstr(words));
  }
  EXPECT_THAT(cluster.tessera({"tune", "--rebuild-mib-per-s", "0"}), succeeds());
  EXPECT_THAT(cluster.tessera({"wait", "--timeout-s", "60"}), succeeds());

  cluster.kill("etcd");
  EXPECT_TRUE(eventually([&] { return fetch(keeper, "/health").starts_with("503"); }));
  EXPECT_THAT(cluster.tessera({"status"}), ends_with(0, "A FAILOVER MAY WAIT"));
}

TEST(Admin, EachAlertHasARunbookSectionAndTheMetricsAreWellFormed) {
  const LocalCluster cluster;
  const std::string page = fetch(cluster.address("keeper-0"), "/metrics");
  const std::string rules = support::read_file(TESSERA_SOURCE_DIR "/packaging/alerts.yml");
  const std::string runbook = support::read_file(TESSERA_SOURCE_DIR "/docs/runbook.md");
  const auto each = [&](const std::regex& pattern) {
    return std::vector<std::string>(std::sregex_token_iterator(rules.begin(), rules.end(), pattern, 1), {});
  };
  for (const std::string& alert : each(std::regex("alert: (\\w+)"))) {
    EXPECT_THAT(runbook, HasSubstr("## " + alert + "\n"));
  }
  EXPECT_THAT(support::run({"promtool", "check", "metrics"}, page.substr(4)), succeeds());
}

TEST(Admin, TimeLeftComesFromTheRecentPace) {
  MoveMeter meter;
  meter.observe(Time(0s), 900 * kMiB);
  EXPECT_EQ(meter.text(), "900.0 MiB to move");
  meter.observe(Time(2s), 800 * kMiB);
  EXPECT_EQ(meter.text(), "800.0 MiB to move at 50.0 MiB/s, about 16 s left");
  meter.observe(Time(3s), 2 * kGiB);
  EXPECT_EQ(meter.text(), "2.0 GiB to move");
}

TEST(Admin, ScrubRunsOnDemand) {
  const LocalCluster cluster;
  const RestingData data(cluster);
  EXPECT_THAT(cluster.tessera({"scrub", "--timeout-s", "60"}), ends_with(0, "0 repairs"));
  EXPECT_EQ(cluster.status().at("scrubs_done"), 1);
}

TEST(Admin, ALossIsAcceptedOnlyWhenConfirmed) {
  const LocalCluster cluster({"--servers", "7", "--memory", "256MiB"});
  const RestingData data(cluster);
  EXPECT_THAT(cluster.tessera({"accept-loss", "--yes"}), ends_with(1, "nothing is lost"));

  // The keepers are held, so that they rebuild nothing between the deaths.
  for (const char* node : {"keeper-0", "keeper-1"}) cluster.stop(node);
  int killed = 0;
  const json status = cluster.status();
  for (const json& server : status.at("servers")) {
    if (server.at("homes") == 0 && server.at("standbys") == 0 && ++killed <= 3) {
      cluster.restart(cluster.node_at(server.at("address")));
    }
  }
  for (const char* node : {"keeper-0", "keeper-1"}) cluster.cont(node);
  EXPECT_THAT(cluster.tessera({"status"}), ends_with(0, "DATA UNREADABLE"));
  EXPECT_THAT(cluster.tessera({"accept-loss"}), ends_with(1, "--yes"));
  std::map<int, int> before = data.read();
  EXPECT_GT(before[TESSERA_LOST], 0);
  EXPECT_EQ(before[TESSERA_LOST] + before[TESSERA_OK], RestingData::kKeys);

  ASSERT_THAT(cluster.tessera({"accept-loss", "--yes", "--no-backup", "--timeout-s", "60"}), succeeds());
  cluster.wait_until_whole();
  std::map<int, int> after = data.read();
  EXPECT_EQ(after[TESSERA_OK], before[TESSERA_OK]);
  EXPECT_EQ(after[TESSERA_ABSENT], before[TESSERA_LOST]);
}

TEST(Admin, EtcdIsRefilledAfterLosingItsDisk) {
  const LocalCluster cluster({"--memory", "256MiB", "--garbage-percent", "30"});
  const RestingData data(cluster);
  cluster.kill("etcd");
  std::filesystem::remove_all(cluster.dir() / "etcd");
  cluster.start("etcd");
  ASSERT_TRUE(eventually([&] { return cluster.tessera({"tune"}).code == 2; }));
  EXPECT_THAT(cluster.tessera({"create"}), ends_with(2, "cluster"));

  const auto asks_for_recovery = [&] {
    return cluster.tessera({"status"}).out.find("recover-etcd") != std::string::npos;
  };
  ASSERT_TRUE(eventually(asks_for_recovery));
  ASSERT_THAT(cluster.tessera({"recover-etcd"}), succeeds());
  EXPECT_EQ(json::parse(cluster.tessera({"tune", "--json"}).out).at("garbage_percent"), 30);
  cluster.kill(cluster.node_at(cluster.status().at("shards").at(0).at("home")));
  cluster.wait_until_whole();
  data.verify();
}

TEST(Admin, CommandsAndKeepersRefuseAFileThatMixesTwoClusters) {
  const LocalCluster live({"--memory", "256MiB"});
  const LocalCluster other({"--memory", "256MiB"});
  const support::TempDir dir;
  const std::string file = dir.path() / "mixed.toml";
  const auto write = [&](const LocalCluster& with_secret, const std::string& prefix) {
    support::write_file(file, format_config({.servers = {{.address = live.address("memd-0")}},
                                             .etcd = {(prefix == "tessera/" ? other : live).address("etcd")},
                                             .etcd_prefix = prefix,
                                             .secret_file = with_secret.dir() / "secret"}));
  };
  const std::string settings = other.tessera({"tune"}).out;
  for (const LocalCluster* with_secret : {&live, &other}) {
    write(*with_secret, "tessera/");
    EXPECT_NE(tessera({"tune", "--silence-ms", "450", "--config", file}).code, 0);
  }
  EXPECT_EQ(other.tessera({"tune"}).out, settings);

  // A keeper with another secret does not count as running.
  write(live, "tessera/");
  std::filesystem::copy(file, dir.path() / "stranger.toml");
  const Process stranger({program("tessera"), "keeper", "--config", dir.path() / "stranger.toml"});
  write(live, "mistyped/");
  EXPECT_EQ(tessera({"recover-etcd", "--config", file}).code, 2);
  EXPECT_THAT(other.tessera({"status"}).out, HasSubstr("2 running"));
}

// The steps of the runbook's TesseraDataUnreadable.
TEST(Admin, TheRunbookBringsBackWhatTwoDeadServersHeld) {
  const LocalCluster cluster({"--memory", "256MiB"});
  const RestingData data(cluster);
  const std::string backup = cluster.dir() / "monday.backup";
  ASSERT_THAT(cluster.tessera({"backup", backup}), succeeds());
  const json shard = cluster.status().at("shards").at(0);
  const std::string home = shard.at("home");
  const std::string standby = shard.at("standbys").at(0);
  for (const std::string& address : {home, standby}) cluster.stop(cluster.node_at(address));
  for (const std::string& address : {home, standby}) cluster.kill(cluster.node_at(address));
  ASSERT_EQ(cluster.status().at("can_lose"), -1);

  for (const char* node : {"memd-6", "memd-7"}) cluster.start(node);
  for (const Arguments& step : std::vector<Arguments>{
           {"add-server", cluster.address("memd-6"), cluster.address("memd-7"), "--no-wait"},
           {"accept-loss", "--yes", "--timeout-s", "60"},
           {"restore", backup, "--keep-existing", "--without-archive"},
           {"wait", "--timeout-s", "60"},
           {"remove-server", home, standby}}) {
    ASSERT_THAT(cluster.tessera(step), succeeds()) << step.front();
  }
  data.verify();
}

// Stops two of three servers and adds two others. Returns how accept-loss ends once it has all its flags.
Ran give_up_a_silent_majority(const LocalCluster& cluster, bool spares_the_standby) {
  const json shard = cluster.status().at("shards").at(0);
  for (const char* node : {"memd-0", "memd-1", "memd-2"}) {
    const bool is_standby = node == cluster.node_at(shard.at("standbys").at(0));
    if (node == cluster.node_at(shard.at("home")) || is_standby != spares_the_standby) cluster.stop(node);
  }
  for (const char* node : {"memd-3", "memd-4"}) cluster.start(node);
  EXPECT_THAT(
      cluster.tessera({"add-server", cluster.address("memd-3"), cluster.address("memd-4"), "--no-wait"}),
      succeeds());
  cluster.wait_for([](const json& now) { return now.at("shards").at(0).at("lacks_quorum") == true; });

  Arguments accept = {"accept-loss", "--yes", "--no-backup", "--without-archive", "--timeout-s", "60"};
  EXPECT_THAT(cluster.tessera(accept), ends_with(1, "add --switched-off"));
  accept.emplace_back("--switched-off");
  return cluster.tessera(accept);
}

TEST(Admin, ASilentMajorityIsGivenUpOnlyOnceItIsSaidToBeSwitchedOff) {
  const LocalCluster cluster({"--servers", "3", "--code", "2+1", "--shards", "1"});
  EXPECT_THAT(give_up_a_silent_majority(cluster, false), succeeds());
  EXPECT_THAT(cluster.tessera({"put", "k", "v"}), succeeds());
}

TEST(Admin, ACopyThatOutlivesTheMajorityServesOnlyOnTheOperatorsWord) {
  const LocalCluster cluster({"--servers", "3", "--code", "2+1", "--shards", "1", "--fold-paused", "1"});
  ASSERT_THAT(cluster.tessera({"put", "k", "v"}), succeeds());
  const Ran accepted = give_up_a_silent_majority(cluster, true);
  EXPECT_THAT(accepted, ends_with(1, "have been kept"));
  EXPECT_THAT(accepted.out, HasSubstr("A copy is left"));
  EXPECT_THAT(cluster.tessera({"recover-etcd", "--force", "--keep-survivors"}), succeeds());
  EXPECT_EQ(cluster.tessera({"get", "k"}).out, "v");
}

TEST(Admin, AKeeperWhoseLogIsNotReadStillFailsOver) {
  const LocalCluster cluster({"--memory", "256MiB", "--keepers", "1"});
  const json first_keeper = cluster.status().at("shards").at(0).at("keeper");
  cluster.kill("keeper-0");
  const std::string pipe = cluster.dir() / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  const net::Descriptor unread(open(pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  while (write(unread.get(), "\n", 1) == 1) {
  }
  Process keeper(
      {"sh", "-c", R"(exec "$0" keeper --config "$1" 2>"$2")", program("tessera"), cluster.config(), pipe});
  // A keeper that took 2 s to start would wait for a home that had died before.
  cluster.wait_for([&](const json& now) {
    const auto is_taken = [&](const json& shard) { return shard.at("keeper") != first_keeper; };
    return now.at("whole") == true && std::ranges::all_of(now.at("shards"), is_taken);
  });
  cluster.kill(cluster.node_at(cluster.status().at("shards").at(0).at("home")));
  cluster.wait_until_whole();
  keeper.signal(SIGTERM);
  EXPECT_EQ(keeper.wait().code, 0);
}

TEST(Admin, FullMemoryRefusesPutsAndLosesNothing) {
  const LocalCluster cluster;
  Client client({.config_path = cluster.config()});
  const auto value = [](int key) {
    return std::string(100'000, static_cast<char>(key)) + std::to_string(key);
  };
  int stored = 0;
  tessera_status status = TESSERA_OK;
  while ((status = client.put(std::to_string(stored), value(stored)).status) == TESSERA_OK) ++stored;
  ASSERT_EQ(status, TESSERA_FULL);
  cluster.wait_for([](const json& now) { return now.at("full") > 0; });
  EXPECT_THAT(cluster.tessera({"status"}), ends_with(0, "FULL"));
  EXPECT_THAT(cluster.tessera({"put", std::to_string(stored), "-"}, value(0)), ends_with(1, "full"));

  cluster.kill(cluster.node_at(cluster.status().at("shards").at(0).at("home")));
  cluster.wait_until_whole();
  for (int key = 0; key < stored; ++key) {
    ASSERT_TRUE(client.get(std::to_string(key)).value == value(key)) << key;
    if (key % 2 == 0) ASSERT_EQ(client.erase(std::to_string(key)).status, TESSERA_OK);
  }
  cluster.wait_for([](const json& now) { return now.at("full") == 0; });
  EXPECT_THAT(cluster.tessera({"put", std::to_string(stored), "-"}, value(0)), succeeds());
}

}  // namespace
}  // namespace tessera::cli
