#include "admin/control_status.h"
#include "admin/servers.h"
#include "admin/slow_servers.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

Verdict command(Stage& stage, Task<Verdict> (*which)(Operator&, Addresses, Patience),
                const Addresses& addresses, const Patience& patience = {}) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  return stage.run(which(admin, addresses, patience));
}

// The servers still show the first drain, which must not pass for the second.
void a_drain_follows_an_undo_that_the_keeper_has_not_acted_on(Stage& stage) {
  stage.put_some();
  const Addresses leaving = {stage.home().role.address};
  expect(command(stage, drain_servers, leaving).status == TESSERA_OK, "the first drain ends");
  stage.keeper().machine.pause();
  expect(command(stage, undo_drain, leaving, {.waits = false}).status == TESSERA_OK, "the undo is stored");
  expect(command(stage, drain_servers, leaving, {.limit = 1s}).status == TESSERA_UNAVAILABLE,
         "the second drain is not done before a keeper has acted on it");
  expect(command(stage, remove_servers, leaving, {.limit = 1s}).status == TESSERA_UNAVAILABLE,
         "nor is the removal");
  stage.keeper().machine.resume();
  expect(command(stage, remove_servers, leaving).status == TESSERA_OK,
         "the removal ends once the keeper is back");
  expect(command(stage, remove_servers, leaving).status == TESSERA_OK, "and can be repeated after its end");
  expect(command(stage, remove_servers, {leaving.front() + "0"}).status == TESSERA_INVALID,
         "but a mistyped address does not pass for removed");
  stage.server(leaving.front()).kill();
  stage.home().kill();
}

// The keeper sees the home and its standby in use, and next a spec without them.
void a_keeper_misses_the_drain_before_a_removal(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  const Addresses leaving = stage.copy_servers(ShardId{0});
  stage.edit([&](Spec& spec) {
    std::erase_if(spec.servers,
                  [&](const auto& each) { return std::ranges::count(leaving, each.address) != 0; });
  });
  stage.until_probe("a removed server is kept until it is empty");
  stage.await_status("the shard has let go of them", [&](const ClusterStatus& status) {
    return status.find(leaving[0]) == nullptr && status.find(leaving[1]) == nullptr;
  });
  for (const std::string& address : leaving) stage.server(address).kill();
}

Task<> drain_to_the_end(Stage& stage, Addresses addresses, std::optional<Verdict>& verdict) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  verdict = co_await drain_servers(admin, addresses, {});
}

// The group is left with two other servers, and its code needs three.
void a_server_dies_while_another_is_drained(Stage& stage) {
  stage.put_some();
  stage.until_folded();
  const Addresses leaving = {stage.home().role.address};
  ServerProcess& doomed = *stage.bystanders().front();
  std::optional<Verdict> verdict;
  stage.spawn(drain_to_the_end(stage, leaving, verdict));
  const int64_t revision = stage.etcd.disk().items.at(kSpecKey).revision;
  stage.await("the drain is stored",
              [&] { return stage.etcd.disk().items.at(kSpecKey).revision > revision; });
  doomed.kill();
  stage.await("the command ends", [&] { return verdict.has_value(); }, 30s);
  expect(verdict->status == TESSERA_CONFLICT, "a drain that cannot finish says so");
  doomed.start();
}

Task<> add_one(Stage& stage, ServerSpec server, size_t& added) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  const Verdict verdict = co_await add_servers(admin, {server}, std::nullopt, {.waits = false});
  if (verdict.status == TESSERA_OK) ++added;
}

void many_servers_are_added_at_once_through_a_slow_etcd(Stage& stage) {
  constexpr size_t kNewcomers = 8;
  stage.put_some();
  stage.etcd.trouble.slowness = 100ms;
  size_t added = 0;
  for (size_t i = 0; i < kNewcomers; ++i) stage.spawn(add_one(stage, stage.add_server({}).role, added));
  stage.await("every command succeeds", [&] { return added == kNewcomers; });
  stage.etcd.trouble = {};
  stage.await("the shard has them all", [&] { return stage.view().members.size() == stage.servers.size(); });
}

void a_command_finds_another_cluster_in_etcd(Stage& stage) {
  stage.keeper().kill();
  const Etcd::Disk ours = stage.etcd.disk();
  Etcd::Disk other = ours;
  Spec spec = stage.view().spec;
  spec.geometry.cluster_id ^= 0xffff00;
  other.items.at(kSpecKey).value = archive::encode(spec);
  stage.etcd.restore(other);
  expect(
      command(stage, drain_servers, {stage.home().role.address}, {.waits = false}).status == TESSERA_INVALID,
      "the command is refused");
  expect(stage.etcd.disk().revision == other.revision, "it writes nothing");
  const ControlStatus control = stage.run(inspect_control(*stage.coordinator, stage.run(stage.inspect())));
  expect(control.etcd_error && control.keepers.empty(), "status counts no keeper of the other cluster");
  stage.etcd.restore(ours);
  stage.add_keeper();
}

void status_names_a_server_whose_clock_is_off(Stage& stage) {
  for (Machine& machine : stage.network.machines()) machine.set_wall_error(0);
  ServerProcess& fast = *stage.bystanders().front();
  fast.machine.set_wall_error(2h / 1ms);
  for (const ServerStatus& server : stage.run(stage.inspect()).servers) {
    const Duration expected = server.address == fast.role.address ? 2h : 0h;
    expect(std::chrono::abs(server.clock_error - expected) < kClockTolerance,
           "status gives each clock's error");
  }
}

// Each large message of the watching machine takes 100 ms to reach them.
void dead_servers_are_replaced_one_at_a_time(Stage& stage) {
  stage.put_some();
  const std::vector<uint32_t> groups = stage.view().spec.shard_groups;
  for (const size_t dead : {8, 9}) stage.servers[dead].kill();
  stage.world.run_for(2s);
  for (int spare = 0; spare < 2; ++spare) {
    Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
    const Verdict verdict = stage.run(add_servers(admin, {stage.add_server({.group = 1}).role}, 1, {}));
    expect(verdict.status == TESSERA_OK, "a replacement is taken: " + verdict.message);
    expect(stage.view().spec.shard_groups == groups, "it draws no shard to its group");
  }
  stage.await_whole();
  for (const size_t repaired : {8, 9}) stage.servers[repaired].start();
  stage.world.run_for(2s);
  stage.await_whole();
  const Addresses spares{stage.servers[10].role.address, stage.servers[11].role.address};
  expect(
      command(stage, drain_servers, spares).status == TESSERA_OK && stage.view().spec.shard_groups == groups,
      "the servers that have returned count again");
}

void the_first_two_servers_are_slow(Stage& stage) {
  stage.put_some();
  const auto watch = watch_for_slow_servers(stage.operator_thread, *stage.coordinator, stage.keeper(),
                                            stage.keeper().board(), stage.with_addresses());
  const auto count_slow = [&] { return std::ranges::count_if(stage.view().spec.servers, &ServerSpec::slow); };
  stage.network.on_send = [&stage](const Machine& from, const Machine& to, Bytes bytes) {
    const bool is_slow = &to == &stage.servers[0].machine || &to == &stage.servers[1].machine;
    if (!is_slow || &from != &stage.operator_thread.machine() || bytes.size() < 16 * kKiB) return;
    stage.network.block(from, to);
    stage.world.after(100ms, [&] { stage.network.unblock(from, to); });
  };
  stage.await("two servers are reported", [&] { return count_slow() >= 2; }, 30s);
  stage.network.on_send = nullptr;
  const auto& servers = stage.view().spec.servers;
  expect(servers[0].slow && servers[1].slow && count_slow() == 2, "they are those two");
}

}  // namespace

std::vector<Story> command_stories() {
  return {
      {"ADrainFollowsAnUndoThatTheKeeperHasNotActedOn",
       a_drain_follows_an_undo_that_the_keeper_has_not_acted_on,
       {},
       {"believe_earlier_spec"}},
      {"AKeeperMissesTheDrainBeforeARemoval", a_keeper_misses_the_drain_before_a_removal, {}, {}},
      {"ManyServersAreAddedAtOnceThroughASlowEtcd",
       many_servers_are_added_at_once_through_a_slow_etcd,
       {.servers = 4},
       {}},
      {"StatusNamesAServerWhoseClockIsOff", status_names_a_server_whose_clock_is_off, {}, {}},
      {"AServerDiesWhileAnotherIsDrained",
       a_server_dies_while_another_is_drained,
       {.servers = 4, .fold_age_ms = 10},
       {}},
      {"DeadServersAreReplacedOneAtATime",
       dead_servers_are_replaced_one_at_a_time,
       {.k = 3, .m = 2, .servers = 10, .groups = 2, .shards = 8},
       {"dead_draw_shards"}},
      {"TheFirstTwoServersAreSlow", the_first_two_servers_are_slow, {.servers = 6}, {}},
      {"ACommandFindsAnotherClusterInEtcd", a_command_finds_another_cluster_in_etcd, {}, {}},
  };
}

}  // namespace tessera::sim
