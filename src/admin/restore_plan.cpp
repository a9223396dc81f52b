#include "admin/restore_plan.h"

#include <fmt/format.h>

namespace tessera::recovery {
namespace {

using Kind = Step::Kind;
using Manner = Step::Manner;

const Prefixes kEveryKey{""};

Verdict refusal(std::string why) { return {TESSERA_INVALID, "nothing was restored. " + std::move(why)}; }
Plan refuse(std::string why) { return {refusal(std::move(why))}; }

bool is_whole(const Order& order) { return !order.in_parts() && !order.chooses; }

// Whether the loss ends with this order, given the prefixes that the archive has brought back.
bool ends_loss(const Situation& situation, const Order& order, const Prefixes& whole) {
  if (!is_whole(order)) return false;
  if (order.finish || order.backup || covers(whole, kEveryKey)) return true;
  return order.others_are_absent && covers(whole, situation.listed);
}

// The archive may have ended that loss, and then those of its keys that are absent have been deleted.
bool follows_a_loss(const Situation& situation, const Order& order) {
  return situation.has_had_a_loss && order.keep_existing && !order.chooses && !order.without_archive;
}

Verdict nothing_awaits() {
  return {TESSERA_CONFLICT,
          "nothing awaits a restore, so nothing was changed. To bring back keys that have been deleted since "
          "a backup, choose them with --key, --prefix or --all"};
}

// A recovery's command may come when the loss has ended: it is a repeat, or the loss has cost no key.
Verdict check_without_a_loss(const Situation& situation, const Order& order) {
  if (situation.has_an_open_load && order.finish && order.without_backup && !order.archive) return {};
  const bool fills_anew = situation.is_known_as_empty || situation.has_an_open_load;
  const bool recovers = order.finish || (order.backup && order.archive) ||
                        (order.without_archive && order.keep_existing && !order.chooses && !fills_anew);
  return recovers ? nothing_awaits() : Verdict{};
}

// Where the archive has had its turn, a key that it has and the cluster lacks has been deleted.
bool would_undo_deletes(const Situation& situation, const Order& order) {
  return order.archive && !order.backup && !order.finish && !awaits_archive(situation) && !order.overwrite &&
         !order.of_the_past && (order.archive_is_own || situation.is_made_for_restore);
}

Verdict check_after_a_refill(const Order& order) {
  if (order.backup && order.without_archive && !order.chooses)
    return {TESSERA_CONFLICT, "the archive has been restored already, so leave --without-archive out"};
  // Once it has ended the loss, the same words would take the archived keys back too.
  if (order.backup && !order.archive && order.overwrite && is_whole(order)) {
    return {TESSERA_CONFLICT,
            "the archived keys serve, so nothing was restored. Pass --keep-existing, or name the archive "
            "with --archive"};
  }
  return {};
}

// A backup's own date is no guide, since its output can take long after its instant. Nor do passes' numbers
// rise through a power cut that sets the clocks back, but the terms of one cluster do.
bool is_ahead(const archiver::Reach& backup, const Files& files) {
  return std::ranges::all_of(files.archive, [&](const archiver::Reach& archive) {
    const HashSlice slice = archive.slice;
    const bool is_apart =
        slice.roots == backup.slice.roots && !slice.contains(backup.slice) && !backup.slice.contains(slice);
    return is_apart ||
           (backup.pass > archive.pass && (backup.term >= archive.term || !files.are_of_one_cluster));
  });
}

// How many of the backup's shards have all that the archive has of them.
enum class Lead : uint8_t { kNone, kSome, kAll };

Lead lead_of_backup(const Order& order, const Files& files) {
  if (!order.backup || order.of_the_past) return Lead::kNone;
  if (files.backup.empty()) {
    const auto is_earlier = [&](const archiver::Reach& each) {
      return std::cmp_less(each.pass, files.scan_began_ms);
    };
    return std::ranges::all_of(files.archive, is_earlier) ? Lead::kAll : Lead::kNone;
  }
  const size_t ahead =
      std::ranges::count_if(files.backup, [&](const archiver::Reach& each) { return is_ahead(each, files); });
  return ahead == files.backup.size() ? Lead::kAll : ahead > 0 ? Lead::kSome : Lead::kNone;
}

// Whether the cluster holds all that this backup gives, and no value from anywhere else.
bool holds_just(const Situation& situation, const Files& files, const Prefixes& left_out) {
  const Loads& loads = situation.loads;
  return loads.has_a_whole_backup(situation.loss) && !loads.follows_others &&
         loads.last.backup == files.backup_id && loads.last.left_out == left_out;
}

// Whatever the cluster holds is from an earlier try, and is replaced.
Plan plan_for_all(const Situation& situation, const Order& order, const Files& files) {
  const bool backup_leads = lead_of_backup(order, files) == Lead::kAll;
  // Only the terms of one cluster order two files with no clock, and a wrong guess would lose synced writes.
  if (backup_leads && order.archive && !files.are_of_one_cluster && order.newer == Newer::kUntold) {
    return refuse(
        "The backup has a later date than the archive, but a clock may have been wrong. Say which is to give "
        "the archived keys, with `--newer archive` or `--newer backup`");
  }
  if (!backup_leads && files.are_of_one_cluster && order.newer == Newer::kBackup) {
    return refuse(
        "The files show that the backup is not ahead of the archive in every shard, so it may lack synced "
        "writes. Leave --newer out. To give those writes up, pass --without-archive in place of --archive");
  }
  const bool backup_is_newer = order.newer == Newer::kUntold ? backup_leads : order.newer == Newer::kBackup;
  const bool takes_archive = order.archive && !backup_is_newer;
  const Prefixes whole = takes_archive ? files.archived.value_or(Prefixes()) : Prefixes();
  // Either etcd is older than the archive, or the prefix was dropped and a backup may be newer.
  const bool is_listed =
      situation.listed.empty() ? covers(whole, kEveryKey) : covers(situation.listed, whole);
  if (!order.backup && !order.finish && !is_listed && !order.others_are_absent) {
    return refuse(
        "etcd does not list all the prefixes of this archive. Restore it together with a backup, as in "
        "`tessera restore BACKUP --archive ARCHIVER`, or with `tessera restore --finish --without-backup "
        "--archive ARCHIVER` if there is none");
  }

  Plan plan;
  if (order.backup) {
    const bool is_there = order.finish && holds_just(situation, files, whole);
    if (is_there) plan.rests_on = situation.loads;
    plan.steps.push_back(
        {Kind::kLoadBackup, is_there ? Manner::kMissing : Manner::kUnseen, kEveryKey, whole});
  }
  // A part cannot tell the keys of the other parts from those of an earlier try, so --finish does that.
  if (order.in_parts()) return plan;
  // It comes second, because it can have later keys of a prefix that was being added.
  if (takes_archive) plan.steps.push_back({Kind::kLoadArchive, Manner::kUnseen});
  plan.steps.push_back({Kind::kDeleteRest});
  if (order.archive && backup_is_newer && files.backup.empty())
    plan.steps.push_back({Kind::kAddArchivedIds, Manner::kLost});
  plan.steps.push_back(ends_loss(situation, order, whole) ? Step{Kind::kSettle}
                                                          : Step{.kind = Kind::kOpen, .prefixes = whole});
  return plan;
}

// A key that is absent and not lost has been deleted, so only the lost ones are written. The archive comes
// first, since what a backup writes to a lost key keeps the archive's value out.
Plan plan_for_some(const Situation& situation, const Order& order, const Files& files) {
  Plan plan;
  Prefixes left_out = order.without_archive ? Prefixes() : situation.listed;
  if (order.archive && situation.stage == Stage::kSomeLost) {
    if (!order.allows_older && lead_of_backup(order, files) != Lead::kNone) {
      return refuse(
          "The backup is newer than the archive of some shard. --allow-older takes the archived keys from "
          "the "
          "archive all the same, which keeps every synced write. --without-archive, in place of --archive, "
          "takes "
          "them from the backup, which also brings deleted keys back");
    }
    // The archive has fallen behind with a prefix that has been dropped.
    const bool yields =
        (order.backup || !order.finish) && !situation.listed.empty() && !(order.overwrite && !order.backup);
    const Prefixes own = yields ? situation.listed : kEveryKey;
    plan.steps.push_back(
        {Kind::kLoadArchive, order.overwrite && !order.backup ? Manner::kAll : Manner::kLost, own});
    if (order.chooses) return plan;
    left_out = common_prefixes(own, files.archived.value_or(Prefixes()));
    // It cannot have got keys that have been lost all along.
    if (situation.refill) left_out = common_prefixes(left_out, *situation.refill);
    if (order.backup || !ends_loss(situation, order, left_out))
      plan.steps.push_back({.kind = Kind::kOpen, .prefixes = left_out});
  } else if (situation.stage == Stage::kRefilled && !order.without_archive) {
    left_out = situation.refill.value();
  }
  if (order.backup)
    plan.steps.push_back(
        {Kind::kLoadBackup, order.overwrite ? Manner::kAll : Manner::kLost, kEveryKey, left_out});
  if (ends_loss(situation, order, left_out)) plan.steps.push_back({Kind::kSettle});
  return plan;
}

Plan plan_without_a_loss(const Situation& situation, const Order& order, const Files& files) {
  if (order.finish) return {{}, {{Kind::kClose}}};
  const bool leaves_out = order.backup && follows_a_loss(situation, order);
  const Load& last = situation.loads.last;
  if (leaves_out && last.loss != 0 && last.backup == files.backup_id) return {nothing_awaits()};
  // Whoever chooses keys asks for those that have been deleted.
  const bool is_a_load = situation.stage == Stage::kNoLoss && situation.can_open_a_load && !order.chooses &&
                         (!order.overwrite || situation.has_an_open_load);
  const Manner manner = order.overwrite ? Manner::kAll
                        : is_a_load     ? Manner::kNeverSeen
                                        : Manner::kAbsentOrLost;
  Plan plan{.steps = {{order.backup ? Kind::kLoadBackup : Kind::kLoadArchive, manner, kEveryKey,
                       leaves_out ? situation.listed : Prefixes()}}};
  if (is_a_load) plan.steps.push_back({Kind::kClose});
  if (is_a_load && order.in_parts()) plan.load = {.backup = files.backup_id, .parts = order.parts};
  return plan;
}

// A command that names no backup lets no key be absent that an earlier one had yet to load. Nor does it open
// the cluster with keys that it cannot check. Parts may have run of which the record knows nothing, so
// --finish needs it to show a whole backup.
Verdict check_for_unfinished_backup(const Situation& situation, const Order& order, bool settles) {
  if (order.backup || order.without_backup) return {};
  const Loads& loads = situation.loads;
  const bool is_shut = situation.stage == Stage::kAllLost;
  if (!loads.has_begun_a_backup(situation.loss)) {
    if (!order.finish) return {};
    // While keys serve, a part that is run again brings back those that have been deleted since.
    return refusal(fmt::format(
        "etcd has no record of a backup's restore since the last loss, so keys that a backup has might "
        "become "
        "absent. {}, pass --without-backup",
        is_shut
            ? "Name it, as in `tessera restore BACKUP --finish`. If there is none"
            : "Restore with --keep-existing what has not been restored. If nothing is left, or there is no "
              "backup"));
  }
  if (is_shut) {
    return refusal(
        "An earlier restore has begun with a backup, so name that here too. After parts, that is "
        "`tessera restore BACKUP --finish`. To delete its keys, pass --without-backup");
  }
  if (!settles || loads.has_a_whole_backup(situation.loss)) return {};
  std::vector<std::string> missing;
  for (uint32_t part = 0; loads.last.parts > 1 && part < loads.last.parts; ++part) {
    if (std::ranges::count(loads.done, part) == 0)
      missing.push_back(fmt::format("{}/{}", part + 1, loads.last.parts));
  }
  const std::string lack =
      missing.empty() ? "A backup's restore has begun, and has not ended"
                      : fmt::format("The backup that was last begun lacks part {}", fmt::join(missing, ", "));
  return refusal(
      lack +
      ". Restore that with --keep-existing. If it had ended before etcd lost data, or to let its keys "
      "be absent, pass --without-backup");
}

std::optional<Load> load_of(const Situation& situation, const Order& order, const Files& files,
                            const Plan& plan) {
  if (order.chooses) return std::nullopt;
  if (const auto step = std::ranges::find(plan.steps, Kind::kLoadBackup, &Step::kind);
      step != plan.steps.end())
    return Load{situation.loss, files.backup_id, step->left_out, order.parts};
  // It undoes what parts have loaded.
  if (plan.has(Kind::kDeleteRest)) return Load{situation.loss};
  return std::nullopt;
}

}  // namespace

bool awaits_archive(const Situation& situation) {
  return situation.stage == Stage::kAllLost || situation.stage == Stage::kSomeLost;
}

Verdict check_order(const Situation& situation, const Order& order) {
  if (order.in_parts() && !order.backup) return {TESSERA_INVALID, "--part needs a backup at one instant"};
  if (order.in_parts() && order.chooses && order.overwrite)
    return {TESSERA_INVALID,
            "a part cannot tell which keys the backup lacks, so --all --overwrite takes no --part"};
  if (order.chooses && order.backup && order.archive)
    return {TESSERA_INVALID, "--key and --prefix take a backup or an archive, and not both"};
  if (order.without_backup && order.backup) return {TESSERA_INVALID, "--without-backup takes no backup"};
  if (situation.stage == Stage::kEnding && is_whole(order)) return {};
  if (would_undo_deletes(situation, order)) {
    return {TESSERA_CONFLICT,
            "no key awaits a restore from the archive, so nothing was restored. To bring back keys that have "
            "been deleted or given up, name their time with --at"};
  }
  if (situation.stage == Stage::kNoLoss || situation.stage == Stage::kEnding)
    return check_without_a_loss(situation, order);
  if (order.backup && order.finish && situation.stage != Stage::kAllLost) {
    return {TESSERA_CONFLICT,
            "nothing was changed, because keys serve, and the backup would bring back those that have been "
            "deleted since its parts. After parts, run this without the backup's name. If you have run none, "
            "pass --keep-existing in place of --finish"};
  }
  if (order.newer != Newer::kUntold && (!order.backup || situation.stage != Stage::kAllLost))
    return {TESSERA_INVALID, "--newer needs a backup, and a cluster that has lost every key"};
  if (situation.stage == Stage::kRefilled) return check_after_a_refill(order);
  if (situation.stage == Stage::kAllLost && order.chooses) {
    return {TESSERA_CONFLICT,
            "every key is lost, so nothing was restored. Restore all of them before you choose some"};
  }
  // After a loss of everything, etcd's silence about an archive proves nothing.
  const bool may_have_archive = situation.stage == Stage::kAllLost || !situation.listed.empty();
  if (may_have_archive && !order.archive && !order.without_archive && !order.chooses) {
    return {TESSERA_CONFLICT,
            "nothing was changed, because an archive may have later writes. Name each of its copies with "
            "--archive. If there is none, or to give its keys up, pass --without-archive"};
  }
  return check_for_unfinished_backup(situation, order, order.finish);
}

Plan plan_restore(const Situation& situation, const Order& order, const Files& files) {
  if (Verdict verdict = check_order(situation, order); verdict.status != TESSERA_OK)
    return {std::move(verdict)};
  if (situation.stage == Stage::kEnding && is_whole(order)) return {{}, {{Kind::kSettle}}};
  if (awaits_archive(situation) && order.archive && !files.archived && !order.chooses && !order.finish &&
      !order.allows_torn && !order.others_are_absent) {
    return refuse(
        "These files of 0.4.0 do not name their prefixes, so a backup might bring deleted keys back. List "
        "them with `tessera archive --no-wait`, or pass --allow-torn");
  }
  if (awaits_archive(situation) || (situation.stage == Stage::kRefilled && (order.backup || order.finish))) {
    Plan plan = (situation.stage == Stage::kAllLost ? plan_for_all : plan_for_some)(situation, order, files);
    if (plan.verdict.status != TESSERA_OK) return plan;
    if (Verdict verdict = check_for_unfinished_backup(situation, order, plan.has(Kind::kSettle));
        verdict.status != TESSERA_OK)
      return {std::move(verdict)};
    plan.load = load_of(situation, order, files, plan);
    return plan;
  }
  return plan_without_a_loss(situation, order, files);
}

}  // namespace tessera::recovery
