// Chooses the tables that the next rehash takes, and lays out the parts that replace them. It does no I/O.
//
// To change an index's size, rehashes sweep through its positions. Each fills a few new parts from the next
// tables, so the part at which it stops loses only its first ones. The next goes on there. All of this
// follows from the view, so a new keeper takes a sweep up where the last one left it.
#pragma once

#include "format/index_map.h"

namespace tessera {

// The most slots of one part and of one of its tables, in an index of some scale. See IndexPart::scale.
struct PartSize {
  PartSize(const Geometry& geometry, uint64_t scale);

  uint64_t slots;
  uint64_t smaller_up_to;  // The largest scale that has smaller parts, or 0.
  uint64_t tables;
  uint64_t table_slots;
  uint64_t most_at_once;  // Parts that one rehash makes, if there is memory for them.
};

// A part's scale, and its share of the positions.
struct Stretch {
  size_t part;
  uint64_t scale;
  double share;
};
// Every part, in the order in which a sweep meets them. The youngest is last.
std::vector<Stretch> sweep_order(const View& view);
uint64_t least_scale(const View& view);
uint64_t largest_scale(const View& view);

struct RehashPlan {
  uint32_t begin = 0;
  uint32_t end = kPositions;
  uint64_t scale = 0;
  std::vector<IndexPart> made;  // Without numbers. If there is none, the index stays one table.
  bool doubles = false;

  // Gives the view the new index, from its present epoch on. The copies stay as they are.
  void apply_to(View& view) const;
};

struct RehashGoal {
  enum class Kind : uint8_t {
    kGrow,
    kShrink,
    kDouble,  // Each bucket becomes exactly two, as often as it takes.
    kRenew,   // It takes every part that is older than `since`.
  };

  Kind kind;
  uint64_t scale;
  Epoch since{};
  uint64_t most_parts = 1;
  bool may_cut_into_parts = true;
};

// It is empty if no part is worth moving.
std::optional<RehashPlan> plan_rehash(const View& view, const RehashGoal& goal);

// For a shard that is to split, it replaces the part that crosses the middle, if there is one. It
// replaces them all if it `may_take_all`, and one rehash can.
std::optional<RehashPlan> plan_to_align(const View& view, uint64_t least_scale, bool may_take_all = true);

// For a shard that starts with no keys, at the size that the view has.
void lay_out_empty_index(View& view);

}  // namespace tessera
