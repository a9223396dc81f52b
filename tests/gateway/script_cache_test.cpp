// When a script can be called by its SHA-1.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

class CachedScripts : public testing::Test {
 protected:
  InProcess gateway;
  RawClient redis = gateway.connect();
};

TEST_F(CachedScripts, OneIsKnownBehindItsEvalInAPipeline) {
  for (int i = 0; i < 8; ++i) {
    const std::string source = "return " + std::to_string(i);
    redis.send(encode({"EVAL_RO", source, "1", "slow:a"}) +
               encode({"EVALSHA_RO", sha1_of(source), "1", "b"}));
    EXPECT_EQ(redis.reply(), integer(i));
    EXPECT_EQ(redis.reply(), integer(i));
  }
}

TEST_F(CachedScripts, OneThatIsLoadedAgainIsNotTheNextToGo) {
  for (int i = 0; i < 20; ++i) {
    redis.call({"SCRIPT", "LOAD", "return 1"});
    redis.call({"SCRIPT", "LOAD", "--" + std::string(kMiB + i, 'x')});
    ASSERT_EQ(redis("EVALSHA " + sha1_of("return 1") + " 0"), integer(1));
  }
}

TEST_F(CachedScripts, OneOffsPushOutNoneThatIsLoadedOrCalledByItsDigest) {
  redis.call({"SCRIPT", "LOAD", "return 1"});
  for (const char* line :
       {"MULTI", "SCRIPT LOAD 'return 2'", "EXEC", "EVAL 'return 3' 0", "EVAL 'return 4' 0"})
    redis(line);
  redis("EVALSHA " + sha1_of("return 3") + " 0");
  for (int i = 0; i < 17; ++i) redis.call({"EVAL", "--" + std::string(kMiB + i, 'x'), "0"});
  for (const int sum : {1, 2, 3})
    EXPECT_EQ(redis("EVALSHA " + sha1_of("return " + std::to_string(sum)) + " 0"), integer(sum));
  EXPECT_THAT(redis("EVALSHA " + sha1_of("return 4") + " 0"), is_error("NOSCRIPT"));
}

TEST_F(CachedScripts, LoadedOnesLeaveRoomForTheLatestOneOff) {
  for (int i = 0; i < 17; ++i) redis.call({"SCRIPT", "LOAD", "--" + std::string(kMiB + i, 'x')});
  const std::string source = "return 5 --" + std::string(3 * kMiB, 'x');
  redis.call({"EVAL", source, "0"});
  EXPECT_EQ(redis("EVALSHA " + sha1_of(source) + " 0"), integer(5));
}

TEST_F(CachedScripts, OneThatIsMissingEndsItsWholeTransaction) {
  redis("SET coins 10");
  const auto buy = [&] {
    redis("MULTI");
    redis("DECRBY coins 3");
    redis("EVALSHA " + sha1_of("return 1") + " 0");
    return redis("ONCE order EXEC");
  };
  EXPECT_THAT(buy(), is_error("NOSCRIPT"));
  EXPECT_EQ(redis("GET coins"), bulk("10"));
  redis.call({"SCRIPT", "LOAD", "return 1"});
  EXPECT_EQ(buy(), "*2\r\n:7\r\n:1\r\n");
  redis("SCRIPT FLUSH");
  EXPECT_EQ(buy(), "+REPEATED\r\n");
}

TEST_F(CachedScripts, ATransactionThatRunsAgainFindsThemAsTheyWere) {
  const std::string one = sha1_of("return 1");
  const std::string two = sha1_of("return 2");
  for (int round = 1; round <= 20; ++round) {
    redis("SCRIPT FLUSH");
    redis.call({"SCRIPT", "LOAD", "return 1"});
    redis("MULTI");
    redis("INCR rounds");
    redis("EVALSHA " + one + " 0");
    redis("SCRIPT EXISTS " + two);
    redis("SCRIPT FLUSH");
    redis.call({"SCRIPT", "LOAD", "return 2"});
    redis("EVALSHA " + two + " 0");
    ASSERT_EQ(redis("EXEC"), "*6\r\n" + integer(round) + ":1\r\n*1\r\n:0\r\n" + kOk + bulk(two) + integer(2));
    ASSERT_EQ(gateway.connect().call({"SCRIPT", "EXISTS", one, two}), "*2\r\n:0\r\n:1\r\n");
  }
}

}  // namespace
}  // namespace tessera::gateway
