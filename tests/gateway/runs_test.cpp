// Pipelined commands that share a transaction.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

class Runs : public testing::Test {
 protected:
  InProcess gateway{{.timeout_ms = 60'000}};
  RawClient redis = gateway.connect();
  RawClient other = gateway.connect();
};

TEST_F(Runs, PipelinedWritesBeginTogetherAndNoneOvertakes) {
  redis.send("SET held:a v\r\n" + numbered("SET k", " v\r\n", 20) +
             "SETNX k0 w\r\nHSET k1 f v\r\nDEL k2 k3\r\n");
  wait_for_commands(gateway, 24);
  EXPECT_EQ(other("DBSIZE"), integer(0));
  other("SET release 1");
  for (int i = 0; i < 21; ++i) ASSERT_EQ(redis.reply(), kOk);
  EXPECT_EQ(redis.reply(), integer(0));
  EXPECT_THAT(redis.reply(), is_error("WRONGTYPE"));
  EXPECT_EQ(redis.reply(), integer(2));
  EXPECT_EQ(other("DBSIZE"), integer(20));
}

TEST_F(Runs, OneThatTheStoreRefusesIsTakenApart) {
  redis.send("SET a 1\r\nMSET kept:a 1 a 2\r\nSET full:a 1\r\nGETDEL a\r\n" +
             numbered("SET k", " v\r\n", 200));
  for (const std::string start : {"+OK", "+OK", "-OOM", "$1\r\n2"})
    EXPECT_THAT(redis.reply(), testing::StartsWith(start));
  for (int i = 0; i < 200; ++i) ASSERT_EQ(redis.reply(), kOk);
  EXPECT_EQ(other("DBSIZE"), integer(201));
}

TEST_F(Runs, OneInDoubtIsNotMadeAgain) {
  redis.send(numbered("SETNX doubt:", " v\r\n", 21) + "GET doubt:0\r\n");
  for (int i = 0; i < 21; ++i) ASSERT_THAT(redis.reply(), is_error("UNKNOWN"));
  EXPECT_EQ(redis.reply(), bulk("v"));
}

TEST_F(Runs, ACommandWithARequestIdStandsAlone) {
  for (const std::string reply : {"+OK\r\n", "+REPEATED\r\n"}) {
    redis.send(repeat("SET k 1\r\n", 20) + "ONCE a SET k 2\r\n" + repeat("SET k 3\r\n", 20));
    for (int i = 0; i < 41; ++i) ASSERT_EQ(redis.reply(), i == 20 ? reply : kOk);
    EXPECT_EQ(redis("GETDEL k"), bulk("3"));
  }
}

TEST_F(Runs, OneThatWasTakenApartEndsWithItsConnection) {
  {
    RawClient leaving = gateway.connect();
    leaving.send("SET kept:a 1\r\n" + numbered("SET slow:", " v\r\n", 120));
    ASSERT_EQ(leaving.reply(), kOk);
  }
  ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == 2; }));
  EXPECT_EQ(other("GET slow:119"), kNull);
}

TEST(RunsOnOneKey, ManyChangesOfALargeHashNeedItsMemoryOnce) {
  const InProcess gateway({.buffer_bytes = 128 * kMiB, .timeout_ms = 60'000});
  RawClient redis = gateway.connect();
  redis.call({"HSET", "bag", "map", std::string(3 * kMiB, 'v')});
  for (int i = 0; i < 10; ++i) redis("GET small");
  redis.send(repeat("HINCRBY bag gold 1\r\n", 200) + "HINCRBY other gold 1\r\n" +
             repeat("HGET bag gold\r\n", 20));
  for (int i = 1; i <= 200; ++i) ASSERT_EQ(redis.reply(), integer(i));
  EXPECT_EQ(redis.reply(), integer(1));
  for (int i = 0; i < 20; ++i) ASSERT_EQ(redis.reply(), bulk("200"));
}

TEST(RunPolicy, PausesAfterARunThatWasSlowerThanItsCommandsAlone) {
  RunPolicy policy;
  const Time now = Time() + 1h;
  for (int i = 0; i < 100; ++i) policy.note_lone_write(4ms);
  policy.note_run(10, 30ms, now);
  EXPECT_TRUE(policy.allows(now));
  policy.note_run(10, 50ms, now);
  EXPECT_FALSE(policy.allows(now + 900ms));
  EXPECT_TRUE(policy.allows(now + 1s));
}

}  // namespace
}  // namespace tessera::gateway
