// Finds room in a shard's log and takes it, at a pace that leaves other clients their share.
//
// While writers outrun folding, the keeper publishes a pace, and every client leaves that long between two
// chunks. A frame that finds no run long enough reserves one, and the reservation goes to the oldest.
#pragma once

#include "client/log/chunk.h"
#include "format/directory.h"

namespace tessera {

class Shard;

class ChunkTaker {
 public:
  struct Demand {
    uint64_t frame_bytes = 0;  // That must fit.
    uint64_t due_bytes = 0;    // Of all the frames that lack room.
    uint64_t usual_bytes = 0;  // That the writer fills in good time.
    Duration waited{0};
    bool ahead = false;  // Nothing waits, so the verbs ride on other messages.
  };
  enum class Result : uint8_t { kTaken, kNoRoom, kHeldBack, kTrouble };

  explicit ChunkTaker(Shard& shard) : shard_(shard) {}

  // One try is these two. The demand may grow between them.
  Task<bool> look(std::shared_ptr<Route> route, Demand demand);
  Task<Result> take(std::shared_ptr<Route> route, Demand demand, std::shared_ptr<Chunk>& chunk);
  Time taken_at() const { return taken_at_; }
  // Whether that chunk is to stay open for longer than usual, which its entries tell the keeper.
  bool took_for_long() const { return took_for_long_; }
  // Whether writers have had to go beyond the low part of a large log.
  bool log_holds_much() const;
  // Whether writes outrun folding. A line also stands for a failover, a slow link or one long run.
  bool overloaded() const { return pace_ >= std::chrono::milliseconds(10) || full_looks_ >= 4; }
  // When the pace that was last seen allows another chunk.
  Time next_turn() const;
  // Tries in a row that found no room.
  uint32_t misses() const { return misses_; }

  // Nothing is wanted any more.
  void withdraw();
  // Closes a chunk that is being taken, whose answer a client that is closing will not wait for.
  void leave();

 private:
  struct Run {
    uint32_t start = 0;
    uint32_t units = 0;
  };

  uint32_t units_for(uint64_t bytes) const;
  bool is_large(uint32_t units) const;
  uint32_t lowest_start(uint32_t units) const;
  bool holds_reservation() const { return ticket_ != 0 && reservation_.ticket == ticket_; }
  bool another_holds_reservation() const { return reservation_.ticket != 0 && !holds_reservation(); }
  void adjust_reach(size_t free_units);
  void choose_window(const Demand& demand);
  uint32_t wanted_units(const Demand& demand) const;
  Run find_free_run(uint32_t from, uint32_t needed, uint32_t wanted) const;
  uint32_t random_free_place() const;
  uint32_t upper_places(uint32_t units) const;
  std::optional<Run> free_run_in_upper_half(uint32_t units) const;
  bool may_take(uint32_t place) const;
  bool is_clearly_older(Duration waited) const;
  void reserve(uint32_t units, Duration waited, bool same_run);
  uint32_t soonest_free(uint32_t units) const;
  void swap_reservation(Reservation to);
  RegionOffset signs_address() const;

  Shard& shard_;
  PooledVector<std::shared_ptr<Link>> links_;
  uint32_t first_ = 0;
  uint32_t full_looks_ = 0;             // In a row.
  PooledVector<Word> window_;           // Of the home's chunk table, from `first_`.
  std::optional<Run> reserved_window_;  // The one to return to, while this try looks elsewhere.
  bool crowded_ = false;
  uint32_t reach_ = 0;  // Small chunks are sought below this unit.
  Duration pace_{0};
  Time taken_at_;
  uint32_t taken_units_ = 0;
  bool took_for_long_ = false;
  uint32_t misses_ = 0;
  bool missed_ = false;  // At the last try, even if nothing was waiting for that.
  Reservation reservation_;
  Time reservation_since_;
  uint64_t ticket_ = 0;
  std::weak_ptr<Chunk> being_taken_;
};

}  // namespace tessera
