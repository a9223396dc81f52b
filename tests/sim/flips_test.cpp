// Random bits flip in the servers' memory under load, and machines crash before anything has repaired them.
#include "flips.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "keeper/log_io.h"
#include "sim/audit.h"
#include "sim/workload.h"
#include "stories.h"

namespace tessera::sim {
namespace {

// One bit of it flips, but for kLoggedBody: that is wiped, on one copy or on all.
enum class Target : uint8_t { kLog, kChunkTable, kDirectory, kIndex, kSegmentTable, kBlock, kLoggedBody };
constexpr std::array kTargetNames{"Log",          "ChunkTable", "Directory", "Index",
                                  "SegmentTable", "Block",      "LoggedBody"};

Stage::Cast draw_cast(uint64_t seed) {
  Dice dice(~seed);
  const uint32_t m = dice.pick({1U, 1U, 2U});
  return {.k = dice.between(2, 3), .m = m, .servers = 5 + m, .fold_age_ms = dice.pick({10U, 200U, 2000U})};
}

WorkloadPlan draw_workload(Dice& dice) {
  WorkloadPlan plan{
      .keys = 16, .twin_keys = 2, .value_bytes = dice.pick({20U, 200U, 590U}), .condition_odds = 6};
  plan.clients.assign(3,
                      {.settings = {.remembered_keys = 256}, .depth = 2, .think = dice.any_scale(1ms, 50ms)});
  plan.weights[TESSERA_GET] = plan.weights[TESSERA_PUT] = 8;
  plan.weights[TESSERA_DELETE] = 3;
  plan.weights[TESSERA_UPDATE] = plan.weights[TESSERA_SCAN] = 1;
  return plan;
}

class FlipRun {
 public:
  FlipRun(uint64_t seed, Target target)
      : target_(target),
        stage_(seed, draw_cast(seed)),
        dice_(stage_.world.dice),
        workload_(stage_, draw_workload(dice_)) {}

  // Returns whether nothing was reported as lost.
  bool play() {
    for (int round = 0; round < 4; ++round) {
      // The damage comes in the midst of the load, or behind it, where no later write hides what it undoes.
      workload_.allow(dice_.between(20, 150));
      stage_.await("the requests are sent", [&] { return workload_.all_sent(); });
      if (dice_.one_in(2)) stage_.world.run_for(dice_.any_scale(1ms, 3s));
      damage();
      workload_.allow(dice_.pick({0U, 10U, 100U}));
      if (dice_.one_in(2)) stage_.world.run_for(dice_.any_scale(10us, 1s));
      ServerProcess* crashed = crash();
      const bool readable = read_every_key();
      if (crashed != nullptr) crashed->start();
      if (scrub() && readable) {
        audit_copies(stage_);
        continue;
      }
      // A slot, an entry or a block is one of the m that may be lost, and the crash is another.
      const bool too_many =
          target_ >= Target::kIndex && crashed != nullptr && stage_.view().geometry().m == 1;
      expect(too_many || target_ == Target::kLoggedBody, "nothing is lost");
      // What is lost must not come back at an older version.
      workload_.allow(30);
      stage_.home().crash();
      read_every_key();
      return false;
    }
    return true;
  }

 private:
  // Mostly one that a key depends on.
  SlotAt draw_slot(const ShardImage& image) {
    const std::vector<Slot> slots = image.slots(stage_.view().copies.front());
    const auto matters = [&](Slot slot) {
      return target_ == Target::kIndex ? slot.version() > 0
                                       : slot.full() && in_log(image.geometry, slot.address());
    };
    uint32_t index = dice_.below(slots.size());
    for (int tries = dice_.one_in(8) ? 0 : 200; tries > 0 && !matters(slots[index]); --tries)
      index = dice_.below(slots.size());
    return {SlotIndex{index}, slots[index]};
  }

  void damage() {
    const ShardImage image = stage_.image();
    const Geometry& geometry = image.geometry;
    const size_t copy = dice_.below(stage_.view().copies.size());
    const std::vector<Segment> segments = image.segments(stage_.view().copies[copy]);
    const auto [index, slot] = draw_slot(image);
    const bool logged = slot.full() && in_log(geometry, slot.address());
    // Any other place may hold a tombstone, a dead record or nothing.
    const uint64_t at = logged ? slot.address() - kFrameHeadBytes : dice_.below(geometry.log_bytes);
    const uint64_t length =
        logged ? frame_bytes(dice_.one_in(2) ? slot.length() - 1 : kRecordHeaderBytes) : 1;
    switch (target_) {
      case Target::kLog:
        return flip_a_bit(stage_, {copy, image.layout.log(RecordAddress{at}), length});
      case Target::kChunkTable:
        return flip_a_bit(stage_, {copy, CopyLayout::chunk_entry(at / geometry.log_unit_bytes), kWordBytes});
      case Target::kDirectory:
        return flip_in_directory(geometry, *image.server(stage_.view().copies[copy].member));
      case Target::kIndex:
        return flip_a_bit(stage_, {copy, image.layout.slot(index), kWordBytes});
      case Target::kSegmentTable:
        return flip_a_bit(stage_,
                          {copy, image.layout.segment_entry(segments.empty() ? 0 : dice_.among(segments).id),
                           segment_entry_bytes(geometry)});
      case Target::kBlock:
        return segments.empty() ? void() : flip_in_block(image, dice_.among(segments));
      case Target::kLoggedBody:
        return logged ? wipe_body(image, copy, slot) : void();
    }
  }

  void flip_in_directory(const Geometry& geometry, ServerProcess& server) {
    const Directory directory(geometry);
    const auto [at, length] =
        dice_.pick<std::pair<uint64_t, uint64_t>>({{kRegionHeaderAt, 2 * kWordBytes},
                                                   {directory.signs(ShardId{0}), kWordBytes},
                                                   {directory.call(ShardId{0}), kWordBytes},
                                                   {directory.owner(ShardId{0}), kWordBytes},
                                                   {directory.view(ShardId{0}, dice_.below(2)), 500},
                                                   {directory.extent_entry(0), 20 * kWordBytes}});
    flip_a_bit(stage_, server.region()[at + dice_.below(length)]);
  }

  void flip_in_block(const ShardImage& image, const Segment& segment) {
    const MutableBytes column = image.column(segment, dice_.below(segment.columns.size()));
    if (column.empty() || segment.stripes == 0) return;
    flip_a_bit(stage_, column[dice_.below(segment.stripes * image.geometry.cell_bytes)]);
  }

  void wipe_body(const ShardImage& image, size_t one_copy, Slot slot) {
    const uint64_t body = slot.length() - 1 - kRecordHeaderBytes;
    const uint64_t spared = dice_.one_in(2) ? 0 : dice_.below(body);
    const bool everywhere = dice_.one_in(2);
    for (size_t copy = 0; copy < stage_.view().copies.size(); ++copy) {
      if (everywhere || copy == one_copy)
        wipe(stage_, {copy, image.layout.log(slot.address() + kRecordHeaderBytes + spared), body - spared});
    }
  }

  ServerProcess* crash() {
    if (dice_.one_in(4)) stage_.replace_keeper();
    if (dice_.one_in(4)) return nullptr;
    ServerProcess* victim =
        dice_.pick({&stage_.home(), &stage_.home(), &stage_.standby(), &dice_.among(stage_.servers)});
    victim->crash();
    return victim;
  }

  // Checks the history with those reads. False if a key is reported as lost.
  bool read_every_key() {
    stage_.await("the load has ended", [&] { return workload_.all_sent() && workload_.idle(); }, 600s);
    ClientProcess& reader = stage_.client();
    bool readable = true;
    for (const std::string& key : stage_.ledger.keys()) {
      const Answer answer = stage_.finish(stage_.start(reader, {.key = key}));
      expect(answer.status <= TESSERA_ABSENT || answer.status == TESSERA_LOST,
             key + " is answered: " + answer.message);
      readable = readable && answer.status != TESSERA_LOST;
    }
    reader.leave();
    stage_.check_history();
    return readable;
  }

  // False if it finds something that is beyond repair.
  bool scrub() {
    stage_.await_status("it serves", [](const ClusterStatus& status) { return status.serving; });
    stage_.edit([&](Spec& spec) { spec.scrubs_requested = ++scrubs_; });
    stage_.await_status("the scrub has ended, and the log is folded", [&](const ClusterStatus& status) {
      return status.total.scrubs_done == scrubs_ && status.total.log_bytes == 0;
    });
    stage_.world.run_for(3s);  // For a change of home that the scrub has asked for.
    const Report total = stage_
                             .await_status("it is whole, or says what is lost",
                                           [](const ClusterStatus& status) {
                                             return status.whole || status.shards.front().lost_segments > 0;
                                           })
                             .total;
    return total.damaged_segments + total.lost_keys == 0 && stage_.run(stage_.inspect()).whole;
  }

  Target target_;
  Stage stage_;
  Dice& dice_;
  Workload workload_;
  uint64_t scrubs_ = 0;
};

class Flips : public testing::TestWithParam<size_t> {};

TEST_P(Flips, NeverGiveAWrongAnswer) {
  const uint64_t seeds = seeds_wanted("TESSERA_FLIP_SEEDS", __has_feature(address_sanitizer) ? 4 : 100);
  uint64_t with_losses = 0;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    try {
      with_losses += FlipRun(seed, static_cast<Target>(GetParam())).play() ? 0 : 1;
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
  }
  fmt::print("{} of {} seeds ended with a loss that was reported\n", with_losses, seeds);
}

INSTANTIATE_TEST_SUITE_P(, Flips, testing::Range<size_t>(0, kTargetNames.size()),
                         [](const auto& each) { return kTargetNames[each.param]; });

#if !__has_feature(address_sanitizer)

TEST(FlipRuns, FindAWrongAnswerIfDamagePassesForTearing) {
  hooks.mutant = "damage_as_tear";
  Harm harm = Harm::kUnproven;
  for (uint64_t seed = 1; seed <= 200 && harm != Harm::kWrongAnswer; ++seed) {
    try {
      FlipRun(seed, Target::kLog).play();
    } catch (const Violation& violation) {
      harm = violation.harm;
    }
  }
  hooks.mutant = "";
  EXPECT_EQ(harm, Harm::kWrongAnswer);
}

#endif

}  // namespace
}  // namespace tessera::sim
