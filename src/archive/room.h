// Keeps room on an archiver's disk for a fresh base of every shard.
//
// Only a whole base frees the files before it, and those cannot go sooner, since syncs rest on them. So an
// archiver whose disk they had filled would never go on. Nothing rests on a new stream until a line names it,
// and so that can be begun again until its base fits.
#pragma once

#include <cstdint>

namespace tessera::archiver {

// Of one shard's files, or the sum of several.
struct Footprint {
  uint64_t base = 0;     // The last whole one, without the changes that came meanwhile.
  uint64_t current = 0;  // That, and all that its stream has had since it began.
  uint64_t fresh = 0;    // A later stream that no line names yet.
};

class Room {
 public:
  enum class Need : uint8_t { kNothing, kBase, kNewStream };

  // `slack_bytes` is what the manual asks for each shard, beside four times its data.
  Room(uint64_t free_bytes, uint64_t slack_bytes) : bytes_(free_bytes), slack_bytes_(slack_bytes) {}

  // Call it for every shard.
  void count(const Footprint& shard) {
    bytes_ += shard.fresh;
    bases_ += shard.base;
    reserve_ += shard.base + (slack_bytes_ / 4);
  }

  Need need_of(const Footprint& shard) const {
    if (shard.current <= (shard.base * 3 / 2) + (slack_bytes_ / 16)) return Need::kNothing;
    // Syncs wait for a new stream, so none begins whose base cannot fit.
    if (bytes_ < reserve_ && bytes_ >= bases_) return Need::kNewStream;
    // They go on through a further base, which takes up to twice its size.
    return bytes_ < 3 * reserve_ ? Need::kBase : Need::kNothing;
  }

 private:
  uint64_t bytes_;
  uint64_t slack_bytes_;
  uint64_t bases_ = 0;
  uint64_t reserve_ = 0;
};

}  // namespace tessera::archiver
