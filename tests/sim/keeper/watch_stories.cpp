// A server crashes while no keeper has the others in view.
#include "sim/stories.h"
#include "sim/watching.h"

namespace tessera::sim {
namespace {

void keep_asking(Stage& stage, ClientProcess& client, Duration duration) {
  ask_in_the_background(stage, client, duration);
  stage.world.run_for(duration);
}

void a_copy_dies_while_only_a_client_watches(Stage& stage) {
  ClientProcess& gateway = stage.client("gold");
  keep_asking(stage, gateway, 1s);
  stage.keeper().kill();
  stage.put(gateway, "gold", "new");
  keep_asking(stage, gateway, stage.world.dice.any_scale(1ms, 5s));
  ServerProcess& victim = stage.world.dice.one_in(2) ? stage.home() : stage.standby();
  stage.world.dice.one_in(2) ? victim.kill() : victim.lose_power();
  keep_asking(stage, gateway, 5s);
  stage.add_keeper();
  keep_asking(stage, gateway, 5s);
  expect(stage.view().active && stage.view().epoch > 1, "the shard fails over with no operator");
  stage.expect_value("gold", "new");
}

// The other shards fail over meanwhile, and their views have the copy that is left as down too.
template <bool kGoesBack>
void the_keeper_is_cut_off_from_one_copy_and_refused_by_the_other(Stage& stage) {
  ClientProcess& gateway = stage.client("gold{@0}");
  keep_asking(stage, gateway, 1s);
  const bool home_is_left = stage.world.dice.one_in(2);
  ServerProcess& left = home_is_left ? stage.home() : stage.standby();
  ServerProcess& other = home_is_left ? stage.standby() : stage.home();
  const Epoch epoch = stage.view().epoch;
  ClientProcess& writer = stage.client();
  stage.hold(stage.keeper(), left);
  stage.world.run_for(10ms);
  const std::string snapshot = left.snapshot();
  stage.put(writer, "gold{@0}", "new");
  writer.kill();
  kGoesBack ? stage.wall_off(other, true) : other.kill();
  keep_asking(stage, gateway, 6s);
  expect(stage.view().stranded, "the keeper has both copies as down");
  if (kGoesBack) left.go_back(snapshot);
  stage.release(stage.keeper(), left);
  keep_asking(stage, gateway, 8s);
  expect((stage.view().active && stage.view().epoch > epoch) != kGoesBack,
         "the shard goes on exactly if the client kept the copy in view");
  if (kGoesBack) stage.wall_off(other, false);
  stage.expect_value("gold{@0}", "new");
}

// If the home has gone back, the client has watched only the second lapse.
template <bool kGoesBack>
void the_next_keeper_dies_before_it_has_settled_a_lapse(Stage& stage) {
  ClientProcess& gateway = stage.client("gold");
  keep_asking(stage, gateway, 1s);
  stage.keeper().kill();
  stage.world.run_for(20ms);
  const std::string snapshot = stage.home().snapshot();
  ClientProcess& writer = stage.client();
  stage.put(writer, "gold", "new");
  writer.kill();
  keep_asking(stage, gateway, 4s);
  if (kGoesBack) stage.home().go_back(snapshot);
  const ServerProcess& standby = stage.standby();
  stage.add_keeper();
  stage.wall_off(standby, true);
  const RegionOffset stamp = Directory(stage.view().geometry()).stamp();
  stage.await("the lapse ends", [&] { return load<StampWord>(&stage.home().region()[stamp]).lapses != 0; });
  stage.keeper().kill();
  keep_asking(stage, gateway, 4s);
  stage.add_keeper();
  stage.wall_off(standby, true);
  keep_asking(stage, gateway, 5s);
  expect((stage.view().epoch > 1) != kGoesBack, "the shard goes on exactly if both lapses were watched");
  stage.wall_off(standby, false);
  stage.expect_value("gold", "new");
}

// The client sees the home with both numbers of lapses, but not all the time in between.
void a_watched_home_goes_back_while_a_firewall_hides_its_standby(Stage& stage) {
  ClientProcess& gateway = stage.client("gold");
  ClientProcess& writer = stage.client("gold");
  keep_asking(stage, gateway, 1s);
  stage.keeper().kill();
  stage.world.run_for(20ms);
  const std::string snapshot = stage.home().snapshot();
  stage.put(writer, "gold", "new");
  writer.kill();
  keep_asking(stage, gateway, 3s);
  stage.home().go_back(snapshot);
  const ServerProcess& standby = stage.standby();
  stage.add_keeper();
  stage.wall_off(standby, true);
  keep_asking(stage, gateway, 6s);
  stage.wall_off(standby, false);
  stage.expect_value("gold", "new");
}

// Outside the standby, nothing tells this from the story above. See journal/bugs/unwatched-crash-waits.md.
void a_standby_dies_while_nobody_watches(Stage& stage) {
  stage.client("gold").leave();
  stage.keeper().kill();
  ServerProcess& standby = stage.standby();
  standby.kill();
  stage.world.run_for(3s);
  stage.add_keeper();
  if (stage.finish(stage.start(stage.client(), {.key = "gold"})).status == TESSERA_OK) return;
  standby.start();
  stage.check();
  expect(false, "the shard does without its dead standby");
}

}  // namespace

std::vector<Story> watch_stories() {
  return {
      {"ACopyDiesWhileOnlyAClientWatches", a_copy_dies_while_only_a_client_watches, {}, {}},
      {"AClientWatchesACopyThatAllViewsHaveAsDown",
       the_keeper_is_cut_off_from_one_copy_and_refused_by_the_other<false>,
       {.shards = 4},
       {}},
      {"AWatchedCopyGoesBackWhileAllViewsHaveItAsDown",
       the_keeper_is_cut_off_from_one_copy_and_refused_by_the_other<true>,
       {.shards = 4},
       {}},
      {"AClientWatchesTwoLapses", the_next_keeper_dies_before_it_has_settled_a_lapse<false>, {}, {}},
      {"AClientWatchesOnlyTheSecondLapse", the_next_keeper_dies_before_it_has_settled_a_lapse<true>, {}, {}},
      {"AWatchedHomeGoesBackWhileAFirewallHidesItsStandby",
       a_watched_home_goes_back_while_a_firewall_hides_its_standby,
       {},
       {"testify_after_a_gap"}},
      {"AStandbyDiesWhileNobodyWatches",
       a_standby_dies_while_nobody_watches,
       {},
       {},
       "does without its dead standby"},
  };
}

}  // namespace tessera::sim
