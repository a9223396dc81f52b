#include "cli/local_archive.h"

#include "backup/archive_source.h"
#include "backup/restore.h"
#include "cli/archive_commands.h"
#include "cli/status_text.h"

namespace tessera::cli {

namespace fs = std::filesystem;

void take_over_archive(const local::ClusterDir& dir, const Config& config,
                       std::vector<std::string> archivers) {
  constexpr unsigned kThreads = 4;
  const fs::path root = dir.archive_path();
  const fs::path current = root / "current";
  std::vector<std::string> old_folders;
  if (fs::is_symlink(current)) {
    for (const char* node : local::kArchivers) {
      const fs::path folder = root / node / fs::read_symlink(current).filename();
      if (fs::exists(folder)) old_folders.push_back(folder);
    }
    if (old_folders.empty())
      throw std::invalid_argument("the archive is gone; to start with no keys, remove " + current.string());
    backup::ArchiveSource source(old_folders);
    source.verify(kThreads);
    for (const std::string& warning : source.warnings()) std::cerr << "tessera: " << warning << '\n';
    backup::Restored tally;
    backup::restore(config.client, source, kThreads, true, false, tally);
    std::cout << "Restored " << count_text(tally.written, "key") << " from the archive.\n";
  }

  Admin admin(config);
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
