// A hollow chunk: one whose entries a new standby has, but not yet its bytes. Every complete copy and every
// retired one has those, or has the chunk's records folded in its index.
#pragma once

#include "format/chunk.h"

namespace tessera {

constexpr uint32_t kHollowLevel = 5;

// Each of its entries keeps the nonce and the length. No other entry is patched and says how much is used.
inline ChunkEntry as_hollow(ChunkEntry entry) { return entry.as_patched().closed(0); }
inline bool is_hollow(Word word) { return ChunkEntry(word).patched() && ChunkEntry(word).used(); }

// Stands in for a damaged first entry of an incomplete standby. It counts as hollow, but the bytes may be
// there, and a retired copy may lack them.
inline ChunkEntry as_perhaps_hollow(ChunkEntry entry) { return entry.as_patched().closed(8); }
inline bool is_perhaps_hollow(Word word) { return is_hollow(word) && ChunkEntry(word).used() != 0U; }

}  // namespace tessera
