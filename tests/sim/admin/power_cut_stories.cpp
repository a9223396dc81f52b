// The ways back after servers, keepers and etcd have lost power together.
#include "admin/admin.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

void restart(Process& process) {
  process.kill();
  process.start();
}

// Nothing that was written before counts any longer.
void accept_the_loss(Stage& stage, bool switched_off = false) {
  stage.await("the shard is stranded", [&] { return stage.view().stranded || stage.view().unproven; }, 10s);
  stage.accept_loss({.no_backup = true, .switched_off = switched_off});
  stage.await("every shard serves", [&] {
    return std::ranges::all_of(stage.views(),
                               [](const auto& each) { return each.second.active && !each.second.stranded; });
  });
  stage.ledger.history.clear();
}

void expect_to_wait(Stage& stage, const std::string& key) {
  const Answer answer = stage.finish(stage.start(stage.client(), {.key = key, .timeout = 5s}));
  expect(answer.status == TESSERA_UNAVAILABLE, key + " is neither served nor called lost");
}

void one_server_stays_dark(Stage& stage) {
  stage.put_some();
  stage.keeper().kill();
  stage.world.dice.among(stage.servers).lose_power();
  for (ServerProcess& server : stage.servers) {
    if (server.running()) restart(server);
  }
  stage.add_keeper();
  stage.await("the shard is stranded", [&] { return stage.view().stranded; }, 10s);
  expect_to_wait(stage, "item0");
  accept_the_loss(stage);
}

void only_a_keeper_lives_through_it(Stage& stage) {
  const Spec spec = stage.view().spec;
  stage.etcd.machine().pause();
  stage.etcd.restore({});
  for (ServerProcess& server : stage.servers) restart(server);
  stage.world.run_for(2s);
  stage.etcd.machine().resume();
  stage.world.run_for(8s);
  const Failure failure = stage.run(create_cluster(stage.operator_thread, *stage.coordinator, spec, kSecret));
  expect(!failure, "a new cluster can be created: " + failure.value_or(""));
  stage.await_whole();
  expect(!stage.keeper().health().problem, "the keeper serves the new cluster");
}

void etcd_goes_back_to_the_cluster_before(Stage& stage) {
  const Etcd::Disk backup = stage.etcd.disk();
  only_a_keeper_lives_through_it(stage);
  stage.put(stage.client(), "sword", "sharp");
  const uint64_t cluster_id = stage.view().geometry().cluster_id;
  stage.etcd.restore(backup);
  stage.await(
      "the keeper asks for a recovery", [&] { return stage.keeper().health().problem.has_value(); }, 5s);
  expect(stage.keeper().board().read()->spec.geometry.cluster_id == cluster_id,
         "it stays with the live cluster");
  stage.recover_etcd();
  stage.await("the keeper is well again", [&] { return !stage.keeper().health().problem; }, 3s);
  stage.home().kill();
  stage.until_failover();
}

void etcd_is_lost_with_one_group(Stage& stage) {
  stage.put_some();
  stage.keeper().kill();
  stage.etcd.restore({});
  for (ServerProcess& server : stage.servers) {
    if (server.role.group == stage.view().spec.shard_groups[0]) restart(server);
  }
  stage.add_keeper();
  stage.recover_etcd();
  stage.world.run_for(2s);
  ClientProcess& reader = stage.client();
  std::map<tessera_status, int> answers;
  for (int key = 0; key < 12; ++key)
    ++answers[stage.finish(stage.start(reader, {.key = fmt::format("item{}", key)})).status];
  expect(answers[TESSERA_OK] + answers[TESSERA_UNAVAILABLE] == 12,
         "every key is there or waits, and none is absent");
  accept_the_loss(stage);
}

// Nobody can tell that the copy is old, so nobody runs a recovery.
void a_client_outlives_the_views_that_etcd_has_forgotten(Stage& stage) {
  const Etcd::Disk backup = stage.etcd.disk();
  for (int round = 0; round < 4; ++round) {
    restart(stage.home());
    stage.until_failover();
    stage.await_whole();
  }
  ClientProcess& client = stage.client("sword");
  stage.keeper().kill();
  stage.etcd.restore(backup);
  for (ServerProcess& server : stage.servers) restart(server);
  stage.add_keeper();
  accept_the_loss(stage);
  stage.put(stage.client(), "sword", "new");
  expect(stage.get(client, "sword").value == "new", "the client that kept running serves again");
}

void a_server_returns_with_a_view_that_etcd_has_forgotten(Stage& stage) {
  const Etcd::Disk backup = stage.etcd.disk();
  for (int round = 0; round < 4; ++round) {
    restart(stage.home());
    stage.replace_keeper();
    stage.until_failover();
    stage.await_whole();
  }
  ServerProcess& survivor = *stage.bystanders().front();
  survivor.machine.pause();
  stage.keeper().kill();
  stage.etcd.restore(backup);
  for (ServerProcess& server : stage.servers) {
    if (&server != &survivor) restart(server);
  }
  stage.add_keeper();
  accept_the_loss(stage);
  stage.put(stage.client(), "sword", "new");
  survivor.machine.resume();
  stage.world.run_for(4s);
  expect(!stage.keeper().health().problem, "the keeper asks for no recovery");
  stage.recover_etcd();
  stage.await_whole();
  stage.expect_value("sword", "new");
}

// It looks like a power cut to that shard's keeper.
void an_old_etcd_knows_only_servers_that_a_shard_has_left(Stage& stage) {
  stage.put_some();
  const Etcd::Disk backup = stage.etcd.disk();
  const size_t old_servers = stage.servers.size();
  std::vector<ServerSpec> added(old_servers);
  for (ServerSpec& server : added) server = stage.add_server({.group = 1}).role;
  const bool all_leave = stage.world.dice.one_in(2);
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = all_leave;
    spec.servers.insert(spec.servers.end(), added.begin(), added.end());
  });
  stage.await("the shards have moved", [&] {
    return (all_leave ? 2 : 1) == std::ranges::count_if(stage.views(), [&](const auto& each) {
             return each.second.member_at(stage.servers[0].role.address) == nullptr;
           });
  });
  for (size_t index = 0; index < old_servers; ++index) {
    stage.await_whole();
    restart(stage.servers[index]);
    stage.world.run_for(1s);
  }
  stage.await_whole();
  stage.replace_keeper();
  if (all_leave) stage.keeper().listed_servers = {added.front().address};
  stage.etcd.restore(backup);
  stage.world.run_for(5s);
  for (const auto& [shard, view] : stage.views()) expect(!view.stranded, "no shard is reported as lost");
  stage.recover_etcd();
}

void restart_all_but(Stage& stage, const std::vector<ServerProcess*>& survivors) {
  stage.keeper().kill();
  for (ServerProcess& server : stage.servers) {
    if (std::ranges::count(survivors, &server) == 0) restart(server);
  }
}

template <bool kHasOldCopy>
void a_dropped_standby_outlives_a_power_cut(Stage& stage) {
  stage.put(stage.client(), "gold", "100");
  const Etcd::Disk backup = stage.etcd.disk();
  ServerProcess& survivor = stage.standby();
  survivor.machine.pause();
  stage.until_failover();
  stage.put(stage.client(), "gold", "40");
  restart_all_but(stage, {&survivor});
  stage.etcd.restore(kHasOldCopy ? backup : Etcd::Disk());
  // With an old copy, it may also wake after the keeper has gone on without it.
  const bool wakes_late = kHasOldCopy && stage.world.dice.one_in(2);
  if (!wakes_late) survivor.machine.resume();
  stage.add_keeper();
  stage.world.run_for(3s);
  if (wakes_late) survivor.machine.resume();
  for (int look = 0; look < 2; ++look) {
    stage.world.run_for(3s);
    stage.finish(stage.start(stage.client(), {.key = "gold", .timeout = 5s}));
    stage.check_history();
    stage.recover_etcd();
  }
  accept_the_loss(stage, false);
}

// Nothing tells this from the story above.
void a_current_standby_outlives_a_power_cut(Stage& stage) {
  stage.put(stage.client(), "gold", "100");
  restart_all_but(stage, {&stage.standby()});
  stage.add_keeper();
  stage.await("the keeper doubts it", [&] { return stage.view().unproven; });
  expect(!stage.run(recover_coordinator(stage.operator_thread, *stage.coordinator, stage.with_addresses(),
                                        {.survivors_are_current = true})),
         "the operator vouches for it");
  stage.await_whole();
  stage.expect_value("gold", "100");
}

void both_copies_sleep_through_a_power_cut(Stage& stage) {
  stage.put(stage.client(), "gold", "100");
  const std::vector survivors{&stage.home(), &stage.standby()};
  for (ServerProcess* server : survivors) server->machine.pause();
  restart_all_but(stage, survivors);
  stage.etcd.restart();
  stage.add_keeper();
  stage.await("the keeper doubts them", [&] { return stage.view().unproven; });
  for (ServerProcess* server : survivors) server->machine.resume();
  stage.await_whole();
  expect(!stage.view().unproven, "together they show that the shard never went on");
  stage.expect_value("gold", "100");
}

void recover(Stage& stage, Assurances assurances) {
  const Failure failure = stage.run(
      recover_coordinator(stage.operator_thread, *stage.coordinator, stage.with_addresses(), assurances));
  expect(!failure, "etcd is recovered: " + failure.value_or(""));
}

// Returns the standbys, which wake to an old etcd and know nothing of the last write. No keeper runs.
std::vector<ServerProcess*> go_on_without_the_standbys_and_forget_it(Stage& stage) {
  stage.put(stage.client(), "gold", "100");
  const Etcd::Disk backup = stage.etcd.disk();
  std::vector survivors{&stage.standby()};
  if (stage.view().geometry().m == 2) survivors.push_back(&stage.standby(1));
  for (ServerProcess* server : survivors) server->machine.pause();
  stage.until_failover();
  stage.put(stage.client(), "gold", "40");
  stage.keeper().kill();
  for (ServerProcess& server : stage.servers) {
    if (std::ranges::count(survivors, &server) == 0) server.kill();
  }
  stage.etcd.restore(backup);
  for (ServerProcess* server : survivors) server->machine.resume();
  return survivors;
}

void the_half_that_went_on_restarts_and_etcd_goes_back(Stage& stage) {
  restart_all_but(stage, go_on_without_the_standbys_and_forget_it(stage));
  stage.add_keeper();
  stage.world.run_for(3s);
  stage.finish(stage.start(stage.client(), {.key = "gold", .timeout = 5s}));
  stage.check_history();
  recover(stage, {.silent_are_dead = true});
  expect_to_wait(stage, "gold");
  accept_the_loss(stage);
}

template <bool kByForce>
void those_that_went_on_are_given_up_and_etcd_goes_back(Stage& stage) {
  go_on_without_the_standbys_and_forget_it(stage);
  const std::array added{stage.add_server({}).role, stage.add_server({}).role, stage.add_server({}).role};
  stage.edit([&](Spec& spec) { spec.servers.insert(spec.servers.end(), added.begin(), added.end()); });
  stage.add_keeper();
  if (kByForce) {
    recover(stage, {.silent_are_dead = true});
  } else {
    stage.accept_loss({.no_backup = true, .switched_off = true});
  }
  stage.world.run_for(3s);
  expect_to_wait(stage, "gold");
  accept_the_loss(stage, true);
}

// Nothing in reach differs from a power cut.
void an_old_etcd_and_the_files_know_only_servers_that_were_drained(Stage& stage) {
  stage.put(stage.client(), "gold", "100");
  const Etcd::Disk backup = stage.etcd.disk();
  const std::array added{&stage.add_server({.group = 1}), &stage.add_server({.group = 1}),
                         &stage.add_server({.group = 1})};
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = true;
    for (const ServerProcess* server : added) spec.servers.push_back(server->role);
  });
  stage.await("the shard has moved", [&] {
    return stage.view().members.size() == added.size() &&
           stage.view().member_at(added[0]->role.address) != nullptr;
  });
  restart_all_but(stage, {added.begin(), added.end()});
  stage.etcd.restore(backup);
  stage.add_keeper();
  const Directory directory(stage.view().geometry());
  stage.await("the empty servers have a view", [&] {
    return load<EpochWord>(&stage.servers[0].region()[directory.signs(ShardId{0})]).revision != 0;
  });
  ClientProcess& client = stage.add_client({});
  for (const ServerProcess* server : added) stage.hold(client, *server);
  client.start();
  stage.await("the client has opened", [&] { return client.is_open(); });
  const Answer answer = stage.finish(stage.start(client, {.key = "gold", .timeout = 5s}));
  expect(answer.status == TESSERA_UNAVAILABLE, "the key is not called lost");
  stage.recover_etcd();
  stage.await_whole();
  stage.expect_value("gold", "100");
}

// As when the power fails in one of two racks.
template <bool kEtcdRestarts>
void half_of_a_small_group_restarts(Stage& stage) {
  stage.put(stage.client(), "gold", "100");
  restart_all_but(stage, {&stage.standby(0), &stage.standby(1), &stage.voter()});
  if (kEtcdRestarts) stage.etcd.restart();
  if (!kEtcdRestarts) stage.recover_etcd();  // It must do no harm.
  stage.add_keeper();
  stage.await_whole();
  stage.expect_value("gold", "100");
}

void every_server_is_replaced_at_a_new_address(Stage& stage) {
  stage.put_some();
  stage.keeper().kill();
  for (ServerProcess& server : stage.servers) server.lose_power();
  const std::array added{stage.add_server({}).role, stage.add_server({}).role, stage.add_server({}).role};
  stage.edit([&](Spec& spec) { spec.servers.insert(spec.servers.end(), added.begin(), added.end()); });
  stage.add_keeper();
  stage.world.run_for(5s);
  expect(!stage.view().stranded, "no keeper goes on without the operator's word");
  stage.edit([&](Spec& spec) { vouch_for_silent_servers({}, stage.operator_thread.wall_ms(), spec); });
  accept_the_loss(stage, true);
}

void most_of_a_group_dies_while_it_is_drained(Stage& stage) {
  stage.put_some();
  const std::array added{stage.add_server({.group = 1}).role, stage.add_server({.group = 1}).role,
                         stage.add_server({.group = 1}).role};
  for (ServerProcess* server : {&stage.home(), &stage.standby()}) server->kill();
  if (stage.world.dice.one_in(2)) stage.bystanders().front()->kill();
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = true;
    spec.servers.insert(spec.servers.end(), added.begin(), added.end());
  });
  stage.world.run_for(2s);
  const uint64_t salt = stage.view().copies.front().salt;
  stage.edit([&](Spec& spec) {
    const uint64_t number = spec.losses_settled = ++spec.losses_accepted;
    spec.losses = {
        {.number = number, .index = true, .switched_off = true, .last_member = stage.view().last_member}};
    for (const ServerProcess& server : stage.servers) {
      if (const Member* member = stage.view().member_at(server.role.address);
          member != nullptr && server.running())
        spec.losses[0].present.push_back(member->id);
    }
    spec.losses_lapse_at_ms = INT64_MAX;
  });
  stage.await(
      "it starts afresh", [&] { return stage.view().active && stage.view().copies.front().salt != salt; },
      10s);
  stage.ledger.history.clear();
}

}  // namespace

std::vector<Story> power_cut_stories() {
  return {
      {"OneServerStaysDarkAfterAPowerCut", one_server_stays_dark, {}, {}},
      {"OnlyAKeeperLivesThroughAPowerCut", only_a_keeper_lives_through_it, {}, {}},
      {"EtcdGoesBackToTheClusterBefore", etcd_goes_back_to_the_cluster_before, {}, {}},
      {"EtcdIsLostWithOneGroup", etcd_is_lost_with_one_group, {.servers = 6, .groups = 2, .shards = 2}, {}},
      {"AClientOutlivesTheViewsThatEtcdHasForgotten",
       a_client_outlives_the_views_that_etcd_has_forgotten,
       {},
       {}},
      {"AServerReturnsWithAViewThatEtcdHasForgotten",
       a_server_returns_with_a_view_that_etcd_has_forgotten,
       {},
       {}},
      {"AnOldEtcdKnowsOnlyServersThatAShardHasLeft",
       an_old_etcd_knows_only_servers_that_a_shard_has_left,
       {.servers = 4, .shards = 2},
       {}},
      {"ADroppedStandbyOutlivesAPowerCutAndEtcdGoesBack",
       a_dropped_standby_outlives_a_power_cut<true>,
       {.fold_age_ms = 60'000},
       {"trust_survivors"}},
      {"ADroppedStandbyOutlivesAPowerCutAndEtcdIsLost",
       a_dropped_standby_outlives_a_power_cut<false>,
       {.fold_age_ms = 60'000},
       {}},
      {"ACurrentStandbyOutlivesAPowerCut", a_current_standby_outlives_a_power_cut, {}, {}},
      {"BothCopiesSleepThroughAPowerCut", both_copies_sleep_through_a_power_cut, {}, {}},
      {"TheHalfThatWentOnRestartsAndEtcdGoesBack",
       the_half_that_went_on_restarts_and_etcd_goes_back,
       {.m = 2, .servers = 4, .fold_age_ms = 60'000},
       {}},
      {"ThoseThatWentOnAreGivenUpAndEtcdGoesBack",
       those_that_went_on_are_given_up_and_etcd_goes_back<false>,
       {.fold_age_ms = 60'000},
       {}},
      {"ARecoveryIsForcedPastTheHalfThatWentOn",
       those_that_went_on_are_given_up_and_etcd_goes_back<true>,
       {.m = 2, .servers = 4, .fold_age_ms = 60'000},
       {}},
      {"AnOldEtcdAndTheFilesKnowOnlyServersThatWereDrained",
       an_old_etcd_and_the_files_know_only_servers_that_were_drained,
       {.servers = 3},
       {}},
      {"HalfOfASmallGroupRestarts", half_of_a_small_group_restarts<false>, {.m = 2, .servers = 4}, {}},
      {"HalfOfASmallGroupRestartsWithEtcd", half_of_a_small_group_restarts<true>, {.m = 2, .servers = 4}, {}},
      {"EveryServerIsReplacedAtANewAddress", every_server_is_replaced_at_a_new_address, {.servers = 3}, {}},
      {"MostOfAGroupDiesWhileItIsDrained", most_of_a_group_dies_while_it_is_drained, {.servers = 3}, {}},
  };
}

}  // namespace tessera::sim
