#include "sim/audit.h"
#include "sim/filling.h"
#include "sim/quorum.h"

namespace tessera::sim {
namespace {

// A nearly full shard, whose keys are overwritten.
class Crowded {
 public:
  explicit Crowded(Stage& stage)
      : stage_(stage), client_(stage.client()), values_(usable_bytes(stage) * 85 / 100 / 560, kValue) {
    for (uint64_t key = 0; key < values_.size(); ++key) stage.put(client_, item(key), kValue);
    stage.until_folded();
  }

  // The new standby stays incomplete until the keeper has its quorum back.
  void retire(ServerProcess& server) {
    server.machine.pause();
    stage_.await("it serves again", [&] { return stage_.view().active && !stage_.view().retired.empty(); });
    stage_.until_probe("some of the index copied");
    withhold_quorum(stage_, true);
  }

  // Several times what the log and the spare room hold.
  void overwrite() {
    for (int put = 0; put < 400; ++put) overwrite_one();
    expect(!stage_.view().retired.empty(), "the dropped copy's index is kept");
  }

  void expect_last_values_or_none() {
    for (uint64_t key = 0; key < values_.size(); ++key) {
      const Answer answer = stage_.get(client_, item(key));
      expect(answer.status == TESSERA_ABSENT || answer.value == values_[key], "no value is an old one");
    }
    stage_.ledger.history.clear();
  }

 private:
  void overwrite_one() {
    const uint64_t key = stage_.world.dice.below(values_.size());
    values_[key] = fmt::format("{:.<550}", ++puts_);
    const Answer answer = stage_.finish(stage_.start(client_, putting(item(key), values_[key])));
    expect(answer.status == TESSERA_OK, "overwrites go on while the index is copied: " + answer.message);
  }

  Stage& stage_;
  ClientProcess& client_;
  std::vector<std::string> values_;
  uint64_t puts_ = 0;
};

void crash_the_home_and_wake(Stage& stage, ServerProcess& paused) {
  stage.home().kill();
  paused.machine.resume();
  withhold_quorum(stage, false);
}

template <size_t kCopy>
void a_nearly_full_shard_is_overwritten_beside_a_retired_copy(Stage& stage) {
  Crowded shard(stage);
  ServerProcess& lost = stage.server(stage.copy_servers(ShardId{0}).at(kCopy));
  shard.retire(lost);
  lost.kill();
  shard.overwrite();
  withhold_quorum(stage, false);
  stage.await_whole();
}

template <size_t kCopy, bool kNewKeeper = false>
void a_retired_index_points_into_cleaned_segments(Stage& stage) {
  Crowded shard(stage);
  ServerProcess& paused = stage.server(stage.copy_servers(ShardId{0}).at(kCopy));
  shard.retire(paused);
  shard.overwrite();
  crash_the_home_and_wake(stage, paused);
  stage.must_reach("survivors found");
  if (kNewKeeper) {
    stage.until_probe("survivors found");
    stage.replace_keeper();
  }
  stage.await_whole();
}

// With the crashed home, those segments lack too many blocks.
void the_survivors_are_on_a_silent_server(Stage& stage) {
  Crowded shard(stage);
  ServerProcess& paused = stage.home();
  shard.retire(paused);
  shard.overwrite();
  stage.must_reach("survivors are out of reach");
  std::vector<ServerProcess*> silent = stage.bystanders();
  std::erase(silent, &paused);
  for (ServerProcess* server : silent) server->machine.pause();
  crash_the_home_and_wake(stage, paused);
  stage.world.run_for(2s);
  for (ServerProcess* server : silent) server->machine.resume();
  stage.await_whole();
}

void the_survivors_are_lost(Stage& stage) {
  Crowded shard(stage);
  ServerProcess& paused = stage.home();
  shard.retire(paused);
  shard.overwrite();
  std::vector<ServerProcess*> lost = stage.bystanders();
  std::erase(lost, &paused);
  lost.push_back(&stage.home());
  for (ServerProcess* server : lost) server->kill();
  crash_the_home_and_wake(stage, paused);
  stage.until_probe("survivors are out of reach");
  const uint64_t number = stage.accept_loss();
  stage.await("the shard serves", [&] { return stage.view().active; });
  for (ServerProcess* server : lost) server->start();
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == number; });
  stage.await_whole();
  shard.expect_last_values_or_none();
}

}  // namespace

std::vector<Story> survivor_stories() {
  constexpr Stage::Cast kCast{.fold_age_ms = 100,
                              .open_chunk_ms = 300,
                              .slots = 2048,
                              .log_bytes = 32 * kKiB,
                              .log_unit_bytes = 128,
                              .extent_bytes = 16 * kKiB,
                              .spare_voters = 5,
                              .region_bytes = 512 * kKiB};
  Stage::Cast at_level_4 = kCast;
  at_level_4.level = 4;
  return {
      // nearly-full-shard-stops-folding
      {"ANearlyFullShardAtLevel4IsOverwritten",
       a_nearly_full_shard_is_overwritten_beside_a_retired_copy<1>,
       at_level_4,
       {},
       "overwrites go on while the index is copied"},
      {"ANearlyFullShardLosesItsHomeAndIsOverwritten",
       a_nearly_full_shard_is_overwritten_beside_a_retired_copy<0>,
       kCast,
       {"cleaning_waits_for_the_index"}},
      {"ANearlyFullShardLosesItsStandbyAndIsOverwritten",
       a_nearly_full_shard_is_overwritten_beside_a_retired_copy<1>,
       kCast,
       {"unseen_garbage_is_live"}},
      {"APausedHomePointsIntoCleanedSegments",
       a_retired_index_points_into_cleaned_segments<0>,
       kCast,
       {"survivors_go_unnoted"}},
      {"APausedStandbyPointsIntoCleanedSegments", a_retired_index_points_into_cleaned_segments<1>, kCast, {}},
      {"TheKeeperDiesAsItFindsTheSurvivors",
       a_retired_index_points_into_cleaned_segments<0, true>,
       kCast,
       {}},
      {"TheSurvivorsAreOnASilentServer",
       the_survivors_are_on_a_silent_server,
       kCast,
       {"silent_survivors_are_gone"}},
      {"TheSurvivorsAreLost", the_survivors_are_lost, kCast, {}},
  };
}

}  // namespace tessera::sim
