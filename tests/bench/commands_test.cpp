#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>

#include "support/local_cluster.h"

namespace tessera {
namespace {

using nlohmann::json;
using support::Arguments;
using support::Ran;
using testing::ContainsRegex;
using testing::HasSubstr;

Arguments operator+(Arguments a, const Arguments& b) {
  a.insert(a.end(), b.begin(), b.end());
  return a;
}

const Arguments kSmall{"--keys", "2000",     "--clients", "3",         "--rate",
                       "3000",   "--warmup", "0",         "--seconds", "1"};

json figures_of(const Ran& ran) {
  EXPECT_EQ(ran.code, 0) << ran;
  return json::parse(ran.out);
}

TEST(Bench, ReportsEachShape) {
  const support::LocalCluster cluster;
  for (const std::string shape : {"tick", "poisson", "closed", "batch"}) {
    const json figures = figures_of(cluster.tessera(Arguments{"bench", "--json", "--shape", shape} + kSmall));
    for (const char* zero : {"wrong", "failed", "unknown"}) EXPECT_EQ(figures.at(zero), 0) << shape;
    EXPECT_GT(figures.at("ops"), 0);
    EXPECT_EQ(figures.at("ops"), figures.at("series").at(0).at("count"));
    EXPECT_GT(figures.at("client_cpu_seconds"), 0);
    EXPECT_GT(figures.at("p50_us"), 0);
    EXPECT_GE(figures.at("p99_us"), figures.at("p50_us"));
    EXPECT_GE(figures.at("max_us"), figures.at("p999_us"));
    EXPECT_GT(figures.at("ended_at").get<double>(), figures.at("started_at").get<double>() + 0.99);
  }
}

TEST(Bench, ChecksDeletesExpiryAndMixedSizes) {
  const support::LocalCluster cluster;
  const Arguments churn{"bench",    "--json", "--deletes",       "0.3", "--expiring", "0.3",
                        "--ttl-ms", "100",    "--shift-seconds", "0.2"};
  EXPECT_EQ(figures_of(cluster.tessera(churn + kSmall)).at("wrong"), 0);
}

TEST(Bench, ChecksWhatAnEarlierRunLoaded) {
  const support::LocalCluster cluster;
  const Arguments reread = Arguments{"bench", "--no-load", "--reads", "1"} + kSmall;
  EXPECT_EQ(cluster.tessera(reread).code, 1);
  ASSERT_EQ(cluster.tessera(Arguments{"bench"} + kSmall).code, 0);
  EXPECT_EQ(cluster.tessera(reread).code, 0);

  ASSERT_EQ(cluster.tessera({"put", "bench:000000000000000000", "not the benchmark's value"}).code, 0);
  const Ran ran = cluster.tessera(reread);
  EXPECT_EQ(ran.code, 1);
  EXPECT_THAT(ran.err, HasSubstr("bench:000000000000000000"));
}

TEST(Fill, StoresTheRangeThatABenchThenChecks) {
  const support::LocalCluster cluster;
  const Arguments keys{"--keys", "2000", "--value-size", "16", "--clients", "3"};
  const Arguments reread =
      Arguments{"bench", "--no-load", "--reads", "1", "--sweep", "--seconds", "0.2"} + keys;
  const Ran upper = cluster.tessera(Arguments{"fill", "--from", "700", "--in-flight", "100"} + keys);
  ASSERT_EQ(upper.code, 0) << upper;
  EXPECT_THAT(upper.out, HasSubstr("stored=1300 resume_from=2000"));
  EXPECT_EQ(cluster.tessera({"get", "bench:0000000000000002bb"}).code, 1);
  EXPECT_EQ(cluster.tessera({"get", "bench:0000000000000002bc"}).code, 0);

  ASSERT_EQ(cluster.tessera({"fill", "--keys", "700", "--value-size", "16"}).code, 0);
  EXPECT_EQ(cluster.tessera(reread).code, 0);
}

TEST(Bench, RefusesBadInput) {
  for (const Arguments& flags : std::vector<Arguments>{{"--keys", "0"},
                                                       {"--reads", "nan"},
                                                       {"--value-size", "7"},
                                                       {"--clients", "-1"},
                                                       {"--shape", "round"},
                                                       {"--key-prefix", "a prefix that is too long"}}) {
    const Ran ran = support::run(Arguments{support::program("tessera"), "bench"} + flags);
    EXPECT_EQ(ran.code, 2) << ran;
    EXPECT_THAT(ran.err, HasSubstr(flags[0]));
  }
}

TEST(Compare, CountsEveryProcessOfBothStores) {
  const json table = figures_of(
      support::run(Arguments{support::program("tessera"), "compare", "--json", "--cases", "main"} + kSmall));
  const json& rows = table.at("rows");
  ASSERT_EQ(rows.size(), 3);
  for (const char* role : {"clients", "servers", "keepers", "etcd"})
    EXPECT_GT(rows[0].at("cpu_seconds").at(role), 0);
  for (const json& row : rows) {
    EXPECT_EQ(row.at("ops"), rows[0].at("ops"));
    EXPECT_GT(row.at("cpu_seconds").at("servers"), 0);
  }
  EXPECT_GT(table.at("summary").at("main").at("over_valkey"), 0);
}

TEST(Compare, RunsTheFleetsTickOnBothStores) {
  const json table = figures_of(
      support::run(Arguments{support::program("tessera"), "compare", "--json", "--cases", "fleet-tick",
                             "--keys", "2000", "--clients", "1", "--warmup", "0", "--seconds", "0.5"}));
  ASSERT_EQ(table.at("rows").size(), 2);
  for (const json& row : table.at("rows")) EXPECT_EQ(row.at("ops"), 10 * 972);
}

TEST(Measure, RunsEachScenario) {
  const Arguments load{"--clients", "3", "--rate", "3000", "--warmup", "0"};
  for (const auto& [scenario, figure] : std::vector<std::pair<Arguments, std::string>>{
           {Arguments{"failover", "--fault", "kill-with-keeper"} + kSmall, "seconds_until_whole"},
           {Arguments{"counter", "--incrementers", "4"} + kSmall, "others_p99_us"},
           {Arguments{"poller"} + kSmall, "slow_longest_ms"},
           {Arguments{"calls", "--sizes", "8,70000", "--data", "4MiB"} + kSmall, "round_trips"},
           {Arguments{"churn", "--full", "1", "--turnovers", "0.01", "--memory", "256MiB"} + load,
            "used_growth"}}) {
    const Ran ran = support::run(Arguments{support::program("tessera"), "measure"} + scenario);
    EXPECT_EQ(ran.code, 0) << ran;
    EXPECT_THAT(ran.out, ContainsRegex(figure + "=[0-9]"));
  }
}

// The demo runs with a temporary folder of its own, which its nodes' command lines name.
class Demo : public testing::Test {
 protected:
  Arguments command(const std::string& seconds) const {
    return {"env", marker, support::program("tessera"), "demo", "--seconds", seconds};
  }

  int processes() const {
    int count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      std::string line;
      std::getline(std::ifstream(entry.path() / "cmdline"), line);
      if (line.find(folder.path()) != std::string::npos) ++count;
    }
    return count;
  }

  support::TempDir folder;
  std::string marker = "TMPDIR=" + folder.path().string();
};

TEST_F(Demo, LosesNothingAndLeavesNothing) {
  const Ran ran = support::run(command("4"));
  EXPECT_EQ(ran.code, 0) << ran;
  for (const char* line : {"is killed", "wrong answers: +0\n", "lost writes: +0\n", "longest wait: +[0-9]",
                           "whole again in: +[0-9]", "memory ratio: +1"}) {
    EXPECT_THAT(ran.out, ContainsRegex(line));
  }
  EXPECT_EQ(processes(), 0);
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
}

TEST_F(Demo, LeavesNothingAfterCtrlC) {
  for (const std::string moment : {"Starting", "operations  errors"}) {
    support::Process demo(command("60"));
    ASSERT_TRUE(
        support::eventually([&] { return demo.out().find(moment) != std::string::npos && processes() > 0; }));
    kill(-demo.pid(), SIGINT);  // A terminal signals the whole process group.
    EXPECT_EQ(demo.wait().code, 128 + SIGINT);
    EXPECT_EQ(processes(), 0);
    EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
  }
}

}  // namespace
}  // namespace tessera
