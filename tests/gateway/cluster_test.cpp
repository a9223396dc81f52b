// The `tessera gateway` program on a real cluster, with unmodified clients.
#include <hiredis/hiredis.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "base/bytes.h"
#include "gateway/on_cluster.h"

namespace tessera::gateway {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::HasSubstr;
using testing::StartsWith;

// NOLINTNEXTLINE(misc-redundant-expression)
constexpr bool kSanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

TEST_F(GatewayOnCluster, SharesItsKeysWithOtherClients) {
  const std::string value("a\0\r\n\xff", 5);
  EXPECT_EQ(cli({"-x", "set", "k"}, value).out, "OK\n");
  EXPECT_EQ(cluster.tessera({"get", "k"}).out, value);
  EXPECT_EQ(cluster.tessera({"put", "n", "41"}).code, 0);
  EXPECT_EQ(cli({"-3", "incr", "n"}).out, "42\n");

  std::string commands;
  for (int i = 0; i < 20'000; ++i) commands += encode({"SET", "bulk:" + std::to_string(i), "v"});
  EXPECT_THAT(cli({"--pipe"}, commands).out, HasSubstr("errors: 0, replies: 20000"));
  EXPECT_EQ(std::ranges::count(cli({"--scan", "--pattern", "bulk:1???"}).out, '\n'), 1000);
  EXPECT_EQ(cli({"dbsize"}).out, "20002\n");
  EXPECT_EQ(cli({"flushall"}).out, "OK\n");
  EXPECT_EQ(cli({"dbsize"}).out, "0\n");
}

TEST_F(GatewayOnCluster, WaitsForTheArchivers) {
  RawClient redis = connect();
  EXPECT_THAT(redis("WAITAOF 1 0 0"), HasSubstr("not archived"));
  redis("SET item:1 sword");
  EXPECT_THAT(redis("WAITAOF 1 0 0"), HasSubstr("not archived"));
  EXPECT_THAT(redis("WAITAOF 1 0 -1"), HasSubstr("negative"));
  for (const char* node : {"archiver-0", "archiver-1"}) cluster.start(node);
  ASSERT_EQ(cluster
                .tessera({"archive", "--to", cluster.address("archiver-0"), "--to",
                          cluster.address("archiver-1"), "--prefix", "item:", "--other-keys=absent"})
                .code,
            0);
  for (int item = 0; item < 20; ++item) redis("SET item:" + std::to_string(item) + " sword");
  ASSERT_TRUE(support::eventually([&] { return redis("WAITAOF 1 1 0") == "*2\r\n:1\r\n:1\r\n"; }));
  for (const std::string key : {"receipt", "''"}) {
    redis("SET " + key + " paid");
    redis("SET item:1 sword");
    EXPECT_THAT(redis("WAITAOF 1 0 0"), HasSubstr("not archived")) << key;
    redis("SET " + key + " paid");
    for (int i = 0; i < 2; ++i) EXPECT_THAT(redis("WAITAOF 1 0 0"), HasSubstr("not archived")) << key;
  }
  RawClient reconnected = connect();
  EXPECT_TRUE(support::eventually([&] { return reconnected("WAITAOF 1 0 0").starts_with("*2\r\n:1"); }));
  cluster.kill("archiver-1");
  EXPECT_THAT(cluster.tessera({"restore", "--check", cluster.dir() / "archive/archiver-1"}).out,
              HasSubstr("20 keys"));
  redis("SET item:1 shield");
  EXPECT_EQ(redis("WAITAOF 1 0 100"), "*2\r\n:0\r\n:0\r\n");
  EXPECT_EQ(reconnected("WAITAOF 1 0 100"), "*2\r\n:0\r\n:0\r\n");
}

TEST_F(GatewayOnCluster, CountsEveryIncrementOfRedisBenchmark) {
  const Ran ran = support::run(tool("redis-benchmark") + Arguments{"-q", "-t", "ping,set,get,incr,mset", "-n",
                                                                   "8000", "-c", "10", "-P", "8"});
  EXPECT_EQ(ran.code, 0) << ran;
  EXPECT_THAT(ran.err, testing::Not(HasSubstr("WARN")));
  EXPECT_EQ(cli({"get", "counter:__rand_int__"}).out, "8000\n");
}

TEST_F(GatewayOnCluster, RacingTransactionsLoseNoUpdate) {
  const auto add = [&] {
    RawClient redis = connect();
    for (int added = 0; added < 200;) {
      redis("WATCH gold");
      const std::string gold = redis("GET gold");
      redis("MULTI");
      redis("SET gold " + std::to_string(std::stoi(gold.substr(gold.find('\n'))) + 1));
      added += redis("EXEC") == "*1\r\n+OK\r\n" ? 1 : 0;
    }
  };
  connect()("SET gold 0");
  {
    const std::array racers = {std::jthread(add), std::jthread(add), std::jthread(add), std::jthread(add)};
  }
  EXPECT_EQ(connect()("GET gold"), bulk("800"));
}

TEST_F(GatewayOnCluster, AWatchOfAnAbsentKeyEndsWithAnyWriteOfIt) {
  using Script = std::vector<std::string>;
  RawClient redis = connect();
  RawClient other = connect();
  const auto exec_after = [&](const Script& script) {
    EXPECT_EQ(redis("WATCH k"), "+OK\r\n");
    for (const std::string& line : script) other(line);
    for (const std::string line : {"MULTI", "EXISTS k"}) redis(line);
    return redis("EXEC");
  };
  for (const Script& script : {Script{"SET k 1", "DEL k"}, Script{"INCR k", "GETDEL k", "WATCH k", "UNWATCH"},
                               Script{"MULTI", "SET k 1", "DEL k", "EXEC"}, Script{"SET k 1 PXAT 1"}}) {
    EXPECT_EQ(exec_after(script), "*-1\r\n") << testing::PrintToString(script);
  }
  for (const Script& script : {Script{"GET k", "DEL k", "GETDEL k", "SET k 1 XX", "EXPIRE k 1"},
                               Script{"WATCH k", "MULTI", "DEL k", "EXEC"}, Script{"FLUSHALL"}}) {
    EXPECT_EQ(exec_after(script), "*1\r\n:0\r\n") << testing::PrintToString(script);
  }
  EXPECT_EQ(redis("DBSIZE"), ":0\r\n");
}

// Enough reads to go through the library's batches. A key is absent whenever its turn is over or yet to come.
TEST_F(GatewayOnCluster, PipelinedReadsKeepTheirOrderWhileKeysChangeAndAHomeIsKilled) {
  constexpr int kKeys = 24;
  const auto key = [](int turn) { return "turn:" + std::to_string(turn % kKeys); };
  connect()("SET clock 0");
  const std::jthread writer([&](const std::stop_token& stop) {
    RawClient redis = connect();
    const auto insist = [&](const std::string& line) {
      while (redis(line).starts_with('-') && !stop.stop_requested()) continue;
    };
    for (int turn = 1; !stop.stop_requested(); ++turn) {
      insist("SET " + key(turn) + " " + std::to_string(turn));
      insist("SET clock " + std::to_string(turn));
      insist("DEL " + key(turn - 1));
    }
  });
  std::future<void> failover = std::async(std::launch::async, [&] {
    cluster.kill(home());
    cluster.wait_until_whole();
  });

  RawClient redis = connect();
  const auto number = [&] {
    const std::string reply = redis.reply();
    return reply == "$-1\r\n" ? 0 : std::stoi(reply.substr(reply.find('\n')));
  };
  std::string reads = "GET clock\r\n";
  for (int i = 0; i < kKeys; ++i) reads += "GET " + key(i) + "\r\nGET clock\r\n";
  for (int now = 0; now < 3000 || failover.wait_for(0s) != std::future_status::ready;) {
    redis.send(reads);
    now = number();
    for (int i = 0; i < kKeys; ++i) {
      const int turn = number();
      const int before = std::exchange(now, number());
      ASSERT_GE(now, before);
      ASSERT_TRUE(turn == 0 || (turn >= before - 1 && turn <= now + 1))
          << before << ' ' << turn << ' ' << now;
      ASSERT_FALSE(turn == 0 && before > 0 && before == now && now % kKeys == i) << "absent in turn " << now;
    }
  }
  failover.get();
}

// Returns the number of increments that were acknowledged.
long long count_with_hiredis(const std::string& port, const std::filesystem::path& stop_file) {
  const std::unique_ptr<redisContext, void (*)(redisContext*)> context(
      redisConnect("127.0.0.1", std::stoi(port)), redisFree);
  const auto call = [&](const char* command, const char* argument) {
    auto* reply = static_cast<redisReply*>(redisCommand(context.get(), command, argument));
    if (reply == nullptr) throw std::runtime_error(context->errstr);
    return std::unique_ptr<redisReply, void (*)(void*)>(reply, freeReplyObject);
  };
  call("AUTH %s", kPassword);
  long long least = 0;
  long long unknown = 0;
  while (!std::filesystem::exists(stop_file)) {
    const auto reply = call("INCR %s", "c:counter");
    if (reply->type == REDIS_REPLY_ERROR) {
      EXPECT_THAT(reply->str, AnyOf(StartsWith("UNAVAILABLE"), StartsWith("UNKNOWN")));
      unknown += Bytes(reply->str).starts_with("UNKNOWN") ? 1 : 0;
      continue;
    }
    EXPECT_GT(reply->integer, least);
    EXPECT_LE(reply->integer, least + std::exchange(unknown, 0) + 1);
    least = reply->integer;
  }
  return least;
}

TEST_F(GatewayOnCluster, ClientsGetRightAnswersWhileAHomeIsKilled) {
  const std::filesystem::path scripts = TESSERA_CLIENTS_DIR;
  const std::filesystem::path stop_file = cluster.dir() / "stop";
  const Arguments arguments = {port(), kPassword, stop_file};
  Process python(Arguments{"/usr/bin/python3", scripts / "counter.py"} +
                 arguments);  // The one with Debian's redis-py.
  Process node(Arguments{"node", scripts / "counter.js"} + arguments);
  wait_until_it_says(python, "running");
  wait_until_it_says(node, "running");
  // It exits at the first error reply, so it shows that the gateway waits out the failover.
  const Process benchmark(tool("redis-benchmark") +
                          Arguments{"-q", "-l", "-t", "set,get", "-n", "2000", "-c", "4", "-r", "1000"});
  const Process repeater(tool("redis-cli") + Arguments{"-r", "-1", "-i", "0.01", "incr", "cli:counter"});
  wait_until_it_says(benchmark, "GET");
  std::future<long long> hiredis = std::async(std::launch::async, count_with_hiredis, port(), stop_file);

  EXPECT_NO_THROW({
    cluster.kill(home());
    cluster.wait_until_whole();
  });
  support::write_file(stop_file, "");

  EXPECT_GT(hiredis.get(), 0);
  for (Process* client : {&python, &node}) {
    const Ran ran = client->wait();
    EXPECT_EQ(ran.code, 0) << ran;
  }
  EXPECT_TRUE(benchmark.running()) << benchmark.err();
  std::istringstream lines(repeater.out());
  int expected = 0;
  for (std::string line; std::getline(lines, line) && !lines.eof();)
    ASSERT_EQ(line, std::to_string(++expected));
  EXPECT_GT(expected, 0);
}

TEST_F(GatewayOnCluster, LibrariesThatUseScriptsWorkUnmodifiedWhileAHomeIsKilled) {
  const std::filesystem::path scripts = TESSERA_CLIENTS_DIR;
  const std::filesystem::path stop_file = cluster.dir() / "stop";
  const Arguments arguments = {port(), kPassword, stop_file};
  Process python(Arguments{"/usr/bin/python3", scripts / "libraries.py"} + arguments);
  EXPECT_NO_THROW(wait_until_it_says(python, "running"));
  Process node(Arguments{"node", scripts / "libraries.js"} + arguments);
  Process php(Arguments{"php", scripts / "sessions.php"} + arguments);
  EXPECT_NO_THROW({
    for (const Process* client : {&node, &php}) wait_until_it_says(*client, "running");
    cluster.kill(home());
    cluster.wait_until_whole();
  });
  support::write_file(stop_file, "");
  for (Process* client : {&python, &node, &php}) {
    const Ran ran = client->wait();
    EXPECT_EQ(ran.code, 0) << ran;
  }
}

size_t peak_mib_of(const Process& process) {
  const std::string status = support::read_file("/proc/" + std::to_string(process.pid()) + "/status");
  const size_t peak_mib = std::stoul(status.substr(status.find("VmHWM:") + 6)) / kKiB;
  std::cout << "The peak was " << peak_mib << " MiB.\n";
  return peak_mib;
}

TEST_F(GatewayOnCluster, StaysWithinItsMemoryWhenReadersTurnFromSmallValuesToTheLargest) {
  if (kSanitized) GTEST_SKIP() << "it adds memory of its own";
  constexpr size_t kLimitMib = 256;
  const Process bounded(gateway_command() + Arguments{"--buffer-memory", std::to_string(kLimitMib) + "MiB"});
  wait_until_it_says(bounded, "listening on");
  const std::string value(4 * kMiB, 'v');
  for (int i = 0; i < 16; ++i)
    ASSERT_EQ(connect().call({"SET", "big:" + std::to_string(i), value}), "+OK\r\n");

  std::vector<RawClient> readers;
  for (int i = 0; i < 8; ++i) {
    RawClient& reader = readers.emplace_back(std::stoi(port_of(bounded, "listening")));
    reader.call({"AUTH", kPassword});
    for (int j = 0; j < 20; ++j) reader("GET small");
  }
  std::string reads;
  for (int i = 0; i < 100; ++i) reads += "GET big:" + std::to_string(i % 16) + "\r\n";
  for (const RawClient& reader : readers) reader.send(reads);
  int values = 0;
  for (RawClient& reader : readers) {
    for (int i = 0; i < 100; ++i) {
      const std::string reply = reader.reply();
      values += reply.starts_with('$') ? 1 : 0;
      ASSERT_TRUE(reply.starts_with("-UNAVAILABLE") || reply == bulk(value)) << reply.substr(0, 100);
    }
  }
  EXPECT_GT(values, 0);
  EXPECT_LT(peak_mib_of(bounded), kLimitMib);
}

TEST_F(GatewayOnCluster, StaysWithinItsMemoryWhenSmallCommandsAskForMuch) {
  if (kSanitized) GTEST_SKIP() << "it adds memory of its own";
  constexpr size_t kLimitMib = 256;
  RawClient loader = connect();
  std::vector<std::string> mget = {"MGET"};
  std::string keys;
  for (int i = 0; i < 12; ++i) {
    ASSERT_EQ(loader.call({"SET", mget.emplace_back("big:" + std::to_string(i)), std::string(kMiB, 'v')}),
              "+OK\r\n");
  }
  for (int i = 0; i < 10'000; ++i) keys += encode({"SET", std::to_string(i) + std::string(1000, 'k'), ""});
  loader.send(keys);
  for (int i = 0; i < 10'000; ++i) ASSERT_EQ(loader.reply(), "+OK\r\n");

  for (const std::string& command : {encode({"KEYS", "*"}), encode(mget)}) {
    const Process bounded(gateway_command() +
                          Arguments{"--buffer-memory", std::to_string(kLimitMib) + "MiB"});
    wait_until_it_says(bounded, "listening on");
    std::vector<RawClient> readers;
    for (int i = 0; i < 30; ++i)
      readers.emplace_back(std::stoi(port_of(bounded, "listening"))).call({"AUTH", kPassword});
    for (const RawClient& reader : readers) reader.send(command);
    for (RawClient& reader : readers) {
      const std::string reply = reader.reply();
      ASSERT_TRUE(reply.starts_with("-UNAVAILABLE") || reply.size() > 10'000'000) << reply.substr(0, 100);
    }
    EXPECT_LT(peak_mib_of(bounded), kLimitMib) << command;
    EXPECT_TRUE(
        support::eventually([&] { return readers[0].send(command), readers[0].reply().starts_with('*'); }));
  }
}

TEST_F(GatewayOnCluster, StaysWithinItsMemoryWhenManyConnectionsWalkTheKeys) {
  if (kSanitized) GTEST_SKIP() << "it adds memory of its own";
  constexpr size_t kLimitMib = 128;
  std::vector<std::string> mset = {"MSET"};
  for (int i = 0; i < 16'000; ++i)
    mset.push_back(std::to_string(i) + std::string(i % 2 == 0 ? 1000 : 0, 'k'));
  const Process bounded(gateway_command() + Arguments{"--buffer-memory", std::to_string(kLimitMib) + "MiB",
                                                      "--timeout-ms", "30000", "--unordered"});
  wait_until_it_says(bounded, "listening on");
  std::vector<RawClient> walkers;
  for (int i = 0; i < 300; ++i)
    walkers.emplace_back(std::stoi(port_of(bounded, "listening"))).call({"AUTH", kPassword});
  ASSERT_EQ(walkers[0].call(mset), "+OK\r\n");
  for (const RawClient& walker : walkers) walker.send("DBSIZE\r\n");
  for (RawClient& walker : walkers) EXPECT_EQ(walker.reply(), ":8000\r\n");
  EXPECT_LT(peak_mib_of(bounded), kLimitMib);
}

TEST_F(GatewayOnCluster, AnswersAndReportsAnOutageThatOutlastsItsTimeout) {
  RawClient redis = connect();
  ASSERT_EQ(redis("INCR n"), ":1\r\n");
  EXPECT_EQ(http("/health").status, 200);

  for (int i = 0; i < 6; ++i) cluster.stop("memd-" + std::to_string(i));
  const auto started = std::chrono::steady_clock::now();
  redis.send("GET n\r\nINCR n\r\nGET n\r\nINCR n\r\nGET n\r\nINCR n\r\nGET n\r\n");
  for (int i = 0; i < 7; ++i) EXPECT_THAT(redis.reply(), StartsWith("-UNAVAILABLE"));
  EXPECT_LT(std::chrono::steady_clock::now() - started, 5s) << "clients send a command again after this";
  EXPECT_TRUE(support::eventually([&] { return http("/health").status == 503; }));
  EXPECT_THAT(http("/metrics").body, HasSubstr("\ntessera_gateway_unavailable_total 7\n"));

  for (int i = 0; i < 6; ++i) cluster.cont("memd-" + std::to_string(i));
  EXPECT_TRUE(
      support::eventually([&] { return redis("GET n") == bulk("1") && http("/health").status == 200; }));
}

TEST_F(GatewayOnCluster, KeepsDescriptorsForTheServers) {
  const Process narrow(Arguments{"prlimit", "--nofile=256"} + gateway_command());
  wait_until_it_says(narrow, "listening on");
  EXPECT_THAT(narrow.err(), HasSubstr("leaves room for 128 connections"));
  std::vector<RawClient> clients;
  while (clients.size() < 300) clients.emplace_back(std::stoi(port_of(narrow, "listening")));
  ASSERT_THAT(clients.back().reply(), StartsWith("-ERR max number of clients"));
  clients[0].call({"AUTH", kPassword});
  cluster.kill(home());
  EXPECT_TRUE(
      support::eventually([&] { return clients[0]("MSET a 1 b 1 c 1 d 1 e 1 f 1 g 1 h 1") == "+OK\r\n"; }));
}

TEST_F(GatewayOnCluster, RunsNoCommandWhoseClientTimedOutWhileTheGatewayWasPaused) {
  {
    const RawClient impatient = connect();
    pause_gateway();
    impatient.send("INCR n\r\n");
    std::this_thread::sleep_for(300ms);
  }
  gateway.signal(SIGCONT);
  ASSERT_TRUE(support::eventually(
      [&] { return http("/metrics").body.find("_connections 0\n") != std::string::npos; }));
  EXPECT_EQ(connect()("INCR n"), ":1\r\n");
}

TEST_F(GatewayOnCluster, AppliesOnceALargeWriteThatWasSentAgainWhileTheGatewayWasPaused) {
  const std::string append = encode({"APPEND", "k", std::string(300'000, 'x')});
  std::optional<RawClient> impatient = connect();
  RawClient patient = connect();
  pause_gateway();
  const std::string_view unsent = patient.send_until_stuck(append);
  ASSERT_TRUE(impatient->send_until_stuck(append).empty());
  std::this_thread::sleep_for(1s);
  impatient.reset();
  gateway.signal(SIGCONT);
  patient.send(unsent);
  EXPECT_EQ(patient.reply(), ":300000\r\n");
  ASSERT_TRUE(support::eventually(
      [&] { return http("/metrics").body.find("_connections 1\n") != std::string::npos; }));
  EXPECT_EQ(patient("STRLEN k"), ":300000\r\n");
}

TEST_F(GatewayOnCluster, ServesAClientThatNeverPausesAfterAPauseOfItsOwn) {
  RawClient redis = connect();
  const std::string write = encode({"APPEND", "k", std::string(40'000, 'x')});
  pause_gateway();
  redis.send(write);
  std::this_thread::sleep_for(300ms);
  const std::jthread steady([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) redis.send("SET other 1\r\n");
  });
  gateway.signal(SIGCONT);
  EXPECT_EQ(redis.reply(), ":40000\r\n");
  EXPECT_EQ(redis.reply(), "+OK\r\n");
}

TEST_F(GatewayOnCluster, TellsSystemdThatItIsReadyAndStopsInOrder) {
  const std::string path = cluster.dir() / "notify";
  const net::Descriptor systemd(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (systemd.get() < 0) FAIL() << "no socket";
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  ASSERT_EQ(::bind(systemd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);

  Process unit(Arguments{"env", "NOTIFY_SOCKET=" + path} + gateway_command());
  std::array<char, 64> message{};
  ASSERT_TRUE(support::eventually(
      [&] { return ::recv(systemd.get(), message.data(), message.size() - 1, MSG_DONTWAIT) > 0; }));
  EXPECT_STREQ(message.data(), "READY=1");
  unit.signal(SIGTERM);
  EXPECT_EQ(unit.wait().code, 0);

  const Ran taken = cluster.tessera({"gateway", "--no-password", "--port", port()});
  EXPECT_EQ(taken.code, 2) << taken;
  EXPECT_THAT(taken.err, HasSubstr("in use"));
}

// There is no cluster here, so nothing would listen even if a check were missing.
TEST(GatewayFlags, OnlyLoopbackMayGoWithoutAPasswordAndOnlyIfAskedTo) {
  const support::TempDir dir;
  support::write_file(dir.path() / "blank", "\n");
  const Arguments gateway = {support::program("tessera"), "gateway", "--config", dir.path() / "none.toml",
                             "--bind"};
  const std::vector<std::pair<Arguments, std::string>> cases = {
      {{"0.0.0.0"}, "needs --password-file"},
      {{"::"}, "needs --password-file"},
      {{"localhost"}, "IPv4 or IPv6"},
      {{"0.0.0.0", "--password-file", dir.path() / "blank"}, "is empty"},
      {{"0.0.0.0", "--no-password"}, "needs --password-file"},
      {{"::1"}, "needs --password-file, or else --no-password"},
      {{"::1", "--no-password", "--password-file", dir.path() / "blank"}, "excludes"},
      {{"::1", "--no-password"}, "none.toml"}};
  for (const auto& [flags, complaint] : cases) {
    const Ran ran = support::run(gateway + flags);
    EXPECT_EQ(ran.code, 2) << ran;
    EXPECT_THAT(ran.err, HasSubstr(complaint));
  }
}

}  // namespace
}  // namespace tessera::gateway
