// Servers come and go under load.
#include <csignal>
#include <mutex>
#include <regex>
#include <set>

#include "cli/helpers.h"

namespace tessera::cli {
namespace {

// Runs a command that waits for the cluster.
Ran awaited(const LocalCluster& cluster, Arguments arguments) {
  arguments.insert(arguments.end(), {"--timeout-s", "60"});
  return cluster.tessera(arguments);
}

Arguments start_servers(const LocalCluster& cluster, int first, int count) {
  Arguments addresses;
  for (int i = first; i < first + count; ++i) {
    cluster.start("memd-" + std::to_string(i));
    addresses.push_back(cluster.address("memd-" + std::to_string(i)));
  }
  return addresses;
}

Arguments operator+(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::string first_home(const LocalCluster& cluster) { return cluster.status().at("shards").at(0).at("home"); }

TEST(Membership, DataSpreadsOntoAddedServers) {
  const LocalCluster cluster;
  const RestingData data(cluster);
  const Arguments added = start_servers(cluster, 6, 2);
  {
    const Load load(cluster);
    const ProtectionWatch watch(cluster, 1);
    ASSERT_THAT(awaited(cluster, Arguments{"add-server"} + added), succeeds());
    const json status = cluster.status();
    for (const std::string& address : added)
      EXPECT_EQ(server_in(status, address).at("holds_data"), true) << status;
  }
  cluster.kill("memd-7");
  data.verify();
}

TEST(Membership, ANewGroupTakesShardsAndTheOldOneCanGo) {
  const LocalCluster cluster({"--servers", "4", "--code", "2+1", "--memory", "256MiB"});
  const RestingData data(cluster);
  const Arguments old = {cluster.address("memd-0"), cluster.address("memd-1"), cluster.address("memd-2"),
                         cluster.address("memd-3")};
  const Arguments added = start_servers(cluster, 4, 4);
  const auto groups_in_use = [&] {
    std::set<int> groups;
    const json status = cluster.status();
    for (const json& shard : status.at("shards")) groups.insert(shard.at("group").get<int>());
    return groups;
  };
  {
    const Load load(cluster);
    const ProtectionWatch watch(cluster, 1);
    EXPECT_THAT(cluster.tessera({"add-server", "--group", "1", added[0]}), ends_with(2, "group 1"));
    ASSERT_THAT(awaited(cluster, Arguments{"add-server", "--group", "1"} + added), succeeds());
    EXPECT_EQ(groups_in_use(), (std::set{0, 1}));

    ASSERT_THAT(awaited(cluster, Arguments{"drain"} + old), succeeds());
    EXPECT_EQ(groups_in_use(), std::set{1});
  }
  ASSERT_THAT(cluster.tessera(Arguments{"remove-server"} + old), succeeds());
  support::write_file(cluster.config(), "secret_file = 'secret'\n[[server]]\naddress = '" + added[0] + "'\n");
  for (const char* node : {"memd-0", "memd-1", "memd-2", "memd-3", "memd-7"}) cluster.kill(node);
  data.verify();
}

TEST(Membership, DrainingAndRemovingTheHomeNeverLowersProtection) {
  const LocalCluster cluster;
  const RestingData data(cluster);
  const std::string leaving = first_home(cluster);
  const Load load(cluster);
  const ProtectionWatch watch(cluster, 1);
  EXPECT_THAT(cluster.tessera({"remove-server", leaving}), ends_with(2, "tessera drain"));

  ASSERT_THAT(cluster.tessera({"drain", leaving, "--no-wait"}), succeeds());
  ASSERT_THAT(cluster.tessera({"drain", leaving, "--undo"}), succeeds());
  cluster.wait_for([&](const json& now) { return server_in(now, leaving).at("draining") == false; });

  ASSERT_THAT(awaited(cluster, {"drain", leaving}), succeeds());
  EXPECT_THAT(cluster.tessera({"drain", first_home(cluster)}), ends_with(2, "4 servers"));
  ASSERT_THAT(cluster.tessera({"remove-server", leaving}), succeeds());
  cluster.kill(cluster.node_at(leaving));
  cluster.wait_for([](const json& now) { return now.at("servers").size() == 5; });
  data.verify();
}

TEST(Membership, RefusesServersThatItCannotUse) {
  const LocalCluster cluster;
  const std::string spare = start_servers(cluster, 6, 1)[0];
  cluster.kill("memd-6");
  EXPECT_THAT(cluster.tessera({"add-server", spare}), ends_with(3, spare));
  EXPECT_THAT(cluster.tessera({"add-server", "memd-6"}), ends_with(2, "host:port"));
  EXPECT_THAT(cluster.tessera({"drain", spare}), ends_with(2, "not in the cluster"));
  EXPECT_THAT(cluster.tessera({"ok-to-stop", spare}), ends_with(2, "not in the cluster"));
  // Under two names, one server could be given two blocks of a stripe.
  const std::string known = cluster.address("memd-0");
  EXPECT_THAT(cluster.tessera({"add-server", "localhost" + known.substr(known.find(':')), "--no-wait"}),
              ends_with(2, known));
  EXPECT_THAT(cluster.tessera({"add-server", known}), succeeds());
  EXPECT_EQ(cluster.status().at("servers").size(), 6);
}

TEST(Membership, ARollingRestartFailsNoOperation) {
  const LocalCluster cluster;
  const RestingData data(cluster);
  {
    const Load load(cluster);
    for (int i = 0; i < 6; ++i) {
      const std::string node = "memd-" + std::to_string(i);
      ASSERT_THAT(awaited(cluster, {"ok-to-stop", cluster.address(node), "--wait", "--without-drain"}),
                  succeeds());
      cluster.restart(node);
    }
    for (const char* node : {"keeper-0", "keeper-1"}) {
      kill(cluster.pid(node), SIGTERM);
      cluster.start(node);
      EXPECT_THAT(cluster.log(node), HasSubstr("stopping"));
    }
    cluster.restart("etcd");
    ASSERT_THAT(awaited(cluster, {"wait"}), succeeds());
  }
  data.verify();
}

TEST(Membership, ServersThatAreRestartedTogetherAreDrainedInTurn) {
  const LocalCluster cluster;
  const RestingData data(cluster);
  {
    std::mutex rig;
    std::vector<std::jthread> machines;
    for (const char* node : {"memd-0", "memd-1", "memd-2"}) {
      machines.emplace_back([&, node, address = cluster.address(node)] {
        ASSERT_THAT(
            cluster.tessera({"before-stop", "--listen", address, "--memory", "1GiB", "--timeout-s", "180"}),
            succeeds());
        const std::scoped_lock held(rig);
        EXPECT_FALSE(server_in(cluster.status(), address).at("holds_data"));
        cluster.restart(node);
        EXPECT_THAT(awaited(cluster, {"after-start", "--listen", address}), succeeds());
      });
    }
  }
  ASSERT_THAT(awaited(cluster, {"wait"}), succeeds());
  const json status = cluster.status();
  for (const json& server : status.at("servers")) EXPECT_FALSE(server.at("draining"));
  data.verify();
}

TEST(Membership, AStopWaitsForNothingIfTheServerHasEndedOrIsNoMember) {
  const LocalCluster cluster;
  const std::string stranger = start_servers(cluster, 6, 1).front();
  EXPECT_THAT(awaited(cluster, {"before-stop", "--listen", stranger}), succeeds());
  const std::string dead = cluster.address("memd-0");
  cluster.kill("memd-0");
  cluster.kill("etcd");
  EXPECT_THAT(awaited(cluster, {"before-stop", "--listen", dead}), succeeds());
  EXPECT_THAT(cluster.tessera({"before-stop", "--listen", cluster.address("memd-1"), "--timeout-s", "1"}),
              ends_with(3, "stopped waiting"));
}

TEST(Membership, AStopIsJudgedForTheServerThatItNames) {
  const LocalCluster cluster;
  const std::string address = cluster.address("memd-0");
  cluster.kill("etcd");
  EXPECT_THAT(cluster.tessera({"before-stop", address, "--timeout-s", "1"}), ends_with(3, "stopped waiting"));
  for (const Arguments& wrong : {Arguments{}, Arguments{address, address}, Arguments{"--lissen", address},
                                 Arguments{address, "--listen", address}})
    EXPECT_EQ(cluster.tessera(Arguments{"before-stop", "--timeout-s", "1"} + wrong).code, 2);
}

// The unit stops the server whatever its stop command says, so that must refuse none of them.
TEST(Membership, AStopTakesEveryFlagOfTheServer) {
  const std::string help = rig::run({support::program("tessera-memd"), "--help"}).out;
  const std::regex flag(R"(\n  (--[a-z-]+)( TEXT| UINT)?)");
  const LocalCluster cluster;
  const std::string address = cluster.address("memd-0");
  cluster.kill("memd-0");
  Arguments words{"before-stop", "--listen", cluster.address("memd-1")};
  for (std::sregex_iterator each(help.begin(), help.end(), flag), end; each != end; ++each) {
    if ((*each)[1] != "--version") words.push_back((*each)[1]);
    if ((*each)[2].matched) words.push_back(address);
  }
  ASSERT_THAT(words, ::testing::Contains("--spin-us"));
  EXPECT_THAT(awaited(cluster, words), prints(address + " can be stopped now.\n"));
}

TEST(Membership, TheEndOfATurnLeavesAnOperatorsDrain) {
  const LocalCluster cluster;
  const std::string address = cluster.address("memd-0");
  ASSERT_THAT(awaited(cluster, {"before-stop", "--listen", address}), succeeds());
  ASSERT_THAT(awaited(cluster, {"drain", address}), succeeds());
  cluster.restart("memd-0");
  ASSERT_THAT(awaited(cluster, {"after-start", "--listen", address}), succeeds());
  ASSERT_THAT(awaited(cluster, {"wait"}), succeeds());
  EXPECT_TRUE(server_in(cluster.status(), address).at("draining"));
}

TEST(Membership, AStopThatHasGivenUpLosesItsTurn) {
  const LocalCluster cluster;
  const std::string first = cluster.address("memd-0");
  for (const char* keeper : {"keeper-0", "keeper-1"}) cluster.kill(keeper);
  ASSERT_THAT(cluster.tessera({"before-stop", "--listen", first, "--timeout-s", "2"}),
              ends_with(3, "stopped waiting"));
  for (const char* keeper : {"keeper-0", "keeper-1"}) cluster.start(keeper);
  ASSERT_THAT(cluster.tessera({"before-stop", "--listen", cluster.address("memd-1"), "--timeout-s", "120"}),
              succeeds());
  EXPECT_FALSE(server_in(cluster.status(), first).at("draining"));
}

TEST(Membership, TheStopOfAHungServerGoesBeforeOneThatWaitsForIt) {
  const LocalCluster cluster({"--memory", "256MiB", "--servers", "5"});
  const RestingData data(cluster);
  const std::string hung = cluster.address("memd-0");
  const std::string other = cluster.address("memd-1");
  cluster.stop("memd-0");
  ASSERT_THAT(cluster.tessera({"before-stop", "--listen", other, "--timeout-s", "5"}),
              ends_with(3, "stopped waiting"));
  const std::jthread waiting([&] {
    EXPECT_THAT(cluster.tessera({"before-stop", "--listen", other, "--timeout-s", "180"}), succeeds());
  });
  EXPECT_THAT(awaited(cluster, {"before-stop", "--listen", hung}), succeeds());
  cluster.restart("memd-0");
  data.verify();
}

TEST(Membership, ARollingUpdateThatWaitsForReadinessLosesNothing) {
  const LocalCluster cluster;
  const RestingData data(cluster);
  for (int i = 5; i >= 0; --i) {
    const std::string node = "memd-" + std::to_string(i);
    cluster.restart(node);
    ASSERT_TRUE(
        support::eventually([&] { return cluster.tessera({"ready", cluster.address(node)}).code == 0; },
                            std::chrono::minutes(1)));
  }
  data.verify();
}

TEST(Membership, NoServerIsReadyUntilEveryGroupIsWhole) {
  // Without a spare, a loss cannot be repaired until its server is back.
  const LocalCluster cluster({"--servers", "10", "--groups", "2", "--memory", "256MiB"});
  const auto ready = [&](const std::string& node) {
    return cluster.tessera({"ready", cluster.address(node)});
  };
  const RestingData data(cluster);
  EXPECT_THAT(ready("memd-0"), ends_with(0, "Yes"));
  EXPECT_THAT(cluster.tessera({"ready", "127.0.0.1:1"}), ends_with(2, "not in the cluster"));

  cluster.kill("memd-0");
  EXPECT_THAT(ready("memd-0"), ends_with(1, "does not answer"));
  EXPECT_THAT(ready("memd-2"), ends_with(1, "not whole"));
  EXPECT_THAT(ready("memd-1"), ends_with(1, "not whole")) << "the next to stop may be of the other group";

  for (const char* keeper : {"keeper-0", "keeper-1"}) cluster.kill(keeper);
  cluster.start("memd-0");
  EXPECT_THAT(ready("memd-0"), ends_with(1, "has yet to join"));
  cluster.start("keeper-0");
  cluster.wait_until_whole();
  EXPECT_THAT(ready("memd-0"), succeeds());
}

TEST(Membership, OkToStopSaysNoUntilALossIsRepaired) {
  const LocalCluster cluster;
  const RestingData data(cluster);
  const json shard = cluster.status().at("shards").at(0);
  const std::string standby = shard.at("standbys").at(0);
  EXPECT_THAT(cluster.tessera({"ok-to-stop", standby}), ends_with(1, "tessera drain"));
  EXPECT_THAT(awaited(cluster, {"ok-to-stop", standby, "--wait"}), ends_with(1, "tessera drain"));
  EXPECT_THAT(cluster.tessera({"ok-to-stop", standby, "--without-drain"}), ends_with(0, "Yes"));

  const auto game_config = cluster.dir() / "game.toml";
  support::write_file(game_config, "secret_file = 'secret'\n[[server]]\naddress = '" + standby + "'\n");
  EXPECT_THAT(tessera({"ok-to-stop", standby, "--config", game_config}), ends_with(2, "needs etcd"));

  cluster.kill("etcd");
  EXPECT_THAT(cluster.tessera({"ok-to-stop", standby}), ends_with(1, "needs etcd"));
  cluster.kill(cluster.node_at(shard.at("home")));
  EXPECT_THAT(cluster.tessera({"ok-to-stop", standby}), ends_with(1, "unreadable"));
  cluster.start("etcd");
  EXPECT_THAT(awaited(cluster, {"ok-to-stop", standby, "--wait"}), ends_with(0, "Yes"));

  // A dead server needs no drain, once nothing is left to rebuild.
  ASSERT_THAT(awaited(cluster, {"wait"}), succeeds());
  EXPECT_THAT(cluster.tessera({"remove-server", shard.at("home")}), succeeds());
  cluster.kill(cluster.node_at(standby));
  data.verify();
}

TEST(Racks, AWholeRackCanFail) {
  const LocalCluster cluster({"--servers", "8", "--racks", "4", "--code", "2+1", "--memory", "256MiB"});
  const RestingData data(cluster);
  const json status = cluster.status();
  ASSERT_EQ(status.at("can_lose"), 1);
  const json rack = server_in(status, first_home(cluster)).at("rack");
  {
    const Load load(cluster);
    for (const json& server : status.at("servers")) {
      if (server.at("rack") == rack) cluster.kill(cluster.node_at(server.at("address")));
    }
    cluster.wait_until_whole();
  }
  data.verify();
}

TEST(Racks, AnAddedServerGetsTheRackThatWasMeant) {
  const LocalCluster cluster({"--racks", "6", "--memory", "256MiB"});
  const Arguments added = start_servers(cluster, 6, 3);
  EXPECT_THAT(cluster.tessera({"add-server", added[0]}), ends_with(2, "--rack"));
  EXPECT_THAT(cluster.tessera({"add-server", added[0], "--rack", " "}), ends_with(2, "--rack"));
  EXPECT_THAT(cluster.tessera({"add-server", added[0], "--rack", "caf\xe9"}), ends_with(2, "UTF-8"));
  EXPECT_THAT(cluster.tessera({"add-server", added[0], "--rack", "Rack-0"}), ends_with(2, "only by case"));
  EXPECT_THAT(cluster.tessera({"add-server", added[0], added[1], "--rack", "café,CAFÉ"}),
              ends_with(2, "only by case"));
  ASSERT_THAT(awaited(cluster, {"add-server", added[0], added[1], "--rack", "rack-0, café"}), succeeds());
  support::write_file(cluster.config(), support::read_file(cluster.config()) + "\n[[server]]\naddress = '" +
                                            added[2] + "'\nrack = 'rack-2'\n");
  ASSERT_THAT(awaited(cluster, {"add-server", added[2]}), succeeds());
  const json status = cluster.status();
  EXPECT_EQ(server_in(status, added[0]).at("rack"), "rack-0");
  EXPECT_EQ(server_in(status, added[1]).at("rack"), "café");
  EXPECT_EQ(server_in(status, added[2]).at("rack"), "rack-2");
}

TEST(Status, FailsIfItsOutputCannotBeWritten) {
  const LocalCluster cluster({"--memory", "256MiB"});
  EXPECT_THAT(support::run(Arguments{"sh", "-c", "exec \"$@\" >/dev/full", "sh"} +
                           cluster.command({"status", "--json"})),
              ends_with(3, "cannot write"));
}

TEST(Racks, CanLoseTellsTheTruthWhenThereAreTooFew) {
  const LocalCluster cluster({"--racks", "3", "--memory", "256MiB"});
  const RestingData data(cluster);
  EXPECT_EQ(cluster.status().at("can_lose"), 0);
  EXPECT_THAT(cluster.tessera({"status"}).out, HasSubstr("0 more racks"));
  // One server is still less than a rack.
  cluster.kill(cluster.node_at(first_home(cluster)));
  data.verify();
}

}  // namespace
}  // namespace tessera::cli
