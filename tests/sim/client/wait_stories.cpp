#include <set>

#include "format/archive.h"
#include "sim/stories.h"
#include "sim/watching.h"

namespace tessera::sim {
namespace {

void tolerate_silence(Stage& stage, uint32_t silence_ms) {
  stage.edit([=](Spec& spec) { spec.tuning.silence_ms = silence_ms; });
  stage.await("the keeper knows", [&] { return stage.view().spec.tuning.silence_ms == silence_ms; });
}

// A keeper counts as dead after two silences. The pace of the pulses must add little to that.
void a_keeper_dies_with_the_home_where_silence_may_be_long(Stage& stage) {
  tolerate_silence(stage, 3000);
  ClientProcess& client = stage.client("key");
  stage.add_keeper();
  stage.world.run_for(20s);
  const auto owner = std::ranges::find_if(stage.keepers, [&](const KeeperProcess& keeper) {
    return stage.view().keeper.starts_with(keeper.machine.name + "#");
  });
  expect(owner != stage.keepers.end(), "the view names its keeper");
  stage.world.run_for(stage.world.dice.below(2000) * 1ms);
  owner->kill();
  stage.home().kill();
  const Duration killed_at = stage.world.now();
  stage.until_failover();
  expect(stage.world.now() - killed_at < 7s, "the other keeper takes over soon after two silences");
  stage.put(client, "key", "later");
}

void a_timeout_names_its_server(Stage& stage) {
  ClientProcess& client = stage.client("key");
  stage.hold(client, stage.home());
  // The first ends before the connection is given up, and the others while the client dials again.
  for (const Duration timeout : {300ms, 3000ms}) {
    for (const tessera_op op : {TESSERA_GET, TESSERA_DELETE}) {
      const std::string message =
          stage.finish(stage.start(client, {.op = op, .key = "other", .timeout = timeout})).message;
      expect(message.find(stage.home().role.address + " (no answer; it has the key's slot)") !=
                 std::string::npos,
             "this names the home: " + message);
      expect(message.find(stage.standby().role.address) == std::string::npos,
             "this spares the standby: " + message);
    }
  }
  stage.release(client, stage.home());
}

// With `crash`, the home dies half-way.
void race_on_a_slow_link(Stage& stage, bool crash, Duration longest_wait) {
  constexpr int kWriters = 6;
  constexpr int kKeys = 3;
  tolerate_silence(stage, 1000);
  struct Lane {
    ClientProcess* client;
    std::string key;
    Stage::Pending pending;
    Duration since;
  };
  std::vector<Lane> lanes;
  for (int writer = 0; writer < kWriters; ++writer) {
    ClientProcess& client = stage.client();
    for (int lane = 0; lane < 2 * kKeys; ++lane) lanes.push_back({&client, fmt::format("count{}", lane / 2)});
  }
  stage.network.weather.latency = 20ms;

  for (const Duration end = stage.world.now() + 20s; stage.world.now() < end; stage.world.run_for(10ms)) {
    if (stage.world.now() > end - 10s && std::exchange(crash, false)) stage.home().kill();
    for (Lane& lane : lanes) {
      if (lane.pending && !lane.pending->has_value()) {
        expect(stage.world.now() - lane.since < longest_wait, "a writer gets its turn");
        continue;
      }
      lane.pending =
          stage.start(*lane.client, {.op = TESSERA_INCREMENT, .key = lane.key, .delta = 1, .timeout = 10s});
      lane.since = stage.world.now();
    }
  }
  stage.network.weather = {};
  for (const Lane& lane : lanes) stage.finish(lane.pending);
}

// A turn is about five round trips of 60 ms, so a round of all writers is under 2 s.
void writers_take_turns_on_a_slow_link(Stage& stage) { race_on_a_slow_link(stage, false, 4s); }

// Half of the promise.
void the_home_dies_on_a_slow_link(Stage& stage) {
  stage.must_reach("replayed");
  race_on_a_slow_link(stage, true, 5s);
}

// Clients that took a congested network for failing servers would send more, and so keep it congested.
void a_slow_network_causes_no_more_messages(Stage& stage) {
  constexpr int kKeys = 24;
  tolerate_silence(stage, 3000);
  stage.put_some(kKeys, 40);
  stage.until_folded();
  ClientProcess& reader = stage.client();
  const auto messages_of_all_gets = [&] {
    const uint64_t before = reader.stats().messages;
    for (int key = 0; key < kKeys; ++key) {
      const Stage::Pending get = stage.start(reader, {.op = TESSERA_GET, .key = fmt::format("item{}", key)});
      stage.world.run_for(700ms);
      expect(stage.finish(get).status == TESSERA_OK, "the get finds its value");
    }
    return reader.stats().messages - before;
  };
  messages_of_all_gets();
  const uint64_t usual = messages_of_all_gets();
  stage.network.weather.latency = 80ms;
  const uint64_t slow = messages_of_all_gets();
  stage.network.weather = {};
  expect(slow < usual + (3 * kKeys),
         fmt::format("{} messages are not many more than the usual {}", slow, usual));
}

void claims_pile_up_while_a_standby_is_silent(Stage& stage) {
  stage.must_reach("claim of an ended epoch");
  tolerate_silence(stage, 3000);
  std::vector<ClientProcess*> writers(6);
  for (ClientProcess*& writer : writers) writer = &stage.client("hot", 8s);
  // The first put leaves each with its connections, and these with a chunk that has room.
  for (ClientProcess* writer : writers) stage.put(*writer, "hot", "1");
  stage.standby().machine.pause();
  std::vector<Stage::Pending> puts;
  puts.reserve(writers.size());
  for (ClientProcess* writer : writers)
    puts.push_back(stage.start(*writer, {.op = TESSERA_INCREMENT, .key = "hot", .delta = 1, .timeout = 10s}));
  stage.until_failover();
  const Duration resumed = stage.world.now();
  for (const Stage::Pending& put : puts)
    expect(stage.finish(put).status == TESSERA_OK, "the write is applied");
  expect(stage.world.now() - resumed < 200ms, "nobody waits long for the claims of the last epoch");
}

Request incrementing(std::string key) {
  return {.op = TESSERA_INCREMENT, .key = std::move(key), .delta = 1, .timeout = 10s};
}

// Patience with a claim is at least 10 ms, and the write itself takes under one.
void a_writer_meets_its_own_claim_after_a_failover(Stage& stage) {
  ClientProcess& writer = stage.client("other");
  stage.put(stage.client(), "hot", "1");
  stage.standby().machine.pause();
  const Stage::Pending pending = stage.start(writer, incrementing("hot"));
  stage.world.run_for(50ms);
  writer.machine.pause();
  stage.until_failover();
  writer.machine.resume();
  stage.until_probe("claim of an ended epoch");
  const Duration seen = stage.world.now();
  expect(stage.finish(pending).status == TESSERA_OK, "the write is applied");
  expect(stage.world.now() - seen < 10ms, "it does not wait for its own claim");
}

// So it goes when another shard's move cuts the connection. This shard's epoch stays the same.
void a_writer_meets_its_own_claim_on_a_new_connection(Stage& stage) {
  tolerate_silence(stage, 3000);
  ClientProcess& writer = stage.client("other");
  stage.put(stage.client(), "hot", "1");
  stage.put(writer, "other", "so that it has a chunk");
  stage.standby().machine.pause();
  const Stage::Pending pending = stage.start(writer, incrementing("hot"));
  stage.world.run_for(50ms);
  stage.network.reset_connections(stage.home().machine);
  stage.world.run_for(5ms);
  stage.standby().machine.resume();
  expect(stage.finish(pending).status == TESSERA_OK, "the write is applied");
  expect(writer.stats().write_conflicts == 0, "it does not wait for its own claim");
  expect(stage.finish(stage.start(writer, {.op = TESSERA_GET, .key = "hot"})).value == "2", "it counts once");
}

void a_late_write_asks_to_hurry(Stage& stage) {
  ClientProcess& game = stage.open_client({}, 200ms);
  const auto races = [&](Duration held_up) {
    const uint64_t messages = game.stats().messages;
    const Stage::Pending pending = stage.start(game, incrementing("score"));
    while (game.stats().messages == messages) stage.world.run_for(1ms);
    game.machine.pause();
    stage.world.run_for(held_up);
    game.machine.resume();
    bool raced = false;
    for (; !pending->has_value(); stage.world.run_for(16ms)) raced = raced || game.is_racing();
    expect(stage.finish(pending).status == TESSERA_OK && !game.is_racing(), "the write has ended");
    return raced;
  };
  expect(!races(0ms), "no poll is prolonged for a write that is in good time");
  stage.world.run_for(3s);
  expect(races(2s), "a write that is late asks for its round trips to follow each other");
}

// At one round trip for each poll, a new connection alone would take most of their time.
void requests_that_are_seldom_polled_ask_to_hurry(Stage& stage) {
  ClientProcess& game = stage.client("first");
  stage.hold(stage.home(), game);
  const Stage::Pending pending = stage.start(game, putting("second", "saved"));
  stage.until_sends(game, stage.home());
  expect(!game.is_racing(), "no poll is prolonged at first");
  game.machine.pause();
  for (const bool rejects : {true, false}) stage.network.reject(game.machine, stage.home().machine, rejects);
  stage.release(stage.home(), game);
  stage.world.run_for(1500ms);
  game.machine.resume();
  stage.until_sends(game, stage.home());
  expect(game.is_racing(), "the poll goes on while the request waits for a connection");
  expect(stage.finish(pending).status == TESSERA_OK && !game.is_racing(), "the write has ended");
}

// Its open cannot ask every group, and those that it has found would take all of its descriptors.
void a_client_has_descriptors_for_two_groups_of_eight(Stage& stage) {
  for (int i = 0; i < 8; ++i) {
    ClientProcess& client = stage.add_client({});
    stage.network.limit_descriptors(client.machine, 6);
    client.start();
    stage.await("the client has opened", [&] { return client.is_open(); });
    Request put = putting(fmt::format("key{}", i), "1");
    put.timeout = 1s;
    const Answer answer = stage.finish(stage.start(client, put));
    expect(answer.status == TESSERA_OK, "it is served: " + answer.message);
  }
}

// No poll of a simulated client is prolonged, so each step takes a tick, as on a very busy machine.
void inserts_take_one_step_in_each_long_tick(Stage& stage) {
  ClientProcess& game = stage.open_client({.connect_timeout = 1min, .silence = 10s}, 1500ms);
  std::vector<Stage::Pending> inserts;
  for (int tick = 0; tick < 12; ++tick, stage.world.run_for(1500ms)) {
    for (int n = 0; n < 3; ++n)
      inserts.push_back(stage.start(game, putting(fmt::format("{}:{}", tick, n), "saved")));
  }
  for (const Stage::Pending& insert : inserts)
    expect(stage.finish(insert).status == TESSERA_OK, "six ticks are enough for an insert");
}

void a_writer_with_priority_sleeps_through_a_failover(Stage& stage) {
  tolerate_silence(stage, 400);
  ClientProcess& first = stage.client("first");
  ClientProcess& second = stage.client("second");
  ClientProcess& third = stage.client("third");
  stage.put(stage.client(), "hot", "1");
  stage.standby().machine.pause();
  std::vector<Stage::Pending> held_up;
  for (ClientProcess* writer : {&first, &second, &third})
    held_up.push_back(stage.start(*writer, incrementing("hot")));
  stage.until_probe("priority asked for");
  stage.world.run_for(1ms);
  for (ClientProcess* writer : {&first, &second, &third}) writer->machine.pause();
  stage.until_failover();

  ClientProcess& latecomer = stage.client("late");
  const Duration start = stage.world.now();
  expect(stage.finish(stage.start(latecomer, incrementing("hot"))).status == TESSERA_OK, "it is applied");
  expect(stage.world.now() - start < 200ms, "nobody stands back for a writer of the last epoch");
  for (ClientProcess* writer : {&first, &second, &third}) writer->machine.resume();
  for (const Stage::Pending& pending : held_up) stage.finish(pending);
}

using Tick = std::vector<Stage::Pending>;

bool has_ended(const Stage::Pending& pending) { return pending->has_value(); }

// The home goes silent, and the client asks for 70 other keys every 100 ms. Only the first few exist.
std::vector<Tick> pile_up_gets(Stage& stage, ClientProcess& client) {
  tolerate_silence(stage, 400);
  stage.home().machine.pause();
  std::vector<Tick> ticks(4);
  int number = 0;
  std::set<uint32_t> fingerprints;
  for (Tick& tick : ticks) {
    while (tick.size() < 70) {
      const std::string key = fmt::format("item{}", number++);
      // An absent key with the fingerprint of a present one would need that one's record.
      if (fingerprints.insert(KeyHash(key, stage.view().geometry().hash_seed).fingerprint()).second)
        tick.push_back(stage.start(client, {.key = key}));
    }
    stage.world.run_for(100ms);
  }
  return ticks;
}

void a_backlog_ends_with_the_failover(Stage& stage) {
  stage.must_reach("replayed");
  stage.put_some();
  const std::vector<Tick> ticks = pile_up_gets(stage, stage.client("other"));
  stage.until_failover();
  const Duration resumed = stage.world.now();
  for (const Tick& tick : ticks) {
    for (const Stage::Pending& get : tick) stage.finish(get);
  }
  expect(stage.world.now() - resumed < 50ms, "all the gets that waited end as soon as the shard serves");
}

void a_backlog_passes_gets_that_are_stuck(Stage& stage) {
  constexpr int kKeys = 20;
  ClientProcess& client = stage.client("", 5s);
  for (int key = 0; key < kKeys; ++key) stage.put(client, fmt::format("item{}", key), "v");
  stage.until_folded();
  for (int key = 0; key < kKeys; ++key) stage.get(client, fmt::format("item{}", key));
  const Epoch epoch = stage.view().epoch;
  const std::vector<Tick> ticks = pile_up_gets(stage, client);
  stage.await("the shard serves again", [&] { return stage.view().epoch > epoch && stage.view().active; });
  for (ServerProcess* server : stage.bystanders()) stage.hold(*server, client);
  stage.world.run_for(200ms);
  expect(!std::ranges::all_of(ticks.front(), has_ended), "the story held up some of the oldest");
  expect(std::ranges::all_of(ticks.back(), has_ended), "the youngest do not wait for those");
  for (ServerProcess& server : stage.servers) stage.release(server, client);
  for (const Stage::Pending& get : ticks.front()) stage.finish(get);
}

// From the end of the failover.
Duration time_until_rebuild(Stage& stage, bool silent) {
  tolerate_silence(stage, 400);
  stage.put_some();
  stage.until_folded();
  silent ? stage.home().machine.pause() : stage.home().kill();
  stage.await("the shard is fenced", [&] { return !stage.view().active; });
  stage.await("it serves again", [&] { return stage.view().active; });
  const Duration resumed = stage.world.now();
  stage.until_probe("block moved");
  return stage.world.now() - resumed;
}

void a_rebuild_follows_a_crash_at_once(Stage& stage) {
  expect(time_until_rebuild(stage, false) < 100ms, "the rebuild does not wait");
}

// A record lies on at most two servers, so no more than two can hold up its get.
void a_silent_server_holds_up_only_its_own_gets(Stage& stage) {
  constexpr size_t kKeys = 60;
  const auto key = [](size_t number) { return "k" + std::to_string(number); };
  ClientProcess& writer = stage.client();
  for (size_t k = 0; k < kKeys; ++k) stage.put(writer, key(k), "v");
  writer.leave();
  stage.until_folded();
  for (const uint64_t cache_bytes : {0, 1}) {
    ClientProcess& reader = stage.add_client({.value_cache_bytes = cache_bytes});
    reader.start();
    stage.await("the reader opens", [&] { return reader.is_open(); });
    std::array<int, kKeys> held_up_by{};
    for (ServerProcess* server : stage.bystanders()) {
      for (size_t k = 0; k < kKeys; ++k) stage.get(reader, key(k));
      stage.hold(*server, reader);
      std::vector<Stage::Pending> gets;
      gets.reserve(kKeys);
      for (size_t k = 0; k < kKeys; ++k)
        gets.push_back(stage.start(reader, {.op = TESSERA_GET, .key = key(k)}));
      stage.world.run_for(100ms);
      for (size_t k = 0; k < kKeys; ++k) held_up_by[k] += gets[k]->has_value() ? 0 : 1;
      stage.release(*server, reader);
      for (const Stage::Pending& get : gets) stage.finish(get);
    }
    expect(std::ranges::max(held_up_by) > 0, "the story silenced a server with records");
    expect(std::ranges::max(held_up_by) <= 2, "a silent server holds up no get of another's record");
    reader.leave();
  }
}

void expect_service_without(Stage& stage, const std::vector<ServerProcess*>& lost, Duration limit) {
  const auto serves = [&](const auto& entry) {
    const auto has_copy = [&](const ServerProcess* server) {
      return std::ranges::count(stage.copy_servers(entry.first), server->role.address) != 0;
    };
    return entry.second.active && std::ranges::none_of(lost, has_copy);
  };
  const Duration start = stage.world.now();
  stage.await("every shard has failed over", [&] { return std::ranges::all_of(stage.views(), serves); });
  const Duration took = stage.world.now() - start;
  expect(took < limit, fmt::format("the shards are served in time, and not after {} ms", took / 1ms));
}

// There are two shards, so one would fall to the dead keeper whichever of them is listed first.
// A client's word on the standby takes longer to reach the keeper than the operator's on the home.
template <bool kWithAnOperator>
void a_keeper_restarts_while_etcd_is_down(Stage& stage) {
  if (!kWithAnOperator) add_a_watching_client(stage);
  stage.put_some();
  ServerProcess& home = stage.home();
  stage.etcd.machine().pause();
  stage.keeper().kill();
  home.kill();
  stage.world.run_for(2s);
  stage.etcd.machine().resume();
  stage.etcd.restart_leases();
  if (kWithAnOperator) stage.vouch_for_death_of(home);
  stage.keeper().start();
  expect_service_without(stage, {&home}, kWithAnOperator ? 500ms : 2500ms);
}

void two_keepers_have_one_name(Stage& stage) {
  stage.put_some();
  const std::string name = stage.keeper().machine.name;
  stage.keepers.emplace_back(stage.network.add_machine(name), stage.etcd).start();
  stage.world.run_for(3s);
  const std::map<ShardId, View> settled = stage.views();
  expect(settled.at(ShardId{0}).keeper != settled.at(ShardId{1}).keeper, "each has a shard");
  // Both now announce a suspect, and later take it back.
  Machine& bystander = stage.bystanders().front()->machine;
  bystander.pause();
  stage.world.run_for(3s);
  bystander.resume();
  stage.world.run_for(3s);
  for (const auto& [shard, view] : stage.views())
    expect(view.term == settled.at(shard).term, "no shard changes hands again");
}

// The lease lapses within 2.5 s, and a keeper looks every 0.6 s.
void a_keeper_is_replaced_while_two_servers_are_silent(Stage& stage) {
  tolerate_silence(stage, 400);
  stage.put_some();
  const std::vector lost{&stage.home(),
                         stage.world.dice.one_in(2) ? &stage.standby() : stage.bystanders()[0]};
  for (ServerProcess* server : lost) server->machine.pause();
  stage.replace_keeper();
  expect_service_without(stage, lost, 3500ms);
  for (ServerProcess* server : lost) server->machine.resume();
}

// The lease would last for 1.4 s at least, and a keeper looks every 0.6 s.
void a_keeper_dies_with_the_home(Stage& stage) {
  stage.put_some();
  KeeperProcess& doomed = stage.keeper();
  stage.add_keeper();
  stage.world.run_for(3s);
  ServerProcess& home = stage.home();
  doomed.kill();
  home.kill();
  expect_service_without(stage, {&home}, 1400ms);
}

std::map<ShardId, View> share_with_a_second_keeper(Stage& stage) {
  stage.put_some();
  stage.add_keeper();
  stage.world.run_for(3s);
  std::map<ShardId, View> settled = stage.views();
  expect(settled.at(ShardId{0}).keeper != settled.at(ShardId{1}).keeper, "each has a shard");
  return settled;
}

void one_keeper_alone_suspects_a_server(Stage& stage) {
  const std::map<ShardId, View> settled = share_with_a_second_keeper(stage);
  stage.hold(*stage.bystanders().front(), stage.keeper());
  stage.world.run_for(4s);
  const std::string& healthy = stage.keepers.front().machine.name;
  for (const auto& [shard, view] : stage.views()) {
    const bool was_its_own = settled.at(shard).keeper.starts_with(healthy);
    expect(view.keeper.starts_with(healthy) && (!was_its_own || view.term == settled.at(shard).term),
           "a keeper that disagrees is not taken for dead, and gets the other's shard");
  }
}

void keepers_note_a_server_through_a_slow_etcd(Stage& stage) {
  const std::map<ShardId, View> settled = share_with_a_second_keeper(stage);
  stage.etcd.trouble.slowness = 550ms;
  const ServerProcess& server = *stage.bystanders().front();
  for (int round = 0; round < 8; ++round) {
    for (const KeeperProcess& keeper : stage.keepers) stage.hold(server, keeper);
    stage.world.run_for(stage.world.dice.any_scale(5s, 7s));
    for (const KeeperProcess& keeper : stage.keepers) stage.release(server, keeper);
    stage.world.run_for(5s);
  }
  stage.etcd.trouble = {};
  for (const auto& [shard, view] : stage.views())
    expect(view.term == settled.at(shard).term, "a keeper is not taken for dead because etcd is slow");
}

void a_keeper_is_heard_by_etcd_but_gets_no_replies(Stage& stage) {
  stage.put_some();
  KeeperProcess& deaf = stage.keeper();
  stage.add_keeper();
  stage.world.run_for(3s);
  stage.network.block(stage.etcd.machine(), deaf.machine);
  ServerProcess& home = stage.home();
  home.kill();
  // Its last renewal comes within a heartbeat.
  expect_service_without(stage, {&home}, 4s);
}

void a_waiting_get_meets_a_brief_loss(Stage& stage) {
  ClientProcess& ann = stage.client("sword");
  const std::array copies{&stage.home(), &stage.standby()};
  stage.network.reject(ann.machine, copies[0]->machine, true);
  const auto get = stage.start(ann, {.key = "sword", .timeout = 20s});
  stage.world.run_for(4s);
  for (ServerProcess* server : copies) server->machine.pause();
  stage.await("the shard is stranded", [&] { return stage.view().stranded; });
  stage.world.run_for(2s);
  stage.network.reject(ann.machine, copies[0]->machine, false);
  for (ServerProcess* server : copies) server->machine.resume();
  expect(stage.finish(get).status == TESSERA_OK, "a get rides out a brief loss, however long it has waited");
}

void short_deadlines_follow_each_other(Stage& stage) {
  ClientProcess& ann = stage.client("sword");
  stage.hold(stage.home(), ann);
  for (int i = 0; i < 10; ++i) {
    const Duration start = stage.world.now();
    stage.finish(
        stage.start(ann, {.op = i < 5 ? TESSERA_GET : TESSERA_DELETE, .key = "shield", .timeout = 2ms}));
    expect(stage.world.now() - start < 4ms, "a request ends by its deadline");
  }
  stage.release(stage.home(), ann);
}

// A counter that changes every 5 ms has the fingerprint and a bucket of the key.
void a_slow_poller_has_a_busy_neighbour(Stage& stage) {
  const auto place = [&](const std::string& key) {
    return KeyHash(key, stage.view().geometry().hash_seed).fingerprint();
  };
  std::string quiet;
  for (int n = 0; quiet.empty() || place(quiet) != place("score"); ++n) quiet = std::to_string(n);
  ClientProcess& scorer = stage.client();
  ClientProcess& game = stage.open_client({}, 50ms);
  stage.finish(stage.start(scorer, incrementing("score")));
  const auto put = stage.start(game, putting(quiet, "100"));
  for (const Duration end = stage.world.now() + 2s; !put->has_value(); stage.world.run_for(5ms)) {
    expect(stage.world.now() < end, "a key that nobody else writes is written");
    stage.finish(stage.start(scorer, incrementing("score")));
  }
  expect(stage.finish(put).status == TESSERA_OK, "the put is applied");
}

void a_writer_dies_with_priority(Stage& stage) {
  ClientProcess& quick = stage.client();
  ClientProcess& game = stage.open_client({}, 10ms);
  bool asked = false;
  const ProbeWatch watch([&](std::string_view name) {
    asked = asked || (name == "priority asked for" && &Thread::current()->machine() == &game.machine);
  });
  const auto take_a_turn = [&] {
    const Duration start = stage.world.now();
    const auto increment = stage.start(quick, incrementing("score"));
    while (!increment->has_value()) {
      if (asked && game.running()) game.kill();
      stage.world.run_for(100us);
    }
    return stage.world.now() - start;
  };
  for (Stage::Pending slow; game.running(); take_a_turn()) {
    if (!slow || slow->has_value()) slow = stage.start(game, incrementing("score"));
  }
  for (int turns = 0; turns < 100; ++turns)
    expect(take_a_turn() < 250ms, "a dead writer holds a key for a few of its own round trips");
}

// It first wants priority while another writer has it.
void a_slow_writer_meets_a_holder(Stage& stage) {
  ClientProcess& quick = stage.client();
  ClientProcess& holder = stage.open_client({}, 200ms);
  ClientProcess& game = stage.open_client({}, 200ms);
  stage.finish(stage.start(game, putting("warm", "x")));
  Stage::Pending busy;
  const auto play = [&] {
    if (!busy || busy->has_value()) busy = stage.start(quick, incrementing("score"));
    stage.world.run_for(16ms);
  };
  bool asked = false;
  const ProbeWatch watch([&](std::string_view name) {
    asked = asked || (name == "priority asked for" && &Thread::current()->machine() == &holder.machine);
  });
  for (Stage::Pending held; holder.running();) {
    if (!held || held->has_value()) held = stage.start(holder, incrementing("score"));
    play();
    if (asked) holder.kill();
  }
  const auto slow = stage.start(game, incrementing("score"));
  while (!slow->has_value()) play();
  expect(stage.finish(slow).status == TESSERA_OK, "a slow writer gets its turn");
  stage.finish(busy);
}

// The library then goes on within one poll, which the simulator's clients do not.
void a_slow_writer_asks_to_hurry_its_turn(Stage& stage) {
  ClientProcess& quick = stage.client();
  ClientProcess& game = stage.open_client({}, 200ms);
  stage.finish(stage.start(quick, incrementing("score")));
  bool raced = false;
  for (int turns = 0; turns < 5; ++turns) {
    Stage::Pending busy;
    const auto slow = stage.start(game, incrementing("score"));
    while (!slow->has_value()) {
      if (!busy || busy->has_value()) busy = stage.start(quick, incrementing("score"));
      stage.world.run_for(16ms);
      raced = raced || game.is_racing();
    }
    expect(stage.finish(slow).status == TESSERA_OK, "a slow writer gets its turn");
    stage.finish(busy);
    expect(!game.is_racing() && !quick.is_racing(), "no poll is prolonged for a write that has ended");
  }
  expect(raced, "a writer that has long been losing asks for its round trips to follow each other");
}

void a_client_polls_every_other_second(Stage& stage) {
  ClientProcess& ann = stage.client();
  const ProbeWatch watch([](std::string_view name) {
    expect(name != "client cut for an open chunk", "a client that is only slow is not cut");
  });
  Request save = putting("save", "state");
  save.timeout = 20s;
  const auto put = stage.start(ann, save);
  while (!put->has_value()) {
    stage.world.run_for(10us);
    ann.machine.pause();
    stage.world.run_for(1600ms);
    ann.machine.resume();
  }
  expect(stage.finish(put).status == TESSERA_OK, "its put is applied");
}

void the_servers_are_too_slow_for_an_open(Stage& stage) {
  ServerProcess& dead = *stage.bystanders().front();
  dead.kill();
  for (ServerProcess& server : stage.servers) {
    if (&server != &dead) server.machine.pause();
  }
  Store store(stage.operator_thread, {.servers = {dead.machine.name, stage.home().machine.name},
                                      .secret = kSecret,
                                      .connect_timeout = 100ms});
  const Verdict verdict = stage.run(store.open());
  for (ServerProcess& server : stage.servers) {
    if (&server != &dead) server.machine.resume();
  }
  expect(verdict.message.ends_with(stage.home().machine.name + ": no answer within connect_timeout_ms"),
         "the error names the server that was awaited, and not: " + verdict.message);
}

// Each step of the open is answered well within the time that a server may be silent.
void an_open_outlasts_servers_that_are_slow(Stage& stage) {
  ClientSettings settings{.secret = kSecret};
  for (ServerProcess& server : stage.servers) settings.servers.push_back(server.machine.name);
  Machine& machine = stage.operator_thread.machine();
  const auto open = [&](tessera_status expected) {
    Store store(stage.operator_thread, settings);
    const Duration start = stage.world.now();
    const Verdict verdict = stage.run(store.open());
    expect(verdict.status == expected, "the open ended otherwise: " + verdict.message);
    return stage.world.now() - start;
  };
  machine.link_delay = 300ms;
  expect(open(TESSERA_OK) > 2s, "the open was not slow");
  settings.connect_timeout = 2s;
  expect(open(TESSERA_UNAVAILABLE) < 2100ms, "a timeout that has been set still ends it");
  settings.connect_timeout.reset();
  machine.link_delay = 1min;
  expect(open(TESSERA_UNAVAILABLE) < 2100ms, "servers that say nothing get no more time");
  machine.link_delay = 0ms;
}

}  // namespace

std::vector<Story> wait_stories() {
  return {
      {"AKeeperDiesWithTheHomeWhereSilenceMayBeLong",
       a_keeper_dies_with_the_home_where_silence_may_be_long,
       {},
       {}},
      {"ASilentServerHoldsUpOnlyItsOwnGets",
       a_silent_server_holds_up_only_its_own_gets,
       {.k = 4, .servers = 6, .fold_age_ms = 100, .slots = 256},
       {}},

      {"WritersTakeTurnsOnASlowLink", writers_take_turns_on_a_slow_link, {.fold_age_ms = 10}, {}},
      {"ASlowNetworkCausesNoMoreMessages",
       a_slow_network_causes_no_more_messages,
       {.k = 4, .servers = 6, .fold_age_ms = 100},
       {}},
      {"TheHomeDiesOnASlowLink", the_home_dies_on_a_slow_link, {.fold_age_ms = 10}, {}},
      {"ClaimsPileUpWhileAStandbyIsSilent",
       claims_pile_up_while_a_standby_is_silent,
       {.open_chunk_ms = 30000},
       {}},
      {"AWriterMeetsItsOwnClaimAfterAFailover", a_writer_meets_its_own_claim_after_a_failover, {}, {}},
      {"AWriterWithPrioritySleepsThroughAFailover", a_writer_with_priority_sleeps_through_a_failover, {}, {}},
      {"ABacklogEndsWithTheFailover", a_backlog_ends_with_the_failover, {}, {}},
      {"ABacklogPassesGetsThatAreStuck",
       a_backlog_passes_gets_that_are_stuck,
       {.k = 4, .servers = 6, .fold_age_ms = 100},
       {}},
      {"ARebuildFollowsACrashAtOnce",
       a_rebuild_follows_a_crash_at_once,
       {.k = 4, .servers = 6, .fold_age_ms = 100},
       {}},

      {"AKeeperDiesWithTheHome", a_keeper_dies_with_the_home, {.shards = 2}, {}},
      {"OneKeeperAloneSuspectsAServer", one_keeper_alone_suspects_a_server, {.shards = 2}, {}},
      {"KeepersNoteAServerThroughASlowEtcd", keepers_note_a_server_through_a_slow_etcd, {.shards = 2}, {}},
      {"AKeeperRestartsWhileEtcdIsDown", a_keeper_restarts_while_etcd_is_down<true>, {.shards = 2}, {}},
      {"AKeeperRestartsWhileEtcdIsDownAndAClientWatches",
       a_keeper_restarts_while_etcd_is_down<false>,
       {.shards = 2},
       {}},
      {"TwoKeepersHaveOneName", two_keepers_have_one_name, {.shards = 2}, {}},
      {"AKeeperIsHeardByEtcdButGetsNoReplies",
       a_keeper_is_heard_by_etcd_but_gets_no_replies,
       {.shards = 2},
       {}},
      {"AKeeperIsReplacedWhileTwoServersAreSilent",
       a_keeper_is_replaced_while_two_servers_are_silent,
       {.m = 2, .servers = 6, .shards = 2},
       {}},
      {"AWaitingGetMeetsABriefLoss", a_waiting_get_meets_a_brief_loss, {}},
      {"ATimeoutNamesItsServer", a_timeout_names_its_server, {}},
      {"ShortDeadlinesFollowEachOther", short_deadlines_follow_each_other, {}},
      {"ASlowPollerHasABusyNeighbour", a_slow_poller_has_a_busy_neighbour, {.fold_age_ms = 200, .slots = 8}},
      {"AWriterDiesWithPriority", a_writer_dies_with_priority, {.fold_age_ms = 10}},
      {"ASlowWriterMeetsAHolder", a_slow_writer_meets_a_holder, {}},
      {"ASlowWriterAsksToHurryItsTurn", a_slow_writer_asks_to_hurry_its_turn, {}},
      {"AClientPollsEveryOtherSecond", a_client_polls_every_other_second, {}},
      {"TheServersAreTooSlowForAnOpen", the_servers_are_too_slow_for_an_open, {}},
      {"AWriterMeetsItsOwnClaimOnANewConnection", a_writer_meets_its_own_claim_on_a_new_connection, {}},
      {"InsertsTakeOneStepInEachLongTick",
       inserts_take_one_step_in_each_long_tick,
       {.slots = 256, .log_bytes = 128 * kKiB},
       {},
       "six ticks are enough for an insert"},  // slow-tick-puts-fail
      {"ALateWriteAsksToHurry", a_late_write_asks_to_hurry, {}},
      {"RequestsThatAreSeldomPolledAskToHurry", requests_that_are_seldom_polled_ask_to_hurry, {}},
      {"AClientHasDescriptorsForTwoGroupsOfEight",
       a_client_has_descriptors_for_two_groups_of_eight,
       {.servers = 24, .groups = 8, .shards = 8}},
      {"AnOpenOutlastsServersThatAreSlow", an_open_outlasts_servers_that_are_slow, {}},
  };
}

}  // namespace tessera::sim
