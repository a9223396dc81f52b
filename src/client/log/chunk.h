// A run of the log, owned on every copy by this client's connection there. It is closed when the last
// write in it lets go, behind that write's verbs.
#pragma once

#include <boost/container/small_vector.hpp>

#include "client/routing/route.h"
#include "format/chunk.h"
#include "format/frame_list.h"

namespace tessera {

// How long the verbs of a close or an early take wait for a message to ride on: two of a game's ticks.
constexpr Duration kRideAlong = 110ms;

// Where a frame ends in the log.
struct FrameEnd {
  uint32_t first_unit = 0;  // Of its chunk.
  uint64_t nonce = 0;
  uint64_t offset = 0;  // In the chunk.
};

class Chunk final : StepHook {
 public:
  Chunk(SendScheduler& sender, std::shared_ptr<Route> route, std::span<const std::shared_ptr<Link>> links,
        uint32_t first_unit, uint32_t units, const Geometry& geometry, uint64_t nonce, bool slow);
  Chunk(const Chunk&) = delete;
  ~Chunk() {
    try {
      close();
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): a keeper closes it instead.
    }
  }
  void close();
  // For a take that has lost its race. Nothing was written, so the units that it did get are free again at
  // once.
  void give_back();

  // The CASes that take it. They have all succeeded if `before` comes back free.
  void take(Round& round, PooledVector<Word>& before) const;
  bool was_free(const PooledVector<Word>& before) const;

  // Marks the frame and queues it for every copy, which keeps frames in offset order, with no holes. The
  // frames of one step become one WRITE, with the chunk's fill behind it. The caller's READs of the epoch
  // follow that, and make it leave for the standbys. The home's copy leaves with the publish. Returns the
  // record's address.
  RecordAddress append(Round& round, const Buffer& frame);
  FrameEnd end_of_last_frame() const { return {first_unit_, nonce_, used_}; }

  // In the order of the route's replicas.
  Link& link(size_t replica) const { return *copies_[replica].link; }
  // The place on that link of the verb in which the last frame begins.
  uint64_t verb_of_last_frame(size_t replica) const { return copies_[replica].verb_of_last_frame; }
  bool broken() const {
    return closed_ || std::ranges::any_of(copies_, [](const OnCopy& copy) { return copy.link->failed(); });
  }
  uint64_t size() const { return units_ * unit_bytes_; }
  uint64_t room() const { return size() - used_ - kept_for_list_; }
  // Frames of one size might otherwise fill every chunk to its end. It takes less than a unit.
  void keep_room_for_list() { kept_for_list_ = std::min(list_offset(size() / 512), unit_bytes_ / 2); }

 private:
  struct OnCopy {
    std::shared_ptr<Link> link;
    uint64_t verb_of_last_frame = 0;
  };

  void for_each_entry(auto visit, uint32_t most_units = ChunkEntry::kMaxUnits) const;
  void before_step() override { queue_fill(); }
  void queue_fill();
  void queue_list();

  SendScheduler& sender_;
  std::shared_ptr<Route> route_;
  boost::container::small_vector<OnCopy, 2> copies_;
  uint32_t first_unit_;
  uint32_t units_;
  uint64_t unit_bytes_;
  uint64_t nonce_;
  uint64_t least_listed_;
  uint64_t kept_for_list_ = 0;
  uint64_t used_ = 0;
  uint64_t filled_ = 0;  // What the last fill that was queued says.
  bool slow_;
  bool announced_fill_ = false;
  bool closed_ = false;
  PooledVector<ListedSize> sizes_;
};

}  // namespace tessera
