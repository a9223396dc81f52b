// Follows the home's log within one epoch. The frames say which keys may have changed, and the index says
// what they hold.
#pragma once

#include "keeper/log_io.h"
#include "keeper/stream/key_states.h"

namespace tessera {

class LogTail {
 public:
  enum class Result : uint8_t {
    kFailed,  // It has not moved on, and `states` must be dropped.
    kPart,    // There was too much for one pass.
    kAll,     // With the earlier passes, it has covered all that was published before this one began.
  };

  LogTail(ShardOwner& owner, SegmentTable& segments) : owner_(owner), segments_(segments) {}

  // Adds the states of the keys that have changed, and the frames that were overtaken.
  Task<Result> pass(uint64_t number, KeyStates& states);
  // The next pass reads all that is in the log.
  void rewind() { chunks_.clear(); }

  // The number of the pass that settled the chunk's last frame, or 0 if none has.
  uint64_t settled_in(ChunkEntry entry) const;
  uint64_t bytes_settled_between(uint64_t after, uint64_t before) const;

 private:
  struct Progress {
    uint64_t bytes = 0;  // Of the chunk's units.
    uint64_t read = 0;
    std::vector<uint64_t> pending;  // The offsets of frames that have been read, and may yet be published.
    uint64_t settled_in = 0;

    uint64_t first_wanted() const { return pending.empty() ? read : pending.front(); }
  };
  // A chunk, in one pass.
  struct Visit {
    uint32_t head;
    ChunkEntry entry;
    Progress before;
    Progress* after;
    ChunkFill fill;
    MutableBytes bytes;  // From the first that is wanted.

    std::optional<uint64_t> end() const;
  };
  struct Logged {
    Visit* visit;
    uint64_t offset;
    Record record;
  };
  using Chunks = std::map<uint64_t, Progress>;  // By nonce.

  Task<bool> read_fills(std::span<Visit> visits);
  Task<bool> read_frames(std::vector<Visit>& visits, std::vector<Logged>& frames);
  bool parse(Visit& visit, std::vector<Logged>& frames) const;
  bool is_own(Bytes key) const;
  bool take(Visit& visit, uint64_t offset, Bytes frame, std::vector<Logged>& frames) const;
  Task<bool> examine(std::span<Visit*> visits, std::vector<Logged>& frames);
  Task<bool> settle(std::span<const Logged> frames);

  ShardOwner& owner_;
  SegmentTable& segments_;
  KeyStates* states_ = nullptr;  // Of the pass that is under way.
  Chunks chunks_;
  ChunkTable table_;
  Scratch new_bytes_;
  Scratch whole_chunks_;
};

}  // namespace tessera
