// Order, outcomes, limits and passwords.
#include <sys/fsuid.h>

#include "base/random.h"
#include "gateway/in_process.h"
#include "support/process.h"

namespace tessera::gateway {
namespace {

using Clock = std::chrono::steady_clock;

// The parameter is the `unordered` setting.
class EitherOrder : public testing::TestWithParam<bool> {
 protected:
  const InProcess gateway{{.unordered = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(Order, EitherOrder, testing::Bool());

TEST_P(EitherOrder, PipelinedCommandsOnOneKeyActAsIfSentOneByOne) {
  RawClient redis = gateway.connect();
  Random random(1);
  std::map<std::string, int64_t> model;
  std::string commands;
  std::vector<std::string> expected;
  const auto read = [&](const std::string& key) {
    return model.contains(key) ? bulk(std::to_string(model[key])) : kNull;
  };
  for (int i = 0; i < 10'000; ++i) {
    const std::string key = std::to_string(random.below(20));
    const std::string other = std::to_string(random.below(20));
    switch (random.below(6)) {
      case 0:
        commands += encode({"SET", key, std::to_string(model[key] = i)});
        expected.emplace_back(kOk);
        break;
      case 1:
        commands += encode({"INCR", key});
        expected.push_back(integer(++model[key]));
        break;
      case 2:
        commands += encode({"DEL", key, other});
        expected.push_back(integer(static_cast<int64_t>(model.erase(key) + model.erase(other))));
        break;
      case 3:
        commands += encode({"MGET", key, other});
        expected.push_back("*2\r\n" + read(key) + read(other));
        break;
      default:
        commands += encode({"GET", key});
        expected.push_back(read(key));
    }
  }
  redis.send(commands);
  for (size_t i = 0; i < expected.size(); ++i) ASSERT_EQ(redis.reply(), expected[i]) << "command " << i;
}

TEST_P(EitherOrder, PipelinedReadsNeverGoBack) {
  RawClient reader = gateway.connect();
  reader("SET n 0");
  const std::jthread writer([&](const std::stop_token& stop) {
    for (RawClient redis = gateway.connect(); !stop.stop_requested();) redis("INCR n");
  });
  for (int latest = 0; latest < 1000;) {
    for (int i = 0; i < 8; ++i) reader.send("GET n\r\nGET n\r\n");
    for (int i = 0; i < 16; ++i) {
      const std::string reply = reader.reply();
      const int seen = std::stoi(reply.substr(reply.find('\n')));
      ASSERT_GE(seen, std::exchange(latest, seen));
    }
  }
}

void expect_data_before_flag(const InProcess& gateway, const std::string& commands) {
  const RawClient writer = gateway.connect();
  RawClient reader = gateway.connect();
  writer.send(commands);
  ASSERT_TRUE(support::eventually([&] { return reader("GET flag") != kNull; }));
  EXPECT_EQ(reader("KEYS *data"), encode({"slow:data"}));
}

TEST(Order, PingHoldsBackOtherKeys) {
  expect_data_before_flag(InProcess({.unordered = true}), "SET slow:data 1\r\nPING\r\nSET flag 1\r\n");
}

TEST(Order, AWriteHoldsBackOtherKeys) {
  expect_data_before_flag(InProcess(), "SET slow:data 1\r\nSET flag 1\r\n");
}

TEST(Order, AReadIsNoOlderThanThoseBeforeIt) {
  const InProcess gateway;
  RawClient reader = gateway.connect();
  // Each pass raises "data" before it raises "flag".
  const std::jthread writer([&](const std::stop_token& stop) {
    for (RawClient redis = gateway.connect(); !stop.stop_requested();) {
      for (const std::string line : {"INCR data", "INCR flag"}) redis(line);
    }
  });
  const auto number = [&] {
    const std::string reply = reader.reply();
    return reply == kNull ? 0 : std::stoi(reply.substr(reply.find('\n')));
  };
  for (int latest = 0; latest < 2000;) {
    reader.send(repeat("GET flag\r\nGET data\r\n", 8) + "GET none\r\nGET flag\r\nGET data\r\n");
    for (int i = 0; i < 9; ++i) {
      if (i == 8) ASSERT_EQ(reader.reply(), kNull);
      const int flag = number();
      const int data = number();
      ASSERT_GE(data, flag);
      ASSERT_GE(flag, std::exchange(latest, data) - 1);
    }
  }
}

TEST(Order, ReadsOverlap) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  redis("MSET slow:a 1 slow:b 2");
  const Clock::time_point started = Clock::now();
  redis.send(repeat("GET slow:a\r\nGET slow:b\r\n", 100));
  for (int i = 0; i < 200; ++i) ASSERT_EQ(redis.reply(), bulk(i % 2 == 0 ? "1" : "2"));
  EXPECT_LT(Clock::now() - started, 100 * 100ms);
}

TEST(Order, SteadyReadsDoNotWaitForALull) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  redis("SET slow:a 1");
  // Each read takes 100 ms, so some are always in flight. Without a lull, the second is answered after 256.
  std::atomic<int> sent = 0;
  const std::jthread sender([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++sent) {
      redis.send("GET slow:a\r\n");
      std::this_thread::sleep_for(30ms);
    }
  });
  for (int i = 0; i < 10; ++i) ASSERT_EQ(redis.reply(), bulk("1"));
  EXPECT_LT(sent, 200);
}

TEST(Outcomes, AReadAfterAnUnknownWriteShowsWhatBecameOfIt) {
  const InProcess gateway;
  // Each has a thread of its own.
  std::array clients{gateway.connect(), gateway.connect()};
  for (int i = 0; i < 20; ++i) {
    ASSERT_THAT(clients[0]("SET late:a " + std::to_string(i)), is_error("UNKNOWN"));
    ASSERT_EQ(clients[i % 2]("GET late:a"), bulk(std::to_string(i)));
  }
}

TEST(Outcomes, AReadAfterARefusedResendWaitsForTheFirstSending) {
  const InProcess gateway({.timeout_ms = 1000});
  {
    const RawClient first = gateway.connect();
    first.send("INCR stuck:a\r\n");
    wait_for_commands(gateway, 1);
    std::this_thread::sleep_for(500ms);
  }
  RawClient redis = gateway.connect();
  ASSERT_THAT(redis("INCR stuck:a"), is_error("UNKNOWN"));
  EXPECT_THAT(gateway.connect()("GET stuck:a"), is_error("UNAVAILABLE"));
  gateway.connect()("SET release 1");
  EXPECT_TRUE(support::eventually([&] { return redis("GET stuck:a") == bulk("1"); }));
}

TEST(Outcomes, UnavailableMeansThatNothingChanged) {
  const InProcess gateway({.timeout_ms = 50});
  RawClient redis = gateway.connect();
  for (const std::string line : {"GET down:a", "INCR down:a", "MGET k down:a", "MSET down:a 1 down:b 2",
                                 "DEL none down:a", "KEYS down:*"}) {
    EXPECT_THAT(redis(line), is_error("UNAVAILABLE")) << line;
  }
  EXPECT_THAT(redis("INCR doubt:a"), is_error("UNKNOWN"));
  const InProcess unordered({.timeout_ms = 50, .unordered = true});
  const std::string by_key = "MSET" + repeat(" j 1", TESSERA_MAX_TRANSACTION_KEYS);
  for (const std::string& line : {by_key + " down:a 2", by_key + " full:a 1"}) {
    EXPECT_THAT(redis(line), is_error("ERR not applied")) << line;
    EXPECT_THAT(unordered.connect()(line), is_error("UNKNOWN")) << line;
  }
  EXPECT_THAT(redis("DEL" + repeat(" j", TESSERA_MAX_TRANSACTION_KEYS) + " down:a"), is_error("UNKNOWN"));
  EXPECT_THAT(redis("SET full:a 1"), is_error("OOM"));
  EXPECT_EQ(redis("EXISTS k"), integer(0));
  for (const std::string line : {"MULTI", "INCR doubt:a"}) redis(line);
  EXPECT_THAT(redis("EXEC"), is_error("UNKNOWN"));
  for (const std::string line : {"WATCH down:a", "MULTI", "SET k 2"}) redis(line);
  EXPECT_THAT(redis("EXEC"), is_error("EXECABORT"));
  EXPECT_EQ(gateway.metric("unknown_total"), 2);
  EXPECT_THAT(redis("WATCH doubt:absent"), is_error("UNAVAILABLE"));
  EXPECT_THAT(redis("WATCH full:absent"), is_error("OOM"));
}

TEST(Outcomes, APipelineDoesNotWaitOutATimeoutForEachCommand) {
  const InProcess gateway({.timeout_ms = 500});
  RawClient redis = gateway.connect();
  const Clock::time_point started = Clock::now();
  redis.send(repeat("INCR down:a\r\nGET down:a\r\n", 50) + "INCR k\r\n");
  for (int i = 0; i < 101; ++i) ASSERT_THAT(redis.reply(), is_error("UNAVAILABLE"));
  EXPECT_LT(Clock::now() - started, 10 * 500ms);
  EXPECT_EQ(redis("INCR k"), integer(1));
}

TEST(Outcomes, APipelineDoesNotWaitOutATimeoutForEachLostKey) {
  const InProcess gateway({.timeout_ms = 200});
  RawClient redis = gateway.connect();
  redis.send("INCR lost:a\r\nINCR k\r\nINCR lost:b\r\n");
  for (const std::string code : {"LOST", "UNAVAILABLE", "UNAVAILABLE"})
    EXPECT_THAT(redis.reply(), is_error(code));
  EXPECT_EQ(redis("INCR k"), integer(1));
}

TEST(Outcomes, ReadsAreNotConfirmedAfterOneHasTimedOut) {
  const InProcess gateway({.timeout_ms = 200});
  RawClient redis = gateway.connect();
  redis("SET fickle:a 1");
  for (int i = 0; i < 10; ++i) redis("GET fickle:a");  // The gateway learns that values are small.
  // The watched key has no version, so each round of confirming ends at it.
  for (const std::string line : {"WATCH none", "UNWATCH"}) redis(line);
  redis.send(repeat("GET none\r\nGET fickle:a\r\n", 20));
  int timeouts = 0;
  for (int i = 0; i < 40; ++i) timeouts += redis.reply().ends_with("as scripted\r\n") ? 1 : 0;
  EXPECT_EQ(timeouts, 1);
}

TEST_P(EitherOrder, TheBacklogBehindATimeoutIsRefused) {
  const InProcess failing({.timeout_ms = 100, .unordered = GetParam()});
  RawClient redis = failing.connect();
  // The last command is cut in two, and its end arrives well after the first has failed.
  redis.send("GET down:a\r\n" + repeat(encode({"SET", "pad", std::string(1200, 'x')}), 5000) +
             "MULTI\r\nINCR k");
  std::this_thread::sleep_for(300ms);
  redis.send("\r\nEXEC\r\nINCR k\r\n");
  EXPECT_THAT(redis.reply(), is_error("UNAVAILABLE"));
  for (int i = 0; i < 5004; ++i) redis.reply();
  if (!GetParam()) EXPECT_EQ(redis("EXISTS pad"), integer(0));
  EXPECT_EQ(redis("INCR k"), integer(1));
}

TEST_P(EitherOrder, APipelineThatPausesAtAFailureGetsNoCodeOnWhichClientsSendItAgain) {
  const InProcess failing({.timeout_ms = 50, .unordered = GetParam()});
  RawClient redis = failing.connect();
  redis.send("GET down:a\r\n");
  ASSERT_TRUE(support::eventually([&] { return failing.metric("unavailable_total") == 1; }));
  std::this_thread::sleep_for(100ms);
  redis.send("INCR k\r\n");
  EXPECT_THAT(redis.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(redis.reply(), integer(1));
}

// Sends the commands, and then one that takes the whole timeout. It leaves without waiting for that one's
// reply.
void time_out(const InProcess& gateway, const std::string& commands) {
  const double before = gateway.metric("commands_total");
  const double connections = gateway.metric("connections");
  {
    const RawClient redis = gateway.connect();
    redis.send(commands + "GET down:a\r\n");
    const auto count = static_cast<double>(std::ranges::count(commands, '\n') + 1);
    ASSERT_TRUE(support::eventually([&] { return gateway.metric("commands_total") == before + count; }));
    std::this_thread::sleep_for(1s);
  }
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == connections; }));
}

TEST_P(EitherOrder, WritesThatAClientSendsAgainAfterItsOwnTimeoutApplyOnce) {
  const InProcess slow({.timeout_ms = 2000, .unordered = GetParam()});
  const std::string commands = "SET a 5\r\nINCR a\r\nMULTI\r\nINCR b\r\nEXEC\r\n";
  time_out(slow, commands);
  time_out(slow, commands);
  RawClient redis = slow.connect();
  redis.send(commands + "INCR c\r\n");
  for (const std::string start : {"-UNKNOWN", "-UNKNOWN", "+OK", "+QUEUED", "-UNKNOWN", ":1"})
    EXPECT_THAT(redis.reply(), testing::StartsWith(start));
  EXPECT_EQ(redis("MGET a b"), encode({"6", "1"}));
  EXPECT_EQ(redis("SET a 5"), kOk);
  EXPECT_EQ(redis("INCR a"), integer(6));
}

TEST(Outcomes, AKeyWithTheSamePublicHashIsNotTakenForAResend) {
  ASSERT_EQ(std::hash<Bytes>()("shop:own\x2e\x69\xb8\x73\x73\x5c\xa1\x77"),
            std::hash<Bytes>()("bank:gold:player"));
  const InProcess gateway({.timeout_ms = 2000});
  time_out(gateway, R"(INCR "shop:own\x2e\x69\xb8\x73\x73\x5c\xa1\x77")" + std::string("\r\n"));
  EXPECT_EQ(gateway.connect()("INCR bank:gold:player"), integer(1));
  EXPECT_EQ(gateway.connect().call({"GET", "shop:own\x2e\x69\xb8\x73\x73\x5c\xa1\x77"}), bulk("1"));
}

TEST(Outcomes, WritesThatAreSafeToRepeatAndWritesOfClientsThatNeverWaitAreNotTakenForResends) {
  const InProcess gateway({.timeout_ms = 2000});
  time_out(gateway, "SET a 5\r\n");
  EXPECT_EQ(gateway.connect()("SET a 5"), kOk);
  for (int i = 1; i <= 3; ++i) {
    RawClient redis = gateway.connect();
    redis.send_and_close_own_side("INCR slow:n\r\n");
    EXPECT_EQ(redis.reply(), integer(i));
  }
}

TEST(Outcomes, AConnectionThatFindsTheClientBusyGoesBeforeThoseThatKeepItSo) {
  const InProcess gateway({.timeout_ms = 500, .unordered = true});
  std::string flood;
  for (int i = 0; i < 4000; ++i) flood += "SET slow:" + std::to_string(i) + " v\r\n";
  // One for each thread. They take all the room for four seconds.
  const std::array floods{gateway.connect(), gateway.connect()};
  RawClient redis = gateway.connect();
  for (const RawClient& each : floods) each.send(flood);
  while (gateway.metric("commands_total") < 200) std::this_thread::yield();
  for (int i = 0; i < 8; ++i) {
    std::this_thread::sleep_for(10ms);  // For a flood to take the room that the last command left.
    ASSERT_EQ(redis("SET k v"), kOk);
    for (const std::string line : {"MULTI", "STRLEN k"}) redis(line);
    std::this_thread::sleep_for(10ms);
    ASSERT_EQ(redis("EXEC"), "*1\r\n:1\r\n");
  }
}

TEST(Connections, WithoutAPasswordAnotherUserIsNotServed) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  const InProcess gateway;
  const auto connect_as_nobody = [&] {
    ::setfsuid(65534);  // It decides whose a new socket is, for this thread alone.
    RawClient stranger = gateway.connect();
    ::setfsuid(0);
    return stranger;
  };
  EXPECT_THAT(connect_as_nobody().reply(), is_error("DENIED"));
  // These have closed their sockets by the time that the gateway asks whose they are.
  for (int i = 0; i < 200; ++i) connect_as_nobody().send("SET k 1\r\n");
  EXPECT_EQ(gateway.connect()("GET k"), kNull);
  EXPECT_EQ(gateway.metric("rejected_total"), 201);
}

TEST(Connections, ClientsThatVanishLeaveNothingBehind) {
  const InProcess gateway({.timeout_ms = 50});
  for (int i = 0; i < 100; ++i)
    gateway.connect().send("INCR n\r\nAPPEND slow:a x\r\nDBSIZE\r\nGET down:a\r\n");
  RawClient redis = gateway.connect();
  redis("PING");
  EXPECT_TRUE(support::eventually([&] { return gateway.metric("connections") == 1; }));
}

TEST(Connections, ThoseOverTheLimitAreToldSo) {
  const InProcess gateway({.max_connections = 1});
  RawClient first = gateway.connect();
  EXPECT_THAT(gateway.connect().reply(), is_error("ERR max number of clients"));
  EXPECT_EQ(first("PING"), "+PONG\r\n");
}

TEST(Connections, ABrowsersPostRunsNothing) {
  const InProcess gateway;
  RawClient browser = gateway.connect();
  browser.send("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k 1\r\n");
  EXPECT_THAT(browser.reply(), is_error("ERR Protocol error"));
  EXPECT_EQ(browser.reply(), "");
  EXPECT_EQ(gateway.connect()("GET k"), kNull);
}

TEST(Limits, AValuePastTheLimitGetsAnErrorAndTheConnectionLives) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  const std::string largest(TESSERA_MAX_VALUE_BYTES, 'v');
  EXPECT_EQ(redis.call({"SET", "k", largest}), kOk);
  EXPECT_THAT(redis.call({"MSET", "k", "small", "j", largest + "v"}), is_error("ERR string exceeds"));
  EXPECT_THAT(redis("APPEND k v"), is_error("ERR string exceeds"));
  EXPECT_THAT(redis("MGET" + repeat(" k", 17)), is_error("ERR the reply"));
  EXPECT_TRUE(redis("GET k") == bulk(largest));
}

TEST(Limits, AClientThatDoesNotReadHoldsLittleMemory) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  const std::string value(kMiB, 'v');
  redis.call({"SET", "k", value});
  redis.send(repeat("GET k\r\n", 400));
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("buffer_bytes") >= 8 * kMiB; }));
  EXPECT_EQ(gateway.connect()("STRLEN slow:meanwhile"), integer(0));
  for (int i = 0; i < 400; ++i) {
    ASSERT_LT(gateway.metric("buffer_bytes"), 100 * kMiB);
    ASSERT_TRUE(redis.reply() == bulk(value));
  }
}

TEST(Limits, AClientMaySendAWholePipelineBeforeItReads) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  const std::string word(100'000, 'w');
  redis.send(repeat(encode({"ECHO", word}), 500));
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(redis.reply() == bulk(word));
}

TEST(Limits, ALongPipelineIsReadWhileItsFirstCommandWaits) {
  const InProcess gateway({.timeout_ms = 60'000});
  const RawClient redis = gateway.connect();
  // Far more than the kernel buffers. The slow commands would take 25 s.
  redis.send(repeat("PING\r\nINCR slow:a\r\n", 250) + repeat(encode({"ECHO", std::string(kMiB, 'x')}), 64));
  EXPECT_LT(gateway.metric("commands_total"), 500);
}

TEST(Limits, APipelineThatOutgrowsTheMemoryIsAppliedUpToSomePointAndRefusedAfterIt) {
  const InProcess gateway({.buffer_bytes = 16 * kMiB, .timeout_ms = 200});
  RawClient redis = gateway.connect();
  constexpr int kPairs = 1000;
  const std::string word(100'000, 'w');
  redis.send(repeat("INCR n\r\n" + encode({"ECHO", word}), kPairs));
  int applied = 0;
  for (int i = 0; i < kPairs; ++i) {
    const std::string reply = redis.reply();
    if (reply == integer(i + 1)) {
      ASSERT_EQ(applied++, i);
    } else {
      ASSERT_THAT(reply, is_error("UNAVAILABLE"));
    }
    redis.reply();
  }
  EXPECT_LT(applied, kPairs);
  EXPECT_EQ(redis("INCR n"), integer(applied + 1));
}

TEST(Limits, ABacklogIsNotRefusedWhileItsClientProvesThatItIsThere) {
  const InProcess gateway({.buffer_bytes = 16 * kMiB, .timeout_ms = 50});
  RawClient redis = gateway.connect();
  const std::string commands =
      "SET held:a v\r\nINCR n\r\n" + repeat(encode({"SET", "k", std::string(kMiB, 'v')}), 64);
  const std::string_view unsent = redis.send_until_stuck(commands);
  ASSERT_FALSE(unsent.empty());
  ASSERT_EQ(gateway.connect()("SET release 1"), kOk);
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_EQ(redis.reply(), integer(1));
}

TEST(Limits, ABacklogThatIsRunningIsNotRefused) {
  const InProcess gateway({.buffer_bytes = 16 * kMiB, .timeout_ms = 200});
  RawClient redis = gateway.connect();
  // The first commands take 1.5 s, and those behind them are more than the gateway reads ahead.
  const std::string rest = repeat(encode({"SET", "k", std::string(10'000, 'v')}), 1000);
  redis.send(repeat("SET slow:a v\r\nSET b v\r\n", 15) + rest);
  for (int i = 0; i < 1030; ++i) ASSERT_EQ(redis.reply(), kOk) << i;
}

TEST(Limits, ManyConnectionsTogetherStayWithinTheLimit) {
  constexpr size_t kLimit = 64 * kMiB;
  const InProcess gateway({.buffer_bytes = kLimit});
  const std::string value(4 * kMiB, 'v');
  gateway.connect().call({"SET", "k", value});
  std::vector<RawClient> readers;
  for (int i = 0; i < 100; ++i) readers.emplace_back(gateway.connect()).send(repeat("GET k\r\n", 8));
  int values = 0;
  for (RawClient& reader : readers) {
    for (int i = 0; i < 8; ++i) {
      const std::string reply = reader.reply();
      values += reply.starts_with('$') ? 1 : 0;
      ASSERT_TRUE(reply.starts_with("-UNAVAILABLE") || reply == bulk(value));
      ASSERT_LT(gateway.metric("buffer_bytes"), kLimit);
    }
  }
  EXPECT_GT(values, 0);
}

TEST_P(EitherOrder, ReadsThatTurnFromSmallValuesToTheLargestSlowDownAndAreAllServed) {
  const InProcess bounded({.buffer_bytes = 128 * kMiB, .timeout_ms = 30'000, .unordered = GetParam()});
  RawClient redis = bounded.connect();
  const std::string value(4 * kMiB, 'v');
  for (const std::string key : {"a", "b"}) redis.call({"SET", key, value});
  for (int i = 0; i < 10; ++i) redis("GET small");
  redis.send(repeat("GET a\r\nSTRLEN a\r\nGET b\r\n", 20));
  for (int i = 0; i < 60; ++i)
    ASSERT_TRUE(redis.reply() == (i % 3 == 1 ? integer(4 * kMiB) : bulk(value))) << i;
}

TEST(Limits, WithoutMemoryLargeCommandsAreRefusedAndSmallOnesRun) {
  const InProcess gateway({.buffer_bytes = kMiB});
  RawClient redis = gateway.connect();
  EXPECT_THAT(redis.call({"SET", "k", std::string(4 * kMiB, 'v')}), is_error("UNAVAILABLE"));
  EXPECT_EQ(redis("SETNX k small"), integer(1));
}

TEST(Limits, WithoutMemoryALargeTransactionIsDropped) {
  const InProcess gateway({.buffer_bytes = kMiB});
  RawClient redis = gateway.connect();
  redis("MULTI");
  std::string reply;
  for (int i = 0; i < 400 && !reply.starts_with('-'); ++i)
    reply = redis.call({"SET", "k", std::string(10'000, 'v')});
  EXPECT_THAT(reply, is_error("UNAVAILABLE"));
  EXPECT_THAT(redis("EXEC"), is_error("EXECABORT"));
  EXPECT_EQ(redis("EXISTS k"), integer(0));
}

TEST(Password, NothingRunsWithoutIt) {
  const InProcess gateway({.password = "sesame"});
  RawClient redis = gateway.connect();
  for (const std::string line : {"SET k 1", "PING", "INFO", "MULTI", "FLUSHALL", "HELLO 3"}) {
    EXPECT_THAT(redis(line), is_error("NOAUTH")) << line;
  }
  for (const std::string line :
       {"AUTH sesam", "AUTH sesame1", "AUTH ''", "AUTH root sesame", "HELLO 3 AUTH default x"}) {
    EXPECT_THAT(redis(line), is_error("WRONGPASS")) << line;
  }
  EXPECT_THAT(redis.call({"AUTH", std::string(kMiB, 'x')}), is_error("ERR string exceeds"));
  EXPECT_EQ(gateway.metric("wrong_passwords_total"), 5);

  redis.send("AUTH sesame\r\n" + encode({"SETNX", "k", std::string(kMiB, 'v')}));
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_EQ(redis.reply(), integer(1));
  redis("RESET");
  EXPECT_THAT(redis("GET k"), is_error("NOAUTH"));
  EXPECT_THAT(redis("HELLO 3 AUTH default sesame"), testing::StartsWith("%7"));
}

TEST(Password, AConnectionThatNeverGivesItIsClosed) {
  const InProcess gateway({.password = "sesame"});
  EXPECT_EQ(gateway.connect().reply(), "");
}

}  // namespace
}  // namespace tessera::gateway
