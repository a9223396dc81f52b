// Commands, scripts and transactions on several keys.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

class SeveralKeys : public testing::Test {
 protected:
  std::string last_reply(const std::vector<std::string>& lines) {
    std::string reply;
    for (const std::string& line : lines) reply = redis(line);
    return reply;
  }

  InProcess gateway{{.timeout_ms = 200}};
  RawClient redis = gateway.connect();
};

TEST_F(SeveralKeys, ATransactionsCommandsSeeEachOthersWrites) {
  EXPECT_EQ(
      last_reply({"MULTI", "MSET a 1 b 2 a 3", "RENAME b c",
                  "EVAL \"return redis.call('del', 'a', 'b')\" 2 a b", "EXISTS a c c", "MGET a c", "EXEC"}),
      "*5\r\n+OK\r\n+OK\r\n:1\r\n:2\r\n*2\r\n$-1\r\n" + bulk("2"));
  EXPECT_EQ(redis("KEYS *"), encode({"c"}));
}

TEST_F(SeveralKeys, AFailureChangesNone) {
  for (const std::string line :
       {"MSET a 1 full:b 2", "MSETNX a 1 full:b 2",
        "EVAL \"redis.call('incr', KEYS[1]); redis.call('incr', KEYS[2])\" 2 a full:b"})
    EXPECT_THAT(redis(line), is_error("OOM")) << line;
  EXPECT_THAT(last_reply({"MULTI", "SET a 1", "GET down:b", "EXEC"}), is_error("UNAVAILABLE"));
  EXPECT_EQ(last_reply({"SET b 1", "MSETNX a 1 b 2"}), integer(0));
  EXPECT_EQ(redis("EXISTS a"), integer(0));
}

TEST_F(SeveralKeys, AnyWatchedKeyGuardsTheTransaction) {
  for (const std::string key : {"a", "b", "c"}) {
    EXPECT_EQ(last_reply({"WATCH a b", "WATCH c", "INCR " + key, "WATCH a b c", "MULTI", "INCR d", "EXEC"}),
              "*-1\r\n");
  }
  EXPECT_EQ(last_reply({"WATCH a b none", "MULTI", "INCR d", "EXEC"}), "*1\r\n:1\r\n");
}

TEST_F(SeveralKeys, AnExecThatFailsKeepsItsWatchOfAKeyThatItDoesNotUse) {
  // The store fails the first, and the second is refused behind a timeout.
  for (const std::string before : {"PING", "GET down:a"}) {
    ASSERT_EQ(redis("WATCH stock"), kOk);
    redis.send(before + "\r\nMULTI\r\nINCR doubt:sold\r\nEXEC\r\n");
    for (int i = 0; i < 3; ++i) redis.reply();
    ASSERT_THAT(redis.reply(), is_error("UN"));
    gateway.connect()("DECR stock");
    EXPECT_EQ(last_reply({"MULTI", "INCR doubt:sold", "EXEC"}), "*-1\r\n") << before;
  }
}

TEST_F(SeveralKeys, ARepeatIsKnownWhateverItWatches) {
  EXPECT_EQ(last_reply({"WATCH a z", "MULTI", "DECR m", "INCR z", "ONCE trade EXEC"}), "*2\r\n:-1\r\n:1\r\n");
  EXPECT_EQ(last_reply({"MULTI", "DECR m", "INCR z", "ONCE trade EXEC"}), "+REPEATED\r\n");
  EXPECT_EQ(redis("MGET m z"), encode({"-1", "1"}));
}

TEST_F(SeveralKeys, WhatNoTransactionCanHoldGoesKeyByKeyUnlessItMustBeAtomic) {
  for (const auto& [pairs, count] : {std::pair{numbered(" k", " v", 129), 129}, {" k0 v kept:k v", 2}}) {
    EXPECT_THAT(redis("ONCE x MSET" + pairs), is_error("ERR"));
    EXPECT_THAT(redis("MSETNX" + pairs), is_error("ERR"));
    EXPECT_THAT(last_reply({"MULTI", "MSET" + pairs, "EXEC"}), is_error("E"));
    EXPECT_EQ(redis("DBSIZE"), integer(0));
    redis.send(std::string("MSET").append(pairs).append("\r\nGET k0\r\nDEL").append(pairs).append("\r\n"));
    for (const std::string& reply : {std::string(kOk), bulk("v"), integer(count)})
      EXPECT_EQ(redis.reply(), reply);
  }
  EXPECT_THAT(redis("MSET" + numbered(" k", " v", 127) + " full:k v"), is_error("OOM"));
  EXPECT_THAT(redis("MSET" + numbered(" k", " v", 128) + " full:k v"), is_error("UNKNOWN"));
}

TEST_F(SeveralKeys, ARenameOrACopyCarriesTheExpiry) {
  EXPECT_EQ(last_reply({"SET a 1 EXAT 99999999999", "SET b 2", "COPY a b"}), integer(0));
  EXPECT_EQ(redis("RENAMENX a b"), integer(0));
  EXPECT_EQ(last_reply({"COPY a b REPLACE", "RENAME b c", "EXPIRETIME c"}), integer(99999999999));
  EXPECT_THAT(redis("RENAME b c"), is_error("ERR no such key"));
  EXPECT_EQ(redis("MGET a c"), encode({"1", "1"}));
}

}  // namespace
}  // namespace tessera::gateway
