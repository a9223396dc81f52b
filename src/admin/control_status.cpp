#include "admin/control_status.h"

#include "admin/same_cluster.h"
#include "format/archive.h"

namespace tessera {
namespace {

std::optional<View> view_of(ShardId shard, const std::vector<Coordinator::Entry>& stored) {
  return archive::decode<View>(value_at(stored, view_key(shard)));
}

// The servers look the same if they have all restarted, but then etcd knows other incarnations.
bool lays_out(const std::vector<Coordinator::Entry>& stored, const ClusterStatus& shown) {
  const auto has_restarted = [&](const Member& member) {
    const ServerStatus* server = shown.find(member.address);
    return server == nullptr || server->incarnation != member.incarnation;
  };
  const auto is_new_or_readable = [&](const ShardStatus& shard) {
    const View view = view_of(shard.shard, stored).value_or(View{});
    return shard.can_lose >= 0 || (shard.home.empty() && view.losses_accepted == 0 &&
                                   std::ranges::none_of(view.members, has_restarted));
  };
  return shown.can_lose < 0 && std::ranges::all_of(shown.servers, &ServerStatus::reachable) &&
         std::ranges::all_of(shown.shards, is_new_or_readable);
}

// Unless it is a draft, a view reaches the servers only after etcd has it.
bool lacks_a_view(const std::vector<Coordinator::Entry>& stored, const ClusterStatus& shown) {
  return std::ranges::any_of(shown.views, [&](const View& view) {
    const std::optional<View> in_etcd = view_of(view.shard, stored);
    if (in_etcd && view.drafts != 0) return in_etcd->generation.number < view.stored_generation();
    return (in_etcd ? in_etcd->revision : 0) < view.revision;
  });
}

}  // namespace

std::optional<std::string> ControlStatus::obstacle() const {
  if (etcd_error) return "a change of keepers needs etcd (" + *etcd_error + ")";
  if (doubted) return "etcd has lost data; run `tessera recover-etcd`";
  if (keepers.empty()) return "no keeper is running";
  return std::nullopt;
}

Task<ControlStatus> inspect_control(Coordinator& coordinator, const ClusterStatus& shown) {
  ControlStatus status;
  const auto entries = co_await coordinator.list(kControlPrefix);
  if (!entries || !co_await coordinator.could_commit()) status.etcd_error = coordinator.last_error();
  for (const Coordinator::Entry& entry : entries.value_or(std::vector<Coordinator::Entry>())) {
    const auto spec = entry.key == kSpecKey ? archive::decode<Spec>(entry.value) : std::nullopt;
    if (spec && spec->geometry.cluster_id != shown.geometry.cluster_id)
      co_return ControlStatus{.etcd_error = describe(Kinship::kOtherCluster)};
    if (spec) status.spec_serial = spec->serial;
    if (!entry.key.starts_with(kKeeperPrefix)) continue;
    if (const auto heartbeat = archive::decode<Heartbeat>(entry.value))
      status.keepers.push_back({entry.key.substr(std::string_view(kKeeperPrefix).size()), *heartbeat});
  }
  status.doubted = entries && value_at(*entries, kDoubtKey) == kDoubted;
  if (status.etcd_error) co_return status;
  // Keepers notice that etcd has gone back only when they next commit, which is too late for a failover.
  const auto views = co_await coordinator.list(kViewPrefix);
  if (!views) status.etcd_error = coordinator.last_error();
  if (views && (status.spec_serial < shown.spec.serial || lacks_a_view(*views, shown))) status.doubted = true;
  status.lays_out = views && !status.doubted && lays_out(*views, shown);
  if (views) status.etcd_usage = co_await coordinator.usage();
  co_return status;
}

}  // namespace tessera
