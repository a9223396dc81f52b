#include "stage.h"

#include <set>

#include "admin/admin.h"
#include "format/id_list.h"
#include "format/vote_only.h"
#include "remote/attendance.h"
#include "sim/audit.h"
#include "sim/probes.h"

namespace tessera::sim {
namespace {

Layout layout_of(const Stage::Cast& cast) {
  Layout layout{.region_bytes = cast.region_bytes, .turn_bytes = 16 * kKiB, .keepers = 1};
  layout.spec.level = cast.level;
  layout.created_at_format_3 = cast.created_at_format_3;
  layout.spec.geometry = {.k = cast.k,
                          .m = cast.m,
                          .shards = cast.shards,
                          .lease_ms = cast.lease_ms,
                          .max_value_bytes = cast.max_value_bytes,
                          .max_request_ids = 4 * kEntriesOfAnId,
                          .view_bytes = cast.view_bytes,
                          .max_segments = cast.max_segments,
                          .extent_bytes = cast.extent_bytes,
                          .cell_bytes = 64,
                          .log_bytes = cast.log_bytes,
                          .log_unit_bytes = cast.log_unit_bytes,
                          .first_index_slots = cast.slots,
                          .part_slots = cast.part_slots,
                          .most_log_doublings = cast.most_log_doublings};
  layout.spec.geometry.hash_seed.most_splits = cast.most_splits;
  layout.spec.tuning = {
      .silence_ms = 100, .open_chunk_ms = cast.open_chunk_ms, .fold_age_ms = cast.fold_age_ms};
  layout.spec.servers.resize(cast.servers);
  for (uint32_t index = 0; index < cast.servers; ++index) {
    if (cast.racks != nullptr) layout.spec.servers[index].rack = cast.racks[index];
    layout.spec.servers[index].group = index * cast.groups / cast.servers;
  }
  layout.spec.servers.insert(layout.spec.servers.end(), cast.spare_voters, as_voter({}));
  return layout;
}

Failure switch_every_server_off(Spec& spec) {
  // With no number, these give nothing up.
  spec.losses.clear();
  for (ShardId shard{}; shard < spec.shards(); ++shard)
    spec.losses.push_back({.shard = shard, .switched_off = true, .last_member = ~0U});
  spec.losses_lapse_at_ms = INT64_MAX;
  return std::nullopt;
}

}  // namespace

// NOLINTNEXTLINE(concurrency-mt-unsafe)
Stage::Stage(uint64_t seed, Cast cast)
    : Cluster(seed, layout_of(cast),
              std::getenv("TESSERA_STORY_TRACE") != nullptr ? Detail::kEvents : Detail::kNothing),
      seed_(seed),
      cast_(cast) {
  create();
}

std::vector<ServerProcess*> Stage::bystanders() {
  std::vector<ServerProcess*> found;
  for (ServerProcess& each : servers) {
    if (std::ranges::count(copy_servers(ShardId{0}), each.role.address) == 0 && !only_votes(each.role))
      found.push_back(&each);
  }
  return found;
}

ServerProcess& Stage::voter() { return *std::ranges::find_if(servers, only_votes, &ServerProcess::role); }

size_t Stage::count_homes() const {
  std::set<std::string> homes;
  for (const auto& [shard, view] : views()) homes.insert(copy_servers(shard).front());
  return homes.size();
}

ClientProcess& Stage::open_client(ClientSettings settings, std::optional<Duration> tick) {
  if (cast_.batches) settings.most_lone_rows = 0;
  ClientProcess& added = add_client(std::move(settings));
  if (tick) added.poll_every(*tick);
  added.start();
  await("a client has opened", [&] { return added.is_open(); });
  return added;
}

ClientProcess& Stage::client(const std::string& first_key, Duration silence) {
  ClientProcess& added = open_client({.silence = silence, .remembered_keys = 256});
  if (!first_key.empty()) put(added, first_key, "first of " + added.machine.name);
  return added;
}

Stage::Pending Stage::start(ClientProcess& client, Request request) {
  auto pending = std::make_shared<std::optional<Answer>>();
  client.submit(std::move(request), [pending](const Request&, const Answer& answer) { *pending = answer; });
  return pending;
}

Answer Stage::finish(const Pending& pending) {
  await("a request has ended", [&] { return pending->has_value(); });
  return **pending;
}

Answer Stage::definite(ClientProcess& client, Request request) {
  const std::string key = request.key;
  Answer answer = finish(start(client, std::move(request)));
  if (answer.status <= TESSERA_ABSENT) return answer;
  throw Violation(
      fmt::format("{}: {}: {}", answer.status == TESSERA_LOST ? "lost" : "no progress", key, answer.message),
      answer.status == TESSERA_LOST ? Harm::kBrokenRule : Harm::kUnproven);
}

Answer Stage::put(ClientProcess& client, const std::string& key, const std::string& value) {
  return definite(client, {.op = TESSERA_PUT, .key = key, .value = value});
}

Answer Stage::remove(ClientProcess& client, const std::string& key) {
  return definite(client, {.op = TESSERA_DELETE, .key = key});
}

Answer Stage::get(ClientProcess& client, const std::string& key) { return definite(client, {.key = key}); }

void Stage::expect_value(const std::string& key, const std::string& value) {
  const Answer answer = get(client(), key);
  if (answer.value == value && (answer.status == TESSERA_ABSENT) == value.empty()) return;
  throw Violation(fmt::format("broken promise: {} is {:?}, and not {:?}", key, answer.value, value),
                  Harm::kBrokenRule);
}

void Stage::until_probe(std::string_view name) {
  bool reached = false;
  const ProbeWatch watch([&](std::string_view each) { reached = reached || each == name; });
  await(name, [&] { return reached; });
}

void Stage::until_sends(const Process& from, const Process& to) {
  bool sent = false;
  network.on_send = [&](const Machine& a, const Machine& b, Bytes) {
    sent = sent || (&a == &from.machine && &b == &to.machine);
  };
  await("a message is sent", [&] { return sent; });
  network.on_send = nullptr;
}

void Stage::until_failover() {
  const Epoch epoch = view().epoch;
  await("a failover has ended", [&] { return view().epoch > epoch && view().active; });
  world.run_for(1ms);  // For the servers to hear of it.
}

void Stage::until_folded() {
  await("the log is empty", [&] { return image().logged(view().copies.front()).empty(); });
}

void Stage::replace_keeper() {
  keeper().kill();
  add_keeper();
}

KeeperProcess& Stage::grant_one_term_twice() {
  const Etcd::Disk backup = etcd.disk();
  const uint64_t term = view().term;
  replace_keeper();
  KeeperProcess& first = keeper();
  await("a keeper has the next term", [&] { return view().term > term; });
  first.machine.pause();
  etcd.restore(backup);
  add_keeper();
  return first;
}

void Stage::edit(const std::function<void(Spec&)>& change) {
  const Verdict verdict = run(edit_spec(operator_thread, *coordinator, [&](Spec& spec) {
    change(spec);
    return Failure();
  }));
  if (verdict.status != TESSERA_OK) throw Violation("cannot edit the spec: " + verdict.message);
}

void Stage::wall_off(const ServerProcess& server, bool refuses) {
  network.reject(operator_thread.machine(), server.machine, refuses);
  for (const KeeperProcess& each : keepers) network.reject(each.machine, server.machine, refuses);
}

void Stage::waive_quorum() {
  edit(switch_every_server_off);
  await("the keeper has read the edit", [&] { return view().spec.losses_lapse_at_ms != 0; });
  spawn(vouch_for_survivors());
}

Task<> Stage::vouch_for_survivors() {
  for (;;) {
    co_await sleep_for(operator_thread, 10ms);
    if (!view().unproven) continue;
    co_await recover_coordinator(operator_thread, *coordinator, with_addresses({.silence = 50ms}),
                                 {.silent_are_dead = true, .survivors_are_current = true});
    co_await edit_spec(operator_thread, *coordinator, switch_every_server_off);
  }
}

uint64_t Stage::accept_loss(Acceptance acceptance) {
  const ClusterStatus listed = await_status("something is unreadable", [](const ClusterStatus& status) {
    return std::ranges::any_of(status.shards, &ShardStatus::has_losses);
  });
  Operator admin(operator_thread, *coordinator, with_addresses());
  const Verdict verdict = run(end_open_transactions(admin, listed, {.limit = acceptance.lasts}));
  if (verdict.status != TESSERA_OK) throw Violation("cannot accept the loss: " + verdict.message);
  uint64_t number = 0;
  edit([&](Spec& spec) { number = accept_listed_loss(listed, acceptance, spec); });
  return number;
}

void Stage::give_up_what_is_lost() {
  const uint64_t number = accept_loss();
  await("the loss is settled", [&] { return view().losses_settled == number; });
}

void Stage::renew_stamps() {
  for (ServerProcess& server : servers) {
    if (!server.running()) continue;
    char* stamp = &server.region()[place_of_stamp(server.region().data())];
    store(stamp, stamp_at(server.machine.wall_ms(), load<StampWord>(stamp).lapses));
  }
}

void Stage::vouch_for_death_of(const ServerProcess& server) {
  decltype(Spec::losses) losses;
  for (const auto& [shard, each] : views()) {
    Loss& loss =
        losses.emplace_back(Loss{.shard = shard, .switched_off = true, .last_member = each.last_member});
    for (const Member& member : each.members) {
      if (member.address != server.role.address) loss.present.push_back(member.id);
    }
  }
  edit([&](Spec& spec) {
    spec.losses = losses;
    spec.losses_lapse_at_ms = INT64_MAX;
  });
}

void Stage::begin_to_drain_the_home() {
  edit([leaving = copy_servers(ShardId{0}).at(0)](Spec& spec) {
    for (ServerSpec& server : spec.servers) set_leaving(server, server.address == leaving);
  });
  await("a standby is added",
        [&] { return view().active && view().copies.size() > 2 && view().copies.back().complete; });
}

void Stage::recover_etcd() {
  const Failure failure = run(recover_coordinator(operator_thread, *coordinator, with_addresses()));
  if (failure) throw Violation("cannot recover etcd: " + *failure);
}

void Stage::put_some(int count, size_t value_bytes) {
  ClientProcess& writer = client();
  for (int key = 0; key < count; ++key)
    put(writer, fmt::format("item{}", key), std::string(value_bytes, 'a' + key));
  writer.leave();
}

void Stage::check() {
  audit_copies(*this);
  ClientProcess& reader = client();
  for (const std::string& key : ledger.keys()) get(reader, key);
  check_history();
  audit_copies(*this);
  if (!unreached_.empty()) throw Violation(fmt::format("the story never reached: {}", *unreached_.begin()));
}

}  // namespace tessera::sim
