// Clients go on using a server that the cluster has replaced.
#include <csignal>

#include "faults/story.h"

namespace tessera::faults {
namespace {

std::set<std::string> servers_but(const Story& story, const std::string& server) {
  std::set<std::string> others(story.testbed.servers().begin(), story.testbed.servers().end());
  others.erase(server);
  return others;
}

// Clients 0 and 1 still reach the old home. Clients 2 and 3 move to the new one, and write the same keys.
void cut_home_off(Story& story, const std::vector<pid_t>& clients, const std::string& home) {
  std::set<pid_t> far_side = story.testbed.keeper_pids();
  far_side.insert({clients[2], clients[3]});
  story.network.add({{home}, far_side});
}

TEST(StaleView, ClientsStillReachTheReplacedHome) {
  Story story;
  story.store_in_stripes();
  const std::vector<pid_t> clients = story.start_load();

  const std::string home = story.testbed.roles().home;
  cut_home_off(story, clients, home);
  story.testbed.wait_until_dropped(home);
  story.load.advance(2000);
  story.network.heal();
  story.testbed.wait_until_healed();
  story.work();
  story.expect_promises_kept();
}

TEST(StaleView, ClientsReachOnlyTheReplacedHome) {
  Story story;
  story.store_in_stripes();
  const std::vector<pid_t> clients = story.start_load();

  const std::string home = story.testbed.roles().home;
  cut_home_off(story, clients, home);
  story.network.add({servers_but(story, home), {clients[0], clients[1]}});
  story.load.advance(2000, {clients[2], clients[3]});
  story.testbed.wait_until_dropped(home);
  story.network.heal();
  story.testbed.wait_until_healed();
  story.work();
  story.expect_promises_kept();
}

TEST(StaleView, ClientSleepsThroughFailoversAndTheReuseOfItsMemory) {
  Story story({.memory = "256MiB"}, 20'000);
  story.store_in_stripes();
  std::vector<pid_t> awake = story.start_load();

  // It falls asleep with writes on their way, which are delivered when it wakes.
  const pid_t sleeper = awake.back();
  awake.pop_back();
  story.network.add({servers_but(story, ""), {sleeper}, Way::kRequests, Obstacle::kCut, 50'001});
  ASSERT_TRUE(rig::eventually([&] { return story.network.bytes_held() > 0; }));
  story.load.signal(sleeper, SIGSTOP);

  for (int failover = 0; failover < 3; ++failover) {
    // Frozen, not killed, so that the sleeper's connections to it stay open.
    const std::string home = story.testbed.roles().home;
    story.cluster.stop(home);
    story.testbed.wait_until_dropped(home);
    story.cluster.cont(home);
    story.testbed.wait_until_healed();
    for (int rewrite = 0; rewrite < 3; ++rewrite) story.stored.sweep(TESSERA_PUT);
    story.load.advance(500, awake);
  }

  story.network.heal();
  story.load.signal(sleeper, SIGCONT);
  story.work();
  story.expect_nothing_lost();
}

}  // namespace
}  // namespace tessera::faults
