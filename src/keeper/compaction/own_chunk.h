// A chunk of the log that the keeper itself writes, on every copy, by the rules that hold for a client.
#pragma once

#include "keeper/log_io.h"

namespace tessera {

class OwnChunk {
 public:
  explicit OwnChunk(ShardOwner& owner);

  // Takes room for `most` bytes, or else the longest free run if that holds `least`. After it has yielded
  // true, the caller must end with close() or give_back(), whatever fails in between.
  Task<bool> take(uint64_t least, uint64_t most);
  uint64_t capacity() const { return units_ * owner_.geometry().log_unit_bytes; }
  // Returns the address that the record will have.
  RecordAddress add(const Record& record);
  // Sends all the records to every copy.
  Task<bool> write();

  // Leaves the records to a fold.
  Task<bool> close();
  // Only if no slot points into the chunk, and the checkpoints have whatever was published from it.
  Task<bool> give_back();

 private:
  // `from` and `to` give an entry from the open one. Yields whether every swap happened.
  Task<bool> swap_entries(std::function<ChunkEntry(ChunkEntry)> from,
                          std::function<ChunkEntry(ChunkEntry)> to);

  ShardOwner& owner_;
  uint64_t nonce_;
  uint32_t head_ = 0;
  uint32_t units_ = 0;
  std::string frames_;
};

}  // namespace tessera
