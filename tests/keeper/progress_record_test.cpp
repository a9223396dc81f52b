#include "keeper/membership/progress_record.h"

#include <gtest/gtest.h>

#include <map>

#include "keeper/membership/stored_progress.h"

namespace tessera {
namespace {

TEST(ProgressRecord, NeverLowersACount) {
  ProgressRecord record;
  record.note("a", 1, 50);
  record.note("a", 1, 40);
  record.note("b", 1, 30);
  ProgressRecord older;
  older.note("a", 1, 20);
  EXPECT_TRUE(record.is_ahead_of(older));
  record.merge(older);
  older.merge(record);
  record.keep_only([](const std::string& address) { return address == "b"; });
  EXPECT_EQ(record.count_of(1), 50U);
  EXPECT_EQ(older.count_of(1), 50U);
  EXPECT_FALSE(record.is_ahead_of(older));
}

TEST(ProgressRecord, AServerThatKeepsRestartingCrowdsOutNoOther) {
  ProgressRecord record;
  record.note("paused", 1, 50);
  for (uint64_t server = 2; server < 1000; ++server) record.note("restless", server, 1);
  EXPECT_EQ(record.count_of(1), 50U);
  EXPECT_LT(archive::encode(record).size(), 200U);

  ProgressRecord later;
  later.note("restless", 2000, 7);
  record.merge(later);
  EXPECT_EQ(record.count_of(2000), 7U);
}

TEST(ProgressRecord, FallsIfItLowersOrForgetsACountThatItHasRoomFor) {
  ProgressRecord record;
  record.note("a", 1, 50);
  ProgressRecord later;
  EXPECT_TRUE(record.falls_to(later));
  later.note("a", 1, 49);
  EXPECT_TRUE(record.falls_to(later));
  for (uint64_t server = 2; server <= 4; ++server) later.note("a", server, 1);
  EXPECT_TRUE(record.falls_to(later));
  later.note("a", 5, 1);
  EXPECT_FALSE(record.falls_to(later));
}

class StoredRecord : public testing::Test {
 protected:
  StoredProgress read() const {
    std::vector<Coordinator::Entry> entries;
    entries.reserve(etcd.size());
    for (const auto& [key, value] : etcd) entries.push_back({key, value});
    return StoredProgress(entries);
  }

  bool apply(const Coordinator::Transaction& transaction) {
    for (const auto& [key, value] : transaction.expects) {
      if ((etcd.contains(key) ? etcd.at(key) : "") != value) return false;
    }
    for (const auto& [key, value] : transaction.puts) written_bytes += (etcd[key] = value).size();
    for (const std::string& key : transaction.erases) etcd.erase(key);
    return true;
  }

  bool store() { return apply(read().replace_by(record)); }

  std::map<std::string, std::string> etcd;
  size_t written_bytes = 0;
  ProgressRecord record;
};

TEST_F(StoredRecord, TakesAboutAByteForEachServerAndLosesNoCount) {
  constexpr uint64_t kServers = 40;
  constexpr uint64_t kTurns = 1000;
  for (uint64_t turn = 1; turn <= kTurns; ++turn) {
    for (uint64_t server = 1; server <= kServers; ++server)
      record.note("10.0.0." + std::to_string(server) + ":7100", server, (2 * turn) + server);
    ASSERT_TRUE(store());
    const StoredProgress stored = read();
    for (uint64_t server = 1; server <= kServers; ++server)
      ASSERT_EQ(stored.record().count_of(server), (2 * turn) + server);
  }
  EXPECT_LT(written_bytes, 2 * kServers * kTurns);
}

TEST_F(StoredRecord, HasNewServersEndedLivesAndRemovalsAtOnce) {
  record.note("a", 1, 50);
  ASSERT_TRUE(store());
  record.note("a", 2, 1);
  ASSERT_TRUE(store());
  EXPECT_EQ(read().record().count_of(2), 1U);
  record.note("a", 1, ProgressRecord::kEnded);
  record.note("b", 3, 9);
  ASSERT_TRUE(store());
  EXPECT_EQ(read().record().count_of(1), ProgressRecord::kEnded);
  record.keep_only([](const std::string& address) { return address == "b"; });
  ASSERT_TRUE(store());
  EXPECT_EQ(read().record().server_at("a"), 0U);
  EXPECT_EQ(read().record().count_of(3), 9U);
}

TEST_F(StoredRecord, ANewBaseDoesNotLandOnLaterRises) {
  record.note("a", 1, 50);
  ASSERT_TRUE(store());
  ProgressRecord late = record;
  late.note("b", 2, 1);
  const Coordinator::Transaction delayed = read().replace_by(late);
  record.note("a", 1, 60);
  ASSERT_TRUE(store());
  EXPECT_FALSE(apply(delayed));
}

// Too high a count would cost a sound server its data.
TEST_F(StoredRecord, AKeeperThatKnowsNoRisesReadsAndReplacesTheBase) {
  record.note("a", 1, 50);
  ASSERT_TRUE(store());
  record.note("a", 1, 60);
  ASSERT_TRUE(store());
  EXPECT_EQ(archive::decode<ProgressRecord>(etcd.begin()->second).value().count_of(1), 50U);
  record.note("a", 1, 61);
  etcd[kProgressKey] = archive::encode(record);
  EXPECT_EQ(read().record().count_of(1), 61U);
}

}  // namespace
}  // namespace tessera
