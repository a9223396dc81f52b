// Turns the cluster's records into a backup's entries. The file's format outlives that of the records.
#pragma once

#include "follower/blocks.h"
#include "format/record.h"

namespace tessera::backup {

void add_record(BlockBuilder& block, SlotIndex slot, const Record& record);

}  // namespace tessera::backup
