// How a connection ends: when its client closes it, and when the gateway stops.
#include <future>

#include "gateway/in_process.h"
#include "support/process.h"

namespace tessera::gateway {
namespace {

// `count` commands, or one command's words, for keys that each take 100 ms.
std::string on_slow_keys(const std::string& before, const std::string& after, int count) {
  std::string text;
  for (int i = 0; i < count; ++i) text.append(before).append("slow:").append(std::to_string(i)).append(after);
  return text;
}

void wait_for_commands(const InProcess& gateway, double count) {
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("commands_total") >= count; }))
      << "no command began";
}

void wait_until_one_is_left(const InProcess& gateway) {
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 1; }))
      << "a closed connection stays";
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
    applied += reply == integer(1) ? 1 : 0;
  }
  EXPECT_LT(applied, 100);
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
  const InProcess gateway({.timeout_ms = 150});
  RawClient redis = gateway.connect();
  for (int i = 0; i < 10; ++i) redis("SET slow:" + std::to_string(i) + " v");
  redis.send_and_close_own_side("FLUSHALL\r\nDBSIZE\r\n");
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_EQ(redis.reply(), integer(0));
}

TEST(Closing, AClosedConnectionFinishesItsCommandAndStartsNoOther) {
  const InProcess gateway;
  {
    RawClient redis = gateway.connect();
    redis("PING");
    redis.send("MSET" + on_slow_keys(" ", " v", 2000) + "\r\nSET later 1\r\n");
  }
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 0; }));
  EXPECT_EQ(gateway.connect()("DBSIZE"), integer(2000));
}

// The pipeline is longer than the gateway and the kernel take, so a close waits behind its bytes.
class HiddenClose : public testing::Test {
 protected:
  void send_stalled(const std::string& first) {
    pipeline = first + repeat(encode({"SET", "save", std::string(kMiB, 'x')}), kSaves);
    unsent = slow->send_until_stuck(pipeline);
    ASSERT_FALSE(unsent.empty());
    wait_for_commands(gateway, 1);
  }
  void release() const { ASSERT_EQ(gateway.connect()("SET release 1"), kOk); }
  // The write is read together with the PING.
  void send_beside(const std::string& write) {
    other.send("PING\r\n" + write);
    ASSERT_EQ(other.reply(), "+PONG\r\n");
  }

  static constexpr int kSaves = 64;
  const InProcess gateway{{.buffer_bytes = 64 * kMiB, .timeout_ms = 60'000}};
  std::optional<RawClient> slow = gateway.connect();
  RawClient other = gateway.connect();
  std::string pipeline;
  std::string_view unsent;
};

TEST_F(HiddenClose, AWriteThatHasBegunIsNotAppliedAgain) {
  send_stalled("INCR held:n\r\n");
  slow.reset();
  send_beside("INCR held:n\r\n");
  release();
  EXPECT_THAT(other.reply(), is_error("UNKNOWN"));
  wait_until_one_is_left(gateway);
  EXPECT_EQ(other("GET held:n"), bulk("1"));
}

TEST_F(HiddenClose, AWriteThatHasNotBegunGivesWayToItsResend) {
  send_stalled("GET held:k\r\nINCR n\r\n");
  slow.reset();
  send_beside("INCR n\r\n");
  release();
  EXPECT_EQ(other.reply(), integer(1));
  wait_until_one_is_left(gateway);
  EXPECT_EQ(other("GET n"), bulk("1"));
}

TEST_F(HiddenClose, AnOldValueDoesNotReplaceANewerOne) {
  send_stalled("SET held:k 1\r\nSET k old\r\n");
  slow.reset();
  EXPECT_EQ(other("SET k new"), kOk);
  release();
  wait_until_one_is_left(gateway);
  EXPECT_EQ(other("GET k"), bulk("new"));
}

TEST_F(HiddenClose, TwoClientsThatStayAreBothServed) {
  send_stalled("INCR held:n\r\nINCR m\r\n");
  send_beside("INCR held:n\r\n");
  release();
  slow->send(unsent);
  EXPECT_EQ(other.reply(), integer(2));
  EXPECT_EQ(slow->reply(), integer(1));
  EXPECT_EQ(slow->reply(), integer(1));
  for (int i = 0; i < kSaves; ++i) ASSERT_EQ(slow->reply(), kOk);
}

TEST(Closing, AClientThatWasStillSendingWhenItTimedOutHasItsWritesRemembered) {
  const InProcess gateway({.timeout_ms = 60'000});
  RawClient again = gateway.connect();
  {
    const RawClient redis = gateway.connect();
    redis.send("INCR held:n\r\n");
    wait_for_commands(gateway, 1);
    for (int i = 0; i < 30; ++i) {
      std::this_thread::sleep_for(10ms);
      redis.send("GET k\r\n");
    }
  }
  again.send("PING\r\nINCR held:n\r\n");
  ASSERT_EQ(again.reply(), "+PONG\r\n");
  ASSERT_EQ(gateway.connect()("SET release 1"), kOk);
  EXPECT_THAT(again.reply(), is_error("UNKNOWN"));
  wait_until_one_is_left(gateway);
  EXPECT_EQ(again("GET held:n"), bulk("1"));
}

// A client sends three writes, gets the replies to two, and times out.
class Resending : public testing::Test {
 protected:
  void SetUp() override {
    {
      RawClient redis = gateway.connect();
      redis.send("INCR purchases\r\nINCR gold\r\nINCR held:n\r\n");
      ASSERT_EQ(redis.reply(), integer(1));
      ASSERT_EQ(redis.reply(), integer(1));
      std::this_thread::sleep_for(500ms);
    }
    ASSERT_EQ(again("SET release 1"), kOk);
    wait_until_one_is_left(gateway);
  }

  const InProcess gateway{{.timeout_ms = 60'000}};
  RawClient again = gateway.connect();
};

TEST_F(Resending, OnlyTheUnansweredWriteIsRecognisedToo) {
  EXPECT_THAT(again("INCR held:n"), is_error("UNKNOWN"));
  EXPECT_EQ(again("INCR held:n"), integer(2));
}

TEST_F(Resending, AClientThatSharesTheFirstWriteLeavesTheRestRemembered) {
  EXPECT_THAT(gateway.connect()("INCR purchases"), is_error("UNKNOWN"));
  EXPECT_EQ(again("INCR purchases"), integer(2));
  EXPECT_THAT(again("INCR gold"), is_error("UNKNOWN"));
  EXPECT_THAT(again("INCR held:n"), is_error("UNKNOWN"));
}

TEST(AbandonedTrails, ThoseThatStartAlikeAreAllRecognised) {
  AbandonedTrails trails;
  const Time now = Time() + 1h;
  trails.add({1, 2, 3}, 3, now);
  trails.add({1, 4, 5}, 3, now);
  EXPECT_FALSE(trails.claim(4, now));
  for (const uint64_t hash : {1, 4, 5, 1, 2}) EXPECT_TRUE(trails.claim(hash, now)) << hash;
  EXPECT_FALSE(trails.claim(1, now));
  EXPECT_TRUE(trails.has(3, now));
  EXPECT_FALSE(trails.has(3, now + 6s));
}

class Stopping : public testing::Test {
 protected:
  // The gateway waits for its clients, so it stops on another thread.
  void stop() {
    stopped = std::async(std::launch::async, [this] { gateway.reset(); });
  }

  const InProcess other;  // It has the same keys.
  std::unique_ptr<InProcess> gateway = std::make_unique<InProcess>();
  std::future<void> stopped;
  RawClient redis = gateway->connect();
};

TEST_F(Stopping, AnswersWhatIsInFlightAndRefusesTheRest) {
  redis.send("MSET" + on_slow_keys(" ", " v", 2000) + "\r\nSET later 1\r\n");
  ASSERT_TRUE(support::eventually([&] { return other.connect()("DBSIZE") != integer(0); }));
  stop();
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_THAT(redis.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(redis.reply(), "");
  EXPECT_EQ(other.connect()("DBSIZE"), integer(2000));
}

TEST_F(Stopping, FinishesAFlush) {
  ASSERT_EQ(redis("MSET" + on_slow_keys(" ", " v", 1000)), kOk);
  redis.send("FLUSHALL\r\n");
  wait_for_commands(*gateway, 2);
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
