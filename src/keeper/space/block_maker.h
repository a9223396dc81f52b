// Writes one block of a segment to a new extent, with what the links have to spare. It needs nothing of the
// shard but the segment's entry, so any keeper can run it. It repairs nothing.
#pragma once

#include "base/buffer.h"
#include "format/record.h"
#include "remote/segment_reader.h"

namespace tessera {

// NOLINTNEXTLINE(bugprone-exception-escape): moving a Segment never allocates.
class BlockMaker {
 public:
  // After any but kGood, the extent holds nothing of use.
  enum class Result : uint8_t { kGood, kInterrupted, kDamaged };

  // A block that is `lost` is decoded from the others. Any other is copied.
  BlockMaker(const Geometry& geometry, ShardId shard, Segment segment, uint32_t column, bool lost,
             Column target);

  uint64_t bytes_made() const { return next_; }
  bool finished() const { return next_ == segment_.stripes * cell_bytes_; }
  // However busy the links are, it decodes `least_bytes_per_s`.
  Task<Result> make_more(SegmentReader& reader, SpareLinks& spare, Scratch& scratch,
                         uint64_t least_bytes_per_s = 0);

 private:
  Task<Result> copy(SegmentReader& reader, SpareLinks& spare, MutableBytes room);
  Task<Result> decode(SegmentReader& reader, SpareLinks& spare, MutableBytes room, uint64_t cells,
                      Time until);
  bool passes_checks(Bytes stripes);
  bool is_sound(Bytes stored) const;

  RecordCodec codec_;
  uint64_t cell_bytes_;
  uint64_t largest_record_;
  uint64_t most_cells_;  // Of one part.
  Segment segment_;
  uint32_t column_;
  bool lost_;
  Column target_;
  uint64_t next_ = 0;
  std::string unfinished_;  // The start of the record in which the last part ended.
};

}  // namespace tessera
