#include "sim/changes.h"

#include <set>

namespace tessera::sim {
namespace {

uint32_t count_groups(const Spec& spec) {
  return std::ranges::max(spec.servers, {}, &ServerSpec::group).group + 1;
}

}  // namespace

Changes::Changes(Cluster& cluster, std::vector<Change> changes)
    : cluster_(cluster),
      world_(cluster.world),
      dice_(world_.dice),
      spec_(cluster.layout.spec),
      backup_(cluster.etcd.disk()) {
  for (size_t index = 0; index < spec_.servers.size(); ++index)
    spec_.servers[index] = cluster.servers[index].role;
  cluster.spawn(make_all(std::move(changes)));
}

Task<> Changes::make_all(std::vector<Change> changes) {
  for (const Change change : changes) {
    if (dice_.one_in(3)) backup_ = cluster_.etcd.disk();
    co_await sleep_for(cluster_.operator_thread, dice_.any_scale(5ms, 2s));
    co_await make(change);
  }
  const auto is_behind = [&](const auto& entry) { return entry.second.spec.serial <= spec_.serial; };
  while (!changes.empty() && std::ranges::any_of(cluster_.views(), is_behind))
    co_await sleep_for(cluster_.operator_thread, 100ms);
  finished_ = true;
}

Task<> Changes::make(Change change) {
  switch (change) {
    case kAddServer:
      return add_servers(dice_.among(spec_.servers).group, 1);
    case kAddGroup:
      if (count_groups(spec_) >= spec_.geometry.shards) return retune();
      return add_servers(count_groups(spec_), least_servers(spec_.geometry));
    case kDrain:
      return drain();
    case kRetune:
      return retune();
    case kScrub:
      return scrub();
    default:
      return lose_etcd();
  }
}

Task<> Changes::edit(std::function<void(Spec&)> change) {
  const auto apply = [&](Spec& spec) {
    change(spec);
    spec_ = spec;
    return Failure();
  };
  while (const Failure failure = co_await edit_spec(*cluster_.coordinator, apply)) {
    world_.trace(Detail::kEvents, "operator: {}", *failure);
    co_await sleep_for(cluster_.operator_thread, 100ms);
  }
}

Task<> Changes::add_servers(uint32_t group, uint32_t count) {
  std::vector<ServerSpec> added;
  added.reserve(count);
  while (added.size() < count) added.push_back(cluster_.add_server({.group = group}).role);
  world_.trace(Detail::kEvents, "operator: add {} servers to group {}", count, group);
  co_await edit([&](Spec& spec) {
    if (spec.find(added.front().address) == nullptr)
      spec.servers.insert(spec.servers.end(), added.begin(), added.end());
  });
}

Task<> Changes::drain() {
  const ServerSpec chosen = dice_.among(spec_.servers);
  const bool whole_group = count_groups(spec_) == chosen.group + 1 && chosen.group > 0 && dice_.one_in(2);
  const auto leaves = [&](const auto& server) {
    return whole_group ? server.group == chosen.group : server.address == chosen.address;
  };
  // A server of its own rack takes the place of one that the group might not do without.
  std::set<std::string> domains;
  for (const ServerSpec& server : spec_.servers) {
    if (server.group == chosen.group && !leaves(server))
      domains.insert(cluster_.server(server.address).domain());
  }
  if (!whole_group && domains.size() < least_servers(spec_.geometry)) co_await add_servers(chosen.group, 1);

  world_.trace(Detail::kEvents, "operator: drain {}{}", whole_group ? "the group of " : "", chosen.address);
  co_await edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining |= leaves(server);
  });
  for (bool drained = false; !drained;) {
    co_await sleep_for(cluster_.operator_thread, 300ms);
    const ClusterStatus status = co_await cluster_.inspect();
    drained = std::ranges::any_of(status.servers, leaves) &&
              std::ranges::all_of(status.servers, [&](const auto& server) {
                return !leaves(server) || (server.draining && !server.holds_data);
              });
  }
  world_.trace(Detail::kEvents, "operator: remove what was drained");
  std::vector<ServerSpec> removed;
  std::ranges::copy_if(spec_.servers, std::back_inserter(removed), leaves);
  co_await edit([&](Spec& spec) { std::erase_if(spec.servers, leaves); });
  for (const ServerSpec& server : removed) cluster_.server(server.address).kill();
  // A client that has been idle throughout knows only the servers in its configuration.
  const auto is_kept = [&](const ServerProcess& server) {
    return spec_.find(server.role.address) != nullptr;
  };
  if (std::any_of(cluster_.servers.begin(),
                  cluster_.servers.begin() + std::ssize(cluster_.layout.spec.servers), is_kept))
    co_return;
  for (ClientProcess& client : cluster_.clients) client.reconfigure(cluster_.with_addresses().servers);
}

Task<> Changes::retune() {
  const uint32_t homes = dice_.between(1, least_servers(spec_.geometry));
  const uint32_t garbage_percent = dice_.pick({5U, 22U, 60U});
  world_.trace(Detail::kEvents, "operator: {} homes", homes);
  co_await edit([&](Spec& spec) {
    spec.tuning.homes = homes;
    spec.tuning.garbage_percent = garbage_percent;
  });
}

Task<> Changes::scrub() {
  world_.trace(Detail::kEvents, "operator: scrub");
  co_await edit([](Spec& spec) { ++spec.scrubs_requested; });
}

Task<> Changes::lose_etcd() {
  const bool has_backup = dice_.one_in(2);
  world_.trace(Detail::kEvents, "etcd {}", has_backup ? "is restored from an old copy" : "loses its disk");
  cluster_.etcd.restore(has_backup ? backup_ : Etcd::Disk());
  co_await sleep_for(cluster_.operator_thread, dice_.any_scale(5ms, 3s));
  co_await recover_etcd();
  cluster_.spawn(heed_keepers());
  // The servers may not have heard of the last change, so the operator makes it again.
  const Spec wanted = spec_;
  co_await edit([&](Spec& spec) {
    spec.servers = wanted.servers;
    spec.tuning = wanted.tuning;
  });
}

Task<> Changes::recover_etcd() {
  while (const Failure failure = co_await recover_coordinator(cluster_.operator_thread, *cluster_.coordinator,
                                                              cluster_.with_addresses())) {
    world_.trace(Detail::kEvents, "operator: {}", *failure);
    co_await sleep_for(cluster_.operator_thread, 300ms);
  }
  world_.trace(Detail::kEvents, "operator: etcd is recovered");
}

// A keeper that slept through the loss can put etcd behind the servers once more.
Task<> Changes::heed_keepers() {
  for (;;) {
    co_await sleep_for(cluster_.operator_thread, 1s);
    bool advised = false;
    for (KeeperProcess& keeper : cluster_.keepers) advised |= std::exchange(keeper.advises_recovery, false);
    if (advised) co_await recover_etcd();
  }
}

}  // namespace tessera::sim
