// Logs that grow and shrink.
#include "sim/audit.h"
#include "sim/probes.h"
#include "sim/splits.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

std::string item(uint64_t number) { return fmt::format("item{}", number); }

// Each writer puts one of its keys, and then reads another.
void write_a_round(Stage& stage, std::span<ClientProcess* const> writers, size_t bytes) {
  const auto key_of = [&](const ClientProcess* writer) {
    return fmt::format("{}:{}", writer->machine.name, stage.world.dice.below(4));
  };
  for (ClientProcess* writer : writers) {
    stage.put(*writer, key_of(writer), fmt::format("{:.<{}}", stage.world.now() / 1us, bytes));
    stage.get(*writer, key_of(writer));
  }
}

bool has_a_larger_log(const Stage& stage) {
  return stage.view().writable_log_bytes() > stage.view().geometry().log_bytes;
}

// Returns with the keeper paused, between taking the new extents and the commit that names them.
void write_until_the_log_has_room(Stage& stage, std::span<ClientProcess* const> writers) {
  bool has_room = false;
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "log grown" && !std::exchange(has_room, true))
      stage.world.after(0s, [&] { stage.keeper().machine.pause(); });
  });
  for (int round = 0; round < 300 && !has_room; ++round, stage.world.run_for(30ms))
    write_a_round(stage, writers, 400);
  expect(has_room, "the log grows");
}

void write_until_the_log_has_grown(Stage& stage, std::span<ClientProcess* const> writers, size_t bytes,
                                   Duration gap) {
  for (const Duration end = stage.world.now() + 10s; !has_a_larger_log(stage); stage.world.run_for(gap)) {
    expect(stage.world.now() < end, "the log grows");
    write_a_round(stage, writers, bytes);
  }
}

void writes_outgrow_the_log(Stage& stage) {
  const std::array writers{&stage.client(), &stage.client()};
  write_until_the_log_has_grown(stage, writers, 400, 30ms);
  write_a_round(stage, writers, 400);  // etcd has the view before the servers do.
  // The first log would be full in half of this time.
  stage.keeper().machine.pause();
  const Duration began = stage.world.now();
  for (int round = 0; round < 30; ++round, stage.world.run_for(30ms)) write_a_round(stage, writers, 400);
  expect(stage.world.now() < began + 1500ms, "writers do not wait while folding stops");
  stage.home().kill();
  stage.keeper().machine.resume();
  stage.until_failover();
  write_a_round(stage, writers, 400);
}

// Its record is logged under the old layout, and published under the new one.
void a_log_grows_past_a_slow_writer(Stage& stage) {
  const std::array writers{&stage.client(), &stage.client()};
  ClientProcess& ann = stage.client("sword");
  write_until_the_log_has_room(stage, writers);
  const Stage::Pending slow = stage.start(ann, putting("sword", "slow"));
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  stage.keeper().machine.resume();
  stage.await("the log has grown", [&] { return stage.view().log_doublings > 0; });
  write_a_round(stage, writers, 400);
  stage.release(ann, stage.home());
  expect(stage.finish(slow).status == TESSERA_OK, "the slow put is applied");
  stage.world.run_for(1s);
  expect(stage.run(stage.inspect()).total.clients_cut == 0, "no writer is cut");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", "slow");
}

void a_rising_load_grows_the_log_once(Stage& stage) {
  const std::array writers{&stage.client(), &stage.client()};
  const Epoch first = stage.view().epoch;
  for (int round = 0; round < 8; ++round, stage.world.run_for(130ms)) write_a_round(stage, writers, 400);
  write_until_the_log_has_grown(stage, writers, 400, 30ms);
  const uint32_t grown = stage.view().log_doublings;
  for (int round = 0; round < 150; ++round, stage.world.run_for(30ms)) write_a_round(stage, writers, 400);
  expect(stage.view().log_doublings == grown, "the log has its final size");
  expect(stage.view().epoch == first, "no epoch has ended");
}

// The reader has slept since before the growth, and its lease on the view still holds.
void a_reader_with_the_old_layout_meets_the_new_part(Stage& stage) {
  const std::array writers{&stage.client(), &stage.client()};
  ClientProcess& reader = stage.client();
  write_until_the_log_has_room(stage, writers);
  stage.get(reader, "sword");
  reader.machine.pause();
  stage.keeper().machine.resume();
  write_until_the_log_has_grown(stage, writers, 400, 30ms);
  write_a_round(stage, writers, 400);
  stage.keeper().machine.pause();
  constexpr int kKeys = 8;
  for (int key = 0; key < kKeys; ++key) stage.put(stage.client(), item(key), std::string(400, 'v'));
  std::vector<Stage::Pending> gets(kKeys);
  for (int key = 0; key < kKeys; ++key)
    gets[key] = stage.start(reader, {.op = TESSERA_GET, .key = item(key)});
  reader.machine.resume();
  for (const Stage::Pending& get : gets)
    expect(stage.finish(get).value == std::string(400, 'v'), "the reader finds each value");
  stage.world.run_for(10ms);
  const RegionOffset call = Directory(stage.view().geometry()).call(ShardId{0});
  expect(load<Word>(&stage.home().region()[call]) == Word{}, "it reports no damage");
  stage.keeper().machine.resume();
}

template <bool kHasExtents>
void the_keeper_dies_while_a_log_grows(Stage& stage) {
  const std::array writers{&stage.client(), &stage.client()};
  write_until_the_log_has_room(stage, writers);
  if (kHasExtents) {
    stage.keeper().machine.resume();
    stage.await("the view names the extents", [&] { return stage.view().log_doublings > 0; });
  }
  expect(stage.view().log_grows_from != 0, "writers are still kept out");
  stage.replace_keeper();
  stage.await("the next keeper ends the growth", [&] { return stage.view().log_grows_from == 0; });
  write_until_the_log_has_grown(stage, writers, 400, 30ms);
  for (int round = 0; round < 5; ++round) write_a_round(stage, writers, 400);
  stage.home().kill();
  stage.until_failover();
  write_a_round(stage, writers, 400);
}

void load_until(Stage& stage, uint32_t shard, const std::function<bool()>& done) {
  ClientProcess& writer = stage.client();
  for (uint64_t round = 0; !stage.world.run_until(done, 15ms); ++round) {
    expect(round < 600, "the log grows");
    stage.start(writer, putting(key_in(stage, shard, 0, item(round % 8)), fmt::format("{:.<400}", round)));
  }
}

// Only one server hears of the second commit, and tells Ann. etcd loses that commit, and the server dies.
// Ann has no request until the other log has grown, and then this one, by other extents.
void a_log_grows_twice_to_one_size(Stage& stage) {
  const View& view = stage.views().at(ShardId{1});
  const Etcd::Disk backup = stage.etcd.disk();
  ServerProcess& told = *stage.bystanders().front();
  load_until(stage, 1, [&] { return view.log_doublings > 0; });
  const View lost = view;
  stage.until_probe("view published");
  for (ServerProcess& server : stage.servers) {
    if (&server != &told) stage.hold(stage.keeper(), server);
  }
  stage.world.run_for(1ms);
  stage.etcd.restore(backup);
  stage.replace_keeper();
  ClientProcess& ann = stage.client();
  for (int tick = 0; tick < 12; ++tick, stage.world.run_for(100ms))
    stage.get(ann, key_in(stage, 1, 0, item(0)));
  told.kill();
  stage.recover_etcd();
  expect(view.log_doublings == 0, "the recovery misses the second commit");
  stage.await_whole();

  for (const uint32_t shard : {0, 1}) {
    const View& its = stage.views().at(ShardId{shard});
    load_until(stage, shard, [&] { return its.writable_log_bytes() == lost.log_bytes(); });
  }
  stage.world.run_for(10ms);
  expect(view.epoch == lost.epoch && view.copies[0].extents != lost.copies[0].extents,
         "the log has other extents in the same epoch");
  stage.get(ann, key_in(stage, 1, 0, item(0)));
  stage.world.run_for(100ms);
  ClientProcess& bo = stage.client();
  // These outrun folding, and so reach the new part.
  stage.keeper().machine.pause();
  const std::string value(400, 'a');
  for (uint64_t number = 100; number < 170; ++number) {
    const std::string key = key_in(stage, 1, 0, item(number));
    expect(stage.put(ann, key, value).status == TESSERA_OK, "Ann's put is confirmed");
    expect(stage.get(bo, key).value == value, "Bo reads it");
  }
  stage.keeper().machine.resume();
}

// Over these round trips the rehash lasts longer than the log takes to grow.
void a_log_grows_in_a_rehash(Stage& stage) {
  const std::array writers{&stage.client(), &stage.client()};
  stage.edit([](Spec& spec) { spec.tuning.keys = 50'000; });
  stage.until_probe("rehash copies keys");
  const Duration usual_latency = std::exchange(stage.network.weather.latency, 5ms);
  std::vector<Stage::Pending> puts;
  const auto has_grown = [&] { return stage.view().log_doublings > 0; };
  do {
    puts.push_back(stage.start(*writers[0], putting(item(puts.size() % 16), std::string(400, 'v'))));
  } while (!stage.world.run_until(has_grown, 50ms) && puts.size() < 200);
  stage.network.weather.latency = usual_latency;
  expect(has_grown() && stage.view().rehashes == 0, "the log grows first");
  // It must begin again at once. Going on would end in a wrong layout, or by luck in a failed try.
  std::string_view next_step;
  const ProbeWatch watch([&](std::string_view name) {
    if (next_step.empty() && name.starts_with("rehash ")) next_step = name;
  });
  stage.await("the rehash goes on", [&] { return !next_step.empty(); });
  expect(next_step == "rehash begun", "the rehash starts again");
  stage.await("the index has grown", [&] { return stage.view().rehashes > 0; });
  expect(stage.view().copies.front().extents.size() == CopyLayout(stage.view()).extents(),
         "the copies have both the larger log and the larger index");
  for (const Stage::Pending& put : puts) stage.finish(put);
  for (int round = 0; round < 20; ++round, stage.world.run_for(30ms)) write_a_round(stage, writers, 400);
}

void writers_outgrow_the_log_and_leave(Stage& stage) {
  std::vector<ClientProcess*> writers(16);
  for (ClientProcess*& writer : writers) writer = &stage.client();
  write_until_the_log_has_grown(stage, writers, 12, 20ms);
  write_a_round(stage, writers, 12);
  stage.world.run_for(10s);
  expect(stage.view().log_doublings == 1 && !stage.view().log_shrinks, "a lull leaves the log as it is");
  stage.await("the log has shrunk", [&] { return stage.view().log_doublings == 0; }, 90s);
  write_a_round(stage, writers, 12);
  await_rest(stage);
}

template <int kGapMs>
void data_needs_the_room_of_a_grown_log(Stage& stage) {
  const std::array writers{&stage.client(), &stage.client()};
  write_until_the_log_has_grown(stage, writers, 400, 30ms);
  const std::string value(550, 'v');
  for (int key = 0;
       stage.finish(stage.start(*writers[0], putting(std::to_string(key), value))).status != TESSERA_FULL;
       ++key)
    stage.world.run_for(kGapMs * 1ms);
  stage.world.run_for(5s);
  const Report total = stage.await_whole().total;
  expect(stage.view().log_doublings == 0 && total.live_bytes * 100 >= total.usable_bytes * 97,
         "the log has given its room back before puts are refused");
}

}  // namespace

std::vector<Story> log_size_stories() {
  constexpr Stage::Cast kGrowing{.fold_age_ms = 100, .open_chunk_ms = 600, .most_log_doublings = 3};
  constexpr Stage::Cast kGrowingAt4{
      .fold_age_ms = 100, .open_chunk_ms = 600, .level = 4, .most_log_doublings = 3};
  constexpr Stage::Cast kSmall{.servers = 4,
                               .fold_age_ms = 100,
                               .open_chunk_ms = 600,
                               .max_segments = 256,
                               .region_bytes = 320 * kKiB,
                               .most_log_doublings = 2};
  constexpr Stage::Cast kTwoShards{.servers = 6,
                                   .fold_age_ms = 100,
                                   .open_chunk_ms = 600,
                                   .slots = 512,
                                   .shards = 2,
                                   .region_bytes = kMiB,
                                   .most_log_doublings = 2};
  return {
      {"WritesOutgrowTheLog", writes_outgrow_the_log, kGrowing, {}},
      {"ALogGrowsPastASlowWriter", a_log_grows_past_a_slow_writer, kGrowing, {}},
      {"WritesOutgrowTheLogAtLevel4", writes_outgrow_the_log, kGrowingAt4, {}},
      {"ALogGrowsPastASlowWriterAtLevel4", a_log_grows_past_a_slow_writer, kGrowingAt4, {}},
      {"AReaderWithTheOldLayoutMeetsTheNewPart",
       a_reader_with_the_old_layout_meets_the_new_part,
       kGrowing,
       {"larger_log_is_damage"}},
      {"TheKeeperDiesBeforeALogHasItsExtents", the_keeper_dies_while_a_log_grows<false>, kGrowing, {}},
      {"TheKeeperDiesBeforeWritersEnterALargerLog", the_keeper_dies_while_a_log_grows<true>, kGrowing, {}},
      {"ALogGrowsInARehash",
       a_log_grows_in_a_rehash,
       {.fold_age_ms = 100,
        .open_chunk_ms = 150,
        .slots = 36'864,
        .max_segments = 4096,
        .region_bytes = 24 * kMiB,
        .view_bytes = 32 * kKiB,
        .most_log_doublings = 1},
       {"rehash_outlasts_growth"}},
      {"AWriterSleepsWhileALogGrowsTwiceToOneSize",
       a_log_grows_twice_to_one_size,
       kTwoShards,
       {"logs_of_one_size_are_alike"}},
      {"ARisingLoadGrowsTheLogOnce", a_rising_load_grows_the_log_once, kGrowing, {}},
      {"WritersOutgrowTheLogAndLeave",
       writers_outgrow_the_log_and_leave,
       {.fold_age_ms = 100, .open_chunk_ms = 150, .most_log_doublings = 1},
       {}},
      {"DataNeedsTheRoomOfAGrownLog", data_needs_the_room_of_a_grown_log<15>, kSmall, {"shrink_over_chunks"}},
      {"AFloodNeedsTheRoomOfAGrownLog", data_needs_the_room_of_a_grown_log<0>, kSmall, {}},
  };
}

}  // namespace tessera::sim
