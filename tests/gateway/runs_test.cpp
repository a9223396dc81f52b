// Pipelined commands that commit together.
#include <fmt/format.h>

#include "base/random.h"
#include "gateway/in_process.h"
#include "gateway/on_cluster.h"
#include "gateway/unruly_store.h"

namespace tessera::gateway {
namespace {

using Lines = std::vector<std::string>;

Lines sets(const std::string& prefix, int count, const std::string& value = "1") {
  Lines lines;
  for (int i = 0; i < count; ++i) lines.push_back(fmt::format("SET {}{} {}", prefix, i, value));
  return lines;
}

Lines operator+(Lines first, const Lines& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// They leave in one packet.
void send(const RawClient& client, const Lines& lines) {
  client.send(fmt::format("{}\r\n", fmt::join(lines, "\r\n")));
}

Lines replies(RawClient& client, size_t count) {
  Lines all(count);
  for (std::string& reply : all) reply = client.reply();
  return all;
}

Lines pipeline(RawClient& client, const Lines& lines) {
  send(client, lines);
  return replies(client, lines.size());
}

// The guard may hold a write back if the machine has stalled, and that would end a run.
RawClient connect_unguarded(const InProcess& gateway) {
  RawClient client = gateway.connect();
  EXPECT_EQ(client("CLIENT NO-RESEND ON"), kOk);
  return client;
}

// Each test makes one run, before the times of earlier ones could have paused them.
class Runs : public testing::Test {
 protected:
  void expect_runs(double applied, double failed) const {
    EXPECT_EQ(gateway.metric("runs_total"), applied);
    EXPECT_EQ(gateway.metric("failed_runs_total"), failed);
  }
  void await_connections(double count) const {
    ASSERT_TRUE(support::eventually([&] { return gateway.metric("connections") == count; }));
  }
  static void await_stall() {
    ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
    store::stall_writes_of(std::nullopt);
  }

  const InProcess gateway{{.timeout_ms = 60'000}};
  RawClient redis = connect_unguarded(gateway);
};

TEST_F(Runs, EachCommandGetsItsOwnReplyAndItsOwnError) {
  EXPECT_THAT(pipeline(redis, {"SET a x", "INCR a", "HSET h f 1", "GET a", "GET h", "SET b 1 EX 0",
                               "INCRBY n 5", "RENAME n m", "DEL a n", "MGET a m"}),
              testing::ElementsAre(kOk, is_error("ERR value is not"), integer(1), bulk("x"),
                                   is_error("WRONGTYPE"), is_error("ERR invalid expire"), integer(5), kOk,
                                   integer(1), "*2\r\n$-1\r\n" + bulk("5")));
  expect_runs(1, 0);
  EXPECT_EQ(gateway.metric("commands_total"), 11);
}

TEST_F(Runs, OneEndsAtATransactionsLimit) {
  store::stall_writes_of("k0");
  send(redis, sets("k", 131));
  await_stall();
  EXPECT_EQ(store::stalled_writes(), TESSERA_MAX_TRANSACTION_KEYS);
  store::release_writes();
  EXPECT_THAT(replies(redis, 131), testing::Each(kOk));
  EXPECT_EQ(redis("DBSIZE"), integer(131));
}

TEST_F(Runs, OneEndsBeforeWhatIsDifferentInAnExec) {
  for (const std::string& other : Lines{"ONCE id SET x 1", "EVAL 'return 1' 1 x", "BLPOP x 0.001", "PING",
                                        "GET", "SET x " + std::string(6000, 'v')}) {
    const InProcess fresh({.timeout_ms = 60'000});
    RawClient client = connect_unguarded(fresh);
    store::stall_writes_of("k0");
    send(client, sets("k", 8) + Lines{other} + sets("l", 2));
    await_stall();
    EXPECT_EQ(store::stalled_writes(), 8) << other;
    store::release_writes();
    EXPECT_EQ(replies(client, 11).back(), kOk);
    client("DEL x");
  }
}

TEST(RunsAndRivals, OneEndsBeforeAKeyThatAnotherConnectionIsWriting) {
  const InProcess gateway({.timeout_ms = 60'000, .least_rivalry = 1h});
  RawClient rival = gateway.connect();
  RawClient client = connect_unguarded(gateway);
  ASSERT_EQ(rival("SET k8 0"), kOk);
  store::stall_writes_of("k0");
  send(client, sets("k", 12));
  ASSERT_TRUE(support::eventually([] { return store::stalled_writes() > 0; }));
  EXPECT_EQ(store::stalled_writes(), 8);
  store::release_writes();
  EXPECT_THAT(replies(client, 12), testing::Each(kOk));
}

TEST_F(Runs, AmongManyPipelinesOnlySmallValuesMakeOne) {
  std::deque<RawClient> crowd;
  for (int i = 0; i < 24; ++i)
    send(crowd.emplace_back(connect_unguarded(gateway)), sets(fmt::format("held:{}:", i), 2));
  wait_for_commands(gateway, 1 + (2 * 24));
  pipeline(redis, sets("large", 6, std::string(2000, 'v')));
  expect_runs(0, 0);
  pipeline(redis, sets("small", 6));
  expect_runs(1, 0);
  release_the_store();
}

TEST_F(Runs, ARefusedOneGoesCommandByCommand) {
  const Lines all = pipeline(redis, sets("a", 4) + Lines{"SET full:b 1", "INCR n", "INCR n"} + sets("c", 4));
  EXPECT_THAT(all, testing::ElementsAre(kOk, kOk, kOk, kOk, is_error("OOM"), integer(1), integer(2), kOk, kOk,
                                        kOk, kOk));
  expect_runs(0, 1);
}

TEST_F(Runs, KeysThatCannotChangeTogetherGoCommandByCommand) {
  EXPECT_THAT(pipeline(redis, sets("a", 4) + sets("apart:", 4)), testing::Each(kOk));
  EXPECT_EQ(redis("DBSIZE"), integer(8));
  expect_runs(0, 1);
}

TEST_F(Runs, AKeyThatDoesNotAnswerHoldsUpOnlyTheCommandsBehindIt) {
  send(redis, sets("a", 6) + Lines{"SET held:b 1", "SET c 1"});
  EXPECT_THAT(replies(redis, 6), testing::Each(kOk));
  EXPECT_EQ(gateway.connect()("GET c"), kNull);
  release_the_store();
  EXPECT_THAT(replies(redis, 2), testing::Each(kOk));
  expect_runs(0, 1);
}

TEST_F(Runs, AnUnknownOneIsNotRepeatedAndEachOfItsKeysIsSettled) {
  store::doubt_writes(true);
  const Lines all = pipeline(redis, {"INCR a", "INCR b", "GET c", "INCR d", "INCR e", "INCR f"});
  store::doubt_writes(false);
  const auto unknown = is_error("UNKNOWN");
  EXPECT_THAT(all,
              testing::ElementsAre(unknown, unknown, is_error("UNAVAILABLE"), unknown, unknown, unknown));
  RawClient other = gateway.connect();
  for (const std::string key : {"f", "e", "d", "b", "a"}) EXPECT_EQ(other("GET " + key), bulk("1"));
}

TEST_F(Runs, AStalledOneWhoseClientHasLeftUndoesNoLaterWrite) {
  store::stall_writes_of("k0");
  {
    const RawClient first = connect_unguarded(gateway);
    send(first, sets("k", 8));
    await_stall();
  }
  send(redis, {"SET k7 later"});
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(store::overtakings(), 0);
  store::release_writes();
  EXPECT_EQ(redis.reply(), kOk);
  await_connections(1);
  EXPECT_EQ(redis("MGET k6 k7"), encode({"1", "later"}));
}

TEST_F(Runs, OneThatIsRefusedAfterItsClientHasLeftUndoesNoLaterWrite) {
  RawClient other = gateway.connect();
  store::stall_writes_of("k0");
  {
    const RawClient first = connect_unguarded(gateway);
    send(first, sets("k", 8) + Lines{"SET full:x 1"});
    await_stall();
  }
  send(redis, {"SET k0 later"});
  send(other, {"SET k7 later"});
  std::this_thread::sleep_for(50ms);
  store::release_writes();
  EXPECT_EQ(redis.reply(), kOk);
  EXPECT_EQ(other.reply(), kOk);
  await_connections(2);
  EXPECT_EQ(redis("MGET k0 k6 k7"), "*3\r\n" + bulk("later") + kNull + bulk("later"));
}

TEST_F(Runs, OneDoesNotPassAnAbandonedWriteOfAnyOfItsKeys) {
  store::stall_writes_of("k7");
  {
    const RawClient first = connect_unguarded(gateway);
    send(first, {"SET k7 1"});
    await_stall();
  }
  send(redis, sets("k", 8, "later"));
  EXPECT_THAT(replies(redis, 7), testing::Each(kOk));
  store::release_writes();
  EXPECT_EQ(redis.reply(), kOk);
  await_connections(1);
  EXPECT_EQ(redis("GET k7"), bulk("later"));
}

TEST_F(Runs, AfterALossEachWriteMustBeRepeatedAndMayComeAlone) {
  const Lines lines = sets("item:", 7) + Lines{"SETRANGE item:h 0 x"};
  pipeline(redis, lines);
  expect_runs(1, 0);
  store::accept_loss();
  for (const std::string& line : lines) {
    EXPECT_THAT(redis("WAITAOF 1 0 0"), is_error("")) << line;
    redis(line);
  }
  EXPECT_EQ(redis("WAITAOF 1 0 0"), "*2\r\n:1\r\n:0\r\n");
}

TEST_F(Runs, WaitaofGoesByTheLastWrite) {
  pipeline(redis, sets("item:", 7) + Lines{"SET other 1"});
  EXPECT_THAT(redis("WAITAOF 1 0 0"), is_error("ERR"));
}

TEST(RunsAndLoneCommands, GiveTheSameRepliesAndLeaveTheSameValues) {
  const Lines forms{"SET {0} {2}",    "SET {0} {2} NX", "SETEX {0} 1000 {2}", "GET {0}",        "INCR {0}",
                    "DEL {0} {1}",    "APPEND {0} {2}", "HSET {0} f {2}",     "RPUSH {0} {2}",  "LPOP {0}",
                    "RENAME {0} {1}", "MGET {0} {1}",   "MSET {0} 1 {1} {2}", "EXPIRE {0} 900", "PERSIST {0}",
                    "GETDEL {0}",     "EXISTS {0} {1}", "COPY {0} {1}",       "DEL {0}",        "TYPE {0}"};
  Random random(1);
  double runs = 0;
  for (int round = 0; round < 10; ++round) {
    const InProcess gateway({.timeout_ms = 60'000});
    std::array<Lines, 2> lines;
    for (int i = 0; i < 60; ++i) {
      const std::string& form = forms[random.below(forms.size())];
      const std::array keys{random.below(12), random.below(12)};
      for (size_t side = 0; side < 2; ++side) {
        const auto key = [&](size_t which) { return fmt::format("{}:{}", side, keys[which]); };
        lines[side].push_back(fmt::format(fmt::runtime(form), key(0), key(1), i));
      }
    }
    for (int key = 0; key < 12; ++key) {
      for (size_t side = 0; side < 2; ++side) lines[side].push_back(fmt::format("GET {}:{}", side, key));
    }
    RawClient client = gateway.connect();
    const Lines together = pipeline(client, lines[0]);
    for (size_t i = 0; i < together.size(); ++i) ASSERT_EQ(together[i], client(lines[1][i])) << lines[0][i];
    runs += gateway.metric("runs_total");
  }
  EXPECT_GT(runs, 0);
}

class RunsOnCluster : public GatewayOnCluster {};

// A counter may lack only the increments that were refused, and may have only those besides that are unknown.
TEST_F(RunsOnCluster, EveryReplyIsTrueWhileAHomeIsKilled) {
  constexpr size_t kKeys = 40;
  RawClient redis = connect();
  ASSERT_EQ(redis("CLIENT NO-RESEND ON"), kOk);
  Lines lines;
  for (size_t key = 0; key < kKeys; ++key) lines.push_back(fmt::format("INCR n{}", key));
  std::array<int64_t, kKeys> least{};
  std::array<int64_t, kKeys> most{};
  const auto check_replies = [&] {
    bool all_applied = true;
    for (size_t key = 0; key < kKeys; ++key) {
      const std::string reply = redis.reply();
      all_applied &= reply.starts_with(':');
      if (reply.starts_with("-UNAVAILABLE")) continue;
      ++most[key];
      if (reply.starts_with("-UNKNOWN")) continue;
      const int64_t sum = std::stoll(reply.substr(1));
      EXPECT_THAT(sum, testing::AllOf(testing::Gt(least[key]), testing::Le(most[key])));
      least[key] = most[key] = sum;
    }
    return all_applied;
  };
  const std::string victim = home();
  for (int round = 0; round < 20; ++round) {
    for (int i = 0; i < 4; ++i) send(redis, lines);
    if (round == 10) cluster.kill(victim);
    for (int i = 0; i < 4; ++i) check_replies();
  }
  EXPECT_TRUE(support::eventually([&] {
    send(redis, lines);
    return check_replies();
  }));
}

TEST(RunPolicy, PausesRunsOnceTheyHaveLostWhatEarlierOnesSaved) {
  RunPolicy policy;
  const Time now = Time() + 1s;
  policy.note_run(true, 64, 4ms, now);
  policy.note_run(false, 64, 50ms, now);
  EXPECT_TRUE(policy.allows(now));
  policy.note_run(false, 64, 50ms, now);
  EXPECT_FALSE(policy.allows(now));
  EXPECT_TRUE(policy.allows(now + 2s));
}

TEST(RecentWriters, ARivalIsAnotherWriterOfTheSameKeyOfLate) {
  RecentWriters writers;
  const Time now = Time() + 1s;
  writers.note(7, 1, now);
  EXPECT_EQ(writers.since_rival(7, 2, now + 16ms), 16ms);
  EXPECT_EQ(writers.since_rival(7, 1, now + 16ms), Duration::max());
  EXPECT_EQ(writers.since_rival(8, 2, now + 16ms), Duration::max());
}

}  // namespace
}  // namespace tessera::gateway
