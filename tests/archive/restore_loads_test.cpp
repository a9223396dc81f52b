// Runs every short series of restores of two backups, whole or in parts, with or without the archive, of
// which each may stop after any write, and after which etcd may lose the record. It follows one archived key
// and one other key in each of two parts.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "admin/restore_plan.h"
#include "format/archive.h"

namespace tessera::recovery {
namespace {

using Kind = Step::Kind;
using Manner = Step::Manner;
using Twist = std::function<void(Loads&)>;

const std::array<std::string, 4> kKeys{"a0", "a1", "c0", "c1"};  // The digit is the part.
constexpr uint8_t kLost = 0;                                     // The backups' values are 1 and 2.
constexpr uint8_t kArchived = 3;

struct World {
  Situation situation;
  std::array<uint8_t, kKeys.size()> values{};
  bool has_written_a_backup = false;
  std::string way;

  std::string name() const {
    return fmt::format("{} {} {} {} {}", static_cast<int>(situation.stage), situation.loss,
                       archive::encode(situation.loads), bytes_of(values), has_written_a_backup);
  }
};

class Search {
 public:
  explicit Search(Twist twist = [](Loads&) {}) : twist_(std::move(twist)) {}

  // Returns the shortest way to a wrong answer, if there is one.
  std::string run(Stage stage) {
    reach({.situation = {.stage = stage, .loss = 1, .listed = {"a"}, .has_had_a_loss = true}});
    for (; !queue_.empty() && wrong_.empty(); queue_.pop_front()) {
      const World world = queue_.front();
      if (world.situation.loss == 1)
        reach({.situation = lost_again(world, stage),
               .has_written_a_backup = world.has_written_a_backup,
               .way = world.way + "; a second loss"});
      World forgetful = world;
      forgetful.situation.loads = {};
      forgetful.way += "; etcd loses the record";
      reach(forgetful);
      for (const uint8_t backup : {0, 1, 2}) {
        for (const bool archive : {false, true}) restore_in_every_way(world, backup, archive);
      }
    }
    return wrong_;
  }
  size_t endings() const { return endings_; }
  size_t quick_endings() const { return quick_endings_; }

 private:
  static Situation lost_again(const World& world, Stage stage) {
    Situation situation = world.situation;
    situation.stage = stage;
    ++situation.loss;
    return situation;
  }

  void reach(const World& world) {
    if (seen_.insert(world.name()).second) queue_.push_back(world);
  }

  void restore_in_every_way(const World& world, uint8_t backup, bool archive) {
    Order order{.backup = backup != 0,
                .archive = archive,
                .without_archive = !archive && awaits_archive(world.situation),
                .keep_existing = true,
                .archive_is_own = true};
    if (order.backup || archive) restore(world, order, backup, 0);
    order.finish = true;
    restore(world, order, backup, 0);
    order.finish = false;
    order.parts = 2;
    for (const uint32_t part : {0, 1}) restore(world, order, backup, part);
  }

  static std::string command_of(const Order& order, uint8_t backup, uint32_t part) {
    return fmt::format("restore{}{}{}{}", backup != 0 ? fmt::format(" BACKUP{}", backup) : "",
                       order.archive ? " ARCHIVE" : "", order.finish ? " --finish" : "",
                       order.in_parts() ? fmt::format(" --part {}/2", part + 1) : "");
  }

  void restore(World world, const Order& order, uint8_t backup, uint32_t part) {
    Situation told = world.situation;
    twist_(told.loads);
    Files files{.backup_id = backup, .backup = {{.pass = 1}}, .are_of_one_cluster = true};
    if (order.archive) {
      files.archive = {{.pass = 2}};
      files.archived = {"a"};
    }
    const Plan plan = plan_restore(told, order, files);
    if (!plan.load && !plan.has(Kind::kSettle) && !plan.has(Kind::kOpen)) return;
    world.way += "; " + command_of(order, backup, part);
    if (plan.load) world.situation.loads.begin(*plan.load);
    const bool was_shut = world.situation.stage == Stage::kAllLost;
    std::array<bool, kKeys.size()> is_kept{};
    for (const Step& step : plan.steps) {
      if (step.kind == Kind::kSettle || (step.kind == Kind::kOpen && was_shut))
        check(world, step, order, backup);
      if (step.kind == Kind::kSettle) {
        ++endings_;
        quick_endings_ += plan.steps.front().manner == Manner::kMissing;
        return;
      }
      if (step.kind == Kind::kOpen) {
        world.situation.stage = Stage::kRefilled;
        world.situation.refill = step.prefixes;
      }
      for (size_t key = 0; key < kKeys.size() && step.kind != Kind::kOpen; ++key) {
        reach(world);
        uint8_t& value = world.values[key];
        if (step.kind == Kind::kDeleteRest && !is_kept[key]) value = kLost;
        const bool from_backup = step.kind == Kind::kLoadBackup && (!order.in_parts() || key % 2 == part);
        const bool from_archive = step.kind == Kind::kLoadArchive && kKeys[key][0] == 'a';
        if (!step.has(kKeys[key]) || (!from_backup && !from_archive)) continue;
        is_kept[key] = true;
        if (value == kLost || step.manner == Manner::kUnseen) value = from_backup ? backup : kArchived;
      }
      if (step.kind == Kind::kLoadBackup) {
        world.has_written_a_backup = true;
        world.situation.loads.end(plan.load.value(), part);
      }
      reach(world);
    }
  }

  void check(const World& world, const Step& step, const Order& order, uint8_t backup) {
    for (size_t key = 0; key < kKeys.size() && wrong_.empty(); ++key) {
      const uint8_t value = world.values[key];
      const uint8_t named = order.archive && kKeys[key][0] == 'a' ? kArchived : backup;
      if (world.situation.stage == Stage::kAllLost && value != named)
        wrong_ = world.way + ": a key has a value of a file that was not named";
      if (step.kind == Kind::kSettle && value == kLost && world.has_written_a_backup)
        wrong_ = world.way + ": a key of the backup is absent";
    }
  }

  Twist twist_;
  std::deque<World> queue_;
  std::set<std::string> seen_;
  std::string wrong_;
  size_t endings_ = 0;
  size_t quick_endings_ = 0;
};

TEST(RestoreLoads, NoSeriesOfRestoresEndsWithAWrongValueOrAnAbsentKey) {
  for (const Stage stage : {Stage::kAllLost, Stage::kSomeLost}) {
    Search search;
    EXPECT_EQ(search.run(stage), "");
    EXPECT_GT(search.endings(), 100);
    EXPECT_EQ(search.quick_endings() > 0, stage == Stage::kAllLost);
  }
}

TEST(RestoreLoads, ThePlanNeedsEachPartOfTheRecord) {
  const std::vector<std::tuple<Stage, Twist, std::string>> twists{
      {Stage::kSomeLost, [](Loads& loads) { loads.last.loss = 2; }, "is absent"},
      {Stage::kSomeLost, [](Loads& loads) { loads.done.resize(loads.last.parts); }, "is absent"},
      {Stage::kAllLost, [](Loads& loads) { loads.last.backup = std::min<uint64_t>(loads.last.backup, 1); },
       "not named"},
      {Stage::kAllLost,
       [](Loads& loads) {
         loads.done.resize(loads.last.parts);
         loads.follows_others = false;
       },
       "not named"},
  };
  for (const auto& [stage, twist, wrong] : twists)
    EXPECT_THAT(Search(twist).run(stage), testing::HasSubstr(wrong));
}

}  // namespace
}  // namespace tessera::recovery
