// Damages a shard's copies in the servers' memory, as the seed says.
#pragma once

#include "stage.h"

namespace tessera::sim {

// Bytes of one of the view's copies.
struct Stretch {
  size_t copy;
  CopyOffset offset;
  uint64_t length;

  Stretch part(uint64_t at, uint64_t count) const { return {copy, offset + at, count}; }
};

inline char& byte_at(Stage& stage, Stretch stretch, uint64_t at) {
  const ShardImage image = stage.image();
  const Copy& copy = stage.view().copies.at(stretch.copy);
  return image.server(copy.member)->region()[image.layout.locate(copy, stretch.offset + at)];
}

inline void flip_a_bit(Stage& stage, char& byte) {
  byte = static_cast<char>(byte ^ (1 << stage.world.dice.below(8)));
}

inline void flip_a_bit(Stage& stage, Stretch stretch) {
  flip_a_bit(stage, byte_at(stage, stretch, stage.world.dice.below(stretch.length)));
}

inline void overwrite(Stage& stage, Stretch stretch, Bytes bytes) {
  for (uint64_t at = 0; at < stretch.length; ++at) byte_at(stage, stretch, at) = bytes[at];
}

// Changes every byte.
inline void wipe(Stage& stage, Stretch stretch) {
  for (uint64_t at = 0; at < stretch.length; ++at) {
    char& byte = byte_at(stage, stretch, at);
    byte = static_cast<char>(byte ^ stage.world.dice.between(1, 255));
  }
}

}  // namespace tessera::sim
