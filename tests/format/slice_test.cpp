// Which shard has a key: with places, and after splits.
#include <gtest/gtest.h>

#include <set>

#include "format/hash.h"

namespace tessera {
namespace {

HashSeed seed_of(uint32_t roots, uint8_t most_splits) {
  HashSeed seed(77);
  seed.places = static_cast<uint16_t>(roots << most_splits);
  seed.most_splits = most_splits;
  return seed;
}

std::string placed(uint32_t number, uint64_t place) {
  return "match:" + std::to_string(number) + "{@" + std::to_string(place) + "}";
}

TEST(PlacedKeys, HaveExactlyOneForm) {
  EXPECT_EQ(place_named_by("{@0}"), 0);
  EXPECT_EQ(place_named_by("a{@1}b{@0017}"), 17);
  EXPECT_EQ(place_named_by("a{@9999999999999999999}"), 9'999'999'999'999'999'999U);
  for (const char* key : {"", "}", "1}", "@1}", "{1}", "{@}", "{@1}a", "{@-1}", "{@ 1}", "{@1a}", "{@1}}",
                          "{user:1}", "{@10000000000000000000}"}) {
    EXPECT_EQ(place_named_by(key), std::nullopt) << key;
    EXPECT_EQ(KeyHash(key, seed_of(4, 3)), KeyHash(key, 77)) << key;
  }
}

TEST(PlacedKeys, LieInTheirPlaceModuloTheShardsAfterEverySplit) {
  for (const auto [roots, most_splits] : {std::pair(1U, 7U), {3, 0}, {3, 3}, {80, 3}, {127, 3}, {1024, 0}}) {
    for (uint32_t place = 0; place < 20'000; ++place) {
      const KeyHash hash(placed(place, place), seed_of(roots, most_splits));
      for (uint32_t splits = 0; splits <= most_splits; ++splits)
        ASSERT_EQ(hash.slice(roots, splits).shard, place % (roots << splits)) << roots << " " << splits;
    }
  }
}

TEST(PlacedKeys, SpreadOverAllPositionsOfTheSmallestSlice) {
  std::array<int, 16> counts{};
  for (uint32_t number = 0; number < 160'000; ++number)
    ++counts[KeyHash(placed(number, 5), seed_of(3, 3)).position(24) * counts.size() / kPositions];
  for (const int count : counts) EXPECT_NEAR(count, 10'000, 500);
}

TEST(PlacedKeys, AreOrdinaryKeysInAClusterFromFormat3) {
  std::set<ShardId> shards;
  for (uint32_t number = 0; number < 200; ++number) shards.insert(KeyHash(placed(number, 5), 77).shard(4));
  EXPECT_EQ(shards.size(), 4);
}

TEST(Slices, CoverTheHashOnceAtEveryNumberOfShards) {
  constexpr uint32_t kRoots = 3;
  constexpr uint32_t kSplits = 4;
  for (uint32_t shards = kRoots; shards <= kRoots << kSplits; ++shards) {
    std::vector<int> owners(kRoots << kSplits);
    uint32_t least = 0;
    for (ShardId shard{}; shard < shards; ++shard) {
      const HashSlice slice = HashSlice::among(kRoots, shards, shard);
      EXPECT_EQ(HashSlice::at(kRoots, slice.splits, slice.rank()), slice);
      EXPECT_EQ(slice.with_label(slice.label()), slice);
      least = std::max(least, slice.least_shards());
      for (uint32_t rank = 0; rank < owners.size(); ++rank) {
        const bool has_it = slice.contains(HashSlice::at(kRoots, kSplits, rank));
        EXPECT_EQ(has_it, rank >> (kSplits - slice.splits) == slice.rank());
        owners[rank] += has_it ? 1 : 0;
      }
    }
    EXPECT_EQ(owners, std::vector(owners.size(), 1));
    EXPECT_EQ(least, shards);
  }
}

}  // namespace
}  // namespace tessera
