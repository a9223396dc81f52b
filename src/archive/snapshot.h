// The keys of a whole cluster, from the disks of one or more of its archivers.
#pragma once

#include <map>

#include "archive/contents.h"
#include "format/pass_words.h"
#include "format/view.h"

namespace tessera::archiver {

struct NamedDisk {
  std::string name;
  Disk* disk;
  bool may_be_listed = true;  // See Wish::listed. Only its streams say whose a folder is.
  bool is_needed = true;      // Otherwise another of the disks may be the same archiver's.
};

struct Wish {
  uint64_t until_ms = UINT64_MAX;  // No later change counts.
  // Each key's last state counts, whatever the other shards have. That suits a cluster which has lost only
  // some of its keys.
  bool latest = false;
  std::vector<View> views;              // Of that cluster.
  std::map<ShardId, PassWords> passes;  // On those of its homes that answer.
  bool leaves_others = false;       // The keys that are not wanted have gone on since `until_ms`, and stay.
  KeyFilter wanted;                 // Empty is all.
  std::vector<View> emptied;        // Of the archive's own cluster, if that has lost every key.
  std::vector<std::string> listed;  // The cluster's archivers. The copy of each must be seen.
  uint64_t dropped_at_ms = 0;       // Copies from before then may lack what a former archiver has.
  // A shard may be much older than `until_ms`, or lack what a silent or damaged copy has.
  bool allows_older = false;
  bool allows_torn = false;  // See Cut::torn.
};

// Calls the function with each number below the count. It may do so on several threads.
using ForEach = std::function<void(size_t count, const std::function<void(size_t)>&)>;

// How far a backup or an archive goes in one shard. Both get their batches from the same passes.
struct Reach {
  HashSlice slice;
  uint64_t term = 0;
  uint64_t pass = 0;
};

struct Snapshot {
  std::vector<std::optional<Contents>> shards;
  Cut cut;                            // It has the keys that those leave out.
  std::vector<std::string> warnings;  // Why copies were passed over.
  uint64_t time_ms = 0;
  std::vector<Reach> reaches;                            // Of every shard, even in a part of a backup.
  std::map<uint32_t, std::optional<Prefixes>> prefixes;  // Of the shards' bases, by their hashes.
  Archiving archiving;                                   // Of a backup's cluster.
  uint64_t cluster_id = 0;                               // Of a backup's cluster too, if it tells.
  uint64_t backup_id = 0;

  // Fills in `cut`. It throws a Refusal if that is torn, and the wish does not allow it.
  void cut_transactions(Decided decided, const Wish& wish);
  uint64_t keys() const;
  // Those of which an archive has every key. A base of 0.4.0 has only their hash, so there it may find none.
  std::optional<Prefixes> whole_prefixes(const std::vector<Prefixes>& guesses) const;
};

// It takes each shard from the first of the disks that have come furthest with it, or from another if those
// are damaged. It throws a Refusal if that may leave out a synced write.
Snapshot read_snapshot(std::span<const NamedDisk> disks, uint64_t cluster_id, const Wish& wish,
                       const ForEach& for_each);

}  // namespace tessera::archiver
