#include "admin/upgrade.h"
#include "remote/peers.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

void raise_level(Stage& stage) {
  stage.edit([](Spec& spec) { spec.level = kLatestLevel; });
}

void until_raised(Stage& stage) {
  stage.await("the shard serves at the new level",
              [&] { return stage.view().level() == kLatestLevel && stage.view().active; });
  stage.world.run_for(1ms);  // For the servers to hear of it.
}

// Whoever works at the new level may rely on it that no record of the old one arrives.
void a_record_of_the_old_level_arrives_late(Stage& stage) {
  ClientProcess& client = stage.client("key", 10s);
  const Epoch before = stage.view().epoch;
  stage.hold(client, stage.standby());
  const auto put = stage.start(client, putting("key", "late"));
  stage.world.run_for(5ms);
  raise_level(stage);
  until_raised(stage);
  stage.release(client, stage.standby());
  expect(stage.finish(put).status == TESSERA_OK, "the put is done");
  const std::vector<std::string> frames = stage.image().logged(stage.view().copies.at(1));
  const auto is_the_put = [](const std::string& frame) { return frame.find("late") != std::string::npos; };
  expect(std::ranges::any_of(frames, is_the_put), "the put is in the log");
  for (const std::string& frame : frames) {
    expect(!is_the_put(frame) ||
               RecordCodec::peek_logged(record_of_frame(frame).data()).epoch != in_record(before),
           "only a record of the new level arrives");
  }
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
  expect(stage.view().level() == kLatestLevel, "the failover keeps the level");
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
    expect(stage.image().published(stage.view().copies.front()).level() == kLowestServedLevel,
           "no draft raises the level");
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
    spec.level = kLowestServedLevel;
    spec.tuning.garbage_percent = 50;
  });
  stage.await("the shard follows", [&] { return stage.view().spec.tuning.garbage_percent == 50; });
  expect(stage.view().level() == kLatestLevel, "a level never falls");
}

// As a keeper of the release before goes on doing at the new level.
Task<> pulse_as_an_old_keeper(Stage& stage) {
  Peers peers(stage.operator_thread, kSecret, 1s);
  const Directory directory(stage.view().geometry());
  for (Pulse pulse{.keeper = uint64_t{2} * kLowestServedLevel, .fitness = Fitness::kFit, .most_shards = 100};;
       pulse.age_ms += 50) {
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
  expect(unattended() == 2, "at the old level it gets its share");
  raise_level(stage);
  expect(unattended() == 0, "at the new level it gets no shard");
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
  expect(stage.run(raise_level(admin, {})).status == TESSERA_OK && stage.view().level() == kLatestLevel &&
             stage.view().active,
         "the command ends when the shard serves");
}

// The view keeps only the fields that format 3 has.
std::string at_level_3(View view) {
  view.spec.level = kOldestLevel;
  view.replayed_ids = {};
  return publishable(view);
}

// Everything in etcd and on the servers is put as release 0.3 leaves it, and afterwards put back.
void a_cluster_of_level_3_is_left_untouched(Stage& stage) {
  stage.put_some();
  stage.keeper().kill();
  stage.world.run_for(1s);  // For what it has sent to arrive.
  Etcd::Disk of_level_4 = stage.etcd.disk();
  std::erase_if(of_level_4.items, [](const auto& item) { return item.first.starts_with(kKeeperPrefix); });
  Etcd::Disk disk = of_level_4;
  Spec spec = stage.view().spec;
  spec.level = kOldestLevel;
  disk.items.at(kSpecKey).value = archive::encode(spec);
  stage.etcd.restore(disk);
  const Directory directory(spec.geometry);
  const auto publish = [&](const std::string& blob) {
    for (ServerProcess& server : stage.servers) {
      for (const uint16_t side : {0, 1})
        blob.copy(&server.region()[directory.view(ShardId{0}, side)], blob.size());
    }
  };
  publish(at_level_3(stage.view()));
  const auto regions = [&] {
    std::string all;
    for (ServerProcess& server : stage.servers) all += bytes_in(server.region());
    return all;
  };
  const std::string before = regions();

  stage.add_keeper();
  const auto names_the_step = [](const Verdict& verdict) {
    return verdict.status != TESSERA_OK && verdict.message.find(kUpgradeFirst) != std::string::npos;
  };
  expect(names_the_step(stage.run(stage.inspect()).verdict), "a client refuses");
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  expect(names_the_step(stage.run(raise_level(admin, {}))), "a command refuses");
  stage.world.run_for(10s);
  expect(regions() == before, "no server is written to");
  const auto value = [](const auto& item) { return std::tie(item.first, item.second.value); };
  expect(std::ranges::equal(stage.etcd.disk().items, disk.items, {}, value, value), "etcd is not written to");

  publish(publishable(stage.view()));
  stage.etcd.restore(of_level_4);
  stage.await_whole();
  stage.put_some();
}

// A keeper that is left over from this release must not stop those of the next.
void the_spec_gets_a_level_that_the_keeper_cannot_read(Stage& stage) {
  const std::string known = stage.etcd.disk().items.at(kSpecKey).value;
  const std::string later = archive::encode(stage.view().spec, kLatestLevel + 1);
  expect(stage.run(stage.coordinator->commit(kSpecKey, later, known)), "the spec is stored");
  stage.world.run_for(10s);
  expect(stage.etcd.disk().items.at(kDoubtKey).value != kDoubted, "it does not take etcd for an old copy");
  expect(stage.run(stage.coordinator->commit(kSpecKey, known, later)), "the spec is put back");
}

}  // namespace

std::vector<Story> upgrade_stories() {
  const Stage::Cast old{.level = kLowestServedLevel};
  return {
      {"ARecordOfTheOldLevelArrivesLate",
       a_record_of_the_old_level_arrives_late,
       old,
       {"raise_without_fence"}},
      {"TheHomeDiesAsTheLevelRises", the_home_dies_as_the_level_rises, old, {}},
      {"TheKeeperDiesAsTheLevelRises", the_keeper_dies_as_the_level_rises, old, {}},
      {"EtcdStopsAsTheLevelRises", etcd_stops_as_the_level_rises, old, {}},
      {"EtcdStopsBeforeTheLevelIsCommitted", etcd_stops_before_the_level_is_committed, old, {}},
      {"ALaterSpecHasALowerLevel", a_later_spec_has_a_lower_level, old, {}},
      {"AnOldKeeperRemains",
       an_old_keeper_remains<true>,
       {.shards = 4, .level = kLowestServedLevel},
       {"old_keeper_gets_shards"}},
      {"AKeeperStartsBesideAnOldOne",
       an_old_keeper_remains<false>,
       {.shards = 4, .level = kLowestServedLevel},
       {}},
      {"TheUpgradeFindsAnOldClient", the_command_finds_an_old_client, old, {}},
      {"AClusterOfLevel3IsLeftUntouched",
       a_cluster_of_level_3_is_left_untouched,
       {.created_at_format_3 = true},
       {"keeper_serves_level_3"}},
      {"TheSpecGetsALevelThatTheKeeperCannotRead",
       the_spec_gets_a_level_that_the_keeper_cannot_read,
       {},
       {"later_spec_counts_as_lost"}},
  };
}

}  // namespace tessera::sim
