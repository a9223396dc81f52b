#include "keeper/membership/progress_record.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tessera
