// Reads every frame that writers add to a shard's log on its home, during one epoch.
// keeper/compaction/followers.h is the keeper's half of the agreement that no frame is missed unnoticed.
#pragma once

#include <map>

#include "follower/index_reader.h"
#include "format/chunk.h"

namespace tessera::backup {

// A write that was logged. Only its slot can tell whether it was also published.
struct Logged {
  SlotIndex slot;
  std::optional<uint32_t> stamp;  // Empty if it is damaged.
  SlotVersion version;
  SlotVersion replaced;
  Bytes record;
  Buffer chunk;  // Which `record` lies in.
};

class LogTail {
 public:
  LogTail(Shard& shard, std::shared_ptr<Route> route) : shard_(shard), route_(std::move(route)) {}

  const std::shared_ptr<Route>& route() const { return route_; }

  // Takes a seat: one that this follower had before, or a free one. Chunks that are closed by then are never
  // read. `seats` is left as they were seen. With `may_evict`, it may also take a seat that has not changed
  // since the last call, because its holder has died.
  Task<bool> take_seat(uint32_t follower, FollowerSeats& seats, bool may_evict);
  void leave_seat();

  // Appends the frames of the chunks that were closed since the last pass. If `open` is given, it gets the
  // frames that the open chunks have so far. After a failure, frames may have been missed.
  Task<bool> pass(std::vector<Logged>& closed, std::vector<Logged>* open = nullptr);
  // Of the closed chunks that the last pass read.
  uint64_t bytes_read() const { return bytes_read_; }
  // The home's, at the end of that pass.
  ClockWord clock() const { return clock_; }

 private:
  // What has been read of a chunk.
  struct Image {
    ChunkEntry entry;
    RecordAddress address;
    Buffer bytes;
    uint64_t filled = 0;   // Up to here, the bytes are settled or were read in this pass.
    uint64_t settled = 0;  // The frames up to here are whole and stamped, and so need no second reading.
  };

  Task<bool> read_table();
  Image new_image(uint32_t unit, ChunkEntry entry) const;
  void read_up_to(HomeRound& round, Image& image, uint64_t end) const;
  Task<bool> read_open_chunks();
  uint64_t settle(Image& image) const;
  RegionOffset seat_address() const;
  bool parse(const Image& image, std::vector<Logged>& frames) const;

  Shard& shard_;
  std::shared_ptr<Route> route_;
  uint32_t seat_number_ = 0;
  FollowerSeat seat_;
  std::vector<Word> words_;
  std::vector<std::pair<uint32_t, ChunkEntry>> chunks_;  // By their first units.
  std::vector<uint64_t> nonces_;    // By unit: of the last closed chunk that began there.
  std::map<uint32_t, Image> open_;  // By first unit.
  uint64_t bytes_read_ = 0;
  ClockWord clock_;
};

}  // namespace tessera::backup
