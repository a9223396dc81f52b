// `tessera init-archive`. It is no flag of the archiver, because a flag would stay in its unit, and would
// then also pass the mount point of a missing disk.
#include "backup/folder_disk.h"
#include "cli/commands.h"
#include "command/options.h"

namespace tessera::cli {

void add_init_archive_command(CLI::App& app) {
  const auto dir = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("init-archive", "Let an archiver begin in a new folder")->group("Administration");
  command.add_option("dir", *dir, "The archiver's --dir, on a disk that is mounted")
      ->required()
      ->type_name("DIR");
  command.callback([dir] {
    try {
      backup::mark_for_archiver(*dir);
    } catch (const archiver::Refusal& refusal) {
      fail(kBadInput, refusal.what());
    }
  });
}

}  // namespace tessera::cli
