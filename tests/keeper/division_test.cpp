#include "keeper/membership/division.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace tessera {
namespace {

TEST(Division, SharesAreEvenForEverySetOfSeats) {
  for (const uint32_t shards : {1U, 4U, 7U, 128U}) {
    for (uint32_t bits = 1; bits < 256; ++bits) {
      std::set<uint32_t> seats;
      for (uint32_t seat = 0; seat < 8; ++seat) {
        if ((bits >> seat & 1) != 0) seats.insert(seat);
      }
      const std::vector<uint32_t> owners = divide_shards(shards, seats);
      for (const uint32_t owner : owners) ASSERT_TRUE(seats.contains(owner));
      for (const uint32_t seat : seats) {
        const size_t share = std::ranges::count(owners, seat);
        ASSERT_TRUE(share == shards / seats.size() || share == (shards / seats.size()) + 1)
            << shards << " " << bits;
      }
    }
  }
}

TEST(Division, ADeathMovesOnlyTheDeadKeepersShards) {
  for (const uint32_t shards : {3U, 8U, 128U, 1024U}) {
    for (std::set<uint32_t> all = {0, 1}; all.size() <= 12; all.insert(all.size())) {
      const std::vector<uint32_t> before = divide_shards(shards, all);
      for (const uint32_t dead : all) {
        std::set<uint32_t> left = all;
        left.erase(dead);
        const std::vector<uint32_t> after = divide_shards(shards, left);
        for (uint32_t shard = 0; shard < shards; ++shard)
          ASSERT_EQ(after[shard] != before[shard], before[shard] == dead);
      }
    }
  }
}

}  // namespace
}  // namespace tessera
