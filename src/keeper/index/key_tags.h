// Learns which keys some slots hold. A slot has too little of its key's hash to say where it belongs in an
// index of another size, so this reads the start of its record.
#pragma once

#include "keeper/space/segment_table.h"

namespace tessera {

// A tag is missing if the record has moved since the slot was read, or cannot be read.
using KeyTags = std::vector<std::optional<uint32_t>>;

// The slots must be full ones of the index in use. Yields a tag for each, in order.
Task<KeyTags> read_key_tags(ShardOwner& owner, SegmentTable& segments, std::span<const SlotAt> slots);

}  // namespace tessera
