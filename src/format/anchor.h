// A slot has room for only nine bits of check. Damage that passes them leaves a random version (see slot.h),
// so an index also keeps an anchor for each slot: roughly the version that it had when a keeper last looked.
// A damaged slot passes its check and lies close to its anchor once in 2^32 times.
//
// Only keepers write anchors, and never one above its slot. So a much written slot drifts away from its
// anchor until the next scrub, and then only its record can tell it from a damaged one.
#pragma once

#include "format/slot.h"

namespace tessera {

class Anchor {
 public:
  Anchor() = default;
  explicit Anchor(Slot slot) : high_bits_(static_cast<uint32_t>(slot.version() >> kDropped)) {}

  SlotVersion version() const { return SlotVersion{uint64_t{high_bits_} << kDropped}; }
  bool vouches_for(Slot slot) const { return slot.fits(version()); }

 private:
  static constexpr int kDropped = 16;

  uint32_t high_bits_ = 0;
};

}  // namespace tessera
