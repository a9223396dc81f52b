#include "cli/local_archive.h"

#include "backup/archive_disks.h"
#include "backup/folder_disk.h"
#include "backup/restore.h"
#include "backup/snapshot_source.h"
#include "cli/archive_commands.h"
#include "cli/open_loss.h"
#include "cli/status_text.h"

namespace tessera::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCurrent = "current";
constexpr const char* kNext = "next";

// The archivers' folders of the cluster that the link names.
std::vector<std::string> folders_of(const fs::path& link) {
  std::vector<std::string> folders;
  if (!fs::is_symlink(link)) return folders;
  for (const char* node : local::kArchivers) {
    const fs::path folder = link.parent_path() / node / fs::read_symlink(link).filename();
    if (fs::exists(folder)) folders.push_back(folder);
  }
  return folders;
}

// Those that have a line. Until then a copy may lack keys, and no sync succeeds.
std::vector<std::string> whole_folders_of(const fs::path& link) {
  std::vector<std::string> folders = folders_of(link);
  std::erase_if(folders, [](const fs::path& folder) {
    backup::FolderDisk disk(folder.parent_path(), backup::FolderDisk::Access::kRead);
    return !archiver::read_line(disk, std::stoull(folder.filename(), nullptr, 16));
  });
  return folders;
}

void sync_folder(const fs::path& path) {
  const net::Descriptor folder(net::or_throw(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), path));
  net::or_throw(::fsync(folder.get()), "cannot sync " + path.string());
}

// Keeps the next archive if it is whole, and otherwise the current one.
void settle_on_one_archive(const fs::path& root) {
  const bool takes_next = !whole_folders_of(root / kNext).empty();
  const std::vector<std::string> dropped = folders_of(root / (takes_next ? kCurrent : kNext));
  if (takes_next) fs::rename(root / kNext, root / kCurrent);
  fs::remove(root / kNext);
  sync_folder(root);
  for (const std::string& folder : dropped) fs::remove_all(folder);
}

}  // namespace

bool has_archive(const local::ClusterDir& dir) {
  return fs::is_symlink(dir.archive_path() / kCurrent) ||
         !whole_folders_of(dir.archive_path() / kNext).empty();
}

void take_over_archive(const local::ClusterDir& dir, const Config& config, std::vector<std::string> archivers,
                       bool allows_older) {
  Admin admin(config);
  const fs::path root = dir.archive_path();
  settle_on_one_archive(root);
  if (has_archive(dir)) {
    const std::vector<std::string> folders = whole_folders_of(root / kCurrent);
    if (folders.empty())
      throw std::invalid_argument("the archive is gone or damaged; to start with no keys, remove " +
                                  (root / kCurrent).string());
    const backup::ArchiveDisks disks(folders, {});
    backup::SnapshotSource source(
        backup::usual_threads(),
        std::bind_front(&backup::ArchiveDisks::read, &disks, archiver::Wish{.allows_older = allows_older}));
    backup::Restored tally;
    backup::restore(config.client, source, backup::usual_threads(), true, true, tally);
    settle_loss(admin, 1);
    std::cout << "Restored " << count_text(tally.written, "key") << " from the archive.\n";
  }

  // Syncs succeed as soon as the archivers have all the keys, which is before this process hears of it.
  fs::create_directory_symlink(
      fs::path(local::kArchivers[0]) / archiver::folder_of(admin.spec().geometry.cluster_id), root / kNext);
  sync_folder(root);
  start_archiving(admin, {std::move(archivers), {""}}, Waiting());
  settle_on_one_archive(root);
}

}  // namespace tessera::cli
