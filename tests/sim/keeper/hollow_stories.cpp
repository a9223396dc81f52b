#include "format/hollow_chunk.h"
#include "keeper/log_io.h"
#include "sim/audit.h"
#include "sim/flips.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

const std::string kSharp = "sharp" + std::string(300, '!');

std::string read(Stage& stage, Stretch stretch) {
  return stage.image().read(stage.view().copies.at(stretch.copy), stretch.offset, stretch.length);
}

Stretch table_of(Stage& stage, size_t copy) {
  return {copy, CopyLayout::chunk_entry(0), stage.image().layout.log_units() * kWordBytes};
}
Stretch fills_of(Stage& stage, size_t copy) {
  return {copy, stage.image().layout.chunk_fill(0), stage.image().layout.log_units() * kWordBytes};
}
Stretch log_of(Stage& stage, size_t copy) {
  return {copy, stage.image().layout.log(RecordAddress{0}), stage.view().log_bytes()};
}

ChunkTable entries_of(Stage& stage, size_t copy) {
  const std::string bytes = read(stage, table_of(stage, copy));
  ChunkTable table;
  for (size_t at = 0; at < bytes.size(); at += kWordBytes)
    table.push_back(load<Word>(&bytes[at]) ^ stage.view().copies.at(copy).mask());
  return table;
}

Stretch sharp_record(Stage& stage, size_t copy) {
  const size_t key = read(stage, log_of(stage, copy)).find("sword" + kSharp);
  expect(key != std::string::npos, "the record is in the log");
  return log_of(stage, copy).part(key - kRecordHeaderBytes, kRecordHeaderBytes + 5 + kSharp.size());
}

// Once their owners have left, the keeper sees the chunks closed on every copy.
void close_chunks(Stage& stage, ClientProcess& client) {
  client.leave();
  stage.world.run_for(1s);
}

void log_a_sharp_sword(Stage& stage) {
  ClientProcess& smith = stage.client("shield");
  stage.put(smith, "sword", kSharp);
  close_chunks(stage, smith);
}

// The shard serves again, and the keeper is paused before it can complete the new standby.
void fail_over_and_stop(Stage& stage) {
  const Epoch epoch = stage.view().epoch;
  stage.await("a failover has ended", [&] { return stage.view().epoch > epoch && stage.view().active; });
  stage.await("its copies know", [&] {
    return std::ranges::all_of(stage.view().copies,
                               [&](const Copy& copy) { return stage.image().published(copy).active; });
  });
  stage.keeper().machine.pause();
  expect(!stage.view().copies.back().complete, "the new standby is incomplete");
}

void crash_the_home_and_wake(Stage& stage, ServerProcess& paused) {
  stage.home().kill();
  paused.machine.resume();
  stage.keeper().machine.resume();
  stage.until_failover();
  audit_copies(stage);
}

// Its record gets as far as the standby, and never to the home.
void log_without_publishing(Stage& stage) {
  ClientProcess& first = stage.client();
  stage.put(first, "sword", "blunt");
  first.leave();
  ClientProcess& smith = stage.client("shield", 200ms);
  stage.start(smith, putting("sword", kSharp));
  stage.until_probe("logged");
  stage.hold(smith, stage.home());
  stage.await("the chunk is closed on the standby", [&] {
    return std::ranges::none_of(entries_of(stage, 1), [](Word word) { return ChunkEntry(word).open(); });
  });
  smith.kill();
}

void copy_frames(Stage& stage, size_t from, size_t to) {
  overwrite(stage, log_of(stage, to), read(stage, log_of(stage, from)));
  overwrite(stage, fills_of(stage, to), read(stage, fills_of(stage, from)));
}

// As if its writer had lost its claim, closed its chunk and died.
void close_an_unpublished_record(Stage& stage) {
  log_without_publishing(stage);
  copy_frames(stage, 1, 0);
  ChunkTable table = entries_of(stage, 1);
  for (Word& word : table) word = word ^ stage.view().copies.front().mask();
  overwrite(stage, table_of(stage, 0), bytes_in(table));
}

void kill_the_home(Stage& stage) { stage.home().kill(); }
void kill_the_standby(Stage& stage) { stage.standby().kill(); }

void kill_the_home_and_its_keeper(Stage& stage) {
  stage.home().kill();
  stage.replace_keeper();
}

void kill_the_home_before_a_new_standby_is_complete(Stage& stage) {
  ServerProcess& paused = stage.standby();
  paused.machine.pause();
  fail_over_and_stop(stage);
  stage.home().kill();
  paused.machine.resume();
  stage.keeper().machine.resume();
}

void drain_the_home_with_its_log_unfolded(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.fold_paused = 1; });
  stage.begin_to_drain_the_home();
}

// Of all that passes between the keeper and the servers, from the fence until the shard serves.
template <void (*kCause)(Stage&)>
void a_long_log_stays_where_it_is(Stage& stage) {
  constexpr int kKeys = 100;
  constexpr size_t kValueBytes = 4000;
  stage.must_reach("chunk left behind");
  stage.must_reach("hollow chunks written");
  stage.put_some(kKeys, kValueBytes);
  stage.world.run_for(1s);
  kCause(stage);
  stage.until_probe("fenced");
  uint64_t moved = 0;
  stage.network.on_send = [&](const Machine&, const Machine&, Bytes bytes) { moved += bytes.size(); };
  stage.until_probe("horizon carried");
  stage.network.on_send = nullptr;
  expect(moved < kKeys * kValueBytes / 5, fmt::format("the pause moves little, and not {} bytes", moved));
  stage.await_whole();
  audit_copies(stage);
  stage.home().kill();
  stage.until_failover();
}

// The view already has the new standby, with its hollow chunks.
void a_failover_is_interrupted_in_its_replay(Stage& stage) {
  stage.must_reach("chunk given by an earlier try");
  stage.put_some();
  stage.world.run_for(1s);
  ServerProcess& paused = stage.home();
  paused.machine.pause();
  stage.until_probe("heir committed");
  stage.network.reset_connections(stage.home().machine, &stage.keeper().last_worker());
  fail_over_and_stop(stage);
  expect(std::ranges::any_of(entries_of(stage, 1), is_hollow), "the second try leaves the log behind too");
  crash_the_home_and_wake(stage, paused);
}

// The keeper then reads the shard afresh, and no longer knows what the old home had.
void the_keeper_loses_touch_in_a_transfer(Stage& stage) {
  stage.must_reach("chunk given by an earlier try");
  stage.put_some();
  stage.world.run_for(1s);
  stage.home().kill();
  stage.until_probe("log given");
  for (const ServerProcess& server : stage.servers)
    stage.network.reset_connections(server.machine, &stage.keeper().last_worker());
  stage.await_whole();
  audit_copies(stage);
}

template <bool kPausesHome>
void a_paused_copy_fills_the_hollow_chunks(Stage& stage) {
  stage.must_reach("hollow chunks filled in a pause");
  stage.put_some();
  stage.world.run_for(1s);
  ClientProcess& smith = stage.client("shield");
  ServerProcess& paused = kPausesHome ? stage.home() : stage.standby();
  paused.machine.pause();
  fail_over_and_stop(stage);
  stage.put(smith, "shield", "new");
  crash_the_home_and_wake(stage, paused);
  stage.expect_value("item1", std::string(200, 'b'));
}

void a_replay_publishes_what_the_paused_home_lacks(Stage& stage) {
  log_without_publishing(stage);
  ServerProcess& paused = stage.home();
  paused.machine.pause();
  fail_over_and_stop(stage);
  expect(stage.get(stage.client(), "sword").value == kSharp, "the replay finds the record");
  crash_the_home_and_wake(stage, paused);
  stage.expect_value("sword", kSharp);
}

// Puts the copy's entries back just after a fold has freed them, as if those WRITEs had been lost.
void fold_and_free_on_all_but(Stage& stage, size_t copy) {
  const std::string table = read(stage, table_of(stage, copy));
  const std::string fills = read(stage, fills_of(stage, copy));
  const auto is_empty = [&](size_t each) {
    return std::ranges::all_of(entries_of(stage, each), [](Word word) { return word == Word{}; });
  };
  stage.await("the log is folded", [&] { return is_empty(0) && is_empty(1); });
  overwrite(stage, table_of(stage, copy), table);
  overwrite(stage, fills_of(stage, copy), fills);
}

void a_replay_publishes_what_the_paused_home_has_freed(Stage& stage) {
  close_an_unpublished_record(stage);
  fold_and_free_on_all_but(stage, 1);
  ServerProcess& paused = stage.home();
  paused.machine.pause();
  fail_over_and_stop(stage);
  const std::string value = stage.get(stage.client(), "sword").value;
  crash_the_home_and_wake(stage, paused);
  stage.expect_value("sword", value);
}

void a_paused_standby_has_folded_a_hollow_chunk(Stage& stage) {
  stage.must_reach("hollow chunk found folded");
  log_a_sharp_sword(stage);
  fold_and_free_on_all_but(stage, 0);
  ServerProcess& paused = stage.standby();
  paused.machine.pause();
  fail_over_and_stop(stage);
  crash_the_home_and_wake(stage, paused);
  stage.expect_value("sword", kSharp);
  await_rest(stage);
}

// The paused standby has nothing of what the first new one took.
void the_new_standby_and_then_the_home_crash(Stage& stage) {
  ClientProcess& smith = stage.client("sword");
  ServerProcess& paused = stage.standby();
  paused.machine.pause();
  fail_over_and_stop(stage);
  stage.put(smith, "sword", kSharp);
  stage.standby().kill();
  stage.keeper().machine.resume();
  fail_over_and_stop(stage);
  crash_the_home_and_wake(stage, paused);
  stage.expect_value("sword", kSharp);
}

void a_shard_at_level_4_fails_over(Stage& stage) {
  stage.put_some();
  stage.standby().kill();
  fail_over_and_stop(stage);
  expect(stage.image().logged(stage.view().copies[1]) == stage.image().logged(stage.view().copies[0]),
         "programs of level 4 find the whole log on the new standby");
  stage.keeper().machine.resume();
  stage.await_whole();
  stage.home().kill();
  stage.until_failover();
}

// The new standby's memory may have held the same shard before, with another record of that number.
void leave_a_blunt_sword_under_the_hollow_chunk(Stage& stage) {
  const Stretch sharp = sharp_record(stage, 0);
  const std::string bytes = read(stage, sharp);
  Record other = stage.image().decode(bytes, RecordAddress{0}).value();
  const std::string blunt(kSharp.size(), 'b');
  other.value = blunt;
  other.key_tag = KeyHash("sword", stage.view().geometry().hash_seed).tag();
  const Buffer frame = RecordCodec(stage.view().geometry().hash_seed, ShardId{0}).encode_frame(other);
  overwrite(stage, {1, sharp.offset, sharp.length}, record_of_frame(frame.bytes()));
}

void a_batch_passes_a_hollow_chunk_by(Stage& stage) {
  log_a_sharp_sword(stage);
  stage.standby().kill();
  fail_over_and_stop(stage);
  leave_a_blunt_sword_under_the_hollow_chunk(stage);
  stage.home().machine.link_delay = 5ms;
  ClientProcess& reader = stage.client("shield");
  for (int get = 0; get < 10; ++get)
    expect(stage.get(reader, "sword").value == kSharp, "a get finds the published record");
  stage.keeper().machine.resume();
}

void a_bit_flips_in_a_value_that_the_replay_skips(Stage& stage) {
  stage.must_reach("chunk skimmed");
  stage.must_reach("frame repaired by its trailer");
  log_a_sharp_sword(stage);
  stage.home().kill();
  fail_over_and_stop(stage);
  leave_a_blunt_sword_under_the_hollow_chunk(stage);
  flip_a_bit(stage, sharp_record(stage, 0).part(200, 50));
  const Stage::Pending get = stage.start(stage.client(), {.key = "sword"});
  stage.world.run_for(100ms);
  stage.keeper().machine.resume();
  expect(stage.finish(get).value == kSharp, "the get waits for the repair");
}

void a_bit_flips_in_a_key_that_the_replay_reads(Stage& stage) {
  stage.must_reach("frame repaired by its trailer");
  log_a_sharp_sword(stage);
  flip_a_bit(stage, sharp_record(stage, 1).part(kRecordHeaderBytes, 5));
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", kSharp);
}

void a_replay_skims_long_keys_and_request_ids(Stage& stage) {
  stage.must_reach("chunk skimmed");
  ClientProcess& client = stage.client();
  stage.put(client, std::string(200, 'k'), kSharp);
  Request purchase = putting("sword", kSharp);
  purchase.id = "order 1";
  stage.finish(stage.start(client, purchase));
  client.leave();
  stage.world.run_for(70s);
  stage.home().kill();
  stage.until_failover();
  expect(stage.view().replayed_ids.until_s != 0, "the replay notes the old id");
  stage.expect_value(std::string(200, 'k'), kSharp);
}

void a_damaged_chunk_is_folded_while_it_is_hollow(Stage& stage) {
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", kSharp);
  smith.leave();
  stage.world.run_for(5ms);
  wipe(stage, sharp_record(stage, 0).part(100, 100));
  stage.standby().kill();
  stage.until_failover();
  stage.keeper().machine.link_delay = 20ms;
  stage.await_status("the log is folded",
                     [](const ClusterStatus& status) { return status.whole && status.total.log_bytes == 0; });
  expect(std::ranges::any_of(stage.image().slots(stage.view().copies.front()), &Slot::lost),
         "no slot points into the freed chunk");
  stage.check_history();
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
}

Stretch first_entry_of_the_sword(Stage& stage, size_t copy) {
  const ChunkTable table = entries_of(stage, 0);
  uint64_t unit =
      (sharp_record(stage, 0).offset - log_of(stage, 0).offset) / stage.view().geometry().log_unit_bytes;
  while (ChunkEntry(table[unit]).units() == 0) --unit;
  return table_of(stage, copy).part(unit * kWordBytes, kWordBytes);
}

// Beyond what its check can correct.
void ruin_entry(Stage& stage, Stretch entry) {
  const Word mask = stage.view().copies.at(entry.copy).mask();
  do {
    wipe(stage, entry);
  } while (ChunkEntry(load<Word>(read(stage, entry).data()) ^ mask).corrected());
}

void a_hollow_entry_is_damaged(Stage& stage) {
  stage.must_reach("chunk entry taken from another copy");
  log_a_sharp_sword(stage);
  stage.standby().kill();
  fail_over_and_stop(stage);
  ruin_entry(stage, first_entry_of_the_sword(stage, 1));
  stage.keeper().machine.resume();
  stage.await_whole();
  audit_copies(stage);
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", kSharp);
}

// Other hollow chunks are filled only once the index has been copied, which takes 16 steps or more.
void a_damaged_hollow_entry_meets_a_revival(Stage& stage) {
  log_a_sharp_sword(stage);
  ServerProcess& paused = stage.standby();
  paused.machine.pause();
  fail_over_and_stop(stage);
  ruin_entry(stage, first_entry_of_the_sword(stage, 1));
  stage.world.run_for(250ms);  // So that a poll is due.
  stage.keeper().machine.resume();
  stage.until_probe("chunk entry taken from another copy");
  for (int step = 0; step < 8; ++step) stage.until_probe("some of the index copied");
  expect(std::ranges::none_of(entries_of(stage, 1), is_perhaps_hollow), "a repair leaves no doubt");
  crash_the_home_and_wake(stage, paused);
  stage.expect_value("sword", kSharp);
}

void doubt_the_sword(Stage& stage) {
  const Stretch entry = first_entry_of_the_sword(stage, 1);
  const ChunkEntry doubted = as_perhaps_hollow(ChunkEntry(entries_of(stage, 0)[entry.offset / kWordBytes]));
  overwrite(stage, entry, bytes_of(doubted.word() ^ stage.view().copies.at(1).mask()));
}

// The failover has copied the chunk, since the paused home lacks the record.
void a_repaired_entry_meets_a_revival(Stage& stage) {
  log_without_publishing(stage);
  ServerProcess& paused = stage.home();
  paused.machine.pause();
  fail_over_and_stop(stage);
  stage.expect_value("sword", kSharp);
  doubt_the_sword(stage);
  crash_the_home_and_wake(stage, paused);
  stage.expect_value("sword", kSharp);
}

// A poll that began before the standby was complete has repaired it.
void a_repaired_entry_outlasts_the_filling(Stage& stage) {
  log_a_sharp_sword(stage);
  doubt_the_sword(stage);
  stage.world.run_for(1s);
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", kSharp);
}

void a_frame_lies_beyond_the_heirs_fill(Stage& stage) {
  ClientProcess& smith = stage.client("shield");
  const std::string fills = read(stage, fills_of(stage, 1));
  stage.put(smith, "sword", kSharp);
  smith.kill();
  overwrite(stage, fills_of(stage, 1), fills);
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", kSharp);
}

struct StoppedPut {
  ClientProcess& smith;
  std::string log;  // The standby's, from before the put, as are the fills.
  std::string fills;
};

StoppedPut stop_a_put_behind_its_record(Stage& stage) {
  ClientProcess& smith = stage.client("shield");
  stage.put(smith, "sword", "blunt");
  stage.world.run_for(1ms);
  const std::string log = read(stage, log_of(stage, 1));
  const std::string fills = read(stage, fills_of(stage, 1));
  stage.start(smith, putting("sword", kSharp));
  stage.until_probe("logged");
  stage.hold(smith, stage.home());
  smith.machine.pause();
  return {smith, log, fills};
}

void expect_blunt_through_two_failovers(Stage& stage, ClientProcess& smith) {
  stage.until_failover();
  smith.kill();
  stage.expect_value("sword", "blunt");
  stage.await_whole();
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", "blunt");
}

// The first try gives the new standby a record that only the home has, and the second replays without it.
void a_second_try_has_another_source(Stage& stage) {
  const auto [smith, log, fills] = stop_a_put_behind_its_record(stage);
  copy_frames(stage, 1, 0);
  overwrite(stage, log_of(stage, 1), log);
  overwrite(stage, fills_of(stage, 1), fills);
  ServerProcess& paused = stage.standby();
  paused.machine.pause();
  stage.until_probe("log given");
  for (const ServerProcess* other : stage.bystanders()) stage.network.reset_connections(other->machine);
  stage.home().kill();
  paused.machine.resume();
  expect_blunt_through_two_failovers(stage, smith);
}

// The new standby's memory has a frame of an earlier life under a hollow chunk, which no replay may take.
void the_home_follows_a_standby(Stage& stage) {
  const auto [smith, log, fills] = stop_a_put_behind_its_record(stage);
  const std::string longer = read(stage, log_of(stage, 1));
  for (const size_t copy : {0, 1, 2}) {
    overwrite(stage, log_of(stage, copy), log);
    overwrite(stage, fills_of(stage, copy), fills);
  }
  stage.standby().kill();
  fail_over_and_stop(stage);
  overwrite(stage, log_of(stage, 2), longer);
  stage.home().kill();
  stage.keeper().machine.resume();
  expect_blunt_through_two_failovers(stage, smith);
}

}  // namespace

std::vector<Story> hollow_stories() {
  constexpr Stage::Cast kUnfolded{.servers = 7, .fold_age_ms = 600'000, .log_unit_bytes = 1024};
  constexpr Stage::Cast kFolding{.servers = 7, .fold_age_ms = 1500, .log_unit_bytes = 1024};
  constexpr Stage::Cast kLevel4{.servers = 7, .fold_age_ms = 600'000, .log_unit_bytes = 1024, .level = 4};
  constexpr Stage::Cast kLongLog{.fold_age_ms = 600'000,
                                 .slots = 256,
                                 .log_bytes = 2 * kMiB,
                                 .log_unit_bytes = 16 * kKiB,
                                 .max_value_bytes = 4000,
                                 .extent_bytes = 128 * kKiB,
                                 .region_bytes = 16 * kMiB};
  Stage::Cast batches = kUnfolded;
  batches.batches = true;
  return {
      {"ALongLogStaysAsTheStandbyIsLost",
       a_long_log_stays_where_it_is<kill_the_standby>,
       kLongLog,
       {"complete_while_hollow"}},
      {"ALongLogStaysAsTheHomeIsLost",
       a_long_log_stays_where_it_is<kill_the_home>,
       kLongLog,
       {"complete_while_hollow"}},
      // These three are failover-copies-a-full-log.
      {"ALongLogStaysAsTheKeeperDiesWithTheHome",
       a_long_log_stays_where_it_is<kill_the_home_and_its_keeper>,
       kLongLog,
       {},
       "the pause moves little"},
      {"ALongLogStaysInASecondFailover",
       a_long_log_stays_where_it_is<kill_the_home_before_a_new_standby_is_complete>,
       kLongLog,
       {},
       "the pause moves little"},
      {"ALongLogStaysAsTheHomeIsDrained",
       a_long_log_stays_where_it_is<drain_the_home_with_its_log_unfolded>,
       kLongLog,
       {},
       "the pause moves little"},
      {"AFailoverIsInterruptedInItsReplay", a_failover_is_interrupted_in_its_replay, kUnfolded, {}},
      {"TheKeeperLosesTouchInATransfer",
       the_keeper_loses_touch_in_a_transfer,
       kUnfolded,
       {"each_try_plans_anew"}},
      {"APausedStandbyFillsTheHollowChunks",
       a_paused_copy_fills_the_hollow_chunks<false>,
       kUnfolded,
       {"hollow_chunk_has_no_place", "revival_with_hollow_chunks"}},
      {"APausedHomeFillsTheHollowChunks",
       a_paused_copy_fills_the_hollow_chunks<true>,
       kUnfolded,
       {"revival_with_hollow_chunks"}},
      {"AReplayPublishesWhatThePausedHomeLacks",
       a_replay_publishes_what_the_paused_home_lacks,
       kUnfolded,
       {"closed_chunks_stay_behind"}},
      {"AReplayPublishesWhatThePausedHomeHasFreed",
       a_replay_publishes_what_the_paused_home_has_freed,
       kFolding,
       {"freed_chunk_stays_seen"}},
      {"APausedStandbyHasFoldedAHollowChunk", a_paused_standby_has_folded_a_hollow_chunk, kFolding, {}},
      {"TheNewStandbyAndThenTheHomeCrash",
       the_new_standby_and_then_the_home_crash,
       kUnfolded,
       {"hollow_after_any_failover"}},
      {"AShardAtLevel4FailsOver", a_shard_at_level_4_fails_over, kLevel4, {"hollow_at_any_level"}},
      {"ABatchPassesAHollowChunkBy", a_batch_passes_a_hollow_chunk_by, batches, {"hollow_copies_serve_logs"}},
      {"ABitFlipsInAValueThatTheReplaySkips",
       a_bit_flips_in_a_value_that_the_replay_skips,
       kUnfolded,
       {"client_ignores_hollow_chunks"}},
      {"ABitFlipsInAKeyThatTheReplayReads",
       a_bit_flips_in_a_key_that_the_replay_reads,
       kUnfolded,
       {"skim_believes_keys"}},
      {"AReplaySkimsLongKeysAndRequestIds",
       a_replay_skims_long_keys_and_request_ids,
       kUnfolded,
       {"skim_passes_over_ids"}},
      {"ADamagedChunkIsFoldedWhileItIsHollow",
       a_damaged_chunk_is_folded_while_it_is_hollow,
       {.fold_age_ms = 300},
       {"hollow_chunk_is_sound"}},
      {"AHollowEntryIsDamaged", a_hollow_entry_is_damaged, kUnfolded, {"borrowed_entry_has_bytes"}},
      {"ADamagedHollowEntryMeetsARevival",
       a_damaged_hollow_entry_meets_a_revival,
       kUnfolded,
       {"doubt_waits_for_the_index"}},
      {"ARepairedEntryMeetsARevival",
       a_repaired_entry_meets_a_revival,
       kUnfolded,
       {"doubt_is_filled_from_retired"}},
      {"ARepairedEntryOutlastsTheFilling",
       a_repaired_entry_outlasts_the_filling,
       kUnfolded,
       {"complete_copy_may_be_hollow"}},
      {"AFrameLiesBeyondTheHeirsFill", a_frame_lies_beyond_the_heirs_fill, kUnfolded, {"fill_is_the_end"}},
      {"TheHomeFollowsAStandby",
       the_home_follows_a_standby,
       {.m = 2, .servers = 8, .fold_age_ms = 600'000, .log_unit_bytes = 1024},
       {"hollow_witness"}},
      {"ASecondTryHasAnotherSource", a_second_try_has_another_source, kLevel4, {"every_try_is_the_first"}},
  };
}

}  // namespace tessera::sim
