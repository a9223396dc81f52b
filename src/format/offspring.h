// The two views that a split makes of one. It does no I/O. See "A split" in docs/protocol.md.
#pragma once

#include "format/directory.h"
#include "format/view.h"

namespace tessera {

// The first position of the half that a child gets.
constexpr uint32_t kMiddle = kPositions / 2;

// The Segment::slice that suits a record of this key: its half, if the shard is to split, or else 0.
uint8_t label_for(const View& view, Bytes key);
// Whether the keys of all its records lie in one half of the view's slice.
bool is_sorted(const View& view, const Segment& segment);
// A copy's table may still list the segments that a split has left to the other half.
bool is_its_own(const View& view, const Segment& segment);
inline bool is_its_own(const View& view, ExtentEntry entry) {
  return entry.belongs_to(view.shard) || (entry.is_gift() && entry.belongs_to(view.slice().child()));
}
// Whether a part of its index begins in the middle.
bool is_aligned(const View& view);

// Of an aligned view. For each copy, `heads` has the extents that take the child's tables and log.
View upper_half(const View& view, std::span<const Copy> heads);
// It holds the child's first view.
View lower_half(const View& view, View child);
// That view, for as long as the parent's holds it. Gets go on in its pause.
std::optional<View> offspring_of(const View& parent);

// Doubles the spec's shards until it has at least so many. Each new one belongs to its parent's group.
void add_shards(Spec& spec, uint32_t shards);

}  // namespace tessera
