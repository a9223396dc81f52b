#include "sim/changes.h"

#include <set>

#include "format/offspring.h"
#include "format/vote_only.h"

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
      return add_servers(dice_.among(spec_.servers).group, 1, dice_.one_in(6));
    case kAddGroup:
      if (count_groups(spec_) >= (spec_.splits_from != 0 ? spec_.splits_from : spec_.shards()))
        return retune();
      return add_servers(count_groups(spec_), spec_.geometry.least_servers());
    case kDrain:
      return drain();
    case kUpgrade:
      world_.trace(Detail::kEvents, "operator: upgrade");
      return edit([](Spec& spec) { spec.level = kLatestLevel; });
    case kSplitShards:
      return split();
    case kEndSplit:
      return end_split();
    case kRetune:
      return retune();
    case kScrub:
      return scrub();
    case kSplitAndLoseEtcd:
      return split_and_lose_etcd();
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
  for (;;) {
    const Verdict verdict = co_await edit_spec(cluster_.operator_thread, *cluster_.coordinator, apply);
    if (verdict.status == TESSERA_OK) break;
    world_.trace(Detail::kEvents, "operator: {}", verdict.message);
    co_await sleep_for(cluster_.operator_thread, 100ms);
  }
}

Task<> Changes::add_servers(uint32_t group, uint32_t count, bool as_voters) {
  std::vector<ServerSpec> added;
  added.reserve(count);
  const ServerSpec role{.group = group};
  while (added.size() < count) added.push_back(cluster_.add_server(as_voters ? as_voter(role) : role).role);
  Spec grown = spec_;
  grown.servers.insert(grown.servers.end(), added.begin(), added.end());
  for (uint32_t left = count_lacking_voters(grown, group); left > 0; --left)
    added.push_back(cluster_.add_server(as_voter(role)).role);
  world_.trace(Detail::kEvents, "operator: add {} servers to group {}", added.size(), group);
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
  world_.trace(Detail::kEvents, "operator: drain {}{}", whole_group ? "the group of " : "", chosen.address);
  Addresses leaving;
  for (const ServerSpec& server : spec_.servers) {
    if (leaves(server)) leaving.push_back(server.address);
  }
  // Other operators run commands on the same servers meanwhile.
  TaskGroup rivals(cluster_.operator_thread);
  for (uint64_t count = dice_.pick({0U, 0U, 1U, 3U}); count > 0; --count) rivals.spawn(meddle(leaving));
  const auto progress = [this](const ClusterStatus& status, const std::string& awaited) {
    if (world_.shows(Detail::kEvents))
      world_.trace(Detail::kEvents, "operator: {}\n{}", awaited, describe(status));
  };
  bool has_added = false;
  for (bool removed = false; !removed; co_await sleep_for(cluster_.operator_thread, 100ms)) {
    Operator admin = new_operator();
    // An operator who does not wait leaves it to remove-server to notice that the servers are not empty yet.
    const Verdict drained =
        co_await drain_servers(admin, leaving, {.waits = !dice_.one_in(3), .progress = progress});
    note("drain", drained);
    // Only a refusal makes the operator add a server, in a rack of its own.
    if (drained.status == TESSERA_INVALID && !whole_group && !std::exchange(has_added, true))
      co_await add_servers(chosen.group, 1);
    // To remove a server that is down, and was not drained, is to say that it is dead for good.
    if (drained.status != TESSERA_OK && !has_added && !whole_group) continue;
    removed = note("remove-server", co_await remove_servers(admin, leaving, {.progress = progress}));
    // The removal may have been stored by a try whose reply was lost.
    if (!removed) removed = co_await are_gone(leaving);
  }
  for (const std::string& address : leaving) {
    for (const auto& [shard, view] : cluster_.views_in_force()) {
      if (view.member_at(address) != nullptr)
        throw Violation(fmt::format("{} was removed, but shard {} still lists it", address, shard));
    }
    cluster_.server(address).kill();
  }
  co_await rivals.join();
  co_await edit([](Spec&) {});
  // A client that has been idle throughout knows only the servers in its configuration.
  const auto is_kept = [&](const ServerProcess& server) {
    return spec_.find(server.role.address) != nullptr;
  };
  if (std::any_of(cluster_.servers.begin(),
                  cluster_.servers.begin() + std::ssize(cluster_.layout.spec.servers), is_kept))
    co_return;
  for (ClientProcess& client : cluster_.clients) client.reconfigure(cluster_.with_addresses().servers);
}

Operator Changes::new_operator() const {
  return {cluster_.operator_thread, *cluster_.coordinator, cluster_.with_addresses()};
}

bool Changes::note(std::string_view command, const Verdict& verdict) {
  world_.trace(Detail::kEvents, "operator: {}: {}", command,
               verdict.status == TESSERA_OK ? "done" : verdict.message);
  return verdict.status == TESSERA_OK;
}

Task<bool> Changes::are_gone(Addresses addresses) {
  Operator admin = new_operator();
  Spec spec;
  if ((co_await admin.read(spec)).status != TESSERA_OK) co_return false;
  const ClusterStatus status = co_await admin.until([](const ClusterStatus&) { return std::nullopt; }, {});
  co_return std::ranges::none_of(addresses,
                                 [&](const auto& address) { return status.find(address) != nullptr; });
}

Task<> Changes::meddle(Addresses addresses) {
  co_await sleep_for(cluster_.operator_thread, dice_.any_scale(5ms, 3s));
  Operator admin = new_operator();
  note("drain --undo", co_await undo_drain(admin, addresses, {.waits = false}));
  co_await sleep_for(cluster_.operator_thread, dice_.any_scale(5ms, 1s));
  note("drain", co_await drain_servers(admin, addresses, {.waits = false}));
}

Task<> Changes::split() {
  const uint32_t shards = spec_.geometry.shards << dice_.between(1, spec_.geometry.hash_seed.most_splits);
  world_.trace(Detail::kEvents, "operator: split into {} shards", shards);
  co_await edit([&](Spec& spec) { add_shards(spec, shards); });
}

Task<> Changes::end_split() {
  while ((co_await cluster_.inspect()).shards.size() < spec_.shards())
    co_await sleep_for(cluster_.operator_thread, 500ms);
  world_.trace(Detail::kEvents, "operator: the split has ended");
  co_await edit([](Spec& spec) { spec.splits_from = 0; });
}

Task<> Changes::retune() {
  const uint32_t homes = dice_.between(1, spec_.geometry.least_servers());
  const uint32_t garbage_percent = dice_.pick({5U, 22U, 60U});
  // The last is more than some clusters can hold.
  const uint64_t keys = dice_.pick({0U, 300U, 2000U, 20'000U});
  const uint32_t link_mbit = dice_.pick({0U, 100U, 10'000U});
  world_.trace(Detail::kEvents, "operator: {} homes, {} keys, links of {}", homes, keys, link_mbit);
  co_await edit([&](Spec& spec) {
    spec.tuning.homes = homes;
    spec.tuning.garbage_percent = garbage_percent;
    if (spec.level < kCollectionsLevel) return;
    spec.tuning.keys = keys;
    spec.tuning.link_mbit = link_mbit;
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
  co_await mend_etcd();
}

// The keepers go on with one side. Then etcd forgets that, and new keepers reach only the other.
Task<> Changes::split_and_lose_etcd() {
  const Etcd::Disk before = cluster_.etcd.disk();
  std::array<std::vector<Machine*>, 2> sides;
  const uint64_t first = dice_.below(2);
  for (ServerProcess& server : cluster_.servers)
    sides.at((first + sides[0].size() + sides[1].size() + (dice_.one_in(6) ? 1 : 0)) % 2)
        .push_back(&server.machine);
  const auto cut_off = [&](const Process& caller, size_t side, bool cut) {
    for (const Machine* server : sides.at(side))
      cut ? cluster_.network.block(caller.machine, *server)
          : cluster_.network.unblock(caller.machine, *server);
  };
  const size_t clients = cluster_.clients.size();
  const auto part_clients = [&](bool cut) {
    for (size_t index = 0; index < clients; ++index) cut_off(cluster_.clients[index], index % 2, cut);
  };
  part_clients(true);
  for (const size_t side : {0, 1}) {
    world_.trace(Detail::kEvents, "the keepers are cut off from {} servers", sides.at(side).size());
    for (const KeeperProcess& keeper : cluster_.keepers) cut_off(keeper, side, true);
    co_await sleep_for(cluster_.operator_thread, dice_.between(1s, 6s));
    for (KeeperProcess& keeper : cluster_.keepers) {
      cut_off(keeper, side, false);
      if (side != 0 || !keeper.running()) continue;
      keeper.kill();
      keeper.start();
    }
    if (side == 0) cluster_.etcd.restore(before);
  }
  part_clients(false);
  co_await mend_etcd();
}

Task<> Changes::mend_etcd() {
  co_await recover_etcd();
  cluster_.spawn(heed_keepers());
  // The servers may not have heard of the last change, so the operator makes it again.
  const Spec wanted = spec_;
  co_await edit([&](Spec& spec) {
    spec.servers = wanted.servers;
    // An upgrade that they have not heard of is lost too, and so is the tuning that needs it.
    if (spec.level >= wanted.level) spec.tuning = wanted.tuning;
    add_shards(spec, wanted.shards());
    spec.splits_from = wanted.splits_from;
  });
}

Task<> Changes::recover_etcd(Assurances assurances) {
  while (const Failure failure = co_await recover_coordinator(cluster_.operator_thread, *cluster_.coordinator,
                                                              cluster_.with_addresses(), assurances)) {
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
    // Within the crash budget some server has the latest view, and a recovery waits for the silent ones.
    const bool unproven =
        std::ranges::any_of(cluster_.views(), [](const auto& each) { return each.second.unproven; });
    if (advised || unproven) co_await recover_etcd({.survivors_are_current = unproven});
  }
}

}  // namespace tessera::sim
