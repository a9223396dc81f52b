#include "keeper/index/index_sizing.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// A shard whose rehashes take a second for each two million keys.
class Sizing : public testing::Test {
 protected:
  Sizing() { view_.spec.geometry = {.shards = 1, .first_index_slots = 400'000}; }

  void run(Duration time, int64_t keys_per_s) {
    for (const Time end = now_ + time; now_ < end; now_ += 100ms) {
      keys_ += keys_per_s / 10;
      live_bytes_ += keys_per_s / 10 * value_bytes_;
      sizing_.observe(now_, keys_, live_bytes_);
      highest_load_ = std::max(highest_load_, load());
      if (!wish_) {
        wish_ = sizing_.wish(view_, now_, pressure_);
        done_at_ = now_ + (keys_ * 500ns);
      }
      if (!wish_ || now_ < done_at_) continue;
      view_.index_slots = wish_->slots;
      sizing_.note_rehash(now_, *wish_, wish_->slots, view_);
      wish_.reset();
      ++rehashes_;
    }
  }
  // So many keys come within a second, and go again.
  void run_waves(int count, int64_t keys) {
    for (int half = 0; half < 2 * count; ++half) {
      run(1s, half % 2 == 0 ? keys : -keys);
      run(9s, 0);
    }
  }
  double load() const { return static_cast<double>(keys_) / static_cast<double>(view_.slots()); }

  View view_;
  IndexSizing sizing_;
  IndexSizing::Pressure pressure_ = IndexSizing::Pressure::kNone;
  Time now_;
  uint64_t keys_ = 0;
  int64_t value_bytes_ = 1000;
  uint64_t live_bytes_ = 0;
  std::optional<IndexSizing::Wish> wish_;
  Time done_at_;
  int rehashes_ = 0;
  double highest_load_ = 0;
};

TEST_F(Sizing, KeepsAheadOfALoadAndThenGivesBackWhatItDidNotNeed) {
  run(30s, 250'000);
  EXPECT_LT(highest_load_, 0.85);
  EXPECT_LE(rehashes_, 5);
  run(60s, 0);
  EXPECT_GE(load(), 0.72);
  const int at_rest = rehashes_;
  run(600s, 0);
  EXPECT_EQ(rehashes_, at_rest);
}

TEST_F(Sizing, ExpectsKeysLikeTheLatest) {
  run(3s, 100'000);
  EXPECT_EQ(sizing_.bytes_until(keys_ + 5), 5 * (1000 + kRecordHeaderBytes));
  value_bytes_ = 10;
  run(200ms, 100'000);
  EXPECT_EQ(sizing_.bytes_until(keys_ + 5), 5 * (10 + kRecordHeaderBytes));
  EXPECT_EQ(sizing_.bytes_until(keys_ - 5), 0U);
}

TEST_F(Sizing, GivesBackAStepThatRoomHadCutShort) {
  run(2s, 100'000);
  keys_ += 70'000;
  sizing_.observe(now_, keys_, live_bytes_);
  const auto wish = sizing_.wish(view_, now_);
  ASSERT_TRUE(wish && wish->slots > wish->least_slots);
  view_.index_slots = wish->least_slots;
  sizing_.note_rehash(now_, *wish, wish->least_slots, view_);
  // There is no room for a further step while the load dies down.
  for (const Time end = now_ + 60s; now_ < end; now_ += 100ms) sizing_.observe(now_, keys_, live_bytes_);
  run(60s, 0);
  EXPECT_EQ(view_.slots(), 400'000);
}

TEST_F(Sizing, StaysDenseWhileKeysTrickleIn) {
  run(10s, 100'000);
  run(60s, 0);
  rehashes_ = 0;
  for (int part = 0; part < 100; ++part) {
    run(100s, 100);
    ASSERT_GE(load(), 0.72);
  }
  EXPECT_LE(rehashes_, 8) << "for twice the keys";
}

TEST_F(Sizing, ShrinksAfterMassDeletesButNotBelowItsFirstSize) {
  run(20s, 200'000);
  run(60s, 0);
  const uint64_t slots = view_.slots();
  run(10s, -100'000);
  run(60s, 0);
  EXPECT_EQ(view_.slots(), slots) << "a quarter fewer keys is not worth a rehash";
  run(20s, -100'000);
  run(60s, 0);
  EXPECT_GE(load(), 0.72);
  run(10s, -100'000);
  run(60s, 0);
  EXPECT_EQ(view_.slots(), 400'000);
}

TEST_F(Sizing, WavesOfKeysCauseEverFewerRehashes) {
  run(10s, 100'000);
  run(60s, 0);
  for (const int64_t keys : {100'000, 2'000'000}) {
    run_waves(30, keys);
    rehashes_ = 0;
    run_waves(180, keys);
    EXPECT_LE(rehashes_, 8) << "in an hour of waves of " << keys;
  }
  run(3h, 0);
  EXPECT_GE(load(), 0.45) << "the room goes back in the end";
}

TEST_F(Sizing, GivesBackAtOnceAfterALoadThatComesHoursLater) {
  for (int loads = 0; loads < 4; ++loads) {
    run(10s, 100'000);
    run(20s, 0);
    EXPECT_GE(load(), 0.72) << loads;
    run(2h, 0);
  }
}

TEST_F(Sizing, AFullShardTakesWhatItsIndexCanSpare) {
  run(10s, 100'000);
  run(60s, 0);
  run(2s, -100'000);
  run(60s, 0);
  ASSERT_LT(load(), 0.7);
  pressure_ = IndexSizing::Pressure::kToShrink;
  run(10s, 0);
  EXPECT_GE(load(), 0.72);

  pressure_ = IndexSizing::Pressure::kNone;
  run_waves(30, 500'000);
  ASSERT_LT(load(), 0.7);
  pressure_ = IndexSizing::Pressure::kToShrink;
  run(10s, 0);
  EXPECT_GE(load(), 0.72) << "however long it was to stay large";
  rehashes_ = 0;
  run(600s, 0);
  EXPECT_EQ(rehashes_, 0);
}

TEST_F(Sizing, StaysLargeForWavesOnlyWhileTheRoomIsNotMissed) {
  run(10s, 100'000);
  run(60s, 0);
  run_waves(30, 2'000'000);
  ASSERT_LT(load(), 0.45);
  pressure_ = IndexSizing::Pressure::kToEndHold;
  run(10s, 0);
  EXPECT_GE(load(), 0.72);

  rehashes_ = 0;
  run(2s, -100'000);
  run(60s, 0);
  EXPECT_EQ(rehashes_, 0) << "a shard that is not full still shrinks only for a large gain";
}

TEST_F(Sizing, NeverReturnsToASizeAtWhichInsertsWaited) {
  run(10s, 100'000);
  run(60s, 0);
  const uint64_t crowded = view_.slots();
  sizing_.note_crowded(crowded);
  run(600s, 0);
  EXPECT_GT(view_.slots(), crowded);
}

TEST_F(Sizing, AFullShardReturnsToSuchASizeOnlyWithFewerKeys) {
  run(10s, 100'000);
  run(60s, 0);
  const uint64_t crowded = view_.slots();
  sizing_.note_crowded(crowded);
  run(60s, 0);
  pressure_ = IndexSizing::Pressure::kToShrink;
  run(60s, 0);
  EXPECT_GT(view_.slots(), crowded);
  run(1s, -100'000);
  run(60s, 0);
  EXPECT_LT(view_.slots(), crowded);
}

}  // namespace
}  // namespace tessera
