#include "keeper/membership/division.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace tessera {
namespace {

TEST(Division, SharesAreEvenForEverySetOfSeats) {
  for (const uint32_t shards : {1U, 4U, 7U, 128U}) {
    for (uint32_t bits = 1; bits < 256; ++bits) {
      Seats seats;
      for (uint32_t seat = 0; seat < 8; ++seat) {
        if ((bits >> seat & 1) != 0) seats.emplace(seat, shards);
      }
      const std::vector<uint32_t> owners = divide_shards(shards, seats);
      for (const uint32_t owner : owners) ASSERT_TRUE(seats.contains(owner));
      for (const auto& [seat, limit] : seats) {
        const size_t share = std::ranges::count(owners, seat);
        ASSERT_TRUE(share == shards / seats.size() || share == (shards / seats.size()) + 1)
            << shards << " " << bits;
      }
    }
  }
}

TEST(Division, ADeathMovesOnlyTheDeadKeepersShards) {
  for (const uint32_t shards : {3U, 8U, 128U, 1024U}) {
    for (Seats all = {{0, shards}, {1, shards}}; all.size() <= 12; all.emplace(all.size(), shards)) {
      const std::vector<uint32_t> before = divide_shards(shards, all);
      for (const auto& [dead, limit] : all) {
        Seats left = all;
        left.erase(dead);
        const std::vector<uint32_t> after = divide_shards(shards, left);
        for (uint32_t shard = 0; shard < shards; ++shard)
          ASSERT_EQ(after[shard] != before[shard], before[shard] == dead);
      }
    }
  }
}

TEST(Division, NoKeeperGetsMoreThanItCanTakeWhileAnotherHasRoom) {
  constexpr uint32_t kShards = 9;
  for (uint32_t digits = 0; digits < 1000; ++digits) {
    const Seats seats{{0, digits % 10}, {2, digits / 10 % 10}, {3, digits / 100}};
    const std::vector<uint32_t> owners = divide_shards(kShards, seats);
    uint32_t room = 0;
    uint32_t attended = 0;
    for (const auto& [seat, limit] : seats) {
      room += limit;
      attended += std::min<uint32_t>(limit, std::ranges::count(owners, seat));
    }
    ASSERT_EQ(attended, std::min(room, kShards)) << digits;
  }
}

}  // namespace
}  // namespace tessera
