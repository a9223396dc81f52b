// The programs of examples/, run as their comments say.
#include <gmock/gmock.h>

#include <csignal>
#include <list>
#include <set>
#include <tessera/tessera.hpp>

#include "support/local_cluster.h"

namespace tessera {
namespace {

using support::Arguments;
using support::Process;
using testing::EndsWith;
using testing::HasSubstr;

class Examples : public testing::Test {
 protected:
  Arguments example(const std::string& name, Arguments arguments = {}) const {
    arguments.insert(arguments.begin(), {"/usr/bin/env", "TESSERA_CONFIG=" + cluster.config(),
                                         support::program("example_" + name)});
    return arguments;
  }

  void give(const std::string& player, const std::string& inventory) {
    ASSERT_EQ(client.put("player:" + player, inventory).status, TESSERA_OK);
  }
  std::string has(const std::string& player) { return client.get("player:" + player).value; }

  static int number_after_last(const std::string& words, const std::string& in) {
    return std::stoi(in.substr(in.rfind(words) + words.size()));
  }

  support::LocalCluster cluster;
  Client client{{.config_path = cluster.config()}};
};

TEST(Readme, ShowsTheHelloExample) {
  const std::string hello = rig::read_file(TESSERA_SOURCE_DIR "/examples/hello.cpp");
  EXPECT_THAT(rig::read_file(TESSERA_SOURCE_DIR "/README.md"), HasSubstr("```cpp\n" + hello + "```\n"));
}

TEST_F(Examples, HelloPrintsWhatItStored) { EXPECT_EQ(support::run(example("hello")).out, "sword\n"); }

TEST_F(Examples, ANewOwnerGoesOnFromTheLastSaveAndTheOldOneStops) {
  Process old_owner(example("match_state", {"match:7", "a", "1000000"}));
  ASSERT_TRUE(support::eventually([&] { return old_owner.out().find("saved") != std::string::npos; }));
  cluster.kill("memd-0");
  const int before_loss = number_after_last("saved ", old_owner.out());
  ASSERT_TRUE(
      support::eventually([&] { return number_after_last("saved ", old_owner.out()) > before_loss + 3; }));
  old_owner.signal(SIGSTOP);

  const int saved = number_after_last("saved ", old_owner.out());
  const std::string last_tick = std::to_string(saved + 1000);
  const Process new_owner(example("match_state", {"match:7", "b", last_tick}));
  ASSERT_TRUE(support::eventually([&] { return new_owner.out().find("saved") != std::string::npos; }));
  EXPECT_GE(number_after_last("took over at ", new_owner.out()), saved);

  old_owner.signal(SIGCONT);
  const support::Ran ran = old_owner.wait();
  EXPECT_THAT(ran.out, EndsWith("replaced\n"));
  EXPECT_LE(number_after_last("saved ", ran.out), number_after_last("took over at ", new_owner.out()));
  EXPECT_THAT(client.get("match:7").value, EndsWith(" b"));
}

TEST_F(Examples, AMatchEndsWithItsLastTickSaved) {
  EXPECT_THAT(support::run(example("match_state", {"match:8", "a", "5"})).out,
              EndsWith("saved 5\nfinished\n"));
  EXPECT_EQ(client.get("match:8").value, "5 a");
}

TEST_F(Examples, EachOrderIsBoughtOnceThoughBuyersAndAServerDie) {
  give("ann", "gold 205");
  for (int order = 0; order < 20; ++order) {
    const Arguments buy = example("purchase", {"ann", "potion", "10", "order-" + std::to_string(order)});
    std::optional<Process> doomed(buy);
    Process first(buy);
    Process second(buy);
    if (order == 10) cluster.kill("memd-0");
    EXPECT_EQ(first.wait().code, 0);
    doomed.reset();
    EXPECT_EQ(second.wait().code, 0);
    EXPECT_EQ(support::run(buy).out, "bought\n");
  }
  EXPECT_EQ(support::run(example("purchase", {"ann", "potion", "10", "one-more"})).out, "not enough gold\n");
  EXPECT_EQ(has("ann"), "gold 5 potion 20");
}

TEST_F(Examples, WhatAnInventoryCannotHoldIsRefusedAndDestroysNothing) {
  give("ann", "gold 100 sword 3");
  give("bo", "gold 50 iron helm 1 shield 1");
  EXPECT_EQ(support::run(example("purchase", {"ann", "iron helm", "10", "order-1"})).code, 2);
  EXPECT_EQ(support::run(example("purchase", {"ann", "bow", "10", ""})).code, 2);
  EXPECT_EQ(support::run(example("trade", {"trade 1", "ann", "sword", "bo", "shield"})).code, 2);
  EXPECT_EQ(support::run(example("purchase", {"bo", "bow", "10", "order-2"})).code, 1);
  EXPECT_EQ(support::run(example("trade", {"trade-2", "ann", "sword", "bo", "gold"})).code, 1);
  EXPECT_EQ(has("ann"), "gold 100 sword 3");
  EXPECT_EQ(has("bo"), "gold 50 iron helm 1 shield 1");
}

TEST_F(Examples, ATradeHappensOnceAfterWhicheverMessageItsProcessDies) {
  for (const bool possible : {true, false}) {
    std::set<std::string> left_by_the_dead;
    for (int sends = 1, died = 1; died != 0; ++sends) {
      give("ann", "sword 2");
      give("bo", possible ? "shield 2" : "gold 1");
      const Arguments trade = example(
          "trade", {(possible ? "yes" : "no") + std::to_string(sends), "ann", "sword", "bo", "shield"});
      Arguments doomed = trade;
      doomed.insert(doomed.begin() + 1,
                    {"LD_PRELOAD=" DIE_AFTER_SEND, "DIE_AFTER_SENDS=" + std::to_string(sends)});
      died = support::run(doomed).code == 128 + SIGKILL ? 1 : 0;
      if (died != 0) left_by_the_dead.insert(has("ann"));
      std::list<Process> rivals;
      for (int i = 0; i < 3; ++i) rivals.emplace_back(trade);
      for (Process& rival : rivals) EXPECT_EQ(rival.wait().out, possible ? "committed\n" : "cancelled\n");
      EXPECT_EQ(has("ann"), possible ? "shield 1 sword 1" : "sword 2");
      EXPECT_EQ(has("bo"), possible ? "shield 1 sword 1" : "gold 1");
    }
    EXPECT_EQ(left_by_the_dead.size(), possible ? 2 : 1) << "it must die both before and after its commit";
  }
}

}  // namespace
}  // namespace tessera
