#include "remote/cluster_choice.h"

#include <algorithm>

#include "base/check.h"

namespace tessera {
namespace {

const View& latest(const std::vector<View>& views) {
  return *std::ranges::max_element(views, {}, [](const View& view) { return view.spec.serial; });
}

}  // namespace

void ClusterChoice::hear(const std::string& address, uint64_t cluster_id, std::vector<View> views) {
  Candidate& candidate = candidates_[cluster_id];
  candidate.answered.insert(address);
  std::ranges::move(views, std::back_inserter(candidate.views));
}

size_t ClusterChoice::accounts_for(const Candidate& candidate) const {
  if (candidate.views.empty()) return 0;
  const View& view = latest(candidate.views);
  return std::ranges::count_if(listed_, [&](const std::string& address) {
    return candidate.answered.contains(address) || view.spec.find(address) != nullptr ||
           view.once_had(address);
  });
}

// A file may also list servers that have yet to be added, however many, but it then names most of the
// cluster.
bool ClusterChoice::is_plausible(const Candidate& candidate) const {
  const size_t accounted = accounts_for(candidate);
  return accounted > 0 &&
         (2 * accounted >= listed_.size() || 2 * accounted > latest(candidate.views).spec.servers.size());
}

std::vector<View> ClusterChoice::choose(bool heard_all) const {
  if (cluster_id_ != 0) {
    const auto named = candidates_.find(cluster_id_);
    return named == candidates_.end() ? std::vector<View>() : named->second.views;
  }
  const Candidate* best = nullptr;
  size_t most = 0;
  for (const auto& [id, candidate] : candidates_) {
    const size_t accounted = accounts_for(candidate);
    if (accounted >= most) best = accounted > most ? &candidate : nullptr;
    most = std::max(most, accounted);
  }
  if (best == nullptr) return {};
  const bool clear = most == listed_.size() || (heard_all && is_plausible(*best));
  return clear || TESSERA_MUTANT(first_cluster) ? best->views : std::vector<View>();
}

std::string ClusterChoice::doubt() const {
  for (const auto& [id, candidate] : candidates_) {
    if (candidate.views.empty()) continue;
    return *candidate.answered.begin() +
           (cluster_id_ != 0 ? " belongs to another cluster than the configuration's `cluster_id`"
                             : " belongs to a cluster that does not know the configuration's other servers; "
                               "correct the list, or set `cluster_id`");
  }
  return {};
}

}  // namespace tessera
