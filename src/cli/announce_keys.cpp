#include "cli/announce_keys.h"

#include <iostream>

#include "keeper/index/index_sizing.h"

namespace tessera::cli {

void announce_keys(const Config& config, const OpenLoss& cluster, uint64_t keys) {
  const auto holds_its_share = [&](const View& view) {
    return keys / view.slice().count() <= most_keys(view);
  };
  // After a loss of some keys, the indexes still have their slots.
  if (config.etcd.empty() || cluster.spec.level < kCollectionsLevel || keys <= cluster.spec.tuning.keys ||
      (cluster.number != 0 && !cluster.took_all) || std::ranges::all_of(cluster.views, holds_its_share))
    return;
  const Verdict verdict = Admin(config).try_edit([&](Spec& spec) -> Failure {
    // A higher serial on any other spec could hide that etcd went back.
    if (spec.geometry.cluster_id != cluster.spec.geometry.cluster_id || spec.serial != cluster.spec.serial)
      return "the spec has changed";
    spec.tuning.keys = keys;
    return {};
  });
  if (verdict.status == TESSERA_OK)
    std::cerr << "The indexes grow for " << keys
              << " keys. `tessera tune --keys 0` lets them shrink again.\n";
}

}  // namespace tessera::cli
