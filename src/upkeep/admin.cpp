#include "upkeep/admin.h"

#include "store/cluster.h"

namespace tessera {
namespace {

// A term or a serial above any that a keeper was given and has not yet told the servers of. That may be one
// from an earlier recovery, which etcd has lost too, so only the clock can tell. If it is behind, keepers ask
// for another recovery.
uint64_t jump_above(uint64_t known, Env& env) {
  constexpr uint64_t kJump = 1000;
  return std::max(known + kJump, static_cast<uint64_t>(env.wall_ms()) * kJump);
}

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

Task<Failure> load_spec(Coordinator& coordinator, Spec& spec, int64_t& revision) {
  const auto entries = co_await coordinator.list(kSpecKey);
  if (!entries) co_return etcd_failure(coordinator);
  if (entries->empty())
    co_return "etcd holds no cluster; if it has lost its data, run `tessera recover-etcd`";
  auto decoded = archive::decode<Spec>(entries->front().value);
  if (!decoded) co_return "the cluster in etcd has another format version";
  spec = std::move(*decoded);
  revision = entries->front().revision;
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
  if (!co_await coordinator.commit(kSpecKey, archive::encode(spec), 0)) co_return etcd_failure(coordinator);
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
  int64_t revision = 0;
  co_return co_await load_spec(coordinator, spec, revision);
}

Task<Failure> edit_spec(Coordinator& coordinator, std::function<Failure(Spec&)> edit) {
  std::string tried;
  for (int tries = 0; tries < 4; ++tries) {
    Spec spec;
    int64_t revision = 0;
    if (Failure failure = co_await load_spec(coordinator, spec, revision)) co_return failure;
    if (archive::encode(spec) == tried) co_return std::nullopt;  // Only the reply was lost.
    if (Failure failure = edit(spec)) co_return failure;
    ++spec.serial;
    if (Failure fault = find_fault(spec)) co_return fault;
    assign_shards(spec);
    tried = archive::encode(spec);
    if (co_await coordinator.commit(kSpecKey, tried, revision)) co_return std::nullopt;
  }
  co_return etcd_failure(coordinator);
}

Task<Failure> recover_coordinator(Env& env, Coordinator& coordinator, ClientSettings settings) {
  const auto before = co_await coordinator.list(kViewPrefix);
  if (!before) co_return etcd_failure(coordinator);
  std::vector<View> views;
  Failure failure;
  {
    Cluster cluster(env, std::move(settings));
    if (const Verdict verdict = co_await cluster.open(); verdict.status != TESSERA_OK)
      failure = verdict.message;
    const std::set<std::string> answered =
        failure ? std::set<std::string>() : co_await cluster.ask_everyone();
    for (uint32_t number = 0; !failure && number < cluster.geometry().shards; ++number) {
      const Shard* shard = cluster.shard(number);
      const auto silent = [&](const Member& member) {
        // One that has been drained may be gone for good, with no view having said so.
        const View& view = shard->view();
        const bool drained = view.spec.find(member.address)->draining &&
                             std::ranges::count(view.copies, member.id, &Copy::member) == 0;
        return member.up && !drained && !answered.contains(member.address);
      };
      if (shard == nullptr || std::ranges::count_if(shard->view().members, silent) > cluster.geometry().m) {
        failure =
            "too few servers of shard " + std::to_string(number) + " answer to be sure of its latest view";
      } else {
        views.push_back(shard->view());
      }
    }
    co_await sleep_for(env, 0ns);
  }
  if (failure) co_return failure;

  // What etcd has is kept if it is as new, so this does no harm to a cluster that is well.
  Spec spec = std::ranges::max(views, {}, [](const View& view) { return view.spec.serial; }).spec;
  for (View& view : views) {
    const auto entries = co_await coordinator.list(view_key(view.shard));
    if (!entries) co_return etcd_failure(coordinator);
    const auto stored = entries->empty() ? std::nullopt : archive::decode<View>(entries->front().value);
    if (stored && stored->geometry().cluster_id != spec.geometry.cluster_id)
      co_return "etcd holds another cluster under this prefix";
    // Keepers that claimed the shard under a stale view have raised its revision, but never its epoch.
    const uint64_t term = std::max(view.term, stored ? stored->term : 0);
    const auto earlier = std::ranges::find(*before, view_key(view.shard), &Coordinator::Entry::key);
    if (stored && stored->revision >= view.revision && stored->epoch >= view.epoch) {
      view = *stored;
    } else if (earlier != before->end() && (!stored || earlier->value != entries->front().value)) {
      // Keepers may have gone on since the servers were read.
      co_return "etcd changed while the servers were read; run this again";
    }
    // Even then, because a server's owner word may have a term that neither view shows.
    view.term = jump_above(term, env);
    // Not raised: a keeper may yet publish the next revision, which must then count as ahead of this one.
    view.revision = std::max(view.revision, stored ? stored->revision : 0);
    if (!co_await coordinator.commit(view_key(view.shard), archive::encode(view),
                                     stored ? entries->front().revision : 0)) {
      co_return etcd_failure(coordinator);
    }
  }
  const auto entries = co_await coordinator.list(kSpecKey);
  if (!entries) co_return etcd_failure(coordinator);
  const auto stored = entries->empty() ? std::nullopt : archive::decode<Spec>(entries->front().value);
  if (stored && stored->serial >= spec.serial) spec = *stored;
  // Even then: a keeper may know a later spec than any server does, and would ignore the next edits.
  spec.serial = jump_above(spec.serial, env);
  if (!co_await coordinator.commit(kSpecKey, archive::encode(spec), stored ? entries->front().revision : 0))
    co_return etcd_failure(coordinator);
  co_return std::nullopt;
}

}  // namespace tessera
