// What a keeper and an archiver say to each other, on one Pipe for each shard.
//
// The keeper sends a Hello, and then messages of any number of batches. The archiver answers each with a
// Receipt, once its disk has synced. If it refuses, the reason follows the receipt as text.
#pragma once

#include "archive/batch.h"
#include "verbs/env.h"

namespace tessera::archiver {

constexpr uint64_t kVersion = 2;  // Of the messages and the files. Format 1 is that of backups.
// A keeper with nothing to send asks this often whether the archiver is still there.
constexpr Duration kBetweenPings = 1s;

// Whose keys these are.
struct Source {
  uint64_t cluster_id = 0;
  uint32_t shard = 0;
  uint32_t shards = 0;
  uint64_t losses = 0;  // The number of the last loss that the shard has given up.
};

struct Hello {
  uint64_t version = kVersion;
  Source source;
  Author author;
};

struct Receipt {
  BatchHeader last;         // All zeros if the archiver has nothing to go on from.
  uint32_t has_base = 0;    // That batch's stream has a whole base.
  uint32_t wants_base = 0;  // Another would free much of the disk.
};

}  // namespace tessera::archiver
