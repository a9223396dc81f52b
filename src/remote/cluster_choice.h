// Decides which cluster a list of addresses stands for.
//
// A configuration file need not name its cluster's id, and an address in it may have passed to another
// cluster with the same secret. But a cluster knows its servers' addresses, past and present, so the right
// one can account for the file, and a wrong one only for the address that it has inherited.
#pragma once

#include <map>
#include <set>

#include "format/view.h"

namespace tessera {

class ClusterChoice {
 public:
  // A `cluster_id` other than zero leaves no choice.
  ClusterChoice(std::vector<std::string> listed, uint64_t cluster_id)
      : listed_(std::move(listed)), cluster_id_(cluster_id) {}

  // Notes that the server at this address belongs to that cluster, and holds these views.
  void hear(const std::string& address, uint64_t cluster_id, std::vector<View> views);

  // The views that were heard of the cluster that the list stands for, or none if that is not clear. Until
  // `heard_all` says that no further answer will come, the cluster must account for every address.
  std::vector<View> choose(bool heard_all) const;
  // Why there was no choice although some cluster has answered, or nothing if none has.
  std::string doubt() const;

 private:
  struct Candidate {
    std::set<std::string> answered;
    std::vector<View> views;
  };

  size_t accounts_for(const Candidate& candidate) const;
  bool is_plausible(const Candidate& candidate) const;

  std::vector<std::string> listed_;
  uint64_t cluster_id_;
  std::map<uint64_t, Candidate> candidates_;  // By cluster id.
};

}  // namespace tessera
