// Shards that split while they are in use, and keys that name their place.
#include "admin/servers.h"
#include "admin/split.h"
#include "keeper/index/rehash_plan.h"
#include "sim/audit.h"
#include "sim/rehashes.h"
#include "sim/splits.h"

namespace tessera::sim {
namespace {

constexpr Stage::Cast kFolding{.fold_age_ms = 10, .slots = 256, .part_slots = 64, .most_splits = 2};
constexpr Stage::Cast kNotFolding{.fold_age_ms = 60'000, .slots = 200, .most_splits = 1};

void until_any_step(Stage& stage) {
  stage.until_probe(stage.world.dice.pick<std::string_view>(
      {"segment cleaned", "extents given", "child's log given", "child born"}));
  stage.world.run_for(stage.world.dice.any_scale(1us, 20ms));
}

// Half of the keys are in stripes. The others are in the log, in a chunk that stays open.
void begin_a_split(Stage& stage) {
  put_keys(stage, 0, 40);
  stage.until_folded();
  ClientProcess& writer = stage.client();
  for (int k = 40; k < 60; ++k) stage.put(writer, key(k), "old");
  ask_for_shards(stage, 2);
}

void end_a_split(Stage& stage) {
  until_split(stage, 2);
  ClientProcess& reader = stage.client();
  for (int k = 0; k < 60; ++k) expect(stage.get(reader, key(k)).value == "old", "a split keeps every key");
  await_rest(stage);
}

void a_shard_becomes_four_behind_its_clients_backs(Stage& stage) {
  put_keys(stage, 0, 80);
  ClientProcess& reader = stage.client();
  ClientProcess& writer = stage.client();
  for (int k = 0; k < 80; ++k) stage.get(reader, key(k));
  split(stage, 4);
  audit_copies(stage);
  for (ClientProcess* client : {&writer, &reader}) {
    std::vector<Stage::Pending> batch;
    batch.reserve(80);
    for (int k = 0; k < 80; ++k)
      batch.push_back(
          stage.start(*client, client == &writer ? putting(key(k), "new") : Request{.key = key(k)}));
    for (const Stage::Pending& pending : batch)
      expect(stage.finish(pending).status == TESSERA_OK, "a batch that began on an old view succeeds");
  }
  await_rest(stage);
}

void the_keeper_dies_in_a_split(Stage& stage) {
  begin_a_split(stage);
  until_any_step(stage);
  stage.replace_keeper();
  end_a_split(stage);
}

void a_server_dies_in_a_split(Stage& stage) {
  begin_a_split(stage);
  until_any_step(stage);
  stage.world.dice.pick({&stage.home(), &stage.home(), &stage.standby(), stage.bystanders().front()})->kill();
  end_a_split(stage);
}

void etcd_is_lost_in_a_split(Stage& stage) {
  begin_a_split(stage);
  until_any_step(stage);
  stage.etcd.restore({});
  stage.recover_etcd();
  end_a_split(stage);
}

// Returns in the turn of some step from the split's fence on, until the child has its own keeper.
void until_any_step_of_the_pause(Stage& stage) {
  stage.until_probe("extents given");
  stage.until_probe("planned pause begins");
  auto left = static_cast<int>(stage.world.dice.below(20));
  const ProbeWatch watch([&](std::string_view) { --left; });
  stage.world.run_until([&] { return left <= 0; }, 1s);
}

void expect_every_key_at_once(Stage& stage, ClientProcess& reader, const std::string& value) {
  for (int k = 0; k < 60; ++k) {
    const Duration start = stage.world.now();
    expect(stage.get(reader, key(k)).value == value && stage.world.now() - start < 100ms, "gets go on");
  }
}

void the_last_keeper_dies_in_a_splits_pause(Stage& stage) {
  begin_a_split(stage);
  ClientProcess& reader = stage.client();
  until_any_step_of_the_pause(stage);
  // What it has just sent reaches only some of the servers.
  for (const ServerProcess& server : stage.servers) {
    if (stage.world.dice.one_in(2)) stage.hold(stage.keeper(), server);
  }
  stage.world.run_for(stage.world.dice.any_scale(1us, 5ms));
  stage.keeper().lose_power();
  for (int round = 0; round < 12; ++round, stage.world.run_for(500ms))
    expect_every_key_at_once(stage, reader, "old");
  stage.add_keeper();
  end_a_split(stage);
}

// The writes fill each half's log several times.
void etcd_stops_in_a_splits_pause(Stage& stage) {
  begin_a_split(stage);
  ClientProcess& writer = stage.client();
  until_any_step_of_the_pause(stage);
  stage.world.run_for(stage.world.dice.any_scale(1us, 5ms));
  stage.etcd.machine().pause();
  const auto overwrite = [&](const std::string& value) {
    for (int k = 0; k < 60; ++k) stage.put(writer, key(k), value);
  };
  for (const char letter : {'a', 'b', 'c'}) overwrite(std::string(300, letter));
  stage.home().kill();
  stage.world.run_for(1s);
  overwrite("old");
  if (stage.world.dice.one_in(2)) stage.replace_keeper();
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  end_a_split(stage);
  expect(stage.etcd.disk().items.at(kDoubtKey).value != kDoubted, "no keeper takes etcd for an old copy");
}

// The reader still has the parent's paused view, and finds every copy in that pause.
void no_copy_hears_that_the_parents_pause_has_ended(Stage& stage) {
  stage.add_keeper();
  stage.world.run_for(10s);
  const std::string sword = key_in(stage, 1, 1, "sword");
  stage.put(stage.client(), sword, "old");
  ask_for_shards(stage, 2);
  stage.until_probe("child's log given");
  KeeperProcess& keeper = *std::ranges::find_if(
      stage.keepers, [&](const auto& each) { return stage.view().keeper.starts_with(each.machine.name); });
  keeper.machine.pause();
  ClientProcess& reader = stage.client();
  stage.get(reader, sword);
  reader.machine.pause();
  keeper.machine.resume();
  stage.until_probe("view published");
  const std::array copies{&stage.home(), &stage.standby()};
  for (const ServerProcess* copy : copies) {
    stage.hold(keeper, *copy);
    stage.network.reject(keeper.machine, copy->machine, true);
  }
  // The other keeper reaches no more servers, so it gets only the child, and replaces its home.
  const KeeperProcess& other =
      &keeper == &stage.keepers.front() ? stage.keepers.back() : stage.keepers.front();
  for (const ServerProcess* server : {copies.front(), stage.bystanders().front()})
    stage.network.reject(other.machine, server->machine, true);
  stage.world.run_for(1400ms);
  Request put = putting(sword, "new");
  put.timeout = 200ms;
  const Answer answer = stage.finish(stage.start(stage.client(), put));
  reader.machine.resume();
  const Answer got = stage.finish(stage.start(reader, {.key = sword, .timeout = 100ms}));
  expect(answer.status != TESSERA_OK || got.value != "old",
         "no get goes by the parent once the child serves");
  for (const ServerProcess* copy : copies) stage.release(keeper, *copy);
  for (const ServerProcess& server : stage.servers) stage.wall_off(server, false);
  until_split(stage, 2);
}

void the_home_dies_before_the_child_has_served(Stage& stage) {
  ClientProcess& writer = stage.client();
  ask_for_shards(stage, 2);
  stage.await("the index is aligned", [&] { return is_aligned(stage.view()); });
  for (int k = 0; k < 12; ++k) stage.put(writer, key_in(stage, 1, 1, key(k)), "logged");
  stage.until_probe("child born");
  stage.home().kill();
  for (int k = 0; k < 12; ++k) stage.expect_value(key_in(stage, 1, 1, key(k)), "logged");
}

// The part that the split's rehash frees becomes the start of the child's copy, with the same salt.
void a_late_latch_meets_the_childs_chunk_table(Stage& stage) {
  ClientProcess& late = stage.open_client({.most_lone_rows = 0});
  stage.get(late, "shield");
  ServerProcess& home = stage.home();
  const uint32_t with_latch = stage.view().copies.front().extents.back();
  stage.hold(late, home);
  const Stage::Pending put = stage.start(late, putting("shield", "late"));
  stage.until_sends(late, home);
  late.machine.pause();
  split(stage, 2);
  expect(stage.views().at(ShardId{1}).copies.front().extents.front() == with_latch,
         "the story's extent is reused");
  const std::string sword = key_in(stage, 1, 1, "sword");
  stage.put(stage.client(), sword, "bought");
  // A keeper that looked before the crash would repair the entry from the standby.
  stage.keeper().machine.pause();
  stage.release(late, home);
  stage.world.run_for(300ms);
  stage.server(stage.copy_servers(ShardId{1}).at(1)).kill();
  stage.keeper().machine.resume();
  stage.world.run_for(100ms);
  stage.await_whole();
  home.kill();
  stage.expect_value(sword, "bought");
  late.machine.resume();
  stage.finish(put);
}

// If etcd then went back, a recovery would leave the parent all its keys.
void no_child_is_born_of_a_split_that_only_etcd_has(Stage& stage) {
  begin_a_split(stage);
  stage.until_probe("child's log given");
  for (const ServerProcess& server : stage.servers) stage.hold(stage.keeper(), server);
  stage.world.run_for(10s);
  expect(stage.view().splits == 1 && stage.views().size() == 1,
         "the child waits for the servers to hear of it");
  for (const ServerProcess& server : stage.servers) stage.release(stage.keeper(), server);
  end_a_split(stage);
}

// The parent's receipts are erased, as if its next worker came after the child's.
// The parent's receipts are erased, so it must not fold between the split and the birth.
template <bool kIsBorn>
void the_home_goes_back_to_before_the_child_had_its_log(Stage& stage) {
  begin_a_split(stage);
  if (kIsBorn) stage.edit([](Spec& spec) { spec.tuning.fold_paused = 1; });
  ServerProcess& home = stage.home();
  stage.until_probe("extents given");
  const std::string snapshot = home.snapshot();
  kIsBorn ? stage.await("the child is born", [&] { return stage.views().size() == 2; })
          : stage.until_probe("child kept as a ward");
  stage.keeper().kill();
  stage.world.run_for(3s);
  home.go_back(snapshot);
  const Directory directory(stage.view().geometry());
  for (ServerProcess& server : stage.servers)
    std::fill_n(&server.region()[directory.receipt(ShardId{0}, 0)], directory.receipt_words() * kWordBytes,
                0);
  // The next keeper first stores the ward's last draft, in which nobody is served after a lapse.
  const Epoch drafted = load<EpochWord>(&stage.standby().region()[Directory::signs(ShardId{1})]).epoch;
  stage.add_keeper();
  stage.await("the child is born", [&] { return stage.views().size() == 2; });
  const auto child = [&] { return &stage.views().at(ShardId{1}); };
  stage.await("the child serves",
              [&] { return (child()->active && child()->epoch > drafted) || child()->stranded; });
  expect(child()->active && child()->member_at(home.role.address)->life != 0,
         "the child knows that it went back");
  if (kIsBorn) stage.edit([](Spec& spec) { spec.tuning.fold_paused = 0; });
  end_a_split(stage);
}

void the_home_goes_back_to_before_a_split_and_the_folds_behind_it(Stage& stage) {
  begin_a_split(stage);
  ServerProcess& home = stage.home();
  stage.until_probe("extents given");
  const std::string snapshot = home.snapshot();
  stage.await("the child is born", [&] { return stage.views().size() == 2; });
  stage.keeper().kill();
  stage.world.run_for(3s);
  home.go_back(snapshot);
  stage.add_keeper();
  end_a_split(stage);
}

void lose_a_parent_and_etcd(Stage& stage, bool leaves_an_old_view) {
  stage.must_reach("recovery finds a view from before a split");
  const std::string sword = key_in(stage, 2, 1, "sword");
  stage.put(stage.client(), sword, "bought");
  const Etcd::Disk before = stage.etcd.disk();
  ask_for_shards(stage, 4);
  stage.await("the index is aligned", [&] { return is_aligned(stage.view()); });
  ServerProcess& survivor = *stage.bystanders().front();
  const std::string snapshot = leaves_an_old_view ? survivor.snapshot() : "";
  until_split(stage, 4);
  stage.edit([](Spec& spec) {
    spec.splits_from = 0;
    std::swap(spec.shard_groups[2], spec.shard_groups[3]);
  });
  stage.world.run_for(1s);
  stage.await_whole();
  stage.keeper().kill();
  for (ServerProcess& server : stage.servers) {
    if (server.role.group != stage.view().spec.shard_groups[0]) continue;
    if (leaves_an_old_view && &server == &survivor) {
      server.go_back(snapshot);
      continue;
    }
    server.kill();
    server.start();
  }
  stage.etcd.restore(before);
  stage.recover_etcd();
  stage.add_keeper();
  stage.accept_loss();
  stage.await("the parent starts afresh",
              [&] { return stage.view().active && stage.view().blind_loss != 0; });
  stage.world.run_for(10ms);
  stage.expect_value(sword, "bought");
}

void a_recovery_finds_a_child_whose_parent_has_vanished(Stage& stage) {
  lose_a_parent_and_etcd(stage, false);
}

void a_server_shows_a_vanished_parents_old_view(Stage& stage) { lose_a_parent_and_etcd(stage, true); }

// A copy lists so many extents that the parent's view has no room for a third, beside its child's view.
void the_home_dies_while_the_child_fills_the_view(Stage& stage) {
  View view = stage.view();
  const size_t room = Directory(view.geometry()).room_for_view();
  std::vector<std::string>& padding = view.spec.archiving.prefixes;
  while (publishable(lower_half(view, upper_half(view, {}))).size() < room / 10 * 9)
    padding.push_back(fmt::format("{:050}", padding.size()));
  stage.edit([&](Spec& spec) { spec.archiving.prefixes = padding; });
  begin_a_split(stage);
  stage.until_probe("child born");
  stage.home().kill();
  end_a_split(stage);
}

void a_full_shard_splits_once_it_has_room(Stage& stage) {
  ClientProcess& writer = stage.client();
  int keys = 0;
  while (stage.finish(stage.start(writer, putting(key(keys), std::string(500, 'x')))).status == TESSERA_OK)
    ++keys;
  ask_for_shards(stage, 2);
  stage.world.run_for(3s);
  audit_copies(stage);
  for (int k = 10; k < keys; ++k) stage.remove(writer, key(k));
  until_split(stage, 2);
}

void a_damaged_segment_holds_a_split_up(Stage& stage) {
  put_keys(stage, 0, 60);
  stage.until_folded();
  const ShardImage image = stage.image();
  const Segment segment = image.segments(stage.view().copies.front()).front();
  std::vector<MutableBytes> cells;
  cells.reserve(segment.columns.size());
  for (uint32_t column = 0; column < segment.columns.size(); ++column)
    cells.push_back(image.column(segment, column).first(64));
  const auto garble = [&] {
    for (const MutableBytes cell : cells) std::ranges::reverse(cell);
  };
  garble();
  ask_for_shards(stage, 2);
  stage.world.run_for(3s);
  garble();
  audit_copies(stage);
  expect(stage.views().size() == 1, "no segment goes to both halves");
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  end_a_split(stage);
}

// Other shards have taken all the memory, so one half's records go to a segment of the other.
void a_shard_runs_out_of_room_as_it_sorts(Stage& stage) {
  const ExtentEntry foreign(ShardId{9}, ExtentEntry::Use::kBlock, 0);
  const auto replace_entries = [&](ExtentEntry from, ExtentEntry to) {
    const Geometry& geometry = stage.view().geometry();
    for (ServerProcess& server : stage.servers) {
      for (uint64_t extent = Directory(geometry).first_extent(geometry.extent_bytes, server.region().size());
           extent < server.region().size() / geometry.extent_bytes; ++extent) {
        char* entry = &server.region()[Directory(geometry).extent_entry(extent)];
        if (load<Word>(entry) == from.word()) store(entry, to.word());
      }
    }
  };
  bool is_mixed = false;
  const ProbeWatch watch([&](std::string_view probe) { is_mixed |= probe == "segment is unsorted again"; });
  ClientProcess& writer = stage.client();
  begin_a_split(stage);
  stage.until_probe("segment cleaned");
  for (int k = 100; k < 200 && !is_mixed; ++k) {
    replace_entries({}, foreign);
    stage.put(writer, key_in(stage, 0, 1, key(k)), std::string(500, 'x'));
    stage.world.run_for(20ms);
  }
  audit_copies(stage);
  replace_entries(foreign, {});
  end_a_split(stage);
}

void scans_span_two_splits(Stage& stage) {
  put_keys(stage, 0, 90);
  bool restarted = false;
  const ProbeWatch watch(
      [&](std::string_view probe) { restarted |= probe == "scan starts its shard again"; });
  std::vector<std::pair<ClientProcess*, Stage::Pending>> scans;
  for (int pages = 10; pages < 160; pages += 18) {
    ClientProcess& client = stage.client();
    scans.emplace_back(&client, stage.start(client, {.op = TESSERA_SCAN, .page_keys = 1, .timeout = 60s}));
    for (int page = 0; page < pages && !*scans.back().second; ++page) stage.world.run_for(200us);
    client.machine.pause();
  }
  split(stage, 4);
  for (const auto& [client, scan] : scans) {
    client->machine.resume();
    expect(stage.finish(scan).status == TESSERA_OK, "the scan ends");
  }
  expect(!restarted, "no scan starts again");
}

void a_key_keeps_its_version_and_its_request_id(Stage& stage) {
  ClientProcess& ann = stage.client();
  Request purchase = putting(key_in(stage, 3, 2, "sword"), "bought");
  purchase.id = "order 7";
  const Answer first = stage.finish(stage.start(ann, purchase));
  split(stage, 4);
  expect(stage.finish(stage.start(ann, purchase)).repeated, "the repeat is not applied");
  expect(stage.get(stage.client(), purchase.key).version.number == first.version.number, "the version stays");
}

// Ann's insert is logged and never published, and a failover of the child may still apply it.
void a_record_is_abandoned_before_a_split(Stage& stage) {
  const std::string match = key_in(stage, 1, 1, "match");
  ask_for_shards(stage, 2);
  stage.await("the index is aligned", [&] { return is_aligned(stage.view()); });
  ClientProcess& ann = stage.client("ann");
  Request insert = putting(match, "first");
  insert.timeout = 20ms;
  stage.hold(stage.standby(), ann);
  expect(stage.finish(stage.start(ann, insert)).status == TESSERA_UNKNOWN, "the story's put ends as unknown");
  stage.release(stage.standby(), ann);
  stage.await("the child serves",
              [&] { return stage.views().size() == 2 && stage.views().at(ShardId{1}).active; });
  stage.remove(ann, match);
  stage.home().kill();
  stage.expect_value(match, "");
}

void an_operator_splits_a_shard_for_a_new_group(Stage& stage) {
  ClientProcess& game = stage.client();
  for (int k = 0; k < 30; ++k) stage.put(game, key(k) + "{@7}", "old");
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  std::vector<ServerSpec> group(4);
  for (ServerSpec& server : group) server = stage.add_server({.group = 1}).role;
  expect(stage.run(add_servers(admin, group, 1, {})).status == TESSERA_INVALID, "one shard fills one group");
  for (const uint32_t shards : {3, 8})
    expect(stage.run(split_shards(admin, shards, {})).status == TESSERA_INVALID, "only doublings have room");
  expect(stage.run(split_shards(admin, 4, {})).status == TESSERA_OK, "the shard splits");
  expect(stage.run(add_servers(admin, group, 1, {})).status == TESSERA_OK, "the group is added");
  await_rest(stage);
  const ShardStatus last = stage.await_whole().shards.at(3);
  expect(last.group == 1 && last.report.keys == 30, "the keys of place 7 have moved together, in shard 3");
}

void the_keys_of_one_place_crowd_an_index(Stage& stage) {
  stage.must_reach("index is skewed");
  ClientProcess& writer = stage.client();
  for (int k = 0; k < 2000; ++k) stage.put(writer, key(k) + "{@1}", "old");
  writer.leave();
  stage.world.run_for(10s);
  const uint32_t rehashes = stage.view().rehashes;
  stage.world.run_for(10s);
  expect(stage.view().rehashes == rehashes && least_scale(stage.view()) > 2000 * 4,
         "the index rests at the size that its most crowded tables need");
}

// A split that lacks room tries again for ever.
void expect_split_in_time(Stage& stage, uint32_t shards, Duration limit, const std::string& why) {
  ask_for_shards(stage, shards);
  const Duration end = stage.world.now() + limit;
  stage.await("the shards split", [&] { return stage.views().size() == shards || stage.world.now() > end; });
  expect(stage.views().size() == shards, why);
  stage.await_whole();
}

void an_announcement_has_taken_the_room_of_a_childs_log(Stage& stage) {
  stage.put_some(12, 10);
  stage.edit([](Spec& spec) {
    spec.tuning.keys = 20'000;
    spec.tuning.homes = 1;
  });
  stage.world.run_for(4s);
  expect_split_in_time(stage, 4, 25s, "an empty index makes way for a split");
}

// The index is small enough to be rehashed at once, but no second one fits beside it.
void a_split_follows_an_announcement(Stage& stage) {
  stage.put_some(12, 10);
  stage.edit([](Spec& spec) { spec.tuning.keys = 20'000; });
  stage.await("the index takes about half of its server", [&] { return stage.view().slots() > 8000; });
  expect(!is_aligned(stage.view()), "a part of it crosses the middle");
  expect_split_in_time(stage, 2, 10s, "a split needs no room for a second index");
}

}  // namespace

std::vector<Story> split_stories() {
  return {
      {"AnAnnouncementHasTakenTheRoomOfAChildsLog",
       an_announcement_has_taken_the_room_of_a_childs_log,
       {.servers = 8,
        .fold_age_ms = 200,
        .log_bytes = 64 * kKiB,
        .region_bytes = 448 * kKiB,
        .view_bytes = 16 * kKiB,
        .most_splits = 2},
       {"announcement_keeps_a_childs_room"}},
      {"ASplitFollowsAnAnnouncement",
       a_split_follows_an_announcement,
       {.servers = 6, .fold_age_ms = 10, .most_splits = 1},
       {"split_needs_a_second_index"}},
      {"AShardBecomesFourBehindItsClientsBacks",
       a_shard_becomes_four_behind_its_clients_backs,
       kFolding,
       {"split_without_gifts", "row_stays_with_parent"}},
      {"TheKeeperDiesInASplit", the_keeper_dies_in_a_split, kFolding, {}},
      {"AServerDiesInASplit", a_server_dies_in_a_split, kFolding, {}},
      {"EtcdIsLostInASplit", etcd_is_lost_in_a_split, kFolding, {}},
      {"TheLastKeeperDiesInASplitsPause", the_last_keeper_dies_in_a_splits_pause, kFolding, {}},
      {"EtcdStopsInASplitsPause", etcd_stops_in_a_splits_pause, kFolding, {}},
      {"NoCopyHearsThatTheParentsPauseHasEnded",
       no_copy_hears_that_the_parents_pause_has_ended,
       {.servers = 7, .fold_age_ms = 10, .slots = 256, .part_slots = 64, .most_splits = 1},
       {"birth_in_the_parents_pause"}},
      {"TheHomeDiesBeforeTheChildHasServed",
       the_home_dies_before_the_child_has_served,
       kNotFolding,
       {"split_without_log"}},
      {"ALateLatchMeetsTheChildsChunkTable",
       a_late_latch_meets_the_childs_chunk_table,
       {.fold_age_ms = 60'000, .slots = 16, .most_splits = 1},
       {"latch_under_copys_mask"}},
      {"NoChildIsBornOfASplitThatOnlyEtcdHas",
       no_child_is_born_of_a_split_that_only_etcd_has,
       kFolding,
       {"birth_before_quorum"}},
      {"TheHomeGoesBackToBeforeTheChildHadItsLog", the_home_goes_back_to_before_the_child_had_its_log<true>,
       kFolding},
      {"TheHomeGoesBackToBeforeASplitAndTheFoldsBehindIt",
       the_home_goes_back_to_before_a_split_and_the_folds_behind_it, kFolding},
      {"TheHomeGoesBackToBeforeAWardHadItsLog",
       the_home_goes_back_to_before_the_child_had_its_log<false>,
       kFolding,
       {"child_without_receipts"}},
      {"ARecoveryFindsAChildWhoseParentHasVanished",
       a_recovery_finds_a_child_whose_parent_has_vanished,
       {.servers = 8, .fold_age_ms = 10, .groups = 2, .shards = 2, .most_splits = 1},
       {"recover_unsplit_parent"}},
      {"AServerShowsAVanishedParentsOldView",
       a_server_shows_a_vanished_parents_old_view,
       {.servers = 8, .fold_age_ms = 10, .groups = 2, .shards = 2, .most_splits = 1},
       {}},
      {"TheHomeDiesWhileTheChildFillsTheView",
       the_home_dies_while_the_child_fills_the_view,
       {.fold_age_ms = 10,
        .slots = 256,
        .log_bytes = kMiB,
        .log_unit_bytes = 4 * kKiB,
        .part_slots = 64,
        .region_bytes = 4 * kMiB,
        .view_bytes = 8 * kKiB,
        .most_splits = 1},
       {}},
      {"AFullShardSplitsOnceItHasRoom",
       a_full_shard_splits_once_it_has_room,
       {.fold_age_ms = 10, .max_segments = 12, .most_splits = 1},
       {}},
      {"ADamagedSegmentHoldsASplitUp", a_damaged_segment_holds_a_split_up, kFolding, {"split_unsorted"}},
      {"AShardRunsOutOfRoomAsItSorts",
       a_shard_runs_out_of_room_as_it_sorts,
       kFolding,
       {"mixed_segment_stays_sorted"}},
      {"ScansSpanTwoSplits", scans_span_two_splits, kFolding, {}},
      {"AKeyKeepsItsVersionAndItsRequestId", a_key_keeps_its_version_and_its_request_id, kFolding, {}},
      {"ARecordIsAbandonedBeforeASplit", a_record_is_abandoned_before_a_split, kNotFolding, {}},
      {"AnOperatorSplitsAShardForANewGroup", an_operator_splits_a_shard_for_a_new_group, kFolding, {}},
      {"TheKeysOfOnePlaceCrowdAnIndex",
       the_keys_of_one_place_crowd_an_index,
       {.fold_age_ms = 10,
        .slots = 3200,
        .extent_bytes = 64 * kKiB,
        .region_bytes = 4 * kMiB,
        .most_splits = 3},
       {}},
  };
}

}  // namespace tessera::sim
