#include "keeper/space/wipe.h"

namespace tessera {

Task<bool> wipe(Link& link, RegionOffset address, MutableBytes room) {
  Round reading;
  reading.read(link, address, room);
  if (!co_await reading) co_return false;
  if (is_zero(bytes_in(room))) co_return true;
  std::ranges::fill(room, 0);
  Round writing;
  writing.write(link, address, bytes_in(room));
  co_return co_await writing;
}

Task<bool> wipe_tail(ShardOwner& owner, const Segment& segment, uint64_t& offset, Scratch& scratch) {
  const Geometry& geometry = owner.geometry();
  const uint64_t first = std::max(offset, segment.stripes * geometry.cell_bytes);
  const uint64_t length = std::min(kWipeBytes, geometry.extent_bytes - first);
  const MutableBytes room = scratch.resize(length * segment.columns.size());
  bool good = true;
  TaskGroup columns(owner.env());
  for (size_t i = 0; i < segment.columns.size() && length > 0; ++i) {
    const Column column = segment.columns[i];
    if (Link* link = owner.if_up(column.member))
      columns.spawn(wipe(*link, owner.reader().address(column, first), room.subspan(i * length, length)),
                    good);
  }
  co_await columns.join();
  if (good) offset = first + length;
  co_return good;
}

}  // namespace tessera
