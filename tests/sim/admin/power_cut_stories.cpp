// The ways back after servers, keepers and etcd have lost power together.
#include <ranges>

#include "admin/admin.h"
#include "admin/cold_start.h"
#include "format/pass_words.h"
#include "sim/archives.h"
#include "sim/splits.h"
#include "sim/transaction/market.h"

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

void the_last_copy_answers_the_operator_late(Stage& stage) {
  stage.put(stage.client(), "gold", "100");
  ServerProcess& standby = stage.standby();
  stage.hold(stage.keeper(), standby);
  restart(stage.home());
  stage.await("the shard is stranded", [&] { return stage.view().stranded; });
  stage.world.run_for(2s);
  for (Duration delay = 10ms; delay < 500ms; delay += 20ms) {
    std::optional<ClusterStatus> status;
    stage.network.block(stage.operator_thread.machine(), standby.machine);
    stage.spawn([](Stage& on, std::optional<ClusterStatus>& found) -> Task<> {
      found = co_await on.inspect();
    }(stage, status));
    stage.world.run_for(delay);
    stage.network.unblock(stage.operator_thread.machine(), standby.machine);
    stage.await("the look has ended", [&] { return status.has_value(); });
    expect(!status.value().shards.at(0).index_lost, "a copy that answers is not listed as lost");
  }
  stage.release(stage.keeper(), standby);
  stage.until_failover();
}

// By racks, the dead one has a third of the votes, and each server of the first a sixth.
void a_rack_is_dark_and_may_get_its_votes_back(Stage& stage) {
  stage.servers[2].kill();
  stage.await("it has no vote", [&] {
    return !stage.view().member_at(stage.servers[2].role.address)->up && stage.view().voters.size() == 3 &&
           stage.view().former_voters.empty();
  });
  stage.world.run_for(5s);
  const ClusterStatus status = stage.run(stage.inspect());
  const Voter casting = std::ranges::max(stage.view().voters, {}, &Voter::weight);
  expect(status.find(stage.view().member(casting.member)->address)->objection.has_value(),
         "the server that would break the tie may not be stopped");
  stage.servers[2].start();
}

bool all_streams_are_listed(const Stage& stage) {
  return std::ranges::all_of(std::views::values(stage.views()), [](const View& view) {
    return std::ranges::count_if(view.streams, &ListedStream::is_promise) == 2;
  });
}

void archive_some(Stage& stage) {
  stage.put_some(20);
  start_archiving(stage);
  stage.await("the streams are listed", [&] { return all_streams_are_listed(stage); });
}

bool may_start_cold(Stage& stage, const auto& views) {
  std::vector<archiver::Line> lines;
  lines.reserve(stage.archivers.size());
  for (ArchiverProcess& each : stage.archivers)
    lines.push_back(archiver::read_line(each.disk, stage.view().geometry().cluster_id).value());
  return std::ranges::all_of(views, [&](const View& view) { return has_kept_up(view, lines); });
}

bool may_start_cold(Stage& stage) { return may_start_cold(stage, std::views::values(stage.views())); }

void an_archiver_looks_before_every_view_is_back(Stage& stage) {
  archive_some(stage);
  restart_all_but(stage, {});
  stage.add_keeper();
  auto far = stage.servers | std::views::filter([&](const ServerProcess& server) {
               return server.role.group == stage.view().spec.shard_groups[1];
             });
  for (const ServerProcess& server : far) stage.hold(stage.keeper(), server);
  const ClusterStatus early = stage.await_status("one shard's view is back", has_lost_everything);
  expect(early.views[1].revision == 0, "the other's is not");
  expect(find_hope(early).has_value(), "the archiver waits, and does not judge the archive by a blank view");
  for (const ServerProcess& server : far) stage.release(stage.keeper(), server);
  const ClusterStatus late = stage.await_status("both are back", [](const ClusterStatus& status) {
    return has_lost_everything(status) && !find_hope(status);
  });
  expect(may_start_cold(stage, late.views), "the cut needs no operator");
  accept_the_loss(stage);
}

// Returns the number of the loss, once the shard awaits its restore.
uint64_t lose_the_index(Stage& stage) {
  for (ServerProcess* server : {&stage.home(), &stage.standby()}) restart(*server);
  const uint64_t loss = stage.accept_loss({});
  stage.await("the shard starts afresh",
              [&] { return stage.view().awaits_restore() && stage.view().active; });
  stage.ledger.history.clear();
  return loss;
}

void the_power_may_fail_again_just_after_a_cold_start(Stage& stage) {
  archive_some(stage);
  const uint64_t loss = lose_the_index(stage);
  stage.world.run_for(5s);
  stage.edit([&](Spec& spec) { settle_losses(loss, spec); });
  for (; !all_streams_are_listed(stage); stage.world.run_for(1ms))
    expect(may_start_cold(stage), "a second cut needs no operator");
}

void the_power_may_fail_just_after_a_split(Stage& stage) {
  archive_some(stage);
  ask_for_shards(stage, 2);
  for (; stage.views().size() < 2 || !all_streams_are_listed(stage); stage.world.run_for(1ms))
    expect(may_start_cold(stage), "a cut needs no operator");
}

void a_sync_waits_until_its_stream_is_listed(Stage& stage) {
  archive_some(stage);
  for (ArchiverProcess& each : stage.archivers) stage.hold(stage.keeper(), each);
  stage.put(stage.client(), "sword", "sharp");
  stage.await("the archive counts as behind", [&] { return !may_start_cold(stage); });
  const RegionOffset at = PassWords::at(Directory(stage.view().geometry()), ShardId{0});
  const auto saved = [&] { return load<PassWords>(&stage.home().region()[at]).saved.number; };
  const uint64_t before = saved();
  for (ArchiverProcess& each : stage.archivers) stage.release(stage.keeper(), each);
  stage.await("syncs succeed before folding trusts the stream again", [&] { return saved() > before; }, 1s);
  expect(may_start_cold(stage), "a cut needs no operator");
}

void the_archivers_die_in_a_cold_start(Stage& stage) {
  archive_some(stage);
  const uint64_t loss = lose_the_index(stage);
  for (ArchiverProcess& each : stage.archivers) each.cut_power();
  stage.edit([&](Spec& spec) { settle_losses(loss, spec); });
  stage.world.run_for(4s);
  expect(!may_start_cold(stage), "the archive counts as behind");
  for (ArchiverProcess& each : stage.archivers) each.start();
}

template <bool kArchiversHang>
void a_shard_loses_blocks_beside_its_streams(Stage& stage) {
  archive_some(stage);
  stage.until_folded();
  for (ServerProcess* server : stage.bystanders()) restart(*server);
  const ClusterStatus listed =
      stage.await_status("blocks are lost", [](const auto& status) { return status.shards[0].has_losses(); });
  if (kArchiversHang) {
    for (ArchiverProcess& each : stage.archivers) stage.hold(stage.keeper(), each);
    stage.put(stage.client(), "half", "of a trade");
  }
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  expect(stage.run(end_open_transactions(admin, listed, {})).status == TESSERA_OK, "the fence stands");
  stage.world.run_for(200ms);
  uint64_t loss = 0;
  stage.edit([&](Spec& spec) { loss = accept_listed_loss(listed, {}, spec); });
  stage.await("the streams have ended", [&] {
    return stage.view().losses_accepted == loss &&
           std::ranges::none_of(stage.view().streams, &ListedStream::is_promise);
  });
  expect(stage.view().streams.size() == (kArchiversHang ? 0 : 2), "just those that kept up are witnesses");
  stage.edit([](Spec& spec) { ++spec.losses_accepted; });
  stage.await("they witness no later loss", [&] { return stage.view().streams.empty(); });
  for (ArchiverProcess& each : stage.archivers) stage.release(stage.keeper(), each);
  stage.edit([&](Spec& spec) { settle_losses(loss, spec); });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == loss; });
  stage.ledger.history.clear();
}

void blocks_are_lost_twice_before_a_refill(Stage& stage) {
  archive_some(stage);
  uint64_t loss = 0;
  for (int losses = 1; losses <= 2; ++losses) {
    stage.await_whole();
    ClientProcess& client = stage.client();
    for (int key = 0; key < 30; ++key)
      stage.finish(stage.start(client, putting(fmt::format("new{}:{}", losses, key), std::string(600, 'v'))));
    stage.until_folded();
    for (ServerProcess* server : stage.bystanders()) restart(*server);
    stage.await_status("blocks are lost",
                       [](const auto& status) { return status.shards[0].has_new_losses(); });
    loss = stage.accept_loss({});
    stage.await("they are given up", [&] { return stage.view().losses_accepted == loss; });
    stage.world.run_for(1s);
    expect(std::ranges::count(stage.view().streams, ListedStream::kGap, &ListedStream::id) == losses - 1,
           "a refill hears of just the loss that may have taken what no file has");
  }
  stage.edit([&](Spec& spec) { settle_losses(loss, spec); });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == loss; });
  stage.ledger.history.clear();
}

void a_prefix_is_added_while_its_keys_await_a_backup(Stage& stage) {
  start_archiving(stage, {"gold:"});
  stage.edit([](Spec& spec) {
    spec.refill = {1, {"gold:"}};
    spec.archiving.prefixes.emplace_back("order:");
  });
  stage.await("the shard has heard", [&] { return stage.view().spec.archives_a_part() != 0; });
  stage.world.run_for(100ms);
  Trader trader(stage);
  const Steps purchase{step(TESSERA_PUT, "gold:ann", "0"), step(TESSERA_PUT, "order:1", "paid")};
  expect(trader.call(purchase).status == TESSERA_INVALID, "a purchase that a restore would tear is refused");
  stage.edit([](Spec& spec) { spec.refill = {}; });
  stage.await("the shard has heard", [&] { return stage.view().spec.archives_a_part() == 0; });
  stage.world.run_for(100ms);
  expect(trader.call(purchase).status == TESSERA_OK, "it works once the backup is back");
}

void a_restore_goes_on_after_another_has_ended_the_loss(Stage& stage) {
  const uint64_t loss = lose_the_index(stage);
  ClientProcess& slow = stage.open_client({.restores = true, .replaces = true});
  stage.put(slow, "first", "old");
  stage.edit([&](Spec& spec) { settle_losses(loss, spec); });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == loss; });
  stage.put(stage.client(), "sword", "sold");
  stage.finish(stage.start(slow, {.op = TESSERA_PUT, .key = "sword", .value = "old", .timeout = 2s}));
  stage.expect_value("sword", "sold");
}

void a_restore_goes_on_after_another_has_begun(Stage& stage) {
  const uint64_t loss = lose_the_index(stage);
  const auto begin = [&](uint64_t load) -> ClientProcess& {
    stage.edit([&](Spec& spec) { spec.load = load; });
    stage.await_status("the servers know of it",
                       [&](const ClusterStatus& status) { return status.spec.load == load; });
    return stage.open_client({.restores = true, .replaces = true, .load = load});
  };
  ClientProcess& first = begin(1);
  stage.put(first, "first", "monday");
  stage.put(begin(2), "sword", "tuesday");
  stage.finish(stage.start(first, {.op = TESSERA_PUT, .key = "sword", .value = "monday", .timeout = 2s}));
  stage.edit([&](Spec& spec) { settle_losses(loss, spec); });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == loss; });
  stage.expect_value("sword", "tuesday");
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
      {"TheLastCopyAnswersTheOperatorLate",
       the_last_copy_answers_the_operator_late,
       {},
       {"status_shares_a_link"}},
      {"ARackIsDarkAndMayGetItsVotesBack",
       a_rack_is_dark_and_may_get_its_votes_back,
       {.servers = 4, .racks = "aabc"},
       {"dead_rack_never_votes"}},
      {"ThePowerMayFailAgainJustAfterAColdStart",
       the_power_may_fail_again_just_after_a_cold_start,
       {},
       {"streams_have_no_bridge"}},
      {"AnArchiverLooksBeforeEveryViewIsBack",
       an_archiver_looks_before_every_view_is_back,
       {.servers = 6, .groups = 2, .shards = 2},
       {"cold_start_judges_a_blank_view"}},
      {"ThePowerMayFailJustAfterASplit",
       the_power_may_fail_just_after_a_split,
       {.fold_age_ms = 10, .slots = 256, .part_slots = 64, .most_splits = 2}},
      {"ASyncWaitsUntilItsStreamIsListed",
       a_sync_waits_until_its_stream_is_listed,
       {},
       {"sync_before_its_listing"}},
      {"TheArchiversDieInAColdStart", the_archivers_die_in_a_cold_start, {}, {"bridge_outlasts_a_gap"}},
      {"StreamsWitnessALossOfBlocks",
       a_shard_loses_blocks_beside_its_streams<false>,
       {.k = 3, .servers = 4, .spare_voters = 1}},
      {"StreamsThatHangWitnessNoLoss",
       a_shard_loses_blocks_beside_its_streams<true>,
       {.k = 3, .servers = 4, .spare_voters = 1},
       {"any_stream_is_a_witness"}},
      {"BlocksAreLostTwiceBeforeARefill",
       blocks_are_lost_twice_before_a_refill,
       {.k = 3, .servers = 4, .slots = 256, .spare_voters = 1},
       {"second_loss_leaves_no_gap"}},
      {"APrefixIsAddedWhileItsKeysAwaitABackup",
       a_prefix_is_added_while_its_keys_await_a_backup,
       {},
       {"trade_spans_a_refill"}},
      {"ARestoreGoesOnAfterAnotherHasEndedTheLoss",
       a_restore_goes_on_after_another_has_ended_the_loss,
       {},
       {"restore_trusts_its_view"}},
      {"ARestoreGoesOnAfterAnotherHasBegun", a_restore_goes_on_after_another_has_begun, {}, {"restores_mix"}},
  };
}

}  // namespace tessera::sim
