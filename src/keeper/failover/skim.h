// Reads less than the whole of a sealed log's chunks.
#pragma once

#include <map>
#include <set>

#include "keeper/log_io.h"

namespace tessera {

struct SkimmedChunk {
  ChunkBytes chunk;
  // They all count as whole, but only those bytes are there that a replay needs: the header and the key, and
  // the rest if that has request ids or is a fold note. There are none if any of that shows damage.
  std::optional<std::vector<Frame>> frames;
};

// Their owners must have closed the chunks, so that no frame is torn.
Task<bool> skim_chunks(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                       std::span<const uint32_t> heads, Scratch& scratch, std::vector<SkimmedChunk>& skimmed);

// Of the chunks whose owners were cut, finds those in which nothing follows the frames that the fill counts.
// `ends` gets the bytes of those frames, by the chunk's first unit.
Task<bool> find_ends(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                     const std::set<uint32_t>& heads, std::map<uint32_t, uint64_t>& ends);

}  // namespace tessera
