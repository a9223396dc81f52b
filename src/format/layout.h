// Where things lie in a copy of a shard. Its extents make one run of bytes:
//
//   chunk table | segment table | log | index levels
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "format/hash.h"
#include "format/segment.h"
#include "format/view.h"

namespace tessera {

class CopyLayout {
 public:
  CopyLayout(const Geometry& geometry, uint32_t levels)
      : extent_shift_(std::countr_zero(geometry.extent_bytes)),
        max_segments_(geometry.max_segments),
        entry_bytes_(segment_entry_bytes(geometry)),
        segments_at_(geometry.log_units() * kWordBytes),
        log_at_(round_up(segments_at_ + (max_segments_ * entry_bytes_), kBucketBytes)),
        index_at_(log_at_ + geometry.log_bytes),
        level_starts_{0, geometry.first_level_slots} {
    // Each level adds a half: doubling would leave the index too empty just after it has grown.
    while (level_starts_.size() <= levels)
      level_starts_.push_back(slots() + round_up(slots() / 2, kBucketSlots));
  }

  static uint64_t chunk_entry(uint64_t unit) { return unit * kWordBytes; }
  uint64_t segment_entry(uint32_t id) const { return segments_at_ + ((id % max_segments_) * entry_bytes_); }
  uint64_t segment_table_bytes() const { return max_segments_ * entry_bytes_; }
  uint64_t log(uint64_t address) const { return log_at_ + address; }
  uint64_t slot(uint64_t index) const { return index_at_ + (index * kWordBytes); }

  uint32_t levels() const { return static_cast<uint32_t>(level_starts_.size() - 1); }
  uint64_t slots() const { return level_starts_.back(); }
  uint64_t bytes() const { return slot(slots()); }
  uint64_t extents() const { return divide_up(bytes(), uint64_t{1} << extent_shift_); }

  // The first slots of the two buckets that a key may use in a level. They may be the same one.
  std::array<uint32_t, 2> buckets(KeyHash hash, uint32_t level) const {
    const uint64_t start = level_starts_[level];
    const uint64_t count = (level_starts_[level + 1] - start) / kBucketSlots;
    const uint64_t bits = mix(hash.low + level);
    const auto pick = [&](uint64_t half) {
      return static_cast<uint32_t>(start + (((half * count) >> 32) * kBucketSlots));
    };
    return {pick(bits >> 32), pick(low_bits(bits, 32))};
  }

  // The address on the server. No word or bucket crosses an extent.
  uint64_t locate(const Copy& copy, uint64_t offset) const {
    return (uint64_t{copy.extents[offset >> extent_shift_]} << extent_shift_) +
           low_bits(offset, extent_shift_);
  }

  // Calls visit(address on the server, offset in the range, length) for each part of a range.
  void for_each_part(const Copy& copy, uint64_t offset, uint64_t length, auto visit) const {
    for (uint64_t done = 0; done < length;) {
      const uint64_t room = (uint64_t{1} << extent_shift_) - low_bits(offset + done, extent_shift_);
      const uint64_t count = std::min(length - done, room);
      visit(locate(copy, offset + done), done, count);
      done += count;
    }
  }

 private:
  static constexpr uint64_t kBucketBytes = kBucketSlots * kWordBytes;

  int extent_shift_;
  uint32_t max_segments_;
  uint64_t entry_bytes_;
  uint64_t segments_at_;
  uint64_t log_at_;
  uint64_t index_at_;
  std::vector<uint64_t> level_starts_;
};

}  // namespace tessera
