#include "format/guard.h"
#include "keeper/stream/payloads.h"
#include "sim/archives.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

// It has a key in each of two shards.
class Player {
 public:
  explicit Player(Stage& stage)
      : keys{key_in(stage, 0, "coins"), key_in(stage, 1, "coins")}, stage_(stage), trader_(stage) {
    start_archiving(stage);
    // Until then the trader is rightly told that its keys are not archived.
    stage.await("the homes have the new spec", [&] {
      return std::ranges::all_of(stage.views(), [&](const auto& each) {
        const View& view = each.second;
        return ShardImage(stage, view).published(view.copies.front()).spec.archiving == view.spec.archiving;
      });
    });
    for (const std::string& key : keys) sync(key);
  }

  void put(size_t shard, const std::string& value) {
    expect(trader_.call(step(TESSERA_PUT, keys[shard], value)).status == TESSERA_OK, "a put succeeds");
  }
  void save(size_t shard, const std::string& value) {
    put(shard, value);
    sync(keys[shard]);
  }
  void trade() { expect(trader_.call(count_both(keys[0], keys[1])).status == TESSERA_OK, "a trade commits"); }
  void sync(const std::string& key) {
    tessera_request request = step(TESSERA_SYNC, key);
    request.timeout_ms = 30'000;
    const Answer answer = trader_.call(request);
    expect(answer.status == TESSERA_OK, "a sync succeeds: " + answer.message);
  }

  // In whichever order the disks are named.
  void expect_restored(const Disk& one, const Disk& other, const std::string& values) const {
    for (const std::vector<Disk>& disks : {std::vector{one, other}, std::vector{other, one}}) {
      const std::string found = restore(disks);
      expect(found.find(values) != std::string::npos,
             fmt::format("a restore gives {}, and not {}", values, found));
    }
  }
  // Both values, or why it is refused.
  std::string restore(const std::vector<Disk>& disks, const archiver::Wish& wish = {}) const try {
    ArchivedKeys found = restore_from(disks, stage_.view(), wish);
    return found[keys[0]].value + " and " + found[keys[1]].value;
  } catch (const archiver::Refusal& refusal) {
    return refusal.what();
  }

  const std::array<std::string, 2> keys;

 private:
  Stage& stage_;
  Trader trader_;
};

constexpr const char* kRefused = "only `--allow-older`";

archiver::Line line_of(Stage& stage, ArchiverProcess& archiver) {
  return read_line(archiver.disk, stage.view().geometry().cluster_id).value();
}

std::vector<Machine*> second_group(Stage& stage) {
  std::vector<Machine*> group;
  for (ServerProcess& server : stage.servers) {
    if (server.role.group == copy_of(stage, 1).role.group) group.push_back(&server.machine);
  }
  return group;
}

void list_only(Stage& stage, const ArchiverProcess& archiver) {
  stage.edit([&](Spec& spec) { spec.archiving.archivers = {archiver.machine.name}; });
  stage.await("the keeper follows", [&] { return stage.view().spec.archiving.archivers.size() == 1; });
}

void the_better_copy_is_silent(Stage& stage) {
  Player player(stage);
  player.save(0, "stick");
  player.save(1, "cap");
  stage.archivers[1].kill();
  list_only(stage, stage.archivers[0]);
  player.save(0, "sword");
  const Disk& stale = stage.archivers[1].disk;
  Disk good = stage.archivers[0].disk;
  player.expect_restored(good, stale, "sword and cap");
  const std::vector both{stage.archivers[0].machine.name, stage.archivers[1].machine.name};
  expect(player.restore({stale, stale}, {.listed = both}).find(kRefused) != std::string::npos,
         "one copy does not pass for two");
  good.is_silent = true;
  player.expect_restored(good, stale, kRefused);
  expect(player.restore({good, stale}, {.allows_older = true}) == "stick and cap", "the operator may go on");
}

void the_later_line_has_the_older_keys(Stage& stage) {
  Player player(stage);
  player.save(0, "stick");
  player.save(1, "cap");
  const std::vector<Machine*> group = second_group(stage);
  for (Machine* machine : group) machine->pause();
  stage.world.run_for(3s);
  const bool first_is_later =
      line_of(stage, stage.archivers[0]).is_later_than(line_of(stage, stage.archivers[1]));
  stage.archivers[first_is_later ? 0 : 1].kill();
  list_only(stage, stage.archivers[first_is_later ? 1 : 0]);
  player.save(0, "sword");
  player.expect_restored(stage.archivers[0].disk, stage.archivers[1].disk, "sword and cap");
  for (Machine* machine : group) machine->resume();
}

void a_disk_loses_its_last_moments(Stage& stage) {
  Player player(stage);
  player.save(1, "cap");
  for (int round = 0; round < 6; ++round) {
    const Disk old = stage.archivers[0].disk;
    const std::string sword = fmt::format("sword {}", round);
    player.save(0, sword);
    Disk damaged = stage.archivers[1].disk;
    damaged.lose_power(stage.world.dice);
    damaged.flip_a_bit_of(sword);
    player.expect_restored(old, stage.archivers[1].disk, sword + " and cap");
    player.expect_restored(stage.archivers[0].disk, damaged, sword + " and cap");
  }
}

void the_better_copy_is_damaged(Stage& stage) {
  Player player(stage);
  const Disk old = stage.archivers[0].disk;
  player.save(0, "sword");
  Disk damaged = stage.archivers[1].disk;
  damaged.flip_a_bit_of("sword");
  player.expect_restored(old, damaged, kRefused);
}

// A line has the terms of the last batches, and a new base raises those without any change.
void the_older_copy_has_the_later_terms(Stage& stage) {
  Player player(stage);
  player.trade();
  player.sync(player.keys[0]);
  Trader trader(stage);
  stage.world.run_for(15s);
  stage.archivers[1].kill();
  stage.archivers[1].disk = {};
  stage.replace_keeper();
  stage.archivers[1].start();
  const std::string purse = key_in(stage, 0, "purse");
  for (const bool is_first : {true, false}) {
    expect(trader.call(count_both(player.keys[0], purse)).status == TESSERA_OK, "a trade commits");
    player.sync(player.keys[0]);
    if (!is_first) break;
    stage.archivers[1].kill();
    list_only(stage, stage.archivers[0]);
  }
  player.expect_restored(stage.archivers[0].disk, stage.archivers[1].disk, "3 and 1");
}

void a_new_keeper_sends_a_trade_again(Stage& stage) {
  Player player(stage);
  player.trade();
  player.sync(player.keys[0]);
  stage.world.run_for(200ms);
  stage.archivers[0].kill();
  const archiver::Line line = line_of(stage, stage.archivers[0]);
  player.trade();
  stage.world.run_for(300ms);
  stage.archivers[1].kill();
  stage.replace_keeper();
  stage.archivers[0].start();
  stage.await("the first has the trade",
              [&] { return player.restore({stage.archivers[0].disk}) == "2 and 2"; });
  Disk before_its_line = stage.archivers[0].disk;
  for (const uint64_t serial : {line.serial, line.serial + 1})
    archiver::LineFiles(before_its_line, stage.view().geometry().cluster_id).write({serial, line.shards});
  player.expect_restored(before_its_line, stage.archivers[1].disk, "2 and 2");
}

void a_first_trade_follows_a_synced_put(Stage& stage) {
  Player player(stage);
  Trader trader(stage);
  const std::string anchor = key_in(stage, 0, "anchor");
  const std::string other = key_in(stage, 0, "other");
  player.save(1, "cap");
  stage.world.run_for(stage.world.dice.between(1000ms, 2000ms));
  player.save(0, "sword");
  trader.submit(count_both(anchor, other));
  for (int look = 0; look < 100; ++look) {
    stage.world.run_for(4ms);
    const std::string found = player.restore({stage.archivers[0].disk});
    expect(found == "sword and cap", "a restore keeps the synced put, unlike in: " + found);
  }
}

template <bool kTrades>
void an_outage_outlasts_the_disks_room(Stage& stage) {
  Player player(stage);
  if (kTrades) player.trade();
  player.save(0, "stick");
  player.save(1, "cap");
  Disk& disk = stage.archivers[0].disk;
  disk.capacity = 100 * kKiB;
  const std::vector<Machine*> group = second_group(stage);
  for (Machine* machine : group) machine->pause();
  for (int round = 0; round < 150; ++round) {
    player.put(0, fmt::format("{:600}", round));
    stage.world.run_for(60ms);
    const std::string found = player.restore({disk});
    expect(found.ends_with(kTrades ? " and cap" : fmt::format(" {} and cap", round)) ||
               found.ends_with(fmt::format(" {} and cap", round - 1)) || round == 0,
           "the disk has all that a sync could have confirmed, unlike in: " + found);
  }
  for (Machine* machine : group) machine->resume();
  stage.await_whole();
  player.save(0, "sword");
  expect(player.restore({disk}) == "sword and cap", "the archiver has caught up");
}

// The limits of a stream's queue follow the size of the log.
constexpr Stage::Cast kSmallLogs{.servers = 10, .log_bytes = 16 * kKiB, .groups = 2, .shards = 2};

// The first archiver answers one message for each so many puts, and so changes are always queued for it.
void write_while_it_lags(Stage& stage, Player& player, int messages, int puts) {
  const ArchiverProcess& slow = stage.archivers[0];
  stage.hold(slow, stage.keeper());
  for (; messages > 0; --messages) {
    for (int put = 0; put < puts; ++put) {
      player.put(0, fmt::format("{:600}", put));
      stage.world.run_for(25ms);
    }
    stage.hold(stage.keeper(), slow);
    stage.release(slow, stage.keeper());
    stage.world.run_for(30ms);
    stage.hold(slow, stage.keeper());
    stage.release(stage.keeper(), slow);
  }
  stage.release(slow, stage.keeper());
}

void a_base_meets_a_steady_load(Stage& stage) {
  Player player(stage);
  write_while_it_lags(stage, player, 60, 8);
  expect(stage.archivers[0].disk.used() < 150 * kKiB, "bases end under the load, and free the earlier files");
}

void a_burst_outlasts_the_disks_room(Stage& stage) {
  Player player(stage);
  ArchiverProcess& small = stage.archivers[0];
  small.kill();
  small.slack_bytes = 256 * kKiB;
  small.disk.capacity = 500 * kKiB;
  small.start();
  // Its base is larger than the message that a full disk refuses.
  ClientProcess& writer = stage.client();
  for (int i = 0; i < 50; ++i)
    stage.put(writer, key_in(stage, 0, fmt::format("item-{}-", i)), std::string(600, 'i'));
  player.save(1, "cap");
  player.save(0, "stick");
  write_while_it_lags(stage, player, 30, 30);
  expect(player.restore({small.disk}).ends_with(" and cap"), "the full disk has what was synced");
  player.save(0, "sword");
  expect(player.restore({small.disk}) == "sword and cap", "the archiver has caught up");
}

// The archiver's process dies at some step of its disk, and the power fails just after its restart.
void an_archiver_dies_before_it_syncs_a_line(Stage& stage) {
  Player player(stage);
  player.trade();
  ArchiverProcess& victim = stage.archivers[0];
  for (uint32_t steps = 0; steps < 12; ++steps) {
    victim.disk.fails_after = steps % 2;
    stage.world.run_for(100ms);
    Disk disk = victim.disk;
    disk.fails_after.reset();
    const uint64_t id = stage.view().geometry().cluster_id;
    const uint64_t trusted = archiver::LineFiles(disk, id).recover().serial;
    disk.lose_power(stage.world.dice);
    expect(read_line(disk, id).value().serial == trusted, "the line that it vouches for is on disk");
    victim.disk.fails_after.reset();
    stage.world.run_for(400ms);
  }
}

// Only a commit between a line's floor and its ceiling shows this, so the story puts one there.
void a_decision_lists_an_unarchived_key(Stage& stage) {
  View view = stage.view();
  view.spec.archiving = {{"archiver"}, {"gold:"}};
  std::string changed;
  append_key(changed, "match:1");
  const Buffer guard = Guard{.decisions = {{{{1, TransactionId::kMark}}, 0, changed}}}.encode();
  Record commit{.key = "gold:ann", .extensions = guard.bytes()};
  commit.version = SlotVersion{2 * kEmptySlotJump};
  Payloads payloads;
  KeyStates(view, &payloads, nullptr).add(commit);
  const Payload sent = payloads.take().front();
  std::vector<archiver::Entry> entries;
  decode_entries(*sent.bytes, entries);
  archiver::Histories histories;
  histories.keys[commit.key].sightings = {{entries.at(0), archiver::KeyHistory::kCeiling}};
  expect(find_cut(std::array<const archiver::Histories*, 1>{&histories}).dropped == 0,
         "a restore keeps the commit, and so the key's later trades");
}

}  // namespace

std::vector<Story> copy_stories() {
  return {
      {"AnArchivedDecisionListsAnotherKey",
       a_decision_lists_an_unarchived_key,
       {},
       {"decisions_list_other_keys"}},
      {"AnOutageOutlastsAnArchivesRoom", an_outage_outlasts_the_disks_room<false>, kTwoGroups},
      {"AnOutageOutlastsTheRoomOfAnArchiveOfTrades",
       an_outage_outlasts_the_disks_room<true>,
       kTwoGroups,
       {"full_archiver_frees_nothing"}},
      {"ABaseMeetsASteadyLoad", a_base_meets_a_steady_load, kSmallLogs, {"base_gets_no_share"}},
      {"ABurstOutlastsAnArchivesRoom",
       a_burst_outlasts_the_disks_room,
       kSmallLogs,
       {"archiver_spends_its_reserve"}},
      {"AnArchiverDiesBeforeItSyncsALine",
       an_archiver_dies_before_it_syncs_a_line,
       kTwoGroups,
       {"unsynced_line_counts"}},
      {"TheBetterArchiveIsSilent", the_better_copy_is_silent, kTwoGroups, {"restore_skips_silent_copy"}},
      {"TheBetterArchiveIsDamaged", the_better_copy_is_damaged, kTwoGroups, {"damage_excuses_older_copy"}},
      {"TheArchiveWithTheLaterLineHasTheOlderKeys",
       the_later_line_has_the_older_keys,
       kTwoGroups,
       {"copies_rank_by_lines"}},
      {"TheOlderArchiveHasTheLaterTerms", the_older_copy_has_the_later_terms, kTwoGroups},
      {"AnArchiveLosesItsLastMoments", a_disk_loses_its_last_moments, kTwoGroups, {"copies_rank_by_lines"}},
      {"ANewKeeperSendsOneArchiveATradeAgain",
       a_new_keeper_sends_a_trade_again,
       kTwoGroups,
       {"resent_changes_fit_any_line"}},
      {"AFirstArchivedTradeFollowsASyncedPut",
       a_first_trade_follows_a_synced_put,
       kTwoGroups,
       {"line_cuts_plain_batches"}},
  };
}

}  // namespace tessera::sim
