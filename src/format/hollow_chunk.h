// A hollow chunk: one whose entries a new standby has, but not yet its bytes. Every complete copy and every
// retired one has those, or has the chunk's records folded in its index.
#pragma once

#include "format/chunk.h"

namespace tessera {

constexpr uint32_t kHollowLevel = 5;

// Each of its entries keeps the nonce and the length. It reads as empty, and no other empty one is patched.
inline ChunkEntry as_hollow(ChunkEntry entry) { return entry.as_patched().closed(0); }
inline bool is_hollow(Word word) { return ChunkEntry(word).patched() && ChunkEntry(word).used() == 0U; }

}  // namespace tessera
