// Chooses a shard's voters, and counts them. See format/voters.h for what they are for.
#pragma once

#include <functional>

#include "format/view.h"
#include "keeper/membership/cluster_health.h"

namespace tessera {

// Returns the voters that suit this view, which may be the ones that it has.
//
// They are the servers that are up in the group where the shard's home is. A server that is down soon loses
// its vote, so a group can lose one server after another, and a group that the shard has yet to enter has no
// say. See ClusterHealth for `contested`.
std::vector<Voter> elect_voters(const View& view, const std::set<std::string>& contested = {});

// Whether the view has the voters that suit it and no others.
bool has_due_voters(const View& view, const std::set<std::string>& contested = {});

// Gives `next` the voters with which it may follow `before`. A change of voters begins only when the last has
// ended, which takes a quorum's showing `before`: it must have `spread`.
void pass_on_votes(const View& before, bool spread, const std::set<std::string>& contested, View& next);

// How many more servers or racks, whichever they are, can be lost with a quorum left. It is -1 if the voters
// that are alive are no quorum now.
int quorum_can_lose(const View& view, const std::function<bool(uint32_t member)>& alive);

// The votes follow the home, which a failover may hand to the shard's next group at any moment. This tells
// whether that group could fill them with members that are alive. It is true of a shard that is not moving.
bool next_group_has_votes(const View& view, const std::function<bool(uint32_t member)>& alive);

// Whether that member has a vote, or is still needed to confirm that it has given its vote up.
bool votes(const View& view, uint32_t member);

enum class Presence : uint8_t {
  kPresent,
  kMissing,
  kReplaced,  // Another server answers at its address.
};

// Whether the members that are present let a keeper act on this view. They must be a quorum of its voters and
// of its former voters, unless all the others are known to be gone for good, or none is present and most are
// gone.
bool is_quorum(const View& view, const ClusterHealth& health,
               const std::function<Presence(const Member&)>& presence);

// Whether the shard may have gone on from this view, without the copies that are left or to other servers:
// the voters that cannot testify were enough for that. etcd cannot tell, since it may have gone back.
bool may_have_gone_on(const View& view, const std::function<Presence(const Member&)>& presence);

// Whether the member is down, and may be only paused or cut off. Only a new process in its place shows that
// its memory is gone, because a firewall refuses connections just as a dead server's machine does.
bool may_return(const View& view, uint32_t member);

}  // namespace tessera
