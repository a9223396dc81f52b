// A keeper's reads and writes of a shard's copies: ranges, slots and chunk tables.
#pragma once

#include "format/frames.h"
#include "upkeep/tenure.h"

namespace tessera {

// How many slots a pass over an index takes at a time.
constexpr uint64_t kSlotsPerStep = 32768;

void read_range(Round& round, Tenure& tenure, const Copy& copy, uint64_t offset, MutableBytes into);
void write_range(Round& round, Tenure& tenure, const Copy& copy, uint64_t offset, Bytes bytes);

// Reads consecutive words, and takes the salt off.
Task<bool> read_words(Tenure& tenure, const Copy& copy, uint64_t offset, std::span<Word> into);
Task<bool> write_words(Tenure& tenure, const Copy& copy, uint64_t offset, std::vector<Word> words);

// Reads scattered slots, with the salt still on.
void read_slot(Round& round, Tenure& tenure, Link& link, const Copy& copy, uint32_t index, Word& stored);
void write_slot(Round& round, Tenure& tenure, Link& link, const Copy& copy, uint32_t index, Slot slot);

// A pass over an index, kSlotsPerStep slots at a time.
class IndexWalk {
 public:
  explicit IndexWalk(Tenure& tenure, uint64_t first = 0) : tenure_(tenure), first_(first) {}

  bool more() const { return first_ < tenure_.layout().slots(); }
  // Reads this step's slots on one copy.
  Task<bool> read(const Copy& copy);
  std::span<Sighting> slots() { return slots_; }
  // Returns where the next step starts.
  uint64_t advance() { return first_ += slots_.size(); }

 private:
  Tenure& tenure_;
  uint64_t first_;
  std::vector<Sighting> slots_;
};

// Fills slots [first, end) with unused ones.
Task<bool> clear_slots(Tenure& tenure, const Copy& copy, uint64_t first, uint64_t end, uint64_t version);

// Replaces a slot that is damaged on `copy` with that of another complete copy, if one has it intact.
Task<bool> borrow_slot(Tenure& tenure, const Copy& copy, Sighting& seen);

// Copies up to kSlotsPerStep slots, from `first`, without their claims.
Task<bool> copy_slots(Tenure& tenure, const Copy& from, std::vector<Copy> to, uint64_t first);

using ChunkTable = std::vector<Word>;
// Repairs damaged entries, by their checks or from the other copies. One that is beyond both reads as
// unknown.
Task<bool> read_chunk_table(Tenure& tenure, const Copy& copy, ChunkTable& table);

// A keeper that dies while it frees a chunk can leave its first entry, and let others reuse the rest.
bool holds_its_units(const ChunkTable& table, uint32_t head);

// Cuts the owners of these open entries, and closes them.
Task<bool> close_chunks(Tenure& tenure, const Copy& copy, ChunkTable& table, std::vector<uint32_t> units);

// A chunk's bytes, and the records in them.
struct ChunkBytes {
  uint64_t address = 0;
  ChunkEntry entry;
  MutableBytes bytes;

  uint64_t address_of(const Frame& frame) const { return address + frame.offset + kFrameMarkBytes; }

  // Calls visit(record's bytes, its address) for each frame with a good header. False if it saw damage.
  // Without `repair` it checks only headers, as long as they fill what the owner used.
  bool for_each_record(const RecordCodec& codec, bool repair, auto visit) const {
    uint64_t offset = 0;
    if (!repair && entry.used()) {
      for (; const auto size = RecordCodec::frame_size(bytes_in(bytes), entry.nonce(), offset);
           offset += *size)
        visit(record_of_frame(bytes_in(bytes).substr(offset, *size)), address + offset + kFrameMarkBytes);
      return offset == entry.used();
    }
    const std::vector<Frame> frames = examine_chunk(codec, entry, bytes);
    for (const Frame& frame : frames) {
      if (frame.state != Frame::State::kUnreadable) visit(frame.record(), address_of(frame));
    }
    return std::ranges::none_of(frames, &Frame::lost);
  }
};

// Reads the chunks that start at these units. With `whole`, also what their owners left unused.
Task<bool> read_chunks(Tenure& tenure, const Copy& copy, const ChunkTable& table,
                       std::span<const uint32_t> heads, bool whole, Scratch& scratch,
                       std::vector<ChunkBytes>& chunks);

// Finds the frames of a chunk that was read from `copy`, and writes back those that their trailers repair.
Task<bool> repair_frames(Tenure& tenure, const Copy& copy, const ChunkBytes& chunk,
                         std::vector<Frame>& frames);

}  // namespace tessera
