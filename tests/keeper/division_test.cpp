#include "keeper/membership/division.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace tessera {
namespace {

// Eight shards to a group, as `create` assigns them.
std::vector<uint32_t> groups_of(uint32_t shards) {
  std::vector<uint32_t> groups(shards);
  for (uint32_t shard = 0; shard < shards; ++shard) groups[shard] = shard / 8;
  return groups;
}

// The most shards of one group that any keeper has.
uint32_t most_together(const std::vector<uint32_t>& groups, const Seats& seats) {
  const std::vector<uint32_t> owners = divide_shards(groups, seats);
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> counts;
  uint32_t most = 0;
  for (size_t shard = 0; shard < groups.size(); ++shard)
    most = std::max(most, ++counts[{groups[shard], owners[shard]}]);
  return most;
}

TEST(Division, AGroupsShardsGoToDifferentKeepers) {
  Spec grown{.geometry = {.shards = 128}};
  for (uint32_t group = 0; group < 16; ++group) {
    grown.servers.push_back({.group = group});
    assign_shards(grown);
  }
  for (const auto& groups : {groups_of(32), groups_of(128), groups_to_divide(grown)}) {
    for (Seats all = {{0, 128}, {1, 128}}; all.size() <= 20; all.emplace(all.size(), 128)) {
      const uint32_t even = divide_up(8, all.size());
      EXPECT_LE(most_together(groups, all), std::has_single_bit(all.size()) ? even : even + 1) << all.size();
      Seats left = all;
      left.erase(0);
      EXPECT_LE(most_together(groups, left), divide_up(8, left.size()) + 1) << all.size();
    }
  }
}

TEST(Division, WithinOneGroupItIsThatOfEarlierReleases) {
  const std::vector<uint32_t> groups(24);
  uint64_t digest = 0;
  for (uint32_t digits = 1; digits < 4096; ++digits) {
    Seats seats;  // Each is empty, or has room for 3, 12 or 27 shards.
    for (uint32_t seat = 0; seat < 6; ++seat) {
      if (const uint32_t digit = digits >> (2 * seat) & 3; digit != 0) seats.emplace(seat, 3 * digit * digit);
    }
    for (const uint32_t owner : divide_shards(groups, seats)) digest = (digest * 31) + owner;
  }
  EXPECT_EQ(digest, 3794663278496595347U);  // From the same loop over divide_shards() of release 0.3.1.
}

TEST(Division, SharesAreEvenForEverySetOfSeats) {
  for (const uint32_t shards : {1U, 4U, 7U, 128U}) {
    for (uint32_t bits = 1; bits < 256; ++bits) {
      Seats seats;
      for (uint32_t seat = 0; seat < 8; ++seat) {
        if ((bits >> seat & 1) != 0) seats.emplace(seat, shards);
      }
      const std::vector<uint32_t> owners = divide_shards(groups_of(shards), seats);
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
      const std::vector<uint32_t> before = divide_shards(groups_of(shards), all);
      for (const auto& [dead, limit] : all) {
        Seats left = all;
        left.erase(dead);
        const std::vector<uint32_t> after = divide_shards(groups_of(shards), left);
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
    const std::vector<uint32_t> owners = divide_shards(groups_of(kShards), seats);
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
