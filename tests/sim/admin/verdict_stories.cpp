// What status, `ok-to-stop` and `add-server` say while servers or etcd are not as they should be.
#include "admin/ok_to_stop.h"
#include "admin/servers.h"
#include "sim/races.h"

namespace tessera::sim {
namespace {

bool is_ok_to_stop(Stage& stage, const ServerProcess& server) {
  const ClusterStatus status = stage.run(stage.inspect());
  const ControlStatus control = stage.run(inspect_control(*stage.coordinator, status));
  return !find_objection(status, control, *status.find(server.role.address));
}

Verdict add(Stage& stage, const ServerSpec& server) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  return stage.run(add_servers(admin, {server}, std::nullopt, {.limit = 20s}));
}

// The first group keeps the view from before the later servers came.
void a_group_that_has_grown_is_cut_off(Stage& stage) {
  stage.put_some();
  std::vector<ServerProcess*> group;
  for (const int count : {3, 2}) {
    for (int i = 0; i < count; ++i) group.push_back(&stage.add_server({.group = 1}));
    stage.edit([&](Spec& spec) {
      for (const ServerProcess* server : std::span(group).last(count)) spec.servers.push_back(server->role);
    });
    stage.world.run_for(2s);
    stage.await_whole();
  }
  for (ServerProcess* server : group) server->machine.pause();
  const ClusterStatus status = stage.run(stage.inspect());
  for (const ServerProcess* server : group) {
    const ServerStatus& seen = *status.find(server->role.address);
    expect(seen.holds_data && seen.objection, "an old view clears no server");
  }
  for (ServerProcess* server : group) server->machine.resume();
}

// The shard's data is safe and its voters are all up. But once its home is in the other group, one more crash
// there would take most of its votes.
void a_shard_is_bound_for_a_group_that_lacks_a_server(Stage& stage) {
  stage.put_some();
  std::vector<ServerProcess*> group(3);
  for (ServerProcess*& server : group) server = &stage.add_server({.group = 1});
  stage.edit([&](Spec& spec) {
    for (const ServerProcess* server : group) spec.servers.push_back(server->role);
    spec.shard_groups = {1, 0};
  });
  ServerProcess& dead = *group.back();
  stage.await("the view has the group", [&] { return stage.view().member_at(dead.role.address) != nullptr; });
  dead.kill();
  stage.world.run_for(2s);
  const ClusterStatus status = stage.run(stage.inspect());
  expect(status.serving && !status.whole, "status does not allow a second crash");
  dead.start();
  stage.await_whole();
  stage.home().kill();
  stage.until_failover();
}

void a_restart_follows_one_whose_blocks_are_missing(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  ServerProcess& first = *stage.bystanders().front();
  expect(is_ok_to_stop(stage, first), "a server of a whole group can be stopped");
  first.kill();
  stage.world.run_for(2s);
  expect(!is_ok_to_stop(stage, stage.home()), "the second loss is kept for a crash");
  first.start();
  stage.await_whole();
  expect(is_ok_to_stop(stage, stage.home()), "the next can go once the blocks are rebuilt");
  stage.home().machine.pause();
  ServerProcess& hung = stage.home();
  stage.until_failover();
  stage.await_status("the shard serves", [](const ClusterStatus& status) { return status.serving; });
  expect(is_ok_to_stop(stage, hung), "a server that hangs can be restarted");
  hung.machine.resume();
}

// The servers without a copy: those that hold the blocks of the only segment, and one that holds nothing.
struct Holders {
  std::vector<ServerProcess*> of_blocks;
  ServerProcess* spare = nullptr;
};

Holders fill_one_segment(Stage& stage) {
  stage.put_some(4);
  stage.until_folded();
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 1000; });
  stage.world.run_for(1s);
  const std::vector<Segment> segments = stage.image().segments(stage.view().copies.front());
  expect(segments.size() == 1, "one segment holds everything");
  Holders holders;
  for (const Column& column : segments.front().columns)
    holders.of_blocks.push_back(stage.image().server(column.member));
  for (ServerProcess* server : stage.bystanders()) {
    if (std::ranges::count(holders.of_blocks, server) == 0) holders.spare = server;
  }
  return holders;
}

// The keeper moves the first block to the spare, which restarts while no table shows that.
Holders lose_a_block_that_only_the_keeper_knows_of(Stage& stage) {
  const Holders holders = fill_one_segment(stage);
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers)
      server.draining = server.address == holders.of_blocks[0]->role.address;
  });
  stage.until_probe("block moved");
  stage.hold(stage.keeper(), stage.standby());
  expect(is_ok_to_stop(stage, *holders.spare), "the spare can be stopped");
  holders.spare->kill();
  holders.spare->start();
  return holders;
}

void a_restart_follows_one_that_took_an_unrecorded_block(Stage& stage) {
  ServerProcess& next = *lose_a_block_that_only_the_keeper_knows_of(stage).of_blocks[1];
  expect(!is_ok_to_stop(stage, next), "the next restart waits until the keeper has noticed the first");
  stage.release(stage.keeper(), stage.standby());
  stage.await_whole();
}

// A server that returns gets its vote in a later view, by which time the table has been written in any case.
template <bool kReturns>
void a_view_has_the_loss_of_an_unrecorded_block(Stage& stage) {
  const Holders holders = lose_a_block_that_only_the_keeper_knows_of(stage);
  if (!kReturns) holders.spare->kill();
  const uint32_t lost = stage.view().member_at(holders.spare->role.address)->id;
  stage.world.run_for(300ms);
  stage.network.reset_connections(stage.standby().machine);
  stage.release(stage.keeper(), stage.standby());
  stage.await("the copies have a view with the loss", [&] {
    const View& view = stage.view();
    const auto has_it = [&](const Copy& copy) {
      return stage.image().published(copy).revision == view.revision;
    };
    return !view.is_up(lost) && view.former_voters.empty() && std::ranges::all_of(view.copies, has_it);
  });
  stage.keeper().machine.pause();
  expect(!stage.run(stage.inspect()).whole, "status counts the block as lost, as the keeper does");
  expect(!is_ok_to_stop(stage, *holders.of_blocks[1]), "the next restart waits until it is rebuilt");
  stage.keeper().machine.resume();
}

void an_empty_server_is_to_stop_while_a_block_is_missing(Stage& stage) {
  const Holders holders = fill_one_segment(stage);
  stage.keeper().machine.pause();
  holders.of_blocks[0]->kill();
  expect(!is_ok_to_stop(stage, *holders.spare), "it may get a block before it stops");
  stage.keeper().machine.resume();
}

void etcd_goes_back_under_a_keeper_with_nothing_to_commit(Stage& stage) {
  stage.put_some();
  const Etcd::Disk backup = stage.etcd.disk();
  stage.home().kill();
  stage.until_failover();
  stage.await_whole();
  expect(is_ok_to_stop(stage, stage.home()), "the home can be stopped while etcd is current");
  stage.etcd.restore(backup);
  expect(!is_ok_to_stop(stage, stage.home()), "the next failover would wait for a recovery");
  stage.recover_etcd();
}

void a_drained_server_is_taken_back_before_the_keeper_knows(Stage& stage) {
  ServerProcess& server = *stage.bystanders().front();
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  stage.run(drain_servers(admin, {server.role.address}, {}));
  expect(is_ok_to_stop(stage, server), "a drained server can be stopped");
  stage.keeper().machine.pause();
  stage.run(undo_drain(admin, {server.role.address}, {.waits = false}));
  expect(!is_ok_to_stop(stage, server), "it is about to get data");
  stage.keeper().machine.resume();
}

void a_server_is_added_without_its_rack(Stage& stage) {
  ServerSpec server = stage.add_server({}).role;
  expect(add(stage, server).status == TESSERA_INVALID, "it is not taken for a rack of its own");
  server.rack = "a";
  expect(add(stage, server).status == TESSERA_OK, "it joins once its rack is named");
}

void servers_are_added_while_a_shard_is_out(Stage& stage) {
  stage.put_some();
  std::vector<ServerProcess*> out = {&stage.home(), &stage.standby()};
  const std::vector<ServerProcess*> others = stage.bystanders();
  for (ServerProcess* server : out) server->machine.pause();
  stage.await("the shard is stranded", [&] { return stage.view().stranded; });
  expect(add(stage, stage.add_server({}).role).status == TESSERA_OK,
         "a shard with no index holds up no command");
  for (ServerProcess* server : std::span(others).first(2)) out.emplace_back(server)->machine.pause();
  stage.world.run_for(3s);
  expect(add(stage, stage.add_server({}).role).status == TESSERA_OK, "nor does one without a quorum");
  for (ServerProcess* server : out) server->machine.resume();
}

}  // namespace

std::vector<Story> verdict_stories() {
  return {
      {"AGroupThatHasGrownIsCutOff",
       a_group_that_has_grown_is_cut_off,
       {.servers = 3, .shards = 2},
       {"believe_old_view"}},
      {"AShardIsBoundForAGroupThatLacksAServer",
       a_shard_is_bound_for_a_group_that_lacks_a_server,
       {.k = 1, .servers = 3, .shards = 2},
       {"next_group_needs_no_votes"}},
      {"ARestartFollowsOneWhoseBlocksAreMissing",
       a_restart_follows_one_whose_blocks_are_missing,
       {.k = 3, .m = 2, .fold_age_ms = 10},
       {"stop_while_short"}},
      {"ARestartFollowsOneThatTookAnUnrecordedBlock",
       a_restart_follows_one_that_took_an_unrecorded_block,
       {.servers = 6, .fold_age_ms = 10},
       {"stop_while_unsettled"}},
      {"AViewHasTheLossOfAnUnrecordedBlock",
       a_view_has_the_loss_of_an_unrecorded_block<true>,
       {.servers = 6, .fold_age_ms = 10},
       {}},
      {"AViewHasTheDeathOfAnUnrecordedBlocksServer",
       raced<a_view_has_the_loss_of_an_unrecorded_block<false>, 5>,
       {.servers = 6, .fold_age_ms = 10},
       {"view_before_table"}},
      {"AnEmptyServerIsToStopWhileABlockIsMissing",
       an_empty_server_is_to_stop_while_a_block_is_missing,
       {.servers = 6, .fold_age_ms = 10},
       {}},
      {"EtcdGoesBackUnderAKeeperWithNothingToCommit",
       etcd_goes_back_under_a_keeper_with_nothing_to_commit,
       {},
       {}},
      {"ADrainedServerIsTakenBackBeforeTheKeeperKnows",
       a_drained_server_is_taken_back_before_the_keeper_knows,
       {},
       {}},
      {"AServerIsAddedWithoutItsRack", a_server_is_added_without_its_rack, {.racks = "abcde"}, {}},
      {"ServersAreAddedWhileAShardIsOut", servers_are_added_while_a_shard_is_out, {}, {}},
  };
}

}  // namespace tessera::sim
