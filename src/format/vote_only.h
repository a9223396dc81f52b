// A small group makes up its votes with servers that only vote. See format/voters.h.
//
// The spec lists such a server as one that is drained, with a mark in place of its memory. So it takes no
// data.
#pragma once

#include <set>

#include "format/spec.h"

namespace tessera {

// It holds only the directory, for which this is enough in any cluster.
constexpr uint64_t kVoterBytes = 256 * kMiB;

// Values of ServerSpec::memory_bytes that no server has.
constexpr uint64_t kMarkOfVoter = 1;
constexpr uint64_t kMarkOfLeavingVoter = 2;

inline bool only_votes(const ServerSpec& server) {
  return server.draining &&
         (server.memory_bytes == kMarkOfVoter || server.memory_bytes == kMarkOfLeavingVoter);
}

inline ServerSpec as_voter(ServerSpec server) {
  server.draining = true;
  server.memory_bytes = kMarkOfVoter;
  return server;
}

// Whether it is being drained: of its data and its vote, or of its vote if it has nothing else.
inline bool is_leaving(const ServerSpec& server) {
  return server.draining && server.memory_bytes != kMarkOfVoter;
}

inline void set_leaving(ServerSpec& server, bool leaves) {
  if (only_votes(server)) {
    server.memory_bytes = leaves ? kMarkOfLeavingVoter : kMarkOfVoter;
  } else {
    server.draining = leaves;
  }
}

std::set<uint32_t> groups_in(const Spec& spec);
// How many of the group's servers that stay are in each rack, the largest first.
std::vector<uint32_t> rack_sizes(const Spec& spec, uint32_t group, bool with_voters);
// Of racks with so many servers that hold data.
size_t racks_that_data_survives(const Geometry& geometry, const std::vector<uint32_t>& sizes);

// How many voters the group must add, each in a rack of its own, so that the loss of any m servers leaves a
// majority, and so does that of as many racks as its data survives.
uint32_t count_lacking_voters(const Spec& spec, uint32_t group);

// Says so, with the step that mends it, if the group lacks any.
std::optional<std::string> find_lack_of_votes(const Spec& spec, uint32_t group);
// The same for the first group that does.
std::optional<std::string> find_lack_of_votes(const Spec& spec);

// Adds those that each group lacks. They have no addresses, and have racks if the group's servers do.
void add_lacking_voters(Spec& spec);

}  // namespace tessera
