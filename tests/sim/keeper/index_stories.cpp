#include "sim/audit.h"
#include "sim/flips.h"
#include "sim/rehashes.h"

namespace tessera::sim {
namespace {

constexpr Stage::Cast kFolding{.fold_age_ms = 10};
constexpr Stage::Cast kNotFolding{.fold_age_ms = 60'000};

// Runs `meanwhile` when the new index is complete, and the keeper has yet to pause the shard.
void rehash_around(Stage& stage, const std::function<void()>& meanwhile) {
  ask_for_growth(stage);
  stage.until_probe("rehash ready");
  stage.keeper().machine.pause();
  meanwhile();
  stage.keeper().machine.resume();
  until_rehashed(stage);
}

void versions_outlast_growth_and_shrinking(Stage& stage) {
  stage.must_reach("index rehashed");
  ClientProcess& owner = stage.client();
  const tessera_version version = stage.put(owner, "sword", "blunt").version;
  put_keys(stage, 0, 400);
  expect(stage.view().slots() > 400, "the index has grown");
  ClientProcess& remover = stage.client();
  for (int k = 0; k < 400; ++k) stage.remove(remover, key(k));
  stage.await("the index is back at its first size", [&] { return stage.view().slots() == 64; });
  await_rest(stage);

  Request sharpen = putting("sword", "sharp");
  sharpen.condition = TESSERA_IF_VERSION;
  sharpen.version = version;
  expect(stage.finish(stage.start(owner, sharpen)).status == TESSERA_OK, "a version lasts until a write");
  expect(stage.finish(stage.start(owner, sharpen)).status == TESSERA_CONFLICT, "and no longer");
}

void announce(Stage& stage, uint64_t keys) {
  stage.edit([&](Spec& spec) { spec.tuning.keys = keys; });
}

void an_announced_load_needs_no_rehash(Stage& stage) {
  announce(stage, 600);
  stage.world.run_for(2s);
  const uint32_t rehashes = stage.view().rehashes;
  stage.world.run_for(5s);
  put_keys(stage, 0, 600);
  stage.until_folded();
  expect(stage.view().rehashes == rehashes, "it neither shrinks before the load nor grows in it");
}

void an_announcement_can_be_withdrawn(Stage& stage) {
  announce(stage, 600);
  stage.await("the empty index grows", [&] { return stage.view().slots() >= 800; });
  announce(stage, 0);
  stage.await("the index is back at its first size", [&] { return stage.view().slots() == 64; });
}

int count_values_that_fit(Stage& stage) {
  ClientProcess& writer = stage.client();
  int count = 0;
  while (stage.finish(stage.start(writer, putting(key(count), std::string(550, 'v')))).status == TESSERA_OK)
    ++count;
  return count;
}

// Far fewer keys fit than were announced, because their values are large.
void an_announcement_takes_no_room_from_values(Stage& stage) {
  Stage control = stage.twin();
  const int usual = count_values_that_fit(control);
  announce(stage, 5000);
  stage.await("the empty index grows", [&] { return stage.view().slots() >= 2000; });
  const int count = count_values_that_fit(stage);
  expect(count >= usual * 9 / 10, fmt::format("{} values fit, and not just {}", usual, count));
}

// The servers have room for these keys. But the failover's view lists the two dropped copies beside three.
void an_announcement_leaves_room_for_a_failover(Stage& stage) {
  stage.put_some(12, 8);
  announce(stage, 11'000);
  stage.await("the index grows", [&] { return stage.view().slots() >= 2000; });
  stage.world.run_for(2s);
  stage.await_whole();
  const Epoch epoch = stage.view().epoch;
  stage.standby().kill();
  stage.home().kill();
  stage.world.run_for(2s);
  expect(stage.view().epoch > epoch && stage.view().active, "the shard serves again");
}

// Their chunk was open when the keeper last looked at the log.
void keys_change_just_before_the_pause(Stage& stage) {
  put_keys(stage, 0, 20);
  ClientProcess& client = stage.client("shield");
  stage.world.run_for(1ms);
  rehash_around(stage, [&] {
    stage.put(client, key(0), "new");
    stage.remove(client, key(1));
    stage.put(client, "sword", "new");
  });
  stage.expect_value(key(0), "new");
  stage.expect_value(key(1), "");
  stage.expect_value("sword", "new");
}

// The keeper may pause the shard at any moment of its own work, so the story only keeps both busy.
void keys_are_folded_and_cleaned_during_rehashes(Stage& stage) {
  stage.must_reach("index rehashed");
  put_keys(stage, 0, 30);
  ClientProcess& client = stage.client();
  std::map<std::string, std::string> latest;
  for (uint32_t count = 1; count <= 5; ++count) {
    ask_for_growth(stage);
    for (int step = 0; stage.view().rehashes < count; ++step) {
      const std::string name = key(static_cast<int>(stage.world.dice.below(40)));
      const bool deletes = stage.world.dice.one_in(3);
      latest[name] = deletes ? "" : std::to_string(step) + std::string(300, '.');
      const Answer answer = stage.finish(stage.start(
          client, deletes ? Request{.op = TESSERA_DELETE, .key = name} : putting(name, latest[name])));
      if (answer.status > TESSERA_ABSENT) latest.erase(name);
      if (step % 100 == 99) ask_for_growth(stage);
    }
    audit_copies(stage);
  }
  ClientProcess& reader = stage.client();
  for (const auto& [name, value] : latest)
    expect(stage.get(reader, name).value == value, name + " has its last value");
}

// The index takes many steps to copy, and each chunk is closed and folded at once.
void keys_are_deleted_and_folded_during_a_rehash(Stage& stage) {
  put_keys(stage, 0, 40);
  stage.until_folded();
  ask_for_growth(stage);
  // The index is copied in 24 steps. The keeper is held at half of them, so that the deletes are folded
  // first.
  for (int step = 0; step < 6; ++step) stage.until_probe("rehash copies keys");
  stage.keeper().machine.pause();
  ClientProcess& client = stage.client();
  for (int k = 0; k < 40; ++k) stage.remove(client, key(k));
  client.leave();
  for (int step = 0; step < 12; ++step) {
    stage.keeper().machine.resume();
    stage.until_probe("rehash copies keys");
    stage.keeper().machine.pause();
    stage.world.run_for(20ms);
  }
  stage.keeper().machine.resume();
  until_rehashed(stage);
  for (int k = 0; k < 40; ++k) stage.expect_value(key(k), "");
}

// The log's frames name slots of the old index, and so do the folded records' headers.
void records_of_an_earlier_index_are_replayed_folded_and_cleaned(Stage& stage) {
  put_keys(stage, 0, 30);
  rehash(stage);
  stage.home().kill();
  stage.until_failover();
  audit_copies(stage);
  stage.edit([](Spec& spec) { spec.tuning.fold_age_ms = 10; });
  stage.until_folded();
  audit_copies(stage);
  ClientProcess& client = stage.client();
  for (int round = 0; round < 100; ++round)
    stage.put(client, key(round % 3), std::to_string(round) + std::string(500, '.'));
  stage.until_probe("segment cleaned");
  await_rest(stage);
}

// The writer's connection ends before it hears of its publish, and its slot has moved by the time it looks.
void a_write_is_in_doubt_across_a_rehash(Stage& stage) {
  put_keys(stage, 0, 20);
  ClientProcess& ann = stage.client("shield");
  stage.finish(stage.start(ann, {.op = TESSERA_INCREMENT, .key = "gold", .delta = 1}));
  const auto slow = stage.start(ann, {.op = TESSERA_INCREMENT, .key = "gold", .delta = 1});
  stage.until_probe("logged");
  stage.hold(stage.home(), ann);
  stage.world.run_for(10ms);
  rehash(stage);
  stage.world.run_for(1500ms);
  stage.release(stage.home(), ann);
  expect(stage.finish(slow).status == TESSERA_OK, "the write learns that it was applied");
  expect(stage.get(ann, "gold").value == "2", "it is applied once");
}

// Ann's put is logged and never published. After the rehash Bo's gets the same number, and both are then
// folded.
void an_unpublished_number_is_given_out_again_after_a_rehash(Stage& stage) {
  stage.put(stage.client(), "sword", "blunt");
  ClientProcess& ann = stage.client("shield");
  stage.start(ann, putting("sword", "ann's"));
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  ann.machine.pause();
  expect(stage.image().logged(stage.view().copies[1]).size() == 3, "the story has logged her put");
  // Her append to the home leaves with her publish, so the story delivers the one without the other.
  const ShardImage image = stage.image();
  overwrite(stage, {0, image.layout.log(RecordAddress{0}), image.geometry.log_bytes},
            image.read(stage.view().copies[1], image.layout.log(RecordAddress{0}), image.geometry.log_bytes));
  rehash(stage);
  ann.kill();
  ClientProcess& bo = stage.client();
  stage.put(bo, "sword", "bo's.");
  stage.edit([](Spec& spec) { spec.tuning.fold_age_ms = 10; });
  stage.until_probe("checkpoints written");
  stage.world.run_for(100ms);
  expect(stage.get(stage.client(), "sword").value == "bo's.", "a get finds the put that was acknowledged");
}

void a_scan_spans_rehashes(Stage& stage) {
  stage.must_reach("index rehashed");
  put_keys(stage, 0, 40);
  std::vector<std::pair<ClientProcess*, Stage::Pending>> scans;
  for (int pages = 6; pages < 36; pages += 4) {
    ClientProcess& client = stage.client();
    scans.emplace_back(&client, stage.start(client, {.op = TESSERA_SCAN, .page_keys = 1}));
    for (int page = 0; page < pages; ++page) stage.until_sends(client, stage.home());
    client.machine.pause();
  }
  rehash(stage);
  for (const auto& [client, scan] : scans) {
    client->machine.resume();
    expect(stage.finish(scan).status == TESSERA_OK,
           "the scan ends, and the history's check sees what it listed");
  }
}

void lose_the_first_key(Stage& stage, int from_slot = 0) {
  const std::vector<Slot> slots = stage.image().slots(stage.view().copies.front());
  const uint64_t index =
      std::ranges::find_if(slots.begin() + from_slot, slots.end(), &Slot::full) - slots.begin();
  // One wipe in 256 leaves a slot that passes its check.
  for (const size_t copy : {1, 0}) {
    while (stage.image().slots(stage.view().copies[copy])[index].intact())
      wipe(stage, {copy, stage.image().layout.slot(static_cast<SlotIndex>(index)), kWordBytes});
  }
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  stage.await_status("the key is lost",
                     [](const ClusterStatus& status) { return status.whole && status.total.lost_keys == 1; });
}

// A lost slot keeps the index in one table.
void a_scan_starts_again_in_an_index_that_stays_one_table(Stage& stage) {
  put_keys(stage, 0, 40);
  stage.until_folded();
  ClientProcess& scanner = stage.client();
  const auto read_page = [&](uint64_t cursor, uint32_t count) {
    std::optional<tessera_result> page;
    scanner.submit_raw(
        {.size = sizeof(tessera_request), .op = TESSERA_SCAN, .cursor = cursor, .count = count},
        [&](const tessera_result& result) { page = result; });
    stage.await("the page is read", [&] { return page.has_value(); });
    return *page;
  };
  const uint64_t cursor = read_page(0, 4).cursor;
  expect(cursor != 0, "the scan is under way");
  lose_the_first_key(stage, 24);
  rehash(stage);
  expect(stage.view().index_parts.empty(), "the index is still one table");
  stage.world.run_for(1s);  // Until the servers have the new view, scans go on in the old index.
  const tessera_result next = read_page(cursor, 1);
  expect(next.status == TESSERA_LOST || (next.status == TESSERA_OK && next.repeated != 0),
         "the scan does not go on from its old place");
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
}

void a_lost_key_stays_lost_through_a_rehash(Stage& stage) {
  stage.must_reach("index rehashed");
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "sharp");
  smith.leave();
  stage.until_folded();
  const std::vector<Slot> slots = stage.image().slots(stage.view().copies.front());
  const uint64_t index = std::ranges::find_if(slots, &Slot::full) - slots.begin();
  lose_the_first_key(stage);
  // The slot might have held any of these, and they go to different tables.
  std::vector<std::string> doubtful{"sword"};
  for (int number = 0; doubtful.size() < 12; ++number) {
    const auto starts = stage.image().layout.buckets(KeyHash(key(number), stage.view().geometry().hash_seed));
    if (std::ranges::count(starts, index - (index % kBucketSlots)) != 0) doubtful.push_back(key(number));
  }
  rehash(stage);
  ClientProcess& reader = stage.client();
  for (const std::string& each : doubtful)
    expect(stage.finish(stage.start(reader, {.key = each})).status == TESSERA_LOST,
           "it is not called absent");
  stage.check_history();
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
}

// The sword's record is wiped in every block of its segment, so nothing says which key its slot holds.
void a_record_is_beyond_repair_when_the_index_must_grow(Stage& stage) {
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "sharp");
  smith.leave();
  stage.until_folded();
  const Segment segment = stage.image().segments(stage.view().copies.front()).front();
  for (uint32_t column = 0; column < segment.columns.size(); ++column)
    std::ranges::fill(stage.image().column(segment, column).first(kRecordHeaderBytes + 5), 'a' + column);
  ask_for_growth(stage);
  until_rehashed(stage);
  const auto expect_lost = [&] {
    expect(stage.finish(stage.start(stage.client(), {.key = "sword"})).status == TESSERA_LOST,
           "it is not called absent");
  };
  expect_lost();
  stage.await_whole();
  stage.home().kill();
  stage.until_failover();
  expect_lost();
  stage.check_history();
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
}

// A record that is only out of reach must keep its slot.
void a_segment_is_out_of_reach_when_the_index_must_grow(Stage& stage) {
  put_keys(stage, 0, 20);
  stage.until_folded();
  const Segment segment = stage.image().segments(stage.view().copies.front()).front();
  std::vector<ServerProcess*> paused;
  for (const Column& column : segment.columns) {
    ServerProcess* server = stage.image().server(column.member);
    if (server != &stage.home() && server != &stage.standby()) paused.emplace_back(server)->machine.pause();
  }
  expect(paused.size() > 1, "the story has made a segment unreadable");
  stage.world.run_for(1s);
  ask_for_growth(stage);
  stage.world.run_for(30s);
  expect(stage.view().rehashes == 0, "the resize waits for the servers");
  for (ServerProcess* server : paused) server->machine.resume();
  stage.await("the index grows soon after their return", [&] { return stage.view().rehashes != 0; }, 5s);
  stage.await_whole();
}

void set_slot(Stage& stage, SlotIndex index, Slot slot) {
  for (size_t copy = 0; copy < stage.view().copies.size(); ++copy) {
    overwrite(stage, {copy, stage.image().layout.slot(index), kWordBytes},
              bytes_of(slot.word() ^ stage.view().copies[copy].mask()));
  }
}

// As after some 10^11 inserts and deletes in each slot.
void every_empty_slot_has_run_out_of_versions(Stage& stage) {
  for (SlotIndex index{}; index < stage.view().slots(); ++index)
    set_slot(stage, index, Slot::unused(SlotVersion{kMaxVersion - index}));
  expect(stage.put(stage.client(), "sword", "sharp").status == TESSERA_OK, "an insert gets a new slot");
}

// As after some 2^46 writes of the key.
void a_key_runs_out_of_versions(Stage& stage) {
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "blunt");
  smith.leave();
  stage.until_folded();
  const ShardImage image = stage.image();
  const std::vector<Slot> slots = image.slots(stage.view().copies.front());
  const auto found = std::ranges::find_if(slots, &Slot::full);
  const std::string bytes = image.target(stage.view().copies.front(), *found).value();
  Record record = image.decode(bytes, found->address()).value();
  record.version = kLastValueVersion - 10U;
  record.replaced = record.version - 1U;
  record.key_tag = KeyHash("sword", image.geometry.hash_seed).tag();
  const Buffer frame = RecordCodec(image.geometry.hash_seed, ShardId{0}).encode_frame(record);
  RecordCodec::move_to_stripe(frame.data() + kFrameHeadBytes);
  // With one data column, the parity is a copy of it.
  const Segment segment = image.segments(stage.view().copies.front()).front();
  for (const uint32_t column : {0, 1})
    std::ranges::copy(record_of_frame(frame.bytes()), image.column(segment, column).begin());
  set_slot(stage, static_cast<SlotIndex>(found - slots.begin()),
           record.to_slot(found->fingerprint(), found->address()));

  ClientProcess& client = stage.client();
  Answer answer{.status = TESSERA_OK};
  for (int puts = 0; puts <= 10 && answer.status == TESSERA_OK; ++puts)
    answer = stage.finish(stage.start(client, putting("sword", std::to_string(puts))));
  expect(answer.status == TESSERA_FULL, "a put is refused");
  stage.remove(client, "sword");
  stage.put(client, "sword", "new");
}

template <bool kInThePause>
void the_keeper_dies_during_a_rehash(Stage& stage) {
  put_keys(stage, 0, 30);
  ask_for_growth(stage);
  stage.until_probe(kInThePause ? "index rehashed" : "rehash ready");
  stage.replace_keeper();
  put_keys(stage, 30, 120);
  await_rest(stage);
}

void the_home_dies_during_a_rehash(Stage& stage) {
  put_keys(stage, 0, 30);
  ask_for_growth(stage);
  stage.until_probe("rehash ready");
  stage.home().kill();
  put_keys(stage, 30, 120);
  await_rest(stage);
}

// With no keeper the index cannot grow, so the last keys that fit go to the overflow area.
void the_index_fills_to_its_last_slots(Stage& stage) {
  ClientProcess& writer = stage.client();
  stage.keeper().kill();
  std::vector<std::string> stored;
  const auto has_a_free_slot = [&](const std::string& name) {
    const std::vector<Slot> slots = stage.image().slots(stage.view().copies.front());
    return std::ranges::any_of(
        stage.image().layout.buckets(KeyHash(name, stage.view().geometry().hash_seed)), [&](SlotIndex start) {
          return !std::ranges::all_of(std::span(slots).subspan(start, kBucketSlots), &Slot::full);
        });
  };
  for (uint64_t number = 0; number < stage.view().slots() + 64; ++number) {
    Request put = putting(fmt::format("k{}", number), "v");
    put.timeout = 5ms;
    if (stage.finish(stage.start(writer, put)).status == TESSERA_OK) {
      stored.push_back(put.key);
    } else {
      expect(!has_a_free_slot(put.key), "a key is refused only if all its buckets are full");
    }
  }
  expect(stored.size() > stage.view().slots() * 92 / 100, "nearly every slot takes a key");
  ClientProcess& reader = stage.client();
  for (const std::string& key : stored)
    expect(stage.get(reader, key).value == "v", "a new client finds " + key);
}

}  // namespace

std::vector<Story> index_stories() {
  std::vector<Story> stories{
      {"TheIndexFillsToItsLastSlots",
       the_index_fills_to_its_last_slots,
       {.slots = 256, .log_bytes = 64 * kKiB},
       {"no_overflow_read"}},
      {"VersionsOutlastGrowthAndShrinking", versions_outlast_growth_and_shrinking, kFolding, {}},
      {"AnAnnouncedLoadNeedsNoRehash",
       an_announced_load_needs_no_rehash,
       {.fold_age_ms = 10, .extent_bytes = 64 * kKiB, .region_bytes = 4 * kMiB},
       {"announcement_unheard"}},
      {"AnAnnouncementLeavesRoomForAFailover",
       an_announcement_leaves_room_for_a_failover,
       {.k = 1, .m = 2, .servers = 7, .fold_age_ms = 10, .max_segments = 256, .region_bytes = 3 * kMiB},
       {"announcement_fills_the_view"}},
      {"AnAnnouncementCanBeWithdrawn", an_announcement_can_be_withdrawn, kFolding, {}},
      {"AnAnnouncementTakesNoRoomFromValues",
       an_announcement_takes_no_room_from_values,
       {.fold_age_ms = 10, .max_segments = 256},
       {}},
      {"KeysChangeJustBeforeThePause",
       keys_change_just_before_the_pause,
       kNotFolding,
       {"rehash_reads_open_chunks"}},
      {"KeysAreFoldedAndCleanedDuringRehashes", keys_are_folded_and_cleaned_during_rehashes, kFolding, {}},
      {"KeysAreDeletedAndFoldedDuringARehash",
       keys_are_deleted_and_folded_during_a_rehash,
       {.fold_age_ms = 1, .slots = 6144},
       {"rehash_misses_folds"}},
      {"RecordsOfAnEarlierIndexAreReplayedFoldedAndCleaned",
       records_of_an_earlier_index_are_replayed_folded_and_cleaned,
       kNotFolding,
       {"replay_across_rehash", "slots_never_move"}},
      {"AWriteIsInDoubtAcrossARehash",
       a_write_is_in_doubt_across_a_rehash,
       kFolding,
       {"doubt_ignores_rehash"}},
      {"AnUnpublishedNumberIsGivenOutAgainAfterARehash",
       an_unpublished_number_is_given_out_again_after_a_rehash,
       kNotFolding,
       {"fold_by_number"}},
      {"AScanSpansRehashes", a_scan_spans_rehashes, kFolding, {}},
      {"ALostKeyStaysLostThroughARehash",
       a_lost_key_stays_lost_through_a_rehash,
       kFolding,
       {"lost_in_one_table"}},
      {"ARecordIsBeyondRepairWhenTheIndexMustGrow",
       a_record_is_beyond_repair_when_the_index_must_grow,
       kFolding,
       {}},
      {"ASegmentIsOutOfReachWhenTheIndexMustGrow",
       a_segment_is_out_of_reach_when_the_index_must_grow,
       {.k = 3, .servers = 7, .fold_age_ms = 10},
       {}},
      {"EveryEmptySlotHasRunOutOfVersions", every_empty_slot_has_run_out_of_versions, kFolding, {}},
      {"AKeyRunsOutOfVersions", a_key_runs_out_of_versions, {.k = 1, .fold_age_ms = 10}, {}},
      {"TheKeeperDiesBeforeThePauseOfARehash", the_keeper_dies_during_a_rehash<false>, kFolding, {}},
      {"TheKeeperDiesInThePauseOfARehash", the_keeper_dies_during_a_rehash<true>, kFolding, {}},
      {"TheHomeDiesDuringARehash", the_home_dies_during_a_rehash, kFolding, {}},
  };
  // An index of format 3 is one table, which the same code moves whole.
  for (Story story : std::vector(stories)) {
    story.cast.created_at_format_3 = true;
    story.catches.clear();
    story.name += "InOneTable";
    stories.push_back(std::move(story));
  }
  stories.push_back({"AScanStartsAgainInAnIndexThatStaysOneTable",
                     a_scan_starts_again_in_an_index_that_stays_one_table,
                     {.fold_age_ms = 10, .created_at_format_3 = true},
                     {"scan_ignores_rehash"}});
  return stories;
}

}  // namespace tessera::sim
