// Puts each block where it belongs. It rebuilds those of lost servers, takes them off draining ones, keeps
// a segment's apart, and evens out the servers. No address changes, so the index is not touched.
#pragma once

#include "upkeep/extents.h"
#include "upkeep/placement.h"

namespace tessera {

class Mover {
 public:
  Mover(Tenure& tenure, SegmentTable& segments, Extents& extents, Scratch& scratch)
      : tenure_(tenure), segments_(segments), extents_(extents), scratch_(scratch) {}

  // Lists the misplaced blocks afresh, by the extent tables as they were last read.
  void plan();
  // When the next block may be moved.
  std::optional<Time> due() const { return queue_.empty() ? std::nullopt : std::optional(not_before_); }
  // Moves blocks for a short while.
  Task<bool> move_next();

 private:
  struct Block {
    uint32_t segment;
    uint32_t column;
    bool lost;
    uint64_t bytes;
  };
  struct Copying {
    const Segment& segment;
    uint32_t column;
    Column target;
    uint64_t size;
    uint64_t next = 0;
    bool good = true;
  };
  using Free = std::map<uint32_t, uint64_t>;

  std::optional<uint32_t> better_place(const Segment& segment, uint32_t column, const Free& free,
                                       const Roles& roles) const;
  void let_clients_catch_up();
  Task<> move_blocks(MutableBytes room, Time until, bool& good);
  Task<bool> move(Block block, MutableBytes room);
  Task<> copy_parts(Copying& copying, MutableBytes room);

  Tenure& tenure_;
  SegmentTable& segments_;
  Extents& extents_;
  Scratch& scratch_;
  std::vector<Block> queue_;   // The most urgent last.
  std::set<uint32_t> moving_;  // Segments.
  Time planned_at_;
  Time not_before_;
  ptrdiff_t silent_servers_ = 0;  // At the last plan.
};

}  // namespace tessera
