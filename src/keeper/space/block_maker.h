// Writes one block of a segment to a new extent, with what the links have to spare. It needs nothing of the
// shard but the segment's entry, so any keeper can run it. It repairs nothing.
#pragma once

#include "base/buffer.h"
#include "format/record.h"
#include "keeper/space/reserve.h"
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
  // Decodes the flow's bytes, which the block must have left, and does not give way. After the first part, it
  // begins no more once `goes_on` is false.
  Task<Result> make_more(Env& env, SegmentReader& reader, Flow flow, std::function<bool()> goes_on);

 private:
  struct Flight;

  Task<Result> copy(SegmentReader& reader, SpareLinks& spare, MutableBytes room);
  Task<Result> decode(SegmentReader& reader, SpareLinks& spare, MutableBytes room, uint64_t cells,
                      Time until);
  Task<> decode_beside_others(SegmentReader& reader, uint64_t at, uint64_t cells, Flight& flight);
  // These take the offset of a part in the block. Parts must be checked in their order.
  Task<bool> write(SegmentReader& reader, uint64_t at, MutableBytes room, SpareLinks* spare, Time until);
  bool passes_checks(uint64_t at, Bytes stripes);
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
