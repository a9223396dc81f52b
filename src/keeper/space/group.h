// The servers of one coding group that can take data, reduced to what placement and room are worked out from.
#pragma once

#include <vector>

#include "format/view.h"

namespace tessera {

struct Group {
  struct Server {
    uint32_t member = 0;
    uint32_t domain = 0;  // Servers with the same number fail together.
    uint32_t place = 0;   // Its position among the group's servers in the spec.
    uint64_t extents = 0;
    bool slow = false;  // Its link is.
  };

  std::vector<Server> servers;  // The longest-serving first.
  uint32_t places = 0;          // How many servers the spec lists for the group, whatever their state.
  uint32_t missing = 0;         // How many of those should take data, and are not up.
  uint32_t draining = 0;        // How many should not.
};

// The group in which the shard keeps its data. That is the one that the spec names, unless the shard has yet
// to enter it and it is short of servers. The shard then stays where it is, and goes on taking writes there.
uint32_t working_group(const View& view);

// Whether a member may take new data: it is up, in the shard's working group, and not draining. A shard that
// cannot leave a group which is being drained as a whole goes on using that group's servers.
bool is_eligible(const View& view, uint32_t member);

uint32_t group_of_member(const View& view, uint32_t member);
// The members that are up, and outside the shard's working group.
std::vector<uint32_t> members_of_other_groups(const View& view);

// The eligible members.
Group group_of(const View& view);

// The `k` of a segment that has a server for each column.
uint32_t k_for(const Geometry& geometry, size_t servers);

// The most columns of one segment that a rack must take, for the segment to be as wide as these servers
// allow.
uint32_t columns_of_a_rack(const Geometry& geometry, std::span<const Group::Server> servers);
// How many columns of one segment these servers can take, with no more than `of_a_rack` in a rack.
uint32_t columns_apart(const Geometry& geometry, std::span<const Group::Server> servers, uint32_t of_a_rack);

// How many extents a server with that much memory can hand out.
uint64_t extents_in(const Geometry& geometry, uint64_t region_bytes);

// The members in the order in which they should hold a shard's copies: its home, its m standbys, and then the
// servers that would replace them. `ordinal` tells the shards of a group apart. Each shard's keeper works
// this out alone, and they agree because it follows from seniority and from the spec.
std::vector<uint32_t> rank_servers(const Group& group, uint32_t m, uint32_t homes, uint32_t ordinal);

// How many servers share the homes: `wanted`, or more if the copies would otherwise take over a third of the
// memory of the servers that hold them.
uint32_t count_homes(const Group& group, uint32_t m, uint32_t wanted, uint64_t extents_of_one_copy_each);

}  // namespace tessera
