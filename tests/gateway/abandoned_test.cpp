// A write that its client has given up on does not undo what that client does next.
#include <deque>

#include "gateway/in_process.h"
#include "gateway/unruly_store.h"

namespace tessera::gateway {
namespace {

// A client times out on a command that the library has not been given yet, or only in part.
class Abandoned : public testing::Test {
 protected:
  void abandon(const std::string& commands, Duration timeout = 1s) {
    {
      const RawClient first = gateway.connect();
      first.send(commands);
      std::this_thread::sleep_for(timeout);
    }
    // Each has a thread of its own.
    std::array others{gateway.connect(), gateway.connect()};
    for (RawClient& other : others) ASSERT_EQ(other("PING"), "+PONG\r\n");
  }

  void expect_a_later_write_to_stay(const std::string& key) {
    RawClient later = gateway.connect();
    later.send("SET " + key + " 100\r\n");
    std::this_thread::sleep_for(100ms);
    gateway.connect()("SET release 1");
    EXPECT_EQ(later.reply(), kOk);
    ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 1; }));
    EXPECT_EQ(later("GET " + key), bulk("100"));
  }

  const InProcess gateway{{.timeout_ms = 60'000, .allow_flush = true}};
};

TEST_F(Abandoned, AnMsetThatIsWeighingItsKeysUndoesNoLaterWrite) {
  abandon("MSET a 1 held:b 1\r\n");
  expect_a_later_write_to_stay("a");
}

TEST_F(Abandoned, TheMsetOfAClientThatLeavesSoonUndoesNoLaterWrite) {
  abandon("MSET a 1 held:b 1\r\n", 20ms);
  expect_a_later_write_to_stay("a");
}

TEST_F(Abandoned, WritesThatHaveNotBegunGoBeforeLaterReads) {
  for (const std::string value : {"1", "2", "3", "4"}) abandon("SET stuck:a " + value + "\r\n", 20ms);
  RawClient reader = gateway.connect();
  reader.send("GET stuck:a\r\n");
  std::this_thread::sleep_for(100ms);
  gateway.connect()("SET release 1");
  const std::string seen = reader.reply();
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 1; }));
  EXPECT_EQ(reader("GET stuck:a"), seen);
}

TEST_F(Abandoned, ADelThatGoesKeyByKeyUndoesNoLaterWrite) {
  std::string command = "DEL";
  for (int i = 0; i < 300; ++i) command += (i == 0 ? " held:" : " b") + std::to_string(i);
  abandon(command + " a\r\n");
  expect_a_later_write_to_stay("a");
}

TEST_F(Abandoned, ExecsThatWaitForTheirKeyGoBeforeLaterReads) {
  abandon("INCR stuck:a\r\n");
  for (const std::string sum : {"10", "100"}) abandon("MULTI\r\nINCRBY stuck:a " + sum + "\r\nEXEC\r\n");
  std::deque<RawClient> readers;
  for (int i = 0; i < 20; ++i) readers.emplace_back(gateway.port()).send("GET stuck:a\r\n");
  std::this_thread::sleep_for(100ms);
  gateway.connect()("SET release 1");
  for (RawClient& reader : readers) EXPECT_EQ(reader.reply(), bulk("111"));
}

TEST_F(Abandoned, AnMsetThatIsStuckOnAnotherKeyGivesWayToARead) {
  abandon("MSET a 1 held:b 1\r\n", 20ms);
  RawClient reader = gateway.connect();
  EXPECT_EQ(reader("GET a"), kNull);
  release_the_store();
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 1; }));
  EXPECT_EQ(reader("GET a"), kNull);
}

TEST_F(Abandoned, ACopyTakesNothingThatIsLaterWrittenToItsSource) {
  gateway.connect()("SET a 1");
  abandon("COPY a stuck:b\r\n", 20ms);
  expect_a_later_write_to_stay("a");
  EXPECT_EQ(gateway.connect()("GET stuck:b"), bulk("1"));
}

TEST_F(Abandoned, AFlushRemovesNoLaterWrite) {
  // With "growing", the flush has a second page, which begins again.
  for (const char* line : {"SET release 1", "MSET a 1 stuck:a 1", "DEL release", "SET growing 1"})
    gateway.connect()(line);
  abandon("FLUSHALL\r\n", 20ms);
  RawClient later = gateway.connect();
  ASSERT_TRUE(support::eventually([&] { return later("GET a") == kNull; }));
  later.send("SET a 100\r\n");
  std::this_thread::sleep_for(100ms);
  release_the_store();
  EXPECT_EQ(later.reply(), kOk);
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 1; }));
  EXPECT_EQ(later("GET a"), bulk("100"));
}

TEST_F(Abandoned, AFlushRemovesWhatAnEarlierWriteStores) {
  abandon("SET stuck:a 1\r\n", 20ms);
  RawClient later = gateway.connect();
  later.send("FLUSHALL\r\n");
  std::this_thread::sleep_for(100ms);
  release_the_store();
  EXPECT_EQ(later.reply(), kOk);
  EXPECT_EQ(later("GET stuck:a"), kNull);
}

TEST(Flush, WaitsForAnEarlierOneNoLongerThanTheTimeout) {
  const InProcess gateway({.timeout_ms = 100, .allow_flush = true});
  std::array clients{gateway.connect(), gateway.connect()};
  auto& [first, second] = clients;
  second("SET freeze:a 1");
  first.send("FLUSHALL\r\n");
  ASSERT_TRUE(support::eventually([&] { return second("EXISTS frozen") == integer(1); }));
  EXPECT_THAT(second("FLUSHALL"), is_error("UNKNOWN an earlier flush"));
  release_the_store();
}

// The gateway has not seen the client close.
class UnseenClose : public testing::Test {
 protected:
  // Returns when the first client's thread has had the command for a client's shortest timeout.
  void time_out_on(const std::string& command) {
    first.send(command + "\r\n");
    let_the_first_thread_run();
  }

  void let_the_first_thread_run() {
    for (int i = 0; i < 4; ++i) {
      EXPECT_EQ(beside_first("PING"), "+PONG\r\n");
      std::this_thread::sleep_for(kShortestTimeout);
    }
  }

  const InProcess gateway{{.timeout_ms = 60'000}};
  // The two threads get them in turn.
  RawClient first = gateway.connect();
  RawClient later = gateway.connect();
  RawClient beside_first = gateway.connect();
  RawClient beside_later = gateway.connect();
};

TEST_F(UnseenClose, ALaterWriteWaitsForASlowMset) {
  time_out_on("MSET held:a 1 held:b 1");
  later.send("SET held:a 100\r\n");
  std::this_thread::sleep_for(100ms);
  release_the_store();
  EXPECT_EQ(first.reply(), kOk);
  EXPECT_EQ(later.reply(), kOk);
  EXPECT_EQ(later("GET held:a"), bulk("100"));
}

TEST_F(UnseenClose, AnMsetKeepsItsTurnWhileItsKeysComeBackOneByOne) {
  time_out_on("MSET held:a 1 last:b 1");
  later.send("SET held:a 100\r\n");
  let_the_first_thread_run();
  release_the_store();
  let_the_first_thread_run();
  EXPECT_EQ(beside_later("SET release-last 1"), kOk);
  EXPECT_EQ(first.reply(), kOk);
  EXPECT_EQ(later.reply(), kOk);
  EXPECT_EQ(later("GET held:a"), bulk("100"));
}

TEST_F(UnseenClose, AnMsetThatIsStuckOnAnotherKeyGivesWay) {
  time_out_on("MSET a 1 held:b 1");
  EXPECT_EQ(later("SET a 100"), kOk);
  release_the_store();
  EXPECT_THAT(first.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(later("MGET a held:b"), "*2\r\n" + bulk("100") + kNull);
}

TEST_F(UnseenClose, AnExecThatIsStuckOnAKeyThatItReadsGivesWay) {
  for (const char* line : {"MULTI", "INCR a", "GET held:b"}) first(line);
  time_out_on("EXEC");
  EXPECT_EQ(later("SET a 100"), kOk);
  release_the_store();
  EXPECT_THAT(first.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(later("GET a"), bulk("100"));
}

TEST_F(UnseenClose, ALongDelLetsGoOfTheKeysThatItHasWritten) {
  time_out_on("DEL a held:b" + repeat(" c", 300));
  EXPECT_EQ(later("SET a 100"), kOk);
  release_the_store();
  EXPECT_EQ(first.reply(), integer(0));
  EXPECT_EQ(later("GET a"), bulk("100"));
}

TEST_F(UnseenClose, AReadDoesNotWaitForASlowWrite) {
  time_out_on("SET stuck:a 1");
  EXPECT_EQ(later("GET stuck:a"), kNull);
  release_the_store();
}

TEST_F(UnseenClose, AThreadThatHasYetToReadAWriteHoldsNobodyUpAndThenRefusesIt) {
  beside_first.send("DEL freeze:a\r\n");
  ASSERT_TRUE(support::eventually([&] { return later("EXISTS frozen") == integer(1); }));
  first.send("ONCE order-1 SET b 1\r\nONCE order-1 SET a 1\r\nONCE order-1 SET c 1\r\n");
  first.close_own_side();
  ASSERT_TRUE(support::eventually([&] { return first.is_heard(); }));
  EXPECT_EQ(later("SET a 100"), kOk);
  release_the_store();
  EXPECT_EQ(first.reply(), kOk);
  for (int i = 0; i < 2; ++i) EXPECT_THAT(first.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(later("MGET a b c"), "*3\r\n" + bulk("100") + bulk("1") + kNull);
}

TEST_F(UnseenClose, AWaitingWriteKeepsItsPlaceWhenTheNextCommandIsReadLate) {
  time_out_on("MSET last:a 1 last:b 1");
  first.close_own_side();
  later.send("SET last:a 100\r\n");
  EXPECT_EQ(beside_later("SET d 1"), kOk);
  beside_later.send("DEL freeze:a\r\n");
  EXPECT_TRUE(support::eventually([&] { return beside_first("EXISTS frozen") == integer(1); }));
  later.send("PING\r\n");
  for (int i = 0; i < 2; ++i) let_the_first_thread_run();
  release_the_store();
  EXPECT_EQ(beside_later.reply(), integer(0));
  let_the_first_thread_run();
  EXPECT_EQ(beside_later("SET release-last 1"), kOk);
  EXPECT_EQ(first.reply(), kOk);
  EXPECT_EQ(later.reply(), kOk);
  EXPECT_EQ(beside_later("GET last:a"), bulk("100"));
}

// The first client ends its sending while the store holds its first key, and reads on.
class HalfClosed : public UnseenClose {
 protected:
  void send_and_close(const std::string& commands) {
    EXPECT_EQ(first("CLIENT NO-RESEND ON"), kOk);
    store::stall_writes_of("first");
    first.send(commands);
    ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
    store::stall_writes_of(std::nullopt);
    first.close_own_side();
    ASSERT_TRUE(support::eventually([&] { return first.is_heard(); }));
  }
};

TEST_F(HalfClosed, APipelineEndsAtTheFirstKeyThatAnotherHasWrittenSince) {
  send_and_close("SET first 1\r\nSET a 1\r\nSET b 1\r\nSET c 1\r\n");
  EXPECT_EQ(later("SET b 100"), kOk);
  store::release_writes();
  for (int i = 0; i < 2; ++i) EXPECT_EQ(first.reply(), kOk);
  for (int i = 0; i < 2; ++i) EXPECT_THAT(first.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(later("MGET a b c"), "*3\r\n" + bulk("1") + bulk("100") + kNull);
}

TEST_F(HalfClosed, ALongDelSparesOnlyThatKey) {
  EXPECT_EQ(later("MSET a 1 b 1"), kOk);
  send_and_close("DEL first" + repeat(" c", 300) + " a b\r\n");
  EXPECT_EQ(later("SET a 100"), kOk);
  store::release_writes();
  EXPECT_THAT(first.reply(), is_error("UNKNOWN"));
  EXPECT_EQ(later("MGET a b"), "*2\r\n" + bulk("100") + kNull);
}

TEST(HalfClosedJobs, ThatFollowEachOtherOnOneKeyAreAllServed) {
  const InProcess gateway;
  for (int i = 1; i <= 50; ++i) {
    RawClient job = gateway.connect();
    job.send_and_close_own_side("ONCE " + std::to_string(i) + " INCR a\r\n");
    ASSERT_EQ(job.reply(), integer(i));
  }
}

}  // namespace
}  // namespace tessera::gateway
