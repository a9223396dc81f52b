#include "keeper/index/rehash_plan.h"
#include "sim/audit.h"
#include "sim/flips.h"
#include "sim/rehashes.h"

namespace tessera::sim {
namespace {

// Four parts of four tables. Growing them takes about eight rehashes.
constexpr Stage::Cast kFolding{.fold_age_ms = 10, .slots = 256, .part_slots = 64};
constexpr Stage::Cast kNotFolding{.fold_age_ms = 60'000, .slots = 256, .part_slots = 64};

// Leaves the keeper paused, with the first part's first tables moved.
void move_the_first_tables(Stage& stage) {
  ask_for_growth(stage);
  stage.until_probe("index rehashed");
  stage.until_probe("rehash copies keys");
  stage.keeper().machine.pause();
  expect(stage.view().active && stage.view().rehashes == 1 &&
             std::ranges::any_of(stage.view().index_parts, &IndexPart::gone),
         "the story has stopped after a rehash that took some of a part");
}

void until_swept(Stage& stage) {
  stage.await("every part has grown", [&] { return least_scale(stage.view()) > 256 && stage.view().active; });
}

std::string key_of_the_last_part(Stage& stage) {
  const IndexMap index = stage.image().layout.index();
  for (int number = 1000;; ++number) {
    if (index.part_for(KeyHash(key(number), stage.view().geometry().hash_seed)).end == kPositions)
      return key(number);
  }
}

void hints_point_into_tables_that_have_gone(Stage& stage) {
  put_keys(stage, 0, 50);
  ClientProcess& reader = stage.client();
  for (int k = 0; k < 50; ++k) stage.get(reader, key(k));
  move_the_first_tables(stage);
  ClientProcess& writer = stage.client();
  for (int k = 0; k < 50; ++k) stage.put(writer, key(k), "new");
  for (int k = 0; k < 50; ++k) expect(stage.get(reader, key(k)).value == "new", "a get finds the last put");
  stage.keeper().machine.resume();
}

// The log has frames of tables that have gone, of those that replaced them, and of parts that have stayed.
void the_home_dies_in_the_middle_of_a_sweep(Stage& stage) {
  put_keys(stage, 0, 40);
  move_the_first_tables(stage);
  put_keys(stage, 30, 60);
  stage.home().kill();
  stage.keeper().machine.resume();
  stage.until_failover();
  audit_copies(stage);
  for (int k = 0; k < 60; ++k) stage.expect_value(key(k), "old");
  until_swept(stage);
}

void a_new_keeper_goes_on_with_a_sweep(Stage& stage) {
  put_keys(stage, 0, 40);
  move_the_first_tables(stage);
  const IndexPart moved = stage.view().index_parts.front();
  stage.replace_keeper();
  ClientProcess& writer = stage.client();
  for (int k = 40; least_scale(stage.view()) == 256; ++k) stage.put(writer, key(k), "old");
  expect(stage.view().index_parts.front() == moved, "what the last keeper has moved is not moved again");
  writer.leave();
  await_rest(stage);
}

void a_new_keeper_goes_on_with_the_copy_of_an_index(Stage& stage) {
  stage.must_reach("index copy resumed");
  put_keys(stage, 0, 60);
  stage.until_folded();
  stage.home().kill();
  for (int step = 0; step < 8; ++step) stage.until_probe("some of the index copied");
  stage.replace_keeper();
  put_keys(stage, 40, 80);
  await_rest(stage);
  stage.home().kill();
  for (int k = 0; k < 80; ++k) stage.expect_value(key(k), "old");
}

void a_planned_move_waits_for_a_full_index(Stage& stage) {
  put_keys(stage, 0, 40);
  move_the_first_tables(stage);
  const std::string home = stage.home().role.address;
  stage.edit(
      [&](Spec& spec) { std::ranges::find(spec.servers, home, &ServerSpec::address)->draining = true; });
  stage.etcd.trouble.slowness = 200ms;
  stage.keeper().machine.resume();
  stage.await("the move begins", [&] { return stage.view().copies.size() > 2; });
  expect(least_scale(stage.view()) > 256, "the index has grown first, and has yet to shrink again");
  stage.etcd.trouble.slowness = {};
}

// Ann's insert is logged and never published, and a failover may still apply it.
void a_record_is_abandoned_while_other_parts_move(Stage& stage) {
  const std::string match = key_of_the_last_part(stage);
  ClientProcess& ann = stage.client("ann");
  Request insert = putting(match, "first");
  insert.timeout = 300ms;
  stage.hold(stage.standby(), ann);
  expect(stage.finish(stage.start(ann, insert)).status == TESSERA_UNKNOWN, "the story's put ends as unknown");
  stage.world.run_for(1s);
  stage.release(stage.standby(), ann);
  move_the_first_tables(stage);
  stage.remove(ann, match);
  stage.home().kill();
  stage.keeper().machine.resume();
  stage.until_failover();
  stage.expect_value(match, "");
}

// Each is stopped at another page, for the whole sweep. The history's check sees what they list.
void scans_span_a_sweep(Stage& stage) {
  stage.must_reach("scan's table moved");
  put_keys(stage, 0, 90);
  bool restarted = false;
  const ProbeWatch watch(
      [&](std::string_view probe) { restarted |= probe == "scan starts its shard again"; });
  std::vector<std::pair<ClientProcess*, Stage::Pending>> scans;
  for (int pages = 10; pages < 95; ++pages) {
    ClientProcess& client = stage.client();
    scans.emplace_back(&client, stage.start(client, {.op = TESSERA_SCAN, .page_keys = 1}));
    for (int page = 0; page < pages; ++page) stage.until_sends(client, stage.home());
    client.machine.pause();
  }
  ask_for_growth(stage);
  until_swept(stage);
  for (const auto& [client, scan] : scans) {
    client->machine.resume();
    expect(stage.finish(scan).status == TESSERA_OK, "the scan ends");
  }
  expect(!restarted, "no scan starts again");
}

// The new checkpoints have keys that no fold has counted.
void keys_are_counted_through_a_sweep(Stage& stage) {
  put_keys(stage, 0, 40);
  stage.await_status("they are counted",
                     [](const ClusterStatus& status) { return status.total.counted != 0; });
  ask_for_growth(stage);
  until_swept(stage);
  stage.edit([](Spec& spec) { spec.tuning.fold_age_ms = 10; });
  stage.until_folded();
  stage.world.run_for(1s);
  expect(stage.await_whole().total.keys == 40, "status counts each key once");
}

// Once its slot has moved, only the key in a frame says where that is.
void a_logged_key_is_damaged_after_its_slot_has_moved(Stage& stage) {
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "sharp");
  smith.leave();
  ask_for_growth(stage);
  until_swept(stage);
  const std::vector<Slot> slots = stage.image().slots(stage.view().copies.front());
  const RecordAddress record = std::ranges::find_if(slots, &Slot::full)->address();
  flip_a_bit(stage, Stretch{1, stage.image().layout.log(record + kRecordHeaderBytes), 5});
  stage.edit([](Spec& spec) { spec.tuning.fold_age_ms = 10; });
  stage.until_folded();
  ClientProcess& client = stage.client();
  for (int round = 0; round < 100; ++round) stage.put(client, "shield", std::string(500, '.'));
  audit_copies(stage);
}

// A fold has told the checkpoint, and has yet to move the live slots, when the rehash reads those.
void a_fold_moves_slots_after_the_last_lap(Stage& stage) {
  put_keys(stage, 0, 20);
  stage.world.run_for(25ms);
  ask_for_growth(stage);
  stage.until_probe("rehash copies keys");
  KeeperProcess& keeper = stage.keeper();
  keeper.machine.pause();
  stage.world.run_for(40ms);
  keeper.machine.resume();
  stage.until_probe("stripes sent");
  for (ServerProcess* server : stage.bystanders()) stage.hold(*server, keeper);
  stage.until_probe("rehash writes its last slots");
  stage.hold(stage.home(), keeper);
  for (ServerProcess* server : stage.bystanders()) stage.release(*server, keeper);
  stage.world.run_for(10ms);
  stage.release(stage.home(), keeper);
  stage.until_probe("stripes written");
  stage.hold(stage.standby(), keeper);
  stage.world.run_for(5ms);
  stage.release(stage.standby(), keeper);
  until_rehashed(stage);
  ClientProcess& client = stage.client();
  for (int round = 0; round < 100; ++round) stage.put(client, "shield", std::string(500, '.'));
  audit_copies(stage);
}

// With no keeper the index cannot grow, and the inserts are more than the client may queue for the log.
void inserts_that_wait_get_no_save_refused(Stage& stage) {
  ClientProcess& game = stage.open_client({.burst_bytes = 4 * kKiB});
  // The simulated game would hold an ordinary put back behind any insert that has been refused.
  const auto is_saved_at_once = [&] {
    const auto status = std::make_shared<std::optional<int>>();
    const tessera_request save{
        .size = sizeof save, .op = TESSERA_PUT, .key = {"match", 5}, .value = {"1", 1}};
    game.offer_raw(save, [status](const tessera_result& result) { *status = result.status; });
    stage.world.run_for(20ms);
    return *status == TESSERA_OK;
  };
  expect(is_saved_at_once(), "the key is created");
  stage.keeper().machine.pause();
  std::vector<Stage::Pending> inserts;
  for (int k = 0; k < 200; ++k) {
    inserts.push_back(stage.start(game, putting(key(k), "v")));
    stage.world.run_for(1ms);
  }
  expect(game.in_flight() > 150, "the story's inserts wait for the index");
  expect(is_saved_at_once(), "a key that exists is saved at once");
  stage.keeper().machine.resume();
  for (const Stage::Pending& insert : inserts) stage.finish(insert);
}

// As the keeper does when inserts outrun it.
void inserts_keep_to_their_pace(Stage& stage) {
  stage.must_reach("insert slowed");
  stage.put(stage.client(), "match", "0");
  stage.keeper().machine.pause();
  const LogSigns signs{.insert_pace_ns = 10'000'000};
  store(&stage.home().region()[Directory(stage.view().geometry()).log_signs(ShardId{0})], signs);
  ClientProcess& game = stage.client("first");
  for (int k = 0; k < 60; ++k) stage.start(game, putting(key(k), "v"));
  stage.world.run_for(100ms);
  expect(game.in_flight() >= 40 && game.in_flight() <= 50, "ten inserts go in that time, and a few at once");
  const Stage::Pending save = stage.start(game, putting("match", "1"));
  stage.world.run_for(5ms);
  expect(save->has_value(), "a key that exists is saved at once");
  stage.keeper().machine.resume();
  stage.world.run_for(100ms);
  expect(game.in_flight() == 0, "the rest go as soon as the keeper lifts the pace");
}

void a_client_accepts_only_the_inserts_that_its_pace_lets_end(Stage& stage) {
  stage.put(stage.client(), "match", "0");
  stage.keeper().machine.pause();
  const LogSigns signs{.insert_pace_ns = 20'000'000};
  store(&stage.home().region()[Directory(stage.view().geometry()).log_signs(ShardId{0})], signs);
  ClientProcess& loader = stage.client("first");
  for (int k = 0; k < 160; ++k, stage.world.run_for(1ms)) stage.start(loader, putting(key(k), "v"));
  expect(loader.told_to_wait() > 0, "inserts are refused once they would wait for seconds");
  stage.keeper().machine.resume();
  stage.await("the inserts have ended", [&] { return loader.in_flight() == 0; });
}

// It has met none of the keys that it saves, and inserts ten times as fast as its pace allows.
void a_game_beside_a_bulk_load_gets_no_save_refused(Stage& stage) {
  put_keys(stage, 0, 50);
  stage.keeper().machine.pause();
  const LogSigns signs{.insert_pace_ns = 50'000'000};
  store(&stage.home().region()[Directory(stage.view().geometry()).log_signs(ShardId{0})], signs);
  ClientProcess& game = stage.client("first");
  for (int tick = 0; tick < 50; ++tick) {
    const Stage::Pending save = stage.start(game, putting(key(tick), "new"));
    for (int k : {100, 200}) stage.start(game, putting(key(k + tick), "v"));
    stage.world.run_for(10ms);
    expect(save->has_value(), "a key that exists is saved at once");
  }
  expect(game.in_flight() > 60, "the story's inserts wait for their turns");
  stage.keeper().machine.resume();
  stage.await("the inserts have ended", [&] { return game.in_flight() == 0; });
}

void overwrites_after_a_load_grow_no_index(Stage& stage) {
  put_keys(stage, 0, 500);
  stage.until_folded();
  stage.world.run_for(20s);
  const uint32_t rehashes = stage.view().rehashes;
  for (int pass = 0; pass < 3; ++pass) put_keys(stage, 0, 500);
  stage.until_folded();
  expect(stage.view().rehashes == rehashes, "the index keeps its size");
}

// Scans, hints and the log all come from the one table.
void an_index_of_format_3_is_cut_into_parts(Stage& stage) {
  stage.must_reach("scan starts its shard again");
  put_keys(stage, 0, 40);
  ClientProcess& reader = stage.client();
  for (int k = 0; k < 40; ++k) stage.get(reader, key(k));
  ClientProcess& scanner = stage.client();
  const auto scan = stage.start(scanner, {.op = TESSERA_SCAN, .page_keys = 1});
  for (int pages = 0; pages < 15; ++pages) stage.until_sends(scanner, stage.home());
  scanner.machine.pause();
  expect(stage.view().index_parts.empty(), "the index is one table");
  rehash(stage);
  expect(stage.view().index_parts.size() > 1, "the index is in parts");
  scanner.machine.resume();
  expect(stage.finish(scan).status == TESSERA_OK, "the scan ends");
  ClientProcess& writer = stage.client();
  for (int k = 0; k < 20; ++k) stage.put(writer, key(k), "new");
  stage.home().kill();
  for (int k = 0; k < 40; ++k)
    expect(stage.get(reader, key(k)).value == (k < 20 ? "new" : "old"), "a get finds the last put");
}

void an_index_shrinks_part_by_part(Stage& stage) {
  stage.must_reach("index shrunk");
  put_keys(stage, 0, 600);
  ClientProcess& remover = stage.client();
  for (int k = 20; k < 600; ++k) stage.remove(remover, key(k));
  remover.leave();
  stage.await("the index is near its first size", [&] { return stage.view().slots() <= 320; });
  expect(stage.view().index_parts.size() <= 7, "its parts are well filled");
  await_rest(stage);
}

}  // namespace

std::vector<Story> part_stories() {
  return {
      {"HintsPointIntoTablesThatHaveGone",
       hints_point_into_tables_that_have_gone,
       kNotFolding,
       {"gone_tables_count"}},
      {"TheHomeDiesInTheMiddleOfASweep",
       the_home_dies_in_the_middle_of_a_sweep,
       kNotFolding,
       {"replay_since_any_move"}},
      {"ANewKeeperGoesOnWithASweep", a_new_keeper_goes_on_with_a_sweep, kFolding, {}},
      {"ANewKeeperGoesOnWithTheCopyOfAnIndex", a_new_keeper_goes_on_with_the_copy_of_an_index, kFolding, {}},
      {"APlannedMoveWaitsForAFullIndex", a_planned_move_waits_for_a_full_index, kFolding, {}},
      {"ARecordIsAbandonedWhileOtherPartsMove",
       a_record_is_abandoned_while_other_parts_move,
       kNotFolding,
       {"any_move_ends_doubt"}},
      {"ScansSpanASweep", scans_span_a_sweep, kFolding, {"scan_ignores_moves"}},
      {"KeysAreCountedThroughASweep", keys_are_counted_through_a_sweep, kNotFolding, {"rehash_skips_count"}},
      {"ALoggedKeyIsDamagedAfterItsSlotHasMoved",
       a_logged_key_is_damaged_after_its_slot_has_moved,
       kNotFolding,
       {"fold_trusts_keys"}},
      {"AFoldMovesSlotsAfterTheLastLap",
       a_fold_moves_slots_after_the_last_lap,
       {.k = 3, .fold_age_ms = 50, .slots = 2048, .view_bytes = 16 * kKiB},
       {"rehash_misses_moves"}},
      {"InsertsThatWaitGetNoSaveRefused",
       inserts_that_wait_get_no_save_refused,
       {.fold_age_ms = 10, .slots = 16},
       {}},
      {"InsertsKeepToTheirPace", inserts_keep_to_their_pace, {.fold_age_ms = 10, .slots = 256}, {}},
      {"AGameBesideABulkLoadGetsNoSaveRefused",
       a_game_beside_a_bulk_load_gets_no_save_refused,
       {.fold_age_ms = 10, .slots = 1024, .log_bytes = 64 * kKiB},
       {"game_passes_for_a_loader"}},
      {"OverwritesAfterALoadGrowNoIndex",
       overwrites_after_a_load_grow_no_index,
       {.fold_age_ms = 500,
        .slots = 1024,
        .log_bytes = 512 * kKiB,
        .log_unit_bytes = 2 * kKiB,
        .region_bytes = 4 * kMiB},
       {"overwrites_pass_for_inserts"}},
      {"AClientAcceptsOnlyTheInsertsThatItsPaceLetsEnd",
       a_client_accepts_only_the_inserts_that_its_pace_lets_end,
       {.fold_age_ms = 10, .slots = 256},
       {}},
      {"AnIndexOfFormat3IsCutIntoParts",
       an_index_of_format_3_is_cut_into_parts,
       {.fold_age_ms = 60'000, .created_at_format_3 = true},
       {}},
      {"AnIndexShrinksPartByPart", an_index_shrinks_part_by_part, kFolding, {}},
  };
}

}  // namespace tessera::sim
