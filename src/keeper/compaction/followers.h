// Knows which chunks of the log the backups that follow it have read.
//
// A follower holds a seat in the home's directory, and counts its passes over the log there. It has read a
// chunk once it has begun and ended a pass after the chunk was closed. So the keeper notes the seats when it
// first sees a chunk closed, and waits for the count to rise by two. If it cannot wait, it empties the seat.
// The follower then knows that it has missed something, and compares the whole index with what it has saved.
#pragma once

#include "keeper/log_io.h"

namespace tessera {

class Followers {
 public:
  explicit Followers(ShardOwner& owner) : owner_(owner) {}

  // Adds a READ of the seats, which must come behind that of the chunk table.
  void read_seats(Round& round);
  // Call it once both are answered. `closed` has the first units of the table's closed chunks.
  Task<bool> observe(const ChunkTable& table, std::span<const uint32_t> closed);
  // These two take chunks that were closed at the last observation.
  bool may_not_have_read(uint32_t head) const;
  // Reads the seats again if that may spare a follower, which has had the time of a fold to catch up.
  Task<> look_again(std::span<const uint32_t> heads);
  // Call it before the verbs that free the chunks are added to the round.
  void evict_those_behind(Round& round, std::span<const uint32_t> heads);

 private:
  struct Closing {
    uint64_t nonce = 0;
    FollowerSeats seats;  // As they were afterwards.
  };

  bool is_behind(uint32_t seat, uint32_t head) const;

  ShardOwner& owner_;
  Epoch epoch_{};
  FollowerSeats seats_;
  std::vector<Closing> closings_;  // By unit. It is empty while no seat is taken.
};

}  // namespace tessera
