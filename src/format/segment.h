// A segment: k + m extents on as many servers, its columns. The first k hold records, dealt out a cell at a
// time, and the rest parity. A stripe is one cell of each column.
//
// While a group is short of servers, new segments get a smaller k, so that they still survive m losses.
//
// A shard's addresses start with those of its largest log, and go on with one segment for each id.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "format/slot.h"
#include "format/spec.h"

namespace tessera {

struct Column {
  uint32_t member = 0;  // No view has a member 0.
  uint32_t extent = 0;

  friend bool operator==(const Column&, const Column&) = default;
};

// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector to one of its own type never allocates.
struct Segment {
  uint32_t id = 0;
  uint32_t k = 0;
  uint32_t stripes = 0;  // That are written in full.
  bool packed = false;   // It ended because the next record did not fit, so its tail is not worth cleaning.
  bool damaged = false;  // When it was last read through, a record was beyond repair. It cannot be cleaned.
  uint8_t slice = 0;     // The HashSlice::label() of a slice that has the keys of all its records.
  boost::container::small_vector<Column, 10> columns;

  uint64_t stripe_bytes(const Geometry& geometry) const { return k * geometry.cell_bytes; }
  uint64_t capacity(const Geometry& geometry) const { return k * geometry.extent_bytes; }
  // The sets of columns, as bits, to do without in turn when a record is damaged. Pairs come last.
  std::vector<uint32_t> suspects() const;
  // Whether it has k columns on members for which `is_there` holds.
  bool decodable(auto is_there) const {
    return std::ranges::count_if(columns, is_there, &Column::member) >= k;
  }
};

// The segment table holds segment `id` in entry id % max_segments: a header word, then 8 bytes a column.
// Each part carries its own check, because they change separately. A zero header is an unused entry.
uint64_t segment_entry_bytes(const Geometry& geometry);
std::string encode_segment(const Segment& segment);
// Empty if the entry is unused or its header is damaged. A damaged column reads as lost.
std::optional<Segment> decode_segment(const Geometry& geometry, Bytes entry);

// Undoes a flipped bit in an entry's header, which would otherwise cost the whole segment.
void correct_segment_header(char* entry);

struct SegmentPlace {
  uint32_t id;
  uint64_t offset;
};

inline bool in_log(const Geometry& geometry, RecordAddress address) {
  return address < geometry.most_log_bytes();
}

inline SegmentPlace segment_place(const Geometry& geometry, RecordAddress address) {
  const uint64_t past_log = address - geometry.most_log_bytes();
  return {static_cast<uint32_t>(past_log / geometry.segment_bytes()), past_log % geometry.segment_bytes()};
}

// Empty unless the slot points at a record in a segment.
inline std::optional<uint32_t> segment_of(const Geometry& geometry, Slot slot) {
  if (!slot.intact() || !slot.full() || slot.lost() || in_log(geometry, slot.address())) return std::nullopt;
  return segment_place(geometry, slot.address()).id;
}

inline RecordAddress segment_address(const Geometry& geometry, SegmentPlace place) {
  return RecordAddress{geometry.most_log_bytes()} + (place.id * geometry.segment_bytes()) + place.offset;
}

inline uint32_t segment_ids(const Geometry& geometry) {
  return static_cast<uint32_t>(
      std::min<uint64_t>((kAddressSpace - geometry.most_log_bytes()) / geometry.segment_bytes(), 1U << 30));
}

// The part of a range of a segment that lies in one cell.
struct CellPiece {
  uint32_t column;
  uint64_t extent_offset;
  uint64_t range_offset;
  uint64_t length;
};

// Leaves out what lies past the segment's end: a slot's length is rounded up, and a client's entry may be
// stale.
void for_each_cell(const Geometry& geometry, const Segment& segment, uint64_t offset, uint64_t length,
                   auto visit) {
  length = std::min(length, segment.capacity(geometry) - std::min(offset, segment.capacity(geometry)));
  const int shift = std::countr_zero(geometry.cell_bytes);
  for (uint64_t done = 0; done < length;) {
    const auto cell = static_cast<uint32_t>((offset + done) >> shift);
    const uint64_t within = low_bits(offset + done, shift);
    const uint64_t count = std::min(length - done, geometry.cell_bytes - within);
    visit(CellPiece{cell % segment.k, (uint64_t{cell / segment.k} << shift) + within, done, count});
    done += count;
  }
}

}  // namespace tessera
