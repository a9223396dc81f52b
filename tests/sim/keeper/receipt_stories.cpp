// Servers that go back to a snapshot from the last keeper's last moment, which no progress count shows.
#include "keeper/failover/receipts.h"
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
      store(&server.region()[directory.first_stamp()], stamp_at(server.machine.wall_ms()));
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

ClientProcess& until_snapshot(Stage& stage) {
  ClientProcess& writer = stage.client("gold");
  stage.world.run_for(1s);
  return writer;
}

// A keeper on the home's machine goes back with it, and its routine messages carry the home past its
// receipts. What follows the restore is played on a twin of the stage, and the home then gets its twin's
// memory. That keeper never reaches another server, so the next one has to find out.
void go_back_into_the_last_fold_with_the_keeper(Stage& stage, Duration alone) {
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
  ClientProcess& writer = until_snapshot(stage);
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

// ---- Restores at the limits of what can be noticed ----

std::vector<std::string> snapshots_of_all(Stage& stage) {
  std::vector<std::string> snapshots;
  std::ranges::transform(stage.servers, std::back_inserter(snapshots), &ServerProcess::snapshot);
  return snapshots;
}

void put_back(Stage& stage, const std::vector<std::string>& snapshots) {
  for (size_t i = 0; ServerProcess & server : stage.servers) server.go_back(snapshots[i++]);
}

void expect_no_old_value(Stage& stage) {
  const Answer answer = stage.finish(stage.start(stage.client(), {.key = "gold", .timeout = 10s}));
  expect(answer.status > TESSERA_ABSENT || answer.value == "new", "no get gives the old value");
}

// Each of these stories shows an open bug, unless the hypervisor reports the restore.
template <bool kIsReported>
void put_back_and_read(Stage& stage, const std::vector<std::string>& snapshots, bool starts_a_keeper) {
  put_back(stage, snapshots);
  if (starts_a_keeper) stage.add_keeper();
  if (!kIsReported) return expect_no_old_value(stage);
  std::ranges::for_each(stage.servers, &ServerProcess::report_restore);
  // Each ends at its next sweep, and is started again.
  stage.world.after(1s, [&] {
    std::ranges::for_each(stage.servers, &Process::kill);
    std::ranges::for_each(stage.servers, &Process::start);
    stage.keeper().start();
  });
  expect_no_old_value(stage);
  stage.accept_loss();
  stage.await_whole();
  stage.ledger.history.clear();
}

template <bool kIsReported>
void all_go_back_at_once(Stage& stage) {
  ClientProcess& writer = until_snapshot(stage);
  const std::vector<std::string> snapshots = snapshots_of_all(stage);
  stage.put(writer, "gold", "new");
  put_back_and_read<kIsReported>(stage, snapshots, false);
}

// The stamps of the snapshot are still new, but the reader's last poll has shown higher counts.
void all_go_back_at_once_under_a_client_that_saw_more(Stage& stage) {
  ClientProcess& writer = until_snapshot(stage);
  ClientProcess& reader = stage.client();
  stage.get(reader, "gold");
  stage.world.run_for(700ms);
  const std::vector<std::string> snapshots = snapshots_of_all(stage);
  stage.put(writer, "gold", "new");
  stage.world.run_for(450ms);
  for (int i = 0; i < 2; ++i) stage.get(reader, "gold");
  stage.keeper().machine.pause();
  put_back(stage, snapshots);
  const Answer answer = stage.finish(stage.start(reader, {.key = "gold", .timeout = 500ms}));
  expect(answer.status == TESSERA_UNAVAILABLE, "the reader waits");
  stage.keeper().machine.resume();
  // The keeper finds the servers one by one, and gives up no index that was not yet on the list. The command
  // then says so, and the operator runs it again.
  const uint64_t loss = stage.accept_loss();
  const View& view = stage.view();
  stage.await("the loss is taken up",
              [&] { return view.stranded ? view.loss.number == loss : view.losses_accepted == loss; });
  if (view.stranded && !view.loss.index) stage.accept_loss();
  stage.await_whole();
  stage.ledger.history.clear();
}

template <bool kIsReported>
void all_go_back_to_after_the_last_count(Stage& stage) {
  ClientProcess& writer = until_snapshot(stage);
  stage.keeper().kill();
  stage.world.run_for(20ms);
  const std::vector<std::string> snapshots = snapshots_of_all(stage);
  stage.put(writer, "gold", "new");
  writer.kill();
  stage.world.run_for(3s);
  put_back_and_read<kIsReported>(stage, snapshots, true);
}

// The simulator cannot restore a keeper, so what that one does afterwards is played on a twin of the stage.
std::vector<std::string> memories_under_a_restored_keeper(Stage& stage, Duration time, bool only_home) {
  Stage restored = stage.twin();
  until_snapshot(restored);
  restored.network.block(restored.keeper().machine, restored.etcd.machine());
  for (const ServerProcess& server : restored.servers) {
    if (only_home && &server != &restored.home()) restored.hold(restored.keeper(), server);
  }
  restored.world.run_for(time);
  return snapshots_of_all(restored);
}

template <bool kIsReported>
void all_go_back_with_their_keeper(Stage& stage) {
  const std::vector<std::string> memories = memories_under_a_restored_keeper(stage, 5s, false);
  stage.put(until_snapshot(stage), "gold", "new");
  stage.world.run_for(5s);
  stage.keeper().kill();
  put_back_and_read<kIsReported>(stage, memories, false);
}

// A keeper that stands still from the snapshot to the restore plays one that goes back. Its connections to
// the servers outlive that, and it needs a while for a new one to etcd.
void all_go_back_with_a_keeper_that_reaches_etcd(Stage& stage) {
  KeeperProcess& undone = stage.keeper();
  Machine& restored = stage.add_keeper().machine;
  stage.world.run_for(stage.world.dice.between(3000, 3500) * 1ms);
  ClientProcess& writer = until_snapshot(stage);
  ClientProcess& reader = stage.client();
  restored.etcd_delay = 200ms;
  // Between two of its visits.
  stage.world.run_for(kBetweenStamps - (restored.clock().time_since_epoch() % kBetweenStamps) + 450ms);
  const std::vector<std::string> snapshots = snapshots_of_all(stage);
  restored.pause();
  restored.set_clock_rate(1e-3);
  stage.put(writer, "gold", "new");
  stage.world.run_for(5s);
  undone.kill();
  stage.world.run_for(10ms);
  for (size_t i = 0; ServerProcess & server : stage.servers)
    snapshots[i++].copy(server.region().data(), server.region().size());
  restored.set_clock_rate(1);
  restored.resume();
  const Answer answer = stage.finish(stage.start(reader, {.key = "gold", .timeout = 5s}));
  expect(answer.status != TESSERA_OK, "nobody gets a value");
  stage.accept_loss();
  stage.await_whole();
  stage.ledger.history.clear();
}

// Gives `memory` the mark of the highest number that this witness has heard of from the home.
void repeat_latest_mark(Stage& stage, ServerProcess& witness, std::string& memory) {
  constexpr size_t kMarkBytes = 4;
  const Directory directory(stage.view().geometry());
  const Member& home = *stage.view().member(stage.view().copies.front().member);
  uint64_t latest = 0;
  for (uint32_t place = 0; place < directory.receipt_words(); ++place) {
    const auto receipt = load<ReceiptWord>(&witness.region()[directory.receipt(ShardId{0}, place)]);
    if (receipt.server == low_bits(home.incarnation + home.life, 48))
      latest = std::max<uint64_t>(latest, receipt.count);
  }
  const RegionOffset at =
      directory.marks(ShardId{0}) + (latest * kMarkBytes % (directory.mark_words() * kWordBytes));
  std::copy_n(&stage.home().region()[at], kMarkBytes, &memory[at]);
}

void a_restored_keeper_draws_the_same_marks(Stage& stage) {
  std::vector<std::string> memories = memories_under_a_restored_keeper(stage, 40s, true);
  ClientProcess& writer = until_snapshot(stage);
  stage.put(writer, "gold", "new");
  writer.leave();
  stage.until_folded();
  stage.world.run_for(1ms);
  stage.keeper().kill();
  stage.world.run_for(43s);
  for (size_t i = 0; ServerProcess & server : stage.servers) {
    std::string& memory = memories[i++];
    if (&server != &stage.home()) continue;
    for (ServerProcess& witness : stage.servers) {
      if (&witness != &server) repeat_latest_mark(stage, witness, memory);
    }
    server.go_back(memory);
  }
  stage.add_keeper();
  expect_no_old_value(stage);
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
       {}},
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
      {"AHomeGoesBackUnderAStrayKeeper", a_home_goes_back_under_a_stray_keeper, {}, {}},
      {"AllServersGoBackAtOnce",
       all_go_back_at_once<false>,
       {},
       {},
       "no get gives the old value"},  // snapshot-restored-at-once
      {"AllServersGoBackAtOnceUnderAClientThatSawMore",
       all_go_back_at_once_under_a_client_that_saw_more,
       {},
       {"polls_forget_counts"}},
      {"AllServersGoBackToAfterTheLastCount",
       all_go_back_to_after_the_last_count<false>,
       {},
       {},
       "no get gives the old value"},  // snapshot-restored-at-once
      {"AllServersGoBackWithTheirKeeper",
       all_go_back_with_their_keeper<false>,
       {},
       {},
       "no get gives the old value"},  // keeper-goes-back-with-its-shard
      {"AllServersAreToldThatTheyWentBackAtOnce", all_go_back_at_once<true>, {}, {"restored_server_answers"}},
      {"AllServersAreToldThatTheyWentBackToAfterTheLastCount", all_go_back_to_after_the_last_count<true>},
      {"AllServersAreToldThatTheyWentBackWithTheirKeeper", all_go_back_with_their_keeper<true>},
      {"ARestoredKeeperDrawsTheSameMarks",
       a_restored_keeper_draws_the_same_marks,
       kRoomy,
       {"one_mark_for_a_message"}},
      {"AllServersGoBackWithAKeeperThatReachesEtcd",
       all_go_back_with_a_keeper_that_reaches_etcd,
       {},
       {"stamp_before_the_record"}},
  };
}

}  // namespace tessera::sim
