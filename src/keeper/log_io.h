// A keeper's reads and writes of a copy's log: its chunk table, and the frames in its chunks.
#pragma once

#include "format/frames.h"
#include "keeper/copy_io.h"

namespace tessera {

using ChunkTable = std::vector<Word>;
// Repairs damaged entries, by their checks or from the other copies. One that is beyond both reads as
// unknown.
Task<bool> read_chunk_table(ShardOwner& owner, const Copy& copy, ChunkTable& table);

// How many of a chunk's units are its own, from the first to the first that is not.
uint32_t units_held(const ChunkTable& table, uint32_t head);
// A keeper that dies while it frees a chunk can leave its first entry, and let others reuse the rest.
bool holds_its_units(const ChunkTable& table, uint32_t head);
// Such a chunk's entry reads as patched, so that others' bytes in it do not pass for damage.
ChunkEntry entry_of_chunk(const ChunkTable& table, uint32_t head);

// Cuts the owners of these open entries, and closes them.
Task<bool> close_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table, std::vector<uint32_t> units);

struct FramePlace {
  uint64_t offset;  // In the chunk.
  uint64_t size;
};
using FramesToSkip = std::vector<FramePlace>;

// Where each chunk's list says that its first frames are. See format/frame_list.h.
Task<bool> read_frame_lists(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                            std::span<const uint32_t> heads, std::vector<std::vector<FramePlace>>& places);

// A chunk's bytes, and the records in them.
struct ChunkBytes {
  RecordAddress address{};
  ChunkEntry entry;
  MutableBytes bytes;
  ChunkFill fill;                       // Read only if the entry does not say how much is used.
  std::span<const FramePlace> skipped;  // These were not read, so the chunk cannot be examined or repaired.

  std::vector<Frame> examine(const RecordCodec& codec) const {
    return examine_chunk(codec, entry, bytes, fill);
  }
  RecordAddress address_of(const Frame& frame) const { return address + frame.offset + kFrameHeadBytes; }

  // Calls visit(record's bytes, its address) for each frame with a good header. False if it saw damage.
  // Without `repair` it checks only headers, as long as they fill what the owner used.
  bool for_each_record(const RecordCodec& codec, bool repair, auto visit) const {
    uint64_t offset = 0;
    if (!repair && entry.used()) {
      const auto visit_up_to = [&](uint64_t end) {
        const Bytes read = bytes_in(bytes).substr(0, end);
        for (; const auto size = RecordCodec::frame_size(read, entry.nonce(), offset); offset += *size)
          visit(record_of_frame(read.substr(offset, *size)), address + offset + kFrameHeadBytes);
        return offset == end;
      };
      for (const FramePlace frame : skipped) {
        if (!visit_up_to(frame.offset)) return false;
        offset += frame.size;
      }
      return visit_up_to(*entry.used());
    }
    const std::vector<Frame> frames = examine(codec);
    for (const Frame& frame : frames) {
      if (frame.state != Frame::State::kUnreadable) visit(frame.record(), address_of(frame));
    }
    return std::ranges::none_of(frames, &Frame::lost);
  }
};

// Reads the chunks that start at these units. With `whole`, also what their owners left unused. `skips` is
// empty or has a list for each, and must outlive `chunks`.
Task<bool> read_chunks(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                       std::span<const uint32_t> heads, bool whole, Scratch& scratch,
                       std::vector<ChunkBytes>& chunks, Time gives_way_until = Time::min(),
                       std::span<const FramesToSkip> skips = {});

// Finds the frames of a chunk that was read from `copy`, and writes back those that their trailers repair.
Task<bool> repair_frames(ShardOwner& owner, const Copy& copy, const ChunkBytes& chunk,
                         std::vector<Frame>& frames);

}  // namespace tessera
