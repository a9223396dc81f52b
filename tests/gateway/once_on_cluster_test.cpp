// ONCE through several gateways of a real cluster.
#include "gateway/on_cluster.h"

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
