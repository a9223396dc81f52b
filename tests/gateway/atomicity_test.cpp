// What the gateway promises about several keys, on a real cluster, under load and through a home's death.
#include <numeric>
#include <thread>

#include "base/bytes.h"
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
          [&] { return std::ranges::all_of(successes, [](const auto& count) { return count >= 20; }); });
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

TEST_F(Atomicity, MarksRequestIdsAndLargeValuesWorkAcrossKeys) {
  RawClient redis = connect();
  const auto last_reply = [&](const std::vector<std::string>& lines) {
    std::string reply;
    for (const std::string& line : lines) reply = redis(line);
    return reply;
  };
  EXPECT_EQ(last_reply({"WATCH a b", "SET b 1", "DEL b", "MULTI", "INCR c", "EXEC"}), "*-1\r\n");
  EXPECT_EQ(last_reply({"WATCH a b", "MSET b 1 x 1", "DEL x b", "MULTI", "INCR c", "EXEC"}), "*-1\r\n");
  const std::vector<std::string> trade = {"WATCH a b", "DEL a b", "MULTI", "INCR c", "DECR a", "ONCE t EXEC"};
  EXPECT_EQ(last_reply(trade), "*2\r\n:1\r\n:-1\r\n");
  EXPECT_EQ(last_reply(trade), "+REPEATED\r\n");
  EXPECT_EQ(redis("ONCE n MSETNX d 1 c 2"), ":0\r\n");
  EXPECT_THAT(last_reply({"DEL c", "ONCE n MSETNX d 1 c 2"}), StartsWith("-DECLINED"));

  // No transaction can hold a key's old and new values when both are this large.
  const std::string value(3 * kMiB, 'v');
  EXPECT_EQ(redis.call({"SET", "a", value}), "+OK\r\n");
  EXPECT_EQ(last_reply({"RENAME a b", "STRLEN b"}), ":" + std::to_string(value.size()) + "\r\n");
  EXPECT_THAT(last_reply({"SET d 1", "MULTI", "INCR d", "APPEND b !", "EXEC"}), StartsWith("-ERR"));
  EXPECT_EQ(redis("GET d"), bulk("1"));
}

}  // namespace
}  // namespace tessera::gateway
