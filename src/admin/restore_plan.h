// Decides what a restore does: which source gives which keys, and when the loss ends. It goes by the
// command, the files, the spec and the record of earlier loads alone.
#pragma once

#include <optional>

#include "admin/loads.h"
#include "archive/snapshot.h"
#include "client/store.h"
#include "format/archiving.h"

namespace tessera::recovery {

enum class Stage : uint8_t {
  kNoLoss,
  // No client has seen any key since. etcd may be older than the archive, or of a new cluster.
  kAllLost,
  // The other keys serve. Their servers have kept the spec, so it is current.
  kSomeLost,
  kRefilled,  // The archive's keys serve, and the others await a backup.
  kEnding,    // The spec has the loss as settled, and some keeper has yet to act on that.
};

struct Situation {
  Stage stage = Stage::kNoLoss;
  uint64_t loss = 0;
  Loads loads;                     // It may be of a loss that has ended.
  Prefixes listed;                 // That the spec archives.
  std::optional<Prefixes> refill;  // See Spec::refill. It can be of an earlier loss that is still open.
  bool has_had_a_loss = false;
  bool is_made_for_restore = false;  // See Spec::starts_lost.
  bool can_open_a_load = false;      // See format/open_load.h. It takes etcd, and level 5.
  bool has_an_open_load = false;
  bool is_known_as_empty = false;  // It has no loss and no key.
};

// Which file the operator says is newer.
enum class Newer : uint8_t { kUntold, kBackup, kArchive };

// The words of `tessera restore`. A cold start names only the archive.
struct Order {
  bool backup = false;
  bool archive = false;
  bool finish = false;  // No further restore follows. With a backup, its parts have come first.
  bool without_archive = false;
  bool without_backup = false;  // There is none, or the one that was begun is given up.
  uint32_t parts = 1;
  bool chooses = false;  // It names keys or prefixes.
  bool overwrite = false;
  bool keep_existing = false;
  bool of_the_past = false;
  bool allows_torn = false;
  bool allows_older = false;
  Newer newer = Newer::kUntold;
  bool archive_is_own = false;
  bool others_are_absent = false;  // See OtherKeys. It holds only for a cold start.

  bool in_parts() const { return parts > 1; }
};

struct Files {
  uint64_t backup_id = 0;
  std::vector<archiver::Reach> backup;  // A scan has none, and only the cluster's time at its start.
  int64_t scan_began_ms = 0;
  std::vector<archiver::Reach> archive;
  // The archive has every key of these. Files of 0.4.0 may not tell.
  std::optional<Prefixes> archived;
  bool are_of_one_cluster = false;  // A scan does not tell, nor does a backup of 0.4.0.
};

struct Step {
  enum class Kind : uint8_t {
    kLoadBackup,
    kLoadArchive,
    kAddArchivedIds,  // To the values that are there, since a scan has no request ids.
    kDeleteRest,      // Of the keys that were there before the first step, those that no step has written.
    kOpen,            // The keys of `prefixes` serve from now on, and the archive is no longer awaited.
    kSettle,          // The keys that are still lost become absent.
    kClose,           // The open load ends, if no other part of it is left.
  };
  // Which keys a load writes.
  enum class Manner : uint8_t {
    kAbsentOrLost,
    kNeverSeen,  // The same, but it opens a load, and passes over those that have been deleted during that.
    kAll,
    kLost,
    kUnseen,   // All, but only while its shard answers "lost" for every key.
    kMissing,  // The same, but it passes over those that were there before the first step.
  };

  Kind kind{};
  Manner manner{};
  Prefixes prefixes{""};
  Prefixes left_out;

  bool has(Bytes key) const { return has_prefix(prefixes, key) && !has_prefix(left_out, key); }
  friend bool operator==(const Step&, const Step&) = default;
};

struct Plan {
  Verdict verdict;  // A refusal has no steps.
  std::vector<Step> steps;
  std::optional<Load> load;       // For the record.
  std::optional<Loads> rests_on;  // It trusts the values that it finds, as long as the record is this.

  bool has(Step::Kind kind) const { return std::ranges::count(steps, kind, &Step::kind) != 0; }
};

// The refusals that need no files, which take long to check.
Verdict check_order(const Situation& situation, const Order& order);
// Whether the order's archive is to bring lost keys back, and so must have every synced write.
bool awaits_archive(const Situation& situation);

Plan plan_restore(const Situation& situation, const Order& order, const Files& files);

}  // namespace tessera::recovery
