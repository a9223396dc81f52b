#include "admin/upgrade.h"
#include "remote/peers.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

void raise_level(Stage& stage) {
  stage.edit([](Spec& spec) { spec.level = 4; });
}

void until_raised(Stage& stage) {
  stage.await("the shard serves at level 4",
              [&] { return stage.view().level() == 4 && stage.view().active; });
  stage.world.run_for(1ms);  // For the servers to hear of it.
}

// Of the tombstones in the standby's log.
std::vector<std::string> deleted_keys(Stage& stage) {
  std::vector<std::string> keys;
  for (const std::string& frame : stage.image().logged(stage.view().copies.at(1))) {
    const Bytes record = record_of_frame(frame);
    if (RecordCodec::peek(record.data()).tombstone) keys.emplace_back(RecordCodec::peek_key(record));
  }
  return keys;
}

void tombstones_get_keys(Stage& stage) {
  stage.put_some();
  ClientProcess& client = stage.client();
  stage.remove(client, "item0");
  expect(deleted_keys(stage) == std::vector<std::string>{""}, "a tombstone of level 3 has no key");
  raise_level(stage);
  until_raised(stage);
  stage.remove(client, "item1");
  expect(std::ranges::count(deleted_keys(stage), "item1") == 1, "a tombstone of level 4 has its key");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("item0", "");
  stage.expect_value("item1", "");
}

// Whoever reads the log at level 4 may rely on the keys of tombstones that arrive there.
void a_record_of_level_3_arrives_late(Stage& stage) {
  ClientProcess& client = stage.client("key", 10s);
  const auto removal = stage.start(client, {.op = TESSERA_DELETE, .key = "key"});
  bool on_its_way = false;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    on_its_way = on_its_way || (&from == &client.machine && &to == &stage.standby().machine &&
                                bytes.size() > frame_bytes(kRecordHeaderBytes));
  };
  stage.await("the tombstone is sent", [&] { return on_its_way; });
  stage.network.on_send = nullptr;
  stage.hold(client, stage.standby());
  raise_level(stage);
  until_raised(stage);
  stage.release(client, stage.standby());
  expect(stage.finish(removal).status == TESSERA_OK, "the delete is done");
  expect(deleted_keys(stage) == std::vector<std::string>{"key"}, "only a record of level 4 arrives");
}

void the_home_dies_as_the_level_rises(Stage& stage) {
  stage.put_some();
  ClientProcess& client = stage.client("key", 10s);
  stage.hold(client, stage.home());
  const auto put = stage.start(client, putting("key", "in doubt"));
  raise_level(stage);
  stage.until_probe("fenced");
  stage.home().kill();
  expect(stage.finish(put).status == TESSERA_OK, "the put learns its fate");
  stage.expect_value("key", "in doubt");
  expect(stage.view().level() == 4, "the failover keeps the level");
}

void the_keeper_dies_as_the_level_rises(Stage& stage) {
  stage.put_some();
  raise_level(stage);
  stage.until_probe("fenced");
  stage.replace_keeper();
  until_raised(stage);
  stage.put_some();
}

// A draft may end the pause, since etcd has the level by then.
void etcd_stops_as_the_level_rises(Stage& stage) {
  ClientProcess& client = stage.client("key");
  raise_level(stage);
  stage.until_probe("fenced");
  stage.etcd.machine().pause();
  stage.must_reach("view drafted");
  stage.put(client, "key", "during");
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  until_raised(stage);
}

void etcd_stops_before_the_level_is_committed(Stage& stage) {
  ClientProcess& client = stage.client("key");
  raise_level(stage);
  stage.until_probe("level raised");
  stage.etcd.machine().pause();
  for (int second = 0; second < 10; ++second) {
    stage.put(client, "key", std::to_string(second));
    expect(stage.image().published(stage.view().copies.front()).level() == 3, "no draft raises the level");
    stage.world.run_for(1s);
  }
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  until_raised(stage);
}

void a_later_spec_has_a_lower_level(Stage& stage) {
  raise_level(stage);
  until_raised(stage);
  stage.edit([](Spec& spec) {
    spec.level = 3;
    spec.tuning.garbage_percent = 50;
  });
  stage.await("the shard follows", [&] { return stage.view().spec.tuning.garbage_percent == 50; });
  expect(stage.view().level() == 4, "a level never falls");
}

// As a keeper of release 0.3 goes on doing at level 4.
Task<> pulse_as_an_old_keeper(Stage& stage) {
  Peers peers(stage.operator_thread, kSecret, 1s);
  const Directory directory(stage.view().geometry());
  for (Pulse pulse{.keeper = 1, .fitness = Fitness::kFit, .most_shards = 100};; pulse.age_ms += 50) {
    pulse.sent_at_ms = stage.operator_thread.wall_ms();
    pulse.check = pulse.true_check();
    Round round;
    for (const ServerProcess& server : stage.servers)
      round.write(peers.at(server.role.address).link(), directory.pulse(1), bytes_of(pulse));
    co_await round;
    co_await sleep_for(stage.operator_thread, 50ms);
  }
}

// The pulse takes no shard, and a keeper goes on with one until somebody does. So a passing keeper takes them
// from the first, which must not take the old one's share back. Or else a new keeper must leave that alone.
template <bool kFirstKeeperStays>
void an_old_keeper_remains(Stage& stage) {
  stage.world.run_for(2s);  // For a first report on each shard.
  KeeperProcess& first = stage.keeper();
  if (kFirstKeeperStays) {
    first.machine.pause();
    stage.add_keeper();
    stage.world.run_for(8s);
  }
  stage.spawn(pulse_as_an_old_keeper(stage));
  stage.keeper().kill();
  kFirstKeeperStays ? first.machine.resume() : void(stage.add_keeper());
  stage.world.run_for(8s);
  const auto unattended = [&] {
    stage.world.run_for(7s);
    return stage.run(stage.inspect()).unattended_shards();
  };
  expect(unattended() == 2, "at level 3 it gets its share");
  raise_level(stage);
  stage.run(stage.coordinator->transact({.puts = {{"control/doubt", kDoubted}}}));
  expect(unattended() == 0, "at level 4 it gets no shard");
  expect(!stage.run(inspect_control(*stage.coordinator, stage.run(stage.inspect()))).obstacle(),
         "nobody heeds its doubt");
  stage.home().kill();
  stage.until_failover();
  stage.put_some();
}

Task<bool> open_link(Link& link) {
  Round round;
  round.ping(link);
  co_return co_await round;
}

void the_command_finds_an_old_client(Stage& stage) {
  for (int count = 0; count < 5; ++count) stage.client("key");
  stage.add_keeper();
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  const auto find = [&] {
    OldPrograms old;
    expect(stage.run(find_old_programs(admin, old)).status == TESSERA_OK, "the command can tell");
    return old;
  };
  expect(find().none(), "keepers and idle clients of this release are no strangers");
  SendScheduler sender(stage.network.add_machine("old").new_thread(), kSecret, 1s);
  const std::string& address = stage.standby().role.address;
  Link link(sender, address, 0);
  stage.run(open_link(link));
  expect(find().connections == std::map<std::string, uint64_t>{{address, 1}}, "it finds that connection");
  link.close();
  expect(find().none(), "it has gone");
  expect(stage.run(raise_level(admin, {})).status == TESSERA_OK && stage.view().level() == 4 &&
             stage.view().active,
         "the command ends when the shard serves");
}

}  // namespace

std::vector<Story> upgrade_stories() {
  const Stage::Cast old{.level = 3};
  return {
      {"TombstonesGetKeys", tombstones_get_keys, old, {}},
      {"ARecordOfLevel3ArrivesLate", a_record_of_level_3_arrives_late, old, {"raise_without_fence"}},
      {"TheHomeDiesAsTheLevelRises", the_home_dies_as_the_level_rises, old, {}},
      {"TheKeeperDiesAsTheLevelRises", the_keeper_dies_as_the_level_rises, old, {}},
      {"EtcdStopsAsTheLevelRises", etcd_stops_as_the_level_rises, old, {}},
      {"EtcdStopsBeforeTheLevelIsCommitted", etcd_stops_before_the_level_is_committed, old, {}},
      {"ALaterSpecHasALowerLevel", a_later_spec_has_a_lower_level, old, {}},
      {"AnOldKeeperRemains",
       an_old_keeper_remains<true>,
       {.shards = 4, .level = 3},
       {"old_keeper_gets_shards", "old_keeper_raises_doubt"}},
      {"AKeeperStartsBesideAnOldOne", an_old_keeper_remains<false>, {.shards = 4, .level = 3}, {}},
      {"TheUpgradeFindsAnOldClient", the_command_finds_an_old_client, old, {}},
  };
}

}  // namespace tessera::sim
