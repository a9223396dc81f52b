// Reads a segment's records, a part at a time, and repairs from parity any that fail their checksum.
#pragma once

#include "upkeep/packer.h"

namespace tessera {

class SegmentWalk {
 public:
  enum class Result : uint8_t { kRead, kUnreadable, kDamaged };

  explicit SegmentWalk(Tenure& tenure, uint64_t part_bytes = 4 * kMiB)
      : tenure_(tenure), part_bytes_(part_bytes) {}

  void begin(uint32_t id) {
    id_ = id;
    begun_at_ = tenure_.env().now();
    next_ = 0;
  }
  void end() { id_.reset(); }
  // The segment that is being walked, if it still exists.
  SegmentState* current(SegmentTable& segments) const {
    return id_ ? segments.find_as_of(begun_at_, *id_) : nullptr;
  }
  bool finished(const SegmentState& state) const { return next_ >= state.filled_bytes(tenure_.geometry()); }

  // Reads on into `scratch`. After kDamaged it has marked the segment.
  Task<Result> read_more(SegmentState& state, Scratch& scratch, std::vector<Candidate>& records);
  // The stripes whose last record that read has checked, and where they start in the segment.
  MutableBytes checked_stripes(const Segment& segment) const;
  uint64_t checked_from() const { return start_; }

 private:
  // The size of the record or the padding at `offset`, or 0 if there is neither.
  uint64_t measure(const Segment& segment, Bytes part, uint64_t offset, bool& is_record) const;
  Task<bool> repair(const Segment& segment, std::vector<std::string>& alternatives);

  Tenure& tenure_;
  uint64_t part_bytes_;
  std::optional<uint32_t> id_;
  Time begun_at_;
  uint64_t next_ = 0;
  uint64_t start_ = 0;
  MutableBytes part_;
};

}  // namespace tessera
