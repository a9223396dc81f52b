// `tessera backup`.
#include "backup/save.h"
#include "backup/take_instant.h"
#include "cli/bulk_command.h"
#include "cli/commands.h"
#include "keeperd/commands.h"

namespace tessera::backup {
namespace {

struct Flags : BulkFlags {
  Errand errand;
  bool scan = false;
};

Taken scan(const ClientSettings& settings, const Errand& errand) {
  if (errand.part.count > 1) throw Failure(TESSERA_INVALID, "a scan cannot be made in parts");
  Writer file(errand.target, announce_scan(settings), errand.replace);
  const uint64_t keys = save(settings, file, errand.threads);
  announce_scan(settings);  // The first may have found every shard out.
  file.commit();
  return {.keys = keys, .bytes = file.file_bytes()};
}

void run_backup(const Flags& flags) {
  const Clock::time_point started = Clock::now();
  Errand errand = flags.errand;
  errand.threads = flags.threads;
  errand.part = flags.part;
  if (errand.first_part.empty() != (errand.part.index == 0))
    throw Failure(TESSERA_INVALID, "every --part but the first must --join the first's --listen address");
  // A part that fails would leave neither backup whole.
  if (errand.replace && errand.part.count > 1)
    throw Failure(TESSERA_INVALID, "a backup in parts cannot be replaced; give each new names");
  const ClientSettings settings = keeper::require_config().client;
  const Taken taken = flags.scan ? scan(settings, errand) : take_instant(settings, errand);
  // The file has its name, so the command has succeeded even if this line cannot be written.
  const std::string line = fmt::format("backed up {}{} keys to {}: {}\n", taken.is_exact ? "" : "about ",
                                       taken.keys, errand.target, speed(taken.bytes, started));
  std::ignore = ::write(errand.target == "-" ? STDERR_FILENO : STDOUT_FILENO, line.data(), line.size());
}

}  // namespace
}  // namespace tessera::backup

void tessera::cli::add_backup_command(CLI::App& app) {
  const auto flags = std::make_shared<backup::Flags>();
  CLI::App& command = backup::add_bulk_command(
      app, "backup", "Copy every key as it is at one instant, while the cluster serves", *flags,
      [flags] { backup::run_backup(*flags); });
  command
      .add_option("FILE", flags->errand.target,
                  "A file, - for standard output, or FOLDER/ for a file of each shard")
      ->required();
  command.add_flag("--overwrite", flags->errand.replace, "Replace FILE if it is an earlier backup");
  command
      .add_option("--listen", flags->errand.listen,
                  "Where the keepers reach it (default: any port of this machine)")
      ->type_name("HOST:PORT");
  command.add_option("--join", flags->errand.first_part, "Where the first part listens")
      ->type_name("HOST:PORT");
  command.add_flag("--scan", flags->scan,
                   "Copy each key at its own moment, which pauses nothing, and can split a trade");
}
