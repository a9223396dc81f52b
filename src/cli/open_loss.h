// An accepted loss whose keys answer "lost" until a restore has finished.
#pragma once

#include "admin/restore_plan.h"
#include "cli/admin.h"

namespace tessera::cli {

struct OpenLoss {
  uint64_t number = 0;  // 0 if there is none.
  bool took_all = false;
  Spec spec;                       // As the views have it.
  bool is_of_new_cluster = false;  // It was created for a restore.
  std::vector<View> views;
  uint64_t last_number = 0;  // Of any loss that a shard has given up, even if it is settled.
  std::map<ShardId, PassWords> passes;
};

// Its keys take a restore's writes only once their keepers have given them up, which this waits for.
OpenLoss await_open_loss(const Config& config);
// With `admin` it also goes by what etcd has and the keepers have yet to act on.
recovery::Situation situation_of(const OpenLoss& loss, Admin* admin);

// Whether the keys that are not archived need no backup. Only the operator's choice shows that.
bool others_are_absent(const Spec& spec);

// Tells the servers that a load begins. With a `load`, any restore that has another can write no more.
void announce_load(const Config& config, uint64_t load);
// Opens a load of that source, and returns its number. With `resumes`, it goes on with one that is open. See
// format/open_load.h.
uint64_t open_load(const Config& config, uint64_t source, bool resumes);
void close_load(Admin& admin);
// It throws a Failure if another restore has been announced since. So do the next two.
void require_load(const Spec& spec, uint64_t load);

// The archive's keys with those prefixes are back, and serve from here on.
void open_refilled(Admin& admin, const Refill& done, uint64_t load);
// From here on, a key that was lost and has not been restored is absent.
void settle_loss(Admin& admin, uint64_t loss, bool waits = true, uint64_t load = 0);

// Whether a shard has given up keys for which the archive has not had its turn.
bool awaits_archive(const ClusterStatus& status, const Spec& spec);

constexpr const char* kOthersAwaitBackup =
    "The keys that the archive lacks answer \"lost\" until you restore a backup with --keep-existing, or "
    "give them up with `tessera restore --finish --without-backup`";

}  // namespace tessera::cli
