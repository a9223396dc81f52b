// An archiver's folder takes only what the archiver's next start would find.
#include <gmock/gmock.h>

#include "archive/file.h"
#include "backup/folder_disk.h"
#include "support/process.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

auto refuses(const std::string& text) { return ThrowsMessage<archiver::Refusal>(HasSubstr(text)); }

class ArchiveFolder : public testing::Test {
 protected:
  void start() { disk.emplace(root, FolderDisk::Access::kWrite); }
  void save(const std::string& name) {
    disk->write(name, 0, "paid");
    disk->sync(name);
  }

  support::TempDir dir;
  const fs::path root = dir.path() / "archive";
  const std::string cluster = archiver::folder_of(0xabc);
  const std::string file = cluster + "/shard-0.1";
  std::optional<FolderDisk> disk;
};

TEST_F(ArchiveFolder, OfAMissingDiskIsRefusedUntilItIsMarked) {
  EXPECT_THAT([&] { start(); }, refuses("init-archive"));
  EXPECT_FALSE(fs::exists(root));
  fs::create_directories(root / "lost+found");
  EXPECT_THAT([&] { start(); }, refuses("init-archive"));
  mark_for_archiver(root);
  mark_for_archiver(root);
  start();
  save(file);
}

TEST_F(ArchiveFolder, ThatHasAClusterNeedsNoMark) {
  fs::create_directories(root / cluster);
  start();
  save(file);
}

TEST_F(ArchiveFolder, TakesNoSyncAndLosesNoFileOnceACopyIsInItsPlace) {
  for (const fs::path& replaced : {root, root / cluster, root / file}) {
    mark_for_archiver(root);
    start();
    save(file);
    fs::rename(replaced, dir.path() / "former");
    fs::copy(dir.path() / "former", replaced, fs::copy_options::recursive);
    EXPECT_THAT([&] { save(file); }, refuses("replaced")) << replaced;
    EXPECT_THAT([&] { disk->remove(file); }, refuses("replaced")) << replaced;
    EXPECT_TRUE(fs::exists(root / file));
    fs::remove_all(dir.path() / "former");
  }
}

TEST_F(ArchiveFolder, LetsGoOfARemovedFileAndBeginsItsNameAfresh) {
  mark_for_archiver(root);
  start();
  const auto descriptors = [] { return std::ranges::distance(fs::directory_iterator("/proc/self/fd")); };
  const auto before = descriptors();
  for (int round = 0; round < 3; ++round) {
    disk->write(file, 100, "former");
    disk->remove(file);
    save(file);
    EXPECT_EQ(file_size(root / file), 4U);
  }
  disk->remove(file);
  EXPECT_TRUE(support::eventually([&] { return descriptors() == before; }));
}

// A disk that is unmounted leaves the same.
TEST_F(ArchiveFolder, BeginsNoFileWhereItsLinkLeadsNow) {
  mark_for_archiver(dir.path() / "disk");
  fs::create_directory_symlink("disk", root);
  start();
  fs::create_directory(dir.path() / "bare");
  fs::remove(root);
  fs::create_directory_symlink("bare", root);
  EXPECT_THAT([&] { save(file); }, refuses("replaced"));
  EXPECT_TRUE(fs::is_empty(root));
}

}  // namespace
}  // namespace tessera::backup
