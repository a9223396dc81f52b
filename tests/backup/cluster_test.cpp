// `tessera backup` and `tessera restore` on real clusters.
#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "backup/crew.h"
#include "backup/writer.h"
#include "support/local_cluster.h"
#include "tessera/tessera.hpp"

namespace tessera::backup {
namespace {

using support::LocalCluster;
using support::Ran;
using testing::HasSubstr;

using Contents = std::map<std::string, std::pair<std::string, int64_t>>;

MATCHER_P(exits_with, code, "") { return arg.code == code; }

Contents sample(int keys, size_t value_bytes) {
  Contents contents;
  for (int i = 0; i < keys; ++i) {
    contents["key:" + std::to_string(i)] = {
        std::to_string(i) + std::string(i % value_bytes, static_cast<char>(i)),
        i % 3 == 0 ? unix_ms() + 3'600'000 + i : 0};
  }
  return contents;
}

void load(const LocalCluster& cluster, const Contents& contents) {
  std::vector<Request> puts;
  for (const auto& [key, item] : contents) {
    puts.push_back(Request::put(key, item.first));
    if (item.second != 0) puts.back().expire_at(item.second);
  }
  for (const Answer& answer : Client({cluster.config()}).call_all(puts))
    ASSERT_EQ(answer.status, TESSERA_OK) << answer.message;
}

Contents contents_of(const LocalCluster& cluster) {
  Contents contents;
  const auto keep = [&](const ScanEntry& entry) { contents[entry.key] = {entry.value, entry.expires_at_ms}; };
  const Answer end = Client({cluster.config()}).scan("", keep, true);
  EXPECT_EQ(end.status, TESSERA_OK) << end.message;
  return contents;
}

void write_backup(const std::string& path, const Contents& contents) {
  Writer writer(path, unix_ms());
  BlockBuilder block;
  for (const auto& [key, item] : contents) {
    block.add({key, item.first, item.second});
    if (block.full() || key == contents.rbegin()->first) writer.append(block);
  }
  writer.commit();
}

class Backup : public testing::Test {
 protected:
  // The size of the file that a backup is writing, or -1 if there is none.
  int64_t partial_bytes() const {
    for (const auto& entry : std::filesystem::directory_iterator(cluster.dir())) {
      std::error_code renamed;
      if (entry.path().string().starts_with(file + ".partial"))
        return static_cast<int64_t>(entry.file_size(renamed));
    }
    return -1;
  }

  support::Arguments redirected(const std::string& redirections, const support::Arguments& words) const {
    support::Arguments command = {"sh", "-c", R"(exec "$@" )" + redirections, "sh"};
    std::ranges::copy(cluster.command(words), std::back_inserter(command));
    return command;
  }

  LocalCluster cluster;
  std::string file = cluster.dir() / "backup";
};

TEST_F(Backup, MovesEverythingToAClusterOfAnotherShape) {
  Contents contents = sample(20'000, 2000);
  contents[std::string("\0\xff", 2)] = {"", 0};
  contents[""] = {"of the empty key", 0};
  for (const char fill : {'a', 'b', 'c'}) {
    contents[std::string(TESSERA_MAX_KEY_BYTES, fill)] = {std::string(TESSERA_MAX_VALUE_BYTES, fill), 0};
  }
  load(cluster, contents);
  cluster.tessera({"del", "key:7"});
  contents.erase("key:7");
  ASSERT_THAT(cluster.tessera({"backup", file, "--threads", "16"}), exits_with(0));

  const LocalCluster other({"--servers", "4", "--code", "2+1", "--shards", "3", "--memory", "256MiB"});
  const Ran restored = other.tessera({"restore", file});
  ASSERT_THAT(restored, exits_with(0));
  EXPECT_THAT(restored.out, HasSubstr("restored 20004 keys"));
  EXPECT_TRUE(contents_of(other) == contents);
}

TEST_F(Backup, GoesThroughAPipeWithItsRequestIds) {
  load(cluster, sample(2000, 2000));
  ASSERT_THAT(cluster.tessera({"incr", "gold", "--request-id", "order"}), exits_with(0));
  const Ran piped = cluster.tessera({"backup", "-"});
  ASSERT_THAT(piped.err, HasSubstr("backed up 2001 keys"));
  const LocalCluster other;
  EXPECT_THAT(other.tessera({"restore", "-"}, piped.out.substr(0, piped.out.size() - 1)), exits_with(2));
  ASSERT_THAT(other.tessera({"restore", "-"}, piped.out), exits_with(0));
  EXPECT_EQ(other.tessera({"incr", "gold", "--request-id", "order"}).out, "1\n");
  EXPECT_TRUE(contents_of(other) == contents_of(cluster));
}

TEST_F(Backup, IsWrittenAndRestoredInParts) {
  const Contents contents = sample(2000, 2000);
  load(cluster, contents);
  // It only borrows a free port.
  cluster.start("archiver-0");
  cluster.kill("archiver-0");
  const std::string address = cluster.address("archiver-0");
  support::Process second(cluster.command({"backup", file + "-2/", "--part", "2/2", "--join", address}));
  ASSERT_THAT(cluster.tessera({"backup", file + "/", "--part", "1/2", "--listen", address}), exits_with(0));
  ASSERT_THAT(second.wait(), exits_with(0));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).err, HasSubstr("lacks a shard"));

  for (int i = 0; i < 6; ++i) cluster.kill("memd-" + std::to_string(i));
  for (int i = 0; i < 6; ++i) cluster.start("memd-" + std::to_string(i));
  ASSERT_THAT(cluster.tessera({"accept-loss", "--yes"}), exits_with(0));
  for (const char* part : {"1/3", "2/3", "3/3"})
    ASSERT_THAT(cluster.tessera(
                    {"restore", file, file + "-2", "--part", part, "--keep-existing", "--without-archive"}),
                exits_with(0));
  EXPECT_EQ(Client({cluster.config()}).get("key:1").status, TESSERA_LOST);
  EXPECT_THAT(cluster.tessera({"restore", "--finish"}), exits_with(1));
  EXPECT_THAT(cluster.tessera({"restore", "--finish", "--without-archive"}).err,
              HasSubstr("BACKUP --finish"));
  ASSERT_THAT(cluster.tessera({"restore", file, file + "-2", "--finish", "--without-archive"}),
              exits_with(0));
  EXPECT_TRUE(contents_of(cluster) == contents);
}

TEST_F(Backup, AScanNeedsNoConnectionFromTheKeepers) {
  load(cluster, sample(100, 100));
  ASSERT_THAT(cluster.tessera({"backup", file, "--scan"}), exits_with(0));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("100 keys, begun"));
}

TEST_F(Backup, HoldsWhatWasAcknowledgedWhileWritersRunAndAHomeDies) {
  Contents contents = sample(30'000, 2000);
  load(cluster, contents);
  constexpr int kCounters = 200;
  std::atomic<int64_t> acknowledged = 0;  // Every counter has reached it.
  std::jthread writer([&](const std::stop_token& stop) {
    Client client({cluster.config()});
    for (int64_t round = 1; !stop.stop_requested(); ++round) {
      bool all = true;
      for (int i = 0; i < kCounters; ++i)
        all &= client.put("counter:" + std::to_string(i), std::to_string(round)).status == TESSERA_OK;
      if (all) acknowledged = round;
    }
  });
  ASSERT_TRUE(support::eventually([&] { return acknowledged >= 3; }));

  const std::string home = cluster.node_at(cluster.status()["shards"][0]["home"]);
  const int64_t before = acknowledged;
  support::Process backup(cluster.command({"backup", file, "--threads", "1"}));
  ASSERT_TRUE(support::eventually([&] { return partial_bytes() > 0 || !backup.running(); }));
  cluster.kill(home);
  ASSERT_THAT(backup.wait(), exits_with(0));
  writer = {};

  const LocalCluster other;
  ASSERT_THAT(other.tessera({"restore", file}), exits_with(0));
  Contents restored = contents_of(other);
  for (int i = 0; i < kCounters; ++i) {
    const auto counter = restored.extract("counter:" + std::to_string(i));
    ASSERT_FALSE(counter.empty());
    EXPECT_GE(std::stoll(counter.mapped().first), before);
  }
  EXPECT_TRUE(restored == contents);
}

TEST_F(Backup, ARestoreOutlivesTheDeathOfAHome) {
  const Contents contents = sample(100'000, 2000);
  write_backup(file, contents);
  const std::string home = cluster.node_at(cluster.status()["shards"][0]["home"]);
  Client client({cluster.config()});
  support::Process restore(cluster.command({"restore", file, "--threads", "1"}));
  ASSERT_TRUE(support::eventually([&] { return client.get(contents.begin()->first).found(); }));
  cluster.kill(home);
  ASSERT_THAT(restore.wait(), exits_with(0));
  EXPECT_TRUE(contents_of(cluster) == contents);
}

TEST_F(Backup, ADamagedFileChangesNothing) {
  write_backup(file, sample(5000, 2000));
  std::string bytes = support::read_file(file);
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("5000 keys"));
  support::write_file(file, bytes.substr(0, bytes.size() - 1));
  EXPECT_THAT(cluster.tessera({"restore", file}), exits_with(2));
  bytes[bytes.size() - 100] ^= 1;
  support::write_file(file, bytes);
  EXPECT_THAT(cluster.tessera({"restore", file}), exits_with(2));
  EXPECT_TRUE(contents_of(cluster).empty());
}

TEST_F(Backup, LiveKeysAreReplacedOnlyOnRequest) {
  write_backup(file, {{"both", {"old", 0}}, {"saved", {"old", 0}}, {"expired", {"old", 1}}});
  const Contents live = {{"both", {"new", 0}}, {"expired", {"new", 0}}};
  load(cluster, live);
  EXPECT_THAT(cluster.tessera({"restore", file}), exits_with(1));
  EXPECT_EQ(contents_of(cluster), live);

  Contents expected = live;
  expected["saved"] = {"old", 0};
  EXPECT_THAT(cluster.tessera({"restore", file, "--keep-existing"}).out,
              HasSubstr("1 keys, skipped 1 expired and 1 existing"));
  EXPECT_EQ(contents_of(cluster), expected);
  expected["both"] = {"old", 0};
  EXPECT_THAT(cluster.tessera({"restore", file, "--overwrite"}), exits_with(0));
  EXPECT_EQ(contents_of(cluster), expected);
}

TEST_F(Backup, AnEarlierOneIsReplacedOnlyOnRequest) {
  write_backup(file, {{"saved", {"old", 0}}});
  EXPECT_THAT(cluster.tessera({"backup", file}), exits_with(1));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("1 keys"));
  EXPECT_EQ(partial_bytes(), -1);
  EXPECT_THAT(cluster.tessera({"backup", file, "--overwrite"}), exits_with(0));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("0 keys"));
}

TEST_F(Backup, ItIsTheWayBackAfterEveryServerHasRestarted) {
  const Contents contents = sample(1000, 2000);
  load(cluster, contents);
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  for (int i = 0; i < 6; ++i) cluster.kill("memd-" + std::to_string(i));
  for (int i = 0; i < 6; ++i) cluster.start("memd-" + std::to_string(i));
  ASSERT_TRUE(support::eventually([&] { return cluster.tessera({"accept-loss", "--yes"}).code == 0; }));
  EXPECT_THAT(cluster.tessera({"restore", file}).err, HasSubstr("--without-archive"));
  ASSERT_THAT(cluster.tessera({"restore", file, "--without-archive"}), exits_with(0));
  EXPECT_TRUE(contents_of(cluster) == contents);
}

TEST_F(Backup, OneThatFailsLeavesTheLastFileAlone) {
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  const std::string earlier = support::read_file(file);
  for (int i = 0; i < 6; ++i) cluster.kill("memd-" + std::to_string(i));
  EXPECT_THAT(cluster.tessera({"backup", file, "--overwrite"}), exits_with(3));
  EXPECT_EQ(support::read_file(file), earlier);
  EXPECT_EQ(partial_bytes(), -1);
}

TEST_F(Backup, OneThatIsInterruptedLeavesNoFile) {
  cluster.stop("keeper-0");
  cluster.stop("keeper-1");
  cluster.kill(cluster.node_at(cluster.status()["shards"][0]["home"]));  // So that it cannot finish.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    support::Process backup(cluster.command({"backup", file}));
    ASSERT_TRUE(
        support::eventually([&] { return backup.err().find("backing up: 0 keys") != std::string::npos; }));
    backup.signal(signal);
    const Ran ran = backup.wait();
    EXPECT_THAT(ran, exits_with(3));
    EXPECT_THAT(ran.err, HasSubstr("interrupted"));
    EXPECT_FALSE(std::filesystem::exists(file));
    EXPECT_EQ(partial_bytes(), -1);
  }
}

TEST_F(Backup, ItsProgressStaysOutOfTheFileWhenStandardErrorIsClosed) {
  load(cluster, sample(100, 100));
  cluster.stop("keeper-0");
  cluster.stop("keeper-1");
  const std::string home = cluster.node_at(cluster.status()["shards"][0]["home"]);
  cluster.kill(home);  // It waits, and shows its progress.
  support::Process backup(redirected("<&- 2>&-", {"backup", file}));
  std::this_thread::sleep_for(std::chrono::seconds(2));
  cluster.start(home);
  cluster.cont("keeper-0");
  cluster.cont("keeper-1");
  ASSERT_THAT(backup.wait(), exits_with(0));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}), exits_with(0));
}

TEST_F(Backup, OneThatHasReplacedTheFileSucceedsThoughItCannotSaySo) {
  write_backup(file, {{"saved", {"old", 0}}});
  EXPECT_THAT(support::run(redirected(">/dev/full", {"backup", file, "--overwrite"})), exits_with(0));
  EXPECT_THAT(cluster.tessera({"restore", "--check", file}).out, HasSubstr("0 keys"));
  EXPECT_EQ(partial_bytes(), -1);
}

TEST_F(Backup, ARollbackDropsTheRequestIdsOfWhatItUndoes) {
  const auto order = [this](const std::string& key) {
    return Client({cluster.config()}).call(Request::increment(key, 50).request_id("order")).counter;
  };
  load(cluster, {{"gold", {"100", 0}}});
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  ASSERT_EQ(order("gold"), 150);
  ASSERT_EQ(order("new"), 50);
  ASSERT_THAT(cluster.tessera({"del", "new"}), exits_with(0));
  ASSERT_THAT(cluster.tessera({"restore", file, "--overwrite"}), exits_with(0));
  order("gold");
  order("new");
  EXPECT_EQ(contents_of(cluster), Contents({{"gold", {"150", 0}}, {"new", {"50", 0}}}));
}

TEST_F(Backup, LostKeysTakeNoWriteUntilARestoreHasFinished) {
  load(cluster, {{"saved", {"5000", 0}}});
  ASSERT_THAT(cluster.tessera({"backup", file}), exits_with(0));
  load(cluster, {{"later", {"1", 0}}});
  for (int i = 0; i < 6; ++i) cluster.kill("memd-" + std::to_string(i));
  for (int i = 0; i < 6; ++i) cluster.start("memd-" + std::to_string(i));
  ASSERT_THAT(cluster.tessera({"accept-loss", "--yes"}), exits_with(0));
  Client client({cluster.config()});
  EXPECT_EQ(client.put("saved", "10").status, TESSERA_LOST);
  EXPECT_EQ(client.get("later").status, TESSERA_LOST);
  ASSERT_THAT(cluster.tessera({"restore", file, "--keep-existing", "--without-archive"}), exits_with(0));
  EXPECT_EQ(contents_of(cluster), Contents({{"saved", {"5000", 0}}}));
  EXPECT_EQ(client.put("later", "2").status, TESSERA_OK);
}

TEST(Restore, SaysHowFarItGotWhenTheClusterFills) {
  const LocalCluster small({"--servers", "4", "--code", "2+1", "--memory", "256MiB"});
  const std::string file = small.dir() / "backup";
  {
    Writer writer(file, unix_ms());
    BlockBuilder block;
    const std::string value(100'000, 'v');
    for (int i = 0; i < 7000; ++i) {
      block.add({std::to_string(i), value});
      writer.append(block);
    }
    writer.commit();
  }
  const Ran ran = small.tessera({"restore", file});
  EXPECT_THAT(ran, exits_with(1));
  EXPECT_THAT(ran.err, testing::AllOf(HasSubstr("full"), HasSubstr("of 7000 keys")));
}

}  // namespace
}  // namespace tessera::backup
