#include <fmt/ranges.h>

#include "sim/archives.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

// The keeper's passes over that shard stand still, and its clients go on.
void stall_passes(Stage& stage, uint32_t shard, const std::function<void()>& meanwhile) {
  stage.hold(stage.keeper(), copy_of(stage, shard));
  meanwhile();
  stage.release(stage.keeper(), copy_of(stage, shard));
}

// Two traders raise two counters together, each with its anchor in another shard.
class Rivals {
 public:
  explicit Rivals(Stage& stage)
      : keys{key_in(stage, 0, "coins"), key_in(stage, 1, "coins")}, traders_{Trader(stage), Trader(stage)} {
    for (const size_t i : {0, 1}) {
      steps_[i] = count_both(keys[i], keys[1 - i]);
      // Its intent changes nothing.
      if (i == 1) steps_[i].push_back(step(TESSERA_DELETE, "absent"));
      traders_[i].on_answer = [this, i](const Answer& answer) {
        committed += answer.status == TESSERA_OK ? 1 : 0;
        traders_[i].submit(steps_[i]);
      };
      traders_[i].submit(steps_[i]);
    }
  }

  void judge(ArchivedKeys found, int64_t least) const {
    const std::string& count = found[keys[0]].value;
    expect(count == found[keys[1]].value,
           fmt::format("no trade is split, as in {:?} and {:?}", count, found[keys[1]].value));
    expect(std::stoll("0" + count) >= least,
           fmt::format("it has {} trades, and not only {:?}", least, count));
  }

  const std::array<std::string, 2> keys;
  int64_t committed = 0;

 private:
  std::array<Steps, 2> steps_;
  std::array<Trader, 2> traders_;
};

void a_power_cut_splits_no_trade(Stage& stage) {
  start_archiving(stage);
  ClientProcess& client = stage.client();
  expect(stage.finish(stage.start(client, {.op = TESSERA_SYNC})).status == TESSERA_OK,
         "the archive is whole");
  stage.world.run_for(500ms);
  const Rivals rivals(stage);
  int64_t synced = 0;
  Duration waited{};
  const auto cut_the_power = [&] {
    for (int cuts = 0; cuts < 4; ++cuts) {
      stage.world.run_for(stage.world.dice.any_scale(1ms, 15ms));
      for (ArchiverProcess& archiver : stage.archivers)
        rivals.judge(archiver.after_power_cut(stage.view()), synced);
    }
  };
  constexpr int kRounds = 16;
  for (uint32_t round = 0; round < kRounds; ++round) {
    stall_passes(stage, round % 2, cut_the_power);
    const int64_t before = rivals.committed;
    const Duration asked = stage.world.now();
    expect(
        stage.finish(stage.start(client, {.op = TESSERA_SYNC, .key = rivals.keys[round / 2 % 2]})).status ==
            TESSERA_OK,
        "a sync succeeds");
    synced = before;
    for (ArchiverProcess& archiver : stage.archivers)
      rivals.judge(archiver.after_power_cut(stage.view()), synced);
    waited += round > 0 ? stage.world.now() - asked : 0ms;
  }
  expect(waited < (kRounds - 1) * 25ms, "a sync takes less than 25 ms on average, even just after a stall");
  expect(synced > 4 * kRounds, "trades do not wait for the disks");
}

void a_backup_splits_no_trade(Stage& stage) {
  const Rivals rivals(stage);
  BackupProcess backup(stage.network.add_machine("b0:1"), stage.with_addresses());
  for (int round = 0; round < 2; ++round) {
    const int64_t before = rivals.committed;
    backup.start();
    stage.await("the backup is taken", [&] { return backup.is_taken(); });
    rivals.judge(keys_of({&backup}), before);
    backup.kill();
  }
}

void a_finish_is_lost_with_its_shard(Stage& stage) {
  start_archiving(stage);
  const std::string anchor = key_in(stage, 0, "anchor");
  const std::string other = key_in(stage, 1, "other");
  Trader trader(stage);
  const Steps steps = trader.prepare({anchor, other});
  trader.on_answer = [&](const Answer&) { trader.freeze(); };
  expect(trader.call(steps).status == TESSERA_OK, "the trade commits");
  expect(stage.finish(stage.start(stage.client(), {.op = TESSERA_SYNC, .key = anchor})).status == TESSERA_OK,
         "it is synced");
  const uint32_t pending =
      has_guard(stage, 0, [](const Guard& guard) { return guard.intent.has_value(); }) ? 0 : 1;
  stall_passes(stage, pending, [&] {
    trader.thaw();
    stage.world.run_for(70ms);
    for (const bool latest : {false, true}) {
      ArchivedKeys keys = stage.archivers[0].after_power_cut(stage.view(), {.latest = latest});
      expect(keys[anchor].value == "new" && keys[other].value == "new", "both halves are restored");
    }
  });
}

std::string refusal_of(Stage& stage, const archiver::Wish& wish) {
  try {
    read_snapshot(std::array{archiver::NamedDisk{"it", &stage.archivers[0].disk}},
                  stage.view().geometry().cluster_id, wish, one_by_one);
  } catch (const archiver::Refusal& error) {
    return error.what();
  }
  return "";
}

// Accepts the loss of shard 0, and returns why a refill from the first archiver is refused.
std::string refusal_of_a_refill(Stage& stage, bool both_lose_keys = false) {
  const uint64_t loss = stage.accept_loss({});
  stage.await("the shard starts afresh",
              [&] { return stage.view().awaits_restore() && stage.view().active; });

  archiver::Wish wish{.latest = true, .views = {stage.view(), stage.views().at(ShardId{1})}};
  const RegionOffset words = PassWords::at(Directory(stage.view().geometry()), ShardId{1});
  wish.passes[ShardId{1}] = load<PassWords>(&copy_of(stage, 1).region()[words]);
  if (both_lose_keys) wish.views[1].losses_accepted = loss;
  std::string refusal = refusal_of(stage, wish);
  stage.edit([&](Spec& spec) { spec.losses_settled = loss; });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == loss; });
  stage.ledger.history.clear();
  return refusal;
}

void a_shard_loses_its_halves_of_unsynced_trades(Stage& stage) {
  start_archiving(stage);
  Trader trader(stage);
  const auto trade = [&](const std::string& anchor, const std::string& other) {
    expect(trader.call(count_both(anchor, other)).status == TESSERA_OK, "a trade commits");
    return std::set{anchor, other};
  };
  const std::string synced = *trade(key_in(stage, 0, "synced"), key_in(stage, 1, "synced")).begin();
  expect(stage.finish(stage.start(stage.client(), {.op = TESSERA_SYNC, .key = synced})).status == TESSERA_OK,
         "the first is synced");
  stage.world.run_for(1s);
  std::set<std::string> torn;
  stall_passes(stage, 0, [&] {
    torn = trade(key_in(stage, 0, "anchor"), key_in(stage, 1, "other"));
    torn.merge(trade(key_in(stage, 1, "anchor"), key_in(stage, 0, "other")));
    trade(key_in(stage, 1, "apart"), key_in(stage, 1, "aside"));
    stage.world.run_for(30ms);
    for (const size_t copy : {0, 1}) copy_of(stage, 0, copy).kill();
  });
  const std::string refusal = refusal_of_a_refill(stage);
  expect(refusal.starts_with(fmt::format("transactions on {} may be left in part, which", torn)),
         "the refill names just the torn keys, unlike in: " + refusal);
}

void a_lost_trade_is_in_no_file(Stage& stage, bool both_lose_keys) {
  start_archiving(stage);
  Trader trader(stage);
  expect(stage.finish(stage.start(stage.client(), {.op = TESSERA_SYNC})).status == TESSERA_OK,
         "the archive is whole");
  stage.world.run_for(1s);
  stage.archivers[0].cut_power();
  expect(trader.call(count_both(key_in(stage, 0, "anchor"), key_in(stage, 1, "other"))).status == TESSERA_OK,
         "a trade commits");
  for (const size_t copy : {0, 1}) copy_of(stage, 0, copy).kill();
  const std::string refusal = refusal_of_a_refill(stage, both_lose_keys);
  expect(refusal.starts_with("the files of shards [1] may end too soon"),
         "the refill says that it cannot tell, unlike in: " + refusal);
}

void a_trade_is_folded_while_no_stream_flows(Stage& stage) {
  start_archiving(stage);
  stage.world.run_for(1s);
  Trader trader(stage);
  expect(trader.call(step(TESSERA_SYNC, "any")).status == TESSERA_OK, "the archive is whole");
  stage.world.run_for(1s);
  for (ArchiverProcess& archiver : stage.archivers) archiver.cut_power();
  const bool is_turned_off = stage.world.dice.one_in(2);
  stage.edit([&](Spec& spec) {
    spec.archiving.prefixes = {"a", "o"};
    if (is_turned_off) spec.archiving = {};
  });
  stage.world.run_for(3s);
  expect(trader.call(count_both(key_in(stage, 1, "anchor"), key_in(stage, 1, "other"))).status == TESSERA_OK,
         "a trade commits");
  stage.world.run_for(10s);

  archiver::Wish wish{.latest = true, .views = {stage.view(), stage.views().at(ShardId{1})}};
  const RegionOffset words = PassWords::at(Directory(stage.view().geometry()), ShardId{1});
  wish.passes[ShardId{1}] = load<PassWords>(&copy_of(stage, 1).region()[words]);
  wish.views[1].losses_accepted = 1;  // As if it had lost some blocks.
  const std::string refusal = refusal_of(stage, wish);
  expect(refusal.find("shards [1]") != std::string::npos, "a refill refuses, unlike in: " + refusal);
}

void a_decision_is_lost_before_its_delete_is_finished(Stage& stage) {
  start_archiving(stage);
  Trader trader(stage);
  const std::string buyer = key_in(stage, 0, "buyer");
  const std::string seller = key_in(stage, 1, "seller");
  trader.call(step(TESSERA_PUT, seller, "sword"));
  trader.commit_and_die({step(TESSERA_PUT, buyer, "sword"), step(TESSERA_DELETE, seller)});
  expect(trader.call(step(TESSERA_SYNC, buyer)).status == TESSERA_OK, "the trade is synced");
  for (const size_t copy : {0, 1}) copy_of(stage, 0, copy).kill();
  expect(stage.archivers[0].after_power_cut(stage.view(), {.latest = true})[seller].absent,
         "a refill would finish the delete");

  stage.give_up_what_is_lost();
  stage.await("the shard serves", [&] { return stage.view().active; });
  stage.ledger.history.clear();
  Trader reader(stage);
  expect(reader.call(step(TESSERA_SYNC, buyer)).status == TESSERA_OK,
         "the archive goes on without the anchor");
  expect(reader.call(step(TESSERA_GET, seller)).status == TESSERA_LOST, "the trade's fate is lost");
  const archiver::Snapshot snapshot =
      read_snapshot(std::array{archiver::NamedDisk{"it", &stage.archivers[0].disk}},
                    stage.view().geometry().cluster_id, {.allows_torn = true}, one_by_one);
  expect(snapshot.cut.torn == std::set{Bytes(seller)}, "a restore names the key");
}

void an_intent_is_given_up_before_the_commit(Stage& stage) {
  Trader owner(stage);
  const std::string anchor = key_in(stage, 1, "anchor");
  const std::string other = key_in(stage, 0, "other");
  const Stage::Pending trade = owner.submit(owner.prepare({anchor, other}), {.timeout_ms = 60'000});
  stage.hold(owner, copy_of(stage, 1));
  while (!has_guard(stage)) owner.until_messages(1);
  stage.world.run_for(10ms);
  owner.machine.pause();
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->kill();
  for (ServerProcess* server : copies) server->start();
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
  Trader reader(stage);
  const std::string before = reader.get(anchor);
  owner.machine.resume();
  stage.release(owner, copy_of(stage, 1));
  stage.finish(trade);
  expect(reader.get(anchor) == before || reader.get(other) == "new", "no trade commits without its intent");
}

// The commit may be on its way, or lie in the log for a failover to find.
template <bool kAnchorsKeeperIsLate>
void an_intent_is_given_up_at_any_step_of_the_commit(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.open_chunk_ms = spec.tuning.fold_age_ms = 60'000; });
  const std::array keepers = give_each_shard_a_keeper(stage);
  const KeeperProcess& late = *keepers[1];
  Trader owner(stage, {.silence = 60s});
  const std::string anchor = key_in(stage, 1, "anchor");
  const std::string other = key_in(stage, 0, "other");
  const Stage::Pending trade = owner.submit(owner.prepare({anchor, other}), {.timeout_ms = 60'000});
  stage.await("the other key has an intent", [&] { return has_guard(stage); });
  if (stage.world.dice.one_in(2)) {
    stage.until_probe("logged");
  } else {
    owner.until_messages(static_cast<int>(stage.world.dice.between(1, 3)));
  }
  owner.freeze();
  owner.machine.pause();
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->kill();
  for (ServerProcess* server : copies) server->start();
  stage.await_status("the shard is lost",
                     [](const ClusterStatus& status) { return status.shards[0].index_lost; });
  for (const ServerProcess& server : stage.servers) {
    if (server.role.group == copy_of(stage, 1).role.group) stage.hold(*keepers[0], server);
  }
  if (kAnchorsKeeperIsLate) stage.network.block(late.machine, stage.etcd.machine());
  Timer reconnect(stage.operator_thread, [&] { stage.network.unblock(late.machine, stage.etcd.machine()); });
  reconnect.after(10s);
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
  Trader reader(stage);
  expect(reader.get(other).empty(), "the key has been emptied");
  const std::string before = reader.get(anchor);
  if (stage.world.dice.one_in(2)) copy_of(stage, 1).kill();
  owner.machine.resume();
  owner.thaw();
  stage.finish(trade);
  expect(reader.get(anchor) == before, "no trade commits without its intent");
}

void cut_off_shard_1(Stage& stage, bool cuts) {
  for (const KeeperProcess& keeper : stage.keepers) {
    for (const ServerProcess& server : stage.servers) {
      if (server.role.group == copy_of(stage, 1).role.group)
        cuts ? stage.hold(keeper, server) : stage.release(keeper, server);
    }
  }
}

// The anchor's shard has lost its keeper, so it takes no new writes. A busy client goes on with its gets.
void a_commit_is_on_its_way_to_a_shard_that_has_stopped(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.open_chunk_ms = spec.tuning.fold_age_ms = 60'000; });
  give_each_shard_a_keeper(stage);
  Trader owner(stage, {.silence = 60s});
  Trader reader(stage);
  const std::string anchor = key_in(stage, 1, "anchor");
  const std::string other = key_in(stage, 0, "other");
  const Stage::Pending trade = owner.submit(owner.prepare({anchor, other}), {.timeout_ms = 60'000});
  stage.await("the other key has an intent", [&] { return has_guard(stage); });
  stage.until_probe("logged");
  owner.freeze();
  owner.machine.pause();
  cut_off_shard_1(stage, true);
  reader.on_answer = [&](const Answer&) { reader.submit(step(TESSERA_GET, anchor)); };
  reader.machine.link_delay = 20ms;
  reader.submit(step(TESSERA_GET, anchor));
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->kill();
  for (ServerProcess* server : copies) server->start();
  stage.await_status("one shard is lost, and the other has stopped", [](const ClusterStatus& status) {
    return status.shards[0].index_lost && status.shards[1].unvouched;
  });
  Timer reconnect(stage.operator_thread, [&] { cut_off_shard_1(stage, false); });
  reconnect.after(15s);
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
  reader.on_answer = {};
  const Answer before = reader.call(step(TESSERA_GET, anchor));
  expect(before.status == TESSERA_OK, "the anchor can be read");
  owner.thaw();
  stage.world.run_for(15s);
  owner.machine.resume();
  stage.finish(trade);
  expect(reader.get(anchor) == before.value, "no trade commits after its intent has been given up");
}

// The anchor's shard is fenced for the loss, and then stops with the commit in its log. Returns the loss.
uint64_t lose_an_intent_whose_commit_awaits_a_replay(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.open_chunk_ms = spec.tuning.fold_age_ms = 60'000; });
  give_each_shard_a_keeper(stage);
  Trader owner(stage, {.silence = 60s});
  owner.submit(owner.prepare({key_in(stage, 1, "anchor"), key_in(stage, 0, "other")}));
  stage.await("the other key has an intent", [&] { return has_guard(stage); });
  stage.until_probe("logged");
  owner.freeze();
  owner.machine.pause();
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->kill();
  for (ServerProcess* server : copies) server->start();
  bool is_cut_off = false;
  const ProbeWatch watch([&](std::string_view probe) {
    if (probe == "heir committed" && !std::exchange(is_cut_off, true)) cut_off_shard_1(stage, true);
  });
  const uint64_t loss = stage.accept_loss({});
  stage.await("the shard starts afresh",
              [&] { return stage.view().awaits_restore() && stage.view().active; });
  expect(!has_guard(stage, 1), "the commit is yet to be applied");
  return loss;
}

void a_refill_would_come_before_a_commits_replay(Stage& stage) {
  const uint64_t loss = lose_an_intent_whose_commit_awaits_a_replay(stage);
  Timer reconnect(stage.operator_thread, [&] { cut_off_shard_1(stage, false); });
  reconnect.after(5s);
  stage.await_status("a refill may begin",
                     [](const ClusterStatus& status) { return !find_undecided_shard(status); });
  expect(has_guard(stage, 1), "a refill begins only once the commit has been applied");
  stage.edit([&](Spec& spec) { spec.losses_settled = loss; });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == loss; });
  stage.ledger.history.clear();
}

// The archivers are slow, but not by so much that their streams would leave the list.
void a_refill_would_come_before_a_replayed_commit_is_archived(Stage& stage) {
  start_archiving(stage);
  expect(stage.finish(stage.start(stage.client(), {.op = TESSERA_SYNC})).status == TESSERA_OK,
         "the archive is whole");
  stage.world.run_for(1s);
  const uint64_t loss = lose_an_intent_whose_commit_awaits_a_replay(stage);
  const auto slow_down = [&](bool holds) {
    for (const KeeperProcess& keeper : stage.keepers) {
      for (const ArchiverProcess& archiver : stage.archivers)
        holds ? stage.hold(keeper, archiver) : stage.release(keeper, archiver);
    }
  };
  cut_off_shard_1(stage, false);
  stage.await("the commit has been applied", [&] { return has_guard(stage, 1); });
  slow_down(true);
  Timer catch_up(stage.operator_thread, [&] { slow_down(false); });
  catch_up.after(700ms);
  const ClusterStatus status = stage.await_status(
      "a refill may begin", [](const ClusterStatus& each) { return !find_undecided_shard(each); });

  const archiver::Wish wish{
      .latest = true, .views = status.views, .passes = {{ShardId{1}, status.shards[1].passes.value()}}};
  const std::string other = key_in(stage, 0, "other");
  const std::string refusal = refusal_of(stage, wish);
  expect(refusal.empty() ? stage.archivers[0].after_power_cut(stage.view(), wish)[other].value == "new"
                         : refusal.find(other) != std::string::npos,
         "the refill finishes the trade or names it, unlike in: " + refusal);
  slow_down(false);
  stage.edit([&](Spec& spec) { spec.losses_settled = loss; });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == loss; });
  stage.ledger.history.clear();
}

// Each trader has slept through a loss, and dies in its next trade.
void traders_sleep_through_a_loss(Stage& stage, bool names_versions) {
  std::deque<Trader> sleepers;
  for (int count = 0; count < 2; ++count) sleepers.emplace_back(stage);
  stage.world.run_for(5s);
  for (Trader& sleeper : sleepers) sleeper.machine.pause();
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->kill();
  for (ServerProcess* server : copies) server->start();
  stage.give_up_what_is_lost();
  stage.await_whole();
  stage.ledger.history.clear();
  Trader reader(stage);
  for (Trader& sleeper : sleepers) {
    const std::string anchor = key_in(stage, 0, sleeper.machine.name + "anchor");
    const std::string other = key_in(stage, 1, sleeper.machine.name + "other");
    Steps steps = reader.prepare({anchor, other});
    if (!names_versions) steps = {step(TESSERA_PUT, anchor, "new"), step(TESSERA_PUT, other, "new")};
    const Stage::Pending answer = sleeper.submit(steps);
    sleeper.machine.resume();
    const auto is_its_intent = [&](const Guard& guard) {
      return guard.intent && guard.intent->anchor == anchor;
    };
    while (!has_guard(stage, 1, is_its_intent)) {
      expect(!answer->has_value(), "it writes an intent, unlike in: " + answer->value_or(Answer{}).message);
      sleeper.until_messages(1);
    }
    sleeper.kill();
    expect(reader.call(step(TESSERA_PUT, anchor, "later")).status == TESSERA_OK, "a put ends the ticket");
    expect(reader.get(other) == "old", "an earlier loss takes no key");
  }
}

}  // namespace

std::vector<Story> saved_trade_stories() {
  return {
      {"APowerCutSplitsNoArchivedTrade",
       a_power_cut_splits_no_trade,
       kTwoGroups,
       {"cut_keeps_any_commit", "cut_keeps_any_finish", "stream_drops_overtaken", "sync_awaits_no_line",
        "sync_trusts_the_top"}},
      {"AShardLosesItsHalvesOfUnsyncedArchivedTrades", a_shard_loses_its_halves_of_unsynced_trades,
       kTwoGroups},
      {"ALostTradeIsInNoFileOfTheArchive",
       [](Stage& stage) { a_lost_trade_is_in_no_file(stage, false); },
       kTwoGroups,
       {"refill_trusts_plain_files"}},
      {"TradersSleepThroughALoss",
       [](Stage& stage) { traders_sleep_through_a_loss(stage, false); },
       kTwoGroups,
       {"losses_from_before_the_lock"}},
      {"TradersWithVersionsSleepThroughALoss",
       [](Stage& stage) { traders_sleep_through_a_loss(stage, true); },
       kTwoGroups,
       {"ticket_on_an_old_view"}},
      {"ATradeIsFoldedWhileNoStreamFlows", a_trade_is_folded_while_no_stream_flows, kTwoGroups, {}},
      {"ADecisionIsLostBeforeItsDeleteIsFinished",
       a_decision_is_lost_before_its_delete_is_finished,
       kTwoGroups,
       {"cut_drops_absent_keys", "no_decision_is_abort"}},
      {"ALostTradeIsInNoFileAndItsOtherShardHasLostKeysToo",
       [](Stage& stage) { a_lost_trade_is_in_no_file(stage, true); }, kTwoGroups},
      {"AnIntentIsGivenUpBeforeTheCommit",
       an_intent_is_given_up_before_the_commit,
       kTwoGroups,
       {"commit_across_a_loss"}},
      {"AnIntentIsGivenUpAtAnyStepOfTheCommit",
       an_intent_is_given_up_at_any_step_of_the_commit<false>,
       kTwoGroups,
       {"loss_ends_no_epoch"}},
      {"TheAnchorsKeeperHearsOfALossLast",
       an_intent_is_given_up_at_any_step_of_the_commit<true>,
       kTwoGroups,
       {"loss_before_its_fence"}},
      {"ACommitIsOnItsWayToAShardThatHasStopped",
       a_commit_is_on_its_way_to_a_shard_that_has_stopped,
       kTwoGroups,
       {"loss_passes_a_stopped_shard"}},
      {"ARefillWouldComeBeforeACommitsReplay",
       a_refill_would_come_before_a_commits_replay,
       kTwoGroups,
       {"refill_before_a_replay"}},
      {"ARefillWouldComeBeforeAReplayedCommitIsArchived",
       a_refill_would_come_before_a_replayed_commit_is_archived,
       kTwoGroups,
       {"refill_before_a_replays_pass"}},
      {"ABackupSplitsNoTrade", a_backup_splits_no_trade, kTwoGroups},
      {"AnArchivedTradesFinishIsLostWithItsShard",
       a_finish_is_lost_with_its_shard,
       kTwoGroups,
       {"refill_forgets_decisions"}},
  };
}

}  // namespace tessera::sim
