// Reads what keys hold now, through the live index.
//
// Each task yields false unless it is sure of every key. That may be for a passing reason, such as a record
// that has just been moved, or because a key is lost. A lost key must not pass for an absent one, or the
// archive would drop its only copy.
#pragma once

#include "keeper/compaction/leftovers.h"
#include "keeper/space/segment_table.h"
#include "keeper/stream/payloads.h"

namespace tessera {

Task<bool> look_up_keys(ShardOwner& owner, SegmentTable& segments, std::span<const Bytes> keys,
                        KeyStates& states);

// A pass over all the kept keys. It meets each key that is not written meanwhile.
class BaseScan {
 public:
  bool finished() const { return next_ == kEndOfIndex; }
  // Of slots and records, whether or not their keys are kept.
  uint64_t bytes_read() const { return bytes_read_; }
  // A step reads more than usual, if that brings bytes_read() nearer to `goal`. Its two round trips wait
  // behind folding, so small steps would take far longer than a pass of as many bytes.
  Task<bool> read_more(ShardOwner& owner, SegmentTable& segments, KeyStates& states, uint64_t goal);

 private:
  IndexPoint next_;
  uint64_t bytes_read_ = 0;
  Epoch epoch_{};  // Of the last step.
  std::optional<Leftovers> leftovers_;
};

}  // namespace tessera
