// How a connection ends: when its client closes it, and when the gateway stops.
#include <future>

#include "gateway/in_process.h"
#include "gateway/unruly_store.h"
#include "support/process.h"

namespace tessera::gateway {
namespace {

// `count` commands, or one command's words, for keys that each take 100 ms.
std::string on_slow_keys(const std::string& before, const std::string& after, int count) {
  std::string text;
  for (int i = 0; i < count; ++i) text.append(before).append("slow:").append(std::to_string(i)).append(after);
  return text;
}

void store_slow_keys(int count) {
  const InProcess loader({.timeout_ms = 60'000, .unordered = true});
  ASSERT_EQ(loader.connect()("MSET" + on_slow_keys(" ", " v", count)), kOk);
}

TEST(Closing, AClientThatClosesItsSideStillGetsItsReplies) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  redis.send_and_close_own_side("SET slow:a 1\r\nGET slow:a\r\n*2\r\n$3\r\nDEL\r\n$6\r\nslow");
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_EQ(redis.reply(), bulk("1"));
  EXPECT_EQ(redis.reply(), "");
}

// This is how a proxy passes on the end of a client that has timed out.
TEST(Closing, AClientThatClosesItsSideAfterWaitingHasTheRestRefusedAndItsWritesRemembered) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  const std::string commands = "INCR slow:n\r\n" + on_slow_keys("INCR ", "\r\n", 100);
  redis.send(commands);
  for (int i = 0; i < 5; ++i) ASSERT_EQ(redis.reply(), integer(1));
  redis.close_own_side();
  int applied = 5;
  for (int i = applied; i <= 100; ++i) {
    const std::string reply = redis.reply();
    ASSERT_THAT(reply, testing::AnyOf(integer(1), is_error("UNAVAILABLE")));
    if (reply == integer(1)) ASSERT_EQ(applied++, i) << "a command ran behind one that was refused";
  }
  EXPECT_LT(applied, 100);
  EXPECT_EQ(gateway.connect()("DBSIZE"), integer(applied));
  EXPECT_THAT(gateway.connect()("INCR slow:n"), is_error("UNKNOWN"));
}

TEST(Closing, TheWritesOfAClientThatHasQuitAreNotTakenForResends) {
  const InProcess gateway;
  {
    RawClient redis = gateway.connect();
    redis.send("INCR n\r\nQUIT\r\nPING\r\n");
    while (!redis.reply().empty()) continue;
    std::this_thread::sleep_for(300ms);
  }
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 0; }));
  EXPECT_EQ(gateway.connect()("INCR n"), integer(2));
}

TEST(Closing, ACommandRunsToItsEndAfterTheClientHasClosedItsSide) {
  const InProcess gateway({.timeout_ms = 150, .allow_flush = true});
  RawClient redis = gateway.connect();
  for (int i = 0; i < 10; ++i) redis("SET slow:" + std::to_string(i) + " v");
  redis.send_and_close_own_side("FLUSHALL\r\nDBSIZE\r\n");
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_EQ(redis.reply(), integer(0));
}

// Each script takes its whole 1.5 s.
TEST(Closing, TheRestOfAPipelineOfScriptsEndsWithItsClient) {
  const InProcess gateway;
  {
    RawClient redis = gateway.connect();
    redis("PING");  // A gateway without a password turns away a client that has closed before it is accepted.
    redis.send(repeat("EVAL \"while true do end\" 0\r\n", 200));
  }
  wait_for_commands(gateway, 2);
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 0; }));
  EXPECT_LT(gateway.metric("commands_total"), 200);
}

TEST(Closing, AClosedConnectionFinishesItsCommandAndStartsNoOther) {
  const InProcess gateway;
  store_slow_keys(2000);
  {
    RawClient redis = gateway.connect();
    redis("PING");
    redis.send("DEL" + on_slow_keys(" ", "", 2000) + "\r\nSET later 1\r\n");
  }
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 0; }));
  EXPECT_EQ(gateway.connect()("DBSIZE"), integer(0));
}

class Stopping : public testing::Test {
 protected:
  // The gateway waits for its clients, so it stops on another thread.
  void stop() {
    stopped = std::async(std::launch::async, [this] { gateway.reset(); });
  }

  const InProcess other;  // It has the same keys.
  std::unique_ptr<InProcess> gateway = std::make_unique<InProcess>(Settings{.allow_flush = true});
  std::future<void> stopped;
  RawClient redis = gateway->connect();
};

TEST_F(Stopping, AnswersWhatIsInFlightAndRefusesABacklogThatOutlastsTheTimeout) {
  store_slow_keys(1998);
  redis.send("DEL" + on_slow_keys(" ", "", 1998) + " held:a\r\nSET later 1\r\n");
  ASSERT_TRUE(support::eventually([&] { return other.connect()("DBSIZE") != integer(1998); }));
  stop();
  EXPECT_EQ(stopped.wait_for(5s), std::future_status::timeout);
  other.connect()("SET release 1");
  EXPECT_EQ(redis.reply(), integer(1998));
  EXPECT_THAT(redis.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(redis.reply(), "");
  EXPECT_EQ(other.connect()("KEYS *"), encode({"release"}));
}

TEST_F(Stopping, ServesABusyClientUntilItEndsTheConnectionBetweenTwoPipelines) {
  int count = 0;
  for (;;) {
    redis.send("INCR a\r\nINCR b\r\n");
    const std::string first = redis.reply();
    if (first.empty()) break;
    ASSERT_EQ(first, integer(++count));
    ASSERT_EQ(redis.reply(), integer(count));
    if (count == 10) stop();
  }
  EXPECT_EQ(other.connect()("MGET a b"), encode({std::to_string(count), std::to_string(count)}));
}

TEST_F(Stopping, TakesNoGapInAPipelineForAPause) {
  ASSERT_EQ(redis("PING"), "+PONG\r\n");
  stop();
  int count = 0;
  for (;;) {
    const auto began = std::chrono::steady_clock::now();
    redis.send("INCR a\r\nINCR b\r\n");
    std::this_thread::sleep_for(30ms);
    redis.send("INCR c\r\n");
    if (std::chrono::steady_clock::now() - began > 90ms) GTEST_SKIP() << "the gap has become a real pause";
    const std::string first = redis.reply();
    if (first.empty()) break;
    ASSERT_EQ(first, integer(++count));
    ASSERT_EQ(redis.reply(), integer(count));
    ASSERT_EQ(redis.reply(), integer(count));
  }
  EXPECT_EQ(other.connect()("INCRBY a 0"), integer(count));
}

TEST_F(Stopping, TakesNoLongGapForAPauseWhileRepliesAreUnread) {
  redis.send("INCR a\r\n");
  wait_for_commands(*gateway, 1);
  stop();
  std::this_thread::sleep_for(3 * kShortestTimeout);
  redis.send("INCR b\r\n");
  EXPECT_EQ(redis.reply(), integer(1));
  EXPECT_EQ(redis.reply(), integer(1));
}

TEST_F(Stopping, HoldsNoCommandForAsLongAsAClientsTimeout) {
  ASSERT_EQ(redis("WATCH a"), kOk);  // So no pause ends the connection.
  RawClient idle = gateway->connect();
  ASSERT_EQ(idle("GET a"), kNull);
  stop();
  ASSERT_EQ(idle.reply(), "");
  for (auto took = std::chrono::nanoseconds::max(); took > 50ms;) {
    const auto began = std::chrono::steady_clock::now();
    ASSERT_EQ(redis("GET a"), kNull);
    took = std::chrono::steady_clock::now() - began;
  }
  EXPECT_EQ(redis("UNWATCH"), kOk);
}

TEST_F(Stopping, LetsAnExecThatHasFailedBeSentAgainUnderItsWatch) {
  const auto buy = [&] {
    for (const char* line : {"MULTI", "SET doubt:sword mine"}) redis(line);
    return redis("EXEC");
  };
  redis("SET doubt:sword unsold");
  ASSERT_EQ(redis("WATCH doubt:sword"), kOk);
  ASSERT_THAT(buy(), is_error("UNKNOWN"));
  RawClient idle = gateway->connect();
  ASSERT_EQ(idle("GET a"), kNull);
  stop();
  ASSERT_EQ(idle.reply(), "");
  EXPECT_EQ(buy(), "*-1\r\n");
}

TEST_F(Stopping, SettlesAnUnknownWriteFirst) {
  store::stall_writes_of("late:gold");
  redis.send("SET late:gold 40\r\n");
  ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
  store::release_writes();
  ASSERT_THAT(redis.reply(), is_error("UNKNOWN"));
  ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
  store::stall_writes_of(std::nullopt);
  redis.close_own_side();
  stop();
  EXPECT_EQ(stopped.wait_for(1s), std::future_status::timeout);
  store::release_writes();
  stopped.wait();
  EXPECT_EQ(other.connect()("GET late:gold"), bulk("40"));
}

TEST_F(Stopping, FinishesAFlush) {
  store_slow_keys(1000);
  redis.send("FLUSHALL\r\n");
  wait_for_commands(*gateway, 1);
  stop();
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_EQ(other.connect()("DBSIZE"), integer(0));
}

TEST_F(Stopping, DrawsNoResetWhileAReplyIsUnread) {
  redis.send("INCR n\r\n");
  wait_for_commands(*gateway, 1);
  stop();
  EXPECT_EQ(stopped.wait_for(2s), std::future_status::timeout);
  redis.send("INCR n\r\n");
  EXPECT_TRUE(support::eventually([&] { return redis.is_heard(); }));
  EXPECT_EQ(redis.reply(), integer(1));
  EXPECT_EQ(other.connect()("GET n"), bulk("1"));
}

TEST_F(Stopping, DoesNotWaitForAnIdleClient) {
  ASSERT_EQ(redis("INCR n"), integer(1));
  stop();
  EXPECT_EQ(stopped.wait_for(8s), std::future_status::ready);
}

TEST_F(Stopping, GivesUpOnAClientThatReadsNothing) {
  redis.call({"SET", "k", std::string(kMiB, 'v')});
  redis.send(repeat("GET k\r\n", 100));
  wait_for_commands(*gateway, 9);
  stop();
  EXPECT_EQ(stopped.wait_for(40s), std::future_status::ready);
}

}  // namespace
}  // namespace tessera::gateway
