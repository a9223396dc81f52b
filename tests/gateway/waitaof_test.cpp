// What WAITAOF answers after a loss, on a connection that several callers share.
#include "gateway/execute/unsynced.h"
#include "gateway/on_cluster.h"
#include "gateway/script/cache.h"

namespace tessera::gateway {
namespace {

TEST(Unsynced, KeepsTheOldMarkOfAWriteThatAccumulates) {
  Unsynced writes{Charge()};
  EXPECT_EQ(writes.loss_mark(), UINT64_MAX);
  for (int sending = 0; sending < 2; ++sending) {
    writes.add({.name = 1, .loss_mark = 5});
    writes.add({.name = 2, .loss_mark = 5, .accumulates = true});
  }
  writes.note_told(9);
  writes.add({.name = 1, .loss_mark = 9});
  writes.add({.name = 2, .loss_mark = 9, .accumulates = true});
  EXPECT_EQ(writes.loss_mark(), 5);
  writes.add({.name = 2, .loss_mark = 9, .accumulates = true});
  EXPECT_EQ(writes.loss_mark(), 5);
}

TEST(Unsynced, OneRepeatClearsAPlainWriteHoweverOftenItWasSent) {
  Unsynced writes{Charge()};
  for (int sending = 0; sending < 2; ++sending) writes.add({.name = 1, .loss_mark = 5});
  writes.note_told(9);
  writes.add({.name = 1, .loss_mark = 9});
  EXPECT_EQ(writes.loss_mark(), 9);
}

TEST(Unsynced, TakesNoWriteForARepeatUntilItHasToldOfTheLoss) {
  Unsynced writes{Charge()};
  writes.add({.name = 1, .loss_mark = 5});
  writes.add({.name = 1, .loss_mark = 9});
  EXPECT_EQ(writes.loss_mark(), 5);
  writes.note_told(9);
  writes.add({.name = 1, .loss_mark = 9});
  EXPECT_EQ(writes.loss_mark(), 9);
}

TEST(Unsynced, KeepsTheMarkOfWritesThatItHadNoRoomFor) {
  Unsynced writes{Charge()};
  for (uint64_t name = 0; name <= Unsynced::kMostWrites; ++name) writes.add({.name = name, .loss_mark = 5});
  writes.add({.loss_mark = 9});
  EXPECT_EQ(writes.loss_mark(), 5);
  writes.note_synced();
  EXPECT_EQ(writes.loss_mark(), 9);
}

bool is_confirmed(RawClient& redis) {
  std::string reply;
  EXPECT_TRUE(support::eventually([&] {
    reply = redis("WAITAOF 1 0 0");
    return reply.starts_with("*2\r\n:1") || reply.starts_with("-UNKNOWN a loss");
  })) << reply;
  return reply.starts_with('*');
}

void lose_everything(support::LocalCluster& cluster) {
  cluster.kill("archiver-0");
  for (int i = 0; i < 6; ++i) cluster.kill("memd-" + std::to_string(i));
  for (int i = 0; i < 6; ++i) cluster.start("memd-" + std::to_string(i));
  ASSERT_TRUE(support::eventually([&] {
    return cluster.tessera({"accept-loss", "--yes", "--no-backup", "--without-archive"}).code == 0;
  }));
  cluster.start("archiver-0");
}

TEST_F(GatewayOnCluster, ConfirmsNothingAfterALossUntilEachArchivedWriteHasBeenRepeated) {
  cluster.start("archiver-0");
  ASSERT_EQ(cluster
                .tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                          "item:", "--other-keys=absent"})
                .code,
            0);
  RawClient redis = connect();
  const auto write = [&](const std::string& command) {
    EXPECT_TRUE(support::eventually([&] { return !redis(command).starts_with('-'); })) << command;
  };
  write("SET item:synced sword");
  ASSERT_TRUE(is_confirmed(redis));
  const std::array purchases{"SET item:ann shield", "ONCE order-1 INCR item:gold",
                             "ONCE order-2 INCR item:gold", "MSET item:bo bow item:cy axe",
                             "ONCE order-3 MSETNX item:di 1 item:ed 2"};
  write("SET match:1 state");
  EXPECT_THAT(redis("RENAME match:1 item:match"),
              testing::StartsWith("-ERR a transaction may not change both"));
  for (const char* purchase : purchases) write(purchase);

  lose_everything(cluster);

  for (const char* purchase : purchases) {
    EXPECT_FALSE(is_confirmed(redis)) << purchase;
    write(purchase);
  }
  EXPECT_TRUE(support::eventually([&] {
    for (const char* purchase : purchases) write(purchase);
    return is_confirmed(redis);
  }));
}

TEST_F(GatewayOnCluster, TakesNoOtherCallersWriteForTheRepeatOfALostOne) {
  cluster.start("archiver-0");
  ASSERT_EQ(cluster.tessera({"archive", "--to", cluster.address("archiver-0"), "--all"}).code, 0);
  std::array shared{connect(), connect(), connect(), connect(), connect(), connect()};
  auto& [pays, buys, is_aborted, repeats, redeems, redeems_two] = shared;
  const auto buy = [&](RawClient& redis, const std::string& key, const std::string& item, bool has_rival) {
    redis("WATCH " + key);
    if (has_rival) connect()("SET " + key + " stick");
    redis("MULTI");
    redis("SET " + key + " " + item);
    return redis("EXEC");
  };
  const std::string bought = "*1\r\n+OK\r\n";
  ASSERT_EQ(pays("INCRBY gems 100"), ":100\r\n");
  ASSERT_EQ(buy(buys, "ann", "sword", false), bought);
  ASSERT_EQ(buy(is_aborted, "bo", "sword", false), bought);
  ASSERT_EQ(buy(repeats, "cy", "sword", false), bought);
  for (const std::string coupon : {"a", "b", "c"}) ASSERT_EQ(connect()("SET " + coupon + " 1"), "+OK\r\n");
  ASSERT_EQ(redeems("DEL a"), ":1\r\n");
  ASSERT_EQ(redeems_two("UNLINK b c"), ":2\r\n");

  lose_everything(cluster);
  ASSERT_TRUE(support::eventually([&] {
    RawClient fresh = connect();
    return fresh("SET other 1") == "+OK\r\n" && is_confirmed(fresh);
  }));
  for (RawClient& redis : shared) ASSERT_FALSE(is_confirmed(redis));

  EXPECT_THAT(pays("INCRBY gems 100"), testing::StartsWith("-ERR not applied"));
  EXPECT_EQ(pays("GET gems"), "$-1\r\n");
  EXPECT_FALSE(is_confirmed(pays));
  EXPECT_THAT(buy(buys, "ann", "shield", false), testing::StartsWith("-ERR not applied"));
  EXPECT_FALSE(is_confirmed(buys));
  EXPECT_EQ(buy(is_aborted, "bo", "sword", true), "*-1\r\n");
  EXPECT_FALSE(is_confirmed(is_aborted));
  EXPECT_THAT(buy(repeats, "cy", "sword", false), testing::StartsWith("-ERR not applied"));
  EXPECT_FALSE(is_confirmed(repeats));
  EXPECT_THAT(redeems("DEL a"), testing::StartsWith("-ERR not applied"));
  EXPECT_FALSE(is_confirmed(redeems));
  EXPECT_THAT(redeems_two("UNLINK b c"), testing::StartsWith("-ERR not applied"));
  EXPECT_FALSE(is_confirmed(redeems_two));
  RawClient fresh = connect();
  EXPECT_EQ(buy(fresh, "cy", "sword", false), bought);
  EXPECT_TRUE(is_confirmed(fresh));
}

TEST_F(GatewayOnCluster, AppliesNoRepeatThatItCannotConfirm) {
  cluster.start("archiver-0");
  ASSERT_EQ(cluster
                .tessera({"archive", "--to", cluster.address("archiver-0"), "--prefix",
                          "gems:", "--other-keys=absent"})
                .code,
            0);
  std::array shared{connect(), connect(), connect(), connect()};
  auto& [scripted, busy, compares, waits_for_another] = shared;
  const std::string script = "return redis.call('INCR', KEYS[1])";
  ASSERT_EQ(scripted.call({"EVAL", script, "1", "gems:ann"}), ":1\r\n");
  for (size_t i = 0; i <= Unsynced::kMostWrites;) {
    std::string many = "MSET";
    for (int pair = 0; pair < 100; ++pair) many += " gems:" + std::to_string(i++) + " 1";
    ASSERT_EQ(busy(many), "+OK\r\n");
  }
  ASSERT_EQ(busy("INCR gems:bo"), ":1\r\n");
  connect()("SET gems:cy 0");
  ASSERT_EQ(compares("SET gems:cy 100 IFEQ 0"), "+OK\r\n");
  connect()("SET gems:d 1");
  const std::array claims{"SET gems:a 1 NX", "SETNX gems:b 1", "GETSET gems:c 1", "GETDEL gems:0",
                          "GETEX gems:d PXAT 1"};
  for (const char* claim : claims) compares(claim);
  ASSERT_EQ(waits_for_another("SET gems:other 1"), "+OK\r\n");

  lose_everything(cluster);
  ASSERT_TRUE(support::eventually([&] {
    std::array fresh{connect(), connect()};  // One on each thread.
    return std::ranges::all_of(
        fresh, [](RawClient& redis) { return redis("SET gems:cy 5") == "+OK\r\n" && is_confirmed(redis); });
  }));
  for (RawClient& redis : shared) ASSERT_FALSE(is_confirmed(redis));

  const auto is_refused = testing::StartsWith("-ERR not applied");
  EXPECT_THAT(scripted("EVALSHA " + sha1_of(script) + " 1 gems:ann"), is_refused);
  EXPECT_THAT(busy("INCR gems:bo"), is_refused);
  EXPECT_EQ(busy("INCR unarchived"), ":1\r\n");
  EXPECT_THAT(compares("SET gems:cy 105 IFEQ 5"), is_refused);
  for (const char* claim : claims) EXPECT_THAT(compares(claim), is_refused) << claim;

  // This payment comes after the loss, but its caller hears of that too.
  ASSERT_EQ(waits_for_another("INCR gems:di"), ":1\r\n");
  ASSERT_FALSE(is_confirmed(waits_for_another));
  EXPECT_THAT(waits_for_another("INCR gems:di"), is_refused);
  ASSERT_EQ(waits_for_another("SET gems:other 1"), "+OK\r\n");
  ASSERT_TRUE(is_confirmed(waits_for_another));
  EXPECT_EQ(waits_for_another("INCR gems:di"), ":2\r\n");
}

}  // namespace
}  // namespace tessera::gateway
