// `tessera backup --continuous` on real clusters.
#include <csignal>
#include <random>

#include "backup/continuous.h"
#include "backup/failure.h"
#include "backup/fixture.h"

namespace tessera::backup {
namespace {

using namespace std::chrono_literals;

class ContinuousBackup : public testing::Test {
 protected:
  void start(const std::string& keep = "1h") {
    backup.emplace(cluster.command({"backup", path, "--continuous", "--keep", keep, "--threads", "2"}));
  }

  // Waits for a restore point from after this call.
  std::unique_ptr<Image> next_point() {
    const int64_t now_ms = unix_ms();
    std::unique_ptr<Image> image;
    const auto arrived = [&] {
      try {
        image = open_image(path);
      } catch (const Failure&) {  // There is none yet.
        return !backup->running();
      }
      return image->point().time_ms > now_ms + 5 || !backup->running();
    };
    if (!support::eventually(arrived) || !backup->running()) throw std::runtime_error(backup->err());
    return image;
  }

  void expect_next_point_to_hold(const Relay& relay, const Contents& rest) {
    const Relay::Laps before = relay.acknowledged();
    Contents contents = contents_of(*next_point());
    Relay::expect_an_instant(contents, before);
    std::erase_if(contents, [](const auto& each) { return each.first.starts_with("relay:"); });
    EXPECT_TRUE(contents == rest);
  }

  LocalCluster cluster;
  std::string path = cluster.dir() / "backups";
  std::optional<support::Process> backup;
};

TEST_F(ContinuousBackup, EveryPointIsAnInstantThroughFailoversGapsAndItsOwnCrash) {
  Contents rest = sample(5000, 2000);
  load(cluster, rest);
  const Relay relay(cluster);
  start();
  expect_next_point_to_hold(relay, rest);

  cluster.restart(cluster.node_at(cluster.status()["shards"][0]["home"]));
  expect_next_point_to_hold(relay, rest);
  cluster.wait_until_whole();
  cluster.restart(cluster.node_at(cluster.status()["shards"][0]["standbys"][0]));
  expect_next_point_to_hold(relay, rest);

  // More than the logs hold is written while it is frozen, which must hold no writer up.
  backup->signal(SIGSTOP);
  for (const size_t value_bytes : {20'000, 19'000, 18'000}) load(cluster, rest = sample(10'000, value_bytes));
  load(cluster, rest = sample(10'000, 100));
  backup->signal(SIGCONT);
  expect_next_point_to_hold(relay, rest);

  backup.reset();
  ASSERT_EQ(Client({cluster.config()}).erase("key:1").status, TESSERA_OK);
  rest.erase("key:1");
  start();
  expect_next_point_to_hold(relay, rest);

  // The index grows.
  load(cluster, rest = sample(600'000, 10));
  expect_next_point_to_hold(relay, rest);
  backup->signal(SIGTERM);
  EXPECT_THAT(backup->wait(), exits_with(0));
  Relay::Laps laps{};
  for (const int64_t time_ms : Folder(path).point_times())
    laps = Relay::expect_an_instant(contents_of(*open_image(path, time_ms)), laps);
}

TEST_F(ContinuousBackup, EveryPointHoldsTradesWholeWhileTradersAndAHomeDie) {
  constexpr int kPlayers = 200;
  Contents players;
  for (int i = 0; i < kPlayers; ++i) players["player:" + std::to_string(i)] = {"1000", 0};
  load(cluster, players);
  const auto expect_conserved = [](const Contents& contents) {
    int64_t gold = 0;
    for (const auto& [key, item] : contents) gold += std::stoll(item.first);
    EXPECT_EQ(gold, kPlayers * 1000);
  };
  start();
  next_point();

  std::atomic<int> trades = 0;
  // Each client is closed in the middle of many trades, and leaves their intents behind.
  const auto trade = [&](const std::stop_token& stop, unsigned seed) {
    for (std::mt19937 random(seed); !stop.stop_requested();) {
      Client client({cluster.config()});
      for (int turn = 0; turn < 2000 && !stop.stop_requested(); ++turn) {
        const std::string from = "player:" + std::to_string(random() % (kPlayers / 2));
        const std::string to = "player:" + std::to_string((kPlayers / 2) + (random() % (kPlayers / 2)));
        const auto gold = static_cast<int64_t>(random() % 19) - 9;
        const std::vector steps = {Request::increment(from, -gold), Request::increment(to, gold)};
        // On a busy machine the client throttles itself, and refuses a trade as busy.
        if (client.stats().in_flight < 8)
          EXPECT_THAT(client.submit(Request::transaction(steps)), testing::AnyOf(TESSERA_OK, TESSERA_BUSY));
        for (const tessera_result& result : client.poll(100us)) trades += result.status == TESSERA_OK ? 1 : 0;
      }
    }
  };
  std::array traders{std::jthread(trade, 1), std::jthread(trade, 2), std::jthread(trade, 3)};
  for (int point = 0; point < 6; ++point) {
    if (point == 3) cluster.restart(cluster.node_at(cluster.status()["shards"][0]["home"]));
    expect_conserved(contents_of(*next_point()));
  }
  const LocalCluster other;
  ASSERT_THAT(other.tessera({"restore", path}), exits_with(0));
  expect_conserved(contents_of(other));
  traders = {};
  EXPECT_GT(trades, 100);
  const Contents live = contents_of(cluster);
  EXPECT_EQ(contents_of(*next_point()), live);
  for (const int64_t time_ms : Folder(path).point_times())
    expect_conserved(contents_of(*open_image(path, time_ms)));
}

TEST_F(ContinuousBackup, SeveralProcessesShareItsPoints) {
  const Contents rest = sample(5000, 200);
  load(cluster, rest);
  const Relay relay(cluster);
  const auto part = [&](const char* which) {
    return cluster.command({"backup", path, "--continuous", "--part", which});
  };
  backup.emplace(part("1/3"));
  const support::Process second(part("2/3"));
  std::optional<support::Process> third(std::in_place, part("3/3"));
  expect_next_point_to_hold(relay, rest);
  EXPECT_THAT(support::run(part("1/2")), exits_with(1));
  third.reset();
  cluster.restart(cluster.node_at(cluster.status()["shards"][1]["home"]));
  third.emplace(part("3/3"));
  for (int point = 0; point < 3; ++point) expect_next_point_to_hold(relay, rest);
  for (const int64_t time_ms : Folder(path).point_times())
    Relay::expect_an_instant(contents_of(*open_image(path, time_ms)));
  EXPECT_TRUE(open_image(path)->point().complete());
  EXPECT_FALSE(open_image(path + "/part-2-of-3")->point().complete());
}

TEST_F(ContinuousBackup, BringsBackTheLastSecondsAfterEveryProcessIsKilled) {
  std::optional<Relay> relay(std::in_place, cluster);
  start();
  next_point();
  const Relay::Laps promised = relay->acknowledged();
  std::this_thread::sleep_for(kLongestGapMs * 1ms);
  std::vector<std::string> nodes = {"etcd", "keeper-0", "keeper-1"};
  for (int i = 0; i < 6; ++i) nodes.push_back("memd-" + std::to_string(i));
  backup.reset();
  for (const std::string& node : nodes) cluster.kill(node);
  relay.reset();

  for (const std::string& node : nodes) cluster.start(node);
  // It starts with the machines, and must not record the empty cluster.
  ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"accept-loss", "--yes"}).code == 0; }));
  start();
  std::this_thread::sleep_for(1500ms);
  ASSERT_THAT(cluster.tessera({"restore", path, "--lost"}), exits_with(0));
  const Contents restored = contents_of(cluster);
  Relay::expect_an_instant(restored, promised);
  EXPECT_EQ(contents_of(*next_point()), restored);
}

TEST_F(ContinuousBackup, RemovesOldPointsAndRunsBesideOtherBackups) {
  const Relay relay(cluster);
  start("2s");
  const int64_t first_ms = next_point()->point().time_ms;
  EXPECT_THAT(cluster.tessera({"backup", path, "--continuous"}), exits_with(1));
  const std::string file = cluster.dir() / "once";
  while (unix_ms() < first_ms + 7000) {
    ASSERT_THAT(cluster.tessera({"backup", file, "--overwrite"}), exits_with(0));
    Relay::expect_an_instant(contents_of(*open_image(file)));
  }
  expect_next_point_to_hold(relay, {});
  backup->signal(SIGTERM);
  EXPECT_THAT(backup->wait(), exits_with(0));
  const std::vector<int64_t> times = Folder(path).point_times();
  EXPECT_GT(times.front(), first_ms);
  EXPECT_LE(times.front(), times.back() - 2000);

  const LocalCluster other;
  EXPECT_THAT(other.tessera({"backup", path, "--continuous"}), exits_with(1));
  support::write_file(path + "/erased.txt", "relay:\n");
  EXPECT_THAT(other.tessera({"restore", path}), exits_with(0));
  EXPECT_TRUE(contents_of(other).empty());
}

}  // namespace
}  // namespace tessera::backup
