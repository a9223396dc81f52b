// Frees segments that are largely dead, by moving what still lives in them.
//
// Under load it leaves garbage up to a share of the live bytes, because the longer it waits the less it
// must copy. It leaves almost none when writes stop, or when memory is short.
//
// An interrupted cleaning can leave a victim's records split between it and the last segment that there was
// room for. Neither can then be emptied by copying. So once every victim has lacked room, each takes back the
// records that have left it, and the last segment is all garbage.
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

  Task<> take_back_more(SegmentState& victim);

  Tenure& tenure_;
  SegmentTable& segments_;
  Extents& extents_;
  Scratch& scratch_;
  Packer packer_;
  SegmentWalk walk_;
  std::set<uint32_t> without_room_;  // Victims whose survivors did not fit. Another may need no room.
  bool stalled_ = false;             // They all have been tried since a segment was last freed.
  bool taking_back_ = false;
};

}  // namespace tessera
