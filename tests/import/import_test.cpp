// `tessera import` between real clusters and Redis servers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <random>
#include <thread>

#include "collection/typed_value.h"
#include "import/valkey.h"
#include "local/ports.h"
#include "support/local_cluster.h"
#include "tessera/tessera.hpp"

namespace tessera::importer {
namespace {

using support::eventually, support::Process, support::Ran;
using testing::HasSubstr;

MATCHER_P(exits_with, code, "") { return arg.code == code; }

constexpr int kKeys = 5000;

std::string port_of(const std::string& address) { return address.substr(address.rfind(':') + 1); }

// One server, or a cluster of several primaries.
class Redis {
 public:
  explicit Redis(int servers) {
    local::PortPicker ports;
    for (int i = 0; i < servers; ++i) {
      const std::string address = addresses_.emplace_back(ports.pick());
      const std::string bus = port_of(ports.pick());
      processes_.emplace_back(support::Arguments{"redis-server", "--bind", "127.0.0.1", "--port",
                                                 port_of(address), "--save", "", "--dir", dir_.path(),
                                                 "--cluster-enabled", servers > 1 ? "yes" : "no",
                                                 "--cluster-port", bus, "--cluster-config-file", bus});
      EXPECT_TRUE(eventually([&] { return local::is_listening(address); }));
      if (servers == 1) return;
      ValkeyLink(address, {})
          .call(REDIS_REPLY_STATUS, {"CLUSTER", "ADDSLOTSRANGE", std::to_string(16384 * i / servers),
                                     std::to_string((16384 * (i + 1) / servers) - 1)});
      ValkeyLink(addresses_[0], {})
          .call(REDIS_REPLY_STATUS, {"CLUSTER", "MEET", "127.0.0.1", port_of(address), bus});
    }
    for (const std::string& address : addresses_) {
      ValkeyLink link(address, {});
      EXPECT_TRUE(eventually([&] {
        return text_of(*link.call(REDIS_REPLY_STRING, {"CLUSTER", "INFO"})).starts_with("cluster_state:ok");
      }));
    }
  }

  const std::string& address() const { return addresses_.front(); }
  const std::string& address(size_t server) const { return addresses_.at(server); }
  void kill_first() { processes_.pop_front(); }
  // Through redis-cli, which shares no code with the import.
  std::string cli(const std::string& commands) const {
    return support::run({"redis-cli", "-c", "-p", port_of(address())}, commands + "\n").out;
  }

 private:
  support::TempDir dir_;
  std::vector<std::string> addresses_;
  std::deque<Process> processes_;
};

using Model = std::map<std::string, Value>;

// Changes random keys until it is destroyed, and keeps the model up to date.
std::jthread keep_writing(Model& model, const Redis& redis) {
  return std::jthread([&](const std::stop_token& stop) {
    std::mt19937 random(model.size());
    while (!stop.stop_requested()) {
      std::string commands;
      for (int i = 0; i < 100; ++i) {
        const std::string key = fmt::format("{{{}}}key:{}", i / 25, random() % (kKeys / 3));
        Value& value = model[key] = {.present = true, .bytes = std::to_string(random())};
        if (random() % 4 == 0)
          value.expires_at_ms = 7'000'000'000'000 + static_cast<int64_t>(random() % 1000);
        if (random() % 4 == 0) value = {};
        commands += fmt::format("{} {} {}", value.present ? "SET" : "DEL", key, value.bytes) +
                    (value.expires_at_ms != 0 ? fmt::format(" PXAT {}\n", value.expires_at_ms) : "\n");
      }
      redis.cli(commands);
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  });
}

class Import : public testing::TestWithParam<int> {
 protected:
  support::Arguments command() const {
    return cluster.command({"import", redis.address(), "--state", state});
  }
  void start() {
    importer.emplace(command());
    await_following();
  }
  void await_following() {
    ASSERT_TRUE(eventually(
        [&] { return importer->out().find("following") != std::string::npos || !importer->running(); }));
    ASSERT_TRUE(importer->running()) << importer->wait();
  }
  void SetUp() override {
    ASSERT_THAT(cluster.tessera({"tune", "--open-chunk-ms", "1000", "--fold-age-ms", "200"}), exits_with(0));
  }
  Ran cutover() const { return cluster.tessera({"import", "--cutover", "--state", state}); }
  Ran compare() const { return cluster.tessera({"import", "--compare", redis.address()}); }
  void kill_home() const {
    cluster.wait_until_whole();
    cluster.restart(cluster.node_at(cluster.status()["shards"][0]["home"]));
  }

  support::LocalCluster cluster{{"--memory", "256MiB", "--shards", "1"}};
  Client client{{cluster.config()}};
  Redis redis{GetParam()};
  std::string state = cluster.dir() / "importer";
  std::optional<Process> importer;
};

INSTANTIATE_TEST_SUITE_P(With, Import, testing::Values(1, 3),
                         [](const auto& test) { return test.param == 1 ? "OneServer" : "ACluster"; });

TEST_P(Import, FollowsWritesThroughDeathsOfAHomeAndOfItself) {
  Model model;
  std::string commands;
  for (int i = 0; i < kKeys; ++i) {
    const std::string key = fmt::format("{{{}}}key:{}", 4 * i / kKeys, i % (kKeys / 4));
    model[key] = {.present = true, .bytes = "first"};
    commands += "SET " + key + " first\n";
  }
  redis.cli(commands);
  std::jthread writer = keep_writing(model, redis);
  start();
  importer.reset();
  start();
  kill_home();
  writer = {};
  EXPECT_THAT(cutover(), exits_with(0));
  EXPECT_THAT(importer->wait(), exits_with(0));
  EXPECT_THAT(compare(), exits_with(0));
  // The same command again would copy the old store over the one in use.
  EXPECT_THAT(support::run(command()), exits_with(1));
  for (const auto& [key, value] : model) {
    const Answer got = client.get(key);
    ASSERT_EQ(Value(got.found(), got.expires_at_ms, got.value), value) << key;
  }
}

class ImportFromOneServer : public Import {};
INSTANTIATE_TEST_SUITE_P(With, ImportFromOneServer, testing::Values(1));

TEST_P(ImportFromOneServer, NamesWhatCannotMoveAndKeepsTypes) {
  using namespace std::string_literals;
  redis.cli(
      "HSET bag sword 1 shield 2\nPEXPIREAT bag 7000000000000\nSADD friends bo ann\nRPUSH queue x\n"
      "SETRANGE large 4194304 x\nSETRANGE largest 4194303 x\nSET \"\" \"\\x00\"\nSET empty \"\"\nSELECT "
      "2\nSET hidden 1");
  start();
  EXPECT_THAT(importer->out(), testing::AllOf(HasSubstr("queue: it is a list"), HasSubstr("large: its value"),
                                              HasSubstr("1 keys in database 2")));
  EXPECT_THAT(cutover().err, HasSubstr("--skip-unmovable"));

  support::Arguments skipping = command();
  skipping.emplace_back("--skip-unmovable");
  importer.emplace(skipping);
  await_following();
  EXPECT_THAT(cutover(), exits_with(0));
  const Answer bag = client.get("bag");
  EXPECT_EQ(bag.expires_at_ms, 7'000'000'000'000);
  EXPECT_EQ(bag.value,
            stored_form("bag", ValueType::kHash, "\6\0\0\0shield\1\0\0\0002\5\0\0\0sword\1\0\0\0001"s));
  EXPECT_EQ(client.get("friends").value, stored_form("friends", ValueType::kSet, "\3\0\0\0ann\2\0\0\0bo"s));
  EXPECT_EQ(client.get("").value, "\0"s);
  EXPECT_EQ(client.get("largest").value.size(), TESSERA_MAX_VALUE_BYTES);

  ASSERT_TRUE(client.put("friends", "none").found() && client.put("stray", "1").found() &&
              client.erase("empty").found());
  const Ran differences = compare();
  EXPECT_THAT(differences, exits_with(1));
  EXPECT_THAT(differences.out, HasSubstr("differs: empty\ndiffers: friends\ndiffers: stray\ncompared"));
}

TEST_P(ImportFromOneServer, TouchesNoClusterWithKeysOfItsOwnAndFollowsAFlush) {
  redis.cli("SET theirs 1");
  ASSERT_TRUE(client.put("ours", "1").found());
  EXPECT_THAT(support::run(command()), exits_with(1));
  ASSERT_TRUE(client.erase("ours").found());

  start();
  EXPECT_TRUE(client.get("theirs").found());
  redis.cli("FLUSHALL");
  EXPECT_TRUE(eventually([&] { return client.get("theirs").absent(); }));
  importer->signal(SIGTERM);
  EXPECT_THAT(importer->wait(), exits_with(3));
}

TEST_P(ImportFromOneServer, KeepsTheCopyIfValkeyRestartsEmpty) {
  redis.cli("SET theirs 1");
  start();
  redis.kill_first();
  const Process empty({"redis-server", "--bind", "127.0.0.1", "--port", port_of(redis.address()), "--save",
                       "", "--dir", cluster.dir()});
  EXPECT_THAT(importer->wait().err, HasSubstr("may have restarted"));
  EXPECT_TRUE(client.get("theirs").found());
}

TEST_P(ImportFromOneServer, OutlastsAWriteThatItsLastRunHadOnlyLogged) {
  ASSERT_THAT(cluster.tessera({"tune", "--open-chunk-ms", "5000", "--silence-ms", "2000"}), exits_with(0));
  start();
  cluster.wait_until_whole();
  const pid_t standby = cluster.pid(cluster.node_at(cluster.status()["shards"][0]["standbys"][0]));
  redis.cli("SET sold first");
  ASSERT_TRUE(eventually([&] { return client.get("sold").found(); }));
  redis.cli("DEL sold");
  ASSERT_TRUE(eventually([&] { return client.get("sold").absent(); }));
  ::kill(standby, SIGSTOP);
  redis.cli("SET sold late");
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  importer->signal(SIGSTOP);
  ::kill(standby, SIGCONT);
  redis.cli("DEL sold");
  start();
  ASSERT_THAT(cutover(), exits_with(0));
  kill_home();
  EXPECT_TRUE(client.get("sold").absent());
}

TEST_P(ImportFromOneServer, ResumesByWritingOnlyWhatItMissed) {
  redis.cli("SET kept 1\nHSET bag sword 1\nSET changed 1\nSET deleted 1\nSET expiring 1");
  start();
  const tessera_version kept = client.get("kept").version;
  importer.reset();
  redis.cli("SET changed 2\nDEL deleted\nSET added 1\nPEXPIREAT expiring 7000000000000");
  start();
  EXPECT_THAT(importer->out(), HasSubstr(" 4 written"));
  EXPECT_EQ(client.get("kept").version, kept);
  EXPECT_THAT(compare(), exits_with(0));
}

TEST_P(ImportFromOneServer, RefusesAReplicaAndGoesOnOnceThatIsPromoted) {
  const auto move_in_from = [&](const Redis& source) {
    return cluster.command({"import", source.address(), "--state", state});
  };
  const Redis heir(1);
  redis.cli("CONFIG SET repl-diskless-sync-delay 0\nSET before 1");
  heir.cli("REPLICAOF 127.0.0.1 " + port_of(redis.address()));
  ASSERT_TRUE(eventually([&] { return heir.cli("GET before") == "1\n"; }));
  EXPECT_THAT(support::run(move_in_from(heir)).err, HasSubstr("is a replica"));
  start();

  heir.cli("REPLICAOF NO ONE\nSET after 1");
  redis.cli("REPLICAOF 127.0.0.1 1");
  EXPECT_THAT(importer->wait(), exits_with(1));
  EXPECT_THAT(support::run(move_in_from(Redis(1))).err, HasSubstr("other stores"));
  importer.emplace(move_in_from(heir));
  await_following();
  ASSERT_THAT(cutover(), exits_with(0));
  EXPECT_TRUE(client.get("before").found() && client.get("after").found());
}

class ImportFromACluster : public Import {};
INSTANTIATE_TEST_SUITE_P(With, ImportFromACluster, testing::Values(2));

TEST_P(ImportFromACluster, GoesOnWithoutTheServerThatItWasGiven) {
  start();
  ValkeyLink survivor(redis.address(1), {});
  const std::string dead(
      text_of(*ValkeyLink(redis.address(), {}).call(REDIS_REPLY_STRING, {"CLUSTER", "MYID"})));
  redis.kill_first();
  survivor.call(REDIS_REPLY_STATUS, {"CLUSTER", "FORGET", dead});
  survivor.call(REDIS_REPLY_STATUS, {"CLUSTER", "ADDSLOTSRANGE", "0", "8191"});
  ASSERT_TRUE(eventually([&] {
    return support::run({"redis-cli", "-p", port_of(redis.address(1)), "SET", "after", "1"}).out == "OK\n";
  }));
  ASSERT_TRUE(eventually([&] { return cutover().code == 0; })) << importer->out();
  EXPECT_TRUE(client.get("after").found());
}

TEST(ImportOverTls, ChecksTheServersCertificateAndShowsItsOwn) {
  const support::LocalCluster cluster;
  const auto make_certificate = [&](const std::string& holder, const std::string& names) {
    const std::string file = cluster.dir() / holder;
    EXPECT_THAT(
        support::run({"openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/O=" + holder,
                      "-addext", "subjectAltName=" + names, "-out", file + ".crt", "-keyout", file + ".key"}),
        exits_with(0));
    return file;
  };
  const std::string server = make_certificate("server", "IP:127.0.0.1,DNS:valkey.example");
  const std::string ours = make_certificate("ours", "DNS:importer.example");
  local::PortPicker ports;
  const std::string address = ports.pick();
  const Process redis({"redis-server", "--bind", "127.0.0.1", "--port", "0", "--tls-port", port_of(address),
                       "--tls-cert-file", server + ".crt", "--tls-key-file", server + ".key",
                       "--tls-ca-cert-file", ours + ".crt", "--save", "", "--dir", cluster.dir()});
  ASSERT_TRUE(eventually([&] { return local::is_listening(address); }));
  const support::Arguments trust = {"--cacert", server + ".crt"};
  const support::Arguments identity = {"--cert", ours + ".crt", "--key", ours + ".key"};
  const auto join = [](std::initializer_list<support::Arguments> parts) {
    support::Arguments all;
    for (const support::Arguments& part : parts) all.insert(all.end(), part.begin(), part.end());
    return all;
  };
  const std::string large(300'000, 'v');
  ASSERT_EQ(support::run(
                join({{"redis-cli", "--tls", "-p", port_of(address)}, trust, identity, {"-x", "SET", "key"}}),
                large)
                .out,
            "OK\n");

  const support::Arguments compare = {"import", "--compare", address};
  const auto refusal = [&](std::initializer_list<support::Arguments> parts) {
    const Ran ran = cluster.tessera(join(parts));
    EXPECT_GE(ran.code, 2) << ran;
    return ran.err;
  };
  refusal({compare});
  refusal({compare, trust});
  EXPECT_THAT(refusal({compare, identity}), HasSubstr("not trusted"));
  EXPECT_THAT(refusal({compare, trust, identity, {"--tls-name", "other.example"}}), HasSubstr("mismatch"));
  EXPECT_THAT(refusal({compare, trust, identity, {"--tls-name", "127.0.0.2"}}), HasSubstr("mismatch"));
  EXPECT_THAT(refusal({compare, {"--cacert", "/no/such/file"}}), HasSubstr("/no/such/file"));

  const support::Arguments state = {"--state", cluster.dir() / "importer"};
  Process importer(cluster.command(join({{"import", address}, state, trust, identity})));
  ASSERT_TRUE(eventually([&] { return cluster.tessera(join({{"import", "--cutover"}, state})).code == 0; }))
      << importer.err();
  EXPECT_EQ(cluster.tessera({"get", "key"}).out, large);
  EXPECT_THAT(cluster.tessera(join({compare, trust, identity, {"--tls-name", "valkey.example"}})),
              exits_with(0));
}

}  // namespace
}  // namespace tessera::importer
