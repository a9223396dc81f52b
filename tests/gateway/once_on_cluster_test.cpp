// ONCE through several gateways of a real cluster.
#include "gateway/on_cluster.h"
#include "gateway/script/cache.h"

namespace tessera::gateway {
namespace {

constexpr const char* kRepeated = "+REPEATED\r\n";

class OnceOnCluster : public GatewayOnCluster {
 protected:
  OnceOnCluster() { wait_until_it_says(second, "listening on"); }

  RawClient connect_to_second() const {
    RawClient redis(std::stoi(port_of(second, "listening")));
    redis.call({"AUTH", kPassword});
    return redis;
  }

  // Adds 1 with each of three kinds of command. Returns how many of them got no error.
  static int purchase(RawClient& redis, int order) {
    const std::string once = "ONCE " + std::to_string(order);
    const std::string key = "gold:" + std::to_string(order % 8);
    redis.send(once + "a INCR " + key + "\r\n" + once + "b EVAL \"return redis.call('incr', KEYS[1])\" 1 " +
               key + "\r\nMULTI\r\nINCR " + key + "\r\n" + once + "c EXEC\r\n");
    int answered = 0;
    for (const bool counts : {true, true, false, false, true}) {
      const std::string reply = redis.reply();
      answered += counts && !reply.empty() && reply[0] != '-' ? 1 : 0;
    }
    return answered;
  }

  Process second{gateway_command()};
};

TEST_F(OnceOnCluster, EachOrderAppliesOnceThoughTwoGatewaysRaceAndAHomeAndAGatewayDie) {
  constexpr int kOrders = 800;
  std::atomic<int> bought = 0;
  const auto buy_all = [&](RawClient redis) {
    for (int order = 0; order < kOrders; ++order, ++bought)
      ASSERT_TRUE(support::eventually([&] { return purchase(redis, order) == 3; }));
  };
  const std::string victim = home();
  {
    const std::jthread one(buy_all, connect());
    const std::jthread two(buy_all, connect_to_second());
    EXPECT_TRUE(support::eventually([&] { return bought >= 50; }));
    cluster.kill(victim);
  }
  gateway.signal(SIGKILL);
  cluster.wait_until_whole();
  buy_all(connect_to_second());

  RawClient redis = connect_to_second();
  for (int key = 0; key < 8; ++key)
    EXPECT_EQ(redis("GET gold:" + std::to_string(key)), bulk(std::to_string(3 * kOrders / 8)));
  EXPECT_EQ(redis("DEL gold:0"), ":1\r\n");
  EXPECT_EQ(redis("ONCE 0a INCR gold:0"), kRepeated);
  EXPECT_EQ(redis("EXISTS gold:0"), ":0\r\n");
}

// The second gateway stands for one in which the first sendings were held up.
TEST_F(OnceOnCluster, ALateCopyDoesNotOverturnAnAnswerThatNothingChanged) {
  const std::string buy =
      "ONCE a EVAL \"if redis.call('get', KEYS[1]) + 0 < 60 then return redis.error_reply('POOR') end "
      "return redis.call('decrby', KEYS[1], 60)\" 1 gold";
  RawClient redis = connect();
  redis("MSET gold 10 lock bo");
  EXPECT_THAT(redis(buy), testing::HasSubstr("POOR"));
  EXPECT_EQ(redis("ONCE a SET lock ann NX"), "$-1\r\n");
  EXPECT_EQ(redis("ONCE a DEL gift"), ":0\r\n");
  cluster.kill(home());
  cluster.wait_until_whole();
  RawClient late = connect_to_second();
  EXPECT_THAT(late(buy), testing::HasSubstr("POOR")) << "REPEATED would say that it had been bought";

  EXPECT_EQ(redis("MSET gold 100 gift box"), "+OK\r\n");
  EXPECT_EQ(redis("DEL lock"), ":1\r\n");
  for (const std::string& copy : {buy, std::string("ONCE a SET lock ann NX"), std::string("ONCE a DEL gift")})
    EXPECT_THAT(late(copy), testing::StartsWith("-DECLINED")) << copy;
  EXPECT_EQ(redis("MGET gold gift"), encode({"100", "box"}));
  EXPECT_EQ(redis("ONCE b SET lock ann NX"), "+OK\r\n");
}

TEST_F(OnceOnCluster, ARunThatChangesNothingEndsNoWatchAndNoLifetime) {
  RawClient redis = connect();
  RawClient watcher = connect_to_second();
  redis("SET present 1 EXAT 4000000000");
  for (const std::string key : {"present", "absent"}) {
    watcher("WATCH " + key);
    EXPECT_EQ(redis("ONCE a DELIFEQ " + key + " 7"), ":0\r\n");
    watcher("MULTI");
    watcher("INCR " + key);
    EXPECT_THAT(watcher("EXEC"), testing::StartsWith("*1")) << key;
  }
  EXPECT_EQ(redis("EXPIRETIME present"), ":4000000000\r\n");
}

TEST_F(OnceOnCluster, TellsARepeatInAnyOrderFromAnotherWrite) {
  RawClient redis = connect();
  const auto exec = [&](const std::string& id, std::initializer_list<const char*> lines) {
    redis("MULTI");
    for (const char* line : lines) redis(line);
    return redis("ONCE " + id + " EXEC");
  };
  const auto is_spent = testing::StartsWith("-SPENT");
  EXPECT_EQ(exec("trade", {"DECRBY ann 60", "INCRBY bo 60"}), "*2\r\n:-60\r\n:60\r\n");
  EXPECT_EQ(exec("trade", {"GET cy", "incrby bo 60", "DECRBY ann 60"}), kRepeated);
  EXPECT_THAT(exec("trade", {"DECRBY bo 60", "INCRBY ann 60"}), is_spent);
  EXPECT_THAT(redis("ONCE trade DECRBY ann 60"), is_spent);
  EXPECT_THAT(exec("trade", {"INCR di", "INCR ann"}), is_spent);
  EXPECT_EQ(redis("ONCE trade SETNX bo 1"), ":0\r\n");
  EXPECT_THAT(exec("trade", {"INCR di", "GET ann", "GET bo"}), testing::StartsWith("*3\r\n:1\r\n"))
      << "a key that is only read keeps its ids to itself";
  EXPECT_EQ(exec("reset", {"SET cy 1", "INCR cy"}), "*2\r\n+OK\r\n:2\r\n");
  EXPECT_THAT(exec("reset", {"INCR cy", "SET cy 1"}), is_spent);
  EXPECT_EQ(redis("ONCE pair MSET a 1 b 2"), "+OK\r\n");
  EXPECT_EQ(redis("ONCE pair MSET b 2 a 1"), kRepeated);
  EXPECT_THAT(redis("ONCE pair MSET a 2 b 1"), is_spent);
  const std::string script = "return redis.call('incr', KEYS[1])";
  EXPECT_EQ(redis.call({"ONCE", "raise", "EVAL", script, "1", "a"}), ":2\r\n");
  EXPECT_EQ(redis("ONCE raise EVALSHA " + sha1_of(script) + " 1 a"), kRepeated);
  EXPECT_EQ(redis("MGET ann bo cy a b"), encode({"-60", "60", "2", "2", "2"}));
}

TEST_F(OnceOnCluster, AKeyWithNoRoomForAnIdRefusesNewOnesAndKnowsTheOld) {
  constexpr int kRoom = 4096;
  RawClient redis = connect();
  std::string pipeline;
  for (int id = 1; id <= kRoom; ++id) pipeline += "ONCE " + std::to_string(id) + " INCR n\r\n";
  redis.send(pipeline);
  for (int id = 1; id <= kRoom; ++id) ASSERT_EQ(redis.reply(), ":" + std::to_string(id) + "\r\n");
  EXPECT_THAT(redis("ONCE new INCR n"),
              testing::AllOf(testing::StartsWith("-UNAVAILABLE"), testing::HasSubstr("request ids")));
  RawClient other = connect_to_second();
  EXPECT_EQ(other("ONCE 1 INCR n"), kRepeated);
  EXPECT_EQ(other("INCR n"), ":4097\r\n");
}

}  // namespace
}  // namespace tessera::gateway
