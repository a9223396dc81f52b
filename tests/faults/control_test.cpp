// The keepers or etcd fail. Neither is on the path of a request, and neither holds data.
#include <csignal>
#include <thread>

#include "faults/story.h"

namespace tessera::faults {
namespace {

namespace fs = std::filesystem;

// Several times the life of a keeper's lease in etcd.
constexpr uint64_t kOperationsInAWhile = 6 * kClientRate;

void fail_home_over(Story& story) {
  story.cluster.restart(story.testbed.roles().home);
  story.work();
  story.testbed.wait_until_healed();
}

void lose_the_home_while_nobody_watches(bool restarts) {
  Story story;
  story.store_in_stripes();
  const std::vector<pid_t> clients = story.start_load();

  const std::string home = story.testbed.roles().home;
  story.kill_together(story.testbed.keepers());
  for (const pid_t client : clients) ::kill(client, SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(2500));
  for (const pid_t client : clients) ::kill(client, SIGCONT);
  ASSERT_TRUE(rig::eventually([&] { return story.cluster.status()["shards"][0]["unvouched"] == true; }));
  story.cluster.kill(home);  // Nobody is there to see it.
  if (!restarts) story.testbed.network().close_relay(home);
  story.cluster.start("keeper-0");
  // To this keeper, the standby may have gone back to a snapshot, and the home may be behind a firewall.
  ASSERT_TRUE(rig::eventually([&] {
    return story.cluster.tessera({"accept-loss"}).err.find("wait for the log on") != std::string::npos;
  }));
  if (restarts) {
    story.cluster.start(home);
  } else {
    story.tessera({"accept-loss", "--yes", "--switched-off"});
  }
  story.work();
  story.cluster.wait_until_whole();
  story.expect_promises_kept();
}

TEST(Control, EveryKeeperIsDownForAWhile) {
  Story story;
  story.store_in_stripes();
  story.start_load();

  const std::string home = story.testbed.roles().home;
  story.kill_together(story.testbed.keepers());
  ASSERT_TRUE(rig::eventually([&] { return story.cluster.status()["shards"][0]["unvouched"] == true; }));
  story.cluster.kill(home);  // Nobody is there to see it.
  story.testbed.network().close_relay(home);
  story.cluster.start("keeper-0");
  story.work();
  story.cluster.wait_until_whole();
  story.expect_promises_kept();
}

TEST(Control, TheHomeRestartsAfterNobodyHasWatched) { lose_the_home_while_nobody_watches(true); }

TEST(Control, TheHomeIsDeadForGoodAfterNobodyHasWatched) { lose_the_home_while_nobody_watches(false); }

TEST(Control, EtcdIsDownForAWhile) {
  Story story;
  story.store_in_stripes();
  story.start_load();

  story.cluster.kill("etcd");
  story.load.advance(kOperationsInAWhile);
  story.cluster.start("etcd");
  fail_home_over(story);
  story.expect_promises_kept();
}

TEST(Control, KeeperWakesAfterItsSuccessorHasFailedOver) {
  Story story;
  story.store_in_stripes();
  story.start_load();

  const std::string keeper = story.testbed.roles().keeper;
  story.cluster.stop(keeper);
  fail_home_over(story);
  story.cluster.cont(keeper);
  story.work();
  fail_home_over(story);
  story.expect_promises_kept();
}

// Runs on the damaged etcd for a while, takes the way back, and shows that failover works again.
void recover(Story& story) {
  story.cluster.start("etcd");
  story.load.advance(kOperationsInAWhile);
  story.expect_stored_keys_intact();

  story.tessera({"recover-etcd"});
  story.testbed.wait_until_healed();
  fail_home_over(story);
  story.expect_promises_kept();
}

TEST(Control, EtcdLosesItsDisk) {
  Story story;
  story.store_in_stripes();
  story.start_load();
  fail_home_over(story);

  story.cluster.kill("etcd");
  fs::remove_all(story.cluster.dir() / "etcd");
  recover(story);
}

TEST(Control, EtcdIsRestoredFromAnOldCopy) {
  Story story;
  const fs::path data = story.cluster.dir() / "etcd";
  const fs::path copy = story.cluster.dir() / "etcd-copy";
  story.cluster.stop("etcd");
  fs::copy(data, copy, fs::copy_options::recursive);
  story.cluster.cont("etcd");

  story.store_in_stripes();
  story.start_load();
  fail_home_over(story);

  story.cluster.kill("etcd");
  fs::remove_all(data);
  fs::rename(copy, data);
  recover(story);
}

}  // namespace
}  // namespace tessera::faults
