// What the gateway promises about several keys, on a real cluster, under load and through a home's death.
#include <numeric>
#include <thread>

#include "base/random.h"
#include "gateway/on_cluster.h"

namespace tessera::gateway {
namespace {

using testing::AnyOf;
using testing::StartsWith;

constexpr int kAccounts = 12;

std::string account(uint64_t number) { return "gold:" + std::to_string(number); }

// The integers among the bulk strings of a reply, with 0 for a null.
std::vector<int64_t> numbers_in(const std::string& reply) {
  std::vector<int64_t> numbers;
  for (size_t at = reply.find('$'); at != std::string::npos; at = reply.find('$', at + 1)) {
    numbers.push_back(reply[at + 1] == '-' ? 0 : std::stoll(reply.substr(reply.find('\n', at) + 1, 20)));
  }
  return numbers;
}

bool succeeded(const std::string& reply) {
  if (!reply.starts_with('-')) return true;
  EXPECT_THAT(reply, AnyOf(StartsWith("-UNAVAILABLE"), StartsWith("-UNKNOWN")));
  return false;
}

class Atomicity : public GatewayOnCluster {
 protected:
  // Does some work on a connection, and returns whether that succeeded.
  using Step = std::function<bool(RawClient&, Random&)>;

  // Each step must succeed many times before the kill, and again after the recovery.
  void repeat_through_a_kill(const std::vector<Step>& steps) {
    std::vector<std::atomic<int>> successes(steps.size());
    std::vector<std::jthread> threads;
    threads.reserve(steps.size());
    for (size_t i = 0; i < steps.size(); ++i) {
      threads.emplace_back([&, i](const std::stop_token& stop) {
        RawClient redis = connect();
        for (Random random(i + 1); !stop.stop_requested();) successes[i] += steps[i](redis, random) ? 1 : 0;
      });
    }
    const auto all_make_progress = [&] {
      for (std::atomic<int>& count : successes) count = 0;
      return support::eventually(
          [&] { return std::ranges::all_of(successes, [](const auto& count) { return count >= 50; }); });
    };
    EXPECT_TRUE(all_make_progress());
    cluster.kill(home());
    cluster.wait_until_whole();
    EXPECT_TRUE(all_make_progress());
  }
};

TEST_F(Atomicity, TransfersByExecAndByScriptConserveTheTotalThatMgetSees) {
  const Step by_exec = [](RawClient& redis, Random& random) {
    redis.send("MULTI\r\nDECRBY " + account(random.below(kAccounts)) + " 7\r\nINCRBY " +
               account(random.below(kAccounts)) + " 7\r\nEXEC\r\n");
    for (int i = 0; i < 3; ++i) redis.reply();
    return succeeded(redis.reply());
  };
  const Step by_script = [](RawClient& redis, Random& random) {
    return succeeded(redis.call({"EVAL", "redis.call('decr', KEYS[1]); return redis.call('incr', KEYS[2])",
                                 "2", account(random.below(kAccounts)), account(random.below(kAccounts))}));
  };
  const Step by_watch = [](RawClient& redis, Random& random) {
    const uint64_t first = random.below(kAccounts - 1);
    const std::string keys = account(first) + " " + account(first + 1);
    const bool watching = succeeded(redis("WATCH " + keys));
    const std::string read = redis("MGET " + keys);
    if (!watching || !succeeded(read)) return redis("UNWATCH"), false;
    const std::vector<int64_t> gold = numbers_in(read);
    redis("MULTI");
    redis.call({"MSET", account(first), std::to_string(gold[0] - 3), account(first + 1),
                std::to_string(gold[1] + 3)});
    const std::string reply = redis("EXEC");
    return succeeded(reply) && reply != "*-1\r\n";
  };
  const Step audit = [](RawClient& redis, Random& /*random*/) {
    std::vector<std::string> words = {"MGET"};
    for (int i = 0; i < kAccounts; ++i) words.push_back(account(i));
    const std::string reply = redis.call(words);
    if (!succeeded(reply)) return false;
    const std::vector<int64_t> gold = numbers_in(reply);
    EXPECT_EQ(std::reduce(gold.begin(), gold.end()), 0) << reply;
    return true;
  };
  repeat_through_a_kill({by_exec, by_exec, by_script, by_watch, audit, audit});
}

TEST_F(Atomicity, PipelinedWritesTakeEffectInTheirOrderAndOnce) {
  constexpr int kKeys = 40;
  std::array<int64_t, kKeys> least{};
  std::array<int64_t, kKeys> most{};
  const Step writer = [&](RawClient& redis, Random& /*random*/) {
    std::string commands;
    for (int i = 0; i < kKeys; ++i) commands += "INCR " + account(i) + "\r\n";
    redis.send(commands);
    bool all = true;
    for (int i = 0; i < kKeys; ++i) {
      const std::string reply = redis.reply();
      most[i] += reply.starts_with("-UNAVAILABLE") ? 0 : 1;
      if (!succeeded(reply)) {
        all = false;
        continue;
      }
      const int64_t value = std::stoll(reply.substr(1));
      EXPECT_TRUE(least[i] < value && value <= most[i]) << least[i] << ' ' << value << ' ' << most[i];
      least[i] = most[i] = value;
    }
    return all;
  };
  // Each turn is written to "data" before "flag". Only a turn in which a write failed may show otherwise.
  int turn = 0;
  std::atomic<int> last_failed_turn = 0;
  std::atomic<int> last_answered_turn = 0;
  const Step flagger = [&](RawClient& redis, Random& /*random*/) {
    const std::string text = std::to_string(++turn);
    redis.send("SET data " + text + "\r\nSET between " + text + "\r\nSET flag " + text + "\r\n");
    bool all = true;
    for (int i = 0; i < 3; ++i) all &= succeeded(redis.reply());
    if (!all) last_failed_turn = turn;
    last_answered_turn = turn;
    return all;
  };
  const Step reader = [&](RawClient& redis, Random& /*random*/) {
    const std::string flag = redis("GET flag");
    const std::string data = redis("GET data");
    if (!succeeded(flag) || !succeeded(data)) return false;
    const int64_t flagged = numbers_in(flag)[0];
    if (numbers_in(data)[0] >= flagged) return true;
    EXPECT_TRUE(support::eventually([&] { return last_answered_turn >= flagged; }));
    EXPECT_GE(last_failed_turn, flagged) << flag << data;
    return true;
  };
  repeat_through_a_kill({writer, flagger, reader, reader});
}

// The runs of several connections are merged. Each writes one of its own keys twice, and some keys that all
// of them write.
TEST_F(Atomicity, MergedRunsOfPutsKeepEachConnectionsOrderAndValues) {
  constexpr int kWriters = 6;
  std::array<int, kWriters> turns{};
  std::vector<Step> steps;
  steps.reserve(kWriters);
  for (int number = 0; number < kWriters; ++number) {
    steps.emplace_back([&turns, number](RawClient& redis, Random& random) {
      const std::string data = "data" + std::to_string(number);
      const std::string flag = "flag" + std::to_string(number);
      const std::string text = std::to_string(++turns[number]);
      std::string commands = encode({"SET", flag, "0"}) + encode({"SET", data, text, "EX", "1000"});
      for (int i = 0; i < 10; ++i) commands += encode({"SET", account(random.below(kAccounts)), text});
      redis.send(commands + encode({"SET", flag, text}));
      bool all = true;
      for (int i = 0; i < 13; ++i) all &= succeeded(redis.reply());
      const std::string values = redis.call({"MGET", data, flag});
      const std::string life = redis.call({"TTL", data});
      if (!all || !succeeded(values) || !succeeded(life)) return false;
      EXPECT_EQ(values, encode({text, text}));
      EXPECT_GT(std::stoi(life.substr(1)), 900);
      return true;
    });
  }
  repeat_through_a_kill(steps);
}

TEST_F(Atomicity, PipelinesThatCompeteForFewKeysAllSucceed) {
  std::vector<std::jthread> threads;
  threads.reserve(20);
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    threads.emplace_back([this, seed] {
      RawClient redis = connect();
      Random random(seed);
      for (int round = 0; round < 5; ++round) {
        std::string commands;
        for (int i = 0; i < 64; ++i) {
          const std::string key = std::to_string(random.below(100));
          commands += seed % 2 == 0 ? "SET name:" + key + " v\r\n" : "INCR gold:" + key + "\r\n";
        }
        redis.send(commands);
        for (int i = 0; i < 64; ++i) ASSERT_THAT(redis.reply(), testing::Not(StartsWith("-")));
      }
    });
  }
  threads.clear();
  std::vector<std::string> words = {"MGET"};
  for (int i = 0; i < 100; ++i) words.push_back(account(i));
  const std::vector<int64_t> gold = numbers_in(connect().call(words));
  EXPECT_EQ(std::reduce(gold.begin(), gold.end()), 10 * 5 * 64);
}

}  // namespace
}  // namespace tessera::gateway
