// A keeper's reads and writes of a shard's copies: ranges, slots and chunk tables.
#pragma once

#include "format/chunk.h"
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

// Fills slots [first, end) with unused ones.
Task<bool> clear_slots(Tenure& tenure, const Copy& copy, uint64_t first, uint64_t end, uint64_t version);

// Copies up to kSlotsPerStep slots, from `first`, without their claims.
Task<bool> copy_slots(Tenure& tenure, const Copy& from, std::vector<Copy> to, uint64_t first);

using ChunkTable = std::vector<Word>;
Task<bool> read_chunk_table(Tenure& tenure, const Copy& copy, ChunkTable& table);

// Cuts the owners of these open entries, and closes them.
Task<bool> close_chunks(Tenure& tenure, const Copy& copy, ChunkTable& table, std::vector<uint32_t> units);

// A chunk's bytes, and the records in them.
struct ChunkBytes {
  uint64_t address = 0;
  ChunkEntry entry;
  MutableBytes bytes;

  // Calls visit(record's bytes, its address) for each frame. Yields whether they filled what the owner used.
  bool for_each_frame(auto visit) const {
    const Bytes all = bytes_in(bytes);
    const uint64_t used = std::min<uint64_t>(entry.used().value_or(0), all.size());
    bool whole = used == entry.used().value_or(0);
    for (uint64_t offset = 0;;) {
      if (const auto size = RecordCodec::frame_size(all, entry.nonce(), offset)) {
        visit(all.substr(offset + kFrameMarkBytes, *size - kFrameMarkBytes),
              address + offset + kFrameMarkBytes);
        offset += *size;
        continue;
      }
      if (offset >= used) return whole;
      // A damaged header hides where the next frame starts, but its mark shows that.
      whole = false;
      offset += kRecordAlignment;
    }
  }
};

// Reads the chunks that start at these units. With `whole`, also what their owners left unused.
Task<bool> read_chunks(Tenure& tenure, const Copy& copy, const ChunkTable& table,
                       std::span<const uint32_t> heads, bool whole, Scratch& scratch,
                       std::vector<ChunkBytes>& chunks);

}  // namespace tessera
