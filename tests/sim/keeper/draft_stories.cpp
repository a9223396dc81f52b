#include "admin/control_status.h"
#include "keeper/failover/witnesses.h"
#include "remote/peers.h"
#include "remote/view_reader.h"
#include "sim/audit.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

constexpr int kNewKeys = 150;

View published_on(Stage& stage, ServerProcess& server) {
  const Directory directory(stage.view().geometry());
  const Bytes region = bytes_in(server.region());
  const auto word = load<EpochWord>(&region[Directory::signs(ShardId{0})]);
  return parse_published(region.substr(directory.view(ShardId{0}, word.side))).value_or(View{});
}

bool has_a_draft(Stage& stage, ServerProcess& server) {
  return load<Word>(&server.region()[Directory(stage.view().geometry()).draft(ShardId{0})]) != Word{};
}

bool is_doubted(const Stage& stage) {
  const auto mark = stage.etcd.disk().items.find(kDoubtKey);
  return mark != stage.etcd.disk().items.end() && mark->second.value == kDoubted;
}

void expect_put(Stage& stage, ClientProcess& client, const std::string& key, const std::string& value) {
  expect(stage.finish(stage.start(client, putting(key, value))).status == TESSERA_OK, "puts go on");
}

void outgrow_the_index(Stage& stage) {
  ClientProcess& writer = stage.client();
  for (int key = 0; key < kNewKeys; ++key) expect_put(stage, writer, fmt::format("new{}", key), "value");
  expect(published_on(stage, stage.home()).slots() > stage.view().slots(),
         "etcd has not seen the index grow");
}

// With no operator, and no word of a loss in etcd.
void expect_etcd_to_have_caught_up(Stage& stage) {
  stage.world.run_for(4s);
  stage.await_whole();
  expect(published_on(stage, stage.home()).drafts == 0, "etcd has the view");
  expect(!is_doubted(stage), "no keeper takes etcd for an old copy");
}

void expect_etcd_to_catch_up(Stage& stage) {
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  expect_etcd_to_have_caught_up(stage);
}

void lose_etcd(Stage& stage) {
  stage.etcd.machine().pause();
  stage.world.run_for(3s);
}

void stop_etcd_in_a_move(Stage& stage, std::string_view step) {
  stage.put_some();
  ClientProcess& client = stage.client();
  stage.begin_to_drain_the_home();
  stage.put(client, "key", "before");
  stage.until_probe(step);
  stage.etcd.machine().pause();
  expect_put(stage, client, "key", "during");
  stage.expect_value("item0", std::string(200, 'a'));
  stage.world.run_for(5s);
  expect_put(stage, client, "key", "later");
}

void etcd_stops_after_a_moves_fence(Stage& stage) {
  stop_etcd_in_a_move(stage, "fenced");
  expect_etcd_to_catch_up(stage);
}

void etcd_stops_before_a_moves_end_and_the_keeper_after_it(Stage& stage) {
  stop_etcd_in_a_move(stage, "replayed");
  stage.replace_keeper();
  expect_etcd_to_catch_up(stage);
}

void the_index_grows_without_etcd(Stage& stage) {
  stage.put_some();
  lose_etcd(stage);
  stage.bystanders().back()->kill();
  outgrow_the_index(stage);
  stage.keeper().machine.pause();
  stage.etcd.machine().resume();
  expect(!stage.run(inspect_control(*stage.coordinator, stage.run(stage.inspect()))).doubted,
         "status does not call for a recovery");
  stage.keeper().machine.resume();
  expect_etcd_to_catch_up(stage);
}

// The old home still shows the epoch that etcd has, and its table lists segments that have been freed since.
void the_cluster_rests_on_a_home_that_etcd_does_not_know(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  lose_etcd(stage);
  const ServerProcess& old_home = stage.home();
  stage.hold(stage.keeper(), old_home);
  const View& in_force = stage.views_in_force().at(ShardId{0});
  stage.await("drafts replace the home",
              [&] { return in_force.epoch > stage.view().epoch && in_force.active; });
  stage.must_reach("segment cleaned");
  for (int round = 0; round < 8; ++round) stage.put_some();
  stage.world.run_for(10s);
  expect(stage.image().is_working(), "the old home knows nothing of it");
  stage.world.after(5s, [&stage, &old_home] {
    stage.release(stage.keeper(), old_home);
    stage.etcd.machine().resume();
    stage.etcd.restart_leases();
  });
  await_rest(stage);
  expect(stage.view().epoch == in_force.epoch, "the audit has waited for etcd");
}

// The keeper has yet to notice that etcd has failed.
void a_holder_of_blocks_dies_with_etcd(Stage& stage) {
  stage.put_some();
  stage.etcd.machine().pause();
  stage.bystanders().back()->kill();
  stage.world.run_for(3s);
  outgrow_the_index(stage);
  expect_etcd_to_catch_up(stage);
}

// The commit that marks the server as down fails. etcd has taken that of the fence, and only its answer is
// lost.
template <bool kHome>
void a_server_pauses_and_etcd_fails_in_the_commit(Stage& stage) {
  stage.must_reach("view drafted");
  stage.put_some();
  ServerProcess& server = kHome ? stage.home() : *stage.bystanders().back();
  if (kHome) stage.network.block(stage.etcd.machine(), stage.keeper().machine);
  stage.etcd.trouble.full = !kHome;
  server.machine.pause();
  stage.world.run_for(1500ms);
  server.machine.resume();
  stage.world.run_for(8s);
  ClientProcess& writer = stage.client();
  for (int key = 0; key < kNewKeys; ++key) expect_put(stage, writer, fmt::format("new{}", key), "value");
  expect(std::ranges::all_of(published_on(stage, stage.home()).members, &Member::up), "no server stays down");
  if (kHome) stage.network.unblock(stage.etcd.machine(), stage.keeper().machine);
  stage.etcd.trouble.full = false;
  if (stage.world.dice.one_in(2)) stage.replace_keeper();
  expect_etcd_to_catch_up(stage);
}

// A draft can replace this commit. etcd takes it and falls silent, or is full.
template <bool kIsAnEdit>
void etcd_fails_in_a_commit_of_news(Stage& stage) {
  stage.put_some();
  ServerProcess& server = *stage.bystanders().back();
  if (kIsAnEdit) {
    stage.edit([&](Spec& spec) {
      std::ranges::find(spec.servers, server.role.address, &ServerSpec::address)->draining = true;
    });
  } else {
    server.kill();
    server.start();
  }
  const uint64_t revision = stage.view().revision;
  const bool is_taken = stage.world.dice.one_in(2);
  stage.etcd.trouble.full = !is_taken;
  if (is_taken) {
    stage.await("etcd has taken the commit", [&] { return stage.view().revision > revision; });
    stage.network.block(stage.etcd.machine(), stage.keeper().machine);
  }
  stage.world.run_for(8s);
  outgrow_the_index(stage);
  if (is_taken) stage.network.unblock(stage.etcd.machine(), stage.keeper().machine);
  stage.etcd.trouble.full = false;
  if (stage.world.dice.one_in(2)) stage.replace_keeper();
  expect_etcd_to_catch_up(stage);
}

// etcd answers the read that goes before the commit. Then it takes the commit and falls silent, or is full.
void etcd_fails_in_the_commit_of_a_move(Stage& stage) {
  stage.must_reach("draft follows a failed commit");
  stage.put_some();
  const std::string home = stage.home().role.address;
  stage.edit(
      [&](Spec& spec) { std::ranges::find(spec.servers, home, &ServerSpec::address)->draining = true; });
  stage.until_probe("commit that no draft can replace");
  const uint64_t revision = stage.view().revision;
  const bool is_taken = stage.world.dice.one_in(2);
  stage.etcd.trouble.full = !is_taken;
  if (is_taken) stage.network.block(stage.etcd.machine(), stage.keeper().machine);
  stage.world.run_for(8s);
  expect(is_taken == (stage.view().revision > revision), "etcd has taken the commit unless it is full");
  outgrow_the_index(stage);
  if (is_taken) stage.network.unblock(stage.etcd.machine(), stage.keeper().machine);
  stage.etcd.trouble.full = false;
  if (stage.world.dice.one_in(2)) stage.replace_keeper();
  expect_etcd_to_catch_up(stage);
}

void the_home_and_the_keeper_die_after_the_index_grew_without_etcd(Stage& stage) {
  stage.put_some();
  lose_etcd(stage);
  outgrow_the_index(stage);
  stage.home().lose_power();
  stage.replace_keeper();
  expect_etcd_to_catch_up(stage);
}

// Returns how long a put waits.
Duration lose_the_home(Stage& stage, ClientProcess& client) {
  const View view = stage.run(stage.inspect()).views.at(0);
  const Duration start = stage.world.now();
  stage.server(view.member(view.copies.front().member)->address).kill();
  expect_put(stage, client, "key", fmt::format("epoch {}", view.epoch));
  return stage.world.now() - start;
}

void the_home_dies_while_etcd_is_slow(Stage& stage) {
  stage.must_reach("draft stored in its own term");
  stage.put_some();
  ClientProcess& client = stage.client("key");
  const uint64_t term = stage.view().term;
  stage.etcd.trouble.slowness = 800ms;
  stage.bystanders().back()->kill();
  stage.world.run_for(stage.world.dice.any_scale(1ms, 3s));
  stage.await_status("it is rebuilt", [](const ClusterStatus& status) { return status.whole; }, 1s);
  expect(lose_the_home(stage, client) < 300ms, "the failover does not wait for etcd");
  stage.etcd.trouble = {};
  expect_etcd_to_have_caught_up(stage);
  expect(stage.view().term == term, "the keeper's work goes on undisturbed");
}

void two_homes_die_while_etcd_is_down(Stage& stage) {
  stage.put_some();
  ClientProcess& client = stage.client("key");
  stage.etcd.machine().pause();
  for (int death = 0; death < 2; ++death) {
    expect(lose_the_home(stage, client) < 300ms, "the failover does not wait for etcd");
    stage.await_status("it is rebuilt", [](const ClusterStatus& status) { return status.whole; });
    stage.world.run_for(3s);
  }
  if (stage.world.dice.one_in(2)) stage.replace_keeper();
  expect_etcd_to_catch_up(stage);
}

template <bool kIsStored>
void a_stranded_shards_copies_return_while_etcd_is_down(Stage& stage) {
  stage.put_some();
  ClientProcess& client = stage.client("key");
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->machine.pause();
  if (kIsStored) {
    stage.await("the shard is stranded", [&] { return stage.view().stranded; }, 5s);
  } else {
    stage.etcd.trouble.full = true;
    stage.world.run_for(2s);
  }
  lose_etcd(stage);
  stage.etcd.trouble.full = false;
  for (ServerProcess* server : copies) server->machine.resume();
  stage.world.run_for(3s);
  expect_put(stage, client, "key", "between");
  lose_the_home(stage, client);
  expect_put(stage, client, "key", "after");
  if (stage.world.dice.one_in(2)) stage.replace_keeper();
  expect_etcd_to_catch_up(stage);
  stage.expect_value("key", "after");
}

// etcd and the old home both have the view from before the failover.
void a_home_that_drafts_replaced_meets_the_next_keeper(Stage& stage) {
  stage.must_reach("draft found");
  ClientProcess& client = stage.client("key");
  lose_etcd(stage);
  ServerProcess& home = stage.home();
  home.machine.pause();
  stage.world.run_for(1s);
  expect_put(stage, client, "key", "after");
  stage.replace_keeper();
  home.machine.resume();
  expect_etcd_to_catch_up(stage);
  stage.expect_value("key", "after");
}

void an_old_etcd_meets_a_draft(Stage& stage) {
  const Etcd::Disk backup = stage.etcd.disk();
  stage.put_some();
  stage.home().kill();
  stage.await_whole();
  lose_etcd(stage);
  outgrow_the_index(stage);
  stage.etcd.restore(backup);
  stage.replace_keeper();
  stage.etcd.machine().resume();
  stage.await("keepers ask for a recovery", [&] { return is_doubted(stage); }, 10s);
  stage.recover_etcd();
  stage.await_whole();
}

// etcd is left as by a recovery that read the servers just before the draft, and by claims that have since
// raised its revision to the draft's.
void a_recovery_misses_a_draft(Stage& stage) {
  stop_etcd_in_a_move(stage, "replayed");
  stage.keeper().machine.pause();
  const View draft = published_on(stage, stage.home());
  View recovered = stage.view();
  expect(!recovered.active && draft.active && draft.epoch == recovered.epoch, "a draft has ended the pause");
  recovered.term = jump_above(recovered.term, 0);
  recovered.generation = Generation{jump_above(recovered.generation.number, 0)}.next(1);
  recovered.origin = {recovered.term, recovered.revision};
  recovered.revision = draft.revision;
  Etcd::Disk disk = stage.etcd.disk();
  disk.items.at(view_key(ShardId{0})).value = archive::encode(recovered);
  stage.etcd.restore(std::move(disk));
  stage.replace_keeper();
  stage.etcd.machine().resume();
  stage.await("keepers ask for a recovery", [&] { return is_doubted(stage); }, 10s);
  stage.keeper().machine.pause();
  stage.recover_etcd();
  expect(stage.view().active && stage.view().retired.size() == draft.retired.size(), "etcd has the draft");
  stage.keeper().machine.resume();
  stage.await_whole();
}

void start_to_outgrow_the_index(Stage& stage) {
  ClientProcess& writer = stage.client();
  for (int key = 0; key < kNewKeys; ++key) stage.start(writer, putting(fmt::format("new{}", key), "value"));
}

template <bool kSuccessorHearsOfIt>
void a_draft_reaches_one_server(Stage& stage) {
  stage.put_some();
  lose_etcd(stage);
  ServerProcess& told = *stage.bystanders().back();
  start_to_outgrow_the_index(stage);
  stage.until_probe("view drafted");
  for (const ServerProcess& server : stage.servers) {
    if (&server != &told) stage.hold(stage.keeper(), server);
  }
  stage.await("one server has the draft", [&] { return has_a_draft(stage, told); });
  stage.keeper().lose_power();
  stage.world.run_for(10ms);  // Its commit is lost.
  const KeeperProcess& successor = stage.add_keeper();
  if (kSuccessorHearsOfIt) {
    stage.must_reach("draft found");
  } else {
    stage.hold(successor, told);
    stage.etcd.machine().resume();
    stage.world.run_for(8s);
    stage.release(successor, told);
    stage.etcd.machine().pause();
  }
  expect_etcd_to_catch_up(stage);
}

// The save's record carries the old id along, so the replay notes that in the view.
void a_replay_meets_an_old_id_without_etcd(Stage& stage) {
  ClientProcess& game = stage.client();
  stage.finish(stage.start(game, {.op = TESSERA_PUT, .key = "player", .value = "sword", .id = "order"}));
  stage.world.run_for(62s);
  lose_etcd(stage);
  stage.put(game, "player", "saved");
  stage.home().kill();
  stage.expect_value("player", "saved");
  expect_etcd_to_catch_up(stage);
  expect(stage.view().replayed_ids.until_s != 0, "the story's replay has met an old id");
}

// The operator removes a server that the view still lists.
void a_draft_reaches_only_a_server_that_is_then_removed(Stage& stage) {
  stage.put_some();
  ServerProcess& leaving = *stage.bystanders().front();
  lose_etcd(stage);
  stage.bystanders().back()->machine.pause();
  stage.until_probe("view drafted");
  for (const ServerProcess& server : stage.servers) {
    if (&server != &leaving) stage.hold(stage.keeper(), server);
  }
  stage.await("one server has the draft", [&] { return has_a_draft(stage, leaving); });
  stage.keeper().lose_power();
  stage.bystanders().back()->machine.resume();
  stage.world.run_for(10ms);  // Its commit is lost.
  stage.etcd.machine().resume();
  stage.edit([&](Spec& spec) {
    std::erase_if(spec.servers, [&](const ServerSpec& each) { return each.address == leaving.role.address; });
  });
  stage.add_keeper();
  stage.await("the shard has left it",
              [&] { return stage.view().member_at(leaving.role.address) == nullptr; });
}

// The next keeper reaches only the two servers that have restarted, which were a quorum of etcd's view.
void drafts_turn_up_after_a_view_was_marked_as_unproven(Stage& stage) {
  stage.put_some();
  const std::array restarted{&stage.home(), stage.bystanders().front()};
  const std::array survivors{&stage.standby(), stage.bystanders().back()};
  lose_etcd(stage);
  for (ServerProcess* server : restarted) {
    server->kill();
    stage.world.run_for(3s);
  }
  stage.put(stage.client(), "sword", "bought");
  for (ServerProcess* server : restarted) server->start();
  stage.replace_keeper();
  for (const ServerProcess* server : survivors) stage.hold(stage.keeper(), *server);
  stage.etcd.machine().resume();
  stage.await("the view is unproven", [&] { return stage.view().unproven; });
  stage.world.run_for(stage.world.dice.any_scale(1ms, 5s));
  for (const ServerProcess* server : survivors) stage.release(stage.keeper(), *server);
  stage.world.run_for(4s);
  expect(!stage.view().unproven && !is_doubted(stage), "the drafts count, with no operator");
  expect_etcd_to_have_caught_up(stage);
  stage.expect_value("sword", "bought");
}

// The draft lists a restored server of another group, in order to sweep it.
void a_draft_reaches_only_the_server_that_it_adds(Stage& stage) {
  stage.put_some();
  ServerProcess& stranger = stage.servers.back();
  const std::string snapshot = stranger.snapshot();
  lose_etcd(stage);
  const ProbeWatch watch([&](std::string_view probe) {
    // Only a takeover by shard 0 sets this word.
    const auto owner = load<Word>(&stranger.region()[Directory(stage.view().geometry()).owner(ShardId{0})]);
    for (const ServerProcess& server : stage.servers) {
      if (probe == "view drafted" && owner != Word{} && server.role.group == 0 && stage.keepers.size() == 1)
        stage.hold(stage.keeper(), server);
    }
  });
  stranger.go_back(snapshot);
  if (stage.world.run_until([&] { return has_a_draft(stage, stranger); }, 3s))
    stage.must_reach("draft found");
  stage.keeper().lose_power();
  stage.world.run_for(10ms);
  stage.add_keeper();
  expect_etcd_to_catch_up(stage);
  const uint64_t term = stage.view().term;
  stage.world.run_for(3s);
  expect(stage.view().term == term, "the keeper is not deposed again and again");
}

// Another keeper could go on with the other servers, and never hear of the draft.
void a_keeper_has_neither_etcd_nor_most_servers(Stage& stage) {
  stage.put_some();
  stage.begin_to_drain_the_home();
  stage.until_probe("replayed");
  stage.etcd.machine().pause();
  const std::vector<ServerProcess*> others = stage.bystanders();
  for (const ServerProcess* server : others) stage.hold(stage.keeper(), *server);
  stage.world.run_for(8s);
  expect(!published_on(stage, stage.home()).active, "the shard stays paused");
  for (const ServerProcess* server : others) stage.release(stage.keeper(), *server);
  expect_etcd_to_catch_up(stage);
}

// As if it had read the epoch word before the last view was published, and the view after the next was
// drafted.
void a_client_reads_a_draft_that_is_not_published(Stage& stage) {
  ServerProcess& server = *stage.bystanders().back();
  View draft = stage.view();
  draft.revision += 2;
  draft.drafts = 1;
  const std::string blob = publishable(draft);
  for (const uint16_t side : {0, 1})
    blob.copy(&server.region()[Directory(draft.geometry()).view(ShardId{0}, side)], blob.size());
  Peers peers(stage.operator_thread, kSecret, 1s);
  const auto published = stage.run(read_views(peers.at(server.role.address).link(), {}, {}));
  expect(published && published->views.empty(), "the client takes no such view");
}

}  // namespace

std::vector<Story> draft_stories() {
  return {
      {"TheHomeDiesWhileEtcdIsSlow", the_home_dies_while_etcd_is_slow, {}, {}},
      {"TwoHomesDieWhileEtcdIsDown", two_homes_die_while_etcd_is_down, {}, {}},
      {"AStrandedShardsCopiesReturnWhileEtcdIsDown",
       a_stranded_shards_copies_return_while_etcd_is_down<true>,
       {},
       {}},
      {"EtcdFailsInTheCommitOfAStrandedShard",
       a_stranded_shards_copies_return_while_etcd_is_down<false>,
       {},
       {}},
      {"AHomeThatDraftsReplacedMeetsTheNextKeeper",
       a_home_that_drafts_replaced_meets_the_next_keeper,
       {},
       {}},
      {"EtcdStopsAfterAMovesFence", etcd_stops_after_a_moves_fence, {}, {"no_drafts"}},
      {"EtcdStopsBeforeAMovesEndAndTheKeeperAfterIt",
       etcd_stops_before_a_moves_end_and_the_keeper_after_it,
       {},
       {}},
      {"EtcdStopsAfterAMovesFenceInASmallGroup",
       etcd_stops_after_a_moves_fence,
       {.m = 2, .spare_voters = 1},
       {}},
      {"TheIndexGrowsWithoutEtcd", the_index_grows_without_etcd, {}, {}},
      {"TheClusterRestsOnAHomeThatEtcdDoesNotKnow",
       the_cluster_rests_on_a_home_that_etcd_does_not_know,
       {.fold_age_ms = 200},
       {}},
      {"AHolderOfBlocksDiesWithEtcd", a_holder_of_blocks_dies_with_etcd, {}, {}},
      {"TheHomeAndTheKeeperDieAfterTheIndexGrewWithoutEtcd",
       the_home_and_the_keeper_die_after_the_index_grew_without_etcd,
       {},
       {}},
      {"TheHomePausesAndEtcdFailsInTheFence", a_server_pauses_and_etcd_fails_in_the_commit<true>, {}, {}},
      {"AHolderOfBlocksPausesAndEtcdFailsInTheCommit",
       a_server_pauses_and_etcd_fails_in_the_commit<false>,
       {},
       {}},
      {"EtcdFailsInTheCommitOfAnEdit", etcd_fails_in_a_commit_of_news<true>, {}, {}},
      {"EtcdFailsInTheCommitOfARestart", etcd_fails_in_a_commit_of_news<false>, {}, {}},
      {"EtcdFailsInTheCommitOfAMove", etcd_fails_in_the_commit_of_a_move, {}, {}},
      {"ADraftReachesOnlyTheServerThatItAdds",
       a_draft_reaches_only_the_server_that_it_adds,
       {.servers = 8, .groups = 2, .shards = 2},
       {}},
      {"ADraftReachesOnlyAServerThatIsThenRemoved",
       a_draft_reaches_only_a_server_that_is_then_removed,
       {},
       {}},
      {"DraftsTurnUpAfterAViewWasMarkedAsUnproven",
       drafts_turn_up_after_a_view_was_marked_as_unproven,
       {.k = 1, .servers = 4},
       {"doubt_outranks_drafts"}},
      {"AReplayMeetsAnOldIdWithoutEtcd", a_replay_meets_an_old_id_without_etcd, {}, {}},
      {"AnOldEtcdMeetsADraft", an_old_etcd_meets_a_draft, {}, {}},
      {"ARecoveryMissesADraft", a_recovery_misses_a_draft, {}, {}},
      {"ADraftReachesOneServerAndIsStored", a_draft_reaches_one_server<true>, {}, {}},
      {"ADraftReachesOneServerAndIsDropped", a_draft_reaches_one_server<false>, {}, {}},
      {"AKeeperHasNeitherEtcdNorMostServers",
       a_keeper_has_neither_etcd_nor_most_servers,
       {.servers = 7},
       {"draft_without_quorum"}},
      {"AClientReadsADraftThatIsNotPublished",
       a_client_reads_a_draft_that_is_not_published,
       {},
       {"read_any_draft"}},
  };
}

}  // namespace tessera::sim
