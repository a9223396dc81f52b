// Writes that a client sends again after its own timeout.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

void wait_until_one_is_left(const InProcess& gateway) {
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 1; }))
      << "a closed connection stays";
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
  AbandonedTrails trails(1000);
  const Time now = Time() + 1h;
  trails.add({1, 2, 3}, 3, now);
  trails.add({1, 4, 5}, 3, now);
  EXPECT_FALSE(trails.claim(4, now));
  for (const uint64_t hash : {1, 4, 5, 1, 2}) EXPECT_TRUE(trails.claim(hash, now)) << hash;
  EXPECT_FALSE(trails.claim(1, now));
  EXPECT_TRUE(trails.has(3, now));
  EXPECT_FALSE(trails.has(3, now + 6s));
}

TEST(AbandonedTrails, LongOnesPushOutNoUnansweredWrite) {
  AbandonedTrails trails(1000);
  const Time now = Time() + 1h;
  trails.add({1, 2, 3}, 2, now);
  for (const uint64_t last : {4, 5, 6}) {
    Trail trail(kMaxTrailWrites / 2, 9);
    trail.push_back(last);
    trails.add(trail, trail.size() - 1, now);
  }
  for (const uint64_t hash : {1, 2, 3, 4, 5, 6, 9}) EXPECT_TRUE(trails.claim(hash, now)) << hash;
  EXPECT_FALSE(trails.has(9, now + 6s));
}

TEST(AbandonedTrails, OneThatHasNoRoomPutsEveryWriteInDoubtForItsTime) {
  AbandonedTrails trails(3);
  const Time now = Time() + 1h;
  trails.add({1, 2}, 0, now);
  EXPECT_FALSE(trails.has_forgotten(now));
  trails.add({3, 4}, 0, now + 1s);
  EXPECT_TRUE(trails.has_forgotten(now + 4s));
  EXPECT_FALSE(trails.has_forgotten(now + 6s));
}

TEST(OpenTrails, InputThatFollowsAWriteLaterTellsItFromOthersToo) {
  OpenTrails open;
  AbandonedTrails abandoned(1000);
  Resends uploader(open, abandoned);
  const Time now = Time() + 1h;
  const Fingerprint write{.hash = 7, .writes = true, .accumulates = true};
  uploader.announce(write, now);
  uploader.note(write, "INCR n\r\n", false);
  uploader.note_input("SET ");
  uploader.note_received(0);
  uploader.note_input("ann");
  EXPECT_TRUE(open.has_unseen(7, now + 1s, "INCR n\r\nSET ann x\r\n", true));
  EXPECT_FALSE(open.has_unseen(7, now + 1s, "INCR n\r\nSET bo x\r\n", true));
  EXPECT_FALSE(open.has_unseen(7, now + 1s, "INCR n\r\n", true));
}

TEST(OpenTrails, AnAnsweredWriteHoldsUpOnlyInputThatGoesOnInTheSameWay) {
  OpenTrails trails;
  const Time now = Time() + 1h;
  trails.replace({}, OpenTrails::Entry{7, now, OpenTrails::Opening("INCR n\r\nSET ann")});
  EXPECT_TRUE(trails.has_unseen(7, now + 1s, "INCR n\r\nSET ann x\r\n", true));
  EXPECT_FALSE(trails.has_unseen(7, now, "INCR n\r\nSET ann x\r\n", true));
  EXPECT_FALSE(trails.has_unseen(7, now + 1s, "INCR n\r\nSET bo x\r\n", false));
  EXPECT_TRUE(trails.has_unseen(7, now + 1s, "INCR n\r\n", false));
  EXPECT_FALSE(trails.has_unseen(7, now + 1s, "INCR n\r\n", true));
}

}  // namespace
}  // namespace tessera::gateway
