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

TEST_F(HiddenClose, AFailingResendOfWritesThatAreSafeToRepeatIsNotCalledUnapplied) {
  send_stalled("SET full:a 1\r\nGET held:k\r\nPING\r\n");
  ASSERT_THAT(slow->reply(), is_error("OOM"));
  slow.reset();
  EXPECT_THAT(other("SET full:a 2"), is_error("OOM"));
  other.send(pipeline.substr(0, kKiB));
  EXPECT_THAT(other.reply(), is_error("UNKNOWN"));
  release();
}

TEST_F(HiddenClose, AReadAfterAShedResendWaitsForTheFirstSending) {
  send_stalled("INCR stuck:n\r\n");
  slow.reset();
  other.send("GET cut:k\r\nINCR stuck:n\r\n");
  ASSERT_THAT(other.reply(), is_error("UNAVAILABLE"));
  ASSERT_THAT(other.reply(), is_error("UNKNOWN"));
  RawClient reader = gateway.connect();
  reader.send("GET stuck:n\r\n");
  std::this_thread::sleep_for(100ms);
  release();
  EXPECT_EQ(reader.reply(), bulk("1"));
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

// A client times out on a pipeline whose writes have begun, and then sends it again behind a read that fails.
class FailingResend : public testing::Test {
 protected:
  void give_up_on(const std::string& writes, int replies) {
    {
      RawClient redis = gateway.connect();
      redis.send(writes + "GET held:k\r\n");
      for (int i = 0; i < replies; ++i) redis.reply();
      std::this_thread::sleep_for(300ms);
    }
    ASSERT_EQ(again("SET release 1"), kOk);
    wait_until_one_is_left(gateway);
  }
  void send_behind_a_failure(const std::string& writes) {
    again.send("GET down:k\r\n" + writes);
    ASSERT_THAT(again.reply(), is_error("UNAVAILABLE"));
  }

  const InProcess gateway{{.timeout_ms = 1000}};
  RawClient again = gateway.connect();
};

TEST_F(FailingResend, IsNotCalledUnapplied) {
  give_up_on("INCR n\r\n", 1);
  send_behind_a_failure("INCR other\r\nINCR n\r\n");
  EXPECT_THAT(again.reply(), is_error("UNAVAILABLE"));
  EXPECT_THAT(again.reply(), is_error("UNKNOWN"));
}

TEST_F(FailingResend, NorIsATransaction) {
  const std::string transaction = "MULTI\r\nINCR n\r\nSET n 5\r\nEXEC\r\n";
  give_up_on(transaction, 4);
  send_behind_a_failure(transaction);
  for (int i = 0; i < 3; ++i) again.reply();
  EXPECT_THAT(again.reply(), is_error("UNKNOWN"));
}

TEST_F(FailingResend, NorIsAWriteThatIsSafeToRepeatAndFailsInTheStore) {
  give_up_on("SET full:a 1\r\n", 1);
  EXPECT_THAT(again("SET full:a 1"), is_error("UNKNOWN"));
  EXPECT_THAT(again("SET full:a 2"), is_error("OOM"));
}

TEST_F(FailingResend, LeavesItsLaterWritesRecognised) {
  give_up_on("INCR a\r\nINCR b\r\n", 2);
  send_behind_a_failure("INCR a\r\n");
  EXPECT_THAT(again.reply(), is_error("UNKNOWN"));
  EXPECT_THAT(again("INCR b"), is_error("UNKNOWN"));
  EXPECT_EQ(again("GET b"), bulk("1"));
}

TEST(Closing, AClientThatLeavesALateReplyUnreadHasItsWriteRememberedHoweverLateItCloses) {
  for (const bool sends_more : {false, true}) {
    const InProcess gateway({.timeout_ms = 60'000});
    RawClient again = gateway.connect();
    {
      const RawClient redis = gateway.connect();
      redis.send("INCR held:n\r\n");
      wait_for_commands(gateway, 1);
      std::this_thread::sleep_for(150ms);
      ASSERT_EQ(again("SET release 1"), kOk);
      ASSERT_EQ(again("SET held:k 1"), kOk);
      std::this_thread::sleep_for(300ms);
      if (sends_more) redis.send("PING\r\n");
    }
    EXPECT_THAT(again("INCR held:n"), is_error("UNKNOWN")) << sends_more;
  }
}

TEST(AbandonedTrails, OnlyTheSameInputGetsPastAGate) {
  AbandonedTrails trails(1000);
  const Time now = Time() + 1h;
  trails.add(Trail(100, 7), 100, now, Opening("INCR n\r\nGET ann"));
  const auto claims = [&](Bytes input) {
    size_t count = 0;
    while (trails.try_gates(7, input, now) && trails.claim(7, now)) ++count;
    return count;
  };
  EXPECT_EQ(claims("INCR n\r\nGET bob\r\n"), kWritesBeforeGate);
  EXPECT_FALSE(trails.try_gates(7, "INCR n\r\n", now));
  EXPECT_EQ(claims("INCR n\r\nGET ann\r\n"), 100 - kWritesBeforeGate);
}

class EqualWrites : public FailingResend {
 protected:
  void SetUp() override { give_up_on(repeat("INCR n\r\n", kCount), kCount); }

  static constexpr int kCount = 200;
};

TEST_F(EqualWrites, FailFewOfAClientThatSendsOneAtATime) {
  size_t failed = 0;
  for (int i = 0; i < kCount; ++i) failed += again("INCR n").starts_with("-") ? 1 : 0;
  EXPECT_LE(failed, kWritesBeforeGate);
}

TEST_F(EqualWrites, AreAllRecognisedInAResend) {
  again.send(repeat("INCR n\r\n", kCount) + "GET held:k\r\n");
  for (int i = 0; i < kCount; ++i) ASSERT_THAT(again.reply(), is_error("UNKNOWN")) << i;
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

TEST(AbandonedTrails, AResendThatIsGivenUpRenewsEachOlderWriteOnce) {
  AbandonedTrails trails(1000);
  const Time now = Time() + 1h;
  trails.add({1, 2, 3}, 2, now);
  EXPECT_FALSE(trails.renew(1, now - 1s, now));
  for (const uint64_t hash : {1, 2}) EXPECT_TRUE(trails.renew(hash, now + 3s, now + 4s)) << hash;
  EXPECT_FALSE(trails.renew(1, now + 3s, now + 4s));
  for (const uint64_t hash : {1, 2}) EXPECT_TRUE(trails.claim(hash, now + 8s)) << hash;
  for (const uint64_t hash : {1, 2, 3}) EXPECT_FALSE(trails.has(hash, now + 8s)) << hash;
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
  DoubtfulWrites doubtful;
  Resends uploader(open, abandoned, doubtful);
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
  trails.replace({}, OpenTrails::Entry{7, now, Opening("INCR n\r\nSET ann")});
  EXPECT_TRUE(trails.has_unseen(7, now + 1s, "INCR n\r\nSET ann x\r\n", true));
  EXPECT_FALSE(trails.has_unseen(7, now, "INCR n\r\nSET ann x\r\n", true));
  EXPECT_FALSE(trails.has_unseen(7, now + 1s, "INCR n\r\nSET bo x\r\n", false));
  EXPECT_TRUE(trails.has_unseen(7, now + 1s, "INCR n\r\n", false));
  EXPECT_FALSE(trails.has_unseen(7, now + 1s, "INCR n\r\n", true));
}

}  // namespace
}  // namespace tessera::gateway
