// Overwrites memory that is not in use with zeros. It reads first and writes only what is not zero already,
// so that a server touches no page that it has never needed.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

// The most that one step reads from one server.
constexpr uint64_t kWipeBytes = 512 * kKiB;

inline bool is_zero(Bytes bytes) {
  return bytes.empty() || (bytes.front() == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1));
}

// Wipes as many bytes at that address as `room` has. The caller must own them.
Task<bool> wipe(Link& link, RegionOffset address, MutableBytes room);

// Wipes the next part of what lies behind a segment's last stripe, on the servers that are up. Its extents
// may have held other records before. Nothing may be added to the segment meanwhile. `offset` is the place in
// the extents, and reaches their size when all is done.
Task<bool> wipe_tail(ShardOwner& owner, const Segment& segment, uint64_t& offset, Scratch& scratch);

}  // namespace tessera
