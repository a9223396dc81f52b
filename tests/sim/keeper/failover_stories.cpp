#include "sim/audit.h"
#include "sim/probes.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

std::vector<Segment> segments(Stage& stage) { return stage.image().segments(stage.view().copies.front()); }

ServerProcess& holder_of_most_blocks(Stage& stage) {
  std::map<uint32_t, int> blocks;
  for (const Segment& segment : segments(stage)) {
    for (const Column& column : segment.columns)
      blocks[column.member] += stage.view().is_up(column.member) ? 1 : 0;
  }
  return *stage.image().server(
      std::ranges::max_element(blocks, {}, [](auto entry) { return entry.second; })->first);
}

// As after a lost packet: what follows on the same connection waits, and a new connection does not.
void a_probe_of_the_home_is_held_up(Stage& stage) {
  stage.put_some();
  stage.world.run_for(3s);
  const Epoch epoch = stage.view().epoch;
  Machine& home = stage.home().machine;
  home.link_delay = 250ms;
  stage.world.run_for(45ms);  // One probe leaves in this time.
  home.link_delay = 0ms;
  stage.world.run_for(2s);
  expect(stage.view().epoch == epoch, "the home is not taken for dead");
}

void one_is_paused_while_stripes_are_written_and_another_crashes(Stage& stage) {
  stage.must_reach("narrow segment");
  ServerProcess& paused = *stage.bystanders().front();
  paused.machine.pause();
  stage.world.run_for(1s);
  stage.put_some();
  stage.until_folded();
  holder_of_most_blocks(stage).kill();
  paused.machine.resume();
  expect(stage.get(stage.client(), "item0").status == TESSERA_OK, "one crash loses no key");
}

void one_is_paused_while_blocks_are_rebuilt_and_another_crashes(Stage& stage) {
  stage.must_reach("checkpoints written");
  stage.put_some();
  stage.until_folded();
  ServerProcess& paused = *stage.bystanders().front();
  paused.machine.pause();
  stage.world.run_for(3s);
  holder_of_most_blocks(stage).kill();
  paused.machine.resume();
  expect(stage.get(stage.client(), "item0").status == TESSERA_OK, "one crash loses no key");
}

void narrow_segments_are_widened(Stage& stage) {
  stage.must_reach("narrow segment");
  ServerProcess& paused = *stage.bystanders().front();
  paused.machine.pause();
  stage.world.run_for(1s);
  stage.put_some();
  stage.until_folded();
  const auto all_have = [&](uint32_t k) {
    return std::ranges::all_of(segments(stage), [k](const Segment& each) { return each.k == k; });
  };
  expect(all_have(1), "two servers take a 1+1 code");
  paused.machine.resume();
  stage.await("every segment has the full code", [&] { return all_have(2); });
  await_rest(stage);
}

void the_heir_crashes_and_the_paused_home_wakes(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  ServerProcess& paused = stage.home();
  paused.machine.pause();
  stage.await("the heir is active", [&] { return &stage.home() != &paused && stage.view().active; });
  stage.home().kill();
  paused.machine.resume();
}

void all_but_the_home_are_cut_off_during_a_planned_move(Stage& stage) {
  stage.must_reach("replayed");
  stage.waive_quorum();
  stage.put_some();
  ServerProcess& first = stage.home();
  // Moving the home back first puts a new standby on the server that is the home for now.
  ServerProcess& second = stage.standby();
  stage.hold(stage.keeper(), first);
  stage.until_failover();
  stage.release(stage.keeper(), first);
  stage.await("a standby is beside the home", [&] {
    return std::ranges::count(stage.copy_servers(ShardId{0}), second.role.address) == 2 &&
           stage.view().active;
  });
  for (ServerProcess& server : stage.servers) {
    if (&server != &second) server.machine.pause();
  }
  stage.world.run_for(2s);
  second.kill();
  for (ServerProcess& server : stage.servers) {
    if (&server != &second) server.machine.resume();
  }
}

void a_failover_keeps_the_copies_in_different_racks(Stage& stage) {
  stage.put_some();
  stage.home().kill();
  const Epoch epoch = stage.view().epoch;
  stage.await("the failover has ended", [&] { return stage.view().epoch > epoch && stage.view().active; });
  expect(stage.home().domain() != stage.standby().domain(), "the copies are in different racks");
}

void a_failover_loses_touch_with_the_only_other_rack(Stage& stage) {
  stage.waive_quorum();
  stage.put_some();
  // Two servers are in the first rack, and one of them has a copy.
  ServerProcess& apart = stage.servers[0].domain() == stage.home().domain() ? stage.standby() : stage.home();
  ServerProcess& third = *stage.bystanders().back();
  apart.kill();
  stage.until_probe("fenced");
  third.kill();
  third.start();
  stage.await("the failover has ended", [&] { return stage.view().active; });
  expect(stage.home().domain() != stage.standby().domain(), "the copies are in different racks");
}

void a_failover_is_interrupted_again_and_again(Stage& stage) {
  stage.put_some();
  stage.home().kill();
  // Each try takes a new copy, and the one other server has room for about twenty.
  for (int tries = 0; tries < 30; ++tries) {
    stage.until_probe("log given");
    stage.replace_keeper();
  }
  stage.await("the shard serves again", [&] { return stage.view().active; });
}

void a_segment_that_was_never_used_loses_its_servers(Stage& stage) {
  stage.put_some();
  stage.until_probe("stripes sent");
  stage.replace_keeper();
  for (ServerProcess* server : stage.bystanders()) {
    server->kill();
    server->start();
  }
  stage.await_whole();
}

void a_keeper_dies_between_two_checkpoints(Stage& stage) {
  stage.client("sword").leave();
  stage.until_probe("stripes written");
  stage.hold(stage.keeper(), stage.standby(1));
  stage.world.run_for(1ms);
  stage.replace_keeper();
  stage.home().kill();
  stage.until_failover();
  stage.until_folded();
  expect(stage.get(stage.client(), "sword").status == TESSERA_OK, "the key survives");
}

void a_keeper_and_a_server_die_while_stripes_are_written(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  stage.keeper().machine.pause();
  stage.put_some(6);
  stage.keeper().machine.resume();
  ServerProcess& holder = *stage.image().server(segments(stage).back().columns.back().member);
  // One column of the next stripes arrives, and no other.
  stage.until_probe("stripes sent");
  for (const ServerProcess& server : stage.servers) {
    if (&server != &holder) stage.hold(stage.keeper(), server);
  }
  stage.world.run_for(1ms);
  stage.replace_keeper();
  holder.lose_power();
  stage.await_whole();
  holder.start();
  await_rest(stage);
}

void a_keeper_dies_as_it_records_a_rebuilt_block(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  const Segment segment = segments(stage).front();
  const auto holds_only_a_block = [&](const Column& column) {
    return std::ranges::count(stage.view().copies, column.member, &Copy::member) == 0;
  };
  stage.image().server(std::ranges::find_if(segment.columns, holds_only_a_block)->member)->kill();
  stage.until_probe("block moved");
  stage.hold(stage.keeper(), stage.standby());
  stage.world.run_for(1ms);
  stage.keeper().kill();
  expect(!stage.run(stage.inspect()).whole, "it is not whole while the standby lacks the new block");
  stage.replace_keeper();
  stage.await_whole();
}

// The keeper is about to change the table of segments at that probe.
void expect_the_home_to_change_last(Stage& stage, std::string_view probe) {
  stage.until_probe(probe);
  const std::vector<Segment> before = segments(stage);
  const auto changed = [&] {
    return !std::ranges::equal(segments(stage), before, {}, &Segment::columns, &Segment::columns);
  };
  stage.hold(stage.keeper(), stage.standby());
  expect(!stage.world.run_until(changed, 50ms), "the home's table waits for the standby's");
  stage.release(stage.keeper(), stage.standby());
  expect(stage.world.run_until(changed, 50ms), "the home's table follows the standby's");
}

void the_standby_is_slow_to_record_a_rebuilt_block(Stage& stage) {
  stage.client("sword").leave();
  stage.until_folded();
  stage.image().server(segments(stage).front().columns.front().member)->kill();
  expect_the_home_to_change_last(stage, "block moved");
}

void the_standby_is_slow_to_erase_a_cleaned_segment(Stage& stage) {
  stage.put_some(2);
  stage.until_folded();
  stage.replace_keeper();
  expect_the_home_to_change_last(stage, "segment cleaned");
}

void a_poll_is_interrupted_just_after_a_write(Stage& stage) {
  const char* report = &stage.home().region()[Directory(stage.view().geometry()).report(ShardId{0})];
  ClientProcess& client = stage.client();
  stage.world.run_for(1s);
  stage.hold(stage.standby(), stage.keeper());
  stage.put(client, "sword", "sharp");
  const int64_t written_ms = stage.keeper().machine.wall_ms();
  stage.await("a report is newer", [&] { return load<Report>(report).written_at_ms > written_ms; });
  expect(load<Report>(report).log_bytes > 0, "a report that is newer than a write counts it in the log");
}

void a_write_falls_between_two_reports(Stage& stage) {
  const char* report = &stage.home().region()[Directory(stage.view().geometry()).report(ShardId{0})];
  stage.world.run_for(1s);
  stage.client("sword");
  const int64_t written_ms = stage.keeper().machine.wall_ms();
  stage.await("a report is newer", [&] { return load<Report>(report).written_at_ms > written_ms; });
  expect(load<Report>(report).log_bytes > 0, "a report that is newer than a write counts it in the log");
}

void a_chunk_stays_open_on_the_standby_alone(Stage& stage) {
  const char* report = &stage.home().region()[Directory(stage.view().geometry()).report(ShardId{0})];
  const ClientProcess& client = stage.client("sword", 10s);
  stage.hold(client, stage.standby());
  stage.until_folded();
  const int64_t folded_ms = stage.keeper().machine.wall_ms();
  stage.await("a report is newer", [&] { return load<Report>(report).written_at_ms > folded_ms; });
  expect(!stage.image().logged(stage.view().copies.at(1)).empty(), "the standby still has the frame");
  expect(load<Report>(report).log_bytes > 0, "the report counts what a failover would replay");
  stage.await("the logs are empty", [&] { return load<Report>(report).log_bytes == 0; });
  expect(stage.image().logged(stage.view().copies.at(1)).empty(), "the frame is gone by then");
  stage.release(client, stage.standby());
}

void etcd_is_restored_before_the_servers_hear_of_an_edit(Stage& stage) {
  stage.must_reach("no quorum of voters");
  const Etcd::Disk backup = stage.etcd.disk();
  for (const ServerProcess& server : stage.servers) stage.hold(stage.keeper(), server);
  stage.edit([](Spec& spec) { spec.tuning.garbage_percent = 50; });
  stage.world.run_for(1s);
  stage.etcd.restore(backup);
  stage.recover_etcd();
  for (const ServerProcess& server : stage.servers) stage.release(stage.keeper(), server);
  stage.edit([](Spec& spec) { spec.tuning.garbage_percent = 70; });
  stage.await("the last edit is in force", [&] { return stage.view().spec.tuning.garbage_percent == 70; });
}

void cleaning_finds_every_extent_taken(Stage& stage) {
  stage.put_some(2);
  stage.until_folded();
  stage.replace_keeper();
  stage.until_probe("segment cleaned");
  stage.client("sword").leave();
  stage.until_folded();
  expect(segments(stage).size() == 2, "survivors and fresh records are in two segments");
  stage.replace_keeper();
  const Geometry& geometry = stage.view().geometry();
  for (ServerProcess& server : stage.servers) {
    for (uint64_t extent = 0; extent < server.region().size() / geometry.extent_bytes; ++extent) {
      char* entry = &server.region()[Directory(geometry).extent_entry(extent)];
      if (load<ExtentEntry>(entry).free()) store(entry, ExtentEntry(ShardId{1}, ExtentEntry::Use::kBlock, 0));
    }
  }
  stage.await("the two segments are one", [&] { return segments(stage).size() == 1; });
}

void a_keeper_dies_before_it_moves_the_live_slots(Stage& stage) {
  stage.put_some();
  for (int deaths = 0; deaths < 3; ++deaths) {
    stage.until_probe("checkpoints written");
    stage.hold(stage.keeper(), stage.home());
    stage.replace_keeper();
  }
  await_rest(stage);
  stage.world.run_for(2s);
  const ProbeWatch watch([&](std::string_view name) { stage.world.fail(fmt::format("no rest: {}", name)); });
  stage.world.run_for(5s);
}

// The new group's servers start out paused.
std::vector<ServerProcess*> ask_for_a_move_to_a_new_group(Stage& stage) {
  std::vector<ServerProcess*> added;
  while (added.size() < 3) {
    added.push_back(&stage.add_server({.group = 1}));
    added.back()->machine.pause();
  }
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = true;
    for (const ServerProcess* server : added) spec.servers.push_back(server->role);
  });
  return added;
}

void a_shard_is_to_move_to_a_group_that_is_out_of_reach(Stage& stage) {
  stage.put_some();
  const uint64_t serial = stage.view().spec.serial;
  const std::vector<ServerProcess*> added = ask_for_a_move_to_a_new_group(stage);
  stage.await("the move is committed", [&] { return stage.view().spec.serial > serial; });
  stage.world.run_for(2s);
  stage.put_some(2);
  for (ServerProcess* server : added) server->machine.resume();
}

void the_reply_is_lost_to_the_commit_that_starts_a_move(Stage& stage) {
  stage.must_reach("commit failed");
  Machine& keeper = stage.keeper().machine;
  const uint64_t serial = stage.view().spec.serial;
  stage.on_view = [&](const View& /*view*/) { stage.network.block(stage.etcd.machine(), keeper); };
  for (ServerProcess* server : ask_for_a_move_to_a_new_group(stage)) server->machine.resume();
  stage.await("the move is committed", [&] { return stage.view().spec.serial > serial; });
  stage.on_view = nullptr;
  stage.put_some();
  stage.until_folded();
  stage.network.unblock(stage.etcd.machine(), keeper);
  stage.world.run_for(5s);
}

void etcd_is_lost_before_a_shard_has_moved_to_its_new_group(Stage& stage) {
  stage.must_reach("servers are ahead of etcd");
  stage.put_some();
  stage.add_keeper();
  const std::vector<ServerProcess*> added = ask_for_a_move_to_a_new_group(stage);
  stage.world.run_for(2s);
  // Without the spec, etcd itself would refuse a first view.
  stage.etcd.restore({.items = {*stage.etcd.disk().items.find(kSpecKey)}});
  // The other keeper knows nothing of the shard.
  stage.keepers.front().kill();
  for (ServerProcess* server : added) server->machine.resume();
  stage.world.run_for(3s);
  expect(!stage.etcd.disk().items.contains(view_key(ShardId{0})),
         "no keeper lays the shard out a second time");
  stage.recover_etcd();
  stage.await_whole();
}

// ---- Damage ----

void scrub(Stage& stage) {
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  stage.await_status("the scrub has ended",
                     [](const ClusterStatus& status) { return status.total.scrubs_done == 1; });
}

void flip_a_full_slot(Stage& stage, size_t which_copy) {
  const ShardImage image = stage.image();
  const Copy& copy = stage.view().copies[which_copy];
  const std::vector<Slot> slots = image.slots(copy);
  const uint64_t index = std::ranges::find_if(slots, &Slot::full) - slots.begin();
  image.server(copy.member)
      ->region()[image.layout.locate(copy, image.layout.slot(static_cast<SlotIndex>(index)))] ^= 0x10;
}

// Flips a bit in the header of the record in a copy's log that holds `text`, and whose key comes just before.
void flip_a_logged_header(Stage& stage, size_t copy_index, const std::string& key, const std::string& text) {
  const ShardImage image = stage.image();
  const Copy& copy = stage.view().copies.at(copy_index);
  const size_t at =
      image.read(copy, image.layout.log(RecordAddress{0}), image.geometry.log_bytes).find(key + text);
  expect(at != std::string::npos, "the record is in the log");
  image.server(copy.member)->region()[image.layout.locate(copy, image.layout.log(RecordAddress{at - 1}))] ^=
      1;
}

void the_log_of_a_client_that_died_is_damaged(Stage& stage) {
  stage.must_reach("client cut for an open chunk");
  ClientProcess& client = stage.client();
  stage.put(client, "sword", "sharp");
  stage.put(client, "shield", "round");
  client.kill();
  flip_a_logged_header(stage, 0, "sword", "sharp");
  stage.await_status("the log is empty", [&](const ClusterStatus& status) { return status.total.keys == 2; });
}

void the_heirs_log_is_damaged_in_a_dead_record(Stage& stage) {
  stage.must_reach("frame repaired by its trailer");
  ClientProcess& client = stage.client();
  stage.put(client, "sword", "blunt");
  stage.put(client, "sword", "sharp");
  stage.put(client, "shield", "round");
  client.leave();
  stage.world.run_for(200ms);
  flip_a_logged_header(stage, 1, "sword", "blunt");
  stage.home().kill();
  stage.until_failover();
}

void the_heirs_log_is_damaged_before_a_planned_move(Stage& stage) {
  stage.must_reach("frame repaired by its trailer");
  stage.begin_to_drain_the_home();
  const View before = stage.view();
  ClientProcess& client = stage.client();
  stage.put(client, "sword", "blunt");
  stage.put(client, "sword", "sharp");
  expect(stage.view().epoch == before.epoch, "the move has not begun");
  flip_a_logged_header(stage, 1, "sword", "sharp");
  stage.await_status("the home has moved",
                     [&](const ClusterStatus&) { return stage.view().replayed_epoch > before.epoch; });
}

void a_half_freed_chunk_has_a_frame_that_was_never_published(Stage& stage) {
  ClientProcess& smith = stage.client("sword");
  stage.until_folded();
  stage.start(smith, putting("sword", std::string(500, 's')));
  stage.until_probe("logged");
  smith.machine.pause();
  const ShardImage image = stage.image();
  const Copy heir = stage.view().copies.at(1);
  for (uint32_t unit = 0; unit < image.layout.log_units(); ++unit) {
    char* entry =
        &image.server(heir.member)->region()[image.layout.locate(heir, CopyLayout::chunk_entry(unit))];
    if (ChunkEntry(load<Word>(entry) ^ heir.mask()).units() == 0) store(entry, heir.mask());
  }
  stage.home().kill();
  smith.kill();
  // Others will write there, and whether they come before the next fold is chance.
  stage.until_probe("replayed");
  expect(
      std::ranges::none_of(image.slots(heir), [](Slot slot) { return slot.full() && slot.length() > 500; }),
      "no slot points into the free units");
  stage.await("the failover has ended", [&] { return stage.view().active; });
  stage.put_some(60, 100);
  stage.until_folded();
  expect(stage.get(stage.client(), "sword").status == TESSERA_OK, "the key is not lost");
}

void a_take_that_failed_overlaps_a_record_that_only_the_home_has_whole(Stage& stage) {
  stage.must_reach("frame repaired by its trailer");
  stage.begin_to_drain_the_home();
  const ShardImage image = stage.image();
  const Copy heir = stage.view().copies.at(1);
  const auto byte = [&](uint64_t offset) {
    return &image.server(heir.member)->region()[image.layout.locate(heir, CopyOffset{offset})];
  };
  const auto entry = [&](uint32_t unit) { return byte(CopyLayout::chunk_entry(unit)); };
  uint64_t at = 0;
  uint32_t unit = 0;
  for (int tries = 0; unit < 3; ++tries) {
    ClientProcess& client = stage.client();
    const std::string value = fmt::format("sharp{}", tries);
    stage.put(client, "sword", value);
    at = image.read(heir, image.layout.log(RecordAddress{0}), image.geometry.log_bytes).find(value);
    unit = static_cast<uint32_t>(at / image.geometry.log_unit_bytes);
  }
  stage.await("the home is about to move",
              [&] { return !stage.view().active && stage.view().copies.size() > 2; });
  expect(ChunkEntry(load<Word>(entry(unit)) ^ heir.mask()).units() > 0, "the record is still in the log");
  std::memset(byte(image.layout.log(RecordAddress{at})), 0, 6);
  // Three chunks that are given together, and slowly, because two have a frame to repair. The last is an
  // abandoned take, which wanted the record's unit too.
  for (const uint32_t back : {3U, 2U}) {
    const Buffer frame =
        RecordCodec(image.geometry.hash_seed, ShardId{0})
            .encode_frame(
                {.slot = SlotIndex{1000 + back}, .version = SlotVersion{2}, .key = "junk", .value = "junk"});
    RecordCodec::mark_frame(frame.writable(), back, 0);
    frame.writable()[frame.size() / 2] ^= 1;
    append(byte(image.layout.log(RecordAddress{(unit - back) * image.geometry.log_unit_bytes})),
           frame.bytes());
  }
  for (const uint32_t back : {3U, 2U, 1U}) {
    store(byte(image.layout.chunk_fill(unit - back)), ChunkFill());
    store(entry(unit - back),
          ChunkEntry::opened(back, back == 1 ? 2 : 1, 1).closed(std::nullopt).word() ^ heir.mask());
  }
  stage.await("it serves", [&] { return stage.view().active; });
  stage.world.run_for(1ms);
}

void the_epoch_words_are_damaged(Stage& stage) {
  ClientProcess& client = stage.client("sword");
  const uint64_t at = Directory(stage.view().geometry()).signs(ShardId{0});
  for (ServerProcess* server : {&stage.home(), &stage.standby()}) server->region()[at] ^= 64;
  stage.put(client, "sword", "sharp");
  stage.expect_value("sword", "sharp");
}

void a_data_block_is_damaged(Stage& stage) {
  stage.must_reach("read around a damaged block");
  stage.put_some();
  stage.until_folded();
  stage.image().column(segments(stage).front(), 0)[40] ^= 1;
  ClientProcess& reader = stage.client();
  for (const std::string& key : stage.ledger.keys()) stage.get(reader, key);
  scrub(stage);
  expect(stage.run(stage.inspect()).total.repairs == 1, "the scrub reports one repair");
}

void a_parity_block_is_damaged(Stage& stage) {
  stage.must_reach("parity repaired");
  stage.put_some();
  stage.until_folded();
  stage.image().column(segments(stage).front(), 2)[40] ^= 1;
  scrub(stage);
  expect(stage.run(stage.inspect()).total.repairs == 1, "the scrub reports one repair");
}

void a_checkpoint_is_damaged(Stage& stage) {
  stage.must_reach("checkpoint slot repaired");
  stage.put_some();
  stage.until_folded();
  flip_a_full_slot(stage, 1);
  scrub(stage);
  expect(stage.run(stage.inspect()).total.repairs == 1, "the scrub reports one repair");
}

void the_live_index_is_damaged(Stage& stage) {
  stage.must_reach("live slot damaged");
  stage.put_some();
  stage.until_folded();
  flip_a_full_slot(stage, 0);
  ClientProcess& reader = stage.client();
  for (const std::string& key : stage.ledger.keys()) stage.get(reader, key);
  stage.await_whole();
}

// ---- Beyond the promise ----

void too_many_are_silent_and_a_get_has_a_short_deadline(Stage& stage) {
  stage.must_reach("decoded from parity");
  stage.put_some();
  stage.until_folded();
  const std::vector<ServerProcess*> victims = stage.bystanders();
  for (ServerProcess* victim : victims) victim->machine.pause();
  stage.world.run_for(1s);
  ClientProcess& reader = stage.client();
  int lost = 0;
  for (const std::string& key : stage.ledger.keys()) {
    const Answer answer = stage.finish(stage.start(reader, {.key = key, .timeout = 2500ms}));
    expect(answer.status == TESSERA_OK || answer.status == TESSERA_LOST,
           "the cause is named: " + answer.message);
    lost += answer.status == TESSERA_LOST ? 1 : 0;
  }
  expect(lost > 0, "the story hid some key");
  for (ServerProcess* victim : victims) victim->machine.resume();
  stage.await_whole();
}

void too_many_are_lost_and_the_operator_accepts_it(Stage& stage) {
  ClientProcess& reader = stage.client();
  const Request poll{.key = "item0", .polls = true};
  stage.finish(stage.start(reader, poll));
  stage.put_some();
  stage.until_folded();
  const std::array victims{&stage.home(), &stage.standby()};
  for (ServerProcess* victim : victims) victim->kill();
  expect(stage.finish(stage.start(reader, {.key = "item0"})).status == TESSERA_LOST,
         "a lost key is reported as lost");
  for (ServerProcess* victim : victims) victim->start();
  stage.accept_loss();
  stage.await_whole();
  // A reader that is still finding the new view gives no absence, so it polls twice.
  for (int i = 0; i < 2; ++i) stage.finish(stage.start(reader, poll));
  stage.ledger.history.clear();
  expect(stage.get(reader, "item0").status == TESSERA_ABSENT, "a key that was given up is absent");
  stage.put_some();
  await_rest(stage);
}

// The log is copied in about six batches, and a connection breaks after each.
void a_long_failover_keeps_losing_its_connections(Stage& stage) {
  stage.must_reach("chunk given by an earlier try");
  stage.put_some(120, 590);
  const ServerProcess& heir = stage.standby();
  stage.network.weather.window_bytes = 256;
  stage.keeper().machine.link_delay = 4ms;
  stage.home().kill();
  bool has_given = false;
  const ProbeWatch watch(
      [&](std::string_view probe) { has_given = has_given || probe == "some of the log given"; });
  const auto has_ended = [&] { return stage.view().active && &stage.home() == &heir; };
  for (int breaks = 0; !has_ended(); ++breaks) {
    expect(breaks < 12, "no try repeats the work of another");
    stage.world.run_until([&] { return has_given || has_ended(); }, 5s);
    if (std::exchange(has_given, false))
      stage.network.reset_connections(heir.machine, &stage.keeper().last_worker());
  }
  stage.network.weather.window_bytes = kMiB;
  stage.keeper().machine.link_delay = {};
  stage.await_whole();
  stage.home().kill();
  stage.until_failover();
}

// The published view has three voters, which are all up. But the next keeper will go by the one in etcd, and
// the home and the dead newcomer are a quorum of its four.
void a_voter_dies_as_it_joins(Stage& stage) {
  stage.put_some();
  ServerProcess& newcomer = *stage.bystanders().back();
  newcomer.kill();
  stage.world.run_for(1s);
  stage.await_whole();
  const RegionOffset at = Directory(stage.view().geometry()).promise(ShardId{0});
  const Word before = load<Word>(&stage.home().region()[at]);
  newcomer.start();
  const Bytes region = bytes_in(stage.home().region());
  expect(stage.world.run_until([&] { return load<Word>(&region[at]) != before; }, 5s), "a view is announced");
  stage.keeper().machine.pause();
  newcomer.kill();
  expect(!stage.run(stage.inspect()).whole, "status does not call the cluster whole");
  stage.keeper().machine.resume();
  stage.await_whole();
  stage.home().kill();
  stage.until_failover();
}

// No server hears of the view in which it votes, so status cannot see that one.
void a_voter_and_the_keeper_die_as_it_joins(Stage& stage) {
  stage.put_some();
  ServerProcess& newcomer = *stage.bystanders().back();
  newcomer.kill();
  stage.world.run_for(1s);
  stage.await_whole();
  newcomer.start();
  expect(stage.world.run_until([&] { return stage.view().voters.size() == 4; }, 5s), "it gets a vote");
  stage.keeper().lose_power();
  newcomer.kill();
  expect(!stage.run(stage.inspect()).whole, "status does not call the cluster whole");
  stage.keeper().start();
  stage.await_whole();
  stage.home().kill();
  stage.until_failover();
}

// The keeper drops the silent server before it misses the rack, whose servers would then get a vote each.
void a_rack_dies_just_before_a_server_is_dropped(Stage& stage) {
  stage.put_some();
  stage.await_whole();
  ServerProcess& silent = stage.servers[2];
  const uint32_t member = stage.view().member_at(silent.role.address)->id;
  stage.hold(stage.keeper(), silent);
  stage.world.run_for(stage.view().spec.tuning.silence_ms * 1ms * 3 / 4);
  for (const size_t i : {0, 1}) stage.servers[i].lose_power();
  expect(stage.world.run_until([&] { return !stage.view().is_up(member); }, 5s), "the silent one is dropped");
  stage.release(stage.keeper(), silent);
  for (const size_t i : {0, 1}) stage.servers[i].start();
  stage.await_whole();
}

}  // namespace

std::vector<Story> failover_stories() {
  constexpr Stage::Cast kFolding{.fold_age_ms = 10};
  constexpr Stage::Cast kNoSpare{.servers = 3, .fold_age_ms = 10};
  return {
      {"ALongFailoverKeepsLosingItsConnections",
       a_long_failover_keeps_losing_its_connections,
       {.fold_age_ms = 60'000,
        .slots = 512,
        .log_bytes = 128 * kKiB,
        .log_unit_bytes = 2048,
        .extent_bytes = 16 * kKiB},
       {}},
      {"AVoterAndTheKeeperDieAsItJoins", a_voter_and_the_keeper_die_as_it_joins, {.servers = 4}, {}},
      {"ARackDiesJustBeforeAServerIsDropped",
       a_rack_dies_just_before_a_server_is_dropped,
       {.servers = 4, .racks = "aabc"},
       {}},
      {"AVoterDiesAsItJoins", a_voter_dies_as_it_joins, {.servers = 4}, {}},
      {"AProbeOfTheHomeIsHeldUp", a_probe_of_the_home_is_held_up, {}, {"one_probe"}},
      {"OneIsPausedWhileStripesAreWrittenAndAnotherCrashes",
       one_is_paused_while_stripes_are_written_and_another_crashes,
       kNoSpare,
       {"no_narrowing"}},
      {"OneIsPausedWhileBlocksAreRebuiltAndAnotherCrashes",
       one_is_paused_while_blocks_are_rebuilt_and_another_crashes,
       kNoSpare,
       {"rebuild_beside"}},
      {"NarrowSegmentsAreWidened", narrow_segments_are_widened, kNoSpare, {}},
      {"TheHeirCrashesAndThePausedHomeWakes",
       the_heir_crashes_and_the_paused_home_wakes,
       kFolding,
       {"no_retired"}},
      {"AllButTheHomeAreCutOffDuringAPlannedMove",
       all_but_the_home_are_cut_off_during_a_planned_move,
       {},
       {"one_server"}},
      {"AFailoverKeepsTheCopiesInDifferentRacks",
       a_failover_keeps_the_copies_in_different_racks,
       {.servers = 6, .racks = "abbccd"},
       {}},
      {"AFailoverLosesTouchWithTheOnlyOtherRack",
       a_failover_loses_touch_with_the_only_other_rack,
       {.k = 1, .servers = 4, .racks = "aabc"},
       {}},
      // Only with these voters is there a quorum for a view that has both copies in one rack.
      {"AFailoverLosesTouchWithTheOnlyOtherRackAndKeepsItsQuorum",
       a_failover_loses_touch_with_the_only_other_rack,
       {.k = 1, .servers = 4, .racks = "aabc", .spare_voters = 2},
       {"settle_for_rack"}},
      {"AFailoverIsInterruptedAgainAndAgain", a_failover_is_interrupted_again_and_again, {.servers = 3}, {}},
      {"ASegmentThatWasNeverUsedLosesItsServers",
       a_segment_that_was_never_used_loses_its_servers,
       {.fold_age_ms = 500},
       {}},
      {"AKeeperDiesBetweenTwoCheckpoints",
       a_keeper_dies_between_two_checkpoints,
       {.m = 2, .fold_age_ms = 10},
       {"live_by_address"}},
      {"AKeeperAndAServerDieWhileStripesAreWritten",
       a_keeper_and_a_server_die_while_stripes_are_written,
       kFolding,
       {}},
      {"EtcdIsRestoredBeforeTheServersHearOfAnEdit",
       etcd_is_restored_before_the_servers_hear_of_an_edit,
       {},
       {}},
      {"CleaningFindsEveryExtentTaken", cleaning_finds_every_extent_taken, kFolding, {}},
      {"AKeeperDiesBeforeItMovesTheLiveSlots",
       a_keeper_dies_before_it_moves_the_live_slots,
       {.fold_age_ms = 200},
       {}},
      {"EtcdIsLostBeforeAShardHasMovedToItsNewGroup",
       etcd_is_lost_before_a_shard_has_moved_to_its_new_group,
       {},
       {"lay_out_twice", "overlook_traces"}},
      {"AKeeperDiesAsItRecordsARebuiltBlock",
       a_keeper_dies_as_it_records_a_rebuilt_block,
       {.fold_age_ms = 500},
       {"home_table_first"}},
      {"TheStandbyIsSlowToRecordARebuiltBlock",
       the_standby_is_slow_to_record_a_rebuilt_block,
       {.servers = 7, .fold_age_ms = 10},
       {}},
      {"TheStandbyIsSlowToEraseACleanedSegment",
       the_standby_is_slow_to_erase_a_cleaned_segment,
       kFolding,
       {}},
      {"APollIsInterruptedJustAfterAWrite", a_poll_is_interrupted_just_after_a_write, {}, {}},
      {"AChunkStaysOpenOnTheStandbyAlone",
       a_chunk_stays_open_on_the_standby_alone,
       {.fold_age_ms = 100},
       {"report_ignores_standbys"}},
      {"AWriteFallsBetweenTwoReports", a_write_falls_between_two_reports, {}, {}},
      {"AShardIsToMoveToAGroupThatIsOutOfReach", a_shard_is_to_move_to_a_group_that_is_out_of_reach, {}, {}},
      {"TheReplyIsLostToTheCommitThatStartsAMove",
       the_reply_is_lost_to_the_commit_that_starts_a_move,
       kFolding,
       {}},
      {"TheLogOfAClientThatDiedIsDamaged", the_log_of_a_client_that_died_is_damaged, kFolding, {}},
      {"TheHeirsLogIsDamagedInADeadRecord", the_heirs_log_is_damaged_in_a_dead_record, {}, {}},
      {"TheHeirsLogIsDamagedBeforeAPlannedMove", the_heirs_log_is_damaged_before_a_planned_move, {}, {}},
      {"AHalfFreedChunkHasAFrameThatWasNeverPublished",
       a_half_freed_chunk_has_a_frame_that_was_never_published,
       {.fold_age_ms = 1000},
       {"replay_in_free_units"}},
      {"ATakeThatFailedOverlapsARecordThatOnlyTheHomeHasWhole",
       a_take_that_failed_overlaps_a_record_that_only_the_home_has_whole,
       {},
       {"give_overlap"}},
      {"TheEpochWordsAreDamaged", the_epoch_words_are_damaged, {}, {}},
      {"ADataBlockIsDamaged", a_data_block_is_damaged, kFolding, {}},
      {"AParityBlockIsDamaged", a_parity_block_is_damaged, kFolding, {}},
      {"ACheckpointIsDamaged", a_checkpoint_is_damaged, kFolding, {}},
      {"TheLiveIndexIsDamaged", the_live_index_is_damaged, kFolding, {}},
      {"TooManyAreSilentAndAGetHasAShortDeadline",
       too_many_are_silent_and_a_get_has_a_short_deadline,
       {.k = 3, .servers = 4},
       {}},
      {"TooManyAreLostAndTheOperatorAcceptsIt", too_many_are_lost_and_the_operator_accepts_it, kFolding, {}},
  };
}

}  // namespace tessera::sim
