#include "admin/control_status.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

std::map<std::string, size_t> count_shards(const Stage& stage) {
  std::map<std::string, size_t> counts;
  for (const auto& [shard, view] : stage.views()) ++counts[view.keeper];
  return counts;
}

void a_keepers_death_moves_only_its_own_shards(Stage& stage) {
  stage.put_some();
  stage.add_keeper();
  stage.add_keeper();
  stage.world.run_for(10s);
  const std::map<ShardId, View> before = stage.views();
  expect(count_shards(stage).size() == 3, "each keeper has a shard");
  KeeperProcess& doomed = stage.keepers[stage.world.dice.between(0U, 2U)];
  doomed.kill();
  stage.world.run_for(1s);
  for (const auto& [shard, view] : stage.views()) {
    const bool orphan = before.at(shard).keeper.starts_with(doomed.machine.name);
    expect((view.term != before.at(shard).term) == orphan,
           "within a second its shards have moved, and no others");
  }
}

void expect_a_failover_without_etcd(Stage& stage) {
  stage.world.run_for(8s);
  ClientProcess& client = stage.client();
  stage.home().kill();
  for (int key = 0; key < 12; ++key) {
    const Answer answer = stage.finish(stage.start(client, putting(fmt::format("new{}", key), "value")));
    expect(answer.status == TESSERA_OK, "every shard fails over without etcd");
  }
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
}

void a_keeper_pauses_as_etcd_falls_silent(Stage& stage) {
  stage.put_some();
  stage.add_keeper();
  stage.world.run_for(10s);
  stage.etcd.machine().pause();
  for (KeeperProcess& keeper : stage.keepers) {
    if (!stage.view().keeper.starts_with(keeper.machine.name)) continue;
    keeper.machine.pause();
    stage.world.run_for(2s);
    keeper.machine.resume();
  }
  expect_a_failover_without_etcd(stage);
}

// Its connections break, so for a while it holds no server.
void a_keeper_is_cut_off_as_etcd_falls_silent(Stage& stage) {
  stage.put_some();
  KeeperProcess& keeper = stage.add_keeper();
  stage.world.run_for(10s);
  stage.etcd.machine().pause();
  keeper.machine.pause();
  for (const ServerProcess& server : stage.servers)
    stage.network.reject(keeper.machine, server.machine, true);
  stage.world.run_for(2s);
  keeper.machine.resume();
  stage.world.run_for(300ms);
  for (const ServerProcess& server : stage.servers)
    stage.network.reject(keeper.machine, server.machine, false);
  expect_a_failover_without_etcd(stage);
}

// Its disk fails first, so it still answers the reads of the keeper that is to give up a shard.
void etcd_fails_as_a_shard_changes_keepers(Stage& stage) {
  stage.put_some();
  stage.world.run_for(3s);
  KeeperProcess& first = stage.keeper();
  KeeperProcess& second = stage.add_keeper();
  stage.await("a shard falls to the second keeper",
              [&] { return second.health().shards > 0 || first.health().shards < 2; });
  stage.etcd.trouble.full = true;
  stage.world.run_for(1s);
  stage.etcd.machine().pause();
  stage.etcd.trouble.full = false;
  expect_a_failover_without_etcd(stage);
  stage.await(
      "the keepers share the shards",
      [&] { return count_shards(stage).size() == 2 && first.health().shards == 1; }, 8s);
}

void a_shard_falls_to_a_keeper_while_most_servers_pause(Stage& stage) {
  stage.put_some();
  stage.world.run_for(3s);
  const std::array paused{&stage.home(), &stage.standby(), stage.bystanders().back()};
  for (ServerProcess* server : paused) server->machine.pause();
  KeeperProcess& second = stage.add_keeper();
  stage.await("a shard falls to the second keeper", [&] { return second.health().shards > 0; });
  stage.world.run_for(3s);
  stage.etcd.machine().pause();
  for (ServerProcess* server : paused) server->machine.resume();
  expect_a_failover_without_etcd(stage);
}

// One keeper regains etcd sooner, and takes the other's shard for a moment.
void etcd_falls_silent_twice(Stage& stage) {
  stage.put_some();
  KeeperProcess& later = stage.add_keeper();
  stage.world.run_for(10s);
  stage.etcd.machine().pause();
  stage.network.block(later.machine, stage.etcd.machine());
  stage.world.run_for(8s);
  stage.etcd.machine().resume();
  stage.await("one keeper has both shards", [&] { return count_shards(stage).size() == 1; }, 5s);
  stage.world.run_for(50ms);
  stage.network.unblock(later.machine, stage.etcd.machine());
  stage.world.run_for(800ms);
  stage.etcd.machine().pause();
  expect_a_failover_without_etcd(stage);
}

// etcd has no quorum for 1.5 s, as during an election.
void the_home_a_keeper_and_etcds_leader_go_together(Stage& stage) {
  stage.put_some();
  KeeperProcess& doomed = stage.keeper();
  stage.add_keeper();
  stage.world.run_for(3s);
  const uint64_t failovers = stage.failovers();
  stage.home().machine.pause();
  Machine& home = stage.home().machine;
  doomed.machine.pause();
  stage.etcd.machine().pause();
  stage.world.run_for(1500ms);
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  const auto all_serve = [&] {
    return stage.failovers() > failovers &&
           std::ranges::all_of(stage.views(), [](const auto& each) { return each.second.active; });
  };
  stage.await("every shard serves again within 3 s of the fault", all_serve, 1500ms);
  home.resume();
  doomed.machine.resume();
}

// One send in thirty is late, with all that follows it on its connection, as after a lost packet.
void connections_stall_one_at_a_time(Stage& stage) {
  stage.put_some();
  stage.add_keeper();
  stage.world.run_for(3s);
  const Epoch epoch = stage.view().epoch;
  const Weather calm = std::exchange(stage.network.weather, Weather{.lag_odds = 30, .lag = 350ms});
  stage.world.run_for(20s);
  stage.network.weather = calm;
  expect(stage.view().epoch == epoch, "no server is taken for dead");
}

void a_workers_thread_is_stuck(Stage& stage) {
  stage.put_some();
  KeeperProcess& stuck = stage.keeper();
  const KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(2s);
  stuck.last_worker().stall(20s);
  stage.await(
      "the other keeper has the shard", [&] { return stage.view().keeper.starts_with(spare.machine.name); },
      5s);
  stuck.kill();
}

void etcd_is_full(Stage& stage) {
  stage.must_reach("replayed");
  stage.etcd.trouble.full = true;
  expect(stage.run(inspect_control(*stage.coordinator, stage.run(stage.inspect()))).obstacle().has_value(),
         "status says that no failover could commit");
  stage.await("the keeper says so too", [&] { return stage.keeper().health().problem.has_value(); }, 8s);
  stage.home().kill();
  stage.put(stage.client(), "key", "value");
  stage.etcd.trouble = {};
  stage.until_failover();
  stage.await("the keeper is well again", [&] { return !stage.keeper().health().problem; }, 200ms);
}

// The prober's connections stay open, so the server stays up. The worker's new ones lead nowhere.
void a_failover_cannot_reach_a_server_that_is_up(Stage& stage) {
  stage.put_some();
  const Epoch epoch = stage.view().epoch;
  ServerProcess& standby = stage.standby();
  ServerProcess& nowhere = stage.add_server({});
  nowhere.lose_power();
  stage.network.redirect(standby.role.address, &nowhere.machine);
  stage.home().kill();
  stage.until_probe("fenced");
  stage.network.reset_connections(standby.machine, &stage.keeper().last_worker());
  stage.world.run_for(4s);
  expect(stage.view().epoch < epoch + 12, "it does not spend an epoch on every try");
  stage.network.redirect(standby.role.address, nullptr);
  stage.await("the shard serves", [&] { return stage.view().active; }, 5s);
}

// As when the first two packets of a connection are lost.
void status_waits_for_servers_that_keepers_count_on(Stage& stage) {
  Machine& here = stage.operator_thread.machine();
  const std::array late{&stage.home().machine, &stage.standby().machine};
  for (Machine* server : late) stage.network.block(here, *server);
  stage.world.after(3200ms, [&stage, &here, late] {
    for (Machine* server : late) stage.network.unblock(here, *server);
  });
  const ClusterStatus status = stage.run(stage.inspect());
  expect(status.whole && std::ranges::all_of(status.servers, &ServerStatus::reachable),
         "every server counts");
}

void status_is_cut_off_from_servers_that_keepers_hear(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  Machine& here = stage.operator_thread.machine();
  const std::array silent{&stage.home().machine, &stage.standby().machine};
  for (Machine* server : silent) stage.network.block(here, *server);
  const ClusterStatus status = stage.run(stage.inspect());
  expect(status.serving && status.can_lose == 0 && !status.shards[0].index_lost, "it reports no loss");
  expect(!status.whole && std::ranges::count(status.servers, true, &ServerStatus::silent) == 2,
         "it vouches for nothing that it cannot see");
  for (Machine* server : silent) server->pause();
  expect(stage.run(stage.inspect()).can_lose < 0, "it does once the keeper has lost them too");
  for (Machine* server : silent) server->resume();
}

void a_client_opens_before_a_keeper_has_laid_the_cluster_out(Stage& stage) {
  stage.keeper().kill();
  Etcd::Disk created = stage.etcd.disk();
  created.items.erase(view_key(ShardId{0}));
  stage.etcd.restore(created);
  for (ServerProcess& server : stage.servers) {
    server.kill();
    server.start();
  }
  stage.world.after(1200ms, [&stage] { stage.add_keeper(); });
  expect(stage.run(stage.inspect()).verdict.status == TESSERA_OK, "it keeps asking until there is a cluster");
  stage.await_whole();
}

void expect_every_server_to_stay_up(Stage& stage) {
  stage.on_view = [&stage](const View& view) {
    if (!std::ranges::all_of(view.members, &Member::up))
      stage.world.fail("broken promise: a healthy server is marked down", Harm::kBrokenRule);
  };
}

void a_keeper_runs_out_of_descriptors(Stage& stage) {
  stage.put_some();
  KeeperProcess& starved = stage.keeper();
  expect_every_server_to_stay_up(stage);
  stage.network.deny_descriptors(starved.machine, true);
  stage.network.reset_connections(stage.home().machine);
  stage.network.reset_connections(stage.standby().machine, &starved.last_worker());
  stage.world.run_for(10s);
  expect(starved.health().problem.has_value(), "the keeper says that it cannot work");
  const KeeperProcess& spare = stage.add_keeper();
  stage.await(
      "the other keeper has the shard", [&] { return stage.view().keeper.starts_with(spare.machine.name); },
      3s);
  stage.on_view = nullptr;
  stage.network.deny_descriptors(starved.machine, false);
}

// It still reaches a quorum, and so could commit that the shard is lost.
void a_firewall_refuses_one_keeper(Stage& stage) {
  stage.put_some();
  KeeperProcess& refused = stage.keeper();
  const KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(2s);
  stage.on_view = [&stage](const View& view) {
    if (view.stranded) stage.world.fail("broken promise: a shard is reported as lost", Harm::kBrokenRule);
  };
  for (const ServerProcess* server : {&stage.home(), &stage.standby()})
    stage.network.reject(refused.machine, server->machine, true);
  stage.await(
      "the other keeper has the shard", [&] { return stage.view().keeper.starts_with(spare.machine.name); },
      4s);
  stage.await_whole();
  stage.on_view = nullptr;
}

// The other keeper's word counts for nothing, so the shard is stranded until that one is fit again.
void the_home_dies_while_its_keeper_misses_the_standby(Stage& stage) {
  ClientProcess& reader = stage.client("gold");
  KeeperProcess& cut_off = stage.keeper();
  KeeperProcess& starved = stage.add_keeper();
  stage.world.run_for(2s);
  ServerProcess& standby = stage.standby();
  stage.network.deny_descriptors(starved.machine, true);
  stage.hold(cut_off, standby);
  stage.home().kill();
  const Stage::Pending get = stage.start(reader, {.key = "gold"});
  stage.await("the shard is stranded", [&] { return stage.view().stranded; }, 3s);
  stage.world.run_for(1s);
  stage.network.deny_descriptors(starved.machine, false);
  expect(stage.finish(get).status == TESSERA_OK, "a get waits for a standby that answers its client");
  stage.release(cut_off, standby);
}

void a_standby_that_only_clients_heard_goes_silent(Stage& stage) {
  ClientProcess& reader = stage.client("gold");
  ServerProcess& standby = stage.standby();
  const auto get = [&] { return stage.finish(stage.start(reader, {.key = "gold"})).status; };
  ServerProcess& home = stage.home();
  stage.hold(stage.keeper(), standby);
  home.kill();
  expect(get() == TESSERA_UNAVAILABLE && stage.view().stranded,
         "a key is not lost while its standby answers");
  standby.machine.pause();
  expect(get() == TESSERA_LOST, "it is once the client hears no copy either");
  standby.machine.resume();
  stage.release(stage.keeper(), standby);
  home.start();
  stage.until_failover();
}

void the_homes_link_drops_large_packets(Stage& stage) {
  stage.put_some();
  const ServerProcess& home = stage.home();
  const uint32_t member = stage.view().copies.front().member;
  stage.network.limit_packets(home.machine, 3000);
  stage.await("it is failed over", [&] { return !stage.view().is_up(member) && stage.view().active; }, 8s);
  expect(!stage.world.run_until([&] { return stage.view().is_up(member); }, 10s), "it stays down");
  stage.network.limit_packets(home.machine, 0);
  stage.await("it is back", [&] { return stage.view().is_up(member); }, 8s);
}

void a_keeper_keeps_restarting(Stage& stage) {
  stage.put_some();
  stage.world.run_for(3s);
  const std::map<ShardId, View> before = stage.views();
  KeeperProcess& flapping = stage.add_keeper();
  for (int run = 0; run < 8; ++run) {
    stage.world.run_for(2s);
    flapping.kill();
    stage.world.run_for(700ms);
    flapping.start();
  }
  for (const auto& [shard, view] : stage.views())
    expect(view.term == before.at(shard).term, "the steady keeper keeps every shard");
  stage.await("it gets its share once it stays up", [&] { return count_shards(stage).size() == 2; }, 9s);
}

void a_crash_is_noticed_between_two_probes(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 500; });
  stage.world.run_for(1s + stage.world.dice.below(100) * 1ms);
  stage.home().kill();
  stage.await("the shard is fenced", [&] { return !stage.view().active; }, 25ms);
}

void the_last_keeper_is_stopped_during_a_move(Stage& stage) {
  stage.put_some();
  stage.begin_to_drain_the_home();
  stage.until_probe("fenced");
  stage.await("the keeper has wound down", [&] { return stage.keeper().wind_down(); }, 2s);
  stage.keeper().kill();
  expect(stage.get(stage.client(), "item0").status == TESSERA_OK, "gets go on");
  stage.add_keeper();
}

void a_keepers_link_drops_large_packets(Stage& stage) {
  stage.put_some();
  const KeeperProcess& narrow = stage.keeper();
  const KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(2s);
  expect_every_server_to_stay_up(stage);
  stage.network.limit_packets(narrow.machine, 3000);
  stage.await(
      "the other keeper has the shard", [&] { return stage.view().keeper.starts_with(spare.machine.name); },
      8s);
  stage.on_view = nullptr;
}

void one_keeper_is_cut_off_from_the_home(Stage& stage) {
  stage.put_some();
  const KeeperProcess& cut_off = stage.keeper();
  const KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(2s);
  expect_every_server_to_stay_up(stage);
  stage.hold(cut_off, stage.home());
  stage.await(
      "the other keeper has the shard", [&] { return stage.view().keeper.starts_with(spare.machine.name); },
      4s);
  stage.world.run_for(10s);
  stage.on_view = nullptr;
}

void one_keepers_link_is_slow(Stage& stage) {
  stage.put_some();
  KeeperProcess& slow = stage.keeper();
  KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(9s);
  const auto has_the_shard = [&](const KeeperProcess& keeper) {
    return stage.view().keeper.starts_with(keeper.machine.name);
  };
  expect(has_the_shard(slow), "the first keeper has the shard");
  slow.machine.link_delay = 20ms;
  stage.await("the other keeper has the shard", [&] { return has_the_shard(spare); }, 6s);
  spare.kill();
  stage.await("the slow keeper is better than none", [&] { return has_the_shard(slow); }, 6s);
}

void a_keeper_that_lacked_etcd_relieves_a_slow_one(Stage& stage) {
  stage.put_some();
  KeeperProcess& slow = stage.keeper();
  const KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(9s);
  stage.network.block(spare.machine, stage.etcd.machine());
  stage.world.run_for(6s);
  stage.network.unblock(spare.machine, stage.etcd.machine());
  stage.world.run_for(8s);
  expect(stage.view().keeper.starts_with(slow.machine.name), "the first keeper has the shard");
  slow.machine.link_delay = 20ms;
  stage.await(
      "the other keeper has the shard", [&] { return stage.view().keeper.starts_with(spare.machine.name); },
      8s);
  slow.kill();
}

// Each of its calls still ends in time.
void one_keepers_link_to_etcd_is_slow(Stage& stage) {
  stage.put_some();
  KeeperProcess& slow = stage.keeper();
  KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(9s);
  const auto has_the_shard = [&](const KeeperProcess& keeper) {
    return stage.view().keeper.starts_with(keeper.machine.name);
  };
  const uint64_t term = stage.view().term;
  stage.etcd.trouble.slowness = 700ms;
  stage.world.run_for(10s);
  stage.etcd.trouble.slowness = 0s;
  stage.world.run_for(10s);
  expect(has_the_shard(slow) && stage.view().term == term, "an etcd that is slow for all moves no shard");
  slow.machine.etcd_delay = 700ms;
  stage.await("the other keeper has the shard", [&] { return has_the_shard(spare); }, 6s);
  spare.kill();
  stage.await("the slow keeper is better than none", [&] { return has_the_shard(slow); }, 6s);
  slow.machine.etcd_delay = 0s;
}

// A recovery would find half of the group silent, and stop the other keeper too.
void half_a_small_group_dies_beside_a_keeper_without_etcd(Stage& stage) {
  stage.put_some();
  KeeperProcess& cut_off = stage.keeper();
  stage.add_keeper();
  stage.world.run_for(11s);
  const uint64_t failovers = stage.failovers();
  stage.network.block(cut_off.machine, stage.etcd.machine());
  stage.home().kill();
  stage.bystanders().back()->kill();
  stage.await(
      "the other keeper fails over", [&] { return stage.failovers() > failovers && stage.view().active; },
      10s);
  expect(!cut_off.advises_recovery, "a keeper that cannot reach etcd does not say that etcd has restarted");
}

// Its link carries a few kilobytes a second, from the moment at which the failover begins.
void a_keepers_link_slows_in_a_failover(Stage& stage) {
  KeeperProcess& slow = stage.keeper();
  const KeeperProcess& spare = stage.add_keeper();
  stage.world.run_for(9s);
  stage.put_some(120, 590);
  expect(stage.view().keeper.starts_with(slow.machine.name), "the first keeper has the shard");
  const uint64_t failovers = stage.failovers();
  stage.network.weather.window_bytes = 256;
  slow.machine.link_delay = 25ms;
  stage.home().kill();
  expect(stage.world.run_until([&] { return stage.failovers() > failovers && stage.view().active; }, 10s),
         "it serves again within 10 s");
  expect(stage.view().keeper.starts_with(spare.machine.name), "the other keeper has done the failover");
  slow.kill();
}

void add_a_second_keeper(Stage& stage) {
  stage.put_some();
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = Tuning{}.silence_ms; });
  stage.add_keeper();
  stage.world.run_for(9s + (stage.world.dice.one_in(2) ? 130ms : 0ms));
}

// Keepers are patient here, so that no run of lost packets passes for silence.
ServerProcess& drop_a_lossy_home(Stage& stage) {
  add_a_second_keeper(stage);
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 3000; });
  stage.world.run_for(1s);
  ServerProcess& home = stage.home();
  const uint32_t member = stage.view().copies.front().member;
  home.machine.loss_percent = 30;
  expect(stage.world.run_until([&] { return !stage.view().is_up(member) && stage.view().active; }, 9s),
         "it is failed over");
  return home;
}

void the_homes_link_loses_many_packets(Stage& stage) {
  ServerProcess& lossy = drop_a_lossy_home(stage);
  const auto is_up = [&] { return stage.view().member_at(lossy.role.address)->up; };
  expect(!stage.world.run_until(is_up, 10s), "it stays down");
  lossy.machine.loss_percent = 0;
  stage.await("it is back", is_up, 15s);
}

void a_server_dies_beside_one_that_loses_packets(Stage& stage) {
  ServerProcess& lossy = drop_a_lossy_home(stage);
  stage.bystanders().back()->kill();
  stage.await("the group takes it back", [&] { return stage.view().member_at(lossy.role.address)->up; });
  lossy.machine.loss_percent = 0;
}

void the_last_copy_of_an_index_loses_packets(Stage& stage) {
  stage.put_some();
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 3000; });
  stage.world.run_for(1s);
  ServerProcess& lossy = stage.home();
  ServerProcess& standby = stage.standby();
  const uint32_t member = stage.view().copies.front().member;
  lossy.machine.loss_percent = 30;
  stage.await("it is dropped", [&] { return !stage.view().is_up(member); });
  standby.kill();
  standby.start();
  stage.await("the shard takes it back", [&] { return stage.view().is_up(member); }, 20s);
  lossy.machine.loss_percent = 0;
  stage.await_whole();
}

template <bool kOfTheKeepers>
void a_loss_of_packets_drops_no_server(Stage& stage) {
  add_a_second_keeper(stage);
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 3000; });
  stage.world.run_for(1s);
  const auto lose = [&](bool loses) {
    for (KeeperProcess& keeper : stage.keepers) keeper.machine.loss_percent = loses && kOfTheKeepers ? 15 : 0;
    stage.home().machine.loss_percent = loses && !kOfTheKeepers ? 2 : 0;
  };
  expect_every_server_to_stay_up(stage);
  lose(true);
  stage.world.run_for(15s);
  lose(false);
  stage.on_view = nullptr;
}

void all_servers_pause_under_two_keepers(Stage& stage) {
  add_a_second_keeper(stage);
  const uint64_t term = stage.view().term;
  for (ServerProcess& server : stage.servers) server.machine.pause();
  expect(!stage.world.run_until([&] { return stage.keeper().health().shards > 0; }, 1800ms),
         "the other keeper does not go for the shard");
  for (ServerProcess& server : stage.servers) server.machine.resume();
  stage.world.run_for(1s);
  expect(stage.view().term == term, "the shard keeps its keeper");
}

void a_dead_keeper_is_replaced_in_a_second(Stage& stage) {
  add_a_second_keeper(stage);
  const uint64_t term = stage.view().term;
  stage.keepers.front().lose_power();
  expect(stage.world.run_until([&] { return stage.view().term > term; }, 1050ms),
         "the other keeper has the shard");
}

void a_worker_computes_for_a_long_time(Stage& stage) {
  stage.put_some();
  KeeperProcess& busy = stage.keeper();
  stage.add_keeper();
  stage.world.run_for(2s);
  const uint64_t term = stage.view().term;
  busy.computes = true;
  stage.home().kill();
  stage.until_probe("heir committed");
  busy.last_worker().stall(8s);
  stage.await("the failover ends", [&] { return stage.view().active; }, 9s);
  expect(stage.view().term == term, "no other keeper starts it again");
}

// etcd has no leader for a while, and the new one renews the dead keeper's lease.
void a_rack_dies_with_a_keeper(Stage& stage) {
  stage.put_some();
  KeeperProcess& doomed = stage.add_keeper();
  stage.world.run_for(3s);
  const uint64_t failovers = stage.failovers();
  doomed.lose_power();
  for (const std::string rack = stage.home().domain(); ServerProcess & server : stage.servers) {
    if (server.domain() == rack) server.lose_power();
  }
  stage.etcd.machine().pause();
  stage.world.run_for(2500ms);
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  stage.await(
      "it fails over once etcd is back", [&] { return stage.failovers() > failovers && stage.view().active; },
      1500ms);
}

void load_spreads_the_homes(Stage& stage) {
  stage.put_some();
  const auto load_each_shard = [&](Duration of_a_second, int seconds) {
    for (int second = 0; second < seconds; ++second) {
      for (const auto& [shard, view] : stage.views())
        stage.server(stage.copy_servers(shard).at(0)).busy += of_a_second;
      stage.world.run_for(1s);
    }
  };
  load_each_shard(250ms, 12);
  load_each_shard(10ms, 10);
  load_each_shard(100ms, 45);
  expect(stage.count_homes() == 1, "a burst and a modest load leave the shards on one home");
  load_each_shard(200ms, 100);
  expect(stage.count_homes() == 2, "more load gets a second home, and no third");
  load_each_shard(600ms, 100);
  expect(stage.count_homes() == 4 && stage.view().spec.tuning.homes == 4,
         "there are at most as many as shards");
  load_each_shard(0ms, 30);
  expect(stage.count_homes() == 4, "the shards stay when the load ends");
}

void a_full_link_spreads_the_homes(Stage& stage) {
  ServerProcess& home = stage.home();
  const auto run = [&](Machine& late, uint64_t bytes_per_second) {
    late.link_delay = 2ms;
    for (int second = 0; second < 70; ++second, stage.world.run_for(1s)) home.bytes_sent += bytes_per_second;
    late.link_delay = 0ms;
  };
  stage.world.run_for(11s);
  run(home.machine, kMiB);
  expect(stage.count_homes() == 1, "a link that is slow under little traffic is not full");
  run(stage.keeper().machine, 100 * kMiB);
  expect(stage.count_homes() == 1, "nor is one that only seems slow from the keeper's own");
  run(home.machine, 100 * kMiB);
  expect(stage.view().spec.tuning.homes == 2, "a queue that stands under heavy traffic gets a second home");
  stage.await("shards have moved there", [&] { return stage.count_homes() == 2; });
  stage.await_whole();
}

void no_keeper_has_room_for_all_shards(Stage& stage) {
  stage.put_some();
  stage.world.run_for(3s);
  stage.add_keeper();
  for (KeeperProcess& keeper : stage.keepers) keeper.descriptors = 115;  // Enough for two shards.
  stage.await("the new keeper does not wait", [&] { return count_shards(stage).size() == 2; }, 3s);
  stage.world.run_for(3s);
  stage.hold(stage.keeper(), *stage.bystanders().back());
  stage.world.run_for(5s);
  stage.home().kill();
  stage.world.run_for(5s);
  for (const KeeperProcess& keeper : stage.keepers)
    expect(keeper.health().shards == 2 && !keeper.health().problem, "each keeper goes on with its own");
}

// Stage has just created the cluster.
void a_wide_cluster_is_created(Stage& stage) {
  const size_t shards = stage.views().size();
  const size_t of_a_group = stage.view().members.size();
  for (const Thread* worker : std::span(stage.keeper().threads()).subspan(2))
    expect(worker->connections.size() <= of_a_group,
           "a shard connects to the servers of its own group alone");
  expect(stage.etcd.reads[kSpecKey] <= shards + (stage.servers.size() / 2),
         "the spec is not read for each server: " + std::to_string(stage.etcd.reads[kSpecKey]));
}

void a_second_keeper_shares_each_group(Stage& stage) {
  const auto keepers_of_group_0 = [&] {
    return std::set{stage.views().at(ShardId{0}).keeper, stage.views().at(ShardId{1}).keeper}.size();
  };
  stage.put_some();
  stage.add_keeper();
  stage.await("both keepers have shards", [&] { return count_shards(stage).size() == 2; });
  stage.await("they share the group", [&] { return keepers_of_group_0() == 2; }, 3s);
  stage.put_some();
}

void keepers_have_unequal_limits(Stage& stage) {
  stage.put_some();
  stage.keeper().descriptors = 124;      // Enough for three shards,
  stage.add_keeper().descriptors = 106;  // and for one.
  stage.world.run_for(10s);
  stage.home().kill();
  stage.await_status("every shard has a keeper that fails it over", &ClusterStatus::whole, 10s);
  expect(stage.keepers.front().health().shards == 3, "one keeper takes what the other cannot");
  expect(stage.keeper().health().problem.has_value(), "the other says that it is short of descriptors");
}

}  // namespace

std::vector<Story> membership_stories() {
  return {
      {"AKeepersDeathMovesOnlyItsOwnShards", a_keepers_death_moves_only_its_own_shards, {.shards = 4}, {}},
      {"AKeeperPausesAsEtcdFallsSilent", a_keeper_pauses_as_etcd_falls_silent, {.shards = 2}, {}},
      {"AKeeperIsCutOffAsEtcdFallsSilent", a_keeper_is_cut_off_as_etcd_falls_silent, {.shards = 2}, {}},
      {"EtcdFailsAsAShardChangesKeepers",
       etcd_fails_as_a_shard_changes_keepers,
       {.shards = 2},
       {"hand_over_without_etcd"}},
      {"AShardFallsToAKeeperWhileMostServersPause",
       a_shard_falls_to_a_keeper_while_most_servers_pause,
       {.shards = 2},
       {"hand_over_without_quorum"}},
      {"EtcdFallsSilentTwice", etcd_falls_silent_twice, {.shards = 2}, {}},
      {"TheHomeAKeeperAndEtcdsLeaderGoTogether",
       the_home_a_keeper_and_etcds_leader_go_together,
       {.shards = 2},
       {}},
      {"KeepersHaveUnequalLimits", keepers_have_unequal_limits, {.shards = 4}, {}},
      {"ConnectionsStallOneAtATime", connections_stall_one_at_a_time, {}, {}},
      {"AWorkersThreadIsStuck", a_workers_thread_is_stuck, {}, {}},
      {"AFailoverCannotReachAServerThatIsUp", a_failover_cannot_reach_a_server_that_is_up, {}, {}},
      {"StatusWaitsForServersThatKeepersCountOn", status_waits_for_servers_that_keepers_count_on, {}, {}},
      {"StatusIsCutOffFromServersThatKeepersHear", status_is_cut_off_from_servers_that_keepers_hear, {}, {}},
      {"AClientOpensBeforeAKeeperHasLaidTheClusterOut",
       a_client_opens_before_a_keeper_has_laid_the_cluster_out,
       {},
       {}},
      {"ACrashIsNoticedBetweenTwoProbes", a_crash_is_noticed_between_two_probes, {}, {}},
      {"EtcdIsFull", etcd_is_full, {}, {}},
      {"AKeeperRunsOutOfDescriptors", a_keeper_runs_out_of_descriptors, {}, {}},
      {"AFirewallRefusesOneKeeper", a_firewall_refuses_one_keeper, {}, {}},
      {"TheHomeDiesWhileItsKeeperMissesTheStandby",
       the_home_dies_while_its_keeper_misses_the_standby,
       {},
       {}},
      {"AStandbyThatOnlyClientsHeardGoesSilent", a_standby_that_only_clients_heard_goes_silent, {}, {}},
      {"TheHomesLinkDropsLargePackets", the_homes_link_drops_large_packets, {}, {}},
      {"TheHomesLinkLosesManyPackets", the_homes_link_loses_many_packets, {}, {"any_answer_will_do"}},
      {"AServerDiesBesideOneThatLosesPackets", a_server_dies_beside_one_that_loses_packets, {}, {}},
      {"TheLastCopyOfAnIndexLosesPackets", the_last_copy_of_an_index_loses_packets, {}, {}},
      {"TheHomesLinkLosesAFewPackets", a_loss_of_packets_drops_no_server<false>, {}, {}},
      {"TheKeepersLinksLoseManyPackets", a_loss_of_packets_drops_no_server<true>, {}, {}},
      {"AKeeperKeepsRestarting", a_keeper_keeps_restarting, {.shards = 4}, {}},
      {"TheLastKeeperIsStoppedDuringAMove", the_last_keeper_is_stopped_during_a_move, {}, {}},
      {"AKeepersLinkDropsLargePackets", a_keepers_link_drops_large_packets, {}, {}},
      {"OneKeeperIsCutOffFromTheHome", one_keeper_is_cut_off_from_the_home, {}, {}},
      {"OneKeepersLinkIsSlow", one_keepers_link_is_slow, {}, {}},
      {"OneKeepersLinkToEtcdIsSlow", one_keepers_link_to_etcd_is_slow, {}, {}},
      {"AKeeperThatLackedEtcdRelievesASlowOne", a_keeper_that_lacked_etcd_relieves_a_slow_one, {}, {}},
      {"HalfASmallGroupDiesBesideAKeeperWithoutEtcd",
       half_a_small_group_dies_beside_a_keeper_without_etcd,
       {.k = 2, .m = 2, .servers = 4},
       {}},
      {"AKeepersLinkSlowsInAFailover",
       a_keepers_link_slows_in_a_failover,
       {.fold_age_ms = 60'000,
        .slots = 512,
        .log_bytes = 128 * kKiB,
        .log_unit_bytes = 2048,
        .extent_bytes = 16 * kKiB},
       {"any_failover_excuses_lag"}},
      {"AllServersPauseUnderTwoKeepers", all_servers_pause_under_two_keepers, {}, {}},
      {"ADeadKeeperIsReplacedInASecond", a_dead_keeper_is_replaced_in_a_second, {}, {}},
      {"AWorkerComputesForALongTime", a_worker_computes_for_a_long_time, {}, {}},
      {"ARackDiesWithAKeeper", a_rack_dies_with_a_keeper, {.servers = 8, .racks = "aabbccdd"}, {}},
      {"LoadSpreadsTheHomes", load_spreads_the_homes, {.slots = 256, .log_unit_bytes = 128, .shards = 4}, {}},
      {"AFullLinkSpreadsTheHomes", a_full_link_spreads_the_homes, {.shards = 2}, {}},
      {"AWideClusterIsCreated", a_wide_cluster_is_created, {.servers = 24, .groups = 6, .shards = 12}, {}},
      {"ASecondKeeperSharesEachGroup",
       a_second_keeper_shares_each_group,
       {.servers = 8, .groups = 2, .shards = 4},
       {}},
      {"NoKeeperHasRoomForAllShards", no_keeper_has_room_for_all_shards, {.shards = 4}, {}},
  };
}

}  // namespace tessera::sim
