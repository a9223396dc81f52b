// `tessera backup` and `tessera restore`.
#include <fmt/chrono.h>

#include <algorithm>
#include <thread>

#include "backup/archive_source.h"
#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/restore.h"
#include "backup/save.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "command/options.h"
#include "keeperd/commands.h"
#include "net/stop_signals.h"

namespace tessera::backup {
namespace {

struct Flags {
  std::string file;
  std::vector<std::string> more_folders;
  unsigned threads = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U);
  bool overwrite = false;
  bool keep_existing = false;
  bool check = false;
};

std::string speed(uint64_t bytes, Clock::time_point started) {
  const double megabytes = static_cast<double>(bytes) / 1e6;
  const double seconds = std::chrono::duration<double>(Clock::now() - started).count();
  return fmt::format("{:.1f} MB in {:.2f} s ({:.0f} MB/s)", megabytes, seconds, megabytes / seconds);
}

void run_backup(const Flags& flags) {
  const Clock::time_point started = Clock::now();
  Writer file(flags.file, unix_ms(), flags.overwrite);
  const uint64_t keys = save(keeper::require_config().client, file, flags.threads);
  file.commit();
  // The file has its name, so the command has succeeded even if this line cannot be written.
  const std::string line =
      fmt::format("backed up {} keys to {}: {}\n", keys, flags.file, speed(file.file_bytes(), started));
  std::ignore = ::write(STDOUT_FILENO, line.data(), line.size());
}

// Returns the number of the accepted loss that awaits a restore, or 0. Its keys take a restore's writes only
// once their keepers have given them up.
uint64_t await_open_loss(const Config& config) {
  cli::Admin admin(config);
  const auto given_up = [](const ClusterStatus& status) -> std::optional<std::string> {
    check_interruption();
    if (std::ranges::max(status.shards, {}, &ShardStatus::loss_under_way).loss_under_way == 0) return {};
    return "the keepers are still giving up what is lost";
  };
  uint64_t loss = 0;
  for (const ShardStatus& shard : admin.until(given_up, cli::Waiting().patience(kPatience)).shards) {
    if (shard.losses_settled < shard.losses_accepted) loss = std::max(loss, shard.losses_accepted);
  }
  return loss;
}

// From here on, a key that was lost and is not in the backup is absent.
void settle(cli::Admin& admin, uint64_t loss) {
  admin.edit([&](Spec& spec) {
    spec.losses_settled = std::max(spec.losses_settled, loss);
    return tessera::Failure();
  });
  const auto clears = [&](const ShardStatus& shard) {
    return shard.losses_settled < shard.losses_accepted && shard.losses_accepted <= loss;
  };
  cli::Waiting().until(admin, [&](const ClusterStatus& status) -> std::optional<std::string> {
    check_interruption();
    if (std::ranges::none_of(status.shards, clears)) return {};
    return "the keepers are clearing what is still lost";
  });
}

void tell_it_is_sound(const Flags& flags, uint64_t keys, const char* event, int64_t at_ms) {
  std::cout << fmt::format("{} is sound: {} keys, {} at {:%F %T} UTC\n", flags.file, keys, event,
                           fmt::gmtime(at_ms / 1000));
}

// `check` reads all of the source, and returns its number of keys.
void restore_from(const Flags& flags, Source& file, const std::function<uint64_t()>& check) {
  const Clock::time_point started = Clock::now();
  const Config config = keeper::require_config();
  const uint64_t loss = await_open_loss(config);
  std::optional<cli::Admin> admin;
  if (loss != 0) admin.emplace(keeper::require_config_with_etcd());
  // Asked first, because checking a large file takes a long time.
  if (!flags.overwrite && !flags.keep_existing && cluster_has_keys(config.client)) {
    throw Failure(TESSERA_CONFLICT,
                  "the cluster already has keys, so nothing was restored. Pass --overwrite to "
                  "replace those that the file also has, or --keep-existing to leave them");
  }
  const uint64_t keys = check();
  Restored tally;
  try {
    if (!flags.keep_existing) forget_ids_of_absent_keys(config.client);
    restore(config.client, file, flags.threads, flags.overwrite, loss != 0, tally);
  } catch (const Failure& failure) {
    throw Failure(
        failure.status(),
        fmt::format("{}. The restore stopped after about {} of {} keys. To finish it, run it again with {}",
                    failure.what(), tally.written.load(), keys,
                    flags.overwrite ? "--overwrite" : "--keep-existing"));
  }
  // Its keys may be among those that have been written.
  if (await_open_loss(config) > loss) {
    throw Failure(TESSERA_UNAVAILABLE,
                  "a loss was accepted while the restore ran. Run it again with --keep-existing");
  }
  if (admin) settle(*admin, loss);
  std::cout << fmt::format("restored {} keys, skipped {} expired and {} existing: {}\n", tally.written.load(),
                           tally.expired.load(), tally.kept.load(), speed(file.file_bytes(), started));
}

void restore_archive(const Flags& flags) {
  std::vector<std::string> folders = flags.more_folders;
  folders.insert(folders.begin(), flags.file);
  ArchiveSource source(folders);
  const auto check = [&] {
    const uint64_t keys = source.verify(flags.threads);
    for (const std::string& warning : source.warnings()) std::cerr << "tessera: " << warning << '\n';
    return keys;
  };
  if (!flags.check) return restore_from(flags, source, check);
  const uint64_t keys = check();
  if (!source.warnings().empty()) throw Failure(TESSERA_CONFLICT, "a restore would need the other copy");
  tell_it_is_sound(flags, keys, "last added to", source.last_change_ms());
}

void run_restore(const Flags& flags) {
  if (std::error_code unknown;
      std::filesystem::is_directory(flags.file, unknown) || !flags.more_folders.empty())
    return restore_archive(flags);
  Reader file(flags.file);
  const auto check = [&] {
    const uint64_t keys = verify(file, flags.threads);
    file.rewind(Reader::Order::kMixed);
    return keys;
  };
  flags.check ? tell_it_is_sound(flags, check(), "begun", file.header().started_at_ms)
              : restore_from(flags, file, check);
}

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& help,
                      const std::shared_ptr<Flags>& flags, void (*run)(const Flags&)) {
  CLI::App& command = *app.add_subcommand(name, help);
  cli::add_config_option(command);
  command.add_option("FILE", flags->file, "The backup file")->required();
  command.add_option("--threads", flags->threads, "Each has its own client")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command.callback([flags, run] {
    try {
      net::catch_stop_signals();
      run(*flags);
    } catch (const Failure& failure) {
      cli::fail(cli::exit_code(failure.status()), failure.what());
    }
  });
  return command;
}

void add_commands(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  add_command(app, "backup", "Copy every key to a file, while the cluster serves", flags, run_backup)
      .add_flag("--overwrite", flags->overwrite, "Replace FILE if it is an earlier backup");
  CLI::App& command =
      add_command(app, "restore", "Check a backup file or an archive, then write its keys to the cluster",
                  flags, run_restore);
  command.get_option("FILE")->description("The backup file, or an archiver's folder");
  command.add_option("FOLDERS", flags->more_folders, "The folders of the other archivers");
  CLI::Option* overwrite =
      command.add_flag("--overwrite", flags->overwrite, "Replace keys that the cluster has");
  command.add_flag("--keep-existing", flags->keep_existing, "Leave keys that the cluster has")
      ->excludes(overwrite);
  command.add_flag("--check", flags->check, "Only check the file. It needs no cluster");
}

}  // namespace
}  // namespace tessera::backup

void tessera::cli::add_backup_commands(CLI::App& app) { backup::add_commands(app); }
