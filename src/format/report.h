// What a shard's keeper says about its work. It is kept on the shard's home, so status needs no etcd.
#pragma once

#include <cstddef>
#include <cstdint>

#include "format/checked_word.h"

namespace tessera {

// What a shard takes of its group's room. The other shards' keepers go by it. See keeper/space/neighbours.h.
struct Footprint {
  uint64_t stored_bytes : 40 = 0;
  uint64_t copy_extents : 24 = 0;  // With the smallest log.
  uint64_t epoch : 32 = 0;         // A former home keeps an old report.
  uint64_t splits : 3 = 0;
  uint64_t unused : 13 = 0;
  uint64_t check : kWordCheckBits = 0;
};

struct Report {
  uint64_t keys = 0;             // Folded into the checkpoint, so a few seconds behind under load.
  uint64_t live_bytes = 0;       // Their keys and values, to within 0.4%.
  uint64_t used_bytes = 0;       // Stripes with their parity and garbage, indexes, tables, and log in use.
  uint64_t allocated_bytes = 0;  // All the shard's extents: that, and empty log and unfilled segments.
  uint64_t usable_bytes = 0;     // The live bytes at which puts are refused, for data like the present.
  uint64_t stored_bytes = 0;     // What the live records take in segments, without parity.
  uint64_t garbage_bytes = 0;
  uint64_t log_bytes = 0;  // In chunks that wait to be folded, on one copy.
  uint64_t index_slots = 0;
  uint64_t to_move_bytes = 0;  // Of blocks and copies that wait to be rebuilt or moved.
  uint64_t scrubs_done = 0;    // The Spec::scrubs_requested that the last finished scrub answers.
  uint64_t scrub_percent = 0;
  uint64_t damaged_segments = 0;  // That hold records which parity could not repair.
  uint64_t lost_keys = 0;         // Whose records or slots were damaged on every copy.
  uint64_t counted = 0;           // 0 while a new keeper is still counting keys and live bytes.
  uint64_t full = 0;
  uint64_t scrub_bookmark = 0;  // Where the next keeper goes on with a scheduled scrub. 0 is its start.

  // Totals since this keeper took the shard.
  uint64_t logged_writes = 0;  // Records that it has taken from the log.
  uint64_t folded_bytes = 0;   // From the log into stripes.
  uint64_t cleaned_bytes = 0;  // From stripes into stripes.
  uint64_t moved_bytes = 0;
  uint64_t repairs = 0;
  uint64_t expired_keys = 0;
  uint64_t clients_cut = 0;
  uint64_t failovers = 0;

  int64_t written_at_ms = 0;  // In the cluster's time. Renewed every second.

  uint64_t archive_copies = 0;   // Archivers that answer, and have all the kept keys.
  uint64_t archive_lacking = 0;  // The other archivers.
  uint64_t archive_lag_seconds = 0;

  Footprint footprint;  // The standbys have this too.
};
static_assert(offsetof(Report, footprint) + sizeof(Footprint) == sizeof(Report), "it is written apart");

}  // namespace tessera
