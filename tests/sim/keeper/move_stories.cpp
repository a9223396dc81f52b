#include <set>

#include "sim/probes.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

// Notes each pause by the views alone.
class Pauses {
 public:
  struct Span {
    ShardId shard;
    std::set<uint32_t> groups;  // That have a copy of the shard meanwhile.
    Duration began;
    std::optional<Duration> ended;
  };

  explicit Pauses(Stage& stage) : stage_(stage) {
    stage.on_view = [this](const View& view) { note(view); };
  }
  ~Pauses() { stage_.on_view = {}; }

  const std::vector<Span>& all() const { return spans_; }
  Duration silence() const { return stage_.view().spec.tuning.silence_ms * 1ms; }

  // Of the pauses from number `first` on, each began at least `gap` after all before it in its groups ended.
  void expect_turns(Duration gap, size_t first = 0) const {
    expect(spans_.size() > std::max<size_t>(first, 1), "the story moved some shards");
    for (size_t i = first; i < spans_.size(); ++i) {
      for (const Span& earlier : std::span(spans_).first(i)) {
        if (std::ranges::find_first_of(earlier.groups, spans_[i].groups) == earlier.groups.end()) continue;
        expect(earlier.ended && *earlier.ended + gap <= spans_[i].began,
               fmt::format("shard {} pauses well after shard {}", spans_[i].shard, earlier.shard));
      }
    }
  }

 private:
  void note(const View& view) {
    auto span = std::ranges::find_if(
        spans_, [&](const Span& each) { return each.shard == view.shard && !each.ended; });
    if (span == spans_.end() && view.active) return;
    if (span == spans_.end()) span = spans_.insert(span, {view.shard, {}, stage_.world.now()});
    for (const std::string& address : stage_.copy_servers(view.shard))
      span->groups.insert(stage_.server(address).role.group);
    if (view.active) span->ended = stage_.world.now();
  }

  Stage& stage_;
  std::vector<Span> spans_;
};

void share_among_keepers(Stage& stage, size_t keepers) {
  while (stage.keepers.size() < keepers) stage.add_keeper();
  stage.world.run_for(3s);
  stage.put_some();
}

void raise_homes(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.homes = 4; });
}

void expect_homes_to_spread(Stage& stage) {
  stage.await_status("the setting shows",
                     [](const ClusterStatus& status) { return status.tuning.homes == 4; });
  stage.await_status("nothing moves", [](const ClusterStatus& status) { return !status.moving; });
  expect(stage.count_homes() == 4, "status says that shards are moving until they all have");
}

// Returns the thread of the first worker to pause its shard.
Thread& until_a_shard_pauses(Stage& stage) {
  Thread* worker = nullptr;
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "fenced") worker = Thread::current();
  });
  stage.await("a shard pauses", [&] { return worker != nullptr; });
  return *worker;
}

KeeperProcess& keeper_of(Stage& stage, const Thread& worker) {
  return *std::ranges::find(stage.keepers, &worker.machine(), [](auto& keeper) { return &keeper.machine; });
}

void shards_take_turns_to_move(Stage& stage) {
  const Pauses pauses(stage);
  raise_homes(stage);
  stage.await_status("a move shows", [&](const ClusterStatus& status) {
    if (pauses.all().size() > 1) pauses.expect_turns(pauses.silence());
    return status.moving;
  });
  expect_homes_to_spread(stage);
  pauses.expect_turns(pauses.silence());
}

void shards_move_while_their_indexes_grow(Stage& stage) {
  const auto count_rehashes = [&] {
    uint32_t rehashes = 0;
    for (const auto& [shard, view] : stage.views()) rehashes += view.rehashes;
    return rehashes;
  };
  ClientProcess& client = stage.client();
  raise_homes(stage);
  for (int round = 0, key = 0; round < 8 && stage.count_homes() == 1; ++round) {
    for (const uint32_t before = count_rehashes(); count_rehashes() == before;)
      stage.put(client, std::to_string(key++), "x");
    stage.world.run_for(stage.view().spec.tuning.silence_ms * 1ms);
  }
  expect(stage.count_homes() > 1, "the homes spread while rehashes follow each other");
}

// The indexes fill the one home long before a move is permitted.
void inserts_wait_for_the_moves_that_make_room(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 3000; });
  ClientProcess& client = stage.client();
  for (int key = 0;; ++key) {
    const Stage::Pending put = stage.start(client, putting(std::to_string(key), "x"));
    for (const Duration end = stage.world.now() + 2500ms; !*put; stage.world.run_for(200us)) {
      if (stage.world.now() > end) return client.kill();
    }
    expect(put->value().status == TESSERA_OK, fmt::format("key {} waits, and is not refused", key));
  }
}

// Each takes so long to prepare its move that several find the group quiet.
void slow_keepers_race_for_the_turn(Stage& stage) {
  stage.must_reach("permit lost to another shard");
  share_among_keepers(stage, 3);
  for (KeeperProcess& keeper : stage.keepers) {
    for (Thread* worker : std::span(keeper.threads()).subspan(1)) worker->turn_cost = 20ms;
  }
  const auto terms = [&] {
    std::vector<uint64_t> all;
    for (const auto& [shard, view] : stage.views()) all.push_back(view.term);
    return all;
  };
  const auto terms_before = terms();
  int lost = 0;
  const ProbeWatch watch([&](std::string_view name) { lost += name == "permit lost to another shard"; });
  const Pauses pauses(stage);
  raise_homes(stage);
  expect_homes_to_spread(stage);
  // Now and then no two of those moves meet, and the shards then go back and forth again.
  for (int round = 0; round < 3 && lost == 0; ++round) {
    stage.edit([](Spec& spec) { spec.tuning.homes = 1; });
    stage.await("the homes are together again", [&] { return stage.count_homes() == 1; });
    raise_homes(stage);
    expect_homes_to_spread(stage);
  }
  pauses.expect_turns(pauses.silence());
  expect(lost > 0, "the story made two shards race");
  expect(terms() == terms_before, "the loser goes on in its term");
}

// Its shards go to two groups, whose turns alone would not keep them apart.
void shards_take_turns_to_leave_a_group(Stage& stage) {
  share_among_keepers(stage, 2);
  const Pauses pauses(stage);
  stage.edit([](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = server.group == 2;
  });
  until_a_shard_pauses(stage).stall(2s);
  stage.await_whole();
  pauses.expect_turns(pauses.silence());
  std::set<uint32_t> groups;
  for (const Pauses::Span& span : pauses.all()) groups.insert(span.groups.begin(), span.groups.end());
  expect(groups.size() == 3, "the story moved shards to both other groups");
}

void lose_the_keeper_with_the_turn(Stage& stage, const std::function<void(KeeperProcess&)>& lose) {
  share_among_keepers(stage, 2);
  const Pauses pauses(stage);
  raise_homes(stage);
  KeeperProcess& lost = keeper_of(stage, until_a_shard_pauses(stage));
  const auto is_paused = [](const auto& each) { return !each.second.active; };
  const View& paused = std::ranges::find_if(stage.views(), is_paused)->second;
  lose(lost);
  stage.await("the paused shard resumes", [&] { return paused.active; });
  const std::string resumed_by = paused.keeper;
  expect_homes_to_spread(stage);
  pauses.expect_turns(pauses.silence());
  const Pauses::Span& first = pauses.all().front();
  expect(!resumed_by.starts_with(lost.machine.name), "the story left the move to another keeper");
  expect(pauses.all().at(1).began - first.ended.value() < 2s, "the turn passes on once that move has ended");
}

void a_keeper_dies_with_the_turn(Stage& stage) {
  lose_the_keeper_with_the_turn(stage, [](KeeperProcess& keeper) { keeper.lose_power(); });
}

void a_keeper_loses_etcd_with_the_turn(Stage& stage) {
  lose_the_keeper_with_the_turn(
      stage, [&](KeeperProcess& keeper) { stage.network.block(keeper.machine, stage.etcd.machine()); });
}

void a_server_dies_while_a_shard_has_the_turn(Stage& stage) {
  const Pauses pauses(stage);
  ServerProcess& home = stage.home();
  raise_homes(stage);
  until_a_shard_pauses(stage).stall(3s);
  home.kill();
  stage.world.run_for(500ms);
  expect(pauses.all().size() == 4 && !pauses.all()[0].ended &&
             std::ranges::count_if(pauses.all(), [](const auto& span) { return !span.ended; }) == 1,
         "the other shards fail over at once");
  stage.await_whole();
  pauses.expect_turns(pauses.silence(), 4);
  expect(pauses.all()[4].began >= pauses.all()[0].ended.value() + (4 * pauses.silence()),
         "no move comes just behind a failover");
}

void a_failover_is_stuck_while_shards_are_to_move(Stage& stage) {
  const Pauses pauses(stage);
  stage.standby().kill();
  Thread& stuck = until_a_shard_pauses(stage);
  stuck.stall(15s);
  stage.world.run_for(1s);
  const size_t failovers = pauses.all().size();
  raise_homes(stage);
  stage.world.run_for(8s);
  expect(pauses.all().size() == failovers, "moves wait for a failover");
  stage.world.run_for(5s);
  expect(pauses.all().size() == failovers + 1, "they do not wait for good");
  expect_homes_to_spread(stage);
}

// Every shard has both its copies in one rack, until the other rack is back.
void moves_that_add_a_rack_take_no_permits(Stage& stage) {
  ServerProcess& other_rack = stage.servers.back();
  ServerProcess& third_rack = stage.servers[stage.servers.size() - 2];
  for (ServerProcess* server : {&third_rack, &other_rack}) {
    server->kill();
    stage.world.run_for(5s);
  }
  other_rack.start();
  until_a_shard_pauses(stage).stall(3s);
  stage.world.run_for(1s);
  const auto uses_it = [&](const auto& each) {
    return std::ranges::count(stage.copy_servers(each.first), other_rack.role.address) != 0;
  };
  expect(std::ranges::count_if(stage.views(), uses_it) == 3, "the other shards take that rack at once");
  third_rack.start();
  stage.await_whole();
}

// The keeper's transfers from that home would take many seconds.
template <bool kIsDrained>
void the_home_is_found_slow(Stage& stage) {
  stage.put_some(120, 590);
  ServerProcess& slow = stage.home();
  const uint32_t member = stage.view().copies.front().member;
  stage.network.weather.window_bytes = kKiB;
  slow.machine.link_delay = 20ms;
  stage.edit([&](Spec& spec) {
    ServerSpec& server = *std::ranges::find(spec.servers, slow.role.address, &ServerSpec::address);
    server.slow = true;
    server.draining = kIsDrained;
  });
  const auto has_left = [&] {
    return stage.view().active && std::ranges::count(stage.view().copies, member, &Copy::member) == 0;
  };
  expect(stage.world.run_until(has_left, 1500ms), "its standby takes over at once");
  if (!kIsDrained) {
    stage.await("it is back, for its blocks", [&] { return stage.view().is_up(member); }, 3s);
    expect(!stage.world.run_until(std::not_fn(has_left), 10s), "the shard does not move back");
  }
  slow.machine.link_delay = 0ms;
}

}  // namespace

std::vector<Story> move_stories() {
  const Stage::Cast long_log{.fold_age_ms = 60'000,
                             .slots = 512,
                             .log_bytes = 128 * kKiB,
                             .log_unit_bytes = 2048,
                             .extent_bytes = 16 * kKiB};
  const Stage::Cast cast{.shards = 4};
  return {
      {"ShardsTakeTurnsToMove", shards_take_turns_to_move, cast, {"no_permits"}},
      {"InsertsWaitForTheMovesThatMakeRoom",
       inserts_wait_for_the_moves_that_make_room,
       {.servers = 8,
        .fold_age_ms = 10,
        .slots = 16,
        .shards = 6,
        .extent_bytes = 16 * kKiB,
        .part_slots = 32,
        .region_bytes = 1280 * kKiB},
       {}},
      {"ShardsMoveWhileTheirIndexesGrow",
       shards_move_while_their_indexes_grow,
       {.fold_age_ms = 10, .slots = 16, .shards = 4, .part_slots = 32, .region_bytes = 2 * kMiB},
       {"rehashes_hold_up_moves"}},
      {"TheHomeIsFoundSlowAndDrained", the_home_is_found_slow<true>, long_log, {"move_through_slow_link"}},
      {"TheHomeIsFoundSlowAndIsNeeded", the_home_is_found_slow<false>, long_log, {}},
      {"SlowKeepersRaceForTheTurn", slow_keepers_race_for_the_turn, cast, {"permit_unchecked"}},
      {"ShardsTakeTurnsToLeaveAGroup",
       shards_take_turns_to_leave_a_group,
       {.servers = 12, .groups = 3, .shards = 6},
       {"permit_in_one_group"}},
      {"AKeeperDiesWithTheTurn", a_keeper_dies_with_the_turn, cast, {"permit_beside_pause"}},
      {"AKeeperLosesEtcdWithTheTurn", a_keeper_loses_etcd_with_the_turn, cast, {}},
      {"AServerDiesWhileAShardHasTheTurn", a_server_dies_while_a_shard_has_the_turn, cast, {}},
      {"AFailoverIsStuckWhileShardsAreToMove", a_failover_is_stuck_while_shards_are_to_move, cast, {}},
      {"MovesThatAddARackTakeNoTurns",
       moves_that_add_a_rack_take_no_permits,
       {.k = 1, .servers = 6, .racks = "aaaabc", .shards = 4},
       {}},
  };
}

}  // namespace tessera::sim
