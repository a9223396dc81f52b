// Collections of more than 1 MiB, on real processes.
#include <set>
#include <sstream>

#include "base/bytes.h"
#include "gateway/on_cluster.h"

namespace tessera::gateway {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr int kMembers = 12'000;
constexpr int kAtOnce = 1000;

std::string member(int number) { return std::to_string(100'000 + number) + std::string(94, '.'); }
std::string integer_reply(int value) { return ":" + std::to_string(value) + "\r\n"; }

class PagesOnCluster : public GatewayOnCluster {
 protected:
  // Each member's score, or its value, is its number.
  static std::string add(RawClient& redis, const std::string& command, const std::string& key, int first,
                         int end) {
    Arguments words{command, key};
    for (int i = first; i < end; ++i) {
      words.push_back(command == "ZADD" ? std::to_string(i) : member(i));
      words.push_back(command == "ZADD" ? member(i) : std::to_string(i));
    }
    return redis.call(words);
  }

  static void fill(RawClient& redis, const std::string& command, const std::string& key) {
    for (int first = 0; first < kMembers; first += kAtOnce)
      ASSERT_EQ(add(redis, command, key, first, first + kAtOnce), integer_reply(kAtOnce));
  }

  // A gateway that has no page yet.
  struct Newcomer {
    explicit Newcomer(const support::LocalCluster& cluster)
        : process(cluster.command({"gateway", "--port", "0", "--threads", "1", "--no-password"})) {
      wait_until_it_says(process, "listening on");
    }
    RawClient connect() const { return RawClient(std::stoi(port_of(process, "listening"))); }

    Process process;
  };
};

TEST_F(PagesOnCluster, EachKindOfRequestFetchesWhatItLacks) {
  RawClient writer = connect();
  fill(writer, "ZADD", "board");
  fill(writer, "HSET", "rooms");
  ASSERT_EQ(writer.call({"SADD", "friends", member(5000), member(7), "nobody"}), integer_reply(3));
  const Newcomer other(cluster);
  RawClient redis = other.connect();

  for (int i = 0; i < kMembers; i += 997) redis.send(encode({"ZRANK", "board", member(i)}));
  for (int i = 0; i < kMembers; i += 997) EXPECT_EQ(redis.reply(), integer_reply(i));
  EXPECT_EQ(redis("ZINTER 2 board friends"), "*2\r\n" + bulk(member(7)) + bulk(member(5000)));
  for (const Arguments& words : {Arguments{"MULTI"}, Arguments{"HGET", "rooms", member(3333)}})
    redis.call(words);
  EXPECT_EQ(redis("EXEC"), "*1\r\n" + bulk("3333"));
  const std::string script =
      "local _, top = pcall(redis.call, 'zrange', KEYS[1], 9000, 9000) return redis.call('hincrby', KEYS[2], "
      "top[1], 1)";
  EXPECT_EQ(redis.call({"ONCE", "gain", "EVAL", script, "2", "board", "rooms"}), integer_reply(9001));
  EXPECT_EQ(redis.call({"ONCE", "gain", "EVAL", script, "2", "board", "rooms"}), "+REPEATED\r\n");
  EXPECT_EQ(redis("BZPOPMAX board 1"),
            "*3\r\n" + bulk("board") + bulk(member(kMembers - 1)) + bulk(std::to_string(kMembers - 1)));
  EXPECT_EQ(redis("DBSIZE"), integer_reply(3));
}

TEST_F(PagesOnCluster, AScanMissesNoFieldWhileOthersAreRemoved) {
  RawClient redis = connect();
  fill(redis, "HSET", "rooms");
  std::set<std::string> seen;
  int calls = 0;
  for (std::string cursor = "0"; calls == 0 || cursor != "0"; ++calls) {
    std::istringstream reply(redis.call({"HSCAN", "rooms", cursor, "NOVALUES"}));
    std::string skipped;
    reply >> skipped >> skipped >> cursor >> skipped;
    Arguments removal{"HDEL", "rooms", "none"};
    for (std::string field; reply >> skipped >> field; removal.push_back(field)) seen.insert(field);
    ASSERT_EQ(redis.call(removal), integer_reply(static_cast<int>(removal.size()) - 3));
  }
  EXPECT_EQ(seen.size(), kMembers);
  EXPECT_GT(calls, 10);
  EXPECT_EQ(redis("EXISTS rooms"), integer_reply(0));
}

TEST_F(PagesOnCluster, WhatWouldWriteTooMuchIsRefused) {
  RawClient redis = connect();
  fill(redis, "ZADD", "board");
  for (const char* line : {"ZUNIONSTORE other 1 board", "ZREMRANGEBYRANK board 0 5500"})
    EXPECT_THAT(redis(line), StartsWith("-ERR one command may write at most 1 MiB")) << line;
  const std::string longest(256 * kKiB, 'm');
  EXPECT_THAT(redis.call({"ZADD", "board", "1", longest + "m"}), HasSubstr("at most 256 KiB"));
  for (const char* score : {"1", "2"}) EXPECT_EQ(redis.call({"ZINCRBY", "board", "1", longest}), bulk(score));
  EXPECT_EQ(redis.call({"ZREM", "board", longest}), integer_reply(1));
  EXPECT_EQ(redis("ZREMRANGEBYRANK board 1000 -1"), integer_reply(kMembers - 1000));
  EXPECT_EQ(redis("RENAME board other"), "+OK\r\n");
  EXPECT_EQ(redis.call({"ZREVRANK", "other", member(0)}), integer_reply(999));
}

TEST_F(PagesOnCluster, AreCopiedForARenameAndThenLiveApart) {
  RawClient redis = connect();
  fill(redis, "ZADD", "board");
  const std::string all = redis("ZRANGE board 0 -1");
  ASSERT_EQ(redis("COPY board yesterday"), integer_reply(1));
  for (const char* line : {"MULTI", "RENAME board spare", "ZREMRANGEBYRANK spare 0 9", "RENAME spare board"})
    redis(line);
  ASSERT_EQ(redis("EXEC"), "*3\r\n+OK\r\n:10\r\n+OK\r\n");
  const Newcomer other(cluster);
  EXPECT_EQ(other.connect().call({"ZRANK", "board", member(9000)}), integer_reply(8990));
  ASSERT_EQ(redis("DEL board"), integer_reply(1));
  EXPECT_TRUE(other.connect()("ZRANGE yesterday 0 -1") == all);
}

TEST_F(PagesOnCluster, ComeBackFromBothBackupsAndTheArchive) {
  RawClient redis = connect();
  fill(redis, "ZADD", "item:board");
  cluster.start("archiver-0");
  const Ran archived = cluster.tessera(
      {"archive", "--to", cluster.address("archiver-0"), "--prefix", "item:", "--other-keys=absent"});
  ASSERT_EQ(archived.code, 0) << archived;
  ASSERT_EQ(redis("ZPOPMIN item:board 500").substr(0, 5), "*1000");
  ASSERT_TRUE(support::eventually([&] { return redis("WAITAOF 1 0 0").starts_with("*2\r\n:1"); }));
  // The sync has shown the gateway that the prefix is archived.
  ASSERT_EQ(add(redis, "HSET", "item:rooms", 0, 8000), integer_reply(8000));
  EXPECT_THAT(add(redis, "HSET", "item:rooms", 8000, kMembers),
              HasSubstr("an archived collection may take at most"));
  const std::string before = redis("ZRANGE item:board 0 -1");
  const std::string instant = cluster.dir() / "instant";
  const std::string scanned = cluster.dir() / "scanned";
  ASSERT_EQ(cluster.tessera({"backup", instant}).code, 0);
  ASSERT_EQ(cluster.tessera({"backup", scanned, "--scan"}).code, 0);
  cluster.kill("archiver-0");

  for (const std::string& source : {instant, scanned, std::string(cluster.dir() / "archive/archiver-0")}) {
    const support::LocalCluster target;
    const Ran restored = target.tessera({"restore", source, "--key", "item:board", "--overwrite"});
    ASSERT_EQ(restored.code, 0) << restored;
    EXPECT_THAT(restored.out, HasSubstr("restored 1 keys"));
    const Newcomer reader(target);
    EXPECT_TRUE(reader.connect()("ZRANGE item:board 0 -1") == before) << source;
  }
}

}  // namespace
}  // namespace tessera::gateway
