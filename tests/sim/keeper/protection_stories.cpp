// Data that moves, between groups or off a server, is as safe on its way as it was before.
#include <set>

#include "admin/servers.h"
#include "format/vote_only.h"
#include "keeper/space/group.h"
#include "sim/filling.h"

namespace tessera::sim {
namespace {

void store_a_few_segments(Stage& stage) {
  stage.put_some(40, 500);
  stage.until_folded();
}

// Adds three servers as group 1, and drains group 0.
void move_to_a_new_group(Stage& stage, bool drains = true) {
  std::vector<ServerSpec> added(3);
  for (ServerSpec& role : added) role = stage.add_server({.group = 1}).role;
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = drains;
    if (!drains) {
      for (ServerSpec& role : added)
        role.memory_bytes = 2 * std::max<uint64_t>(spec.servers.front().memory_bytes, 1);
      spec.shard_groups.front() = 1;
    }
    spec.servers.insert(spec.servers.end(), added.begin(), added.end());
  });
}

Verdict drain(Stage& stage, const ServerProcess& server) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  return stage.run(drain_servers(admin, {server.role.address}, {}));
}

// The groups of each segment's blocks, as the home has them.
std::vector<std::set<uint32_t>> groups_of_segments(Stage& stage) {
  std::vector<std::set<uint32_t>> all;
  for (const Segment& segment : stage.image().segments(stage.view().copies.front())) {
    auto& groups = all.emplace_back();
    for (const Column& column : segment.columns) {
      if (const Member* member = stage.view().member(column.member))
        groups.insert(stage.server(member->address).role.group);
    }
  }
  return all;
}

void expect_a_rack_for_each_block(Stage& stage, const std::string& promise) {
  const View& view = stage.view();
  for (const Segment& segment : stage.image().segments(view.copies.front())) {
    std::set<std::string> racks;
    for (const Column& column : segment.columns) racks.insert(view.member(column.member)->rack);
    expect(racks.size() == segment.columns.size(), promise);
  }
}

void expect_a_few_segments(Stage& stage) {
  ClientProcess& reader = stage.client();
  for (const std::string& key : stage.ledger.keys()) stage.get(reader, key);
}

// The view has no member at that server's own address, and the shard has no other business there.
template <bool kIsDrained, bool kIsFull = false>
void a_server_is_known_by_a_dead_ones_address_as_its_shard_leaves(Stage& stage) {
  store_a_few_segments(stage);
  // Otherwise most seeds code the dead one's segments anew, and then need only the home's blocks.
  if (kIsFull) take_every_free_extent(stage);
  ServerProcess& alive = stage.standby();
  ServerProcess& dead = *stage.bystanders().front();
  dead.kill();
  stage.network.redirect(dead.role.address, &alive.machine);
  stage.network.redirect(alive.role.address, &dead.machine);
  stage.replace_keeper();
  stage.await("it is found at the other address",
              [&] { return stage.view().member_at(alive.role.address) == nullptr; });
  stage.world.run_for(1s);
  move_to_a_new_group(stage, kIsDrained);
  stage.await("the shard begins to leave", [&] { return working_group(stage.view()) == 1; });
  stage.replace_keeper();
  for (const ServerProcess* server : {&alive, &dead}) stage.network.redirect(server->role.address, nullptr);
  dead.start();
  stage.world.run_for(3s);
  expect_a_few_segments(stage);
  stage.await_whole();
}

// Two silent servers keep a segment in the old group. They return under the addresses of two that are empty.
template <bool kIsDrained>
void addresses_change_hands_in_a_group_that_a_shard_has_left(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  const Segment segment = stage.image().segments(stage.view().copies.front()).at(0);
  std::vector<ServerProcess*> empty = stage.bystanders();
  std::vector<ServerProcess*> silent;
  for (const Column& column : segment.columns) {
    ServerProcess* holder = stage.image().server(column.member);
    std::erase(empty, holder);
    if (holder != &stage.home() && silent.size() < 2) silent.push_back(holder);
  }
  for (ServerProcess* server : silent) server->machine.pause();
  stage.world.run_for(1s);
  std::vector<ServerSpec> added(3);
  for (ServerSpec& role : added) role = stage.add_server({.group = 1}).role;
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = kIsDrained;
    for (ServerSpec& role : added)
      role.memory_bytes = 2 * std::max<uint64_t>(spec.servers.front().memory_bytes, 1);
    spec.servers.insert(spec.servers.end(), added.begin(), added.end());
    spec.shard_groups.front() = 1;
  });
  stage.await("the home has moved", [&] { return stage.home().role.group == 1; });
  stage.world.run_for(2s);
  stage.replace_keeper();
  for (size_t i = 0; i < silent.size(); ++i) {
    stage.network.redirect(silent[i]->role.address, &empty.at(i)->machine);
    stage.network.redirect(empty[i]->role.address, &silent[i]->machine);
    silent[i]->machine.resume();
  }
  stage.world.run_for(3s);
  expect_a_few_segments(stage);
  stage.await_whole();
}

void a_server_of_each_group_crashes_while_segments_cross(Stage& stage) {
  store_a_few_segments(stage);
  move_to_a_new_group(stage);
  const auto count_in = [&](uint32_t group) {
    return std::ranges::count_if(groups_of_segments(stage),
                                 [&](const auto& each) { return each.contains(group); });
  };
  stage.await("segments are in both groups", [&] {
    for (const auto& groups : groups_of_segments(stage))
      expect(groups.size() <= 1, "no segment has blocks in two groups");
    return count_in(0) > 0 && count_in(1) > 1;
  });
  // With three servers in a group, each has a block of every segment there.
  for (const size_t server : {0, 3}) stage.servers[server + stage.world.dice.below(3)].kill();
  stage.await_status("the shard has arrived", [&](const ClusterStatus& status) {
    return status.serving && !status.moving && count_in(0) == 0;
  });
}

void a_standby_is_lost_as_its_shard_is_to_change_groups(Stage& stage) {
  store_a_few_segments(stage);
  move_to_a_new_group(stage);
  stage.await("the shard knows the new group", [&] { return stage.view().members.size() == 6; });
  stage.standby().kill();
  stage.await("the shard has a complete copy in the new group", [&] {
    const View& view = stage.view();
    return std::ranges::all_of(view.copies, &Copy::complete) &&
           stage.server(stage.copy_servers(view.shard).back()).role.group == 1;
  });
  const auto has_crossed = [&](const std::string& address) { return stage.server(address).role.group == 1; };
  expect(std::ranges::count_if(stage.copy_servers(ShardId{0}), has_crossed) == 2,
         "the copies that replace it survive a loss in their own group");
  stage.standby(stage.view().copies.size() - 2).kill();
}

void a_new_server_is_first_met_at_a_dead_ones_address(Stage& stage) {
  store_a_few_segments(stage);
  ServerProcess& dead = *stage.bystanders().front();
  ServerProcess& added = stage.add_server({.rack = "d"});
  dead.kill();
  stage.network.redirect(dead.role.address, &added.machine);
  stage.world.run_for(3s);
  ServerSpec role = added.role;
  role.host = stage.view().members.back().host;
  stage.edit([&](Spec& spec) { spec.servers.push_back(role); });
  stage.network.redirect(dead.role.address, nullptr);
  dead.start();
  stage.await("it is found at its own address",
              [&] { return stage.view().member_at(role.address) != nullptr; });
  expect(stage.view().member_at(role.address)->rack == "d", "it is in its own rack");
  stage.await_whole();
}

void the_only_server_of_a_rack_is_drained(Stage& stage) {
  store_a_few_segments(stage);
  expect(drain(stage, stage.servers.back()).status == TESSERA_INVALID,
         "a drain that costs a rack is refused");
  expect(drain(stage, stage.servers.front()).status == TESSERA_OK, "one that costs none ends");
  expect(stage.await_whole().can_lose == 1, "a rack can still be lost");
}

void the_only_server_of_a_rack_is_drained_while_another_rack_is_out(Stage& stage) {
  store_a_few_segments(stage);
  stage.servers[4].kill();
  stage.world.run_for(2s);
  const Verdict verdict = drain(stage, stage.servers[3]);
  stage.servers[4].start();
  expect(verdict.status == TESSERA_INVALID, "a drain is refused if it would cost a rack once all are back");
  stage.await_whole();
}

// At 1+1 two racks hold the blocks apart, but one server cannot be both a home and its standby.
void a_drain_would_leave_one_server_beside_a_rack(Stage& stage) {
  store_a_few_segments(stage);
  expect(drain(stage, stage.servers[3]).status == TESSERA_INVALID, "the drain is refused");
  stage.edit([&](Spec& spec) { spec.servers[3].draining = true; });
  const ClusterStatus status =
      stage.await_status("a drain that is forced ends", [&](const ClusterStatus& now) {
        return now.serving && !now.moving && !now.find(stage.servers[3].role.address)->holds_data;
      });
  expect(status.can_lose == 0 && !status.whole, "status says that a rack cannot be lost");
  stage.edit([&](Spec& spec) { spec.servers[3].draining = false; });
  stage.await_whole();
}

void a_rack_is_out_while_a_server_is_drained(Stage& stage) {
  store_a_few_segments(stage);
  ServerProcess& leaving = stage.servers[2];
  ServerProcess& spare = stage.servers.back();
  spare.kill();
  stage.world.run_for(2s);
  stage.await_whole();
  stage.edit([&](Spec& spec) { spec.servers[2].draining = true; });
  stage.world.run_for(3s);
  expect_a_rack_for_each_block(stage, "blocks wait for a rack of their own");
  spare.start();
  stage.await_status("the drain ends", [&](const ClusterStatus& status) {
    return !status.find(leaving.role.address)->holds_data;
  });
}

void a_rack_is_removed_while_a_server_is_drained(Stage& stage) {
  store_a_few_segments(stage);
  const std::string leaving = stage.servers[2].role.address;
  const std::string dead = stage.servers.back().role.address;
  stage.servers.back().kill();
  stage.world.run_for(2s);
  stage.await_whole();
  stage.edit([&](Spec& spec) { spec.servers[2].draining = true; });
  stage.world.run_for(2s);
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  const Verdict removal = stage.run(remove_servers(admin, {dead}, {}));
  stage.world.run_for(3s);
  expect_a_rack_for_each_block(stage, "no block gives up its rack");
  expect(removal.status == TESSERA_INVALID, "the removal is refused while the drain waits");
  expect(stage.run(undo_drain(admin, {leaving}, {})).status == TESSERA_OK, "the drain can be undone");
  expect(stage.run(remove_servers(admin, {dead}, {})).status == TESSERA_OK, "the removal is taken then");
  stage.await_whole();
}

void one_server_is_left_of_a_rack(Stage& stage) {
  for (const size_t server : {9, 10}) {
    stage.servers[server].kill();
    stage.world.run_for(2s);
    stage.await_whole();
  }
  ClientProcess& client = stage.client();
  const std::string value(550, 'v');
  uint64_t keys = 0;
  while (stage.finish(stage.start(client, putting(std::to_string(keys), value))).status == TESSERA_OK) ++keys;
  stage.until_folded();
  expect(keys * value.size() > 2 * stage.layout.region_bytes,
         "that server does not bound what the group holds");
  expect_a_rack_for_each_block(stage, "a put gives up no rack");
  stage.await_whole();
  for (const size_t server : {0, 1, 2, 3}) stage.servers[server].kill();
  stage.until_failover();
}

Verdict ask_to_survive(Stage& stage, uint32_t racks) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  return stage.run(retune(admin, [racks](Tuning& tuning) { tuning.survive_racks = racks; }));
}

void each_of_three_zones_dies_in_turn(Stage& stage) {
  store_a_few_segments(stage);
  for (const char* zone : {"a", "b", "c"}) {
    const ClusterStatus status = stage.await_whole();
    expect(status.can_lose == 1 && status.can_lose_servers == 2, "it can lose a zone, or two servers");
    for (ServerProcess& server : stage.servers) {
      if (server.role.rack == zone) server.kill();
    }
    stage.put_some(20, 500);
    stage.world.run_for(3s);
    expect(!stage.run(stage.inspect()).whole, "it is not whole in two zones");
    for (ServerProcess& server : stage.servers) {
      if (server.role.rack == zone) server.start();
    }
  }
  stage.await_whole();
  stage.servers[stage.world.dice.between(0U, 1U)].kill();
  stage.servers[stage.world.dice.between(2U, 5U)].kill();
  stage.put_some(2);
}

void an_operator_asks_to_survive_two_racks(Stage& stage) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  store_a_few_segments(stage);
  expect(ask_to_survive(stage, 3).status == TESSERA_INVALID, "more than the code allows is refused");
  expect(ask_to_survive(stage, 2).status == TESSERA_OK, "five racks allow two");
  ServerProcess& last = stage.servers[5];
  last.kill();
  const ClusterStatus status = stage.await_status("its blocks are rebuilt", [&](const ClusterStatus& now) {
    return !now.find(last.role.address)->holds_data;
  });
  expect(!status.whole, "it is not whole with four racks");
  const auto remove = [&] { return stage.run(remove_servers(admin, {last.role.address}, {})).status; };
  expect(remove() == TESSERA_INVALID, "the fifth rack cannot be removed");
  expect(ask_to_survive(stage, 1).status == TESSERA_OK && remove() == TESSERA_OK,
         "until the goal is lowered");
  stage.await_whole();
  expect(ask_to_survive(stage, 2).status == TESSERA_INVALID, "four racks do not allow two");
}

// The first crash is repaired, so the data survives the second.
void two_servers_die_in_turn_while_the_home_is_draining(Stage& stage) {
  stage.put_some();
  stage.standby().kill();
  stage.until_failover();
  stage.await_whole();
  stage.edit([leaving = stage.home().role.address](Spec& spec) {
    for (ServerSpec& server : spec.servers) set_leaving(server, server.address == leaving);
  });
  stage.world.run_for(stage.world.dice.any_scale(300ms, 5s));
  stage.standby().kill();
  stage.put(stage.client(), "sword", "bought");
}

// With one of three racks out, only one of the other two can be a quorum. See
// journal/bugs/votes-only-for-a-whole-group.md.
template <bool kLarger>
void a_second_of_three_racks_dies(Stage& stage) {
  stage.put_some();
  for (const std::string_view rack : {"c", kLarger ? "a" : "b"}) {
    for (ServerProcess& server : stage.servers) {
      if (server.role.rack == rack) server.kill();
    }
    stage.world.run_for(5s);
  }
  const Answer answer = stage.finish(stage.start(stage.client(), putting("sword", "bought")));
  if (answer.status == TESSERA_OK) return;
  expect(stage.run(stage.inspect()).shards.front().lacks_quorum, "status says why it waits");
  stage.waive_quorum();
  stage.until_failover();
  stage.check();
  expect(false, "the shard needs no operator");
}

}  // namespace

std::vector<Story> protection_stories() {
  return {
      {"AServerOfEachGroupCrashesWhileSegmentsCross",
       a_server_of_each_group_crashes_while_segments_cross,
       {.servers = 3, .fold_age_ms = 10},
       {"blocks_cross"}},
      {"AStandbyIsLostAsItsShardIsToChangeGroups",
       a_standby_is_lost_as_its_shard_is_to_change_groups,
       {.servers = 3, .fold_age_ms = 10},
       {"copies_across_groups"}},
      {"ANewServerIsFirstMetAtADeadOnesAddress",
       a_new_server_is_first_met_at_a_dead_ones_address,
       {.servers = 3, .fold_age_ms = 10, .racks = "abc"},
       {}},
      {"TheOnlyServerOfARackIsDrained",
       the_only_server_of_a_rack_is_drained,
       {.servers = 4, .fold_age_ms = 10, .racks = "aabc"},
       {}},
      {"TheOnlyServerOfARackIsDrainedWhileAnotherRackIsOut",
       the_only_server_of_a_rack_is_drained_while_another_rack_is_out,
       {.fold_age_ms = 10, .racks = "aaabc"},
       {}},
      {"ADrainWouldLeaveOneServerBesideARack",
       a_drain_would_leave_one_server_beside_a_rack,
       {.k = 1, .servers = 4, .fold_age_ms = 10, .racks = "aabc"},
       {}},
      {"ARackIsOutWhileAServerIsDrained",
       a_rack_is_out_while_a_server_is_drained,
       {.fold_age_ms = 10, .racks = "aabcd"},
       {"drain_into_rack"}},
      {"ARackIsRemovedWhileAServerIsDrained",
       a_rack_is_removed_while_a_server_is_drained,
       {.fold_age_ms = 10, .racks = "aabcd"},
       {}},
      {"AServerIsKnownByADeadOnesAddressAsItsShardLeaves",
       a_server_is_known_by_a_dead_ones_address_as_its_shard_leaves<true>,
       {.servers = 3, .fold_age_ms = 10},
       {}},
      {"AServerIsKnownByADeadOnesAddressAsItsShardLeavesAGroupThatStays",
       a_server_is_known_by_a_dead_ones_address_as_its_shard_leaves<false>,
       {.servers = 3, .fold_age_ms = 10, .shards = 2},
       {}},
      {"AServerIsKnownByADeadOnesAddressAsItsShardLeavesAFullGroup",
       a_server_is_known_by_a_dead_ones_address_as_its_shard_leaves<false, true>,
       {.servers = 3, .fold_age_ms = 10, .shards = 2},
       {"forget_own_address"}},
      {"AddressesChangeHandsInAGroupThatAShardHasLeft",
       addresses_change_hands_in_a_group_that_a_shard_has_left<false>,
       {.servers = 7, .fold_age_ms = 200, .shards = 2},
       {"release_neighbours"}},
      {"AddressesChangeHandsInADrainedGroup",
       addresses_change_hands_in_a_group_that_a_shard_has_left<true>,
       {.servers = 7, .fold_age_ms = 200},
       {}},
      {"EachOfThreeZonesDiesInTurn",
       each_of_three_zones_dies_in_turn,
       {.k = 4, .m = 2, .servers = 9, .fold_age_ms = 200, .racks = "abcabcabc"},
       {}},
      {"EachOfThreeZonesWithNoSpareDiesInTurn",
       each_of_three_zones_dies_in_turn,
       {.k = 4, .m = 2, .servers = 6, .fold_age_ms = 200, .racks = "abcabc"},
       {}},
      {"AnOperatorAsksToSurviveTwoRacks",
       an_operator_asks_to_survive_two_racks,
       {.k = 3, .m = 2, .servers = 6, .fold_age_ms = 200, .racks = "aabcde"},
       {}},
      {"TwoServersDieInTurnWhileTheHomeIsDraining",
       two_servers_die_in_turn_while_the_home_is_draining,
       {.servers = 4, .fold_age_ms = 200},
       {}},
      {"TheSmallerOfTheLastTwoRacksDies",
       a_second_of_three_racks_dies<false>,
       {.k = 1, .servers = 6, .fold_age_ms = 200, .racks = "aaabbc"},
       {}},
      {"TheLargerOfTheLastTwoRacksDies",
       a_second_of_three_racks_dies<true>,
       {.k = 1, .servers = 6, .fold_age_ms = 200, .racks = "aaabbc"},
       {},
       "the shard needs no operator"},
      {"OneServerIsLeftOfARack",
       one_server_is_left_of_a_rack,
       {.servers = 11, .fold_age_ms = 200, .slots = 2728, .racks = "aaaabbbbccc", .max_segments = 512},
       {"share_full_rack"}},
  };
}

}  // namespace tessera::sim
