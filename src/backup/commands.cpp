#include "backup/commands.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <thread>

#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/restore.h"
#include "backup/save.h"
#include "command/options.h"

namespace tessera::backup {
namespace {

struct Flags {
  std::string file;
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
  Writer file(flags.file, unix_ms());
  // After a power cut, the nightly backup of the emptied cluster would replace the only copy of the data.
  std::error_code absent;
  if (!flags.overwrite && std::filesystem::file_size(flags.file, absent) > 0 && !absent) {
    throw Failure(TESSERA_CONFLICT,
                  flags.file + " holds an earlier backup. Give each backup a new name, or pass --overwrite");
  }
  const uint64_t keys = save(file, flags.threads);
  file.commit();
  std::cout << fmt::format("backed up {} keys to {}: {}\n", keys, flags.file,
                           speed(file.file_bytes(), started));
}

void run_restore(const Flags& flags) {
  const Clock::time_point started = Clock::now();
  Reader file(flags.file);
  // Asked first, because checking a large file takes a long time.
  if (!flags.check && !flags.overwrite && !flags.keep_existing && cluster_has_keys()) {
    throw Failure(TESSERA_CONFLICT,
                  "the cluster already has keys, so nothing was restored. Pass --overwrite to "
                  "replace those that the file also has, or --keep-existing to leave them");
  }
  const uint64_t keys = verify(file, flags.threads);
  if (flags.check) {
    std::cout << fmt::format("{} is sound: {} keys, begun at {:%F %T} UTC\n", flags.file, keys,
                             fmt::gmtime(file.header().started_at_ms / 1000));
    return;
  }
  Restored tally;
  try {
    restore(file, flags.threads, flags.overwrite, tally);
  } catch (const Failure& failure) {
    throw Failure(
        failure.status(),
        fmt::format("{}. The restore stopped after about {} of {} keys. To finish it, run it again with {}",
                    failure.what(), tally.written.load(), keys,
                    flags.overwrite ? "--overwrite" : "--keep-existing"));
  }
  std::cout << fmt::format("restored {} keys, skipped {} expired and {} existing: {}\n", tally.written.load(),
                           tally.expired.load(), tally.kept.load(), speed(file.file_bytes(), started));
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
      run(*flags);
    } catch (const Failure& failure) {
      cli::fail(cli::exit_code(failure.status()), failure.what());
    }
  });
  return command;
}

}  // namespace

void add_commands(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  add_command(app, "backup", "Copy every key to a file, while the cluster serves", flags, run_backup)
      .add_flag("--overwrite", flags->overwrite, "Replace FILE if it is an earlier backup");
  CLI::App& command = add_command(app, "restore", "Check a backup file, then write its keys to the cluster",
                                  flags, run_restore);
  CLI::Option* overwrite =
      command.add_flag("--overwrite", flags->overwrite, "Replace keys that the cluster has");
  command.add_flag("--keep-existing", flags->keep_existing, "Leave keys that the cluster has")
      ->excludes(overwrite);
  command.add_flag("--check", flags->check, "Only check the file. It needs no cluster");
}

}  // namespace tessera::backup
