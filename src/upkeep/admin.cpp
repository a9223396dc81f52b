#include "upkeep/admin.h"

#include "store/cluster.h"

namespace tessera {
namespace {

struct Checked {
  Failure failure;
  uint64_t region_bytes = 0;
  uint64_t incarnation = 0;
  RegionHeader header;
};

Task<> check_server(Peer& peer, Checked& checked) {
  const std::shared_ptr<Link> link = peer.shared_link();
  Round round;
  round.read(*link, kRegionHeaderAt, mutable_bytes_of(checked.header));
  if (!co_await round) checked.failure = peer.address() + ": " + describe(link->fault());
  checked.region_bytes = link->welcome().region_bytes;
  checked.incarnation = link->welcome().incarnation;
}

Task<std::vector<Checked>> check_servers(Env& env, std::vector<std::string> addresses, std::string secret) {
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

Failure etcd_failure(const Coordinator& coordinator) { return coordinator.last_error(); }

Task<Failure> load_spec(Coordinator& coordinator, Spec& spec, std::string& stored) {
  const auto entries = co_await coordinator.list(kSpecKey);
  if (!entries) co_return etcd_failure(coordinator);
  if (entries->empty())
    co_return "etcd holds no cluster; if it has lost its data, run `tessera recover-etcd`";
  auto decoded = archive::decode<Spec>(entries->front().value);
  if (!decoded) co_return "the cluster in etcd has another format version";
  spec = std::move(*decoded);
  stored = entries->front().value;
  co_return std::nullopt;
}

}  // namespace

Task<Failure> measure_servers(Env& env, std::vector<std::string> addresses, std::string secret,
                              uint64_t& region_bytes) {
  region_bytes = ~uint64_t{0};
  for (const Checked& checked : co_await check_servers(env, std::move(addresses), std::move(secret))) {
    if (checked.failure) co_return checked.failure;
    region_bytes = std::min(region_bytes, checked.region_bytes);
  }
  co_return std::nullopt;
}

Task<Failure> create_cluster(Env& env, Coordinator& coordinator, Spec spec, std::string secret) {
  Geometry& geometry = spec.geometry;
  geometry.cluster_id = env.random() | 1;
  geometry.hash_seed = env.random();
  spec.serial = 1;
  if (Failure fault = find_fault(spec)) co_return fault;
  assign_shards(spec);

  std::vector<std::string> addresses;
  addresses.reserve(spec.servers.size());
  for (const ServerSpec& server : spec.servers) addresses.push_back(server.address);
  const auto checked = co_await check_servers(env, addresses, std::move(secret));
  if (Failure alias = find_alias(addresses, checked)) co_return alias;
  for (size_t i = 0; i < checked.size(); ++i) {
    if (checked[i].failure) co_return checked[i].failure;
    if (checked[i].header != RegionHeader{})
      co_return addresses[i] + " already belongs to a cluster; see `tessera status`";
    // Its share of the copies, with room for those of a lost server, and of the segments that are in reserve.
    const uint64_t shards = std::ranges::count(spec.shard_groups, spec.servers[i].group);
    const uint64_t servers = std::ranges::count(spec.servers, spec.servers[i].group, &ServerSpec::group);
    const uint64_t copies =
        divide_up(shards * (geometry.m + 1), servers - 1) * CopyLayout(geometry, 1).extents();
    const uint64_t blocks =
        divide_up(shards * geometry.columns() * (divide_up(geometry.log_bytes, geometry.segment_bytes()) + 5),
                  servers - 1);
    const uint64_t least =
        (Directory(geometry).first_extent(geometry.extent_bytes, checked[i].region_bytes) + copies + blocks) *
        geometry.extent_bytes;
    if (checked[i].region_bytes < least) {
      co_return addresses[i] + " has too little memory: this cluster needs " +
          std::to_string(divide_up(least, kMiB)) + " MiB on each server";
    }
  }

  const auto entries = co_await coordinator.list(kSpecKey);
  if (!entries) co_return etcd_failure(coordinator);
  if (!entries->empty())
    co_return "etcd already holds a cluster under this prefix; for another, set a new etcd_prefix";
  if (!co_await coordinator.commit(kSpecKey, archive::encode(spec), "")) co_return etcd_failure(coordinator);
  co_return std::nullopt;
}

Task<Failure> vet_newcomers(Env& env, Spec spec, std::vector<std::string> addresses, std::string secret) {
  const size_t newcomers = addresses.size();
  for (const ServerSpec& server : spec.servers) addresses.push_back(server.address);
  const auto checked = co_await check_servers(env, addresses, std::move(secret));
  const uint64_t extent_bytes = spec.geometry.extent_bytes;
  for (size_t i = 0; i < newcomers; ++i) {
    const Checked& server = checked[i];
    if (server.failure) co_return server.failure;
    if (server.header != RegionHeader{} && server.header != RegionHeader::of(spec.geometry)) {
      co_return addresses[i] + " belongs to another cluster; remove it from that one, then restart it";
    }
    if (Directory(spec.geometry).first_extent(extent_bytes, server.region_bytes) >=
        server.region_bytes / extent_bytes) {
      co_return addresses[i] + " has too little memory for this cluster";
    }
  }
  co_return find_alias(addresses, checked);
}

Task<Failure> read_spec(Coordinator& coordinator, Spec& spec) {
  std::string stored;
  co_return co_await load_spec(coordinator, spec, stored);
}

Task<Failure> edit_spec(Coordinator& coordinator, std::function<Failure(Spec&)> edit) {
  std::string tried;
  for (int tries = 0; tries < 4; ++tries) {
    Spec spec;
    std::string stored;
    if (Failure failure = co_await load_spec(coordinator, spec, stored)) co_return failure;
    if (stored == tried) co_return std::nullopt;  // Only the reply was lost.
    if (Failure failure = edit(spec)) co_return failure;
    ++spec.serial;
    if (Failure fault = find_fault(spec)) co_return fault;
    assign_shards(spec);
    tried = archive::encode(spec);
    if (co_await coordinator.commit(kSpecKey, tried, stored)) co_return std::nullopt;
  }
  co_return etcd_failure(coordinator);
}

}  // namespace tessera
