// Servers that go back to a snapshot, or only pause, while no keeper has them in view.
#include "admin/servers.h"
#include "keeper/membership/stored_progress.h"
#include "remote/attendance.h"
#include "sim/probes.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

using Snapshots = std::map<ServerProcess*, std::string>;

Answer try_get(Stage& stage, ClientProcess& client, Duration timeout = 3s) {
  return stage.finish(stage.start(client, {.key = "gold", .timeout = timeout}));
}

Snapshots snapshots_of_all(Stage& stage) {
  Snapshots snapshots;
  for (ServerProcess& server : stage.servers) snapshots[&server] = server.snapshot();
  return snapshots;
}

void put_back(Stage& stage, const Snapshots& snapshots) {
  for (ServerProcess& server : stage.servers) server.go_back(snapshots.at(&server));
}

// ---- A write that no count shows ----

// The keeper dies, the snapshots are taken, and a client writes and crashes. It may have a chunk from before.
Snapshots snapshots_before_a_last_write(Stage& stage, bool has_a_chunk = true) {
  ClientProcess& first = stage.client("gold");
  stage.world.run_for(1s);
  stage.keeper().kill();
  stage.world.run_for(20ms);
  Snapshots snapshots = snapshots_of_all(stage);
  ClientProcess& writer = has_a_chunk ? first : stage.client();
  stage.put(writer, "gold", "new");
  writer.kill();
  stage.world.run_for(3s);
  return snapshots;
}

// A get waits while the keeper starts, and so falls between the stamp and the replay.
void expect_the_write_to_survive(Stage& stage) {
  ClientProcess& reader = stage.client();
  const Answer refusal = try_get(stage, reader);
  expect(refusal.status == TESSERA_UNAVAILABLE && refusal.message.find("no keeper") != std::string::npos,
         "nobody is answered, and the error says why");
  const ClusterStatus status = stage.run(stage.inspect());
  expect(!status.serving && status.shards.front().unvouched, "status says why");
  const Stage::Pending get = stage.start(reader, {.key = "gold", .timeout = 10s});
  stage.add_keeper();
  expect(stage.finish(get).value == "new", "the write has survived");
  stage.await_whole();
}

void a_home_goes_back_behind_a_crashed_writer(Stage& stage) {
  stage.must_reach("copy awaits a replay");
  const Snapshots snapshots = snapshots_before_a_last_write(stage);
  stage.home().go_back(snapshots.at(&stage.home()));
  expect_the_write_to_survive(stage);
}

void a_home_goes_back_to_before_its_writers_chunk(Stage& stage) {
  stage.must_reach("chunk taken from another log");
  const Snapshots snapshots = snapshots_before_a_last_write(stage, false);
  stage.home().go_back(snapshots.at(&stage.home()));
  expect_the_write_to_survive(stage);
}

// The keeper's last verbs free a chunk. They arrive after the snapshot, and a writer then takes that place.
void a_home_goes_back_to_before_a_last_free(Stage& stage) {
  stage.must_reach("chunk taken from another log");
  stage.put_some();
  ServerProcess& home = stage.home();
  stage.until_probe("checkpoints written");
  std::string snapshot;
  stage.await("the log is empty", [&] {
    if (stage.image().logged(stage.view().copies.front()).empty()) return true;
    snapshot = home.snapshot();
    return false;
  });
  stage.keeper().kill();
  ClientProcess& writer = stage.client();
  for (int key = 0; key < 24; ++key) stage.put(writer, fmt::format("item{}", key), std::string(400, 'n'));
  writer.kill();
  stage.world.run_for(3s);
  home.go_back(snapshot);
  stage.add_keeper();
  stage.await_whole();
}

void a_standby_goes_back_behind_a_crashed_writer(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_last_write(stage, false);
  stage.standby().go_back(snapshots.at(&stage.standby()));
  expect_the_write_to_survive(stage);
  stage.home().kill();
}

void two_of_three_copies_go_back(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_last_write(stage, false);
  for (ServerProcess* server : {&stage.home(), &stage.standby(stage.world.dice.below(2))})
    server->go_back(snapshots.at(server));
  expect_the_write_to_survive(stage);
}

void an_heir_goes_back_and_the_home_dies(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_last_write(stage, false);
  stage.standby(0).go_back(snapshots.at(&stage.standby(0)));
  stage.home().kill();
  stage.home().start();
  stage.add_keeper();
  stage.until_failover();
  stage.expect_value("gold", "new");
}

// A connection that ends before it has opened says nothing about the server, which alone has the write.
void a_home_goes_back_while_calls_to_its_standby_break(Stage& stage) {
  stage.must_reach("silent copy awaited after a lapse");
  const Snapshots snapshots = snapshots_before_a_last_write(stage);
  ServerProcess& standby = stage.standby();
  stage.home().go_back(snapshots.at(&stage.home()));
  const KeeperProcess& keeper = stage.add_keeper();
  stage.hold(keeper, standby);
  for (int i = 0; i < 300; ++i) {
    stage.world.run_for(20ms);
    stage.network.break_connection(standby.machine, 0s);
  }
  stage.release(keeper, standby);
  stage.await_whole();
}

void a_home_goes_back_while_a_firewall_hides_its_standby(Stage& stage) {
  stage.must_reach("silent copy awaited after a lapse");
  const Snapshots snapshots = snapshots_before_a_last_write(stage);
  const ServerProcess& standby = stage.standby();
  stage.home().go_back(snapshots.at(&stage.home()));
  stage.add_keeper();
  stage.wall_off(standby, true);
  stage.world.run_for(6s);
  stage.wall_off(standby, false);
  stage.await_whole();
}

// A keeper has stamped one standby after a lapse, and died before the replay. Each answer to a reading of
// that stamp wakes all the gets that wait for the other standby.
void gets_wait_for_one_standby_while_another_awaits_a_replay(Stage& stage) {
  stage.must_reach("copy awaits a replay");
  ClientProcess& reader = stage.client("gold");
  stage.keeper().kill();
  stage.world.run_for(20ms);
  ServerProcess& stamped = stage.standby(0);
  char* stamp = &stamped.region()[place_of_stamp(stamped.region().data())];
  store(stamp, stamp_at(stamped.machine.wall_ms(), next_lapse(load<StampWord>(stamp).lapses)));
  for (const Duration end = stage.world.now() + kViewLease; stage.world.now() < end;
       stage.world.run_for(50ms)) {
    stage.renew_stamps();
    try_get(stage, reader, 50ms);
  }
  stage.world.run_for(stage.view().geometry().lease_ms * 1ms);
  stage.standby(1).machine.pause();
  size_t longest = 0;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    if (&from == &reader.machine && &to == &stamped.machine) longest = std::max(longest, bytes.size());
  };
  for (int i = 0; i < 64; ++i) stage.start(reader, {.key = fmt::format("item{}", i), .timeout = 200ms});
  const bool floods = stage.world.run_until([&] { return longest > 2 * kKiB; }, 100ms);
  stage.network.on_send = nullptr;
  expect(longest > 0 && !floods, "the readings of the stamp do not multiply");
  stage.standby(1).machine.resume();
  stage.add_keeper();
  stage.await_whole();
}

void an_idle_connection_outlives_a_restore(Stage& stage) {
  ClientProcess& idle = stage.client("gold");
  const std::string snapshot = snapshots_before_a_last_write(stage).at(&stage.home());
  snapshot.copy(stage.home().region().data(), snapshot.size());
  expect(try_get(stage, idle).status == TESSERA_UNAVAILABLE, "the home answers nobody");
  expect_the_write_to_survive(stage);
}

// Both of the keeper's clocks are ahead, so its last stamp looks new some seconds after its death.
template <bool kWithTheirClocks>
void a_home_goes_back_behind_a_stamp_from_the_future(Stage& stage) {
  ClientProcess& writer = stage.client("gold");
  ServerProcess& home = stage.home();
  const auto lead = [&] {
    const auto stamp = load<StampWord>(&home.region()[place_of_stamp(home.region().data())]);
    return (stamp.time_ms - home.machine.wall_ms()) * 1ms;
  };
  stage.keeper().machine.set_wall_error(10'000);
  stage.keeper().machine.set_clock_rate(2);
  const Duration wanted = kWithTheirClocks ? 900ms : 3s;
  for (int i = 0; i < 400 && lead() < wanted; ++i, stage.world.run_for(50ms)) stage.get(writer, "gold");
  expect(lead() >= wanted, "the stamp is from the future");
  stage.keeper().kill();
  stage.world.run_for(20ms);
  const std::string snapshot = home.snapshot();
  stage.put(writer, "gold", "new");
  writer.kill();
  stage.world.run_for(kViewLease);
  home.go_back(snapshot);
  if (kWithTheirClocks) {
    for (ServerProcess& server : stage.servers) server.machine.set_wall_error(-kViewLease / 1ms);
  }
  expect_the_write_to_survive(stage);
}

// A keeper on the home's machine goes back with it, clocks and connection too, and so goes on stamping it.
// One that stands still from the snapshot to the restore plays that part. It reaches nobody else for a while.
void go_back_with_a_keeper(Stage& stage, Duration apart) {
  stage.must_reach("server behind its count");
  KeeperProcess& undone = stage.keeper();
  Machine& restored = stage.add_keeper().machine;
  stage.world.run_for(3s);
  ClientProcess& idle = stage.client("gold");
  ServerProcess& home = stage.home();
  std::string snapshot = home.snapshot();
  restored.pause();
  restored.set_clock_rate(1e-3);
  stage.put(stage.client(), "gold", "new");
  stage.world.run_for(5s);
  undone.kill();
  // A worker that went back too would carry the home past its receipts, so only the counts are left to tell.
  const Directory directory(stage.view().geometry());
  const RegionOffset receipts = directory.receipt(ShardId{0}, 0);
  std::copy_n(&home.region()[receipts], directory.receipt_words() * kWordBytes, &snapshot[receipts]);
  snapshot.copy(home.region().data(), snapshot.size());
  for (Machine* machine : {&home.machine, &restored}) machine->set_wall_error(-5000);
  restored.set_clock_rate(1);
  std::vector others{&stage.etcd.machine()};
  for (ServerProcess& server : stage.servers) {
    if (&server != &home) others.push_back(&server.machine);
  }
  for (const Machine* other : others) stage.network.block(restored, *other);
  restored.resume();
  try_get(stage, idle, 900ms);
  stage.world.run_for(apart);
  for (const Machine* other : others) stage.network.unblock(restored, *other);
  stage.await_whole();
}

void a_home_goes_back_with_a_keeper(Stage& stage) { go_back_with_a_keeper(stage, 0s); }

// That is time enough for its count to pass what the witnesses know, if anybody raises it.
void a_home_goes_back_with_a_keeper_and_stays_apart(Stage& stage) { go_back_with_a_keeper(stage, 20s); }

// The worker has the shard well before the attendant can end the lapse.
void a_keeper_returns_to_a_restored_home_and_could_fold(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_last_write(stage, false);
  stage.home().go_back(snapshots.at(&stage.home()));
  stage.add_keeper().machine.set_wall_error(60'000);
  stage.expect_value("gold", "new");
}

void wait_for_a_silent_standby(Stage& stage) {
  stage.must_reach("silent copy awaited after a lapse");
  stage.standby().machine.pause();
  stage.add_keeper();
  expect(try_get(stage, stage.client(), 5s).status != TESSERA_OK, "the shard waits for the standby");
  expect(stage.run(stage.inspect()).shards.front().awaited_copy == stage.standby().role.address,
         "status names the standby");
}

void a_home_goes_back_while_its_standby_is_out_of_reach(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_last_write(stage);
  stage.home().go_back(snapshots.at(&stage.home()));
  wait_for_a_silent_standby(stage);
  stage.standby().machine.resume();
  stage.await_whole();
  stage.expect_value("gold", "new");
}

void a_standby_loses_power_while_no_keeper_runs(Stage& stage) {
  snapshots_before_a_last_write(stage);
  wait_for_a_silent_standby(stage);
  const ClusterStatus listed = stage.run(stage.inspect());
  stage.edit([&](Spec& spec) { vouch_for_awaited_copies(listed, {}, spec); });
  stage.until_failover();
  stage.expect_value("gold", "new");
}

// A keeper goes back to before it folded, and nobody has taken its shard. A second keeper does that folding
// while the first stands still, and the traces of its term are then wiped out.
template <bool kWithTheHome>
void a_keeper_goes_back(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  KeeperProcess& restored = stage.keeper();
  const Etcd::Disk disk = stage.etcd.disk();
  const Snapshots snapshots = snapshots_of_all(stage);
  const Epoch epoch = stage.view().epoch;
  restored.machine.pause();
  restored.machine.set_clock_rate(1e-3);
  KeeperProcess& undone = stage.add_keeper();
  ClientProcess& writer = stage.client();
  for (int key = 0; key < 24; ++key) stage.put(writer, fmt::format("later{}", key), std::string(200, 'n'));
  writer.leave();
  stage.until_folded();
  stage.world.run_for(2s);
  undone.kill();
  stage.world.run_for(10ms);
  expect(stage.view().epoch == epoch, "only the term has changed");
  stage.etcd.restore(disk);
  stage.etcd.restart_leases();
  const Directory directory(stage.view().geometry());
  for (const auto& [server, snapshot] : snapshots) {
    const auto put_back = [&](RegionOffset from, RegionOffset to) {
      snapshot.copy(server->region().data() + from, to - from, from);
    };
    put_back(Directory::signs(ShardId{0}), Directory::signs(ShardId{1}));
    put_back(directory.promise(ShardId{0}), directory.promise(ShardId{1}));
  }
  if (kWithTheHome) stage.home().go_back(snapshots.at(&stage.home()));
  stage.network.reset_connections(restored.machine);
  restored.machine.set_clock_rate(1);
  restored.machine.resume();
  stage.put_some();
  stage.until_folded();
  stage.await_whole();
}

// ---- Clients without a keeper ----

void all_pause_while_no_keeper_runs(Stage& stage) {
  stage.must_reach("server has an old stamp");
  ClientProcess& busy = stage.client("gold");
  stage.keeper().kill();
  const auto expect_gets = [&] {
    for (int i = 0; i < 20; ++i, stage.world.run_for(250ms))
      expect(try_get(stage, busy, 100ms).status == TESSERA_OK, "a busy client goes on with its gets");
  };
  expect_gets();
  const Stage::Pending put = stage.start(busy, {.op = TESSERA_PUT, .key = "sword", .timeout = 4s});
  expect_gets();
  expect(stage.finish(put).status == TESSERA_UNAVAILABLE, "its writes wait");
  expect(try_get(stage, stage.client()).status == TESSERA_UNAVAILABLE, "a new client waits");
  for (ServerProcess& server : stage.servers) server.machine.pause();
  stage.world.run_for(3s);
  for (ServerProcess& server : stage.servers) server.machine.resume();
  expect(try_get(stage, busy).status == TESSERA_UNAVAILABLE, "one that has lost sight of the servers waits");
  const std::vector<Member> members = stage.view().members;
  stage.add_keeper();
  expect(try_get(stage, busy).status == TESSERA_OK, "a keeper ends the wait");
  stage.await_whole();
  expect(stage.view().members == members, "no server counts as lost");
}

// The restore takes no time, and the snapshot has the very stamp that the client has been watching.
void a_home_goes_back_under_a_watching_client(Stage& stage) {
  ClientProcess& writer = stage.client("gold");
  ClientProcess& busy = stage.client();
  stage.world.run_for(1s);
  stage.keeper().kill();
  stage.world.run_for(20ms);
  const std::string snapshot = stage.home().snapshot();
  stage.put(writer, "gold", "new");
  for (uint64_t left = 16 + stage.world.dice.below(4); left > 0; --left, stage.world.run_for(250ms))
    stage.get(busy, "gold");
  stage.home().go_back(snapshot);
  expect(try_get(stage, busy).status == TESSERA_UNAVAILABLE, "the home answers nobody");
  expect_the_write_to_survive(stage);
}

void one_of_two_keepers_dies_under_load(Stage& stage) {
  stage.add_keeper();
  stage.world.run_for(10s);
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "lapse ended" || name == "server has an old stamp")
      stage.world.fail("broken promise: a stamp has lapsed", Harm::kBrokenRule);
  });
  ClientProcess& writer = stage.client();
  stage.keepers.front().crash();
  for (int i = 0; i < 40; ++i, stage.world.run_for(150ms)) {
    const Request put{.op = TESSERA_PUT, .key = fmt::format("item{}", i % 8), .timeout = 50ms};
    expect(stage.finish(stage.start(i % 4 == 0 ? stage.client() : writer, put)).status == TESSERA_OK,
           "nobody waits");
  }
}

void all_pause_while_etcd_is_down(Stage& stage) {
  stage.must_reach("lapse ended");
  stage.client("gold").leave();
  stage.etcd.machine().pause();
  stage.world.run_for(5s);
  stage.put(stage.client(), "gold", "without etcd");
  for (ServerProcess& server : stage.servers) server.machine.pause();
  stage.world.run_for(3s);
  for (ServerProcess& server : stage.servers) server.machine.resume();
  stage.put(stage.client(), "gold", "after the pause");
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  stage.await_whole();
}

// ---- Monotonic clocks that all but stand still, as in a suspended machine, with no lease ----

// So does its wall clock.
void a_slow_client_is_cut_off_with_servers_that_are_given_up(Stage& stage) {
  ClientProcess& slow = stage.client("gold");
  slow.machine.set_clock_rate(1e-3);
  const Duration since = stage.world.now();
  for (ServerProcess* server : stage.bystanders()) stage.hold(slow, *server);
  const std::array gone{&stage.home(), &stage.standby()};
  for (const ServerProcess* server : gone) stage.wall_off(*server, true);
  stage.accept_loss();
  stage.until_failover();
  stage.ledger.history.clear();
  stage.put(stage.client(), "gold", "new");
  for (Machine* machine : {&slow.machine, &gone[0]->machine, &gone[1]->machine})
    machine->set_wall_error((since - stage.world.now()) / 1ms);
  const Stage::Pending get = stage.start(slow, {.key = "gold", .timeout = 1s});
  stage.world.run_for(1s);
  slow.machine.set_clock_rate(1);
  expect(stage.finish(get).status != TESSERA_OK, "the old copies serve nobody");
}

void a_home_goes_back_under_a_slow_client(Stage& stage) {
  ClientProcess& slow = stage.client("gold");
  slow.machine.set_clock_rate(1e-3);
  const std::string snapshot = snapshots_before_a_last_write(stage).at(&stage.home());
  snapshot.copy(stage.home().region().data(), snapshot.size());
  slow.machine.set_clock_rate(1);
  expect(try_get(stage, slow).status == TESSERA_UNAVAILABLE, "the home answers nobody");
  expect_the_write_to_survive(stage);
}

void a_home_goes_back_under_a_slow_keeper(Stage& stage) {
  ClientProcess& writer = stage.client("gold");
  stage.world.run_for(1s);
  Machine& slow = stage.keeper().machine;
  slow.set_clock_rate(1e-6);
  stage.world.run_for(20ms);
  const std::string snapshot = stage.home().snapshot();
  stage.put(writer, "gold", "new");
  writer.kill();
  stage.world.run_for(3s);
  snapshot.copy(stage.home().region().data(), snapshot.size());
  slow.set_clock_rate(1);
  stage.expect_value("gold", "new");
  stage.await_whole();
}

// ---- Whole groups ----

Snapshots snapshots_before_a_recorded_write(Stage& stage) {
  stage.must_reach("server behind its count");
  stage.client("gold").leave();
  stage.world.run_for(1s);
  Snapshots snapshots = snapshots_of_all(stage);
  ClientProcess& writer = stage.client();
  stage.put(writer, "gold", "new");
  writer.kill();
  stage.world.run_for(3s);
  return snapshots;
}

// The rest of the story could read nothing, so the operator starts afresh.
void expect_the_loss_to_be_found(Stage& stage) {
  expect(try_get(stage, stage.client(), 8s).status != TESSERA_OK, "nobody gets a value");
  stage.await("the shard is stranded", [&] { return stage.view().stranded; });
  stage.accept_loss();
  stage.await_whole();
  stage.ledger.history.clear();
}

void all_go_back_while_the_keepers_restart(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_recorded_write(stage);
  stage.keeper().kill();
  put_back(stage, snapshots);
  expect(try_get(stage, stage.client()).status == TESSERA_UNAVAILABLE, "the group answers nobody");
  stage.add_keeper();
  expect_the_loss_to_be_found(stage);
}

void all_go_back_and_the_keepers_restart_without_etcd(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_recorded_write(stage);
  stage.etcd.machine().pause();
  stage.replace_keeper();
  put_back(stage, snapshots);
  expect(try_get(stage, stage.client(), 8s).status == TESSERA_UNAVAILABLE, "the group answers nobody");
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  expect_the_loss_to_be_found(stage);
}

void a_keeper_refills_an_old_record_before_all_go_back(Stage& stage) {
  stage.world.run_for(2s);
  const Etcd::Disk backup = stage.etcd.disk();
  expect(backup.items.contains(kProgressKey), "etcd has a record");
  const Snapshots snapshots = snapshots_before_a_recorded_write(stage);
  stage.etcd.restore(backup);
  stage.world.run_for(4s);
  stage.replace_keeper();
  put_back(stage, snapshots);
  expect_the_loss_to_be_found(stage);
}

uint64_t recorded_count(const Stage& stage, const ServerProcess& server) {
  return stage.etcd.progress().count_of(server.incarnation());
}

// The simulated etcd fails the run if a commit lowers a count.
void a_commit_of_the_record_arrives_late(Stage& stage) {
  stage.world.run_for(2s);
  const uint64_t before = recorded_count(stage, stage.home());
  bool is_held_up = false;
  stage.etcd.delay_of = [&](const Machine& /*from*/, const std::string& key) {
    return key == kRisesKey && !std::exchange(is_held_up, true) ? 8s : 0s;
  };
  stage.world.run_for(7s);
  stage.etcd.delay_of = nullptr;
  expect(is_held_up && recorded_count(stage, stage.home()) > before + 8, "later commits overtake it");
  stage.world.run_for(3s);
}

void a_keeper_with_an_old_spec_writes_the_record(Stage& stage) {
  const KeeperProcess& informed = stage.keeper();
  const KeeperProcess& unaware = stage.add_keeper();
  stage.world.run_for(3s);
  stage.etcd.delay_of = [&](const Machine& from, const std::string& key) {
    return &from == &unaware.machine && key == kControlPrefix ? 5s : 0s;
  };
  stage.world.run_for(100ms);
  const ServerProcess& added = stage.add_server({});
  stage.edit([&](Spec& spec) { spec.servers.push_back(added.role); });
  stage.await("the record has the new server", [&] { return recorded_count(stage, added) != 0; });
  stage.network.block(informed.machine, stage.etcd.machine());
  const uint64_t before = recorded_count(stage, stage.home());
  stage.await("the other keeper writes", [&] { return recorded_count(stage, stage.home()) > before + 4; });
  stage.etcd.delay_of = nullptr;
  stage.network.unblock(informed.machine, stage.etcd.machine());
  stage.await_whole();

  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  expect(stage.run(drain_servers(admin, {added.role.address}, {})).status == TESSERA_OK, "it is drained");
  expect(stage.run(remove_servers(admin, {added.role.address}, {})).status == TESSERA_OK, "it is removed");
  stage.await("the record forgets it", [&] { return recorded_count(stage, added) == 0; });
}

// It knows only counts from before the snapshot, and reaches the servers before it reaches etcd.
void a_keeper_sleeps_through_all_that_is_undone(Stage& stage) {
  KeeperProcess& sleeper = stage.keeper();
  stage.add_keeper();
  stage.world.run_for(2s);
  sleeper.machine.pause();
  stage.world.run_for(3s);
  const Snapshots snapshots = snapshots_before_a_recorded_write(stage);
  stage.keeper().kill();
  put_back(stage, snapshots);
  stage.network.block(sleeper.machine, stage.etcd.machine());
  sleeper.machine.resume();
  int stamped = 0;
  const ProbeWatch watch([&](std::string_view name) { stamped += name == "lapse ended" ? 1 : 0; });
  stage.world.run_for(5s);
  expect(stamped == 0, "no restored server is stamped");
  stage.network.unblock(sleeper.machine, stage.etcd.machine());
  expect_the_loss_to_be_found(stage);
}

// The keeper that is left has no shard, and can take none.
void all_go_back_while_no_worker_runs(Stage& stage) {
  stage.add_keeper();
  stage.world.run_for(2s);
  stage.etcd.machine().pause();
  stage.world.run_for(2s);
  expect(stage.view().keeper.starts_with(stage.keepers.front().machine.name),
         "the first keeper has the shard");
  stage.keepers.front().kill();
  put_back(stage, snapshots_before_a_recorded_write(stage));
  stage.world.run_for(1s);
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  expect_the_loss_to_be_found(stage);
}

void every_copy_goes_back_while_no_keeper_runs(Stage& stage) {
  const Snapshots snapshots = snapshots_before_a_recorded_write(stage);
  stage.keeper().kill();
  for (ServerProcess* server : {&stage.home(), &stage.standby()}) server->go_back(snapshots.at(server));
  expect(try_get(stage, stage.client()).status == TESSERA_UNAVAILABLE, "the copies answer nobody");
  stage.add_keeper();
  expect_the_loss_to_be_found(stage);
}

}  // namespace

std::vector<Story> lapse_stories() {
  constexpr Stage::Cast kThreeCopies{.m = 2};
  return {
      {"GetsWaitForOneStandbyWhileAnotherAwaitsAReplay",
       gets_wait_for_one_standby_while_another_awaits_a_replay,
       {.m = 2},
       {}},
      {"AHomeGoesBackBehindACrashedWriter",
       a_home_goes_back_behind_a_crashed_writer,
       {},
       {"no_replay_after_lapse", "lapse_not_counted", "unsettled_copy_serves"}},
      {"AHomeGoesBackToBeforeItsWritersChunk",
       a_home_goes_back_to_before_its_writers_chunk,
       {},
       {"lapse_takes_no_chunks"}},
      {"AHomeGoesBackToBeforeALastFree",
       a_home_goes_back_to_before_a_last_free,
       {},
       {"lapse_keeps_a_freed_chunk"}},
      {"AStandbyGoesBackBehindACrashedWriter", a_standby_goes_back_behind_a_crashed_writer, {}, {}},
      {"TwoOfThreeCopiesGoBack", two_of_three_copies_go_back, kThreeCopies, {}},
      {"AnHeirGoesBackAndTheHomeDies", an_heir_goes_back_and_the_home_dies, kThreeCopies, {}},
      {"AnIdleConnectionOutlivesARestore", an_idle_connection_outlives_a_restore, {}, {}},
      {"AHomeGoesBackBehindAStampFromTheFuture",
       a_home_goes_back_behind_a_stamp_from_the_future<false>,
       {},
       {"stamp_by_the_keepers_clocks"}},
      {"ClocksGoBackBehindAStampFromTheFuture",
       a_home_goes_back_behind_a_stamp_from_the_future<true>,
       {},
       {"stamp_by_the_keepers_clocks"}},
      {"AHomeGoesBackWithAKeeper", a_home_goes_back_with_a_keeper, {}, {"comparison_outlives_watch"}},
      {"AHomeGoesBackWithAKeeperAndStaysApart",
       a_home_goes_back_with_a_keeper_and_stays_apart,
       {.fold_age_ms = 10, .open_chunk_ms = 60},
       {"raise_without_witnesses"}},
      {"AKeeperGoesBack",
       a_keeper_goes_back<false>,
       {.fold_age_ms = 10, .slots = 256},
       {"keeper_trusts_its_memory"}},
      {"AKeeperGoesBackWithTheHome", a_keeper_goes_back<true>, {.fold_age_ms = 10, .slots = 256}, {}},
      {"AKeeperReturnsToARestoredHomeAndCouldFold",
       a_keeper_returns_to_a_restored_home_and_could_fold,
       {.fold_age_ms = 10, .open_chunk_ms = 60},
       {"fold_before_replay"}},
      {"AHomeGoesBackWhileItsStandbyIsOutOfReach",
       a_home_goes_back_while_its_standby_is_out_of_reach,
       {},
       {"lapsed_copy_alone"}},
      {"AHomeGoesBackWhileCallsToItsStandbyBreak", a_home_goes_back_while_calls_to_its_standby_break, {}, {}},
      {"AHomeGoesBackWhileAFirewallHidesItsStandby",
       a_home_goes_back_while_a_firewall_hides_its_standby,
       {},
       {}},
      {"AStandbyLosesPowerWhileNoKeeperRuns", a_standby_loses_power_while_no_keeper_runs, {.servers = 3}, {}},
      {"AllPauseWhileNoKeeperRuns", all_pause_while_no_keeper_runs, {}, {"writes_without_keeper"}},
      {"AHomeGoesBackUnderAWatchingClient",
       a_home_goes_back_under_a_watching_client,
       {},
       {"watch_outlives_connection", "stamp_of_another_connection"}},
      {"OneOfTwoKeepersDiesUnderLoad", one_of_two_keepers_dies_under_load, {.shards = 3}, {}},
      {"AllPauseWhileEtcdIsDown", all_pause_while_etcd_is_down, {}, {}},
      {"ASlowClientIsCutOffWithServersThatAreGivenUp",
       a_slow_client_is_cut_off_with_servers_that_are_given_up,
       {.lease_ms = 0},
       {"view_is_always_leased"}},
      {"AHomeGoesBackUnderASlowClient",
       a_home_goes_back_under_a_slow_client,
       {.lease_ms = 0},
       {"watch_by_one_clock"}},
      {"AHomeGoesBackUnderASlowKeeper", a_home_goes_back_under_a_slow_keeper, {.lease_ms = 0}, {}},
      {"AllGoBackWhileTheKeepersRestart", all_go_back_while_the_keepers_restart, {}, {"no_progress_record"}},
      {"AllGoBackAndTheKeepersRestartWithoutEtcd", all_go_back_and_the_keepers_restart_without_etcd, {}, {}},
      {"AKeeperRefillsAnOldRecordBeforeAllGoBack", a_keeper_refills_an_old_record_before_all_go_back, {}, {}},
      {"AKeeperSleepsThroughAllThatIsUndone",
       a_keeper_sleeps_through_all_that_is_undone,
       {},
       {"lapse_ends_without_record"}},
      {"ACommitOfTheRecordArrivesLate", a_commit_of_the_record_arrives_late, {}, {"record_is_overwritten"}},
      {"AKeeperWithAnOldSpecWritesTheRecord",
       a_keeper_with_an_old_spec_writes_the_record,
       {},
       {"record_drops_new_servers"}},
      {"AllGoBackWhileNoWorkerRuns", all_go_back_while_no_worker_runs, {}, {"only_workers_raise"}},
      {"EveryCopyGoesBackWhileNoKeeperRuns", every_copy_goes_back_while_no_keeper_runs, {}, {}},
  };
}

}  // namespace tessera::sim
