#include "admin/control_status.h"

#include "admin/same_cluster.h"
#include "format/archive.h"

namespace tessera {

std::optional<std::string> ControlStatus::obstacle() const {
  if (etcd_error) return "a failover needs etcd (" + *etcd_error + ")";
  if (doubted) return "etcd has lost data; run `tessera recover-etcd`";
  if (keepers.empty()) return "no keeper is running";
  return std::nullopt;
}

Task<ControlStatus> inspect_control(Coordinator& coordinator, uint64_t cluster_id) {
  ControlStatus status;
  const auto entries = co_await coordinator.list(kControlPrefix);
  if (!entries || !co_await coordinator.could_commit()) status.etcd_error = coordinator.last_error();
  for (const Coordinator::Entry& entry : entries.value_or(std::vector<Coordinator::Entry>())) {
    const auto spec = entry.key == kSpecKey ? archive::decode<Spec>(entry.value) : std::nullopt;
    if (spec && spec->geometry.cluster_id != cluster_id)
      co_return ControlStatus{.etcd_error = describe(Kinship::kOtherCluster)};
    if (entry.key == kDoubtKey) status.doubted = entry.value == kDoubted;
    if (!entry.key.starts_with(kKeeperPrefix)) continue;
    if (const auto heartbeat = archive::decode<Heartbeat>(entry.value))
      status.keepers.push_back({entry.key.substr(std::string_view(kKeeperPrefix).size()), *heartbeat});
  }
  co_return status;
}

}  // namespace tessera
