// Views of small groups, and their quorums.
#pragma once

#include "format/vote_only.h"
#include "keeper/failover/election.h"

namespace tessera {

// One server for each letter, which names its rack. A dot stands for no rack. Member 1 is the home.
// A capital is a server that only votes, and so is a plus, which has no rack.
inline View view_of(uint32_t k, uint32_t m, std::string_view racks) {
  View view;
  view.spec.geometry = {.k = k, .m = m, .shards = 1, .extent_bytes = kMiB};
  view.spec.shard_groups = {0};
  for (const char rack : racks) {
    const std::string address = "s" + std::to_string(++view.last_member);
    const ServerSpec server{
        .address = address,
        .rack = std::isalpha(rack) != 0 ? std::string(1, static_cast<char>(std::tolower(rack))) : ""};
    view.spec.servers.push_back(rack == '+' || std::isupper(rack) != 0 ? as_voter(server) : server);
    view.members.push_back(
        {.id = view.last_member, .address = address, .up = true, .rack = view.spec.servers.back().rack});
  }
  view.copies = {{.member = 1}, {.member = 2}};
  pass_on_votes(View(), true, {}, view);
  return view;
}

// As a keeper of 0.3 leaves a small group.
inline View with_etcds_vote(View view) {
  view.voters.push_back({kRetiredVoter});
  return view;
}

// Bit i of `present` stands for member i + 1.
inline bool suffices(const View& view, uint32_t present, const ClusterHealth& health = {}) {
  return is_quorum(view, health, [&](const Member& member) {
    return (present >> (member.id - 1) & 1) != 0 ? Presence::kPresent : Presence::kMissing;
  });
}

inline uint32_t everyone(const View& view) { return (1U << view.members.size()) - 1; }

}  // namespace tessera
