#include "sim/audit.h"
#include "sim/probes.h"
#include "sim/quorum.h"

namespace tessera::sim {
namespace {

std::string item(uint64_t number) { return fmt::format("item{}", number); }

// Each key is written once, so that no later write covers up a slot that the copy has got wrong.
void folds_run_between_the_steps_of_an_index_copy(Stage& stage) {
  ClientProcess& client = stage.client();
  int folds_during_a_copy = 0;
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "checkpoints written" && !stage.view().copies.back().complete) ++folds_during_a_copy;
  });
  uint64_t keys = 0;
  for (int round = 0; round < 6; ++round) {
    // These wait to be folded when the keeper notices the loss.
    stage.keeper().machine.pause();
    for (int burst = 0; burst < 20; ++burst) stage.put(client, item(keys++), std::string(400, 'v'));
    ServerProcess& standby = stage.standby();
    standby.kill();
    standby.start();
    stage.keeper().machine.resume();
    stage.await("a standby is added", [&] { return !stage.view().copies.back().complete; });
    stage.await("it is complete", [&] { return stage.view().copies.back().complete; });
    const Geometry& geometry = stage.view().geometry();
    const std::vector<Slot> live = stage.image().slots(stage.view().copies.front());
    const std::vector<Slot> saved = stage.image().slots(stage.view().copies.back());
    for (size_t index = 0; index < live.size(); ++index) {
      if (saved[index].full() && in_log(geometry, saved[index].address()) &&
          !in_log(geometry, live[index].address()))
        throw Violation("broken invariant: a checkpoint points into a chunk that has been folded",
                        Harm::kBrokenRule);
    }
    stage.await_whole();
    stage.until_folded();
  }
  expect(folds_during_a_copy > 0, "folding goes on while the index is copied");
}

// A segment is cleaned in many parts, and a record is longer than a stripe.
void cleaning_in_small_parts_comes_to_an_end(Stage& stage) {
  stage.must_reach("segment cleaned");
  ClientProcess& client = stage.client();
  for (uint64_t put = 0; put < 300; ++put)
    stage.put(client, item(stage.world.dice.below(300)), std::string(500 + stage.world.dice.below(100), 'v'));
  stage.until_folded();
  stage.world.run_for(3s);
  bool cleans = false;
  const ProbeWatch watch([&](std::string_view name) { cleans = cleans || name == "segment cleaned"; });
  stage.world.run_for(1s);
  expect(!cleans, "an idle shard stops cleaning");
}

void a_fold_reads_few_dead_frames(Stage& stage) {
  stage.must_reach("dead frame skipped");
  ClientProcess& client = stage.client();
  constexpr uint64_t kPuts = 600;
  const Machine* standby = &stage.standby().machine;
  uint64_t read = 0;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    if (&from == standby && &to == &stage.keeper().machine) read += std::ranges::count(bytes, '.');
  };
  for (uint64_t put = 0; put < kPuts; ++put)
    stage.put(client, item(put % 20 == 0 ? put : 1 + (put % 3)), fmt::format("{:.<500}", put));
  stage.until_folded();
  stage.network.on_send = nullptr;
  expect(read < kPuts * 500 / 3, "a fold leaves most overwritten values unread");
  stage.home().kill();
  stage.until_failover();
}

// Loses the home, and keeps the new standby incomplete while several logs' worth of writes are folded.
void write_beside_a_retired_copy(Stage& stage, const std::function<void()>& lose_the_home) {
  ClientProcess& client = stage.client();
  for (int key = 0; key < 10; ++key) stage.put(client, item(key), std::string(400, 'v'));
  lose_the_home();
  stage.await("the heir serves", [&] { return stage.view().active && !stage.view().retired.empty(); });
  stage.until_probe("some of the index copied");
  withhold_quorum(stage, true);
  for (int step = 0; step < 100; ++step) {
    const std::string key = item(5 + stage.world.dice.below(40));
    step % 5 == 4 ? stage.remove(client, key) : stage.put(client, key, fmt::format("{:.<400}", step));
  }
  expect(!stage.view().retired.empty(), "the old home's index is kept");
}

template <bool kCrashes>
void a_home_is_lost_behind_a_filling_log(Stage& stage) {
  ServerProcess& home = stage.home();
  write_beside_a_retired_copy(stage, [&] { kCrashes ? home.kill() : home.machine.pause(); });
  withhold_quorum(stage, false);
  if (!kCrashes) home.machine.resume();
  stage.await_whole();
  await_rest(stage);
}

// All that is left is the paused home's index, and the log of a standby that has none.
template <bool kNewKeeper>
void the_heir_folds_and_crashes_and_the_paused_home_wakes(Stage& stage) {
  ServerProcess& paused = stage.home();
  write_beside_a_retired_copy(stage, [&] { paused.machine.pause(); });
  stage.home().kill();
  paused.machine.resume();
  kNewKeeper ? stage.replace_keeper() : withhold_quorum(stage, false);
  stage.until_probe("index taken from a retired copy");
  stage.await_whole();
}

// The old home is then a complete copy again, and still lacks what the fold notes say.
void the_keeper_dies_as_the_paused_home_takes_over_again(Stage& stage) {
  ServerProcess& paused = stage.home();
  const uint64_t salt = stage.view().copies.front().salt;
  write_beside_a_retired_copy(stage, [&] { paused.machine.pause(); });
  stage.home().kill();
  paused.machine.resume();
  withhold_quorum(stage, false);
  stage.until_probe("heir committed");
  expect(stage.view().copies.front().salt == salt, "the index is used where it lies");
  stage.replace_keeper();
  stage.await_whole();
}

void a_new_keeper_takes_up_the_census(Stage& stage) {
  ClientProcess& client = stage.client();
  for (int key = 0; key < 40; ++key) stage.put(client, item(key % 30), std::string(300, 'v'));
  stage.world.run_for(30s);
  const Report before = stage.await_whole().total;
  stage.replace_keeper();
  stage.until_probe("census taken up");
  stage.world.run_for(1s);
  const Report after = stage.await_whole().total;
  expect(after.written_at_ms > before.written_at_ms && after.counted != 0 && after.keys == 30 &&
             after.live_bytes == before.live_bytes,
         "the new keeper knows what the old one did");
}

// To copy a large index and then count it takes minutes, for which a well-filled shard would fold nothing.
void a_new_keeper_has_an_estimate_without_a_standby(Stage& stage) {
  constexpr uint64_t kKeys = 30;
  ClientProcess& client = stage.client();
  for (uint64_t key = 0; key < kKeys; ++key) stage.put(client, item(key), std::string(300, 'v'));
  stage.until_folded();
  stage.world.run_for(1s);
  const RegionOffset at = Directory(stage.view().geometry()).report(ShardId{0});
  const auto report = [&] { return load<Report>(&stage.home().region()[at]); };
  expect(report().counted != 0, "the first keeper has counted");
  stage.standby().kill();
  stage.replace_keeper();
  stage.await("the new keeper reports before it has counted", [&] { return report().counted == 0; });
  expect(report().keys == kKeys, "it has the old one's figures meanwhile");
  stage.await_whole();
}

void folding_goes_on_beside_a_slow_rebuild(Stage& stage) {
  ClientProcess& client = stage.client();
  for (int key = 0; key < 600; ++key) stage.put(client, item(key), std::string(550, 'v'));
  stage.until_folded();
  stage.edit([](Spec& spec) { spec.tuning.rebuild_mib_per_s = 1; });
  stage.world.run_for(1s);
  stage.bystanders().front()->kill();
  stage.until_probe("block moved");
  bool folded = false;
  const ProbeWatch watch([&](std::string_view name) { folded |= name == "stripes written"; });
  for (int key = 0; key < 20; ++key) stage.put(client, item(key), std::string(550, 'w'));
  stage.world.run_for(10ms);
  expect(folded && !stage.run(stage.inspect()).whole, "folding goes on beside a slow rebuild");
  stage.edit([](Spec& spec) { spec.tuning.rebuild_mib_per_s = 0; });
  stage.await_whole();
}

Request short_lived(std::string key, Duration life) {
  Request request = putting(std::move(key), std::string(300, 'v'));
  request.expiry = TESSERA_EXPIRY_AFTER;
  request.expiry_ms = life / 1ms;
  return request;
}

// The new keeper knows only that something in each segment expires, while newer segments are due all the
// time.
void keys_of_an_earlier_keeper_expire_beside_a_stream_of_others(Stage& stage) {
  constexpr uint64_t kInherited = 150;
  ClientProcess& client = stage.client();
  for (uint64_t number = 0; number < kInherited; ++number)
    stage.finish(stage.start(client, short_lived(item(number), 15s)));
  stage.until_folded();
  stage.replace_keeper();
  const Duration end = stage.world.now() + 20s;
  for (uint64_t number = kInherited; stage.world.now() < end; ++number) {
    stage.finish(stage.start(client, short_lived(item(kInherited + (number % 20)), 300ms)));
    stage.world.run_for(50ms);
  }
  expect(stage.run(stage.inspect()).total.keys < kInherited / 4, "the inherited keys have been freed");
}

void a_steady_load_has_few_polls_and_a_burst_is_seen(Stage& stage) {
  stage.must_reach("glance at the log");
  ClientProcess& client = stage.client();
  const uint64_t table_bytes = CopyLayout(stage.view()).log_units() * kWordBytes;
  const Machine* standby = &stage.standby().machine;
  const auto put_for = [&](Duration time) {
    for (const Duration end = stage.world.now() + time; stage.world.now() < end; stage.world.run_for(100ms))
      stage.put(client, "sword", "sharp");
  };
  put_for(3s);
  uint64_t read = 0;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    if (&from == standby && &to == &stage.keeper().machine) read += bytes.size();
  };
  put_for(10s);
  stage.network.on_send = nullptr;
  expect(read < 35 * table_bytes, "the table is not read five times a second");

  // The burst comes just after a poll.
  for (bool polled = false; !polled;) {
    stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
      polled |= &from == &stage.home().machine && &to == &stage.keeper().machine &&
                bytes.size() > table_bytes * 3 / 4;
    };
    stage.put(client, "sword", "sharp");
    stage.world.run_for(20ms);
  }
  stage.network.on_send = nullptr;
  const Duration began = stage.world.now();
  std::vector<Stage::Pending> burst(130);
  for (size_t key = 0; key < burst.size(); ++key)
    burst[key] = stage.start(client, putting(item(key), std::string(500, 'v')));
  stage.until_probe("stripes written");
  expect(stage.world.now() < began + 350ms, "a burst is folded after one glance");
  for (const Stage::Pending& put : burst) stage.finish(put);
}

// The log has as many units for each writer as one of 256 MiB has for 1,800.
void a_crowd_writes_little_over_long_round_trips(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 3000; });
  std::vector<ClientProcess*> writers(56);
  for (ClientProcess*& writer : writers) stage.get(*(writer = &stage.client("", 5s)), "sword");
  stage.world.run_for(1s);
  const Duration usual_latency = std::exchange(stage.network.weather.latency, 70ms);
  uint64_t takes = 0;
  const ProbeWatch watch([&](std::string_view name) { takes += name == "chunk taken" ? 1 : 0; });
  std::vector<Stage::Pending> puts;
  for (int step = 0; step < 2000; ++step, stage.world.run_for(10ms)) {
    for (size_t i = step % 40; i < writers.size(); i += 40)
      puts.push_back(
          stage.start(*writers[i], putting(item((8 * i) + (step / 40 % 8)), std::to_string(step))));
  }
  for (const Stage::Pending& put : puts)
    expect(stage.finish(put).status == TESSERA_OK, "every put is applied");
  stage.network.weather.latency = usual_latency;
  expect(stage.run(stage.inspect()).total.clients_cut == 0, "no writer is cut");
  expect(takes < 500, "writers keep their chunks for longer than usual, which would take 700");
}

// The chunks take more room than a usual fold's bytes, and less than a sixth of the log.
void one_fold_takes_many_empty_chunks(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.fold_paused = 1; });
  stage.world.run_for(2s);
  for (int writer = 0; writer < 70; ++writer) stage.client(item(writer));
  stage.world.run_for(4s);
  int folds = 0;
  const ProbeWatch watch([&](std::string_view name) { folds += name == "stripes written" ? 1 : 0; });
  stage.edit([](Spec& spec) { spec.tuning.fold_paused = 0; });
  stage.until_folded();
  expect(folds == 1, "one fold takes them all");
}

}  // namespace

std::vector<Story> scheduler_stories() {
  constexpr Stage::Cast kRoomy{.slots = 256, .log_unit_bytes = 128, .spare_voters = 5};
  constexpr Stage::Cast kLarge{.servers = 4,
                               .fold_age_ms = 2000,
                               .slots = 2048,
                               .log_bytes = 128 * kMiB,
                               .log_unit_bytes = 256 * kKiB,
                               .extent_bytes = kMiB,
                               .region_bytes = 512 * kMiB};
  return {
      {"FoldsRunBetweenTheStepsOfAnIndexCopy",
       folds_run_between_the_steps_of_an_index_copy,
       {.fold_age_ms = 1, .slots = 512, .log_bytes = 32 * kKiB},
       {"copy_beside_fold"}},
      {"AFoldReadsFewDeadFrames",
       a_fold_reads_few_dead_frames,
       {.log_bytes = 128 * kKiB, .log_unit_bytes = 4 * kKiB},
       {}},
      {"AHomeCrashesBehindAFillingLog", a_home_is_lost_behind_a_filling_log<true>, kRoomy, {}},
      {"AHomeIsPausedBehindAFillingLog", a_home_is_lost_behind_a_filling_log<false>, kRoomy, {}},
      {"TheHeirFoldsAndCrashesAndThePausedHomeWakes",
       the_heir_folds_and_crashes_and_the_paused_home_wakes<false>,
       kRoomy,
       {"no_fold_notes"}},
      {"TheKeeperDiesAsThePausedHomeTakesOverAgain",
       the_keeper_dies_as_the_paused_home_takes_over_again,
       kRoomy,
       {"notes_only_once"}},
      {"TheHeirFoldsAndCrashesWithTheKeeper",
       the_heir_folds_and_crashes_and_the_paused_home_wakes<true>,
       kRoomy,
       {}},
      {"KeysOfAnEarlierKeeperExpireBesideAStreamOfOthers",
       keys_of_an_earlier_keeper_expire_beside_a_stream_of_others,
       {.fold_age_ms = 10, .open_chunk_ms = 300, .slots = 512},
       {}},
      {"CleaningInSmallPartsComesToAnEnd",
       cleaning_in_small_parts_comes_to_an_end,
       {.k = 4,
        .servers = 6,
        .fold_age_ms = 10,
        .open_chunk_ms = 150,
        .slots = 512,
        .extent_bytes = 16 * kKiB},
       {}},
      {"ANewKeeperTakesUpTheCensus", a_new_keeper_takes_up_the_census, {}, {}},
      {"ANewKeeperHasAnEstimateWithoutAStandby",
       a_new_keeper_has_an_estimate_without_a_standby,
       {.slots = 512},
       {"census_only_on_the_standby"}},
      {"FoldingGoesOnBesideASlowRebuild",
       folding_goes_on_beside_a_slow_rebuild,
       {.fold_age_ms = 1, .slots = 2048, .max_segments = 256},
       {}},
      {"ASteadyLoadHasFewPollsAndABurstIsSeen",
       a_steady_load_has_few_polls_and_a_burst_is_seen,
       {.fold_age_ms = 60'000,
        .open_chunk_ms = 300,
        .slots = 512,
        .log_bytes = 128 * kKiB,
        .log_unit_bytes = 128,
        .extent_bytes = 16 * kKiB,
        .region_bytes = kMiB},
       {}},
      {"ACrowdWritesLittleOverLongRoundTrips", a_crowd_writes_little_over_long_round_trips, kLarge, {}},
      {"OneFoldTakesManyEmptyChunks", one_fold_takes_many_empty_chunks, kLarge, {}},
  };
}

}  // namespace tessera::sim
