// Views of small groups, and their quorums.
#pragma once

#include "keeper/failover/election.h"

namespace tessera {

inline const std::vector<EtcdRun> kFirstRun{1};

// One server for each letter, which names its rack. A dot stands for no rack. Member 1 is the home.
inline View view_of(uint32_t k, uint32_t m, std::string_view racks) {
  View view;
  view.spec.geometry = {.k = k, .m = m, .shards = 1};
  view.spec.shard_groups = {0};
  for (const char rack : racks) {
    const std::string address = "s" + std::to_string(++view.last_member);
    view.spec.servers.push_back({.address = address, .rack = rack == '.' ? "" : std::string(1, rack)});
    view.members.push_back(
        {.id = view.last_member, .address = address, .up = true, .rack = view.spec.servers.back().rack});
  }
  view.copies = {{.member = 1}, {.member = 2}};
  pass_on_votes(View(), true, {.etcd_runs = kFirstRun}, view);
  return view;
}

// Bit i of `present` stands for member i + 1.
inline bool suffices(const View& view, uint32_t present,
                     const ClusterHealth& health = {.etcd_runs = kFirstRun}) {
  return is_quorum(view, health, [&](const Member& member) {
    return (present >> (member.id - 1) & 1) != 0 ? Presence::kPresent : Presence::kMissing;
  });
}

inline uint32_t everyone(const View& view) { return (1U << view.members.size()) - 1; }

}  // namespace tessera
