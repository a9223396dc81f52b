#include "admin/split.h"
#include "base/check.h"
#include "sim/audit.h"
#include "sim/filling.h"
#include "sim/rehashes.h"

namespace tessera::sim {
namespace {

// The story fills the group by a rule that keeps fewer berths, as release 0.3 did.
void an_overfull_group_loses_servers(Stage& stage) {
  const std::string_view mutant = std::exchange(hooks.mutant, "berths_for_an_even_share");
  ClientProcess& client = stage.client();
  stage.replace_keeper();
  const uint64_t keys = fill_until_refused(stage, client);
  stage.world.run_for(10s);
  hooks.mutant = mutant;
  stage.replace_keeper();
  stage.world.run_for(10s);
  const Report total = stage.await_whole().total;
  expect(total.live_bytes > total.usable_bytes * 3 / 2, "the story overfills the group");
  for (int crashes = 0; crashes < 2; ++crashes) {
    ServerProcess& lost = stage.servers[stage.world.dice.below(stage.servers.size())];
    lost.kill();
    const Duration crash = stage.world.now();
    for (int key = 0; key < 30; ++key) stage.remove(client, "no " + item(key));
    expect(stage.world.now() - crash < 10s, "every shard serves again");
    stage.world.run_for(5s);
    lost.start();
    stage.world.run_for(15s);
    expect(stage.run(stage.inspect()).can_lose == 1, "the lost blocks are rebuilt");
  }
  for (uint64_t key = 0; key < keys; ++key) stage.remove(client, item(key));
  stage.until_folded();
}

void the_only_free_berth_is_beside_the_copy_that_is_left(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.homes = 4; });
  stage.await("each shard has its own home", [&] { return stage.count_homes() == 3; });
  stage.put_some();
  stage.until_folded();
  stage.await_status("nothing moves", [](const ClusterStatus& now) { return now.whole && !now.moving; });
  take_every_free_extent(stage, &stage.standby());
  stage.home().kill();
  stage.world.run_for(5s);
  expect(stage.run(stage.inspect()).serving, "another shard has moved a copy to that berth, and so made way");
}

void begin_to_split(Stage& stage, uint32_t shards) {
  usable_bytes(stage);
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  const Verdict verdict = stage.run(split_shards(admin, shards, {.waits = false}));
  expect(verdict.status == TESSERA_OK, "the split fits: " + verdict.message);
}

// The second shard's split waits for etcd. Its copies are nearly twice as large as the others.
void a_group_fills_between_two_splits(Stage& stage) {
  ClientProcess& client = stage.client();
  begin_to_split(stage, 4);
  stage.await("the first has split",
              [&] { return stage.views().size() == 3 && stage.views().at(ShardId{2}).active; });
  stage.world.run_for(5ms);
  stage.etcd.machine().pause();
  for (uint32_t place = 0; place < 3; ++place) {
    for (uint64_t key = 0; put_placed(stage, client, key, place, kValue);) ++key;
  }
  stage.world.run_for(5s);
  expect(stage.views_in_force().at(ShardId{1}).splits == 0, "the story keeps the second from splitting");
  stage.server(stage.copy_servers(ShardId{1}).front()).kill();
  stage.world.run_for(5s);
  expect(stage.run(stage.inspect()).serving, "the large copy finds a berth");
  stage.etcd.machine().resume();
}

void a_shard_fills_while_its_split_waits(Stage& stage) {
  ClientProcess& client = stage.client();
  begin_to_split(stage, 4);
  stage.await("the keeper has heard", [&] { return stage.view().is_to_split(); });
  stage.etcd.machine().pause();
  const uint64_t keys = fill_until_refused(stage, client);
  Stage split = stage.twin();
  begin_to_split(split, 4);
  split.await("the split has ended", [&] { return split.views().size() == 4; });
  split.world.run_for(5s);
  expect(
      keys * kValue.size() < usable_bytes(split) * 6 / 5,
      fmt::format("it took {} bytes, and the new shards hold {}", keys * kValue.size(), usable_bytes(split)));
  stage.etcd.machine().resume();
}

// The index has grown ahead for more small keys, and takes room that the large values need.
void large_values_follow_a_load_of_small_keys(Stage& stage) {
  ClientProcess& client = stage.client();
  for (int key = 0; key < 150; ++key) stage.put(client, "small" + item(key), "x");
  rehash(stage);
  const uint64_t keys = fill_until_refused(stage, client);
  stage.world.run_for(15s);
  expect(stage.finish(stage.start(client, putting(item(keys), kValue))).status == TESSERA_FULL,
         "no put is refused while a smaller index would make room for it");
}

template <size_t kCopy>
void overwrites_outlast_etcd_after_a_failover(Stage& stage) {
  ClientProcess& client = stage.client("sword");
  const uint64_t writes = 3 * usable_bytes(stage) / kValue.size();
  stage.server(stage.copy_servers(ShardId{0}).at(kCopy)).machine.pause();
  stage.until_probe("some of the index copied");
  stage.etcd.machine().pause();
  expect(!stage.view().retired.empty(), "etcd has a view with a retired copy");
  for (uint64_t write = 0; write < writes; ++write) stage.put(client, item(write % 30), kValue);
  stage.etcd.machine().resume();
  stage.await_whole();
}

void a_group_of_one_home_fills_while_etcd_is_down(Stage& stage) {
  expect(stage.count_homes() == 1, "the shards start on one home");
  ClientProcess& client = stage.client();
  stage.etcd.machine().pause();
  stage.world.run_for(stage.world.dice.any_scale(1ms, 10s));
  uint64_t keys = 0;
  for (Answer answer; answer.status != TESSERA_FULL; ++keys) {
    answer = stage.finish(stage.start(client, putting(item(keys), "x")));
    // A move and a rehash together may hide the fate of one.
    expect(answer.status != TESSERA_UNAVAILABLE, "puts go on: " + answer.message);
  }
  stage.world.run_for(10s);
  uint64_t percent = 0;
  for (const ShardStatus& shard : stage.run(stage.inspect()).shards)
    percent = std::max(percent, shard.report.live_bytes * 100 / shard.report.usable_bytes);
  expect(percent >= 97, fmt::format("puts are refused at {}% of the room", percent));
  stage.servers[stage.world.dice.below(stage.servers.size())].kill();
  for (uint64_t key = 0; key < keys; key += 4) stage.remove(client, item(key));
  stage.world.run_for(5s);
  for (uint64_t key = 1; key < keys; key += 40) stage.put(client, item(key), "y");
  stage.etcd.machine().resume();
}

// Without that server's extents, there seems to be no room to clean beside a larger index.
void a_connection_breaks_as_an_index_is_to_grow(Stage& stage) {
  ClientProcess& client = stage.client("sword");
  stage.until_folded();
  ServerProcess& far = stage.standby(1);
  ask_for_growth(stage);
  const char* call = &stage.home().region()[Directory(stage.view().geometry()).call(ShardId{0})];
  far.machine.link_bytes_per_ms = 100;
  stage.await("the keeper has heard", [&] { return load<Word>(call) == Word{}; });
  stage.network.reset_connections(far.machine);
  far.machine.link_bytes_per_ms = 0;
  for (const Duration end = stage.world.now() + 2s; stage.world.now() < end; stage.world.run_for(2ms)) {
    const Answer answer = stage.finish(stage.start(client, putting("sword", "sharp")));
    expect(answer.status == TESSERA_OK, "an empty cluster takes a put: " + answer.message);
  }
  stage.await_whole();
}

void an_empty_server_goes_back_before_it_joins(Stage& stage) {
  ServerProcess& server = *stage.bystanders().front();
  server.kill();
  server.start();
  server.go_back(server.snapshot());
  stage.world.run_for(2s);
  stage.put_some();
  await_rest(stage);
}

}  // namespace

std::vector<Story> shortage_stories() {
  const Stage::Cast small_table{.fold_age_ms = 200, .slots = 512, .max_segments = 12};
  return {
      {"AnOverfullGroupLosesServers",
       an_overfull_group_loses_servers,
       {.servers = 4,
        .fold_age_ms = 200,
        .slots = 256,
        .log_bytes = 256 * kKiB,
        .log_unit_bytes = kKiB,
        .shards = 6,
        .region_bytes = 1920 * kKiB},
       {"berths_before_lost_blocks"}},
      {"TheOnlyFreeBerthIsBesideTheCopyThatIsLeft",
       the_only_free_berth_is_beside_the_copy_that_is_left,
       {.servers = 4, .fold_age_ms = 200, .shards = 3},
       {"nobody_makes_way"}},
      {"AGroupFillsBetweenTwoSplits",
       a_group_fills_between_two_splits,
       {.k = 4,
        .servers = 14,
        .fold_age_ms = 200,
        .slots = 9216,
        .log_bytes = 8 * kKiB,
        .shards = 2,
        .max_segments = 128,
        .part_slots = 128,
        .view_bytes = 8 * kKiB,
        .most_splits = 1},
       {"berths_halve_too_soon"}},
      {"AShardFillsWhileItsSplitWaits",
       a_shard_fills_while_its_split_waits,
       {.fold_age_ms = 200, .slots = 256, .log_bytes = 64 * kKiB, .max_segments = 256, .most_splits = 2},
       {"share_forgets_the_split"}},
      {"LargeValuesFollowALoadOfSmallKeys",
       large_values_follow_a_load_of_small_keys,
       {.servers = 4, .fold_age_ms = 10, .slots = 256, .log_bytes = 64 * kKiB, .max_segments = 256},
       {}},
      {"OverwritesOutlastEtcdAfterAHomeIsLost", overwrites_outlast_etcd_after_a_failover<0>, small_table, {}},
      {"OverwritesOutlastEtcdAfterAStandbyIsLost",
       overwrites_outlast_etcd_after_a_failover<1>,
       small_table,
       {}},
      {"AGroupOfOneHomeFillsWhileEtcdIsDown",
       a_group_of_one_home_fills_while_etcd_is_down,
       {.k = 4,
        .servers = 8,
        .fold_age_ms = 200,
        .slots = 128,
        .log_bytes = 8 * kKiB,
        .shards = 4,
        .region_bytes = 320 * kKiB},
       {"homes_wait_for_etcd"}},
      {"AnEmptyServerGoesBackBeforeItJoins", an_empty_server_goes_back_before_it_joins, {.servers = 3}, {}},
      {"AConnectionBreaksAsAnIndexIsToGrow",
       a_connection_breaks_as_an_index_is_to_grow,
       {.m = 2, .fold_age_ms = 200, .racks = "aabbc"},
       {"unreached_server_is_full"}},
  };
}

}  // namespace tessera::sim
