// Reads a chunk of the log that may be damaged. It tells a frame that was damaged from one that was torn,
// and repairs small damage with no other copy's help.
#pragma once

#include <vector>

#include "format/chunk.h"
#include "format/record.h"

namespace tessera {

struct Frame {
  enum class State : uint8_t {
    kWhole,
    kRepaired,
    kTorn,        // Its header is good. The rest may never have arrived, so it was not acknowledged.
    kDamaged,     // Its header is good, and the rest was once.
    kUnreadable,  // These bytes once held whole records, and nothing says whose.
  };

  State state;
  uint64_t offset;  // In the chunk.
  MutableBytes bytes;

  bool good() const { return state == State::kWhole || state == State::kRepaired; }
  bool lost() const { return state == State::kDamaged || state == State::kUnreadable; }
  uint64_t end() const { return offset + bytes.size(); }
  Bytes record() const { return record_of_frame(bytes_in(bytes)); }
};

// The frames of a closed chunk, in order. Repairs are made in `chunk`.
std::vector<Frame> examine_chunk(const RecordCodec& codec, ChunkEntry entry, MutableBytes chunk,
                                 ChunkFill fill = {});

}  // namespace tessera
