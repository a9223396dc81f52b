#include "sim/audit.h"
#include "sim/flips.h"
#include "sim/probes.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

// Leaves the request's record in the standbys' logs, and its publish on the way for as long as it is held.
Stage::Pending stall_after_logging(Stage& stage, ClientProcess& client, Request request) {
  Stage::Pending pending = stage.start(client, std::move(request));
  stage.until_probe("logged");
  stage.hold(client, stage.home());
  return pending;
}

void two_purchases_race(Stage& stage) {
  const tessera_version unsold = stage.put(stage.client(), "sword", "unsold").version;
  const auto buy = [&](const char* buyer) {
    return Request{.op = TESSERA_PUT,
                   .key = "sword",
                   .value = buyer,
                   .condition = TESSERA_IF_VERSION,
                   .version = unsold};
  };
  const auto slow = stall_after_logging(stage, stage.client(), buy("ann"));
  expect(stage.finish(stage.start(stage.client(), buy("bo"))).status == TESSERA_OK, "the second buyer wins");
  stage.home().kill();
  expect(stage.finish(slow).status == TESSERA_CONFLICT, "the first buyer loses");
}

void two_deletes_race(Stage& stage) {
  stage.put(stage.client(), "sword", "unsold");
  ClientProcess& ann = stage.client("ann");
  const auto slow = stall_after_logging(stage, ann, {.op = TESSERA_DELETE, .key = "sword"});
  expect(stage.remove(stage.client(), "sword").status == TESSERA_OK, "the quick delete removes the key");
  stage.world.run_for(1500ms);
  stage.release(ann, stage.home());
  expect(stage.finish(slow).status != TESSERA_OK, "the slow delete does not claim to have removed it too");
}

// An update that claims the slot beside its first read, and releases the claim because it keeps the value.
Stage::Pending start_idle_update(Stage& stage, ClientProcess& client) {
  return stage.start(client, {.op = TESSERA_UPDATE, .key = "sword", .action = TESSERA_KEEP});
}

// A writer has logged its record, and must keep its number although a release of another claim comes late.
void expect_a_late_release_to_be_harmless(Stage& stage, const ClientProcess& releaser) {
  ClientProcess& bo = stage.client("bo");
  const auto slow = stall_after_logging(stage, bo, putting("sword", "bo"));
  stage.release(releaser, stage.home());
  stage.world.run_for(50ms);
  stage.put(stage.client(), "sword", "cy");
  audit_copies(stage);
  stage.release(bo, stage.home());
  expect(stage.finish(slow).status == TESSERA_OK, "the slow put is applied");
}

void a_release_is_late_for_a_later_claim(Stage& stage) {
  stage.must_reach("claim released");
  stage.put(stage.client(), "sword", "unsold");
  ClientProcess& ann = stage.client("ann");
  stage.get(ann, "sword");
  start_idle_update(stage, ann);
  stage.until_probe("claim released");
  stage.hold(ann, stage.home());
  expect_a_late_release_to_be_harmless(stage, ann);
}

// The claimant's chunk closes before it releases, so no seal cuts its connection.
template <uint32_t kEarlierClaims>
void a_release_is_late_for_a_repaired_slot(Stage& stage) {
  stage.put(stage.client(), "sword", "unsold");
  const uint32_t fingerprint = KeyHash("sword", stage.view().geometry().hash_seed).fingerprint();
  const Copy home = stage.view().copies.front();
  const std::vector<Slot> slots = stage.image().slots(home);
  const auto index =
      static_cast<SlotIndex>(std::ranges::find(slots, fingerprint, &Slot::fingerprint) - slots.begin());
  const Stretch place{0, stage.image().layout.slot(index), kWordBytes};
  const auto live = [&] { return stage.image().slots(home)[index]; };
  overwrite(stage, place, bytes_of(live().with_claims(kEarlierClaims).word() ^ home.mask()));

  ClientProcess& ann = stage.client("ann", 60s);
  const auto put = stage.start(ann, {.op = TESSERA_PUT, .key = "sword", .value = "ann", .timeout = 900ms});
  stage.await("the slot is claimed", [&] { return live().claims() > kEarlierClaims; });
  ann.machine.pause();
  stage.hold(stage.home(), ann);
  ann.machine.resume();
  stage.world.run_for(1300ms);
  stage.finish(put);
  stage.hold(ann, stage.home());
  stage.release(stage.home(), ann);
  stage.world.run_for(50ms);

  // Any accepted loss makes the home replay its log, although no scrub has met the damage.
  wipe(stage, place);
  const Epoch replayed = stage.view().replayed_epoch;
  stage.edit([](Spec& spec) { ++spec.losses_accepted; });
  stage.await("the log is replayed", [&] { return stage.view().replayed_epoch > replayed; });
  expect(live().intact(), "the slot is repaired where it lies");
  expect_a_late_release_to_be_harmless(stage, ann);
}

void all_that_follows_a_release_is_late(Stage& stage) {
  stage.put(stage.client(), "sword", "unsold");
  ClientProcess& ann = stage.client("ann");
  stage.get(ann, "sword");
  const size_t window = stage.network.weather.window_bytes;
  // The connection takes one CAS, and then nothing more for a while.
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "claim released")
      stage.network.weather.window_bytes = sizeof(wire::VerbHeader) + (2 * kWordBytes);
  });
  start_idle_update(stage, ann);
  stage.until_probe("claim released");
  stage.await("the release has arrived", [&] {
    return std::ranges::none_of(stage.image().slots(stage.view().copies.front()), &Slot::claims);
  });
  stage.hold(ann, stage.home());
  stage.network.weather.window_bytes = window;
  expect_a_late_release_to_be_harmless(stage, ann);
}

void a_doubtful_insert_is_deleted(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  Request insert = putting("sword", "ann");
  insert.condition = TESSERA_IF_ABSENT;
  const auto slow = stage.start(ann, insert);
  stage.until_probe("logged");
  stage.hold(stage.home(), ann);
  stage.world.run_for(1ms);
  ClientProcess& bo = stage.client();
  stage.put(bo, "sword", "bo");
  stage.get(bo, "sword");
  stage.remove(bo, "sword");
  stage.world.run_for(1500ms);
  stage.release(stage.home(), ann);
  expect(stage.finish(slow).status == TESSERA_UNKNOWN, "a write whose fate is hidden says so");
}

// On a held number, so that the put logs before it has read its slot.
void put_late_across(Stage& stage, const std::function<void()>& change) {
  ClientProcess& ann = stage.client("sword", 10s);
  for (const ServerProcess& server : stage.servers) {
    stage.hold(ann, server);
    stage.hold(server, ann);
  }
  const auto slow = stage.start(ann, putting("sword", "ann"));
  stage.world.run_for(1ms);
  change();
  ClientProcess& bo = stage.client();
  for (const char* value : {"bo", "bo again", "bo once more"}) stage.put(bo, "sword", value);
  for (const ServerProcess& server : stage.servers) {
    stage.release(ann, server);
    stage.release(server, ann);
  }
  expect(stage.finish(slow).status == TESSERA_OK, "a put that was cut before it logged is written again");
}

void a_put_is_late_for_a_failover(Stage& stage) {
  stage.must_reach("replayed");
  put_late_across(stage, [&] {
    stage.home().kill();
    stage.until_failover();
  });
}

void a_put_is_late_for_a_planned_move(Stage& stage) {
  put_late_across(stage, [&] {
    const std::string leaving = stage.copy_servers(ShardId{0}).at(0);
    stage.edit([&](Spec& spec) {
      for (ServerSpec& server : spec.servers) server.draining = server.address == leaving;
    });
    stage.await("the home has moved",
                [&] { return stage.view().active && stage.copy_servers(ShardId{0}).at(0) != leaving; });
  });
}

void the_reply_to_a_delete_is_lost(Stage& stage) {
  ClientProcess& ann = stage.client("sword");
  const auto slow = stage.start(ann, {.op = TESSERA_DELETE, .key = "sword"});
  stage.until_probe("logged");
  stage.hold(stage.home(), ann);
  stage.world.run_for(1500ms);
  stage.release(stage.home(), ann);
  expect(stage.finish(slow).status == TESSERA_OK, "the slot shows whose delete it was");
}

// Ann's increment is published, the answer is held up, and two more hide it.
void hide_an_increment(Stage& stage, ClientProcess& ann, const std::string& key,
                       const std::function<void()>& meanwhile) {
  const Request increment{.op = TESSERA_INCREMENT, .key = key, .delta = 1};
  ClientProcess& bo = stage.client();
  const auto slow = stage.start(ann, increment);
  stage.until_probe("logged");
  stage.hold(stage.home(), ann);
  meanwhile();
  for (int more = 0; more < 2; ++more) stage.finish(stage.start(bo, increment));
  stage.release(stage.home(), ann);
  expect(stage.finish(slow).status == TESSERA_OK, "without a fault, the answer arrives");
}

void a_client_is_cut_while_its_replies_wait(Stage& stage) {
  hide_an_increment(stage, stage.client(), "gold", [&] {
    const size_t window = std::exchange(stage.network.weather.window_bytes, 10);
    stage.world.run_for(20ms);
    stage.network.weather.window_bytes = window;
    stage.until_probe("client cut for an open chunk");
    stage.world.run_for(10ms);
  });
}

// Of the replies to Ann's publish, those to the frame, the fill, the chunk's entry and the CAS arrive, but
// not that to the READ.
void lose_the_reply_behind_the_cas(Stage& stage, ClientProcess& ann) {
  constexpr size_t kUpToTheRead = 1 + 1 + (2 * (1 + kWordBytes));
  const size_t window = std::exchange(stage.network.weather.window_bytes, 1);
  size_t sent = 0;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    if (&from == &stage.home().machine && &to == &ann.machine) sent += bytes.size();
  };
  stage.await("the READ is being answered", [&] { return sent > kUpToTheRead; });
  stage.hold(stage.home(), ann);
  stage.network.on_send = nullptr;
  stage.network.weather.window_bytes = window;
}

void a_connection_ends_behind_the_answer_to_a_cas(Stage& stage, bool beaten) {
  const Request increment{.op = TESSERA_INCREMENT, .key = "gold", .delta = 1};
  ClientProcess& ann = stage.client();
  ClientProcess& bo = stage.client();
  const auto hide_it = [&] {
    for (int more = 0; more < 2; ++more) stage.finish(stage.start(bo, increment));
  };
  stage.finish(stage.start(bo, increment));
  const auto slow = stall_after_logging(stage, ann, increment);
  if (beaten) hide_it();
  stage.release(ann, stage.home());
  lose_the_reply_behind_the_cas(stage, ann);
  if (!beaten) hide_it();
  stage.world.run_for(1500ms);
  stage.release(stage.home(), ann);
  expect(stage.finish(slow).status == TESSERA_OK, "the answer to the CAS tells the write's fate");
}

// One of each of two shards.
std::array<std::string, 2> two_keys(const Stage& stage) {
  std::array<std::string, 2> keys;
  for (std::string key = "a"; keys[0].empty() || keys[1].empty(); key += 'a')
    keys[KeyHash(key, stage.view().geometry().hash_seed).shard(2)] = key;
  return keys;
}

// Only the keeper of shard 1 is cut off from the home that both shards have.
void drop_the_home_from_shard_1(Stage& stage) {
  KeeperProcess& second = stage.add_keeper();
  stage.await("each keeper has a shard",
              [&] { return stage.views().at(ShardId{1}).keeper.starts_with("k1"); });
  stage.world.run_for(1s);
  const std::string home = stage.copy_servers(ShardId{0}).at(0);
  expect(stage.copy_servers(ShardId{1}).at(0) == home, "the story has one home for both shards");
  stage.keepers.front().machine.pause();
  stage.network.reject(second.machine, stage.home().machine, true);
  stage.await("shard 1 has a new home", [&] {
    return stage.views().at(ShardId{1}).active && stage.copy_servers(ShardId{1}).at(0) != home;
  });
  stage.world.run_for(1ms);
  expect(stage.view().active && stage.copy_servers(ShardId{0}).at(0) == home, "the story left shard 0 alone");
}

void another_shard_holds_the_home_of_a_write_to_be_down(Stage& stage) {
  const std::array keys = two_keys(stage);
  ClientProcess& ann = stage.client("", 5s);
  drop_the_home_from_shard_1(stage);
  hide_an_increment(stage, ann, keys[0], [&] {
    stage.start(ann, {.key = keys[1]});
    stage.world.run_for(10ms);
  });
}

void the_home_that_only_another_shard_has_dropped_is_silent(Stage& stage) {
  const std::array keys = two_keys(stage);
  ClientProcess& ann = stage.client(keys[1], 5s);
  drop_the_home_from_shard_1(stage);
  stage.hold(stage.home(), ann);
  const Duration start = stage.world.now();
  stage.get(ann, keys[1]);
  expect(stage.world.now() - start < 250ms, "a get does not wait out the silence of a dropped server");
  stage.release(stage.home(), ann);
}

void another_shard_leaves_the_server_of_a_write(Stage& stage) {
  ClientProcess& ann = stage.client("", 5s);
  const std::array keys = two_keys(stage);
  hide_an_increment(stage, ann, keys[0], [&] {
    const std::array added{&stage.add_server({.group = 1}), &stage.add_server({.group = 1}),
                           &stage.add_server({.group = 1})};
    stage.edit([&](Spec& spec) {
      for (const ServerProcess* server : added) spec.servers.push_back(server->role);
    });
    stage.await("shard 1 has moved",
                [&] { return stage.views().at(ShardId{1}).members.size() == added.size(); });
    stage.start(ann, {.key = keys[1]});
    stage.world.run_for(500ms);
  });
}

void a_client_is_slower_than_a_chunk_may_stay_open(Stage& stage) {
  ClientProcess& ann = stage.add_client();
  ann.poll_every(50ms);
  ann.start();
  stage.await("it has opened", [&] { return ann.is_open(); });
  expect(stage.finish(stage.start(ann, putting("sword", "sharp"))).status == TESSERA_OK,
         "its put is applied");
}

// No try is quick by luck, as one of a client that polls at random may be.
void a_client_is_slow_at_every_step(Stage& stage) {
  stage.must_reach("client cut for an open chunk");
  ClientProcess& ann = stage.client();
  const auto put = stage.start(ann, putting("sword", "sharp"));
  int cuts = 0;
  const ProbeWatch watch([&](std::string_view name) { cuts += name == "client cut for an open chunk"; });
  while (!put->has_value()) {
    stage.world.run_for(10us);
    ann.machine.pause();
    stage.world.run_for(70ms);
    ann.machine.resume();
  }
  expect(stage.finish(put).status == TESSERA_OK, "its put is applied");
  expect(cuts > 0, "the story had the client cut");
}

void a_shard_fills_while_puts_wait_for_the_log(Stage& stage) {
  const char* word = &stage.home().region()[Directory(stage.view().geometry()).signs(ShardId{0})];
  const auto full = [&] { return load<EpochWord>(word).full != 0; };
  ClientProcess& ann = stage.client();
  std::vector<Stage::Pending> puts;
  const auto count = [&](auto matches) {
    return std::ranges::count_if(puts, [&](const Stage::Pending& put) { return matches(*put); });
  };
  const auto open = [](const std::optional<Answer>& answer) { return !answer; };
  const auto applied = [](const std::optional<Answer>& answer) {
    return answer && answer->status == TESSERA_OK;
  };
  while (!full()) {
    while (count(open) < 200)
      puts.push_back(stage.start(ann, putting(std::to_string(puts.size()), std::string(600, 'x'))));
    stage.world.run_until(full, 2ms);
  }
  const int64_t before = count(applied);
  stage.await("every put has ended", [&] { return count(open) == 0; });
  expect(std::cmp_less_equal((count(applied) - before) * 600, stage.view().geometry().log_bytes),
         "no more than a log's worth gets in");
}

void a_dead_record_with_the_live_number_lies_at_a_remembered_address(Stage& stage) {
  ClientProcess& ann = stage.client();
  ClientProcess& bo = stage.client();
  const ShardImage image = stage.image();
  const Copy& home = stage.view().copies.front();
  const auto live = [&] {
    const std::vector<Slot> slots = image.slots(home);
    return *std::ranges::find_if(slots, &Slot::full);
  };
  stage.put(ann, "sword", "blunt");
  stage.get(bo, "sword");
  const uint64_t remembered = live().address();
  stage.put(ann, "sword", "sharp");
  const std::string bytes = image.target(home, live()).value();
  Record dead = image.decode(bytes, live().address()).value();
  dead.value = "ghost";
  const Buffer frame = RecordCodec(image.geometry.hash_seed, ShardId{0}).encode_frame(dead);
  ann.leave();
  stage.until_folded();
  append(&stage.home().region()[image.layout.locate(home, image.layout.log(RecordAddress{remembered}))],
         record_of_frame(frame.bytes()));
  expect(stage.get(bo, "sword").value == "sharp", "a get returns the record that the slot points at");
}

void a_mark_outlasts_its_neighbours_and_its_home(Stage& stage) {
  stage.must_reach("replayed");
  ClientProcess& ann = stage.client();
  ClientProcess& bo = stage.client();
  const auto mark = [&](ClientProcess& client) {
    const Request request{
        .op = TESSERA_MARK, .key = "sword", .expiry = TESSERA_EXPIRY_AFTER, .expiry_ms = 60'000};
    return stage.finish(stage.start(client, request)).version;
  };
  const tessera_version first = mark(ann);
  const auto stands = [&] {
    const tessera_version now = mark(bo);
    return now.slot == first.slot && now.number == first.number;
  };
  for (int i = 0; i < 4; ++i) stage.put(bo, "neighbour", "v");
  stage.remove(bo, "neighbour");
  stage.home().kill();
  stage.until_failover();
  stage.until_folded();
  expect(first.number != 0 && stands(), "only a write of its own key ends a mark");
  expect(stage.get(bo, "sword").status == TESSERA_ABSENT, "a marked key is absent");
  stage.put(bo, "sword", "brief");
  stage.remove(bo, "sword");
  expect(!stands(), "a key that was created and deleted has lost its mark");
}

void a_put_of_a_marked_key_finds_memory_full(Stage& stage) {
  ClientProcess& ann = stage.client();
  const Request mark{
      .op = TESSERA_MARK, .key = "sword", .expiry = TESSERA_EXPIRY_AFTER, .expiry_ms = 600'000};
  expect(stage.finish(stage.start(ann, mark)).status == TESSERA_OK, "the key is marked");
  const auto put = [&](const std::string& key) {
    return stage.finish(stage.start(ann, putting(key, std::string(600, 'x'))));
  };
  for (int key = 0; put(std::to_string(key)).status != TESSERA_FULL;) ++key;
  const Answer refused = put("sword");
  expect(refused.status == TESSERA_FULL, "the put is refused");
  expect(refused.version.number == 0, "the mark's version does not pass for a value's");
}

void a_value_expires_while_its_put_is_slow(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  Request brief = putting("sword", "ann");
  brief.expiry = TESSERA_EXPIRY_AFTER;
  brief.expiry_ms = 50;
  const auto slow = stage.start(ann, brief);
  stage.until_sends(stage.home(), ann);
  ann.machine.pause();
  Request insert = putting("sword", "bo");
  insert.condition = TESSERA_IF_ABSENT;
  stage.finish(stage.start(stage.client(), insert));
  stage.world.run_for(60ms);
  ann.machine.resume();
  expect(stage.finish(slow).status == TESSERA_OK, "the slow put succeeds");
}

// With the keeper paused, so that the index cannot grow. Leaves one slot free, claimed and logged in.
void stall_in_the_last_slot(Stage& stage, ClientProcess& filler) {
  for (int key = 0; key < 7; ++key) stage.put(filler, fmt::format("filler{}", key), "full");
  ClientProcess& ann = stage.client();
  stall_after_logging(stage, ann, putting("sword", "ann"));
  ann.lose_power();
}

void a_dead_inserts_claim_is_in_the_way(Stage& stage) {
  stage.keeper().machine.pause();
  ClientProcess& bo = stage.client();
  stall_in_the_last_slot(stage, bo);
  stage.put(bo, "shield", "bo");
  stage.expect_value("shield", "bo");
}

void a_dead_inserts_claim_is_taken_for_another_key(Stage& stage) {
  stage.keeper().machine.pause();
  ClientProcess& bo = stage.client();
  ClientProcess& cy = stage.client("filler0");
  stall_in_the_last_slot(stage, bo);
  stage.hold(cy, stage.standby());
  stage.start(cy, putting("shield", "cy"));
  stage.world.run_for(100ms);
  stage.remove(bo, "filler1");
  stage.put(bo, "sword", "bo");
  stage.home().kill();
  stage.keeper().machine.resume();
  stage.until_failover();
  stage.expect_value("sword", "bo");
}

void a_put_reads_a_replaced_home(Stage& stage) {
  stage.must_reach("replayed");
  ClientProcess& bo = stage.client("sword");
  ClientProcess& ann = stage.client();
  ServerProcess& old_home = stage.home();
  stage.hold(stage.keeper(), old_home);
  stage.until_failover();
  stage.put(bo, "sword", "bo");
  stage.put(ann, "sword", "ann");
  stage.expect_value("sword", "ann");
}

void a_put_has_logged_and_sees_an_older_put(Stage& stage) {
  stage.must_reach("put overwritten");
  ClientProcess& bo = stage.client("sword");
  ClientProcess& ann = stage.client("ann");
  const auto slow = stage.start(ann, putting("sword", "ann"));
  stage.until_sends(stage.home(), ann);
  stage.hold(stage.home(), ann);
  stage.put(bo, "sword", "bo");
  stage.hold(stage.standby(), ann);
  stage.release(stage.home(), ann);
  stage.world.run_for(1200ms);
  stage.release(stage.standby(), ann);
  stage.finish(slow);
  const std::string before = stage.get(bo, "sword").value;
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", before);
}

void a_writer_logs_behind_the_fence(Stage& stage) {
  ClientProcess& bo = stage.client("sword");
  ClientProcess& ann = stage.client("ann");
  stage.get(ann, "ann");  // Her first get would check the route again.
  stage.hold(stage.keeper(), stage.home());
  stage.until_probe("fenced");
  stage.keeper().machine.pause();
  stage.world.run_for(150ms);
  stage.start(ann, putting("ann", "again"));
  // She hears the standby's answer, and no view after it.
  stage.until_sends(stage.standby(), ann);
  for (ServerProcess& server : stage.servers) {
    if (&server != &stage.home()) stage.hold(ann, server);
  }
  stage.keeper().machine.resume();
  stage.await("the shard is active", [&] { return stage.view().active; });
  stage.finish(stage.start(stage.client(), putting("sword", "new")));
  stage.start(ann, {.key = "sword"});
  stage.world.run_for(10ms);
  stage.get(bo, "sword");
}

void a_record_is_logged_after_the_failover(Stage& stage) {
  stage.must_reach("replayed");
  stage.put(stage.client(), "sword", "unsold");
  ClientProcess& ann = stage.client("ann");
  const std::array standbys{&stage.standby(0), &stage.standby(1)};
  for (const ServerProcess* standby : standbys) stage.hold(ann, *standby);
  stage.start(ann, putting("sword", "ann"));
  stage.world.run_for(1ms);
  ann.machine.pause();
  stage.home().kill();
  stage.until_failover();
  for (const ServerProcess* standby : standbys) stage.release(ann, *standby);
  stage.world.run_for(50ms);
  stage.put(stage.client(), "sword", "bo");
  stage.expect_value("sword", "bo");
}

void only_the_heir_has_a_record(Stage& stage) {
  stage.must_reach("replayed");
  ClientProcess& ann = stage.client("sword");
  stage.hold(ann, stage.standby(1));
  stage.start(ann, putting("sword", "ann"));
  stage.world.run_for(1ms);
  ann.machine.pause();
  stage.home().kill();
  stage.until_failover();
  // The record has won the replay, so check() must find it on the other standby too.
  stage.expect_value("sword", "ann");
}

void a_publish_arrives_after_its_writer_gave_up(Stage& stage) {
  ClientProcess& ann = stage.client("sword", 100ms);
  stage.until_folded();
  Request hasty = putting("sword", "late");
  hasty.timeout = 50ms;
  stall_after_logging(stage, ann, hasty);
  stage.world.run_for(1500ms);
  stage.release(ann, stage.home());
  stage.world.run_for(25ms);
  expect(!stage.get(stage.client(), "sword").value.empty(), "the slot points at a whole record");
}

// The chunk is closed on the home, and folded. On the standby it is open, with an append still on its way.
void an_append_is_late_for_a_chunk_that_was_folded(Stage& stage) {
  ClientProcess& ann = stage.client("sword", 100ms);
  stage.hold(ann, stage.standby());
  Request hasty = putting("sword", "late");
  hasty.timeout = 50ms;
  stage.start(ann, hasty);
  stage.until_folded();
  stage.keeper().machine.pause();
  ClientProcess& bo = stage.client();
  for (int key = 0; key < 20; ++key) {
    Request put = putting(fmt::format("k{}", key), std::string(400, 'b'));
    put.timeout = 20ms;
    stage.finish(stage.start(bo, put));
  }
  stage.release(ann, stage.standby());
  stage.world.run_for(50ms);
  audit_copies(stage);
  stage.keeper().machine.resume();
  stage.home().kill();
  stage.expect_value("k0", std::string(400, 'b'));
}

void a_reader_sleeps_while_the_log_is_reused(Stage& stage) {
  stage.keeper().machine.pause();
  stage.client("sword").leave();
  ClientProcess& ann = stage.client();
  stage.get(ann, "nothing");
  const auto slow = stage.start(ann, {.key = "sword"});
  stage.until_sends(stage.home(), ann);
  ann.machine.pause();
  stage.keeper().machine.resume();
  stage.until_folded();
  stage.keeper().machine.pause();
  stage.client("spear");
  ann.machine.resume();
  const Answer late = stage.finish(slow);
  expect(late.status == TESSERA_OK, "the slow get finds the key");
  stage.expect_value("sword", late.value);
}

// The standby is dropped, its extents are freed, and it gets a new copy.
// Meanwhile a put of Ann's is on its way to that standby.
void drop_and_take_back(Stage& stage, ServerProcess& standby, ClientProcess& ann) {
  stage.hold(ann, standby);
  stage.start(ann, putting("sword", "ann"));
  stage.world.run_for(1ms);
  ann.machine.pause();
  stage.hold(stage.keeper(), standby);
  stage.until_failover();
  stage.release(stage.keeper(), standby);
  stage.world.run_for(8s);
  expect(&stage.standby() == &standby, "the copy moves back");
}

void a_chunk_is_taken_in_memory_that_was_reused(Stage& stage) {
  ClientProcess& ann = stage.client("ann", 30s);
  stage.remove(ann, "ann");  // So that no segment takes the extents that the copy gives up.
  ServerProcess& standby = stage.standby();
  stage.until_folded();
  drop_and_take_back(stage, standby, ann);
  const auto chunk_table = [&] {
    return stage.image().read(stage.view().copies[1], CopyOffset{0}, 32 * kWordBytes);
  };
  const std::string before = chunk_table();
  stage.release(ann, standby);
  stage.world.run_for(25ms);
  expect(chunk_table() == before, "a verb that arrives late changes nothing");
}

void an_append_lands_in_freed_memory(Stage& stage) {
  ClientProcess& ann = stage.client("sword", 30s);
  ServerProcess& standby = stage.standby();
  const Copy dropped = stage.view().copies[1];
  stage.hold(ann, stage.home());
  drop_and_take_back(stage, standby, ann);
  const auto log = [&] {
    ShardImage image = stage.image();
    return image.read(dropped, image.layout.log(RecordAddress{0}), stage.view().geometry().log_bytes);
  };
  const std::string before = log();
  stage.release(ann, standby);
  stage.world.run_for(25ms);
  expect(log() == before, "an append that arrives late changes nothing");
}

void a_dead_record_lies_in_a_reused_chunk(Stage& stage) {
  stage.client("sword").leave();
  stage.until_folded();
  // The second frame of the chunk is never published.
  ClientProcess& ann = stage.client("ann");
  stall_after_logging(stage, ann, putting("sword", "ann"));
  ann.machine.pause();
  stage.until_folded();
  stage.world.run_for(200ms);
  stage.keeper().machine.pause();
  const ShardImage image = stage.image();
  const Copy standby = stage.view().copies[1];
  const CopyOffset log = image.layout.log(RecordAddress{0});
  const std::string before = image.read(standby, log, image.geometry.log_bytes);
  stage.client("bob");
  // As if the stop behind his frame had not arrived. It would hide Ann's.
  for (uint32_t unit = 0; unit < image.geometry.log_units(); ++unit) {
    const auto word_at = [&](CopyOffset at) {
      return load<Word>(image.read(standby, at, kWordBytes).data());
    };
    const ChunkEntry entry(word_at(CopyLayout::chunk_entry(unit)) ^ standby.mask());
    const uint64_t end =
        (unit * image.geometry.log_unit_bytes) +
        std::bit_cast<ChunkFill>(word_at(image.layout.chunk_fill(unit))).bytes(entry.nonce());
    if (entry.has_fill()) overwrite(stage, {1, log + end, kFrameMarkBytes}, Bytes(before).substr(end));
  }
  expect(stage.image().logged(stage.view().copies[1]).size() == 1, "a new chunk holds only its own records");
}

}  // namespace

std::vector<Story> write_stories() {
  return {
      {"TwoPurchasesRace", two_purchases_race, {}, {}},
      {"AReleaseIsLateForALaterClaim", a_release_is_late_for_a_later_claim, {}, {"release_any"}},
      {"AReleaseIsLateForARepairedSlot",
       a_release_is_late_for_a_repaired_slot<0>,
       {.fold_age_ms = 60'000},
       {"repair_drops_claims"}},
      {"AReleaseOfAHighClaimIsLateForARepairedSlot",
       a_release_is_late_for_a_repaired_slot<kRepairedClaims>,
       {.fold_age_ms = 60'000},
       {"release_high_claims"}},
      {"AllThatFollowsAReleaseIsLate", all_that_follows_a_release_is_late, {}, {"release_resent"}},
      {"AMarkOutlastsItsNeighboursAndItsHome", a_mark_outlasts_its_neighbours_and_its_home, {.slots = 8}, {}},
      {"APutOfAMarkedKeyFindsMemoryFull", a_put_of_a_marked_key_finds_memory_full, {}, {}},
      {"AClientIsCutWhileItsRepliesWait", a_client_is_cut_while_its_replies_wait, {.open_chunk_ms = 150}, {}},
      {"AConnectionEndsBehindACasThatSwapped",
       [](Stage& stage) { a_connection_ends_behind_the_answer_to_a_cas(stage, false); },
       {},
       {}},
      {"AConnectionEndsBehindACasThatWasBeaten",
       [](Stage& stage) { a_connection_ends_behind_the_answer_to_a_cas(stage, true); },
       {},
       {}},
      {"AnotherShardHoldsTheHomeOfAWriteToBeDown",
       another_shard_holds_the_home_of_a_write_to_be_down,
       {.shards = 2},
       {}},
      {"TheHomeThatOnlyAnotherShardHasDroppedIsSilent",
       the_home_that_only_another_shard_has_dropped_is_silent,
       {.shards = 2},
       {}},
      {"AnotherShardLeavesTheServerOfAWrite", another_shard_leaves_the_server_of_a_write, {.shards = 2}, {}},
      {"AClientIsSlowerThanAChunkMayStayOpen",
       a_client_is_slower_than_a_chunk_may_stay_open,
       {.fold_age_ms = 10, .open_chunk_ms = 60},
       {}},
      {"AClientIsSlowAtEveryStep",
       a_client_is_slow_at_every_step,
       {.fold_age_ms = 10, .open_chunk_ms = 60},
       {}},
      {"AShardFillsWhilePutsWaitForTheLog",
       a_shard_fills_while_puts_wait_for_the_log,
       {.servers = 3, .fold_age_ms = 10, .slots = 4096},
       {}},
      {"ADeadRecordWithTheLiveNumberLiesAtARememberedAddress",
       a_dead_record_with_the_live_number_lies_at_a_remembered_address,
       {.fold_age_ms = 10},
       {"any_address"}},
      {"AValueExpiresWhileItsPutIsSlow", a_value_expires_while_its_put_is_slow, {}, {}},
      {"TwoDeletesRace", two_deletes_race, {}, {"delete_by_number"}},
      {"ADoubtfulInsertIsDeleted", a_doubtful_insert_is_deleted, {}, {}},
      {"APutIsLateForAFailover", a_put_is_late_for_a_failover, {}, {}},
      {"APutIsLateForAPlannedMove", a_put_is_late_for_a_planned_move, {}, {}},
      {"TheReplyToADeleteIsLost", the_reply_to_a_delete_is_lost, {}, {"doubt_by_key"}},
      {"ADeadInsertsClaimIsInTheWay", a_dead_inserts_claim_is_in_the_way, {.slots = 8}, {"clear_stale"}},
      {"ADeadInsertsClaimIsTakenForAnotherKey",
       a_dead_inserts_claim_is_taken_for_another_key,
       {.slots = 8},
       {"change_fp"}},
      {"APutReadsAReplacedHome", a_put_reads_a_replaced_home, {}, {"ow_across_epochs"}},
      {"APutHasLoggedAndSeesAnOlderPut", a_put_has_logged_and_sees_an_older_put, {}, {"ow_after_log"}},
      {"AWriterLogsBehindTheFence", a_writer_logs_behind_the_fence, {}, {"no_log_epoch"}},
      {"ARecordIsLoggedAfterTheFailover",
       a_record_is_logged_after_the_failover,
       {.m = 2},
       {"no_freeze", "give_without_cut", "no_cut"}},
      {"OnlyTheHeirHasARecord", only_the_heir_has_a_record, {.m = 2}, {"no_give", "cut_chunks_are_alike"}},
      {"AnAppendIsLateForAChunkThatWasFolded",
       an_append_is_late_for_a_chunk_that_was_folded,
       {.fold_age_ms = 10, .log_bytes = 8 * kKiB},
       {"blind_free"}},
      {"APublishArrivesAfterItsWriterGaveUp",
       a_publish_arrives_after_its_writer_gave_up,
       {.fold_age_ms = 10},
       {"closed_anywhere"}},
      {"AReaderSleepsWhileTheLogIsReused", a_reader_sleeps_while_the_log_is_reused, {.fold_age_ms = 10}, {}},
      {"AChunkIsTakenInMemoryThatWasReused",
       a_chunk_is_taken_in_memory_that_was_reused,
       {.fold_age_ms = 10},
       {"no_salt"}},
      {"AnAppendLandsInFreedMemory",
       an_append_lands_in_freed_memory,
       {.fold_age_ms = 10},
       {"free_without_cut"}},
      {"ADeadRecordLiesInAReusedChunk",
       a_dead_record_lies_in_a_reused_chunk,
       {.fold_age_ms = 10, .open_chunk_ms = 150},
       {"no_nonce"}},
  };
}

}  // namespace tessera::sim
