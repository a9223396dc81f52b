// The servers of one coding group that can take data, reduced to what placement and room are worked out from.
#pragma once

#include <vector>

#include "format/view.h"

namespace tessera {

struct Group {
  struct Server {
    uint32_t member = 0;  // 0 unless it is up.
    uint32_t domain = 0;  // Servers with the same number fail together.
    uint32_t place = 0;   // Its position among the group's servers in the spec.
    uint64_t name = 0;    // A hash of its address.
    uint64_t extents = 0;
    bool slow = false;        // Its link is.
    bool has_berths = false;  // It is not much smaller than the others. See berths.h.
  };

  // Those that should take data, in the spec's order. A dead one that has been replaced is not among them.
  std::vector<Server> listed;
  std::vector<Server> servers;  // Those of them that are up, the longest-serving first.
  uint32_t missing = 0;         // How many of them are not.
  uint32_t places = 0;          // How many servers the spec lists for the group, whatever their state.
};

bool is_wholly_draining(const Spec& spec, uint32_t group);

// The group in which the shard keeps its data. That is the one that the spec names, unless the shard has yet
// to enter it and it is short of servers. The shard then stays where it is, and goes on taking writes there.
uint32_t working_group(const View& view);

// Whether a member may take new data: it is up, in the shard's working group, and not draining. A shard that
// cannot leave a group which is being drained as a whole goes on using that group's servers.
bool is_eligible(const View& view, uint32_t member);
// For loops over members. While a shard changes groups, working_group() itself looks at every one.
bool is_eligible(const View& view, uint32_t member, uint32_t working_group);

uint32_t group_of_member(const View& view, uint32_t member);
// The members that are up, and outside the shard's working group.
std::vector<uint32_t> members_of_other_groups(const View& view);

// The shard's working group.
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

}  // namespace tessera
