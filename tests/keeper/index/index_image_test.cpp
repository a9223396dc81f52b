#include "keeper/index/index_image.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

std::vector<IndexTable> alone(IndexShape shape) { return {{0, kPositions, SlotIndex{0}, shape}}; }

// The slots of a key's buckets.
std::vector<Slot> candidates(const IndexImage& image, const IndexShape& shape, uint32_t tag) {
  std::vector<Slot> slots;
  for (const uint32_t start : shape.buckets(tag))
    std::ranges::copy(image.slots().subspan(start, kBucketSlots), std::back_inserter(slots));
  return slots;
}

TEST(IndexImage, FollowsSlotsThatArePutDeletedAndTakenByOtherKeys) {
  const IndexShape from(4096);
  const IndexShape to(4096 + 512);
  Random random(1);
  IndexImage image(alone(from), alone(to), 7);
  std::vector<Slot> copy(image.slots().begin(), image.slots().end());
  image.copied_up_to(to.slots());
  std::vector<std::pair<Slot, uint32_t>> live;  // With the tags of their keys.
  live.reserve(from.slots());
  for (uint32_t index = 0; index < from.slots(); ++index)
    live.emplace_back(fresh_slot(3, SlotIndex{index}), 0);

  for (int step = 0; step < 50'000; ++step) {
    const auto index = static_cast<uint32_t>(random.below(live.size()));
    auto& [slot, tag] = live[index];
    // The image may miss any number of a slot's changes.
    do {
      if (!slot.full()) tag = static_cast<uint32_t>(random.next());
      slot = slot.full() && random.below(3) != 0
                 ? Slot::of_tombstone(slot.granted_number(), slot.version(), RecordEpoch{1})
                 : Slot::of_record(slot.granted_number(), 5, RecordAddress{8 * static_cast<uint64_t>(step)},
                                   100);
    } while (random.below(2) == 0);
    const SlotAt seen{SlotIndex{index}, slot.with_claims(random.below(2))};
    const IndexImage::Update update = image.update(seen);
    ASSERT_NE(update, IndexImage::Update::kImpossible);
    ASSERT_TRUE(update == IndexImage::Update::kDone || image.add_key(seen, {0, tag}));
    for (const uint32_t changed : image.take_changes()) copy[changed] = image.slots()[changed];
  }
  for (const auto& [slot, tag] : live)
    ASSERT_TRUE(!slot.full() || std::ranges::count(candidates(image, to, tag), slot) > 0);
  EXPECT_EQ(std::ranges::count_if(copy, &Slot::full),
            std::ranges::count_if(live, [](const auto& each) { return each.first.full(); }));
  EXPECT_TRUE(std::ranges::equal(copy, image.slots()));
}

TEST(IndexImage, PutsALostSlotWhereverItsKeyWouldBeLookedFor) {
  Random random(2);
  for (int round = 0; round < 2000; ++round) {
    const IndexShape from((1 + random.below(100)) * kBucketSlots);
    const IndexShape to((1 + random.below(100)) * kBucketSlots);
    IndexImage image(alone(from), alone(to), 7);
    std::map<uint32_t, std::pair<uint32_t, uint32_t>> lost;  // Tags and fingerprints, by slot.
    for (uint32_t fingerprint = 1; fingerprint <= 20; ++fingerprint) {
      const auto tag = static_cast<uint32_t>(random.next());
      lost[slot_among(from.buckets(tag), random.below(kPlaces))] = {tag, fingerprint};
    }
    for (const auto& [index, key] : lost)
      image.add_lost({SlotIndex{index}, Slot::of_lost(SlotVersion{index}, key.second, RecordAddress{0})});
    for (const auto& [index, key] : lost) {
      ASSERT_TRUE(std::ranges::any_of(candidates(image, to, key.first), [&](Slot slot) {
        return slot.lost() && (!slot.tells_key() || slot.has_lost(key.second));
      }));
    }
  }
}

TEST(IndexImage, IsLaidOutInStepsIfItIsLarge) {
  const IndexShape to(5'000'000);
  IndexImage image(alone(IndexShape(4'000'000)), alone(to), 7);
  EXPECT_FALSE(image.is_laid_out());
  while (!image.is_laid_out()) image.lay_out_more();
  ASSERT_EQ(image.slots().size(), to.slots());
  EXPECT_EQ(image.slots().back(), fresh_slot(7, SlotIndex{4'999'999}));
}

TEST(IndexImage, LeavesTheOverflowAreaEmptyWhenKeysComeInTheOrderOfTheirOldBuckets) {
  constexpr uint32_t kKeys = 1'000'000;
  const IndexShape from(kKeys);
  const IndexShape to(round_up(kKeys * 100 / 75, kBucketSlots));
  Random random(3);
  std::vector<std::pair<uint32_t, uint32_t>> keys;  // Their old buckets, and their tags.
  while (keys.size() < kKeys) {
    const auto tag = static_cast<uint32_t>(random.next());
    keys.emplace_back(from.buckets(tag)[random.below(kUsualBuckets)], tag);
  }
  std::ranges::sort(keys);
  IndexImage image(alone(from), alone(to), 7);
  for (uint32_t index = 0; index < kKeys; ++index)
    ASSERT_TRUE(
        image.add_key({SlotIndex{index}, Slot::of_record(SlotVersion{index}, 1, RecordAddress{0}, 100)},
                      {0, keys[index].second}));
  EXPECT_LT(std::ranges::count_if(image.slots().subspan(to.overflow().first * kBucketSlots), &Slot::full),
            20);
}

}  // namespace
}  // namespace tessera
