#include "admin/admin.h"

#include "admin/rack_goal.h"
#include "admin/rack_names.h"
#include "admin/room_check.h"
#include "client/routing/cluster.h"
#include "format/vote_only.h"

namespace tessera {
namespace {

struct Checked {
  Failure failure;
  bool denied = false;
  uint64_t region_bytes = 0;
  uint64_t incarnation = 0;
  uint64_t host = 0;
  RegionHeader header;
};

Task<> check_server(Peer& peer, Checked& checked) {
  const std::shared_ptr<Link> link = peer.shared_link();
  Round round;
  round.read(*link, kRegionHeaderAt, mutable_bytes_of(checked.header));
  if (!co_await round) checked.failure = peer.address() + ": " + describe(link->fault());
  checked.denied = link->fault() == LinkFault::kWrongSecret || link->fault() == LinkFault::kWrongVersion;
  checked.region_bytes = link->welcome().region_bytes;
  checked.incarnation = link->welcome().incarnation;
  checked.host = link->welcome().load.host;
}

Task<std::vector<Checked>> check_servers(Env& env, std::vector<std::string> addresses, Secret secret) {
  Peers peers(env, std::move(secret), 2s);
  std::vector<Checked> checked(addresses.size());
  TaskGroup checks(env);
  for (size_t i = 0; i < addresses.size(); ++i)
    checks.spawn(check_server(peers.at(addresses[i]), checked[i]));
  co_await checks.join();
  // A link must not be destroyed from inside its own event.
  co_await sleep_for(env, 0ns);
  co_return checked;
}

// Under two names, one server could be given two blocks of a stripe.
Failure find_alias(const std::vector<std::string>& addresses, const std::vector<Checked>& checked) {
  std::map<uint64_t, std::string> names;
  for (size_t i = 0; i < checked.size(); ++i) {
    if (checked[i].failure) continue;
    const std::string& first = names.emplace(checked[i].incarnation, addresses[i]).first->second;
    if (first != addresses[i]) return first + " and " + addresses[i] + " are the same server";
  }
  return std::nullopt;
}

constexpr const char* kTooSmall = " has too little memory for this cluster";

void take_measurements(const Checked& checked, ServerSpec& server) {
  if (!only_votes(server)) server.memory_bytes = checked.region_bytes;
  server.host = checked.host;
}

Failure etcd_failure(const Coordinator& coordinator) { return coordinator.last_error(); }

Verdict verdict_on(const Checked& server) {
  return {server.denied ? TESSERA_DENIED : TESSERA_UNAVAILABLE, *server.failure};
}

Verdict refusal(std::string why) { return {TESSERA_INVALID, std::move(why)}; }

Task<Verdict> load_spec(Coordinator& coordinator, Spec& spec, std::string& stored) {
  const auto entries = co_await coordinator.list(kSpecKey);
  if (!entries)
    co_return Verdict{coordinator.was_denied() ? TESSERA_DENIED : TESSERA_UNAVAILABLE,
                      coordinator.last_error()};
  if (entries->empty())
    co_return refusal("etcd holds no cluster; if it has lost its data, run `tessera recover-etcd`");
  auto decoded = archive::decode<Spec>(entries->front().value);
  if (!decoded) co_return refusal("the cluster in etcd has another format version");
  if (decoded->level < kLowestServedLevel) co_return refusal(kUpgradeFirst);
  spec = std::move(*decoded);
  stored = entries->front().value;
  co_return Verdict{};
}

}  // namespace

Task<Verdict> measure_servers(Env& env, std::vector<std::string> addresses, Secret secret,
                              uint64_t& region_bytes) {
  region_bytes = ~uint64_t{0};
  for (const Checked& checked : co_await check_servers(env, std::move(addresses), std::move(secret))) {
    if (checked.failure) co_return verdict_on(checked);
    region_bytes = std::min(region_bytes, checked.region_bytes);
  }
  co_return Verdict{};
}

Task<Failure> create_cluster(Env& env, Coordinator& coordinator, Spec spec, Secret secret) {
  Geometry& geometry = spec.geometry;
  geometry.cluster_id = env.random() | 1;
  geometry.hash_seed.value = env.random();
  geometry.hash_seed.places = static_cast<uint16_t>(geometry.most_shards());
  if (Failure fault = find_fault(spec)) co_return fault;
  if (Failure clash = find_clash_of_racks({}, spec.servers)) co_return clash;
  spec.serial = 0;
  if (Failure miss = find_missed_goal({}, spec)) co_return miss;
  if (Failure lack = find_lack_of_votes(spec)) co_return lack;
  spec.serial = 1;

  std::vector<std::string> addresses;
  addresses.reserve(spec.servers.size());
  for (const ServerSpec& server : spec.servers) addresses.push_back(server.address);
  const auto checked = co_await check_servers(env, addresses, std::move(secret));
  if (Failure alias = find_alias(addresses, checked)) co_return alias;
  for (size_t i = 0; i < checked.size(); ++i) {
    if (checked[i].failure) co_return checked[i].failure;
    if (checked[i].header != RegionHeader{})
      co_return addresses[i] + " already belongs to a cluster; see `tessera status`";
    if (only_votes(spec.servers[i]) && extents_in(geometry, checked[i].region_bytes) == 0)
      co_return addresses[i] + kTooSmall;
    take_measurements(checked[i], spec.servers[i]);
  }
  spec.shard_groups.clear();
  assign_shards(spec);
  if (Failure lack = find_lack_of_room(spec)) co_return lack;

  const auto entries = co_await coordinator.list(kSpecKey);
  if (!entries) co_return etcd_failure(coordinator);
  if (!entries->empty())
    co_return "etcd already holds a cluster under this prefix; for another, set a new etcd_prefix";
  // A keeper that remembers an earlier cluster has marked etcd as doubted.
  Coordinator::Transaction commit{
      .expects = {{kSpecKey, ""}},
      .puts = {{kSpecKey, archive::encode(spec)}, {kDoubtKey, std::to_string(geometry.cluster_id)}}};
  if (!co_await coordinator.transact(std::move(commit))) co_return etcd_failure(coordinator);
  co_return std::nullopt;
}

Task<Verdict> vet_newcomers(Env& env, Spec spec, std::span<ServerSpec> newcomers, ClientSettings settings) {
  std::vector<std::string> addresses;
  for (const ServerSpec& server : newcomers) addresses.push_back(server.address);
  for (const ServerSpec& server : spec.servers) addresses.push_back(server.address);
  const auto checked = co_await check_servers(env, addresses, settings.secret);
  for (size_t i = 0; i < newcomers.size(); ++i) {
    const Checked& server = checked[i];
    if (server.failure) co_return verdict_on(server);
    if (server.header != RegionHeader{} && server.header != RegionHeader::of(spec.geometry))
      co_return refusal(addresses[i] +
                        " belongs to another cluster; remove it from that one, then restart it");
    if (extents_in(spec.geometry, server.region_bytes) == 0) co_return refusal(addresses[i] + kTooSmall);
    take_measurements(server, newcomers[i]);
  }
  const Failure alias = find_alias(addresses, checked);
  co_return alias ? refusal(*alias) : Verdict{};
}

Task<Verdict> read_spec(Coordinator& coordinator, Spec& spec) {
  std::string stored;
  co_return co_await load_spec(coordinator, spec, stored);
}

Task<Verdict> edit_spec(Env& env, Coordinator& coordinator, SpecEdit edit) {
  constexpr int kMostFailures = 4;
  std::string tried;
  std::string tried_over;
  Duration backoff = 5ms;
  for (int failures = 0; failures < kMostFailures;) {
    Spec spec;
    std::string stored;
    if (Verdict verdict = co_await load_spec(coordinator, spec, stored); verdict.status != TESSERA_OK)
      co_return verdict;
    if (stored == tried) co_return Verdict{};  // Only the reply was lost.
    // Losing to another edit is no failure: one of the rivals wins each round, so all of them finish.
    if (std::exchange(tried_over, stored) == stored) ++failures;
    const Spec before = spec;
    if (Failure failure = edit(spec)) co_return refusal(*failure);
    if (Failure clash = find_clash_of_racks(before.servers, spec.servers)) co_return refusal(*clash);
    ++spec.serial;
    if (Failure fault = find_fault(spec)) co_return refusal(*fault);
    if (Failure miss = find_missed_goal(before, spec)) co_return refusal(*miss);
    assign_shards(spec);
    tried = archive::encode(spec);
    if (co_await coordinator.commit(kSpecKey, tried, stored)) co_return Verdict{};
    co_await sleep_for(env, Duration(env.random() % backoff.count()));
    backoff = std::min<Duration>(2 * backoff, 500ms);
  }
  co_return Verdict{TESSERA_UNAVAILABLE, coordinator.last_error()};
}

}  // namespace tessera
