// What each command means.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

using testing::AllOf;
using testing::AnyOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kQueued = "+QUEUED\r\n";

class Commands : public testing::Test {
 protected:
  InProcess gateway{{.allow_flush = true}};
  RawClient redis = gateway.connect();
};

TEST(DefaultGateway, RefusesAFlushByEveryRoute) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  redis("SET inventory sword");
  for (const std::string flush : {"FLUSHALL", "FLUSHDB"}) {
    for (const std::string mode : {"", " SYNC", " ASYNC"})
      EXPECT_THAT(redis(flush + mode), AllOf(is_error("ERR"), HasSubstr("--allow-flush")));
    EXPECT_THAT(redis("ONCE id " + flush), is_error("ERR"));
    EXPECT_THAT(redis.call({"EVAL", "redis.pcall(ARGV[1]) return 1", "1", "inventory", flush}),
                is_error("ERR"));
    for (const std::string exec : {"EXEC", "ONCE id EXEC"}) {
      redis("MULTI");
      EXPECT_THAT(redis(flush), is_error("ERR"));
      EXPECT_THAT(redis(exec), is_error("EXECABORT"));
    }
  }
  EXPECT_EQ(redis("GET inventory"), bulk("sword"));
}

TEST_F(Commands, SetHonoursItsGuards) {
  EXPECT_EQ(redis("SET k a XX"), kNull);
  EXPECT_EQ(redis("SET k a IFEQ ''"), kNull);
  EXPECT_EQ(redis("SET k a NX"), kOk);
  EXPECT_EQ(redis("SET k b NX GET"), bulk("a"));
  EXPECT_EQ(redis("SET k b IFEQ z"), kNull);
  EXPECT_EQ(redis("SET k b IFEQ a GET"), bulk("a"));
  EXPECT_EQ(redis("SET k c IFNE b"), kNull);
  EXPECT_EQ(redis("SETNX k c"), integer(0));
  EXPECT_EQ(redis("GETSET k c"), bulk("b"));
  for (const std::string options :
       {"NX XX", "EX 1 PX 1", "EX 1 KEEPTTL", "EX", "NX IFEQ a", "IFEQ a IFEQ c", "IFDEQ a"}) {
    EXPECT_EQ(redis("SET k d " + options), "-ERR syntax error\r\n") << options;
  }
  EXPECT_EQ(redis("GETDEL k"), bulk("c"));
  EXPECT_EQ(redis("TYPE k"), "+none\r\n");
}

TEST_F(Commands, ConditionalDeletesCompareTheValue) {
  redis("SET lock me");
  EXPECT_EQ(redis("DELIFEQ lock you"), integer(0));
  EXPECT_EQ(redis("DELEX lock IFNE me"), integer(0));
  EXPECT_THAT(redis("DELEX lock IFDEQ 00"), is_error("ERR"));
  EXPECT_EQ(redis("DELEX lock IFEQ me"), integer(1));
  EXPECT_EQ(redis("DELEX lock IFNE me"), integer(0));
}

TEST_F(Commands, EditsKeepTheExpiryAndSetDropsIt) {
  EXPECT_EQ(redis("SET k 1 PXAT 99999999999999"), kOk);
  for (const std::string edit : {"APPEND k 0", "INCR k", "SETRANGE k 0 2", "INCRBYFLOAT k 0.5"}) redis(edit);
  EXPECT_EQ(redis("SET k x KEEPTTL GET"), bulk("21.5"));
  EXPECT_EQ(redis("PEXPIRETIME k"), integer(99999999999999));
  EXPECT_EQ(redis("SET k y XX"), kOk);
  EXPECT_EQ(redis("TTL k"), integer(-1));
}

TEST_F(Commands, ExpireHonoursItsConditions) {
  EXPECT_EQ(redis("EXPIRE k 100"), integer(0));
  redis("SET k v");
  EXPECT_EQ(redis("EXPIRE k 100 GT"), integer(0));
  EXPECT_EQ(redis("EXPIREAT k 99999999999 LT"), integer(1));
  EXPECT_EQ(redis("EXPIRE k 100 NX"), integer(0));
  EXPECT_EQ(redis("EXPIRETIME k"), integer(99999999999));
  EXPECT_THAT(redis("EXPIRE k 9223372036854776"), is_error("ERR invalid expire time in 'expire'"));
  EXPECT_EQ(redis("GETEX k PERSIST"), bulk("v"));
  EXPECT_EQ(redis("PERSIST k"), integer(0));
  EXPECT_EQ(redis("PEXPIREAT k 0"), integer(1));
  EXPECT_EQ(redis("PTTL k"), integer(-2));
}

TEST_F(Commands, ExpiryGoesByTheClustersClock) {
  const int64_t in_an_hour = tessera_time_ms(nullptr) / 1000 + 3600;
  const auto number = [&](const std::string& line) { return std::stoll(redis(line).substr(1)); };
  for (const std::string& line :
       std::vector<std::string>{"SET k v EX 3600", "SET k v GET EX 3600", "EXPIRE k 3600",
                                "EXPIREAT k " + std::to_string(in_an_hour)}) {
    redis(line);
    EXPECT_LT(std::abs(number("EXPIRETIME k") - in_an_hour), 100) << line;
    EXPECT_LT(std::abs(number("TTL k") - 3600), 100) << line;
  }
}

TEST_F(Commands, ATransactionHidesNoKeyByTheLaterOfTwoTiedClocks) {
  redis("SET tied:n 100");
  redis("MULTI");
  redis("EXPIREAT tied:n " + std::to_string((tessera_time_ms(nullptr) / 1000) - 300));
  redis("INCRBY tied:n 5");
  EXPECT_EQ(redis("EXEC"), "*2\r\n:1\r\n:105\r\n");
}

TEST_F(Commands, ALifeCountsFromTheStoresTimeAndNotFromAnOldReading) {
  redis("SET suspended 1");
  for (const char* line : {"SET k v EX 300", "SETEX k 300 v", "PSETEX k 300000 v", "SET k v XX EX 300",
                           "EXPIRE k 300", "GETEX k EX 300"}) {
    redis("SET k old");
    redis(line);
    const int64_t at = std::stoll(redis("EXPIRETIME k").substr(1));
    EXPECT_LT(std::abs(at - (tessera_time_ms(nullptr) / 1000) - 300), 100) << line;
  }
}

TEST_F(Commands, AWalkThatStartsAgainCountsAndListsEachKeyOnce) {
  redis("MSET a 1 growing 1");
  EXPECT_EQ(redis("KEYS *"), encode({"a", "growing"}));
  EXPECT_EQ(redis("DBSIZE"), integer(2));
}

// The store may let a write that leaves nothing take effect at its read, which was before that expiry.
// It may also go by an earlier clock.
TEST(Cell, LeavesAnExpiryThatHasPassedToTheStore) {
  for (const auto& [present, when_ms] : {std::pair{0, 2000}, {1, 2000}, {0, 500}, {1, 500}}) {
    tessera_item item{.present = present, .earliest_ms = 1000, .latest_ms = 3000};
    Cell cell;
    cell.load(item);
    cell.point_at("first");
    cell.expire_at(when_ms);
    EXPECT_EQ(cell.present(), when_ms > 1000);
    EXPECT_EQ(cell.store(item), TESSERA_WRITE);
    EXPECT_EQ(view_of(item.value), "first");
    EXPECT_EQ(item.expires_at_ms, when_ms);
  }
}

TEST_F(Commands, ARefusedEditChangesNothing) {
  redis("SET k 9223372036854775807");
  for (const std::string edit :
       {"INCR k", "DECRBY k -9223372036854775808", "INCRBYFLOAT k inf", "SETRANGE k 4194304 x",
        "SETRANGE k -1 x", "SETEX k 0 x", "GETEX k EX -1", "MSETNX k 1 j", "XADD k * f v"}) {
    EXPECT_THAT(redis(edit), is_error("ERR")) << edit;
  }
  EXPECT_EQ(redis("GETRANGE k -3 99"), bulk("807"));
  EXPECT_EQ(redis("TTL k"), integer(-1));
}

TEST_F(Commands, SeveralKeysGiveOneReply) {
  EXPECT_EQ(redis("MSET a 1 b 2 a 3"), kOk);
  EXPECT_EQ(redis("MGET a none b a"), "*4\r\n" + bulk("3") + kNull + bulk("2") + bulk("3"));
  EXPECT_EQ(redis("EXISTS a a none"), integer(2));
  EXPECT_EQ(redis("DEL a a none"), integer(1));
  EXPECT_THAT(redis.call({"MSET", "c", "1", std::string(1025, 'k'), "2"}), is_error("ERR a key"));
  EXPECT_EQ(redis("KEYS *"), encode({"b"}));
}

TEST_F(Commands, WalksMatchPatterns) {
  redis("MSET player:1 a player:22 b match:1 c");
  EXPECT_EQ(redis("SCAN 0 MATCH *r:? COUNT 5 TYPE string"), "*2\r\n" + bulk("0") + encode({"player:1"}));
  EXPECT_EQ(redis("SCAN 0 TYPE hash"), "*2\r\n" + bulk("0") + "*0\r\n");
  EXPECT_THAT(redis("SCAN -1"), is_error("ERR invalid cursor"));
  EXPECT_EQ(redis("DBSIZE"), integer(3));
  EXPECT_THAT(redis("FLUSHALL please"), is_error("ERR syntax"));
  EXPECT_EQ(redis("FLUSHALL"), kOk);
  EXPECT_EQ(redis("DBSIZE"), integer(0));
}

TEST_F(Commands, HelloSwitchesTheProtocol) {
  EXPECT_THAT(redis("HELLO 4"), is_error("NOPROTO"));
  EXPECT_THAT(redis("HELLO 3 SETNAME me"),
              AllOf(StartsWith("%7\r\n"), HasSubstr(bulk("proto") + integer(3))));
  EXPECT_EQ(redis("MGET k"), "*1\r\n_\r\n");
  EXPECT_EQ(redis("CONFIG GET appendonl?"), "%1\r\n" + bulk("appendonly") + bulk("no"));
  EXPECT_EQ(redis("CLIENT GETNAME"), bulk("me"));
  EXPECT_EQ(redis("RESET"), "+RESET\r\n");
  EXPECT_EQ(redis("CLIENT GETNAME"), kNull);
}

TEST_F(Commands, WhatClientsProbeForLeavesTheConnectionOpen) {
  for (const std::string probe : {"CLIENT MAINT_NOTIFICATIONS ON", "SENTINEL MASTERS", "CLUSTER NODES",
                                  "XREAD STREAMS s 0", "CONFIG SET save 1", "GET"}) {
    EXPECT_THAT(redis(probe), is_error("ERR")) << probe;
  }
  EXPECT_THAT(redis("INFO"),
              AllOf(HasSubstr("loading:0"), HasSubstr("role:master"), HasSubstr("redis_mode:standalone")));
  EXPECT_THAT(redis("COMMAND INFO get"), StartsWith("*1\r\n*10\r\n" + bulk("get") + integer(2)));
  EXPECT_EQ(redis("QUIT"), kOk);
  EXPECT_EQ(redis.reply(), "");
}

TEST_F(Commands, AnErrorCannotCarryAForgedReply) {
  EXPECT_EQ(redis.call({"x\r\n+OK\xff"}), "-ERR unknown command 'x??+OK?'\r\n");
}

TEST_F(Commands, ATransactionIsOneWrite) {
  EXPECT_EQ(redis("MULTI"), kOk);
  for (const std::string line : {"SET k a", "INCR k", "APPEND k b", "PING", "MGET k"})
    EXPECT_EQ(redis(line), kQueued);
  EXPECT_EQ(gateway.connect()("GET k"), kNull);
  EXPECT_EQ(
      redis("EXEC"),
      "*5\r\n+OK\r\n-ERR value is not an integer or out of range\r\n:2\r\n+PONG\r\n*1\r\n" + bulk("ab"));
  EXPECT_EQ(redis("GET k"), bulk("ab"));
}

TEST_F(Commands, WatchSeesAWriteOfTheSameValue) {
  for (const std::string state : {"absent", "present"}) {
    EXPECT_EQ(redis("WATCH k"), kOk);
    gateway.connect()("SET k same");
    redis("MULTI");
    redis("SET k mine");
    EXPECT_EQ(redis("EXEC"), "*-1\r\n") << state;
  }
  for (const std::string line : {"WATCH k", "MULTI", "DEL k"}) redis(line);
  EXPECT_EQ(redis("EXEC"), "*1\r\n:1\r\n");
}

TEST_F(Commands, WatchOfAnAbsentKeyEndsOnceTheConnectionHasMetTheKey) {
  const auto exec_after = [&](const std::string& line, bool created) {
    redis("WATCH k");
    if (created) gateway.connect()("SET k sword");
    redis(line);
    gateway.connect()("DEL k");
    for (const std::string next : {"MULTI", "EXISTS k"}) redis(next);
    return redis("EXEC");
  };
  for (const std::string line : {"GET k", "MGET j k", "TTL k", "SET k axe NX", "DEL k", "WATCH k"})
    EXPECT_EQ(exec_after(line, true), "*-1\r\n") << line;
  EXPECT_EQ(exec_after("SET k axe", false), "*-1\r\n");
  for (const std::string line : {"GET k", "SET k axe XX", "DEL k", "SET j 1", "WATCH k"})
    EXPECT_EQ(exec_after(line, false), "*1\r\n:0\r\n") << line;
}

TEST_F(Commands, ATransactionThatCannotKeepItsMeaningDoesNotRun) {
  using Script = std::vector<std::string>;
  for (const Script& script :
       {Script{"WATCH " + std::string(1025, 'k'), "MULTI", "SET k 1"},
        Script{"MULTI", "SET k 1", "MULTI again"}, Script{"MULTI", "SET k 1", "FLUSHALL"},
        Script{"MULTI", "SET k 1", "NONSENSE"}}) {
    for (const std::string& line : script) EXPECT_THAT(redis(line), AnyOf(kOk, kQueued, is_error("ERR")));
    EXPECT_THAT(redis("EXEC"), is_error("EXECABORT")) << testing::PrintToString(script);
    EXPECT_EQ(redis("EXISTS k j"), integer(0));
  }
}

TEST_F(Commands, AMultiOrAWatchInsideATransactionLeavesItAsItIs) {
  for (const std::string line : {"MULTI", "INCR k"}) redis(line);
  for (const std::string line : {"MULTI", "WATCH k"}) EXPECT_THAT(redis(line), is_error("ERR"));
  EXPECT_EQ(redis("EXEC"), "*1\r\n:1\r\n");
}

TEST_F(Commands, AMalformedExecEndsItsTransaction) {
  for (const std::string line : {"MULTI", "SET k 1"}) redis(line);
  EXPECT_THAT(redis("EXEC NX k"), is_error("ERR"));
  EXPECT_EQ(redis("GET k"), kNull);
}

TEST_F(Commands, AFailedWatchStopsTheNextExecWhateverIsWatchedAfterIt) {
  EXPECT_THAT(redis("WATCH full:a"), is_error("OOM"));
  for (const std::string line : {"WATCH c", "MULTI", "INCR c"}) redis(line);
  EXPECT_THAT(redis("EXEC"), is_error("EXECABORT"));
  for (const std::string line : {"WATCH c", "MULTI", "INCR c"}) redis(line);
  EXPECT_EQ(redis("EXEC"), "*1\r\n:1\r\n");
}

TEST_F(Commands, AWatchThatIsSkippedUnreadStopsTheNextExec) {
  EXPECT_THAT(redis.call({"WATCH", "c", std::string(TESSERA_MAX_VALUE_BYTES + 1, 'k')}), is_error("ERR"));
  for (const std::string line : {"MULTI", "INCR c"}) redis(line);
  EXPECT_THAT(redis("EXEC"), is_error("EXECABORT"));
}

TEST_F(Commands, ARefusedMultiQueuesNothingAndCanBeSentAgain) {
  for (const std::string restart : {"", "WATCH j"}) {
    redis("WATCH k");
    EXPECT_THAT(redis("ONCE id MULTI"), is_error("ERR"));
    EXPECT_THAT(redis("INCR k"), is_error("ERR not applied"));
    if (!restart.empty()) EXPECT_EQ(redis(restart), kOk);
    EXPECT_EQ(redis("MULTI"), kOk);
    redis("GETDEL k");
    EXPECT_EQ(redis("EXEC"), "*1\r\n$-1\r\n");
  }
  for (const std::string line : {"WATCH k", "SET k 1", "ONCE id MULTI", "MULTI", "INCR k"}) redis(line);
  EXPECT_EQ(redis("EXEC"), "*-1\r\n");
  for (const std::string line : {"MULTI", "INCR k", "ONCE id MULTI", "MULTI", "INCR j"}) redis(line);
  EXPECT_THAT(redis("EXEC"), is_error("EXECABORT"));
}

TEST_F(Commands, ASubscribersRefusedMultiOpensNothing) {
  redis("SUBSCRIBE news");
  EXPECT_THAT(redis("MULTI"), is_error("ERR"));
  EXPECT_THAT(redis("UNSUBSCRIBE news"), testing::HasSubstr("unsubscribe"));
  EXPECT_EQ(redis("SET k 1"), kOk);
}

TEST_F(Commands, AKeptWatchOutlastsTransactionsOnOtherKeys) {
  const auto exec = [&](const std::string& line) {
    for (const std::string& each : {std::string("MULTI"), line}) redis(each);
    return redis("EXEC");
  };
  ASSERT_EQ(redis("WATCH gold"), kOk);
  const std::string purchase = "MSET gold 40 bag sword full:a 1";
  ASSERT_THAT(exec(purchase), is_error("OOM"));
  gateway.connect()("SET gold 150");
  EXPECT_EQ(exec("MSET bag sword receipt 1"), "*-1\r\n");
  for (const std::string other : {"INCR errors", "PUBLISH alerts failed", "SET bag prize", "INCR gold"})
    EXPECT_THAT(exec(other), testing::StartsWith("*1\r\n")) << other;
  EXPECT_THAT(exec("INCR full:errors"), is_error("OOM"));
  EXPECT_EQ(exec(purchase), "*-1\r\n");
  EXPECT_THAT(exec(purchase), is_error("OOM")) << "the watch has ended";
}

TEST_F(Commands, AnExecThatFailsKeepsItsWatchForTheNextAttempt) {
  const InProcess failing({.timeout_ms = 50});
  RawClient buyer = failing.connect();
  const auto buy = [&](const std::string& key, const std::string& before = "") {
    buyer.send(before + "MULTI\r\nSET " + key + " mine\r\nEXEC\r\n");
    for (int i = before.empty() ? 0 : -1; i < 2; ++i) buyer.reply();
    return buyer.reply();
  };
  // The store fails the first, and the second is refused behind a timeout.
  for (const auto& [key, before] : {std::pair{"doubt:sword", ""}, {"sword", "GET down:a\r\n"}}) {
    redis.call({"SET", key, "unsold"});
    ASSERT_EQ(buyer.call({"WATCH", key}), kOk);
    ASSERT_THAT(buy(key, before), is_error("UN"));
    redis.call({"SET", key, "sold"});
    EXPECT_EQ(buy(key), "*-1\r\n") << key;
  }
  // A pooled connection may go on to other work.
  for (const std::string next : {"", "WATCH axe\r\n"}) {
    buyer("WATCH sword");
    ASSERT_THAT(buy("sword", "GET down:a\r\n"), is_error("UNAVAILABLE"));
    EXPECT_EQ(buy("axe", next), "*1\r\n+OK\r\n");
  }
}

TEST_F(Commands, AClientOfAnotherDatabaseTouchesNoKey) {
  using Script = std::vector<std::string>;
  redis("SET k sword");
  for (const Script& script : {Script{"SELECT 1"}, Script{"SELECT x"}, Script{"MULTI", "SELECT 1", "EXEC"}}) {
    for (const std::string& line : script) redis(line);
    for (const std::string line : {"GET k", "DEL k", "FLUSHDB", "FLUSHALL", "KEYS *", "SCAN 0", "DBSIZE"}) {
      EXPECT_THAT(redis(line), is_error("ERR")) << line;
    }
    EXPECT_EQ(redis("SELECT 0"), kOk);
    EXPECT_EQ(redis("GET k"), bulk("sword"));
  }
}

TEST_F(Commands, GetexTakesARepeatedOption) {
  redis("SET k v");
  EXPECT_EQ(redis("GETEX k EXAT 1 EXAT 99999999999"), bulk("v"));
  EXPECT_EQ(redis("EXPIRETIME k"), integer(99999999999));
  EXPECT_THAT(redis("GETEX k EX 1 PERSIST"), is_error("ERR syntax"));
  EXPECT_EQ(redis("GETEX k PERSIST PERSIST"), bulk("v"));
}

}  // namespace
}  // namespace tessera::gateway
