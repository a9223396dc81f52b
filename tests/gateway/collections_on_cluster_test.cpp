// Collections on real processes: through a failover, backups and the archive.
#include <future>
#include <set>

#include "base/bytes.h"
#include "gateway/on_cluster.h"

namespace tessera::gateway {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class CollectionsOnCluster : public GatewayOnCluster {
 protected:
  static void fill(RawClient& redis) {
    for (const char* line : {"HSET item:hash gold 7", "SADD item:set a b", "ZADD item:zset 1.5 ann 2 bo",
                             "EXPIREAT item:zset 9999999999", "RPUSH item:old x y z",
                             "RENAME item:old item:list", "LMOVE item:list item:moved LEFT LEFT"})
      ASSERT_THAT(redis(line), testing::Not(StartsWith("-"))) << line;
    // A string with the bytes of a head.
    ASSERT_EQ(redis.call({"SET", "item:string", std::string("\0a\1\0\0\0\1\0\0\0", 10)}), "+OK\r\n");
  }

  static std::string contents(RawClient& redis) {
    std::string all;
    for (const char* line : {"HGETALL item:hash", "SMEMBERS item:set", "ZRANGE item:zset 0 -1 WITHSCORES",
                             "EXPIRETIME item:zset", "LRANGE item:list 0 -1", "LRANGE item:moved 0 -1",
                             "GET item:string", "MGET item:hash item:string", "DBSIZE"})
      all += redis(line);
    return all;
  }
};

TEST_F(CollectionsOnCluster, KeepTheirTypesInBothBackupsAndInTheArchive) {
  cluster.start("archiver-0");
  ASSERT_EQ(cluster
                .tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                          "item:", "--other-keys=absent"})
                .code,
            0);
  RawClient redis = connect();
  fill(redis);
  const std::string before = contents(redis);
  ASSERT_THAT(before, testing::Not(HasSubstr("WRONGTYPE")));
  ASSERT_TRUE(support::eventually([&] { return redis("WAITAOF 1 0 0").starts_with("*2\r\n:1"); }));
  const std::string instant = cluster.dir() / "instant";
  const std::string scanned = cluster.dir() / "scanned";
  ASSERT_EQ(cluster.tessera({"backup", instant}).code, 0);
  ASSERT_EQ(cluster.tessera({"backup", scanned, "--scan"}).code, 0);
  cluster.kill("archiver-0");

  for (const std::string& source : {instant, scanned, std::string(cluster.dir() / "archive/archiver-0")}) {
    const support::LocalCluster other;
    const Ran restored = other.tessera({"restore", source});
    ASSERT_EQ(restored.code, 0) << restored;
    const Process its_gateway(other.command({"gateway", "--port", "0", "--threads", "1", "--no-password"}));
    wait_until_it_says(its_gateway, "listening on");
    RawClient reader(std::stoi(port_of(its_gateway, "listening")));
    EXPECT_EQ(contents(reader), before) << source;
  }
}

TEST_F(CollectionsOnCluster, AreOneKeyToScansWatchesAndDeletes) {
  RawClient redis = connect();
  fill(redis);
  EXPECT_THAT(cluster.tessera({"get", "item:hash"}).err, HasSubstr("holds a collection"));
  EXPECT_EQ(cluster.tessera({"ttl", "item:hash"}).out, "never\n");
  const std::string lister =
      "import redis, sys; print(*redis.Redis(port=sys.argv[1], "
      "password=sys.argv[2]).scan_iter(_type='zset'))";
  const Ran listed = support::run({"/usr/bin/python3", "-c", lister, port(), kPassword});
  EXPECT_EQ(listed.out, "b'item:zset'\n") << listed;
  for (const char* line : {"WATCH item:set", "MULTI", "SADD item:set c"}) redis(line);
  connect()("SREM item:set a");
  EXPECT_EQ(redis("EXEC"), "*-1\r\n");
  EXPECT_THAT(redis.call({"RPUSH", "item:list", std::string(kMiB, 'x')}),
              StartsWith("-ERR one command may write at most 1 MiB"));
  EXPECT_EQ(redis("LLEN item:list"), ":2\r\n");
  EXPECT_EQ(cluster.tessera({"del", "--prefix", "item:"}).code, 0);
  EXPECT_EQ(redis("DBSIZE"), ":0\r\n");
}

// Each command has an id, and is repeated until it has an answer.
TEST_F(CollectionsOnCluster, EachChangeAppliesOnceWhileTheHomeIsKilled) {
  constexpr int kWriters = 3;
  constexpr int kRounds = 300;
  std::atomic<int> done = 0;
  const auto write = [&](int writer) {
    RawClient redis = connect();
    for (int round = 0; round < kRounds; ++round, ++done) {
      const std::string job = std::to_string((writer * kRounds) + round);
      for (const Arguments& words :
           {Arguments{"ONCE", "push" + job, "RPUSH", "todo", job},
            Arguments{"ONCE", "move" + job, "LMOVE", "todo", "done", "LEFT", "RIGHT"},
            Arguments{"ONCE", "count" + job, "ZINCRBY", "board", "1", "ann"}})
        ASSERT_TRUE(support::eventually([&] { return !redis.call(words).starts_with("-"); })) << words[1];
    }
  };
  std::vector<std::future<void>> writers;
  writers.reserve(kWriters);
  for (int writer = 0; writer < kWriters; ++writer)
    writers.push_back(std::async(std::launch::async, write, writer));
  ASSERT_TRUE(support::eventually([&] { return done > 30; }));
  cluster.kill(home());
  for (std::future<void>& writer : writers) writer.get();

  RawClient redis = connect();
  EXPECT_EQ(redis("ZSCORE board ann"), bulk(std::to_string(kWriters * kRounds)));
  EXPECT_EQ(redis("EXISTS todo"), ":0\r\n");
  std::set<std::string> jobs;
  for (int i = 0; i < kWriters * kRounds; ++i) jobs.insert(redis("LPOP done"));
  EXPECT_EQ(jobs.size(), kWriters * kRounds);
  EXPECT_FALSE(jobs.contains("$-1\r\n"));
  EXPECT_EQ(redis("EXISTS done"), ":0\r\n");
}

}  // namespace
}  // namespace tessera::gateway
