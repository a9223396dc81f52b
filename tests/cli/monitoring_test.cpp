// The shipped alert rules and dashboard, in a real Prometheus that watches a real cluster under faults.
#include <fmt/format.h>

#include <regex>

#include "cli/helpers.h"
#include "local/ports.h"
#include "metrics/endpoint.h"
#include "support/prometheus.h"
#include "tessera/tessera.hpp"

namespace tessera::cli {
namespace {

using support::eventually;

class Monitoring : public ::testing::Test {
 protected:
  json query(const std::string& expression) const { return prometheus.query(expression); }
  void expect_page(const std::string& alert) const { prometheus.expect_page(alert); }

  void put_until_one_fails(size_t value_bytes) const {
    Client client({.config_path = cluster.config(), .timeout = std::chrono::seconds(2)});
    for (int key = 0; client.put(std::to_string(key), std::string(value_bytes, 'v')).status == TESSERA_OK;
         ++key) {
    }
  }

  const LocalCluster cluster{{"--memory", "256MiB"}};
  local::PortPicker ports;
  const std::string gateway_metrics = ports.pick();
  const std::string gateway_port = std::regex_replace(ports.pick(), std::regex(".*:"), "");
  support::Process gateway{cluster.command({"gateway", "--port", gateway_port, "--threads", "1", "--metrics",
                                            gateway_metrics, "--password-file", cluster.dir() / "secret"})};
  // An application exports these two counts of its client, as the manual says.
  std::atomic<uint64_t> requests = 0;
  std::atomic<uint64_t> failures = 0;
  const metrics::Endpoint application{
      ports.pick(),
      [this](metrics::Page& page) {
        page.counter("tessera_client_requests_total", "Requests.", static_cast<double>(requests));
        page.counter("tessera_client_failures_total", "Failures.", static_cast<double>(failures));
      },
      [] { return std::nullopt; }};
  const support::Prometheus prometheus{
      cluster, {{"tessera-gateway", {gateway_metrics}}, {"game", {application.address()}}}};
};

TEST_F(Monitoring, EveryMetricOfTheRulesHasDataAndNoAlertIsRaised) {
  const RestingData data(cluster);
  EXPECT_TRUE(eventually(
      [&] { return !query("sum(max by (shard) (tessera_shard_logged_writes_total)) >= 30000").empty(); }));
  // Other tests may keep the machine so busy that its servers do answer late.
  const auto is_lateness = [](const json& alert) {
    return alert["labels"]["alertname"] == "TesseraServerLate";
  };
  EXPECT_TRUE(eventually([&] { return std::ranges::all_of(prometheus.alerts(), is_lateness); }))
      << prometheus.alerts();

  const std::string rules = support::read_file(TESSERA_SOURCE_DIR "/packaging/alerts.yml");
  // tests/archive looks for those of archivers.
  const std::regex metric("tessera_(?!archiver_)[a-z_]+");
  for (std::sregex_token_iterator name(rules.begin(), rules.end(), metric), end; name != end; ++name)
    EXPECT_TRUE(eventually([&] { return !query(*name).empty(); })) << *name;

  const json dashboard = json::parse(support::read_file(TESSERA_SOURCE_DIR "/packaging/dashboard.json"));
  for (const json& panel : dashboard.at("panels")) {
    for (const json& target : panel.at("targets")) {
      std::string expression = target.at("expr");
      for (const auto& [variable, value] :
           {std::pair{"job", "tessera"}, {"gateway_job", "tessera-gateway"}, {"__rate_interval", "1m"}})
        expression = std::regex_replace(expression, std::regex(std::string("\\$") + variable), value);
      ASSERT_TRUE(eventually([&] { return !query(expression).empty(); })) << expression;
    }
  }
}

TEST_F(Monitoring, ATotalLossPages) {
  for (int server = 0; server < 6; ++server) cluster.kill(fmt::format("memd-{}", server));
  for (const char* alert : {"TesseraDataUnreadable", "TesseraNotServing", "TesseraGatewayFailing"})
    expect_page(alert);
  EXPECT_EQ(query("min by (server) (tessera_server_reachable) == 0").size(), 6);
}

TEST_F(Monitoring, ALostEtcdAndALostShardPage) {
  cluster.kill("etcd");
  expect_page("TesseraEtcdUnreachable");
  const json shard = cluster.status().at("shards").at(0);
  const std::array copies{cluster.node_at(shard.at("home")), cluster.node_at(shard.at("standbys").at(0))};
  // A failover would fit between two kills.
  for (const std::string& node : copies) cluster.stop(node);
  for (const std::string& node : copies) cluster.kill(node);
  expect_page("TesseraNotServing");
}

TEST_F(Monitoring, DeadKeepersAndADeadGatewayPage) {
  for (const char* keeper : {"keeper-0", "keeper-1"}) cluster.kill(keeper);
  gateway.signal(SIGKILL);
  for (const char* alert : {"TesseraNoKeeper", "TesseraGatewayDown"}) expect_page(alert);
}

// Without etcd, the keeper that is left cannot take over the other's shards.
TEST_F(Monitoring, LogsThatNobodyFoldsPage) {
  cluster.kill("etcd");
  cluster.kill("keeper-1");
  put_until_one_fails(10'000);
  expect_page("TesseraNoKeeper");
  expect_page("TesseraLogBacklog");
}

TEST_F(Monitoring, FullMemoryPages) {
  put_until_one_fails(100'000);
  expect_page("TesseraFull");
  prometheus.expect_alert("TesseraMemoryHigh");
}

TEST_F(Monitoring, ALossThatAwaitsARestorePages) {
  for (int server = 0; server < 6; ++server) cluster.kill(fmt::format("memd-{}", server));
  for (int server = 0; server < 6; ++server) cluster.start(fmt::format("memd-{}", server));
  ASSERT_THAT(cluster.tessera({"accept-loss", "--yes"}), succeeds());
  expect_page("TesseraAwaitingRestore");
}

TEST_F(Monitoring, LostBlocksThatAwaitARestoreAreNotTakenForDamage) {
  const RestingData data(cluster);
  const json shard = cluster.status().at("shards").at(0);
  std::vector<std::string> victims;
  for (int server = 0; victims.size() < 2; ++server) {
    const std::string node = fmt::format("memd-{}", server);
    if (shard.at("home") != cluster.address(node) && shard.at("standbys").at(0) != cluster.address(node))
      victims.push_back(node);
  }
  for (const std::string& node : victims) cluster.stop(node);
  for (const std::string& node : victims) cluster.restart(node);
  ASSERT_THAT(cluster.tessera({"accept-loss", "--yes"}), succeeds());
  ASSERT_TRUE(eventually([&] { return !query("tessera_shard_lost_keys > 0").empty(); }));
  expect_page("TesseraAwaitingRestore");
  EXPECT_THAT(prometheus.alerts().dump(), testing::Not(HasSubstr("TesseraDamageBeyondRepair")));
}

TEST_F(Monitoring, DeadServersAndADeadKeeperAreNamed) {
  const RestingData data(cluster);
  for (const char* node : {"keeper-1", "memd-0", "memd-1"}) cluster.kill(node);
  for (const char* alert : {"TesseraServerDown", "TesseraDegraded", "TesseraKeeperDown"})
    prometheus.expect_alert(alert);
  EXPECT_THAT(prometheus.alerts().dump(), HasSubstr("Keeper " + cluster.address("keeper-1")));
  EXPECT_THAT(prometheus.alerts().dump(), HasSubstr("Memory server " + cluster.address("memd-0")));
}

TEST_F(Monitoring, AHomeThatKeepsDyingIsReported) {
  for (int deaths = 0; deaths < 7; ++deaths) {
    cluster.restart(cluster.node_at(cluster.status().at("shards").at(0).at("home")));
    ASSERT_THAT(cluster.tessera({"wait"}), succeeds());
  }
  prometheus.expect_alert("TesseraFrequentFailovers");
}

TEST_F(Monitoring, AWrongSecretPagesAndSoDoesAFailingClient) {
  const support::TempDir elsewhere;
  std::filesystem::copy(cluster.config(), elsewhere.path());
  support::write_file(elsewhere.path() / "secret", "the secret of last year");
  const std::jthread game([&](const std::stop_token& stop) {
    Client client({.config_path = cluster.config()});
    EXPECT_TRUE(client.put("key", "no number").found());
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      EXPECT_EQ(Client({.config_path = elsewhere.path() / "cluster.toml"}).open_status(), TESSERA_DENIED);
      EXPECT_FALSE(client.increment("key").found());
      const tessera_stats stats = client.stats();
      requests = stats.reads + stats.writes;
      failures = stats.failed + stats.unknown;
    }
  });
  expect_page("TesseraWrongSecret");
  expect_page("TesseraClientFailing");
}

TEST_F(Monitoring, ServersWithAnotherSecretPageAndAreNotTakenForALoss) {
  support::write_file(cluster.dir() / "other", "the secret of last year");
  std::deque<support::Process> servers;
  for (int server = 0; server < 6; ++server) {
    const std::string node = fmt::format("memd-{}", server);
    cluster.kill(node);
    servers.emplace_back(Arguments{support::program("tessera-memd"), "--listen", cluster.address(node),
                                   "--secret-file", cluster.dir() / "other"});
  }
  expect_page("TesseraWrongSecret");
  EXPECT_TRUE(eventually([&] { return query("tessera_can_lose").empty(); }));
}

TEST_F(Monitoring, WrongPasswordsAreReported) {
  const std::jthread intruder([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) support::run({"redis-cli", "-p", gateway_port, "AUTH", "wrong"});
  });
  prometheus.expect_alert("TesseraGatewayRefusing");
}

TEST(Clocks, AKeeperWhoseClockIsOffIsReported) {
  const LocalCluster cluster;
  local::PortPicker ports;
  const std::string address = ports.pick();
  Arguments command = cluster.command({"keeper", "--metrics", address});
  command.insert(command.begin(), {"env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME=+10",
                                   "FAKETIME_DONT_FAKE_MONOTONIC=1"});
  const support::Process keeper(command);
  support::Prometheus(cluster, {{"tessera-more", {address}}}).expect_alert("TesseraClockOff");
}

TEST(Top, NamesTheKeyThatIsWrittenMost) {
  const LocalCluster cluster({"--memory", "256MiB"});
  const std::jthread writer([&](const std::stop_token& stop) {
    Client client({.config_path = cluster.config()});
    for (int i = 0; !stop.stop_requested(); ++i) {
      EXPECT_EQ(client.put(i % 2 == 0 ? "hot\033key" : std::to_string(i), "v").status, TESSERA_OK);
    }
  });
  std::string screen;
  EXPECT_TRUE(eventually([&] {
    screen = cluster.tessera({"top", "--rows", "1"}).out;
    return std::regex_search(screen, std::regex(R"(\nhot\\x1bkey +\d +[1-9])"));
  })) << screen;
}

}  // namespace
}  // namespace tessera::cli
