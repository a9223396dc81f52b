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
  };
}

}  // namespace tessera::sim
