// A write's part in a backup's cut, which follower/cut.h explains.
#pragma once

#include "client/routing/cluster.h"

namespace tessera {

// Yields the stamp for a write that has read `shown` from the clock of the route's last copy. While a cut is
// being made, that takes a few more READs. It is empty if the copy failed, or the epoch has ended.
Task<std::optional<uint32_t>> await_stamp(Shard& shard, std::shared_ptr<Route> route, uint32_t shown);

// Gives the home's copy of a frame its stamp, ahead of the next verb on this link.
void stamp_on_home(const Route& route, Link& home, const Buffer& frame, RecordAddress record_address,
                   uint32_t stamp);

}  // namespace tessera
