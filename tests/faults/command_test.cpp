// `tessera chaos` as an operator runs it.
#include <csignal>

#include "faults/story.h"
#include "support/local_cluster.h"

namespace tessera::faults {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

rig::Ran chaos(rig::Arguments arguments) {
  arguments.insert(arguments.begin(), {support::program("tessera"), "chaos"});
  return rig::run(arguments);
}

class RandomFaults : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Parities, RandomFaults, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(RandomFaults, BreakNoPromise) {
  const rig::Ran ran = chaos(
      {"--seed=1", "--seconds=25", "--clients=4", "--rate=6000", "--code=4+" + std::to_string(GetParam())});
  EXPECT_EQ(ran.code, 0) << ran;
  EXPECT_THAT(ran.out, ContainsRegex("PASSED: .* [1-9][0-9]* shard failovers"));
}

TEST(Chaos, TradesConserveEveryCoinAndItem) {
  const rig::Ran ran =
      chaos({"--trades", "--seed=1", "--seconds=12", "--clients=3", "--rate=1500", "--keys=2000"});
  EXPECT_EQ(ran.code, 0) << ran;
  EXPECT_THAT(ran.out, ContainsRegex("PASSED: .* [1-9][0-9]* trades; .* [1-9][0-9]* shard failovers"));
}

TEST(Chaos, LeavesNoClusterBehindWhenItIsKilled) {
  const rig::TempDir temporary;
  rig::Process run({"env", "TMPDIR=" + temporary.path().string(), support::program("tessera"), "chaos"});
  std::filesystem::path pid_file;
  ASSERT_TRUE(rig::eventually([&] {
    for (const auto& dir : std::filesystem::directory_iterator(temporary.path())) {
      if (std::filesystem::exists(dir.path() / "pids/keeper-0.pid"))
        pid_file = dir.path() / "pids/keeper-0.pid";
    }
    return !pid_file.empty();
  }));
  const std::string keeper = "/proc/" + std::to_string(std::stoi(rig::read_file(pid_file))) + "/exe";
  ASSERT_TRUE(std::filesystem::exists(keeper));
  run.signal(SIGKILL);
  EXPECT_TRUE(rig::eventually([&] { return !std::filesystem::exists(pid_file); }));
  EXPECT_FALSE(std::filesystem::exists(keeper));
}

TEST(Record, CheckSeesWritesThatAreLostBehindItsBack) {
  const support::LocalCluster cluster;
  const auto record = [&](const std::string& client, const std::string& what) {
    std::string file = cluster.dir() / client;
    const rig::Ran ran = cluster.tessera(
        {"chaos", "record", "--prefix=p", "--keys=100", "--history", file, "--client", client, what});
    EXPECT_EQ(ran.code, 0) << ran;
    return file;
  };
  const std::string filled = record("1", "--sweep=put");
  const std::string loaded = record("2", "--seconds=1");
  const rig::Ran right = chaos({"check", filled, loaded, record("3", "--sweep=get")});
  EXPECT_EQ(right.code, 0) << right;

  record("4", "--sweep=del");
  const rig::Ran wrong = chaos({"check", filled, loaded, record("5", "--sweep=get")});
  EXPECT_EQ(wrong.code, 1) << wrong;
  EXPECT_THAT(wrong.out, HasSubstr("key \"pcold:"));
}

TEST(Record, RefusesBadInput) {
  EXPECT_EQ(chaos({"--code=4+0"}).code, 2);
  EXPECT_EQ(chaos({"--servers=4"}).code, 2);
  EXPECT_EQ(chaos({"check", support::program("tessera")}).code, 2);
  EXPECT_EQ(chaos({"record", "--prefix=p", "--client=1", "--history", support::program("tessera")}).code, 2);
}

}  // namespace
}  // namespace tessera::faults
