#include "admin/servers.h"
#include "admin/split.h"
#include "keeper/space/placement.h"
#include "sim/filling.h"
#include "sim/races.h"

namespace tessera::sim {
namespace {

// A copy is a quarter of a server here, and an even share of the room for a lost server is much less.
template <size_t kCopy>
void a_full_cluster_loses_a_copy(Stage& stage) {
  stage.must_reach("fenced");
  ClientProcess& client = stage.client();
  const uint64_t keys = fill_until_refused(stage, client);
  stage.world.run_for(10s);
  const ClusterStatus status = stage.await_whole();
  expect(status.total.live_bytes * 100 >= status.total.usable_bytes * 97,
         fmt::format("status shows that it is full, with {} of {} bytes", status.total.live_bytes,
                     status.total.usable_bytes));
  stage.server(stage.copy_servers(ShardId{0}).at(kCopy)).kill();
  stage.until_failover();
  expect(stage.get(client, item(keys - 1)).value == kValue, "it serves again");
  stage.await_status("every block is rebuilt",
                     [](const ClusterStatus& now) { return now.serving && !now.moving; });
}

// The last lost blocks can belong to segments that already have one on each server with room.
void a_nearly_full_cluster_loses_a_server(Stage& stage) {
  ClientProcess& client = stage.client();
  const uint64_t keys = usable_bytes(stage) * stage.world.dice.between(84, 92) / 100 / 1000;
  for (uint64_t key = 0; key < keys; ++key) stage.put(client, fmt::format("{:.<400}", key), kValue);
  stage.until_folded();
  ServerProcess& lost = *stage.bystanders().at(stage.world.dice.below(5));
  lost.kill();
  stage.await_status("every block is rebuilt", [&](const ClusterStatus& now) {
    return now.serving && !now.find(lost.role.address)->holds_data;
  });
}

// One home holds all the logs at first, and would bound the blocks once a server is lost.
void a_filling_group_spreads_its_copies(Stage& stage) {
  expect(stage.count_homes() == 1, "the shards start on one home");
  ClientProcess& client = stage.client();
  const uint64_t keys = fill_until_refused(stage, client);
  stage.world.run_for(10s);
  const ClusterStatus status = stage.await_whole();
  expect(stage.count_homes() > 1, "the keepers have raised the number of homes");
  const auto is_full = [](const ShardStatus& shard) {
    return shard.report.live_bytes * 100 >= shard.report.usable_bytes * 97;
  };
  expect(std::ranges::any_of(status.shards, is_full), "puts are refused only at the capacity");
  ServerProcess& lost = stage.servers[stage.world.dice.below(stage.servers.size())];
  lost.kill();
  stage.await_status("every block is rebuilt", [&](const ClusterStatus& now) {
    return now.serving && !now.find(lost.role.address)->holds_data;
  });
  expect(stage.get(client, item(keys - 1)).value == kValue, "it serves again");
}

void restarts_and_homes_leave_the_room_as_it_is(Stage& stage) {
  const uint64_t usable = usable_bytes(stage);
  const auto expect_the_same = [&](const char* when) {
    stage.world.run_for(3s);
    expect(usable_bytes(stage) == usable,
           fmt::format("{} of {} bytes are usable {}", usable_bytes(stage), usable, when));
  };
  for (int round = 0; round < 4; ++round) {
    ServerProcess& server = stage.servers[stage.world.dice.below(stage.servers.size())];
    server.kill();
    expect_the_same("while a server is down");
    server.start();
    stage.await_whole();
    expect_the_same("after a restart");
  }
  stage.edit([&](Spec& spec) { spec.tuning.homes = stage.world.dice.between(2, 7); });
  expect_the_same("with more homes");
}

void a_full_cluster_loses_two_servers(Stage& stage) {
  ClientProcess& client = stage.client();
  const uint64_t keys = fill_until_refused(stage, client);
  stage.world.run_for(10s);
  stage.await_whole();
  const size_t first = stage.world.dice.below(stage.servers.size());
  stage.servers[first].kill();
  stage.servers[(first + stage.world.dice.between(1, stage.servers.size() - 1)) % stage.servers.size()]
      .kill();
  stage.world.run_for(10s);
  for (uint64_t key = 0; key < keys; key += 10)
    expect(stage.get(client, item(key)).value == kValue, "every shard serves again");
  for (ServerProcess& server : stage.servers) {
    if (!server.running()) server.start();
  }
}

void groups_have_unequal_shares_of_the_shards(Stage& stage) {
  fill_until_refused(stage, stage.client());
  stage.world.run_for(10s);
  const Report total = stage.await_whole().total;
  expect(total.live_bytes * 100 >= total.usable_bytes * 85,
         fmt::format("puts are refused at {} of {} usable bytes", total.live_bytes, total.usable_bytes));
}

// On the way they come up against the room that is kept for a further failover.
void narrow_segments_fill_the_servers(Stage& stage) {
  for (const size_t server : {4, 5}) stage.servers[server].kill();
  stage.world.run_for(2s);
  ClientProcess& client = stage.client();
  for (int key = 0; key < 900; ++key) {
    const Answer answer = stage.finish(stage.start(client, putting("old" + item(key), kValue)));
    expect(answer.status == TESSERA_OK, "puts go on into the room that was kept for a failover");
  }
  stage.servers[4].start();
  fill_until_refused(stage, client);
  stage.until_folded();
}

// The budget sees room that another shard has taken, since that one does not report it.
void only_the_room_for_a_move_is_left(Stage& stage) {
  const Geometry& geometry = stage.view().geometry();
  const Directory directory(geometry);
  for (ServerProcess* server : {&stage.home(), &stage.standby()}) {
    uint64_t spared = CopyLayout(stage.view()).extents();
    const uint64_t bytes = server->region().size();
    for (uint64_t extent = directory.first_extent(geometry.extent_bytes, bytes);
         extent < bytes / geometry.extent_bytes; ++extent) {
      char* entry = &server->region()[directory.extent_entry(extent)];
      if (load<Word>(entry) != Word{}) continue;
      if (spared == 0) store(entry, ExtentEntry(ShardId{7}, ExtentEntry::Use::kBlock, 0).word());
      spared -= std::min<uint64_t>(spared, 1);
    }
  }
  stage.world.run_for(2s);
  ClientProcess& client = stage.client();
  for (int write = 0; write < 100; ++write) {
    const Answer answer =
        stage.finish(stage.start(client, putting(item(write % 4), std::string(500, 'v') + item(write))));
    expect(answer.status == TESSERA_OK, "folds take that room, so the log does not fill");
  }
}

void a_home_is_to_be_a_standby_and_has_no_room_for_a_second_copy(Stage& stage) {
  stage.put_some();
  const Geometry& geometry = stage.view().geometry();
  const Directory directory(geometry);
  ServerProcess& full = stage.home();
  const uint64_t bytes = full.region().size();
  for (uint64_t extent = directory.first_extent(geometry.extent_bytes, bytes);
       extent < bytes / geometry.extent_bytes; ++extent) {
    char* entry = &full.region()[directory.extent_entry(extent)];
    if (load<Word>(entry) == Word{})
      store(entry, ExtentEntry(ShardId{7}, ExtentEntry::Use::kCopy, extent).word());
  }
  stage.edit([](Spec& spec) { spec.tuning.homes = 2; });
  stage.on_view = [](const View& view) {
    expect(index_can_lose(view, [](uint32_t) { return true; }) >= 1, "the move costs no protection");
  };
  expect(stage.world.run_until([&] { return stage.count_homes() == 2; }, 20s), "the home moves all the same");
  const ShardId stays{&stage.home() == &full ? 0U : 1U};
  const ShardId moved{1 - stays};
  stage.await("it has become the standby", [&] {
    return stage.copy_servers(moved) == std::vector{stage.copy_servers(stays).at(1), full.role.address};
  });
  stage.await_whole();
}

// The room that is kept for the index rises with each key, also with those that wait in the log.
void small_keys_flood_a_nearly_full_shard(Stage& stage) {
  stage.bystanders().front()->kill();
  stage.world.run_for(2s);
  ClientProcess& client = stage.client();
  uint64_t keys = fill_until_refused(stage, client);
  while (stage.finish(stage.start(client, putting("new", "x"))).status == TESSERA_FULL) {
    stage.remove(client, item(--keys));
    stage.world.run_for(300ms);
  }
  stage.until_folded();
  stage.keeper().machine.pause();
  std::vector<Stage::Pending> flood(280);
  const uint64_t large = keys;
  for (auto& put : flood) put = stage.start(client, putting(item(keys++), "x"));
  stage.world.run_for(300ms);
  stage.keeper().machine.resume();
  for (const auto& put : flood) stage.finish(put);
  expect(
      stage.world.run_until([&] { return stage.image().logged(stage.view().copies.front()).empty(); }, 60s),
      "the log is folded");

  const uint64_t cleaned_before = stage.run(stage.inspect()).total.cleaned_bytes;
  for (uint64_t key = 0; key < large; key += 4) stage.remove(client, item(key));
  stage.world.run_for(10s);
  const Report total = stage.run(stage.inspect()).total;
  expect(total.cleaned_bytes - cleaned_before > total.live_bytes / 2, "the shard cleans");
  for (uint64_t key = 0; key < keys; ++key) stage.remove(client, item(key));
  stage.world.run_for(5s);
  stage.put(client, "new", "x");
}

void a_failover_finds_no_room(Stage& stage) {
  stage.put_some();
  const Geometry& geometry = stage.view().geometry();
  const ExtentEntry taken(ShardId{7}, ExtentEntry::Use::kBlock, 0);
  const auto replace_entries = [&, servers = stage.bystanders()](ExtentEntry from, ExtentEntry to) {
    for (ServerProcess* server : servers) {
      for (uint32_t extent = 0; extent < server->region().size() / geometry.extent_bytes; ++extent) {
        char* entry = &server->region()[Directory(geometry).extent_entry(extent)];
        if (load<Word>(entry) == from.word()) store(entry, to.word());
      }
    }
  };
  replace_entries({}, taken);
  stage.world.run_for(2s);
  const uint64_t revision = stage.view().revision;
  stage.standby().kill();
  stage.world.run_for(10s);
  expect(stage.copy_servers(ShardId{0}).size() == 2 && !stage.view().is_up(stage.view().copies.back().member),
         "the story leaves no room for another standby");
  expect(stage.view().revision <= revision + 4, "the keeper waits for room, and commits nothing meanwhile");
  replace_entries(taken, {});
  stage.await_whole();
}

void a_restore_may_go_a_little_past_full(Stage& stage) {
  uint64_t keys = fill_until_refused(stage, stage.client());
  stage.world.run_for(10s);
  // What was in the log when puts were refused may have used up the room that a restore is lent.
  const Report filled = stage.await_whole().total;
  expect(filled.usable_bytes > 0, "status knows the room");
  ClientProcess& trimmer = stage.client();
  for (const uint64_t fit = divide_up(keys * filled.usable_bytes, filled.live_bytes); keys > fit;)
    stage.remove(trimmer, item(--keys));
  stage.world.run_for(10s);
  expect(stage.finish(stage.start(trimmer, putting("new", "x"))).status == TESSERA_FULL, "it is still full");
  ClientProcess& restorer = stage.open_client({.restores = true});
  const uint64_t first = keys;
  for (int refusals = 0; refusals < 20; stage.world.run_for(50ms)) {
    const bool stored = stage.finish(stage.start(restorer, putting(item(keys), kValue))).status == TESSERA_OK;
    stored ? ++keys : ++refusals;
  }
  expect(keys > first + 5, "a restore gets room that others do not");
  stage.world.run_for(5s);
  ClientProcess& client = stage.client();
  expect(stage.finish(stage.start(client, putting("new", "x"))).status == TESSERA_FULL,
         "others are still refused");
  stage.home().kill();
  stage.until_failover();
  for (uint64_t key = 0; key < keys; ++key) stage.remove(client, item(key));
  stage.until_folded();
}

void deletes_make_room_at_once(Stage& stage) {
  ClientProcess& client = stage.client();
  const uint64_t keys = fill_until_refused(stage, client);
  stage.world.run_for(10s);
  for (uint64_t key = 0; key < keys / 5; ++key) stage.remove(client, item(key));
  stage.world.run_for(300ms);
  expect(stage.finish(stage.start(client, putting("new", "x"))).status == TESSERA_OK, "a put is taken again");
}

// All that the keeper has folded is new keys, while most of what waits in the log is overwrites.
void overwrites_follow_a_load_while_the_keeper_is_starved(Stage& stage) {
  ClientProcess& client = stage.client();
  const uint64_t keys = usable_bytes(stage) * 9 / 10 / (kValue.size() + 50);
  for (uint64_t key = 0; key < keys - 18; ++key) stage.put(client, item(key), kValue);
  stage.until_folded();
  stage.keeper().machine.pause();
  for (uint64_t key = keys - 18; key < keys + 35; ++key) stage.put(client, item(key % keys), kValue);
  bool refuses = false;
  const ProbeWatch watch([&](std::string_view name) { refuses = refuses || name == "no room for puts"; });
  stage.keeper().machine.resume();
  for (uint64_t key = 0; key < 100; ++key) stage.put(client, item(key % keys), kValue);
  stage.until_folded();
  expect(!refuses, "no overwrite is refused at nine tenths of the room");
}

// Without etcd the new standby never becomes complete, so the keeper cannot tell new keys from overwrites.
template <size_t kCopy>
void a_shard_fills_while_it_cannot_be_counted(Stage& stage) {
  ClientProcess& client = stage.client("sword");
  stage.until_folded();
  ServerProcess& lost = stage.server(stage.copy_servers(ShardId{0}).at(kCopy));
  lost.kill();
  lost.start();
  stage.await("a standby is added",
              [&] { return stage.view().active && !stage.view().copies.back().complete; });
  stage.until_sends(stage.keeper(), stage.home());
  stage.etcd.machine().pause();
  uint64_t keys = 0;
  while (stage.finish(stage.start(client, putting(item(keys), kValue))).status == TESSERA_OK) ++keys;
  expect(!stage.view().copies.back().complete, "the story has kept the standby incomplete");
  stage.etcd.machine().resume();
  stage.await_whole();
  for (uint64_t key = 0; key < keys; ++key) stage.remove(client, item(key));
  stage.until_folded();
}

void a_new_group_is_dead_before_it_holds_anything(Stage& stage) {
  ClientProcess& client = stage.client("sword");
  std::vector<ServerSpec> added;
  added.reserve(4);
  for (int i = 0; i < 4; ++i) added.push_back(stage.add_server({.group = 1}).role);
  for (const ServerSpec& server : added) stage.server(server.address).machine.pause();
  stage.edit([&](Spec& spec) { spec.servers.insert(spec.servers.end(), added.begin(), added.end()); });
  stage.world.run_for(2s);
  // Several times what the logs hold.
  for (int round = 0; round < 300; ++round) stage.put(client, item(round % 50), kValue);

  for (const ServerSpec& server : added) stage.server(server.address).machine.resume();
  stage.await("a shard has moved to the new group", [&] {
    return std::ranges::any_of(stage.views(), [&](const auto& shard) {
      return stage.server(stage.copy_servers(shard.first).front()).role.group == 1;
    });
  });
  stage.await_whole();
}

// Two servers make segments of one extent, and this record is larger than that.
void a_value_is_too_large_for_a_narrow_segment(Stage& stage) {
  ClientProcess& client = stage.client();
  ServerProcess& lost = *stage.bystanders().front();
  lost.machine.pause();
  stage.world.run_for(2s);
  const std::string large(600, 'k');
  stage.put(client, large, kValue);
  stage.until_probe("record left in the log");
  for (int round = 0; round < 1000; ++round) stage.put(client, item(round % 10), std::to_string(round));
  expect(stage.get(client, large).value == kValue, "the large value is kept meanwhile");
  lost.machine.resume();
  stage.until_folded();
}

void values_that_cannot_be_folded_keep_coming(Stage& stage) {
  ClientProcess& client = stage.client();
  ServerProcess& lost = *stage.bystanders().front();
  lost.machine.pause();
  stage.world.run_for(2s);
  const auto large = [](int number) { return fmt::format("{:.<900}", number); };
  int stored = 0;
  while (stage.finish(stage.start(client, putting(large(stored), kValue))).status == TESSERA_OK) ++stored;
  const auto waiting = stage.start(stage.client(), putting(large(stored), kValue));
  for (int round = 0; round < 100; ++round) stage.put(client, item(round % 10), kValue);
  stage.remove(client, large(0));
  expect(stage.finish(waiting).status == TESSERA_OK, "a delete makes room for another large value");
  lost.machine.resume();
  stage.until_folded();
}

// The first shard gets many small keys, and so a large index, before or after the others have been filled.
template <bool kIndexGrowsFirst>
void unequal_shards_fill_a_group(Stage& stage) {
  ClientProcess& client = stage.client();
  const auto grow_the_index = [&] {
    for (uint64_t key = 0; key < 5500 && put_placed(stage, client, key, 0, "x");) ++key;
    stage.world.run_for(10s);
  };
  if (kIndexGrowsFirst) grow_the_index();
  for (uint32_t place = 1; place < 4; ++place) {
    for (uint64_t key = 0; put_placed(stage, client, key, place, kValue);) ++key;
  }
  if (!kIndexGrowsFirst) grow_the_index();
  stage.world.run_for(10s);
  const ClusterStatus status = stage.run(stage.inspect());
  expect(status.whole && status.can_lose == 1, "the group can lose a server");
  ServerProcess& lost = stage.home();
  lost.kill();
  expect(stage.finish(stage.start(client, {.key = "0{@0}"})).value == "x", "it serves again");
  stage.world.run_for(20s);
  expect(!stage.run(stage.inspect()).find(lost.role.address)->holds_data, "every block is rebuilt");
}

// No key ever comes to the other shards, so they are never full themselves.
void an_announcement_takes_no_room_from_a_neighbour(Stage& stage) {
  const auto values_that_fit = [](Stage& on) {
    ClientProcess& client = on.client();
    uint64_t keys = 0;
    // Shards hear of each other only once a second.
    for (; put_placed(on, client, keys, 2, kValue); ++keys) on.world.run_for(20ms);
    return keys;
  };
  Stage control = stage.twin();
  const uint64_t usual = values_that_fit(control);
  stage.edit([](Spec& spec) { spec.tuning.keys = 20'000; });
  stage.world.run_for(8s);
  expect(stage.view().slots() >= 6000, "the homes are spread, and the empty indexes grow");
  const uint64_t count = values_that_fit(stage);
  expect(count >= usual * 9 / 10, fmt::format("{} values fit, and not just {}", usual, count));
}

// Until its heir has a keeper, nobody reports on the large index.
void the_home_of_a_large_index_crashes_beside_full_shards(Stage& stage) {
  ClientProcess& client = stage.client();
  for (uint64_t key = 0; key < 5500 && put_placed(stage, client, key, 0, "x");) ++key;
  stage.world.run_for(10s);
  uint64_t keys = 0;
  while (put_placed(stage, client, keys, 2, kValue)) ++keys;
  stage.world.run_for(10s);
  stage.await_whole();
  stage.home().kill();
  if (stage.world.dice.below(2) == 0) stage.replace_keeper();
  for (const Duration end = stage.world.now() + 8s; stage.world.now() < end; stage.world.run_for(50ms))
    expect(!put_placed(stage, client, keys, 2, kValue), "the full shard stays full");
}

void a_split_would_leave_placed_keys_together(Stage& stage) {
  ClientProcess& client = stage.client();
  const uint64_t keys = usable_bytes(stage) / 4 / kValue.size();
  for (uint64_t key = 0; key < keys; ++key) put_placed(stage, client, key, 3, kValue);
  stage.until_folded();
  stage.world.run_for(2s);
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  expect(stage.run(split_shards(admin, 4, {})).status == TESSERA_INVALID, "one shard would get all the keys");
  for (uint64_t key = 0; key < keys; ++key) {
    stage.remove(client, fmt::format("{}{{@3}}", key));
    put_placed(stage, client, key, key % 4, kValue);
  }
  stage.until_folded();
  stage.world.run_for(2s);
  expect(stage.run(split_shards(admin, 4, {})).status == TESSERA_OK, "as many keys of all places fit");
  for (uint32_t place = 0; place < 4; ++place)
    expect(put_placed(stage, client, keys, place, kValue), "every shard takes puts");
}

void a_drain_follows_a_split_that_has_yet_to_begin(Stage& stage) {
  ClientProcess& client = stage.client();
  for (uint64_t key = 0; key < 600; ++key) stage.put(client, item(key), kValue);
  stage.until_folded();
  stage.world.run_for(2s);
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  expect(stage.run(split_shards(admin, 8, {.waits = false})).status == TESSERA_OK,
         "the shards fit all servers");
  stage.world.run_for(stage.world.dice.any_scale(1ms, 1s));
  Addresses leaving;
  for (size_t server = 4; server < 8; ++server) leaving.push_back(stage.servers[server].role.address);
  const Verdict verdict = stage.run(drain_servers(admin, leaving, {.waits = false}));
  expect(verdict.status == TESSERA_INVALID && verdict.message.find("after the split") != std::string::npos,
         "half of the servers are too few for them: " + verdict.message);
  expect(stage.run(split_shards(admin, 8, {})).status == TESSERA_OK, "the split ends");
}

}  // namespace

std::vector<Story> room_stories() {
  const Stage::Cast large_copies{.servers = 12, .slots = 2048, .log_bytes = 64 * kKiB, .max_segments = 1024};
  const Stage::Cast small_table{.fold_age_ms = 200, .slots = 512, .max_segments = 12};
  const Stage::Cast wide{
      .k = 8, .servers = 10, .fold_age_ms = 200, .slots = 256, .shards = 4, .max_segments = 64};
  return {
      {"AShardWithALargeIndexIsLeftRoomToFailOver",
       unequal_shards_fill_a_group<true>,
       wide,
       {"shards_are_alike"}},
      {"AnIndexGrowsBesideFullShards",
       unequal_shards_fill_a_group<false>,
       wide,
       {"neighbours_fit_their_shares"}},
      {"AnAnnouncementTakesNoRoomFromANeighbour",
       an_announcement_takes_no_room_from_a_neighbour,
       wide,
       {"announcement_ignores_neighbours", "announcement_fills_the_homes"}},
      {"TheHomeOfALargeIndexCrashesBesideFullShards",
       the_home_of_a_large_index_crashes_beside_full_shards,
       wide,
       {"footprint_only_at_home"}},
      {"ASplitWouldLeavePlacedKeysTogether",
       a_split_would_leave_placed_keys_together,
       {.fold_age_ms = 200, .slots = 256, .max_segments = 256, .most_splits = 2},
       {"halves_are_alike"}},
      {"ADrainFollowsASplitThatHasYetToBegin",
       a_drain_follows_a_split_that_has_yet_to_begin,
       {.servers = 8, .fold_age_ms = 200, .slots = 256, .most_splits = 3},
       {"drain_forgets_the_split"}},
      {"AShardFillsUncountedAfterItsHomeIsLost",
       a_shard_fills_while_it_cannot_be_counted<0>,
       small_table,
       {}},
      {"AShardFillsUncountedAfterItsStandbyIsLost",
       a_shard_fills_while_it_cannot_be_counted<1>,
       small_table,
       {}},
      {"AFullClusterLosesItsHome", a_full_cluster_loses_a_copy<0>, large_copies, {}},
      {"AFullClusterLosesItsStandby", a_full_cluster_loses_a_copy<1>, large_copies, {}},
      {"AFillingGroupSpreadsItsCopies",
       a_filling_group_spreads_its_copies,
       {.k = 4, .servers = 6, .fold_age_ms = 200, .slots = 256, .shards = 4, .max_segments = 64},
       {}},
      {"RestartsAndHomesLeaveTheRoomAsItIs",
       restarts_and_homes_leave_the_room_as_it_is,
       {.k = 3, .servers = 7, .log_bytes = 64 * kKiB, .racks = "abcdeab", .shards = 4},
       {}},
      {"AFullClusterLosesTwoServers",
       a_full_cluster_loses_two_servers,
       {.k = 3, .m = 2, .servers = 7, .fold_age_ms = 200, .log_bytes = 64 * kKiB, .shards = 4},
       {}},
      {"ANearlyFullClusterLosesAServer",
       a_nearly_full_cluster_loses_a_server,
       {.k = 4, .servers = 7, .fold_age_ms = 200, .slots = 2800, .max_segments = 256},
       {}},
      {"OverwritesFollowALoadWhileTheKeeperIsStarved",
       overwrites_follow_a_load_while_the_keeper_is_starved,
       {.fold_age_ms = 200, .slots = 512, .log_bytes = 64 * kKiB, .max_segments = 16},
       {"refuse_by_estimate"}},
      {"NarrowSegmentsFillTheServers",
       narrow_segments_fill_the_servers,
       {.k = 3, .m = 2, .servers = 6, .fold_age_ms = 200, .slots = 2184, .max_segments = 1024},
       {}},
      {"OnlyTheRoomForAMoveIsLeft",
       raced<only_the_room_for_a_move_is_left, 6>,
       {.servers = 3, .fold_age_ms = 200},
       {"fold_waits_for_room"}},
      {"GroupsHaveUnequalSharesOfTheShards",
       groups_have_unequal_shares_of_the_shards,
       {.servers = 8, .fold_age_ms = 200, .groups = 2, .shards = 3, .max_segments = 512},
       {}},
      {"AHomeIsToBeAStandbyAndHasNoRoomForASecondCopy",
       a_home_is_to_be_a_standby_and_has_no_room_for_a_second_copy,
       {.shards = 2},
       {"move_without_room"}},
      {"SmallKeysFloodANearlyFullShard",
       small_keys_flood_a_nearly_full_shard,
       {.servers = 4,
        .fold_age_ms = 200,
        .open_chunk_ms = 600,
        .log_bytes = 32 * kKiB,
        .extent_bytes = 16 * kKiB,
        .part_slots = 32,
        .region_bytes = 640 * kKiB},
       {"growth_before_cleaning"}},
      {"AFailoverFindsNoRoom", a_failover_finds_no_room, {}, {}},
      {"ARestoreMayGoALittlePastFull",
       a_restore_may_go_a_little_past_full,
       {.slots = 512, .log_bytes = 64 * kKiB},
       {}},
      {"DeletesMakeRoomAtOnce", deletes_make_room_at_once, {}, {}},
      {"ANewGroupIsDeadBeforeItHoldsAnything",
       a_new_group_is_dead_before_it_holds_anything,
       {.shards = 2},
       {}},
      {"ValuesThatCannotBeFoldedKeepComing",
       values_that_cannot_be_folded_keep_coming,
       {.servers = 3, .fold_age_ms = 200, .extent_bytes = kKiB},
       {}},
      {"AValueIsTooLargeForANarrowSegment",
       a_value_is_too_large_for_a_narrow_segment,
       {.servers = 3, .fold_age_ms = 200, .extent_bytes = kKiB},
       {}},
  };
}

}  // namespace tessera::sim
