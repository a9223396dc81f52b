// Publish and subscribe through two gateways on a real cluster.
#include <atomic>
#include <future>

#include "gateway/in_process.h"
#include "gateway/two_gateways.h"
#include "gateway/unruly_store.h"

namespace tessera::gateway {
namespace {

std::string message(const std::string& channel, const std::string& text) {
  return encode({"message", channel, text});
}
std::string confirmation(const std::string& verb, const std::string& name, int count) {
  return "*3\r\n" + bulk(verb) + bulk(name) + integer(count);
}
std::string count_of(const std::string& name, int count) { return "*2\r\n" + bulk(name) + integer(count); }

class Channels : public TwoGateways {
 protected:
  RawClient subscriber_of(const std::string& channel) const {
    RawClient redis = connect_to_second();
    EXPECT_EQ(redis.call({"SUBSCRIBE", channel}), confirmation("subscribe", channel, 1));
    return redis;
  }
};

TEST(Messages, ThatFailBehindTheirWritesMakeTheAnswerUnknown) {
  const InProcess gateway;
  RawClient redis = gateway.connect();
  redis.send("PUBLISH news a\r\nPUBLISH doubt:news b\r\nPUBLISH news c\r\n");
  EXPECT_EQ(redis.reply(), integer(0));
  EXPECT_THAT(redis.reply(), is_error("UNKNOWN"));
  EXPECT_EQ(redis.reply(), integer(0));
  for (const char* line : {"MULTI", "SET a 1", "PUBLISH cut:news a", "PUBLISH news a"}) redis(line);
  EXPECT_THAT(redis("EXEC"), is_error("UNKNOWN its writes were applied"));
  EXPECT_EQ(gateway.connect()("GET a"), bulk("1"));
}

TEST(Subscribers, AreCutOffIfTheyCannotSubscribe) {
  const InProcess gateway;
  EXPECT_EQ(gateway.connect()("SUBSCRIBE news cut:news"), "");
  RawClient shed = gateway.connect();
  shed.send("GET cut:a\r\nSUBSCRIBE news\r\n");
  EXPECT_THAT(shed.reply(), is_error("UNAVAILABLE"));
  EXPECT_EQ(shed.reply(), "");
}

TEST(Messages, DoNotPassAWriteThatMayStillBeApplied) {
  const InProcess gateway{{.timeout_ms = 60'000}};
  RawClient redis = gateway.connect();
  store::stall_writes_of("late:a");
  redis.send("SET late:a 1\r\nPUBLISH news a\r\n");
  ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
  store::release_writes();  // The write that settles it stalls in its turn.
  EXPECT_THAT(redis.reply(), is_error("UNKNOWN"));
  EXPECT_THAT(redis.reply(), is_error("UNAVAILABLE"));
  store::stall_writes_of(std::nullopt);
  store::release_writes();
  EXPECT_EQ(gateway.connect()("GET late:a"), bulk("1"));
  EXPECT_TRUE(support::eventually([&] { return redis("PUBLISH news a") == integer(0); }));
}

TEST_F(Channels, RepliesAreThoseOfRedis) {
  RawClient sender = connect();
  RawClient redis = connect();
  EXPECT_EQ(redis("UNSUBSCRIBE"), "*3\r\n" + bulk("unsubscribe") + kNull + integer(0));
  EXPECT_EQ(sender("PUBLISH news early"), integer(0));
  EXPECT_EQ(redis("SUBSCRIBE news sport news"), confirmation("subscribe", "news", 1));
  EXPECT_EQ(redis.reply(), confirmation("subscribe", "sport", 2));
  EXPECT_EQ(redis.reply(), confirmation("subscribe", "news", 2));
  EXPECT_EQ(redis("PSUBSCRIBE w[aeiou]ather"), confirmation("psubscribe", "w[aeiou]ather", 3));
  EXPECT_EQ(redis("SSUBSCRIBE news"), confirmation("ssubscribe", "news", 1));
  EXPECT_THAT(redis("GET a"), is_error("ERR Can't execute 'get'"));
  EXPECT_EQ(redis("PING"), encode({"pong", ""}));

  EXPECT_EQ(sender("PUBLISH weather rain"), integer(1));
  EXPECT_EQ(redis.reply(), encode({"pmessage", "w[aeiou]ather", "weather", "rain"}));
  EXPECT_EQ(sender("SPUBLISH news sharded"), integer(1));
  EXPECT_EQ(redis.reply(), encode({"smessage", "news", "sharded"}));
  EXPECT_EQ(sender("PUBLISH news last"), integer(1));
  EXPECT_EQ(redis("UNSUBSCRIBE news other"), message("news", "last"));
  EXPECT_EQ(redis.reply(), confirmation("unsubscribe", "news", 2));
  EXPECT_EQ(redis.reply(), confirmation("unsubscribe", "other", 2));
  EXPECT_EQ(redis("PUNSUBSCRIBE"), confirmation("punsubscribe", "w[aeiou]ather", 1));
  EXPECT_EQ(redis("SUNSUBSCRIBE"), confirmation("sunsubscribe", "news", 0));
  EXPECT_EQ(redis("RESET"), "+RESET\r\n");
  EXPECT_EQ(sender("PUBLISH sport unheard"), integer(0));

  redis.call({"HELLO", "3", "AUTH", "default", kPassword});
  EXPECT_EQ(redis("SUBSCRIBE news"), ">" + confirmation("subscribe", "news", 1).substr(1));
  EXPECT_EQ(redis("GET a"), "_\r\n");
  EXPECT_EQ(sender("PUBLISH news pushed"), integer(1));
  EXPECT_EQ(redis.reply(), ">" + message("news", "pushed").substr(1));

  EXPECT_THAT(sender.call({"SUBSCRIBE", "fine", std::string(1025, 'c')}), is_error("ERR a channel"));
  EXPECT_THAT(sender.call({"PUBLISH", "news", std::string(4'000'001, 'm')}), is_error("ERR a message"));
  EXPECT_THAT(sender("ONCE id PUBLISH news twice"), is_error("ERR ONCE takes"));
  EXPECT_THAT(sender("PUBSUB NONSENSE"), is_error("ERR unknown subcommand"));
  EXPECT_EQ(sender("DBSIZE"), integer(0));
  EXPECT_EQ(sender("FLUSHALL"), kOk);
  EXPECT_EQ(sender("PUBLISH news flushed"), integer(1));
  EXPECT_EQ(redis.reply(), ">" + message("news", "flushed").substr(1));
}

TEST_F(Channels, PubsubCountsTheLivingSubscribersOfAllGateways) {
  RawClient asker = connect();
  RawClient near = connect();
  near("SUBSCRIBE news");
  near("SSUBSCRIBE match");
  RawClient far = subscriber_of("news");
  far("SUBSCRIBE sport");
  far("PSUBSCRIBE n*");
  far("SSUBSCRIBE match");
  std::optional<RawClient> leaving = subscriber_of("news");
  EXPECT_EQ(asker("PUBSUB NUMSUB news none"),
            "*4\r\n" + bulk("news") + integer(3) + bulk("none") + integer(0));
  EXPECT_EQ(asker("PUBSUB CHANNELS"), encode({"news", "sport"}));
  EXPECT_EQ(asker("PUBSUB CHANNELS s*"), encode({"sport"}));
  EXPECT_EQ(asker("PUBSUB SHARDCHANNELS"), encode({"match"}));
  EXPECT_EQ(asker("PUBSUB SHARDNUMSUB match"), count_of("match", 2));
  EXPECT_EQ(asker("PUBSUB NUMPAT"), integer(1));
  leaving.reset();
  EXPECT_TRUE(support::eventually([&] { return asker("PUBSUB NUMSUB news") == count_of("news", 2); }));
  second.signal(SIGKILL);
  EXPECT_TRUE(support::eventually([&] { return asker("PUBSUB NUMSUB news") == count_of("news", 1); }));
}

TEST_F(Channels, AMessageFollowsTheWritesBeforeItAndOnlyIfTheyApply) {
  RawClient subscriber = subscriber_of("news");
  RawClient reader = connect_to_second();
  RawClient sender = connect();
  for (const char* node : {"archiver-0", "archiver-1"}) cluster.start(node);
  ASSERT_EQ(cluster
                .tessera({"archive", "--to", cluster.address("archiver-0"), "--to",
                          cluster.address("archiver-1"), "--prefix", "item:", "--other-keys=absent"})
                .code,
            0);
  const std::string script =
      "redis.call('PUBLISH', 'news', ARGV[1]) return redis.call('SET', KEYS[1], ARGV[1])";
  for (int round = 0; round < 100; ++round) {
    const std::string n = std::to_string(round);
    const std::string publish = encode({"PUBLISH", "news", n});
    const std::string set = encode({"SET", "item:a", n});
    const std::string multi = std::string("MULTI\r\n").append(publish).append(set);
    const std::array<std::string, 4> ways{set + publish, multi + "EXEC\r\n",
                                          multi + encode({"SET", "item:b", n}) + "EXEC\r\n",
                                          encode({"EVAL", script, "1", "item:a", n})};
    sender.send(ways[round % ways.size()] + "ECHO end\r\n");
    ASSERT_EQ(subscriber.reply(), message("news", n));
    ASSERT_EQ(reader("GET item:a"), bulk(n));
    for (std::string reply; (reply = sender.reply()) != bulk("end");)
      ASSERT_THAT(reply, testing::Not(is_error("")));
  }

  sender("WATCH item:a");
  reader("SET item:a changed");
  sender("MULTI");
  sender("PUBLISH news aborted");
  EXPECT_EQ(sender("EXEC"), "*-1\r\n");
  EXPECT_THAT(sender.call({"EVAL", "redis.call('PUBLISH', 'news', 'raised') error('no')", "0"}),
              is_error("ERR"));
  EXPECT_EQ(sender.call({"ONCE", "id", "EVAL", script, "1", "item:a", "once"}), kOk);
  EXPECT_EQ(sender.call({"ONCE", "id", "EVAL", script, "1", "item:a", "once"}), "+REPEATED\r\n");
  EXPECT_EQ(sender.call({"EVAL", "return redis.call('PUBLISH', 'news', 'keyless')", "0"}), integer(0));
  EXPECT_EQ(subscriber.reply(), message("news", "once"));
  EXPECT_EQ(subscriber.reply(), message("news", "keyless"));
}

TEST_F(Channels, AMessageSpendsItsIdThoughNoKeyChanges) {
  RawClient subscriber = subscriber_of("news");
  RawClient sender = connect();
  const std::string script = " EVAL \"return redis.call('PUBLISH', 'news', ARGV[1])\" ";
  sender("SET a 1");
  sender("WATCH a");
  for (const std::string& once : {"ONCE x" + script + "1 a one", "ONCE y" + script + "2 a b two"}) {
    EXPECT_THAT(sender(once), testing::StartsWith(":"));
    EXPECT_EQ(sender(once), "+REPEATED\r\n");
  }
  sender("MULTI");
  EXPECT_EQ(sender("EXEC"), "*0\r\n") << "the key has kept its version";
  EXPECT_EQ(sender("ONCE z SETNX a 2"), integer(0));
  EXPECT_THAT(sender("ONCE z" + script + "1 a declined"), is_error("DECLINED"));
  EXPECT_THAT(sender("ONCE z" + script + "0 keyless"), is_error("ERR not applied"));
  for (const char* line : {"MULTI", "GET a", "PUBLISH news read"}) sender(line);
  EXPECT_THAT(sender("ONCE w EXEC"), is_error("ERR not applied"));
  sender("PUBLISH news end");
  for (const char* text : {"one", "two", "end"}) EXPECT_EQ(subscriber.reply(), message("news", text));
}

TEST_F(Channels, ContendedScriptsPublishOnceEach) {
  RawClient subscriber = subscriber_of("news");
  const std::string raise =
      encode({"EVAL", "return redis.call('PUBLISH', 'news', redis.call('INCR', KEYS[1]))", "1", "n"});
  std::array<RawClient, 2> senders{connect(), connect_to_second()};
  for (RawClient& each : senders) each.send("CLIENT NO-RESEND ON\r\n" + repeat(raise, 100));
  std::set<std::string> missing;
  for (int n = 1; n <= 200; ++n) missing.insert(message("news", std::to_string(n)));
  while (!missing.empty()) ASSERT_EQ(missing.erase(subscriber.reply()), 1);
  EXPECT_EQ(subscriber("UNSUBSCRIBE"), confirmation("unsubscribe", "news", 0));
}

TEST_F(Channels, EveryMessageArrivesOnceAndInOrderWhileTheHomeIsKilled) {
  std::array<RawClient, 2> subscribers{subscriber_of("news"), connect()};
  subscribers[1]("SUBSCRIBE news");
  std::atomic<bool> stop = false;
  // It returns the first letter of each reply.
  const auto send = [&stop](RawClient redis, char name) {
    std::string replies;
    for (; !stop; std::this_thread::sleep_for(2ms)) {
      std::string some;
      for (size_t n = replies.size(); n < replies.size() + 4; ++n)
        some +=
            encode({"PUBLISH", "news", name + std::to_string(n) + std::string(n % 50 == 0 ? 600 : 1, '.')});
      redis.send(some);
      for (int i = 0; i < 4; ++i) {
        const std::string reply = redis.reply();
        replies += reply.starts_with("-UNKNOWN") ? '?' : reply.at(0);
      }
    }
    return replies;
  };
  std::array senders{std::async(std::launch::async, send, connect(), 'a'),
                     std::async(std::launch::async, send, connect_to_second(), 'b')};
  const auto receive = [](RawClient* redis) {
    std::vector<std::string> texts;
    for (std::string next; (next = redis->reply()).starts_with("*3\r\n" + bulk("message"));)
      texts.push_back(next.substr(next.rfind('\n', next.size() - 2) + 1));
    return texts;
  };
  std::array receivers{std::async(std::launch::async, receive, subscribers.data()),
                       std::async(std::launch::async, receive, &subscribers[1])};
  EXPECT_NO_THROW({
    cluster.kill(home());
    cluster.wait_until_whole();
  });
  stop = true;
  std::array replies{senders[0].get(), senders[1].get()};
  for (const RawClient& each : subscribers) each.send("UNSUBSCRIBE\r\n");
  const std::vector<std::string> texts = receivers[0].get();
  EXPECT_TRUE(texts == receivers[1].get());
  std::array<size_t, 2> next{};
  for (const std::string& text : texts) {
    const size_t sender = text[0] - 'a';
    const size_t number = std::stoul(text.substr(1));
    ASSERT_LE(std::exchange(next.at(sender), number + 1), number) << "doubled or out of order";
    ASSERT_NE(std::exchange(replies.at(sender).at(number), '+'), '-') << "refused, and delivered";
  }
  for (const std::string& each : replies) {
    EXPECT_EQ(each.find(':'), std::string::npos) << "lost";
    EXPECT_NE(each.find('+'), std::string::npos);
  }
}

TEST_F(Channels, ASubscriberThatDoesNotReadHoldsNobodyUpAndIsDisconnected) {
  RawClient stuck = subscriber_of("news");
  RawClient prompt = subscriber_of("news");
  RawClient sender = connect();
  const auto numbered = [](int n) { return std::to_string(n) + std::string(kMiB, 'm'); };
  constexpr int kMessages = 120;
  for (int n = 0; n < kMessages; ++n) {
    ASSERT_EQ(sender.call({"PUBLISH", "news", numbered(n)}), integer(0));
    ASSERT_TRUE(prompt.reply() == message("news", numbered(n)));
  }
  int received = 0;
  for (std::string next; !(next = stuck.reply()).empty();)
    ASSERT_TRUE(next == message("news", numbered(received++)));
  EXPECT_LT(received, kMessages);
}

TEST_F(Channels, ColyseusAndSocketIoWorkUnmodifiedWhileAHomeIsKilled) {
  const auto app = [](const std::string& name) {
    return Arguments{"node", TESSERA_CLIENTS_DIR "/channels.js", name};
  };
  run_across_a_crash({app("colyseus"), app("socket.io"), app("sharded socket.io")});
}

}  // namespace
}  // namespace tessera::gateway
