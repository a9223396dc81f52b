#include "cli/local_archive.h"

#include <regex>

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
  // Its user may have started more than the usual ones.
  for (const fs::path& node : fs::directory_iterator(link.parent_path())) {
    const fs::path folder = node / fs::read_symlink(link).filename();
    if (std::regex_match(node.filename().string(), std::regex(R"(archiver-\d+)")) && fs::exists(folder))
      folders.push_back(folder);
  }
  std::ranges::sort(folders);
  return folders;
}

bool any_copy(const fs::path& link, const std::function<bool(archiver::Disk&, uint64_t)>& holds) {
  return std::ranges::any_of(folders_of(link), [&](const fs::path& folder) {
    backup::FolderDisk disk(folder.parent_path(), backup::FolderDisk::Access::kRead);
    return holds(disk, std::stoull(folder.filename(), nullptr, 16));
  });
}

// Until a copy has a line it may lack keys, and no sync succeeds.
bool is_whole(const fs::path& link) {
  return any_copy(
      link, [](archiver::Disk& disk, uint64_t id) { return archiver::read_line(disk, id).has_value(); });
}

void admit_older(const std::string& what, bool allows_older) {
  if (!allows_older)
    throw std::invalid_argument(what +
                                ", so synced writes may be missing, which only `--allow-older` accepts");
}

// Its user may have created another cluster by hand, and archived that one.
void require_latest(const fs::path& link, bool allows_older) {
  const uint64_t own = std::stoull(fs::read_symlink(link).filename(), nullptr, 16);
  std::pair<uint64_t, uint64_t> latest{0, own};  // A line's time, and its cluster.
  for (const fs::path& node : fs::directory_iterator(link.parent_path())) {
    if (!node.filename().string().starts_with("archiver-") || !fs::is_directory(node)) continue;
    backup::FolderDisk disk(node, backup::FolderDisk::Access::kRead);
    for (const fs::path& folder : fs::directory_iterator(node)) {
      const uint64_t id = std::strtoull(folder.filename().c_str(), nullptr, 16);
      if (folder.filename() != archiver::folder_of(id)) continue;
      if (const auto line = archiver::read_line(disk, id)) latest = std::max(latest, {line->time(), id});
    }
  }
  if (latest.second != own) {
    admit_older("the archive of cluster " + archiver::folder_of(latest.second) +
                    " is later than the one that " + link.string() + " names",
                allows_older);
  }
}

void sync_folder(const fs::path& path) {
  const net::Descriptor folder(net::or_throw(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), path));
  net::or_throw(::fsync(folder.get()), "cannot sync " + path.string());
}

// Keeps the next archive if it is whole, and otherwise the current one.
void settle_on_one_archive(const fs::path& root, bool allows_older) {
  const bool takes_next = is_whole(root / kNext);
  if (!takes_next && any_copy(root / kNext, archiver::has_drawn_lines))
    admit_older("the latest archive has damaged lines", allows_older);
  const std::vector<std::string> dropped = folders_of(root / (takes_next ? kCurrent : kNext));
  if (takes_next) fs::rename(root / kNext, root / kCurrent);
  fs::remove(root / kNext);
  sync_folder(root);
  for (const std::string& folder : dropped) fs::remove_all(folder);
}

}  // namespace

bool has_archive(const local::ClusterDir& dir) {
  return fs::is_symlink(dir.archive_path() / kCurrent) || is_whole(dir.archive_path() / kNext);
}

void take_over_archive(local::ClusterDir& dir, const Config& config, const archiver::Wish& wish,
                       const std::function<std::vector<std::string>()>& launch_archivers) {
  Admin admin(config);
  const fs::path root = dir.archive_path();
  backup::make_folder(root);
  settle_on_one_archive(root, wish.allows_older);
  if (has_archive(dir)) {
    std::vector<std::string> folders = folders_of(root / kCurrent);
    if (!is_whole(root / kCurrent))
      throw std::invalid_argument("the archive is gone or damaged; to start with no keys, remove " +
                                  (root / kCurrent).string());
    require_latest(root / kCurrent, wish.allows_older);
    for (const char* node : local::kArchivers) {
      const fs::path folder = root / node / fs::path(folders.front()).filename();
      if (!fs::exists(folder)) admit_older(folder.string() + " is gone", wish.allows_older);
    }
    std::erase_if(folders, [](const std::string& folder) { return fs::is_empty(folder); });  // See below.
    const backup::ArchiveDisks disks(folders, {});
    backup::SnapshotSource source(backup::usual_threads(),
                                  std::bind_front(&backup::ArchiveDisks::read, &disks, wish));
    backup::Restored tally;
    backup::restore(config.client, source, backup::usual_threads(), true, true, tally);
    settle_loss(admin, 1);
    std::cout << "Restored " << count_text(tally.written, "key") << " from the archive.\n";
  }

  // An archiver may die before its first write, and its copy must not count as gone then.
  const fs::path folder = archiver::folder_of(admin.spec().geometry.cluster_id);
  for (const char* node : local::kArchivers) backup::make_folder(root / node / folder);
  std::vector<std::string> archivers = launch_archivers();
  // Syncs succeed as soon as the archivers have all the keys, which is before this process hears of it.
  fs::create_directory_symlink(local::kArchivers[0] / folder, root / kNext);
  sync_folder(root);
  start_archiving(admin, {std::move(archivers), {""}}, std::nullopt, Waiting(),
                  [&] { dir.require_all_running(); });
  settle_on_one_archive(root, false);
}

}  // namespace tessera::cli
