// An accepted loss whose keys answer "lost" until a restore has finished.
#pragma once

#include "cli/admin.h"

namespace tessera::cli {

struct OpenLoss {
  uint64_t number = 0;  // 0 if there is none.
  bool took_all = false;
  Spec spec;
  bool is_of_new_cluster = false;  // It was created for a restore.
  std::vector<View> views;
  uint64_t last_number = 0;  // Of any loss that a shard has given up, even if it is settled.
  std::map<ShardId, PassWords> passes;

  bool awaits_archive() const { return number > spec.refill.loss; }
};

// What a backup's restore has noted in etcd.
struct BackupsPart {
  uint64_t loss = 0;
  Prefixes left_out;
  int64_t taken_at_ms = 0;

  void fields(auto& io) { io(loss, left_out, taken_at_ms); }
};

// Its keys take a restore's writes only once their keepers have given them up, which this waits for.
OpenLoss await_open_loss(const Config& config);

// From here on, a key that was lost and has not been restored is absent.
void settle_loss(Admin& admin, uint64_t loss);

// A loss ends once the archive and a backup together have brought back all that they can, in either order.
// These two return whether it has.
//
// The archive's keys with those prefixes are back. They serve from now on in any case.
bool finish_refill(Admin& admin, Refill done);
// A backup's keys are back, but for those that it has left out.
bool finish_backups_restore(Admin& admin, const BackupsPart& part, bool needs_archive);

constexpr const char* kOthersAwaitBackup =
    "The keys that the archive lacks answer \"lost\" until you restore a backup with --keep-existing, or "
    "give "
    "them up with `tessera restore --finish`";

// An archiver that has left the list may have synced writes that no copy from before that time has.
void note_dropped_archiver(Admin& admin);
int64_t archiver_dropped_at(Admin& admin);  // In the cluster's Unix milliseconds, or 0.

// Empty if no backup has been restored since that loss.
std::optional<BackupsPart> backups_part(Admin& admin, uint64_t loss);
// The prefixes that no backup has brought back since that loss, although one may have such keys.
Prefixes owed_prefixes(Admin& admin, uint64_t loss);

}  // namespace tessera::cli
