// An accepted loss whose keys answer "lost" until a restore has finished.
#pragma once

#include "archive/instant.h"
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
void settle_loss(Admin& admin, uint64_t loss, bool waits = true);

// A loss ends once the archive and a backup together have brought back all that they can, in either order.
// These two return whether it has.
//
// The archive's keys with those prefixes are back. They serve from now on in any case.
bool finish_refill(Admin& admin, Refill done);
// A backup's keys are back, but for those that it has left out. It notes its last step if the command
// may be repeated with --overwrite, which would otherwise pass for a rollback.
bool finish_backups_restore(Admin& admin, const BackupsPart& part, bool needs_archive,
                            bool repeat_may_overwrite);

constexpr const char* kOthersAwaitBackup =
    "The keys that the archive lacks answer \"lost\" until you restore a backup with --keep-existing, or "
    "give "
    "them up with `tessera restore --finish`";

// Call it before the spec changes.
void note_change(Admin& admin, const Archiving& before, const Archiving& after);
void note_change_heard(Admin& admin, uint64_t time_ms);  // By every keeper.
// Whether a copy from that time may have prefixes that are no longer archived.
bool may_have_dropped_prefixes(Admin& admin, uint64_t time_ms);
// An archiver that has left the list may have synced writes that no copy from before that time has.
// In the cluster's Unix milliseconds, or 0. Once all have been dropped, it is later than any copy.
uint64_t archiver_dropped_at(Admin& admin);
// An archiver has a copy up to that time, although etcd lists none. So etcd may be older than the archive.
void note_unlisted_archive(Admin& admin, uint64_t time_ms);
// Whether an archive may have synced writes of this cluster. Nothing tells a new one about the old one's.
bool may_have_an_archive(Admin& admin, bool is_new);
// Whether a shard has given up keys for which the archive has not had its turn.
bool awaits_archive(const ClusterStatus& status, const Spec& spec);

// From now on, the archive alone ends no loss unless it has every prefix.
void note_backup(Admin& admin);
bool is_backed_up(Admin& admin);
// Empty if no backup has been restored since that loss.
std::optional<BackupsPart> backups_part(Admin& admin, uint64_t loss);
// The same of the last restore to begin, in one part or more. It has left out what any part has.
void note_part(Admin& admin, archiver::Part which, const BackupsPart& part);
std::optional<BackupsPart> parts_so_far(Admin& admin, uint64_t loss);
void note_part_done(Admin& admin, archiver::Part which, uint64_t loss);
bool are_all_parts_done(Admin& admin, uint64_t loss);
// A backup's restore that has ended that loss, and was cut short before it could say so.
void note_last_step(Admin& admin, const BackupsPart& part);
std::optional<BackupsPart> last_step(Admin& admin, uint64_t loss);
// The prefixes that no backup has brought back since that loss, although one may have such keys.
Prefixes owed_prefixes(Admin& admin, uint64_t loss);

}  // namespace tessera::cli
