// Runs plan_restore() through every order of writes, backups, changes of the prefixes, losses, copies of
// etcd, restores and interruptions, up to small counts. Keys do not affect each other, so one is followed.
#include "admin/restore_plan.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <unordered_map>

namespace tessera::recovery {
namespace {

using Kind = Step::Kind;
using Manner = Step::Manner;
using Planner = std::function<Plan(const Situation&, const Order&, const Files&)>;

// A set of prefixes is an index into this.
const std::array<Prefixes, 5> kChoices{{{}, {"a"}, {"b"}, {"a", "b"}, {""}}};
constexpr uint8_t kNone = 255;
constexpr uint64_t kBackupId = 7;

uint8_t index_of(Prefixes prefixes) {
  std::ranges::sort(prefixes);
  return std::ranges::find(kChoices, prefixes) - kChoices.begin();
}

struct Etcd {
  uint8_t listed = 0;
  uint8_t refill = kNone;
  bool is_made_for_restore = false;
  bool has_loaded_the_backup = false;  // Since the last loss. See Loads.
};

// Each write has the next number, from 1. A copy has the number of a put, or 0 if the key is absent.
struct World {
  Stage stage = Stage::kNoLoss;
  Etcd etcd;
  Etcd etcd_copy{.listed = kNone};

  uint8_t value = 0;
  bool is_lost = false;
  uint8_t writes = 0;
  uint8_t last_absent = 0;  // The number of the last write after which the key has been seen as absent.
  uint8_t synced = 0;

  uint8_t backup = kNone;
  uint8_t backup_write = 0;
  bool backup_is_newer = false;
  uint8_t archive = 0;
  uint8_t archive_prefixes = kNone;

  uint8_t changes = 0;
  uint8_t losses = 0;
};
static_assert(std::has_unique_object_representations_v<World>);

class Search {
 public:
  Search(std::string key, bool others_are_absent, Planner planner)
      : key_(std::move(key)), others_are_absent_(others_are_absent), planner_(std::move(planner)) {}

  // Returns the shortest way to a broken promise, if there is one.
  std::string run() {
    reach({}, "start");
    for (; !queue_.empty() && wrong_.empty(); queue_.pop_front()) {
      const World world = queue_.front();
      from_ = bytes_of(world);
      use(world);
      lose(world);
      restore(world);
    }
    return wrong_;
  }
  size_t states() const { return ways_.size(); }

 private:
  bool is_in(uint8_t prefixes) const { return prefixes != kNone && has_prefix(kChoices[prefixes], key_); }
  static bool is_shut(const World& world) { return world.stage == Stage::kAllLost; }
  bool serves(const World& world) const { return !is_shut(world) && !world.is_lost; }
  static bool awaits_archive(const World& world) { return recovery::awaits_archive({.stage = world.stage}); }

  void reach(const World& world, const std::string& event) {
    if (ways_.try_emplace(std::string(bytes_of(world)), from_, event).second) queue_.push_back(world);
  }

  void complain(const std::string& event, const std::string& what) {
    if (!wrong_.empty()) return;
    wrong_ = fmt::format("{}: {}", event, what);
    for (std::string at = from_; !at.empty(); at = ways_.at(at).first)
      wrong_ = fmt::format("{}; {}", ways_.at(at).second, wrong_);
  }

  void use(const World& world) {
    for (const bool puts : {true, false}) {
      if (!serves(world) || world.writes == 2) break;
      World next = world;
      ++next.writes;
      next.value = puts ? next.writes : 0;
      if (!puts) next.last_absent = next.writes;
      reach(next, puts ? "put" : "delete");
    }
    if (world.etcd.listed != 0 && !awaits_archive(world)) stream(world);
    World next = world;
    next.etcd_copy = world.etcd;
    next.etcd_copy.has_loaded_the_backup = false;
    reach(next, "etcd is copied");
    if (world.stage == Stage::kNoLoss) {
      next = world;
      next.backup = world.value;
      next.backup_write = world.value != 0 ? world.value : world.last_absent;
      next.backup_is_newer = true;
      next.etcd.has_loaded_the_backup = false;
      reach(next, "backup");
    }
    for (uint8_t listed = 0; listed < kChoices.size() && world.changes < 2; ++listed) {
      // `tessera archive` refuses that.
      if (awaits_archive(world) && !covers(kChoices[listed], kChoices[world.etcd.listed])) continue;
      next = world;
      next.etcd.listed = listed;
      ++next.changes;
      reach(next, fmt::format("archive choice {}", listed));
    }
  }

  // The archivers catch up, and a sync succeeds if it can. They may be out for any time before that.
  void stream(const World& world) {
    World next = world;
    const Prefixes& listed = kChoices[world.etcd.listed];
    const Prefixes whole =
        world.etcd.refill == kNone ? listed : common_prefixes(listed, kChoices[world.etcd.refill]);
    next.archive_prefixes = index_of(whole);
    next.archive = is_in(world.etcd.listed) && serves(world) ? world.value : 0;
    next.backup_is_newer = false;
    if (!is_in(next.archive_prefixes)) next.synced = 0;
    if (is_in(next.archive_prefixes) && covers(whole, listed))
      next.synced = world.value != 0 ? world.value : world.last_absent;
    reach(next, "sync");
  }

  void lose(const World& world) {
    if (world.losses == 2) return;
    World next = world;
    ++next.losses;
    next.etcd.has_loaded_the_backup = false;
    if (world.stage == Stage::kNoLoss) reach(next, "a loss costs no key");
    if (!is_shut(world)) {
      next.stage = Stage::kSomeLost;
      reach(next, "other keys are lost");
    }
    next.value = 0;
    next.is_lost = true;
    if (!is_shut(world)) reach(next, "the key is lost");
    next.stage = Stage::kAllLost;
    reach(next, "power cut");
    next.etcd = world.etcd_copy;
    next.etcd.has_loaded_the_backup = false;
    if (next.etcd.listed != kNone) reach(next, "power cut with the copy of etcd");
    next.etcd = {.is_made_for_restore = true};
    reach(next, "power cut and a new cluster");
  }

  // The operator names only what exists, and denies no archive that does.
  void restore(const World& world) {
    const bool has_archive = world.archive_prefixes != kNone;
    for (uint32_t bits = 0; bits < 32; ++bits) {
      const auto bit = [&](int which) { return (bits >> which & 1) != 0; };
      const Order order{.backup = bit(0),
                        .archive = bit(1),
                        .finish = bit(2),
                        .without_archive = !has_archive,
                        .without_backup = bit(2) && !bit(0),
                        .parts = bit(3) ? 2U : 1U,
                        .chooses = bit(4),
                        .keep_existing = true,
                        .allows_older = true,
                        .archive_is_own = !world.etcd.is_made_for_restore};
      if ((order.backup && world.backup == kNone) || (order.archive && !has_archive) ||
          (order.finish ? order.in_parts() || order.chooses : !order.backup && !order.archive) ||
          (order.chooses && (order.in_parts() || !recovery::awaits_archive({.stage = world.stage}))))
        continue;
      carry_out(world, order);
    }
    if (!is_shut(world) || !has_archive || !others_are_absent_ || world.etcd.listed == 0) return;
    carry_out(world, {.archive = true, .archive_is_own = true, .others_are_absent = true});
  }

  void carry_out(World world, const Order& order) {
    const bool is_repeat = world.stage == Stage::kNoLoss && world.etcd.has_loaded_the_backup;
    const Situation situation{
        .stage = world.stage,
        .loads = is_repeat ? Loads{.last = {.loss = 1, .backup = kBackupId}} : Loads(),
        .listed = kChoices[world.etcd.listed],
        .refill = world.etcd.refill != kNone ? std::optional(kChoices[world.etcd.refill]) : std::nullopt,
        .has_had_a_loss = world.losses != 0,
        .is_made_for_restore = world.etcd.is_made_for_restore};
    // Without a loss, an operator may take keys back on purpose.
    if (!situation.has_had_a_loss) return;
    Files files{.backup_id = kBackupId,
                .backup = {{.pass = world.backup_is_newer ? 3U : 1U}},
                .are_of_one_cluster = true};
    if (order.archive) {
      files.archive = {{.pass = 2}};
      files.archived = kChoices[world.archive_prefixes];
    }
    const Plan plan = planner_(situation, order, files);
    const bool names_all = order.backup && (order.archive || order.without_archive);
    const bool follows_parts_that_serve = order.finish && world.stage != Stage::kAllLost;
    if (order.backup && follows_parts_that_serve && plan.has(Kind::kLoadBackup))
      complain(name_of(order), "a key that was deleted since the parts may return");
    if (names_all && !follows_parts_that_serve && !order.in_parts() && !order.chooses &&
        recovery::awaits_archive(situation) && !plan.has(Kind::kSettle))
      complain(name_of(order), "the loss does not end");

    if (plan.load) world.etcd.has_loaded_the_backup = plan.load->backup != 0;
    bool is_written = false;
    std::string event = plan.steps.empty() ? "" : name_of(order) + " to step 0";
    for (const Step& step : plan.steps) {
      const World before = world;
      take(step, world, is_written);
      ++event.back();
      if (const char* what = find_wrong(before, world, order, situation)) complain(event, what);
      if (serves(world) && world.value == 0) world.last_absent = world.writes;
      // A key that is no longer archived has left the promise.
      if (serves(world) && (world.value != before.value || !serves(before)) && !is_in(world.etcd.listed))
        world.synced = 0;
      reach(world, event);
    }
  }

  void take(const Step& step, World& world, bool& is_written) const {
    const auto load = [&](uint8_t value) {
      const bool may = step.manner == Manner::kLost ? world.is_lost
                                                    : step.manner == Manner::kUnseen ||
                                                          step.manner == Manner::kAll || world.value == 0;
      is_written = is_written || (step.manner == Manner::kMissing && value != 0 && step.has(key_));
      if (value == 0 || !step.has(key_) || !may) return;
      world.value = value;
      world.is_lost = false;
      is_written = true;
    };
    switch (step.kind) {
      case Kind::kLoadBackup:
        return load(world.backup);
      case Kind::kLoadArchive:
        return load(world.archive);
      case Kind::kAddArchivedIds:
      case Kind::kClose:
        return;
      case Kind::kDeleteRest:
        if (!step.has(key_) || is_written) return;
        world.value = 0;
        world.is_lost = true;
        return;
      case Kind::kOpen:
        world.stage = Stage::kRefilled;
        world.etcd.refill = index_of(step.prefixes);
        world.is_lost = world.is_lost && !step.has(key_);
        return;
      case Kind::kSettle:
        world.stage = Stage::kNoLoss;
        world.etcd.refill = kNone;
        world.is_lost = false;
    }
  }

  const char* find_wrong(const World& before, const World& after, const Order& order,
                         const Situation& situation) const {
    const bool is_archived = is_in(before.etcd.listed) && !order.without_archive;
    if (serves(before)) {
      // With no loss open, and none of a recovery's words, the operator asks for the deleted keys of a
      // backup.
      const bool is_asked_for = before.stage == Stage::kNoLoss && !order.without_archive && !is_archived &&
                                !before.etcd.has_loaded_the_backup && before.value == 0;
      if (before.value != after.value && !is_asked_for)
        return before.value == 0 ? "a deleted key returns" : "a key that serves is changed";
      return nullptr;
    }
    if (!serves(after)) return nullptr;
    const uint8_t write = after.value != 0 ? after.value : after.last_absent;
    // After a loss of some keys, the spec tells for certain which are still archived.
    if (write < after.synced && (is_archived || is_shut(before))) return "a synced write is lost";
    if (before.backup == kNone || write >= before.backup_write || order.finish) return nullptr;
    const bool archive_is_later = order.archive && !before.backup_is_newer && is_in(before.archive_prefixes);
    if (order.backup && is_shut(before) && !archive_is_later)
      return "the key is older than in the backup that was named";
    if (!order.backup && !is_archived && !order.others_are_absent && !situation.listed.empty() &&
        after.value == 0 && !is_in(before.etcd.refill))
      return "a key that awaits its backup is absent";
    return nullptr;
  }

  static std::string name_of(const Order& order) {
    return fmt::format("restore{}{}{}{}{}", order.backup ? " BACKUP" : "", order.archive ? " ARCHIVE" : "",
                       order.finish ? " --finish" : "", order.in_parts() ? " --part" : "",
                       order.chooses ? " --key" : "");
  }

  std::string key_;
  bool others_are_absent_;
  Planner planner_;
  std::deque<World> queue_;
  std::unordered_map<std::string, std::pair<std::string, std::string>> ways_;  // The last state and event.
  std::string from_;
  std::string wrong_;
};

void expect_no_wrong(const char* key, bool others_are_absent) {
  Search search(key, others_are_absent, plan_restore);
  EXPECT_EQ(search.run(), "");
  EXPECT_GT(search.states(), 100'000);
}

TEST(RestorePlan, LosesNoSyncedWriteAndBringsNoDeletedKeyBack) { expect_no_wrong("a", false); }
TEST(RestorePlan, KeepsThoseRulesWhereOtherKeysAreAbsent) { expect_no_wrong("a", true); }
TEST(RestorePlan, KeepsThoseRulesForAKeyOfNoPrefix) { expect_no_wrong("c", false); }

Plan plan_for_both(Stage stage, Files files, bool are_of_one_cluster = true, Newer newer = Newer::kUntold) {
  files.archived = {"a"};
  files.are_of_one_cluster = are_of_one_cluster && !files.backup.empty();
  return plan_restore({.stage = stage, .listed = {"a"}}, {.backup = true, .archive = true, .newer = newer},
                      files);
}

TEST(RestorePlan, TakesABackupForNewerOnlyIfItIsAheadInEveryShard) {
  const auto takes_archive = [](const Files& files, bool are_of_one_cluster = true,
                                Newer newer = Newer::kUntold) {
    const Plan plan = plan_for_both(Stage::kAllLost, files, are_of_one_cluster, newer);
    EXPECT_EQ(plan.verdict.message, "");
    return plan.has(Kind::kLoadArchive);
  };
  const HashSlice first{2, 0, ShardId{0}};
  const HashSlice second{2, 0, ShardId{1}};
  const std::vector<archiver::Reach> archive{{first, 5, 100}, {second, 5, 200}};
  EXPECT_FALSE(takes_archive({.backup = {{first, 5, 101}, {second, 5, 201}}, .archive = archive}));
  EXPECT_TRUE(takes_archive({.backup = {{first, 5, 300}, {second, 5, 200}}, .archive = archive}));
  // A late date proves nothing, except for a scan, which has no other.
  EXPECT_TRUE(takes_archive(
      {.backup = {{first, 5, 99}, {second, 5, 199}}, .scan_began_ms = 900, .archive = archive}));
  EXPECT_TRUE(takes_archive({.scan_began_ms = 150, .archive = archive}));
  // The clocks were ahead under an earlier keeper.
  const Files earlier_term{.backup = {{first, 4, 900}, {second, 4, 900}}, .archive = archive};
  EXPECT_TRUE(takes_archive(earlier_term));
  // A scan has no terms, and another cluster counts them anew.
  for (const Files& dated : {Files{.scan_began_ms = 900, .archive = archive}, earlier_term}) {
    EXPECT_THAT(plan_for_both(Stage::kAllLost, dated, false).verdict.message, testing::HasSubstr("--newer"));
    EXPECT_TRUE(takes_archive(dated, false, Newer::kArchive));
    EXPECT_FALSE(takes_archive(dated, false, Newer::kBackup));
  }
  // The first shard has been split since the backup.
  EXPECT_TRUE(
      takes_archive({.backup = {{first, 5, 101}, {second, 5, 201}},
                     .archive = {{{2, 1, ShardId{0}}, 5, 100}, {{2, 1, ShardId{2}}, 5, 150}, archive[1]}}));
}

TEST(RestorePlan, TakesNoWordForTheBackupAgainstTheFiles) {
  const HashSlice first{2, 0, ShardId{0}};
  const HashSlice second{2, 0, ShardId{1}};
  const auto told = [&](std::vector<archiver::Reach> backup) {
    return plan_for_both(Stage::kAllLost,
                         {.backup = std::move(backup), .archive = {{first, 5, 100}, {second, 5, 200}}}, true,
                         Newer::kBackup);
  };
  const auto refusal = testing::HasSubstr("may lack synced writes");
  EXPECT_THAT(told({{first, 5, 99}, {second, 5, 199}}).verdict.message, refusal);
  EXPECT_THAT(told({{first, 5, 300}, {second, 5, 199}}).verdict.message, refusal);
  EXPECT_THAT(told({{first, 4, 900}, {second, 4, 900}}).verdict.message, refusal);
  // An old copy of etcd may have set the terms back.
  EXPECT_THAT(told({{first, 6, 9}, {second, 6, 9}}).verdict.message, refusal);
  const Plan ahead = told({{first, 5, 101}, {second, 5, 201}});
  EXPECT_TRUE(ahead.has(Kind::kSettle));
  EXPECT_FALSE(ahead.has(Kind::kLoadArchive));
}

TEST(RestorePlan, AsksBeforeItRefillsAShardFromAnArchiveThatIsOlderThanTheBackup) {
  const HashSlice first{2, 0, ShardId{0}};
  const HashSlice second{2, 0, ShardId{1}};
  Files files{.backup = {{first, 5, 150}, {second, 5, 150}}, .archive = {{first, 5, 100}, {second, 5, 200}}};
  EXPECT_THAT(plan_for_both(Stage::kSomeLost, files).verdict.message, testing::HasSubstr("--allow-older"));
  files.archive[0].pass = 200;
  EXPECT_TRUE(plan_for_both(Stage::kSomeLost, files).has(Kind::kSettle));
}

TEST(RestorePlan, OpensALoadUnlessItOverwritesOrChoosesKeys) {
  const auto steps = [](Order order, bool is_open = false) {
    order.backup = !order.finish;
    return plan_restore({.can_open_a_load = true, .has_an_open_load = is_open}, order, {}).steps;
  };
  using testing::ElementsAre;
  const Step close{Kind::kClose};
  EXPECT_THAT(steps({.keep_existing = true}),
              ElementsAre(Step{Kind::kLoadBackup, Manner::kNeverSeen}, close));
  EXPECT_THAT(steps({.chooses = true, .keep_existing = true}, true),
              ElementsAre(Step{Kind::kLoadBackup, Manner::kAbsentOrLost}));
  EXPECT_THAT(steps({.overwrite = true}), ElementsAre(Step{Kind::kLoadBackup, Manner::kAll}));
  EXPECT_THAT(steps({.overwrite = true}, true), ElementsAre(Step{Kind::kLoadBackup, Manner::kAll}, close));
  EXPECT_THAT(steps({.finish = true, .without_backup = true}, true), ElementsAre(close));
  EXPECT_THAT(steps({.finish = true, .without_backup = true}), ElementsAre());
}

TEST(RestorePlan, TakesTheWordsOfARecoveryWithNoLossOnlyToFillAnEmptyCluster) {
  const Order order{.backup = true, .without_archive = true, .keep_existing = true};
  EXPECT_EQ(check_order({}, order).status, TESSERA_CONFLICT);
  EXPECT_EQ(check_order({.is_known_as_empty = true}, order).status, TESSERA_OK);
  EXPECT_EQ(check_order({.has_an_open_load = true}, order).status, TESSERA_OK);
}

// Each twist takes a rule out, by hiding from the plan what that rule goes by.
TEST(RestorePlan, NeedsEachOfItsRules) {
  using Twist = std::function<void(Situation&, Order&, Files&)>;
  const std::vector<std::pair<Twist, std::string>> twists{
      {[](auto& situation, auto& order, auto&) { order.without_archive |= situation.listed.empty(); },
       "a synced write is lost"},
      {[](auto&, auto&, auto& files) { files.backup = {{}}; }, "older than in the backup"},
      {[](auto&, auto&, auto& files) { files.archive = {{}}; }, "a synced write is lost"},
      {[](auto& situation, auto&, auto& files) { files.archived = situation.listed; },
       "a synced write is lost"},
      {[](auto&, auto& order, auto&) { order.others_are_absent = true; }, "is absent"},
      {[](auto& situation, auto&, auto&) { situation.loads = {}; }, "a deleted key returns"},
      {[](auto& situation, auto&, auto&) { situation.has_had_a_loss = false; }, "a deleted key returns"},
  };
  for (const auto& [twist, wrong] : twists) {
    const auto twisted = [&](Situation situation, Order order, Files files) {
      twist(situation, order, files);
      return plan_restore(situation, order, files);
    };
    EXPECT_THAT(Search("a", false, twisted).run(), testing::HasSubstr(wrong));
  }
  const auto keeps_leftovers = [](const Situation& situation, const Order& order, const Files& files) {
    Plan plan = plan_restore(situation, order, files);
    std::erase_if(plan.steps, [](const Step& step) { return step.kind == Kind::kDeleteRest; });
    return plan;
  };
  EXPECT_NE(Search("a", false, keeps_leftovers).run(), "");
}

}  // namespace
}  // namespace tessera::recovery
