#include "cli/restore_share.h"

namespace tessera::backup {
namespace {

// Whether a backup may have written keys of those prefixes, which no client has seen. After an earlier refill
// the spec knows which are the archive's.
bool follows_a_backup(const cli::OpenLoss& loss, const std::optional<cli::BackupsPart>& backup,
                      const Prefixes& whole) {
  return loss.spec.refill.loss == 0 &&
         (loss.is_of_new_cluster || (loss.took_all && backup && !covers(backup->left_out, whole)));
}

Share share_of_backup(const RestoreFlags& flags, const Config& config, const cli::OpenLoss& loss,
                      const Origin& backup) {
  const bool may_be_repeat = loss.number == 0 && loss.last_number != 0 && flags.overwrite &&
                             flags.is_whole() && !flags.without_archive && !config.etcd.empty() &&
                             !loss.spec.archiving.archivers.empty();
  if (may_be_repeat) {
    cli::Admin admin(config);
    if (const auto last = cli::last_step(admin, loss.last_number);
        last && last->taken_at_ms == backup.time_ms())
      return {.left_out = last->left_out, .is_repeat = true};
  }
  return {.left_out = left_to_the_archive(flags, loss, backup.archiving().prefixes)};
}

Share share_of_refill(const RestoreFlags& flags, const Config& config, const cli::OpenLoss& loss,
                      const Origin& archive) {
  cli::Admin admin(config);
  std::optional<cli::BackupsPart> backup = cli::backups_part(admin, loss.number);
  const bool is_finished = backup.has_value();
  if (!is_finished) backup = cli::parts_so_far(admin, loss.number);
  const bool has_backup = archive.knows_of_backup() || cli::is_backed_up(admin);
  const Prefixes& listed = loss.spec.archiving.prefixes;
  const std::optional<Prefixes> whole =
      archive.whole_prefixes({listed, backup ? backup->left_out : Prefixes()});
  if (!whole && has_backup && !flags.allow_torn) {
    throw Failure(
        TESSERA_INVALID,
        "these files of 0.4.0 do not name their prefixes, so a backup might bring deleted keys back. "
        "List them with `tessera archive --no-wait`, or pass --allow-torn");
  }
  Share share{.whole = whole.value_or(Prefixes())};
  const bool is_older = backup && backup->taken_at_ms > archive.time_ms();
  if (is_older && !flags.overwrite) {
    share.own = backup->left_out;
    share.adds_ids = is_finished;
  } else if (has_backup && !flags.overwrite && !listed.empty() && !loss.is_of_new_cluster &&
             cli::may_have_dropped_prefixes(admin, archive.time_ms())) {
    share.own = listed;
  }
  share.yields = !covers(share.own, share.whole);
  share.whole = common_prefixes(share.whole, share.own);
  share.replaces = !is_older && follows_a_backup(loss, backup, share.whole);
  return share;
}

}  // namespace

Share find_share(const RestoreFlags& flags, const Config& config, const cli::OpenLoss& loss,
                 const Origin& origin) {
  if (!origin.is_archive()) return share_of_backup(flags, config, loss, origin);
  if (loss.awaits_archive() && flags.is_whole()) return share_of_refill(flags, config, loss, origin);
  return {.whole = origin.whole_prefixes({loss.spec.archiving.prefixes}).value_or(Prefixes())};
}

bool follows_a_loss(const RestoreFlags& flags, const cli::OpenLoss& loss) {
  return loss.number == 0 && loss.last_number != 0 && flags.keep_existing && !flags.chooses() &&
         !flags.without_archive;
}

Prefixes left_to_the_archive(const RestoreFlags& flags, const cli::OpenLoss& loss, const Prefixes& noted) {
  if (flags.without_archive) return {};
  const Spec& spec = loss.spec;
  if (loss.number == 0) return follows_a_loss(flags, loss) ? spec.archiving.prefixes : Prefixes();
  if (!loss.awaits_archive()) return spec.refill.prefixes;
  if (spec.refill.loss != 0) return common_prefixes(spec.archiving.prefixes, spec.refill.prefixes);
  // The cluster may be new, or its etcd older than the backup. But a part with no etcd cannot tell
  // `--finish` what it has left out.
  const bool goes_by_backup =
      spec.archiving.archivers.empty() && (loss.is_of_new_cluster || flags.is_whole());
  return goes_by_backup ? noted : spec.archiving.prefixes;
}

bool SharedSource::next(Block& block) {
  while (all_.next(block)) {
    std::erase_if(block.entries, [&](const Entry& entry) {
      return !share_.has(entry.key) && (!share_.adds_ids || entry.request_ids.empty());
    });
    for (Entry& entry : block.entries) {
      if (!share_.has(entry.key))
        entry = {.key = entry.key, .absent = true, .request_ids = entry.request_ids};
    }
    if (!block.entries.empty()) return true;
  }
  return false;
}

}  // namespace tessera::backup
