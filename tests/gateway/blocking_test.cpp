// Blocking pops through two gateways on a real cluster.
#include <future>
#include <set>

#include "gateway/in_process.h"
#include "gateway/two_gateways.h"
#include "gateway/unruly_store.h"

namespace tessera::gateway {
namespace {

constexpr const char* kNothing = "*-1\r\n";

class BlockingPops : public TwoGateways {
 protected:
  void until_blocked(int count) {
    RawClient redis = connect();
    const std::string line = "blocked_clients:" + std::to_string(count) + "\r";
    ASSERT_TRUE(support::eventually([&] { return redis("INFO clients").find(line) != std::string::npos; }));
  }
};

// The stall stands for a failover. The push comes through another gateway, which knows nothing of the pop.
void expect_no_pop_after_a_close(const std::string& pop, const std::string& push, bool closes_at_once) {
  SCOPED_TRACE(pop);
  const InProcess gateway{{.timeout_ms = 60'000}};
  const InProcess second{{.timeout_ms = 60'000}};
  RawClient leaver = gateway.connect();
  store::stall_writes_of("jobs");
  closes_at_once ? leaver.send_and_close_own_side(pop + "\r\n") : leaver.send(pop + "\r\n");
  ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
  store::stall_writes_of(std::nullopt);
  if (!closes_at_once) leaver.close_own_side();
  ASSERT_TRUE(support::eventually([&] { return leaver.is_heard(); }));
  RawClient pusher = second.connect();
  ASSERT_EQ(pusher(push), integer(1));
  store::release_writes();
  EXPECT_THAT(leaver.reply(), is_error("ERR not applied"));
  EXPECT_EQ(pusher("EXISTS jobs"), integer(1));
  EXPECT_EQ(pusher("EXISTS moved"), integer(0));
}

TEST(StalledPops, TakeNothingOnceTheirClientHasLeft) {
  for (const bool at_once : {true, false}) {
    expect_no_pop_after_a_close("BLPOP jobs 0", "RPUSH jobs 1", at_once);
    expect_no_pop_after_a_close("BLMOVE jobs moved LEFT LEFT 0", "RPUSH jobs 1", at_once);
    expect_no_pop_after_a_close("BZPOPMIN jobs 0", "ZADD jobs 1 a", at_once);
  }
}

TEST(HalfClosedClients, AreNeverToldThatAFullQueueIsEmptyAndMayPopWithoutBlocking) {
  const InProcess gateway{{.timeout_ms = 60'000}};
  const auto ask = [&](const std::string& line) {
    RawClient job = gateway.connect();
    job.send_and_close_own_side(line + "\r\n");
    return job.reply();
  };
  EXPECT_EQ(ask("BLPOP jobs 0"), kNothing);
  ASSERT_EQ(ask("RPUSH jobs 1"), integer(1));
  EXPECT_THAT(ask("BLPOP none jobs 0"), is_error("ERR not applied"));
  EXPECT_EQ(ask("LPOP jobs"), bulk("1"));
}

TEST_F(BlockingPops, EachKindWaitsForAPushThroughAnotherGateway) {
  RawClient pusher = connect_to_second();
  RawClient redis = connect();
  const auto after = [&](const std::string& pop, const std::string& push) {
    redis.send(pop + "\r\nECHO next\r\n");
    until_blocked(1);
    EXPECT_EQ(pusher(push), integer(1));
    const std::string reply = redis.reply();
    EXPECT_EQ(redis.reply(), bulk("next"));
    return reply;
  };
  EXPECT_EQ(after("BLPOP a b 0", "RPUSH b 1"), encode({"b", "1"}));
  EXPECT_EQ(after("BRPOP a 60", "RPUSH a 2"), encode({"a", "2"}));
  EXPECT_EQ(after("BLMPOP 0 2 a b LEFT COUNT 5", "RPUSH b 3"), "*2\r\n" + bulk("b") + encode({"3"}));
  EXPECT_EQ(after("BLMOVE a moved LEFT RIGHT 0", "RPUSH a 4"), bulk("4"));
  EXPECT_EQ(after("BRPOPLPUSH a moved 0", "RPUSH a 5"), bulk("5"));
  EXPECT_EQ(after("BZPOPMIN y z 0", "ZADD z 1.5 m"), encode({"z", "m", "1.5"}));
  EXPECT_EQ(after("BZMPOP 0 1 z MAX", "ZADD z 2 n"), "*2\r\n" + bulk("z") + "*1\r\n" + encode({"n", "2"}));
  for (int round = 0; round < 8; ++round) {
    redis.send("BLPOP urgent usual 0\r\n");
    until_blocked(1);
    for (const char* line : {"MULTI", "RPUSH usual 1", "RPUSH urgent 2", "EXEC"}) pusher(line);
    EXPECT_EQ(redis.reply(), encode({"urgent", "2"}));
    EXPECT_EQ(pusher("DEL usual"), integer(1));
  }
  EXPECT_EQ(redis("BRPOP a moved 0"), encode({"moved", "4"}));

  for (const char* line : {"MULTI", "BLPOP a 0", "BLPOP a moved 0"}) redis(line);
  EXPECT_EQ(redis("EXEC"), std::string("*2\r\n") + kNothing + encode({"moved", "5"}));
  EXPECT_EQ(redis.call({"EVAL", "return redis.call('BZPOPMAX', KEYS[1], 0)", "1", "z"}), kNull);
  redis("SET text 1");
  EXPECT_THAT(redis("BLPOP a text 0"), is_error("WRONGTYPE"));
  EXPECT_THAT(redis("BLPOP a -1"), is_error("ERR timeout is negative"));
  EXPECT_THAT(redis("BLPOP a soon"), is_error("ERR timeout is not a float"));
  EXPECT_THAT(redis("BLMPOP 0 3 a LEFT"), is_error("ERR"));
  EXPECT_THAT(redis("ONCE id BLPOP a 0"), is_error("ERR ONCE takes no"));
}

TEST_F(BlockingPops, AWaiterThatHasLeftTakesNothingAndHoldsNothingUp) {
  RawClient leaver = connect();
  leaver.send("BLPOP jobs 0\r\n");
  RawClient redis = connect();
  EXPECT_EQ(redis("BLPOP never 0.3"), kNothing);
  leaver.close_own_side();
  EXPECT_EQ(leaver.reply(), kNothing);
  EXPECT_EQ(redis("RPUSH jobs 1"), integer(1));
  EXPECT_EQ(redis("BLPOP jobs 0"), encode({"jobs", "1"}));

  redis.send("BLPOP jobs 0\r\n");
  until_blocked(1);
  gateway.signal(SIGTERM);
  EXPECT_EQ(redis.reply(), kNothing);
  EXPECT_EQ(redis.reply(), "");
  EXPECT_EQ(gateway.wait().code, 0);
}

TEST_F(BlockingPops, EachElementGoesToOneWaiter) {
  constexpr int kWorkers = 12;
  constexpr int kJobs = 600;
  const auto work = [](RawClient redis) {
    std::vector<std::string> jobs;
    for (std::string job;
         (job = redis("BLPOP urgent usual 0")).starts_with("*2") && !job.ends_with(bulk("stop"));)
      jobs.push_back(job);
    return jobs;
  };
  std::vector<std::future<std::vector<std::string>>> workers(kWorkers);
  for (int i = 0; i < kWorkers; ++i)
    workers[i] = std::async(std::launch::async, work, i % 2 == 0 ? connect() : connect_to_second());
  RawClient pusher = connect();
  std::multiset<std::string> pushed;
  for (int job = 0; job < kJobs; ++job) {
    const std::string queue = job % 3 == 0 ? "urgent" : "usual";
    EXPECT_THAT(pusher.call({"RPUSH", queue, std::to_string(job)}), testing::StartsWith(":"));
    pushed.insert(encode({queue, std::to_string(job)}));
  }
  EXPECT_TRUE(support::eventually([&] { return pusher("EXISTS urgent usual") == integer(0); }));
  pusher("RPUSH usual" + repeat(" stop", kWorkers));
  std::multiset<std::string> popped;
  for (auto& worker : workers) {
    for (const std::string& job : worker.get()) popped.insert(job);
  }
  EXPECT_TRUE(popped == pushed) << popped.size();
}

TEST_F(BlockingPops, CeleryAndBeeQueueFinishEveryJobWhileAHomeIsKilled) {
  run_across_a_crash(
      {{"/usr/bin/python3", "-B", TESSERA_CLIENTS_DIR "/jobs.py"}, {"node", TESSERA_CLIENTS_DIR "/jobs.js"}});
}

}  // namespace
}  // namespace tessera::gateway
