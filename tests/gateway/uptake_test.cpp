// Clients that leave prompt replies unread.
#include "gateway/guard/uptake.h"

#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

constexpr Time kStart = Time() + 1h;

// The client has read the 7 bytes of its handshake's reply, and a write's reply has left behind them.
Uptake after_one_write() {
  Uptake uptake;
  uptake.note_reply(kStart - 1s, 7);
  uptake.look(7, kStart - 900ms);
  uptake.note_reply(kStart, 11);
  uptake.note_answered(1);
  return uptake;
}

TEST(Uptake, AClientStallsOnlyIfAReplyIsStillUnreadWhenItCouldTimeOut) {
  for (const bool reads : {false, true}) {
    Uptake uptake = after_one_write();
    EXPECT_EQ(uptake.next_look(), kStart + kShortestTimeout);
    uptake.look(reads ? 11 : 7, kStart + kShortestTimeout);
    EXPECT_EQ(uptake.has_stalled_at_last_reply(), !reads);
    EXPECT_EQ(uptake.read_writes(), reads ? 1 : 0);
    EXPECT_EQ(uptake.next_look().has_value(), !reads);
  }
}

TEST(Uptake, TheLastReplyIsWithheldUntilAClientThatWentOnSendingReads) {
  Uptake uptake = after_one_write();
  uptake.look(7, kStart + 100ms);
  uptake.note_reply(kStart + 500ms, 15);
  uptake.look(7, kStart + 502ms);
  EXPECT_TRUE(uptake.withholds());
  EXPECT_FALSE(uptake.has_stalled_at_last_reply());
  Uptake silent = uptake;
  silent.look(7, kStart + 600ms);
  EXPECT_FALSE(silent.withholds());
  EXPECT_TRUE(silent.has_stalled_at_last_reply());
  uptake.look(8, kStart + 700ms);
  EXPECT_FALSE(uptake.stalled());
}

TEST(Uptake, AStallIsSeenInTimeHoweverTheRepliesAndTheLooksFall) {
  for (const Duration second_reply : {0ms, 85ms}) {
    Uptake uptake;
    uptake.note_reply(kStart - 1ms, 7);
    uptake.note_reply(kStart, 11);
    if (second_reply > 0ms) uptake.note_reply(kStart + second_reply, 15);
    Time at = kStart;
    while (!uptake.stalled()) uptake.look(7, at = uptake.next_idle_look().value_or(at));
    EXPECT_EQ(at, kStart + kShortestTimeout);
  }
}

TEST(Uptake, AFrozenClientIsLookedAtEverMoreRarely) {
  Uptake uptake = after_one_write();
  int looks = 0;
  for (Time at = kStart; at < kStart + 1min; ++looks)
    uptake.look(7, at = uptake.next_idle_look().value_or(at));
  EXPECT_LT(looks, 25);
  EXPECT_TRUE(uptake.has_stalled_at_last_reply());
}

TEST(Uptake, AClientThatHasNeverReadWaitsForNoReply) {
  Uptake uptake;
  uptake.note_reply(kStart, 4);
  uptake.note_answered(1);
  uptake.look(0, kStart + 1s);
  EXPECT_FALSE(uptake.stalled());
  EXPECT_EQ(uptake.read_writes(), 1);
}

TEST(Uptake, ASocketThatHasGoneHasReadNothingMore) {
  Uptake uptake = after_one_write();
  uptake.look(7, kStart + 100ms);
  uptake.look_from_afar(11, kStart + 125ms);
  EXPECT_TRUE(uptake.has_stalled_at_last_reply());
  EXPECT_EQ(uptake.read_writes(), 0);
}

TEST(Stalling, AClientGetsEveryByteHoweverItGoesOn) {
  const InProcess gateway;
  const std::string value(kMiB, 'v');
  int count = 0;
  for (const int large_replies : {0, 6}) {
    for (const bool closes_its_side : {false, true}) {
      RawClient redis = gateway.connect();
      ASSERT_EQ(redis.call({"SET", "large", value}), kOk);
      redis.send(repeat("GET large\r\n", large_replies));
      for (int i = 0; i < 30; ++i) {
        redis.send("SET k " + std::to_string(++count) + "\r\n");
        std::this_thread::sleep_for(10ms);
      }
      if (closes_its_side) redis.close_own_side();
      for (int i = 0; i < large_replies; ++i) ASSERT_THAT(redis.reply(), testing::EndsWith("\r\n"));
      for (int i = 0; i < 30; ++i)
        ASSERT_THAT(redis.reply(), testing::AnyOf(kOk, testing::MatchesRegex("-UN.*\r\n")));
    }
  }
}

TEST(Stalling, AClientThatReadsLateAndClosesInOrderHasNotTimedOut) {
  const InProcess gateway;
  for (int run = 1; run <= 3; ++run) {
    RawClient redis = gateway.connect();
    ASSERT_EQ(redis("PING"), "+PONG\r\n");
    redis.send("INCR runs\r\n");
    wait_for_commands(gateway, 2 * run);
    std::this_thread::sleep_for(500ms);
    ASSERT_EQ(redis.reply(), integer(run));
  }
}

TEST(Stalling, OnlyTheWritesWhoseRepliesWereUnreadAreRemembered) {
  const InProcess gateway;
  RawClient again = gateway.connect();
  {
    RawClient redis = gateway.connect();
    ASSERT_EQ(redis("INCR read"), integer(1));
    std::this_thread::sleep_for(1s);
    redis.send("INCR first\r\n");
    wait_for_commands(gateway, 2);
    std::this_thread::sleep_for(50ms);
    redis.send("INCR second\r\n");
    wait_for_commands(gateway, 3);
    std::this_thread::sleep_for(2s);
  }
  EXPECT_THAT(again("INCR second"), is_error("UNKNOWN"));
  EXPECT_THAT(again("INCR first"), is_error("UNKNOWN"));
  EXPECT_EQ(again("INCR first"), integer(2));
  EXPECT_EQ(again("INCR read"), integer(2));
}

}  // namespace
}  // namespace tessera::gateway
