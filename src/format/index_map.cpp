#include "format/index_map.h"

namespace tessera {

IndexMap::IndexMap(const Geometry& geometry, std::span<const IndexPart> parts, uint32_t splits)
    : shards_(geometry.shards << splits),
      stride_shift_(std::countr_zero(geometry.extent_bytes / kWordBytes)) {
  parts_.reserve(parts.size());
  for (size_t i = 0; i < parts.size(); ++i) {
    const IndexPart& part = parts[i];
    parts_.push_back({part, i + 1 < parts.size() ? parts[i + 1].begin : kPositions, extents_,
                      IndexShape(part.table_slots)});
    slots_ += part.live_slots();
    bytes_ += part.live_slots() * kIndexBytesPerSlot;
    if (part.latches != 0) bytes_ += (part.live_slots() * sizeof(Deed)) + (part.latches * kWordBytes);
    extents_ += extents_of(part, geometry);

    const size_t first = part.first_slot >> stride_shift_;
    const size_t end = divide_up(uint64_t{part.first_live_slot()} + part.live_slots(), 1ULL << stride_shift_);
    by_stride_.resize(std::max(by_stride_.size(), end));
    std::ranges::fill(std::span(by_stride_).subspan(first, end - first), i);
  }
}

uint64_t IndexMap::end_of_numbers() const {
  const Part& last = parts_[by_stride_.back()];
  return uint64_t{last.first_live_slot()} + last.live_slots();
}

IndexTable IndexMap::table_at(uint32_t position) const {
  const Part& part = part_at(position);
  const uint32_t begin = position - ((position - part.begin) % part.width);
  return {begin, std::min(begin + part.width, part.end), part.first_slot_at(position), part.shape};
}

std::vector<IndexTable> IndexMap::tables(uint32_t begin, uint32_t end) const {
  std::vector<IndexTable> found;
  for (uint32_t position = begin; position < end; position = found.back().end)
    found.push_back(table_at(position));
  return found;
}

IndexPoint IndexMap::point_of(SlotIndex index) const {
  const Part& part = part_of(index);
  const uint32_t offset = index - part.first_live_slot();
  return {part.begin + (offset / part.table_slots * part.width), offset % part.table_slots};
}

SlotIndex IndexMap::slot_at(IndexPoint point) const {
  const Part& part = part_at(point.position);
  return part.first_slot_at(point.position) + (point.offset < part.table_slots ? point.offset : 0);
}

}  // namespace tessera
