// Users who are read-only, or held to a prefix.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr Bytes kFile =
    "\xef\xbb\xbf[analyst]\r\npassword = 'password-of-analyst'\r\nread_only = true\r\n"
    "[shop]\npassword = 'password-of-shop'\nprefix = 'shop:'";

class WithUsers : public testing::Test {
 protected:
  WithUsers() {
    EXPECT_EQ(admin("FLUSHALL"), kOk);
    EXPECT_EQ(admin("MSET shop:hat 1 gold 2"), kOk);
  }

  RawClient as(const std::string& user) const {
    RawClient redis = gateway.connect();
    EXPECT_EQ(redis("AUTH " + user + " password-of-" + user), kOk);
    return redis;
  }

  const InProcess gateway{{.password = "password-of-default",
                           .users = parse_users(kFile),
                           .timeout_ms = 60'000,
                           .allow_flush = true}};
  RawClient admin = as("default");
  RawClient analyst = as("analyst");
  RawClient shop = as("shop");
};

TEST_F(WithUsers, NoCommandIsAskedAboutWordsThatItLacks) {
  RawClient stranger = gateway.connect();
  for (const Command* command : all_commands()) {
    std::vector<std::string> words{std::string(command->name)};
    for (; !command->takes(words.size()); words.emplace_back("1")) {
      EXPECT_THAT(stranger.call(words), is_error("")) << command->name;
      EXPECT_THAT(analyst.call(words), is_error("")) << command->name;
    }
  }
}

TEST_F(WithUsers, AReadOnlyUserChangesNothing) {
  for (const char* line : {"SET gold 3", "DEL gold", "GETEX gold EX 1", "FLUSHALL", "FLUSHDB", "WATCH new",
                           "ONCE id GET gold", "SCRIPT FLUSH", "EVAL \"redis.call('del', KEYS[1])\" 1 gold"})
    EXPECT_THAT(analyst(line), is_error("NOPERM")) << line;
  EXPECT_THAT(analyst("EVAL_RO \"redis.call('del', KEYS[1])\" 1 gold"), is_error("ERR"));
  EXPECT_EQ(analyst("MULTI"), kOk);
  EXPECT_THAT(analyst("INCR gold"), is_error("NOPERM"));
  EXPECT_THAT(analyst("EXEC"), is_error("EXECABORT"));
  EXPECT_EQ(analyst("EVAL_RO \"return redis.call('get', KEYS[1])\" 1 gold"), bulk("2"));
  EXPECT_EQ(analyst("DBSIZE"), integer(2));
}

TEST_F(WithUsers, APrefixHoldsForEveryWayToAKey) {
  for (const char* line :
       {"GET gold", "GET shop", "MGET shop:hat gold", "MSET shop:hat 1 gold 0", "WATCH gold",
        "RENAME shop:hat gold", "COPY gold shop:gold", "SINTERCARD 2 shop:set gold", "ONCE id INCR gold",
        "EVAL \"return 1\" 2 shop:hat gold", "BLPOP shop:list gold 1", "BLMOVE shop:list gold LEFT LEFT 1",
        "SUNIONSTORE gold shop:set", "SUNIONSTORE shop:set gold"})
    EXPECT_THAT(shop(line), is_error("NOPERM")) << line;
  EXPECT_THAT(shop("EVAL \"return redis.call('getdel', 'gold')\" 1 shop:hat"), is_error("ERR"));
  EXPECT_EQ(shop("MULTI"), kOk);
  EXPECT_THAT(shop("INCR gold"), is_error("NOPERM"));
  EXPECT_THAT(shop("EXEC"), is_error("EXECABORT"));

  for (const char* line : {"KEYS *", "KEYS s*", "KEYS shop:h*", "SCAN 0", "SCAN 0 MATCH *o* TYPE string"})
    EXPECT_THAT(shop(line), testing::EndsWith("*1\r\n" + bulk("shop:hat"))) << line;
  for (const char* line : {"KEYS g*", "SCAN 0 MATCH gold"})
    EXPECT_THAT(shop(line), testing::EndsWith("*0\r\n"));
  EXPECT_EQ(shop("DBSIZE"), integer(1));
  EXPECT_EQ(shop("FLUSHALL"), kOk);
  EXPECT_EQ(admin("MGET shop:hat gold"), std::string("*2\r\n") + kNull + bulk("2"));
}

TEST_F(WithUsers, APipelineTakesNoForbiddenCommandAlong) {
  std::string sets;
  for (int i = 0; i < 8; ++i) sets += "SET shop:" + std::to_string(i) + " 1\r\n";
  shop.send(sets + "GET gold\r\nSET gold 0\r\n" + sets);
  for (int i = 0; i < 18; ++i) EXPECT_THAT(shop.reply(), testing::StartsWith(i / 2 == 4 ? "-NOPERM" : kOk));
  EXPECT_EQ(admin("GET gold"), bulk("2"));
}

TEST_F(WithUsers, ChannelsHaveThePrefixToo) {
  for (const char* line :
       {"PUBLISH news x", "SPUBLISH news x", "SUBSCRIBE shop:a news", "SSUBSCRIBE news", "PSUBSCRIBE *",
        "PSUBSCRIBE shop*", "PUBSUB CHANNELS", "PUBSUB CHANNELS n*", "PUBSUB NUMSUB news", "PUBSUB NUMPAT"})
    EXPECT_THAT(shop(line), is_error("NOPERM")) << line;
  EXPECT_THAT(shop("EVAL \"return redis.call('publish', 'news', 'x')\" 0"), HasSubstr("NOPERM"));
  for (const char* line : {"MULTI", "DEL shop:hat"}) shop(line);
  EXPECT_THAT(shop("PUBLISH news x"), is_error("NOPERM"));
  EXPECT_THAT(shop("EXEC"), is_error("EXECABORT"));
  EXPECT_EQ(shop("PUBLISH shop:news x"), integer(0));
  EXPECT_THAT(shop("PSUBSCRIBE shop:*"), HasSubstr("psubscribe"));

  EXPECT_THAT(analyst("PUBLISH news x"), is_error("NOPERM"));
  EXPECT_THAT(analyst("EVAL_RO \"return redis.call('publish', 'news', 'x')\" 0"), is_error(""));
  EXPECT_THAT(analyst("SUBSCRIBE news"), HasSubstr("subscribe"));
}

// A later command that walks the keys must narrow its walk by the user's rights, and join the test above.
TEST(Users, OnlyKnownCommandsReachKeysThatTheyDoNotName) {
  std::vector<Bytes> names;
  for (const Command* command : all_commands()) {
    if (command->has(Command::kUsesDatabase) && !command->is_script()) names.push_back(command->name);
  }
  EXPECT_THAT(names, testing::UnorderedElementsAre("watch", "scan", "keys", "dbsize", "flushdb", "flushall"));
}

TEST(Users, NobodyIsLetInWithoutTheirOwnPassword) {
  const InProcess gateway({.users = parse_users(kFile)});
  RawClient redis = gateway.connect();
  for (const char* line :
       {"AUTH \"\"", "AUTH default \"\"", "AUTH nobody \"\"", "AUTH shop password-of-analyst"})
    EXPECT_THAT(redis(line), is_error("WRONGPASS")) << line;
  EXPECT_THAT(redis("GET gold"), is_error("NOAUTH"));
  EXPECT_THAT(redis("HELLO 2 AUTH shop password-of-shop"), HasSubstr("tessera"));
  EXPECT_THAT(redis("GET gold"), is_error("NOPERM"));
  EXPECT_EQ(redis("RESET"), "+RESET\r\n");
  EXPECT_THAT(redis("GET shop:hat"), is_error("NOAUTH"));
}

TEST(Users, AFaultyFileIsRefusedAndNotQuoted) {
  const std::string user = "[a]\npassword = 'private-sixteen-bytes'\n";
  for (const std::string& text :
       {std::string(), user + "readonly = true", user + "read_only = 'true'", user + user,
        user + "prefix = ['a']", user + "[b]", user + "[b]\npassword = private"}) {
    EXPECT_THAT([&] { parse_users(text); }, testing::ThrowsMessage<std::runtime_error>(
                                                AllOf(HasSubstr("--users-file"), Not(HasSubstr("priv")))));
  }
}

}  // namespace
}  // namespace tessera::gateway
