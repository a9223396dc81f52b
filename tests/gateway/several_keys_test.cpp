// Commands on several keys.
#include "gateway/in_process.h"
#include "gateway/on_cluster.h"

namespace tessera::gateway {
namespace {

std::string numbered(const std::string& before, const std::string& after, int count) {
  std::string all;
  for (int i = 0; i < count; ++i) all.append(before).append(std::to_string(i)).append(after);
  return all;
}

class OnSeveralKeys : public testing::Test {
 protected:
  InProcess gateway{{.timeout_ms = 200}};
  RawClient redis = gateway.connect();
};

class AtOneInstant : public testing::Test {
 protected:
  std::string last_reply(const std::vector<std::string>& lines) {
    std::string reply;
    for (const std::string& line : lines) reply = redis(line);
    return reply;
  }

  InProcess gateway{{.timeout_ms = 60'000}};
  RawClient redis = gateway.connect();
};

TEST_F(OnSeveralKeys, NobodySeesHalfOfAWrite) {
  redis.send("MSET a 1 slow:b 1\r\n");
  RawClient reader = gateway.connect();
  while (reader("GET a") == kNull) {
  }
  EXPECT_EQ(reader("DBSIZE"), integer(2));
  EXPECT_EQ(redis.reply(), kOk);
}

TEST_F(OnSeveralKeys, AFailureChangesNone) {
  redis("SET a 1");
  EXPECT_THAT(redis("MSET a 2 full:b 2"), is_error("OOM"));
  EXPECT_THAT(redis("DEL a down:b"), is_error("UNAVAILABLE"));
  EXPECT_EQ(gateway.connect()("GET a"), bulk("1"));
}

TEST_F(OnSeveralKeys, WhatNoTransactionCanHoldGoesKeyByKeyInItsPlace) {
  redis.send("SET a 1\r\nSET apart:b 2\r\nMGET a apart:b\r\nDEL a apart:b c\r\nGET a\r\n");
  for (const std::string& reply :
       {std::string(kOk), std::string(kOk), encode({"1", "2"}), integer(2), std::string(kNull)})
    EXPECT_EQ(redis.reply(), reply);
}

TEST_F(AtOneInstant, AnMsetGoesKeyByKeyOnlyIfTheGatewayIsUnordered) {
  const InProcess unordered({.timeout_ms = 60'000, .unordered = true});
  const std::string large(3 * kMiB, 'x');
  for (const std::string& mset :
       {"MSET a 1" + numbered(" k", " v", 128) + "\r\n", std::string("MSET a 1 apart:b 2\r\n"),
        std::string("MSET a 1 b 1 c 1 d 1\r\n"),
        encode({"MSET", "a", "1", "x", large, "y", large, "z", large})}) {
    for (const std::string key : {"b", "c", "d"}) redis.call({"SET", key, large});
    redis.send(mset);
    EXPECT_THAT(redis.reply(), testing::AllOf(is_error("ERR"), testing::HasSubstr("pipeline of SETs")));
    EXPECT_EQ(redis("GET a"), kNull);
    RawClient loader = unordered.connect();
    loader.send(mset);
    EXPECT_EQ(loader.reply(), kOk);
    EXPECT_EQ(redis("GETDEL a"), bulk("1"));
  }
  for (const std::string key : {"b", "c", "d"}) redis.call({"SET", key, large});
  EXPECT_THAT(unordered.connect()("MSET b 1 c 1 d 1 full:d 1"),
              is_error("UNKNOWN the command may have changed some"));
}

TEST_F(AtOneInstant, AnMgetThatHasFailedFetchesNoMore) {
  redis.call({"SET", "a", std::string(4 * kMiB, 'x')});
  redis.send("MGET" + repeat(" a", 1000) + " held:b a\r\nMGET" + repeat(" c", 300) + "\r\n");
  EXPECT_THAT(redis.reply(), is_error("ERR the reply would exceed"));
  EXPECT_EQ(redis.reply(), "*300\r\n" + repeat(kNull, 300));
}

TEST_F(AtOneInstant, ATransactionsCommandsSeeEachOthersWrites) {
  EXPECT_EQ(
      last_reply({"MULTI", "MSET a 1 b 2 a 3", "RENAME b c",
                  "EVAL \"return redis.call('del', 'a', 'b')\" 2 a b", "EXISTS a c c", "MGET a c", "EXEC"}),
      "*5\r\n+OK\r\n+OK\r\n:1\r\n:2\r\n*2\r\n$-1\r\n" + bulk("2"));
  EXPECT_EQ(redis("KEYS *"), encode({"c"}));
}

TEST_F(AtOneInstant, PlainSetsAndDeletesInATransactionAnswerAsInRedis) {
  redis("MSET a 0 b 0");
  EXPECT_EQ(last_reply({"MULTI", "SET c 1 EX 100", "DEL a x", "SET c 2", "DEL a b", "EXEC"}),
            "*4\r\n+OK\r\n:1\r\n+OK\r\n:1\r\n");
  EXPECT_EQ(redis("TTL c"), integer(-1));
  EXPECT_EQ(last_reply({"MULTI", "DEL c d", "SET c 3", "SET d 4", "DEL d", "EXEC"}),
            "*4\r\n:1\r\n+OK\r\n+OK\r\n:1\r\n");
  EXPECT_THAT(last_reply({"MULTI", "SET a 5", "SET b 5 EX 0", "EXEC"}),
              testing::StartsWith("*2\r\n+OK\r\n-ERR invalid"));
  EXPECT_EQ(redis("MGET a b c d"), "*4\r\n" + bulk("5") + kNull + bulk("3") + kNull);
}

TEST_F(AtOneInstant, ATransactionOrAScriptThatFailsChangesNone) {
  for (const std::string line :
       {"MSETNX a 1 full:b 2", "EVAL \"redis.call('mset', KEYS[1], 1, KEYS[2], 2)\" 2 a full:b"})
    EXPECT_THAT(redis(line), is_error("OOM")) << line;
  EXPECT_THAT(redis("EVAL \"redis.call('mset', KEYS[1], 1, KEYS[2], 2) error('no')\" 2 a b"),
              is_error("ERR"));
  EXPECT_EQ(last_reply({"SET c 1", "MSETNX a 1 c 2"}), integer(0));
  EXPECT_THAT(last_reply({"MULTI", "SET a 1", "GET cut:b", "EXEC"}), is_error("UNAVAILABLE"));
  EXPECT_EQ(gateway.connect()("EXISTS a b"), integer(0));
}

TEST_F(AtOneInstant, AnyWatchedKeyGuardsTheTransaction) {
  for (const std::string key : {"a", "b", "c"}) {
    EXPECT_EQ(last_reply({"WATCH a b", "WATCH c", "INCR " + key, "WATCH a b c", "MULTI", "INCR d", "EXEC"}),
              "*-1\r\n");
  }
  EXPECT_EQ(last_reply({"WATCH a b none", "MULTI", "INCR d", "EXEC"}), "*1\r\n:1\r\n");
  EXPECT_THAT(redis("WATCH a full:b"), is_error("OOM"));
  EXPECT_THAT(last_reply({"MULTI", "INCR a", "EXEC"}), is_error("EXECABORT"));
}

TEST_F(AtOneInstant, AnExecThatFailsKeepsItsWatchOfAKeyThatItDoesNotUse) {
  // The store fails the first, and the second is refused behind a failure.
  for (const std::string before : {"PING", "GET cut:a"}) {
    ASSERT_EQ(redis("WATCH stock"), kOk);
    redis.send(before + "\r\nMULTI\r\nINCR doubt:sold\r\nEXEC\r\n");
    for (int i = 0; i < 3; ++i) redis.reply();
    ASSERT_THAT(redis.reply(), is_error("UN"));
    gateway.connect()("DECR stock");
    EXPECT_EQ(last_reply({"MULTI", "INCR doubt:sold", "EXEC"}), "*-1\r\n") << before;
  }
}

TEST_F(AtOneInstant, AnExecThatCanNeverRunLeavesNoWatchBehind) {
  EXPECT_THAT(last_reply({"WATCH apart:a", "MULTI", "INCR sold", "EXEC"}), is_error("ERR"));
  EXPECT_EQ(last_reply({"MULTI", "INCR sold", "EXEC"}), "*1\r\n:1\r\n");
}

TEST(SeveralKeys, AScriptIsRefusedUnlessThereIsMemoryForTheLibrarysCopiesOfItsValues) {
  const InProcess gateway({.buffer_bytes = 16 * kMiB, .timeout_ms = 60'000});
  const std::string script = "EVAL \"for _, k in ipairs(KEYS) do redis.call('setrange', k, 1e6, 1) end\" ";
  EXPECT_THAT(gateway.connect()(script + "4 a b c d"), is_error("UNAVAILABLE"));
  EXPECT_EQ(gateway.connect()(script + "1 a"), kNull);
}

TEST_F(AtOneInstant, ARepeatIsKnownWhateverItWatchesOrReads) {
  EXPECT_EQ(last_reply({"WATCH a z", "MULTI", "DECR m", "INCR z", "ONCE trade EXEC"}), "*2\r\n:-1\r\n:1\r\n");
  EXPECT_EQ(last_reply({"MULTI", "GET b", "DECR m", "INCR z", "ONCE trade EXEC"}), "+REPEATED\r\n");
  EXPECT_EQ(redis("MGET m z"), encode({"-1", "1"}));
}

TEST_F(AtOneInstant, WhatMustBeAtomicNeverGoesKeyByKey) {
  for (const std::string& pairs : {numbered(" k", " v", 129), std::string(" k0 v apart:k v")}) {
    EXPECT_THAT(redis("ONCE x MSET" + pairs), is_error("ERR"));
    EXPECT_THAT(redis("MSETNX" + pairs), is_error("ERR"));
    EXPECT_THAT(last_reply({"MULTI", "MSET" + pairs, "EXEC"}), is_error("E"));
  }
  EXPECT_THAT(redis("EVAL 'return 1' 129" + numbered(" k", "", 129)), is_error("ERR at most 128 keys"));
  ASSERT_EQ(last_reply({"WATCH" + numbered(" k", "", 128), "MULTI", "SET k0 v"}), "+QUEUED\r\n");
  EXPECT_THAT(redis("SET one-more v"), is_error("ERR at most 128 keys"));
  EXPECT_THAT(redis("EXEC"), is_error("EXECABORT"));
  EXPECT_EQ(redis("DBSIZE"), integer(0));
}

TEST_F(AtOneInstant, NoAtomicWriteHasMoreThanEightMebibytes) {
  const std::string large(3 * kMiB, 'x');
  const auto is_too_large = is_error("ERR not applied: a write of several keys takes at most 8 MiB");
  EXPECT_THAT(redis.call({"ONCE", "x", "MSETNX", "a", large, "b", large, "c", large}), is_too_large);
  EXPECT_THAT(redis("EVAL \"for _, k in ipairs(KEYS) do redis.call('setrange', k, 3e6, 1) end\" 3 a b c"),
              is_too_large);
  EXPECT_EQ(redis("DBSIZE"), integer(0));
  for (const std::string key : {"a", "b", "c"}) redis.call({"SET", key, large});
  EXPECT_THAT(last_reply({"MULTI", "SET a 1", "SET b 1", "SET c 1", "EXEC"}), is_too_large);
  EXPECT_EQ(redis("STRLEN a"), integer(large.size()));
}

TEST_F(AtOneInstant, ARenameOrACopyCarriesTheExpiry) {
  EXPECT_EQ(last_reply({"SET a 1 EXAT 99999999999", "SET b 2", "COPY a b"}), integer(0));
  EXPECT_EQ(redis("RENAMENX a b"), integer(0));
  EXPECT_EQ(last_reply({"COPY a b REPLACE", "RENAME b c", "RENAME c c", "EXPIRETIME c"}),
            integer(99999999999));
  EXPECT_THAT(redis("RENAME b c"), is_error("ERR no such key"));
  EXPECT_EQ(last_reply({"SET d 4", "RENAME d a", "TTL a"}), integer(-1));
  EXPECT_EQ(redis("MGET a b c"), "*3\r\n" + bulk("4") + kNull + bulk("1"));
}

TEST_F(AtOneInstant, WaitaofGoesByAKeyThatHasChanged) {
  const std::string script = "EVAL \"return redis.call('incr', KEYS[2])\" 2 ";
  EXPECT_THAT(last_reply({script + "item:a b", "WAITAOF 1 0 0"}), is_error("ERR WAITAOF cannot"));
  EXPECT_EQ(last_reply({script + "b item:a", "WAITAOF 1 0 0"}), "*2\r\n:1\r\n:0\r\n");
}

TEST_F(AtOneInstant, WaitaofFailsForAnyWriteSinceTheLastThatIsNotArchived) {
  for (const std::string& write :
       {std::string("SET receipt 1"), std::string("INCR ''"), std::string("COPY item:a receipt REPLACE"),
        "MSET" + numbered(" k", " v", 128), "DEL" + numbered(" item:", "", 300) + " receipt"}) {
    EXPECT_THAT(last_reply({write, "SET item:a 1", "WAITAOF 1 0 0"}), is_error("ERR WAITAOF cannot"))
        << write;
    EXPECT_EQ(last_reply({"SET item:a 1 NX", "WAITAOF 1 0 0"}), "*2\r\n:1\r\n:0\r\n") << write;
  }
  EXPECT_EQ(last_reply({"SET k0 w NX", "SET item:a 1", "WAITAOF 1 0 0"}), "*2\r\n:1\r\n:0\r\n");
}

TEST_F(GatewayOnCluster, CommandsOnSeveralKeysAnswerAsInRedis) {
  RawClient redis = connect();
  redis("SET b 0 EX 100");
  EXPECT_EQ(redis("MSET a 1 b 2 a 3 empty ''"), kOk);
  EXPECT_EQ(redis("TTL b"), integer(-1));
  EXPECT_EQ(redis("MGET a none empty a"), "*4\r\n" + bulk("3") + kNull + bulk("") + bulk("3"));
  EXPECT_EQ(redis("EXISTS a a none b"), integer(3));
  EXPECT_EQ(redis("DEL a a none b"), integer(2));
  EXPECT_EQ(redis("DEL a b"), integer(0));
  EXPECT_EQ(redis("UNLINK empty empty"), integer(1));
  // A transaction has no room for a key's old and new values together.
  const std::string large(3 * kMiB, 'x');
  EXPECT_EQ(redis.call({"MSET", "a", "1", "b", large}), kOk);
  EXPECT_THAT(redis.call({"MSET", "a", "2", "b", std::string(3 * kMiB, 'y')}), is_error("ERR"));
  EXPECT_TRUE(redis("MGET a b") == encode({"1", large}));
}

TEST_F(GatewayOnCluster, AnMgetNeverSeesHalfOfAnMset) {
  const auto write = [&](const std::string& name) {
    RawClient redis = connect();
    for (int i = 0; i < 200; ++i) {
      const std::string value = name + std::to_string(i);
      redis.call({"MSET", "a", value, "b", value, "c", value, "d", value});
      const std::string seen = redis("MGET a b c d");
      if (seen.starts_with("-UNAVAILABLE")) continue;
      ASSERT_EQ(seen, "*4\r\n" + repeat(seen.substr(4, (seen.size() - 4) / 4), 4));
    }
  };
  std::vector<std::jthread> writers;
  for (const char* name : {"ann", "bo", "cy"}) writers.emplace_back(write, name);
}

}  // namespace
}  // namespace tessera::gateway
