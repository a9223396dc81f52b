// Frees segments that are largely dead, by moving what still lives in them.
//
// Under load it leaves garbage up to a share of the live bytes, because the longer it waits the less it
// must copy. It leaves almost none when writes stop, or when memory is short.
#pragma once

#include <set>

#include "upkeep/segment_walk.h"

namespace tessera {

class Cleaner {
 public:
  Cleaner(Tenure& tenure, SegmentTable& segments, Extents& extents, Scratch& scratch)
      : tenure_(tenure),
        segments_(segments),
        extents_(extents),
        scratch_(scratch),
        packer_(tenure, segments, extents, tenure.report().cleaned_bytes),
        walk_(tenure, kPartBytes) {}

  enum class Mood : uint8_t { kBusy, kIdle, kShortOfMemory };

  // Chooses a segment if it has none, and says whether it has one now.
  bool due(Mood mood);
  Task<Packer::Result> clean_more();

 private:
  // Each part costs about twenty messages, and pads a stripe.
  static constexpr uint64_t kPartBytes = 16 * kMiB;

  Tenure& tenure_;
  SegmentTable& segments_;
  Extents& extents_;
  Scratch& scratch_;
  Packer packer_;
  SegmentWalk walk_;
  std::set<uint32_t> without_room_;  // Victims whose survivors did not fit. Another may need no room.
};

}  // namespace tessera
