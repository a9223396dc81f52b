// Writes of a contended key, which one thread carries out for all.
#include <future>

#include "gateway/in_process.h"
#include "gateway/unruly_store.h"

namespace tessera::gateway {
namespace {

// Each test runs with the two connections either way round, so one of them hands its writes over.
class Owners : public testing::TestWithParam<size_t> {
 protected:
  Owners() {
    for (RawClient& client : clients) EXPECT_EQ(client("CLIENT NO-RESEND ON"), kOk);
  }

  const InProcess gateway{{.timeout_ms = 60'000, .least_rivalry = 1h}};
  // The two threads get them in turn.
  std::array<RawClient, 2> clients{gateway.connect(), gateway.connect()};
  RawClient& redis = clients.at(GetParam());
  RawClient& rival = clients.at(1 - GetParam());
};

TEST_P(Owners, OnlyAContendedKeyIsHandedOver) {
  for (int i = 1; i <= 4; ++i) EXPECT_EQ(redis("INCR a"), integer(i));
  EXPECT_EQ(rival("INCR b"), integer(1));
  EXPECT_EQ(gateway.metric("handed_over_total"), 0);
  EXPECT_EQ(rival("INCR a"), integer(5));
  EXPECT_EQ(redis("INCR a"), integer(6));
  EXPECT_EQ(gateway.metric("handed_over_total"), 1);
}

TEST_P(Owners, APipelineKeepsItsOrderWhateverItsCommandsAre) {
  rival("SET slow:a 0");
  redis.send(
      "INCR slow:a\r\nSET slow:a 10\r\nONCE x INCR slow:a\r\nEVAL \"return redis.call('incr', KEYS[1])\" 1 "
      "slow:a\r\n"
      "LPUSH slow:a x\r\nONCE x INCR slow:a\r\nGET slow:a\r\n");
  for (const std::string& reply : {integer(1), std::string(kOk), integer(11), integer(12)})
    EXPECT_EQ(redis.reply(), reply);
  EXPECT_THAT(redis.reply(), is_error("WRONGTYPE"));
  EXPECT_EQ(redis.reply(), "+REPEATED\r\n");
  EXPECT_EQ(redis.reply(), bulk("12"));
}

TEST_P(Owners, RepliesAndErrorsAreThoseOfItsOwnConnection) {
  redis("HELLO 3");
  rival("SET a x");
  EXPECT_EQ(redis("SET a y NX"), "_\r\n");
  rival("INCR full:a");
  EXPECT_THAT(redis("INCR full:a"), is_error("OOM"));
  rival("SET b x");
  EXPECT_EQ(redis("ONCE id SETNX b y"), integer(0));
  rival("DEL b");
  EXPECT_THAT(redis("ONCE id SETNX b y"), is_error("DECLINED"));
}

TEST_P(Owners, AnUnknownWriteIsSettledByTheThreadThatMadeIt) {
  rival("SET a 1");
  store::doubt_writes(true);
  EXPECT_THAT(redis("INCR a"), is_error("UNKNOWN"));
  store::doubt_writes(false);
  EXPECT_EQ(rival("GET a"), bulk("2"));
}

TEST_P(Owners, AnAbandonedWriteUndoesNoLaterOne) {
  rival("SET a 1");
  store::stall_writes_of("a");
  redis.send("APPEND a x\r\n");
  ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
  store::stall_writes_of(std::nullopt);
  redis.close_own_side();
  rival.send("SET a later\r\n");
  std::this_thread::sleep_for(50ms);
  store::release_writes();
  EXPECT_EQ(rival.reply(), kOk);
  EXPECT_EQ(redis.reply(), integer(2));
  EXPECT_EQ(rival("GET a"), bulk("later"));
}

TEST_P(Owners, ALossIsNoticed) {
  rival("SET item:a 1");
  EXPECT_EQ(redis("INCR item:a"), integer(2));
  EXPECT_EQ(redis("WAITAOF 1 0 0"), "*2\r\n:1\r\n:0\r\n");
  rival("SET item:a 1");
  EXPECT_EQ(redis("INCR item:a"), integer(2));
  store::accept_loss();
  EXPECT_THAT(redis("WAITAOF 1 0 0"), is_error("UNKNOWN"));
  rival("SET item:a 1");
  EXPECT_THAT(redis("INCR item:a"), is_error("ERR not applied: a loss"));
}

// The store's client takes 100 requests at a time.
TEST_P(Owners, MoreThanTheOwnersClientTakesAreAllAppliedInOrder) {
  const auto count = [](RawClient& client) {
    int64_t last = 0;
    for (int round = 0; round < 5; ++round) {
      client.send(repeat("INCR a\r\n", 200));
      for (int i = 0; i < 200; ++i) {
        const int64_t sum = std::stoll(client.reply().substr(1));
        EXPECT_LT(std::exchange(last, sum), sum);
      }
    }
  };
  auto other = std::async(std::launch::async, count, std::ref(rival));
  count(redis);
  other.get();
  EXPECT_EQ(redis("GET a"), bulk("2000"));
}

INSTANTIATE_TEST_SUITE_P(Either, Owners, testing::Values(0, 1));

}  // namespace
}  // namespace tessera::gateway
