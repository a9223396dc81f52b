// The sizes of a chunk's first frames. Its owner may leave them behind the stop as it closes the chunk, as
// far as there is room. They only say where to look for headers, each of which has its mark. So a list has no
// check or length, and any bytes will do for one.
#pragma once

#include "format/record.h"
#include "format/spec.h"

namespace tessera {

class ListedSize {
 public:
  ListedSize() = default;
  // A frame that is too large for this gets a wrong size, and so ends the list.
  explicit ListedSize(uint64_t frame_size) : units_(static_cast<uint16_t>(frame_size / kRecordAlignment)) {}

  uint64_t bytes() const { return units_ * kRecordAlignment; }

 private:
  uint16_t units_ = 0;
};

// In a chunk of which so many bytes are used. See ChunkFill::stop().
constexpr uint64_t list_offset(uint64_t used) { return used + sizeof(uint64_t); }

// To pass over a dead record costs as much as to read so many bytes, which is 256 outside the simulator.
inline uint64_t cost_of_skipping(const Geometry& geometry) { return geometry.cell_bytes / 64; }
// A chunk whose frames are smaller than this on average gets no list.
inline uint64_t least_listed_frame(const Geometry& geometry) {
  return kFrameKeyAt + cost_of_skipping(geometry);
}

}  // namespace tessera
