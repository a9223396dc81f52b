#include "keeper/membership/division.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "format/offspring.h"

namespace tessera {
namespace {

// Eight shards to a group, as `create` assigns them.
std::vector<uint32_t> groups_of(uint32_t shards) {
  std::vector<uint32_t> groups(shards);
  for (uint32_t shard = 0; shard < shards; ++shard) groups[shard] = shard / 8;
  return groups;
}

// The most shards of one group that any keeper has.
uint32_t most_together(const Spec& spec, const Seats& seats) {
  const std::vector<uint32_t>& groups = spec.shard_groups;
  const std::vector<uint32_t> owners = divide_shards(Places(spec), seats);
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> counts;
  uint32_t most = 0;
  for (size_t shard = 0; shard < groups.size(); ++shard)
    most = std::max(most, ++counts[{groups[shard], owners[shard]}]);
  return most;
}

Spec created(uint32_t shards, uint32_t level = kLatestLevel) {
  return {.level = level, .geometry = {.shards = shards}, .shard_groups = groups_of(shards)};
}

// One group at a time.
Spec grown(uint32_t shards, uint32_t level = kLatestLevel) {
  Spec spec{.level = level, .geometry = {.shards = shards}};
  for (uint32_t group = 0; group < shards / 8; ++group) {
    spec.servers.push_back({.group = group});
    assign_shards(spec);
  }
  return spec;
}

Seats row_of(uint32_t keepers) {
  Seats seats;
  while (seats.size() < keepers) seats.emplace(seats.size(), kMaxShards);
  return seats;
}

// The most shards that get another keeper when any one changes its group.
size_t most_moved(const Spec& spec, const Seats& seats) {
  const std::vector<uint32_t> before = divide_shards(Places(spec), seats);
  size_t most = 0;
  for (size_t shard = 0; shard < before.size(); ++shard) {
    for (uint32_t group = 0; group < before.size() / 8; ++group) {
      Spec changed = spec;
      changed.shard_groups[shard] = group;
      const std::vector<uint32_t> after = divide_shards(Places(changed), seats);
      size_t moved = 0;
      for (size_t each = 0; each < before.size(); ++each) moved += before[each] != after[each] ? 1 : 0;
      most = std::max(most, moved);
    }
  }
  return most;
}

TEST(Division, AShardsChangeOfGroupMovesFewOthers) {
  EXPECT_GE(most_moved(created(80, 4), row_of(17)), 60);
  EXPECT_EQ(most_moved(created(80), row_of(17)), 0);
  EXPECT_LE(most_moved(grown(80), row_of(17)), 16);
}

TEST(Division, Level4HasThatOfRelease040AndAnUpgradeOfANewClusterMovesNothing) {
  const Seats seats = row_of(17);
  EXPECT_EQ(divide_shards(Places(grown(80, 4)), seats), divide_shards(grown(80).shard_groups, seats));
  EXPECT_EQ(Places(created(80, 4)), Places(created(80)));
}

TEST(Division, EachShardHasAPlaceOfItsOwnAndASplitsParentsKeepTheirs) {
  for (Spec spec = grown(40); spec.shard_groups.size() <= 160; add_shards(spec, 2 * spec.shards())) {
    const std::vector<uint32_t> places = Places(spec).of_shard;
    EXPECT_EQ(std::set(places.begin(), places.end()).size(), places.size());
    EXPECT_EQ(std::ranges::max(places), places.size() - 1);
    EXPECT_EQ(std::vector(places.begin(), places.begin() + 40), Places(grown(40)).of_shard);
  }
}

TEST(Division, AGroupsShardsGoToDifferentKeepers) {
  for (const Spec& spec : {created(32), created(128), grown(128), grown(128, 4)}) {
    for (Seats all = {{0, 128}, {1, 128}}; all.size() <= 20; all.emplace(all.size(), 128)) {
      const uint32_t even = divide_up(8, all.size());
      EXPECT_LE(most_together(spec, all), std::has_single_bit(all.size()) ? even : even + 1) << all.size();
      Seats left = all;
      left.erase(0);
      EXPECT_LE(most_together(spec, left), divide_up(8, left.size()) + 1) << all.size();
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
