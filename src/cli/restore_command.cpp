// `tessera restore`.
#include <fmt/chrono.h>

#include <unordered_set>

#include "backup/filtered_source.h"
#include "cli/commands.h"
#include "cli/restore_share.h"
#include "keeperd/commands.h"

namespace tessera::backup {
namespace {

using Flags = RestoreFlags;

uint64_t parse_time(const std::string& text) {
  std::smatch parts;
  std::tm time{};
  if (std::regex_match(text, parts,
                       std::regex(R"((2\d{3}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d)(?:\.(\d{3}))?(?:Z| UTC))"))) {
    const std::string plain = parts.str(1) + " " + parts.str(2);
    const time_t seconds = ::strptime(plain.c_str(), "%F %T", &time) != nullptr ? ::timegm(&time) : 0;
    if (fmt::format("{:%F %T}", fmt::gmtime(seconds)) == plain)
      return (seconds * 1000) + std::stoi("0" + parts.str(3));
  }
  throw Failure(TESSERA_INVALID,
                "--at takes a time in UTC, as in 2027-01-31T18:05:00Z or 2027-01-31T18:05:00.250Z");
}

archiver::Wish wish_of(const Flags& flags) {
  archiver::Wish wish{.allows_older = flags.allow_older, .allows_torn = flags.allow_torn};
  if (!flags.at.empty()) wish.until_ms = parse_time(flags.at);
  if (flags.chooses()) wish.wanted = std::bind_front(&Flags::wants, &flags);
  return wish;
}

void check(const Flags& flags, Origin& origin) {
  origin.verify(wish_of(flags), flags.part, flags.threads);
  if (!origin.is_sound()) throw Failure(TESSERA_CONFLICT, "a restore would need the other copy");
  std::cout << fmt::format("{} is sound: {} keys, {} at {:%F %T} UTC\n", flags.names.front(), origin.keys(),
                           origin.event(), fmt::gmtime(origin.time_ms() / 1000));
}

// The chosen keys go back to what they were, so those that have come since are deleted.
void put_back(const Flags& flags, const Config& config, Source& source, const Prefixes& whole,
              const Prefixes& left_out, Restored& tally) {
  std::mutex mutex;
  std::unordered_set<std::string> seen;
  const auto choose = [&](Bytes key) {
    if (!flags.wants(key)) return false;
    const std::scoped_lock held(mutex);
    seen.emplace(key);
    return true;
  };
  FilteredSource chosen(source, choose, true);
  restore(config.client, chosen, flags.threads, flags.overwrite, false, tally);
  if (!flags.overwrite) return;
  uint64_t spared = 0;
  const auto is_new = [&](Bytes key) {
    if (has_prefix(left_out, key) || seen.contains(std::string(key))) return false;
    spared += has_prefix(whole, key) ? 0 : 1;
    return has_prefix(whole, key);
  };
  std::vector<std::string> named;
  std::ranges::copy_if(flags.keys, std::back_inserter(named), is_new);
  uint64_t deleted = delete_keys(config.client, std::move(named));
  for (const std::string& prefix : flags.prefixes)
    deleted += sweep(config.client, prefix, Sweep::kAllKeys, is_new);
  std::cout << fmt::format("deleted {} keys that did not exist then\n", deleted);
  if (spared > 0) std::cout << fmt::format("left {} keys that may not have been archived then\n", spared);
}

// A new cluster or an old etcd cannot tell a backup's restore which keys the archive has. So the archive
// replaces whatever it finds of its prefixes, none of which a client has seen.
void replace_unseen_keys(const Flags& flags, ClientSettings client, Source& source, const Prefixes& whole,
                         Restored& tally) {
  client.refills = false;
  client.replaces = true;
  std::unordered_set<std::string> stale;
  sweep(client, "", Sweep::kAllKeys, [&](Bytes key) {
    if (has_prefix(whole, key)) stale.emplace(key);
    return false;
  });
  std::mutex mutex;
  const auto strike_off = [&, has_none = stale.empty()](Bytes key) {
    if (has_none) return true;
    const std::scoped_lock held(mutex);
    stale.erase(std::string(key));
    return true;
  };
  FilteredSource all(source, strike_off, !stale.empty());
  restore(client, all, flags.threads, true, true, tally);
  delete_keys(client, {stale.begin(), stale.end()});
}

// Whether the loss must stay open for an archive whose prefixes etcd does not know.
bool may_await_an_archive(const Flags& flags, cli::Admin& admin, const cli::OpenLoss& loss) {
  const bool is_unknown = loss.is_of_new_cluster || (loss.took_all && loss.spec.archiving.archivers.empty());
  return is_unknown && loss.awaits_archive() && !flags.without_archive &&
         cli::may_have_an_archive(admin, loss.is_of_new_cluster);
}

// What a restore writes to a lost key keeps any better copy out. So it must have every confirmed write.
void insist_on_latest(const Flags& flags, const cli::OpenLoss& loss, Origin& origin, archiver::Wish& wish) {
  const bool is_own = origin.is_archive_of(loss.spec.geometry.cluster_id);
  if (is_own) {
    wish.listed = loss.spec.archiving.archivers;
    origin.archive().consult(wish.listed, keeper::require_config().client.secret);
  }
  if (flags.allow_older || loss.is_of_new_cluster) return;
  cli::Admin admin(keeper::require_config_with_etcd());
  if (!is_own && cli::may_have_an_archive(admin, false)) {
    throw Failure(
        TESSERA_INVALID,
        fmt::format("this cluster's own archive is {:016x}. Another may lack synced writes, which only "
                    "`--allow-older` accepts",
                    loss.spec.geometry.cluster_id));
  }
  wish.dropped_at_ms = cli::archiver_dropped_at(admin);
}

// Once a loss has ended, a key that is in the archive and not in the cluster has been deleted.
void require_lost_keys(const Flags& flags, const Origin& origin, const cli::OpenLoss& loss) {
  if (!origin.is_archive() || flags.overwrite || !flags.at.empty() || loss.awaits_archive()) return;
  if (!origin.is_archive_of(loss.spec.geometry.cluster_id) && loss.spec.starts_lost == 0) return;
  throw Failure(TESSERA_CONFLICT,
                "no key awaits a restore from the archive, so nothing was restored. To bring back keys that "
                "have been deleted or given up, name their time with --at");
}

void check_flags(const Flags& flags, const Config& config, const Origin& origin, const cli::OpenLoss& loss) {
  const bool needs_no_keys = !flags.overwrite && !flags.keep_existing;
  if (needs_no_keys && !flags.is_whole())
    throw Failure(TESSERA_INVALID, "--part, --key and --prefix need --overwrite or --keep-existing");
  require_lost_keys(flags, origin, loss);
  // etcd may be older than the archive, so its silence proves nothing.
  if (!origin.is_archive() && loss.took_all && loss.awaits_archive() && !flags.without_archive &&
      loss.spec.archiving.archivers.empty()) {
    throw Failure(TESSERA_INVALID,
                  "nothing was restored. Name each copy of the archive with --archive, or pass "
                  "--without-archive if there is none");
  }
  if (!origin.is_archive() && follows_a_loss(flags, loss) && loss.spec.starts_lost != 0 &&
      loss.spec.archiving.archivers.empty()) {
    throw Failure(
        TESSERA_CONFLICT,
        "the restore for which this cluster was created has ended, so nothing was restored. To bring "
        "back keys that have been deleted since the backup, pass --without-archive");
  }
  if (needs_no_keys && cluster_has_keys(config.client)) {
    throw Failure(TESSERA_CONFLICT,
                  "the cluster already has keys, so nothing was restored. Pass --overwrite to "
                  "replace those that the file also has, or --keep-existing to leave them");
  }
}

void tell_next_step(const Flags& flags, const cli::OpenLoss& loss, const Origin& origin,
                    const Prefixes& left_out) {
  if (!left_out.empty() && loss.awaits_archive()) {
    std::cout << "The archived keys were left out, and the loss is still open. Now restore the archive with "
                 "--keep-existing. If it is gone, restore this backup again with --keep-existing "
                 "--without-archive.\n";
  } else if (flags.is_whole() && !origin.is_archive()) {
    std::cout << "The loss is still open. If the old cluster had an archive, now restore that with "
                 "--keep-existing. "
                 "Otherwise run `tessera restore --finish --without-archive`.\n";
  } else if (flags.is_whole()) {
    std::cout << cli::kOthersAwaitBackup << ".\n";
  } else {
    std::cout << "Once all the keys are back, run `tessera restore --finish`.\n";
  }
}

// A new etcd knows of no backup, so the archive's restore would end the loss between two parts.
std::unique_ptr<cli::Admin> announce_part(const Flags& flags, const Config& config,
                                          const cli::OpenLoss& loss) {
  if (loss.number == 0 || flags.part.count == 1 || (!loss.is_of_new_cluster && config.etcd.empty()))
    return {};
  auto admin = std::make_unique<cli::Admin>(keeper::require_config_with_etcd());
  cli::note_backup(*admin);
  return admin;
}

void restore_from(const Flags& flags, Origin& origin) {
  const Clock::time_point started = Clock::now();
  archiver::Wish wish = wish_of(flags);
  Config config = keeper::require_config();
  const cli::OpenLoss loss = cli::await_open_loss(config);
  const bool is_awaited = origin.is_archive() ? loss.awaits_archive() : loss.number != 0;
  std::optional<cli::Admin> admin;
  if (is_awaited && flags.is_whole()) admin.emplace(keeper::require_config_with_etcd());
  // They come first, because checking a large file takes a long time.
  check_flags(flags, config, origin, loss);
  const std::unique_ptr<cli::Admin> part_admin = announce_part(flags, config, loss);

  config.client.last_loss = loss.last_number;
  config.client.refills = origin.is_archive() && is_awaited && !flags.overwrite;
  wish.latest = config.client.refills && !loss.took_all;
  if (wish.latest) wish.views = loss.views;
  wish.passes = loss.passes;
  if (is_awaited && flags.at.empty() && origin.is_archive()) insist_on_latest(flags, loss, origin, wish);
  origin.verify(wish, flags.part, flags.threads);

  const Share share = find_share(flags, config, loss, origin);
  const Prefixes& whole = share.whole;
  const Prefixes& left_out = share.left_out;
  if (part_admin) cli::note_part(*part_admin, flags.part, {loss.number, left_out, origin.time_ms()});
  if (admin && origin.knows_of_backup()) cli::note_backup(*admin);
  const auto is_own = std::bind_front(&Share::has, &share);
  SharedSource source(origin.source(), share);
  Restored tally;
  try {
    if (!flags.keep_existing && flags.is_whole()) sweep(config.client, "", Sweep::kIdsOfAbsentKeys, is_own);
    if (flags.chooses()) {
      put_back(flags, config, source, whole, left_out, tally);
    } else if (share.replaces) {
      replace_unseen_keys(flags, config.client, source, whole, tally);
    } else {
      restore(config.client, source, flags.threads, flags.overwrite, loss.number != 0, tally);
    }
  } catch (const Failure& failure) {
    throw Failure(
        failure.status(),
        fmt::format("{}. The restore stopped after about {} of {} keys. To finish it, run it again with {}",
                    failure.what(), tally.written.load(), origin.keys(),
                    flags.overwrite ? "--overwrite" : "--keep-existing"));
  }
  // Its keys may be among those that have been written.
  if (cli::await_open_loss(config).number > loss.number) {
    throw Failure(TESSERA_UNAVAILABLE,
                  "a loss was accepted while the restore ran. Run it again with --keep-existing");
  }
  const bool has_ended =
      admin && (origin.is_archive() ? cli::finish_refill(*admin, {loss.number, whole})
                                    : cli::finish_backups_restore(
                                          *admin, {loss.number, left_out, origin.time_ms()},
                                          may_await_an_archive(flags, *admin, loss), !flags.keep_existing));
  std::cout << fmt::format("restored {} keys, skipped {} expired and {} existing: {}\n", tally.written.load(),
                           tally.expired.load(), tally.kept.load(),
                           speed(origin.source().file_bytes(), started));
  if (loss.number == 0 && !left_out.empty())
    std::cout << "The archived keys were left out. --without-archive would bring back those that have been "
                 "deleted.\n";
  if (share.is_repeat) cli::note_last_step(admin.emplace(config), {});
  if (share.yields)
    std::cout
        << "The archive is older than the backup or the prefixes, so some keys were left to the backup.\n";
  if (is_awaited && !has_ended) tell_next_step(flags, loss, origin, left_out);
}

// No client has seen a key since the loss of all, so whatever an earlier restore has left may be replaced. The
// files alone decide which source a prefix comes from, and so a repeat decides the same.
void restore_both(const Flags& flags, Origin& backup, Origin& archive) {
  if (backup.is_archive() || !archive.is_archive() || !flags.is_whole())
    throw Failure(TESSERA_INVALID, "--archive takes an archive, beside a whole backup");
  cli::Admin admin(keeper::require_config_with_etcd());
  const cli::OpenLoss loss = cli::await_open_loss(admin.config());
  if (!loss.took_all || !loss.awaits_archive())
    throw Failure(TESSERA_CONFLICT, "--archive needs a cluster that has lost all its keys and awaits them");
  archiver::Wish wish = wish_of(flags);
  backup.verify(wish, {}, flags.threads);
  insist_on_latest(flags, loss, archive, wish);
  archive.verify(wish, {}, flags.threads);
  const std::optional<Prefixes> whole = archive.whole_prefixes({backup.archiving().prefixes});
  if (!whole) throw Failure(TESSERA_INVALID, "these files of 0.4.0 do not name their prefixes");
  const Prefixes archived = archive.time_ms() >= backup.time_ms() ? *whole : Prefixes();

  ClientSettings client = admin.config().client;
  client.last_loss = loss.last_number;
  Restored tally;
  const Share of_backup{.left_out = archived};
  SharedSource rest(backup.source(), of_backup);
  restore(client, rest, flags.threads, true, true, tally);
  if (!archived.empty()) {
    replace_unseen_keys(flags, client, archive.source(), archived, tally);
  } else if (backup.is_scan()) {
    const Share only_ids{.own = {}, .adds_ids = true};
    SharedSource ids(archive.source(), only_ids);
    client.refills = true;
    restore(client, ids, flags.threads, false, true, tally);
  }
  if (cli::await_open_loss(admin.config()).number > loss.number)
    throw Failure(TESSERA_UNAVAILABLE, "a loss was accepted while the restore ran. Run it again");
  cli::note_backup(admin);
  cli::settle_loss(admin, loss.number);
  std::cout << fmt::format("restored {} keys, and took {} prefixes from the archive\n", tally.written.load(),
                           archived.size());
}

void finish(const Flags& flags) {
  cli::Admin admin(keeper::require_config_with_etcd());
  const cli::OpenLoss loss = cli::await_open_loss(admin.config());
  if (loss.number == 0) throw Failure(TESSERA_CONFLICT, "nothing awaits a restore");
  const cli::BackupsPart parts =
      cli::parts_so_far(admin, loss.number).value_or(cli::BackupsPart{loss.number});
  cli::BackupsPart part = cli::backups_part(admin, loss.number).value_or(parts);
  part.left_out = left_to_the_archive(flags, loss, part.left_out);
  if (!flags.without_archive && !covers(part.left_out, parts.left_out)) {
    throw Failure(
        TESSERA_CONFLICT,
        "the backup's parts have left keys to the archive that it lacks, so restore each part again. "
        "To give those keys up, add --without-archive");
  }
  if (!cli::finish_backups_restore(admin, part, may_await_an_archive(flags, admin, loss), false)) {
    throw Failure(TESSERA_CONFLICT,
                  "the loss stays open until the archive has been restored with --keep-existing. If there is "
                  "none, or to give its keys up, add --without-archive");
  }
  std::cout << "The keys that have not been restored are now absent.\n";
}

void run_restore(const Flags& flags) {
  if (flags.finish) return finish(flags);
  if (flags.names.empty()) throw CLI::RequiredError("FILE");
  const auto secret = [] { return keeper::require_config().client.secret; };
  Origin origin(flags.names, secret);
  if (!flags.archives.empty()) {
    Origin archive(flags.archives, secret);
    return restore_both(flags, origin, archive);
  }
  flags.check ? check(flags, origin) : restore_from(flags, origin);
}

}  // namespace
}  // namespace tessera::backup

void tessera::cli::add_restore_command(CLI::App& app) {
  const auto flags = std::make_shared<backup::Flags>();
  CLI::App& command = backup::add_bulk_command(
      app, "restore", "Check a backup or an archive, then write its keys to the cluster", *flags,
      [flags] { backup::run_restore(*flags); });
  CLI::Option* names = command.add_option(
      "FILE", flags->names,
      "A backup's files or folders, - for standard input, or each archiver's folder or HOST:PORT");
  CLI::Option* overwrite =
      command.add_flag("--overwrite", flags->overwrite, "Replace keys that the cluster has");
  command.add_flag("--keep-existing", flags->keep_existing, "Leave keys that the cluster has")
      ->excludes(overwrite);
  CLI::Option* check = command.add_flag("--check", flags->check, "Only check the file. It needs no cluster");
  command
      .add_option("--at", flags->at, "Take the keys as the archive had them then, as in 2027-01-31T18:05:00Z")
      ->type_name("TIME");
  command.add_flag(
      "--allow-older", flags->allow_older,
      "Do without a silent or damaged copy of the archive, or take a shard that is over 5 s older than --at");
  command.add_flag("--allow-torn", flags->allow_torn,
                   "Go on although a transaction is left in part, and name its keys");
  command.add_flag("--without-archive", flags->without_archive,
                   "After a loss, take all keys from the backup, because there is no archive to follow");
  command.add_option("--archive", flags->archives, "An archiver's folder or HOST:PORT, to restore with the backup")
      ->allow_extra_args(false)
      ->excludes("--without-archive", "--check", "--at");
  command.add_option("--key", flags->keys, "Restore only this key")
      ->allow_extra_args(false)
      ->excludes("--part");
  command.add_option("--prefix", flags->prefixes, "Restore only the keys that start with this")
      ->allow_extra_args(false)
      ->check(
          [](const std::string& text) { return text.empty() ? "it is empty; --all chooses every key" : ""; })
      ->excludes("--part");
  command
      .add_flag_callback(
          "--all", [flags] { flags->prefixes = {""}; }, "Choose every key, as --prefix chooses some")
      ->excludes("--prefix", "--part");
  command
      .add_flag("--finish", flags->finish,
                "End a restore in parts, and make the keys that are still lost absent")
      ->excludes(names)
      ->excludes(check);
}
