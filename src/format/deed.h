// What lets a plain put skip its claim. See "A put in a batch" in docs/protocol.md.
//
// Whoever publishes a version holds the number after it. It may keep that number, or leave it beside the slot
// as a deed. A deed names the key and the version, so it also shows whose slot this is. Only the holder of
// the key's latch may use it, and must overwrite it before letting go.
#pragma once

#include "format/hash.h"
#include "format/slot.h"

namespace tessera {

class Deed {
 public:
  Deed() = default;  // None.
  // See KeyHash::identity().
  Deed(uint64_t identity, SlotVersion version) {
    const uint64_t hash = mix(identity ^ mix(version));
    std::memcpy(bytes_.data(), &hash, bytes_.size());
  }

  // A put must read any other record before it replaces that, or is unlikely to follow it.
  static bool suits(Slot slot) { return slot.blind() && !slot.annotated(); }
  static Deed for_slot(uint64_t identity, Slot slot) {
    return suits(slot) ? Deed(identity, slot.version()) : Deed();
  }

  friend bool operator==(const Deed&, const Deed&) = default;

 private:
  std::array<uint8_t, 6> bytes_{};
};

// For an index of that scale. Two keys that want one latch at once cost a tick two more rounds, and a small
// index has as many writers as a large one.
constexpr uint64_t latches_for(uint64_t scale) {
  return std::max(scale / 64, std::clamp<uint64_t>(scale / kBucketSlots, 1, 1 << 16));
}

}  // namespace tessera
