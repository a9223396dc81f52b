// Reads a segment's records, a part at a time, and repairs from parity any that fail their checksum.
#pragma once

#include "keeper/compaction/stripe_writer.h"

namespace tessera {

class SegmentWalk {
 public:
  enum class Result : uint8_t { kRead, kUnreadable, kDamaged };

  explicit SegmentWalk(ShardOwner& owner, uint64_t part_bytes = 4 * kMiB)
      : owner_(owner), part_bytes_(part_bytes) {}

  void begin(uint32_t id) {
    id_ = id;
    begun_at_ = owner_.env().now();
    next_ = 0;
    repaired_ = false;
  }
  void end() { id_.reset(); }
  // The segment that is being walked, if it still exists.
  SegmentState* current(SegmentTable& segments) const {
    return id_ ? segments.find_as_of(begun_at_, *id_) : nullptr;
  }
  bool finished(const SegmentState& state) const { return next_ >= state.filled_bytes(owner_.geometry()); }

  // Reads on into `scratch`. After kDamaged it has marked the segment.
  Task<Result> read_more(SegmentState& state, Scratch& scratch, std::vector<Candidate>& records);
  // The stripes whose last record that read has checked, and where they start in the segment.
  MutableBytes checked_stripes(const Segment& segment) const;
  uint64_t checked_from() const { return start_; }
  bool has_repaired() const { return repaired_; }

 private:
  // The size of the record or the padding at `offset`, or 0 if there is neither.
  uint64_t measure(const Segment& segment, Bytes part, uint64_t offset, bool& is_record) const;
  Task<bool> repair(const Segment& segment, std::vector<std::string>& alternatives);

  ShardOwner& owner_;
  uint64_t part_bytes_;
  std::optional<uint32_t> id_;
  Time begun_at_;
  uint64_t next_ = 0;
  uint64_t start_ = 0;
  MutableBytes part_;
  bool repaired_ = false;
};

}  // namespace tessera
