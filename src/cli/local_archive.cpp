#include "cli/local_archive.h"

#include "backup/archive_disks.h"
#include "backup/restore.h"
#include "backup/snapshot_source.h"
#include "cli/archive_commands.h"
#include "cli/open_loss.h"
#include "cli/status_text.h"

namespace tessera::cli {

namespace fs = std::filesystem;

bool has_archive(const local::ClusterDir& dir) { return fs::is_symlink(dir.archive_path() / "current"); }

void take_over_archive(const local::ClusterDir& dir, const Config& config,
                       std::vector<std::string> archivers) {
  Admin admin(config);
  const fs::path root = dir.archive_path();
  const fs::path current = root / "current";
  std::vector<std::string> old_folders;
  if (has_archive(dir)) {
    for (const char* node : local::kArchivers) {
      const fs::path folder = root / node / fs::read_symlink(current).filename();
      if (fs::exists(folder)) old_folders.push_back(folder);
    }
    if (old_folders.empty())
      throw std::invalid_argument("the archive is gone; to start with no keys, remove " + current.string());
    const backup::ArchiveDisks disks(old_folders, {});
    backup::SnapshotSource source(backup::usual_threads(),
                                  std::bind_front(&backup::ArchiveDisks::read, &disks, archiver::Wish()));
    backup::Restored tally;
    backup::restore(config.client, source, backup::usual_threads(), true, true, tally);
    settle_loss(admin, 1);
    std::cout << "Restored " << count_text(tally.written, "key") << " from the archive.\n";
  }

  start_archiving(admin, {std::move(archivers), {""}}, Waiting());
  const fs::path draft = root / ".current.new";
  fs::remove(draft);
  fs::create_directory_symlink(
      fs::path(local::kArchivers[0]) / archiver::folder_of(admin.spec().geometry.cluster_id), draft);
  fs::rename(draft, current);
  const net::Descriptor folder(net::or_throw(::open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), root));
  net::or_throw(::fsync(folder.get()), "cannot sync " + root.string());
  for (const std::string& old : old_folders) fs::remove_all(old);
}

}  // namespace tessera::cli
