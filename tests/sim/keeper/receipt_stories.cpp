// Servers that go back to a snapshot from the last keeper's last moment, which no progress count shows.
#include "remote/attendance.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

// All of it fits between two raises of the counts, in most seeds.
void undo_a_last_fold(Stage& stage, ServerProcess& server, const std::function<void()>& write) {
  const std::string snapshot = server.snapshot();
  write();
  stage.until_folded();
  stage.world.run_for(1ms);
  stage.keeper().kill();
  stage.world.run_for(3s);
  server.go_back(snapshot);
}

void a_home_goes_back_into_the_last_fold(Stage& stage) {
  undo_a_last_fold(stage, stage.home(), [&] { stage.put_some(); });
  stage.add_keeper();
  stage.await_whole();
}

// Its blocks lack the last stripes, so the keys would not survive another loss.
void a_bystander_goes_back_into_the_last_fold(Stage& stage) {
  undo_a_last_fold(stage, *stage.bystanders().front(), [&] { stage.put_some(); });
  stage.add_keeper();
  stage.await_whole();
}

// The fold of a delete writes no stripe, so only the standby has a receipt. The keeper has sent the home many
// messages by the time that it is read.
void a_home_goes_back_into_the_last_fold_beside_a_silent_standby(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  ClientProcess& writer = stage.client();
  undo_a_last_fold(stage, stage.home(), [&] {
    stage.remove(writer, "item0");
    writer.leave();
  });
  ServerProcess& standby = stage.standby();
  standby.machine.pause();
  stage.add_keeper();
  stage.world.run_for(100s);
  standby.machine.resume();
  stage.await_whole();
}

// A keeper of release 0.3.1 stamps the servers of an upgraded cluster, but has no shard and raises no count.
void a_home_goes_back_under_a_stray_keeper(Stage& stage) {
  const Directory directory(stage.view().geometry());
  const auto stamp_all = [&] {
    for (ServerProcess& server : stage.servers)
      store(&server.region()[directory.stamp_of_level_3()], stamp_at(server.machine.wall_ms()));
  };
  ClientProcess& writer = stage.client("gold");
  stage.world.run_for(1s);
  stage.keeper().kill();
  stage.world.run_for(20ms);
  const std::string snapshot = stage.home().snapshot();
  stage.put(writer, "gold", "new");
  writer.kill();
  stage.world.run_for(3s);
  stage.home().go_back(snapshot);
  stamp_all();
  const Answer answer = stage.finish(stage.start(stage.client(), {.key = "gold", .timeout = 1s}));
  stage.world.run_for(3s);
  stage.add_keeper();
  stage.await_whole();
  stage.check();
  expect(answer.status == TESSERA_UNAVAILABLE, "nobody is answered");
}

// A keeper on the home's machine goes back with it, and its routine messages carry the home past its
// receipts. What follows the restore is played on a twin of the stage, and the home then gets its twin's
// memory. That keeper never reaches another server, so the next one has to find out.
void go_back_into_the_last_fold_with_the_keeper(Stage& stage, Duration alone) {
  const auto until_snapshot = [](Stage& each) {
    ClientProcess* writer = &each.client("gold");
    each.world.run_for(1s);
    return writer;
  };
  std::string memory;
  {
    Stage restored = stage.twin();
    until_snapshot(restored);
    Machine& machine = restored.keeper().machine;
    restored.network.block(machine, restored.etcd.machine());
    for (ServerProcess& server : restored.servers) {
      if (&server != &restored.home()) restored.network.block(machine, server.machine);
    }
    restored.world.dice.one_in(2);
    restored.world.run_for(alone);
    memory = restored.home().snapshot();
  }
  ClientProcess& writer = *until_snapshot(stage);
  stage.put(writer, "gold", "new");
  writer.leave();
  stage.until_folded();
  stage.world.run_for(1ms);
  stage.keeper().kill();
  stage.world.run_for(3s + alone);
  stage.home().go_back(memory);
  stage.add_keeper();
  stage.await_whole();
}

void a_home_and_its_keeper_go_back_into_the_last_fold(Stage& stage) {
  go_back_into_the_last_fold_with_the_keeper(stage, 40s);
}

// That is time enough to go round the ring of marks.
void a_home_and_its_keeper_go_back_and_stay_alone(Stage& stage) {
  go_back_into_the_last_fold_with_the_keeper(stage, 200s);
}

}  // namespace

std::vector<Story> receipt_stories() {
  // Its ring of marks has room for a whole fold, as a real one has.
  constexpr Stage::Cast kRoomy{.fold_age_ms = 10, .view_bytes = 16 * kKiB};
  return {
      {"AHomeGoesBackIntoTheLastFold",
       a_home_goes_back_into_the_last_fold,
       {.fold_age_ms = 10},
       {"no_receipts"}},
      {"ABystanderGoesBackIntoTheLastFold",
       a_bystander_goes_back_into_the_last_fold,
       {.servers = 3, .fold_age_ms = 10},
       {"no_receipts"}},
      {"AHomeGoesBackIntoTheLastFoldBesideASilentStandby",
       a_home_goes_back_into_the_last_fold_beside_a_silent_standby,
       kRoomy,
       {"receipts_catch_up"}},
      {"AHomeAndItsKeeperGoBackIntoTheLastFold",
       a_home_and_its_keeper_go_back_into_the_last_fold,
       kRoomy,
       {"receipts_without_marks"}},
      {"AHomeAndItsKeeperGoBackAndStayAlone",
       a_home_and_its_keeper_go_back_and_stay_alone,
       kRoomy,
       {"marks_are_overwritten"}},
      {"AHomeGoesBackUnderAStrayKeeper",
       a_home_goes_back_under_a_stray_keeper,
       {},
       {"one_stamp_for_all_levels"}},
  };
}

}  // namespace tessera::sim
