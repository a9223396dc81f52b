// Where things lie in a copy of a shard. Its extents make one run of bytes:
//
//   chunk table | fill table | segment table | census | log | the parts of the index
//
// Each part starts with an extent, so that another can take its place. The first two tables have room for
// the largest log, and their entries beyond the present one mean nothing.
#pragma once

#include <algorithm>
#include <array>

#include "format/census.h"
#include "format/index_map.h"
#include "format/segment.h"
#include "format/view.h"

namespace tessera {

class CopyLayout {
 public:
  explicit CopyLayout(const View& view)
      : CopyLayout(view.geometry(), view.log_bytes(), view.parts(), view.epoch, view.splits) {}
  // With the smallest log, and an index of one table.
  CopyLayout(const Geometry& geometry, uint64_t slots)
      : CopyLayout(geometry, geometry.log_bytes, {{.table_slots = static_cast<uint32_t>(slots)}}, Epoch{},
                   0) {}

  static CopyOffset chunk_entry(uint64_t unit) { return CopyOffset{unit * kWordBytes}; }
  // Of the chunk that starts at that unit.
  CopyOffset chunk_fill(uint64_t unit) const { return fills_at_ + (unit * kWordBytes); }
  CopyOffset segment_entry(uint32_t id) const { return segments_at_ + ((id % max_segments_) * entry_bytes_); }
  uint64_t segment_table_bytes() const { return max_segments_ * entry_bytes_; }
  CopyOffset census() const { return segments_at_ + segment_table_bytes(); }
  uint64_t census_bytes() const { return Census::bytes_for(max_segments_); }
  uint64_t log_bytes() const { return log_end_ - log_at_; }
  uint32_t log_units() const { return log_units_; }
  // An address that is damaged, or from before the log shrank, may lie beyond it. It then stands for the last
  // few bytes, which hold no record.
  uint64_t log_bytes_from(RecordAddress address) const {
    return address < log_bytes() ? log_bytes() - address : sizeof(uint64_t);
  }
  CopyOffset log(RecordAddress address) const { return log_at_ + (log_bytes() - log_bytes_from(address)); }
  CopyOffset slot(SlotIndex index) const { return index_at_ + index_.slot_offset(index); }
  CopyOffset anchor(SlotIndex index) const { return index_at_ + index_.anchor_offset(index); }
  CopyOffset latch(SlotIndex index) const { return index_at_ + index_.latch_offset(index); }
  CopyOffset deed(SlotIndex index) const { return index_at_ + index_.deed_offset(index); }
  // Clients do without the deeds of a bucket if those lie in two extents.
  bool has_deed(SlotIndex index) const {
    if (!index_.has_deeds()) return false;
    const CopyOffset first = deed(index - (index % kBucketSlots));
    return first >> extent_shift_ == (first + ((kBucketSlots * sizeof(Deed)) - 1)) >> extent_shift_;
  }

  const IndexMap& index() const { return index_; }
  uint64_t slots() const { return index_.slots(); }
  // Without the gaps behind the log's tables and before the parts, which are never touched.
  uint64_t bytes() const { return log_end_ - (2 * (fills_at_ - chunk_entry(log_units_))) + index_.bytes(); }
  uint64_t extents() const { return extents_before_index() + index_.extents(); }
  uint64_t extents_before_index() const { return index_at_ >> extent_shift_; }

  std::array<SlotIndex, kKeyBuckets> buckets(KeyHash hash) const { return index_.buckets(hash); }
  uint32_t place_of(KeyHash hash, SlotIndex index) const { return index_.place_of(hash, index); }

  // Whether the slot that a frame of that epoch names still has that number. The epoch is modulo
  // kRecordEpochs, and no frame stays in the log for so many.
  bool names_a_slot(SlotIndex index, RecordEpoch logged_in) const {
    const std::optional<Epoch> since = index_.epoch_of(index);
    return since && (in_record(epoch_) - logged_in) % kRecordEpochs <= epoch_ - *since;
  }
  // Whether the key has stayed in its table since a record of any age was logged. False is always safe.
  bool has_stayed(KeyHash hash, RecordEpoch logged_in) const {
    const Epoch since = index_.part_for(hash).epoch;
    return since == 0 || (epoch_ < kRecordEpochs && logged_in >= in_record(since));
  }

  // The address on the server. No word or bucket crosses an extent, nor do the anchors of a bucket.
  RegionOffset locate(const Copy& copy, CopyOffset offset) const {
    return RegionOffset{uint64_t{copy.extents[offset >> extent_shift_]} << extent_shift_} +
           low_bits(offset, extent_shift_);
  }

  // Calls visit(address on the server, offset in the range, length) for each part of a range.
  void for_each_part(const Copy& copy, CopyOffset offset, uint64_t length, auto visit) const {
    for (uint64_t done = 0; done < length;) {
      const uint64_t room = (uint64_t{1} << extent_shift_) - low_bits(offset + done, extent_shift_);
      const uint64_t count = std::min(length - done, room);
      visit(locate(copy, offset + done), done, count);
      done += count;
    }
  }

 private:
  static constexpr uint64_t kBucketBytes = kBucketSlots * kWordBytes;

  CopyLayout(const Geometry& geometry, uint64_t log_bytes, const std::vector<IndexPart>& parts, Epoch epoch,
             uint32_t splits)
      : extent_shift_(std::countr_zero(geometry.extent_bytes)),
        max_segments_(geometry.max_segments),
        log_units_(static_cast<uint32_t>(log_bytes / geometry.log_unit_bytes)),
        entry_bytes_(segment_entry_bytes(geometry)),
        fills_at_{geometry.most_log_units() * kWordBytes},
        segments_at_{2 * geometry.most_log_units() * kWordBytes},
        log_at_{round_up(census() + census_bytes(), kBucketBytes)},
        log_end_(log_at_ + log_bytes),
        index_at_{round_up(log_end_, geometry.extent_bytes)},
        epoch_(epoch),
        index_(geometry, parts, splits) {}

  int extent_shift_;
  uint32_t max_segments_;
  uint32_t log_units_;
  uint64_t entry_bytes_;
  CopyOffset fills_at_;
  CopyOffset segments_at_;
  CopyOffset log_at_;
  uint64_t log_end_;
  CopyOffset index_at_;
  Epoch epoch_;
  IndexMap index_;
};

}  // namespace tessera
