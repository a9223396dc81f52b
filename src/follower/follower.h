// Keeps a backup of one shard up to date. It follows the log, and whenever it may have missed a write, it
// compares the whole index with what it has saved and fetches the records that differ. A first backup is that
// same comparison, with nothing saved.
#pragma once

#include <functional>

#include "follower/blocks.h"
#include "follower/cut.h"
#include "follower/log_tail.h"

namespace tessera::backup {

// Takes a block's entries, and empties it.
using Sink = std::function<void(BlockBuilder&)>;

class Follower {
 public:
  static constexpr Duration kLongestRest = 100ms;

  struct Standing {
    enum class Stage : uint8_t { kOutOfReach, kLost, kScanning, kFollowing };

    Stage stage = Stage::kOutOfReach;
    Epoch epoch{};
    ClockWord clock;
    Duration rest = kLongestRest / 4;  // It should advance again this long after it last began to.
    bool losses_open = false;          // A restore may be giving lost keys second slots.
    uint64_t saved_keys = 0;
    uint64_t unreadable_keys = 0;
    uint64_t scans = 0;  // How many it has begun.
  };

  Follower(Cluster& cluster, ShardId shard, Holdings saved, Sink sink);

  // Reads what is new in the log, and scans for a little while if it has to.
  Task<> advance();
  // Brings the backup to exactly this cut, and flushes it. The cut must have begun while the stage was
  // kFollowing, and after the last advance. Yields false if the cut is void.
  Task<bool> save_up_to(Cut cut);
  // The same for a cut that another process has made, at any time, and that the clock now shows.
  Task<bool> join(Cut cut);
  void flush() { sink_(block_); }
  void leave();

  Standing standing() const;
  Env& env() const { return cluster_.env(); }

 private:
  Task<bool> begin(std::shared_ptr<Route> route);
  void begin_generation(uint64_t generation, uint64_t slots, std::span<const Move> moves);
  Task<bool> scan_more();
  Task<bool> refresh(std::span<const SlotAt> slots);
  Task<bool> save_logged(uint32_t below_stamp);
  bool save_newest(SlotAt seen, std::span<const Logged> frames, uint32_t below_stamp);
  void save(SlotIndex slot, const Record& record);
  void save_empty(SlotIndex slot, SlotVersion version);
  void lose_track();

  Cluster& cluster_;
  ShardId number_;
  Shard* shard_ = nullptr;
  uint32_t id_;
  Holdings saved_;
  uint64_t saved_keys_;
  Sink sink_;
  BlockBuilder block_;

  FollowerSeats seats_;
  Time seats_seen_at_;
  std::optional<LogTail> tail_;
  uint64_t losses_settled_ = 0;
  uint64_t scans_ = 0;
  uint64_t scanned_slots_ = 0;
  std::vector<Logged> logged_;  // From closed chunks, and not yet saved.
  uint64_t logged_bytes_ = 0;
  // The home's clock at some time after all that was saved outside a cut. Empty until it has been read.
  std::optional<uint32_t> saved_by_clock_;
  // Slots that must be read directly: before the next cut, and again now and then.
  std::vector<SlotIndex> unsure_;
  std::vector<SlotIndex> unreadable_;
  Time retry_at_;
  Time advanced_at_;
  Duration rest_{};
};

}  // namespace tessera::backup
