// `tessera migrate` between real clusters and Redis servers.
#include <gmock/gmock.h>

#include <csignal>
#include <random>
#include <thread>

#include "local/ports.h"
#include "migrate/valkey_side.h"
#include "support/local_cluster.h"
#include "tessera/tessera.hpp"

namespace tessera::migrate {
namespace {

using support::eventually, support::Process, support::Ran;
using testing::HasSubstr;

MATCHER_P(exits_with, code, "") { return arg.code == code; }

constexpr int kKeys = 20'000;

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
  // Through redis-cli, which shares no code with the migration.
  std::string cli(const std::string& commands) const {
    return support::run({"redis-cli", "-c", "-p", port_of(address())}, commands + "\n").out;
  }

 private:
  support::TempDir dir_;
  std::vector<std::string> addresses_;
  std::deque<Process> processes_;
};

using Model = std::map<std::string, Value>;

// Changes random keys through `write` until it is destroyed, and keeps the model up to date.
std::jthread keep_writing(Model& model, std::function<void(const std::string&, const Value&)> write) {
  return std::jthread([&model, write = std::move(write)](const std::stop_token& stop) {
    std::mt19937 random(model.size());
    while (!stop.stop_requested()) {
      const std::string key = "key:" + std::to_string(random() % (kKeys + 1000));
      Value value{.present = true, .bytes = std::to_string(random())};
      if (random() % 4 == 0) value.expires_at_ms = 7'000'000'000'000 + static_cast<int64_t>(random() % 1000);
      if (random() % 4 == 0) value = {};
      write(key, value);
      model[key] = value;
    }
  });
}

class Migrate : public testing::TestWithParam<int> {
 protected:
  support::Arguments command(const std::string& direction) const {
    return cluster.command({"migrate", direction, redis.address(), "--state", state});
  }
  void start(const std::string& direction) {
    migration.emplace(command(direction));
    ASSERT_TRUE(eventually(
        [&] { return migration->out().find("following") != std::string::npos || !migration->running(); }));
    ASSERT_TRUE(migration->running()) << migration->wait();
  }
  Ran cutover() const { return cluster.tessera({"migrate", "cutover", "--state", state}); }
  Ran compare() const { return cluster.tessera({"migrate", "compare", redis.address()}); }
  void kill_home() const {
    cluster.wait_until_whole();
    cluster.restart(cluster.node_at(cluster.status()["shards"][0]["home"]));
  }

  support::LocalCluster cluster;
  Client client{{cluster.config()}};
  Redis redis{GetParam()};
  ValkeySide valkey{redis.address(), {}};
  std::string state = cluster.dir() / "migration";
  std::optional<Process> migration;
};

INSTANTIATE_TEST_SUITE_P(With, Migrate, testing::Values(1, 3),
                         [](const auto& test) { return test.param == 1 ? "OneServer" : "ACluster"; });

TEST_P(Migrate, MovesInAndBackUnderWritesThroughDeathsOfAHomeAndOfItself) {
  Model model;
  Keys keys;
  std::vector<Value> values;
  values.reserve(kKeys);
  for (int i = 0; i < kKeys; ++i)
    values.push_back(
        model[keys.emplace_back("key:" + std::to_string(i))] = {.present = true, .bytes = "first"});
  valkey.write(keys, values);
  const auto run_with_faults = [&](const std::string& direction, auto write) {
    std::jthread writer = keep_writing(model, write);
    start(direction);
    migration.reset();
    kill_home();
    start(direction);
    kill_home();
    EXPECT_THAT(compare(), exits_with(0));
    EXPECT_THAT(cutover(), exits_with(1));
    writer = {};
    EXPECT_THAT(cutover(), exits_with(0));
    EXPECT_THAT(migration->wait(), exits_with(0));
    // The same command again would copy the old store over the one in use.
    EXPECT_THAT(support::run(command(direction)), exits_with(1));
  };

  run_with_faults("in",
                  [&](const std::string& key, const Value& value) { valkey.write({&key, 1}, {&value, 1}); });
  for (const auto& [key, value] : model) {
    const Answer got = client.get(key);
    ASSERT_EQ(Value(got.found(), got.type, got.expires_at_ms, got.value), value) << key;
  }

  run_with_faults("back", [&](const std::string& key, const Value& value) {
    Request request = value.present ? Request::put(key, value.bytes) : Request::erase(key);
    if (value.expires_at_ms != 0) request.expire_at(value.expires_at_ms);
    while (client.call(request).status > TESSERA_ABSENT) {
    }
  });
  for (const auto& [key, value] : model) ASSERT_EQ(valkey.read({&key, 1}).at(0), value) << key;
  EXPECT_THAT(compare(), exits_with(0));
}

TEST_P(Migrate, NamesWhatCannotMoveAndKeepsTypes) {
  redis.cli(
      "HSET {a}bag sword 1 shield 2\nPEXPIREAT {a}bag 7000000000000\nSADD friends bo ann\nRPUSH queue x\n"
      "SETRANGE large 4194304 x\nSET \"\" \"\\x00\"");
  const Ran refused = support::run(command("in"));
  EXPECT_THAT(refused, exits_with(1));
  EXPECT_THAT(refused.out, testing::AllOf(HasSubstr("queue"), HasSubstr("large")));
  EXPECT_TRUE(client.get("friends").absent());

  support::Arguments skipping = command("in");
  skipping.emplace_back("--skip-unmovable");
  migration.emplace(skipping);
  ASSERT_TRUE(eventually([&] { return cutover().code == 0; }));
  EXPECT_THAT(migration->wait(), exits_with(0));
  const Answer bag = client.get("{a}bag");
  using namespace std::string_literals;
  EXPECT_EQ(
      Value(true, bag.type, bag.expires_at_ms, bag.value),
      Value(true, TESSERA_HASH, 7'000'000'000'000, "\6\0\0\0shield\1\0\0\0002\5\0\0\0sword\1\0\0\0001"s));
  EXPECT_EQ(client.get("").value, "\0"s);

  ASSERT_TRUE(client.call(Request::put("friends", "\2\0\0\0cy"s).type(TESSERA_SET)).found());
  ASSERT_TRUE(client.erase("").found());
  const Ran differences = compare();
  EXPECT_THAT(differences, exits_with(1));
  EXPECT_THAT(differences.out, HasSubstr("friends"));
  start("back");
  EXPECT_THAT(cutover(), exits_with(0));
  EXPECT_THAT(compare(), exits_with(0));
  EXPECT_THAT(redis.cli("SMEMBERS friends"), testing::EndsWith("cy\n"));
  EXPECT_THAT(redis.cli("HGET {a}bag shield"), testing::EndsWith("2\n"));
  EXPECT_THAT(redis.cli("LLEN queue"), testing::EndsWith("1\n"));
}

TEST_P(Migrate, TouchesNoTargetWithKeysOfItsOwnAndFollowsAFlush) {
  redis.cli("SET theirs 1");
  EXPECT_THAT(support::run(command("back")), exits_with(1));
  ASSERT_TRUE(client.put("ours", "1").found());
  EXPECT_THAT(support::run(command("in")), exits_with(1));
  ASSERT_TRUE(client.erase("ours").found());

  start("in");
  EXPECT_TRUE(client.get("theirs").found());
  for (ValkeyLink& link : valkey.primaries()) link.call(REDIS_REPLY_STATUS, {"FLUSHALL"});
  EXPECT_TRUE(eventually([&] { return client.get("theirs").absent(); }));
  migration->signal(SIGTERM);
  EXPECT_THAT(migration->wait(), exits_with(3));
  EXPECT_THAT(support::run(command("back")), exits_with(1));
}

TEST_P(Migrate, ResumesByWritingOnlyWhatItMissed) {
  redis.cli("SET kept 1\nHSET bag sword 1\nSET changed 1\nSET deleted 1\nSET expiring 1");
  start("in");
  const tessera_version kept = client.get("kept").version;
  migration.reset();
  redis.cli("SET changed 2\nDEL deleted\nSET added 1\nPEXPIREAT expiring 7000000000000");
  start("in");
  EXPECT_THAT(migration->out(), HasSubstr(" 4 written"));
  EXPECT_EQ(client.get("kept").version, kept);
  EXPECT_THAT(compare(), exits_with(0));
}

class MigrateFromOneServer : public Migrate {};
INSTANTIATE_TEST_SUITE_P(With, MigrateFromOneServer, testing::Values(1));

TEST_P(MigrateFromOneServer, RefusesAReplicaAndGoesOnOnceThatIsPromoted) {
  const auto move_in_from = [&](const Redis& source) {
    return cluster.command({"migrate", "in", source.address(), "--state", state});
  };
  const Redis heir(1);
  redis.cli("CONFIG SET repl-diskless-sync-delay 0\nSET before 1");
  heir.cli("REPLICAOF 127.0.0.1 " + port_of(redis.address()));
  ASSERT_TRUE(eventually([&] { return heir.cli("GET before") == "1\n"; }));
  EXPECT_THAT(support::run(move_in_from(heir)).err, HasSubstr("is a replica"));
  start("in");

  heir.cli("REPLICAOF NO ONE\nSET after 1");
  redis.cli("REPLICAOF 127.0.0.1 1");
  EXPECT_THAT(migration->wait(), exits_with(1));
  EXPECT_THAT(support::run(move_in_from(Redis(1))).err, HasSubstr("other stores"));
  migration.emplace(move_in_from(heir));
  ASSERT_TRUE(eventually([&] { return cutover().code == 0; })) << migration->err();
  EXPECT_TRUE(client.get("before").found() && client.get("after").found());
}

class MigrateFromACluster : public Migrate {};
INSTANTIATE_TEST_SUITE_P(With, MigrateFromACluster, testing::Values(2));

TEST_P(MigrateFromACluster, GoesOnWithoutTheServerThatItWasGiven) {
  start("in");
  ValkeyLink survivor(redis.address(1), {});
  const std::string dead(
      text_of(*ValkeyLink(redis.address(), {}).call(REDIS_REPLY_STRING, {"CLUSTER", "MYID"})));
  redis.kill_first();
  survivor.call(REDIS_REPLY_STATUS, {"CLUSTER", "FORGET", dead});
  survivor.call(REDIS_REPLY_STATUS, {"CLUSTER", "ADDSLOTSRANGE", "0", "8191"});
  ASSERT_TRUE(eventually([&] {
    return support::run({"redis-cli", "-p", port_of(redis.address(1)), "SET", "after", "1"}).out == "OK\n";
  }));
  ASSERT_TRUE(eventually([&] { return cutover().code == 0; })) << migration->out();
  EXPECT_TRUE(client.get("after").found());
}

TEST(MigrateOverTls, ChecksTheServersCertificateAndShowsItsOwn) {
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
  const std::string ours = make_certificate("ours", "DNS:migration.example");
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

  const support::Arguments compare = {"migrate", "compare", address};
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

  const support::Arguments state = {"--state", cluster.dir() / "migration"};
  Process migration(cluster.command(join({{"migrate", "in", address}, state, trust, identity})));
  ASSERT_TRUE(eventually([&] { return cluster.tessera(join({{"migrate", "cutover"}, state})).code == 0; }))
      << migration.err();
  EXPECT_EQ(cluster.tessera({"get", "key"}).out, large);
  EXPECT_THAT(cluster.tessera(join({compare, trust, identity, {"--tls-name", "valkey.example"}})),
              exits_with(0));
}

}  // namespace
}  // namespace tessera::migrate
