// An archiver's disk, as a folder of the file system. Threads may share it.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "archive/disk.h"
#include "net/descriptor.h"

namespace tessera::backup {

// With its parents, so that it outlasts a power cut. It throws a Refusal if it cannot.
void make_folder(const std::filesystem::path& path);

class FolderDisk final : public archiver::Disk {
 public:
  enum class Access : uint8_t { kRead, kWrite };

  // For writing, it makes the folder, and locks it against other writers.
  FolderDisk(std::filesystem::path root, Access access);

  const std::filesystem::path& root() const { return root_; }

  std::vector<std::string> list(const std::string& folder) override;
  bool read(const std::string& file, uint64_t offset, MutableBytes into) override;
  void write(const std::string& file, uint64_t offset, Bytes bytes) override;
  void truncate(const std::string& file, uint64_t size) override;
  void sync(const std::string& file) override;
  void remove(const std::string& file) override;
  void mend(const std::string& file, uint64_t offset, Bytes bytes) override;
  void uncache(const std::string& file) override;

 private:
  int open(const std::string& file, bool create);
  void require_name(const std::string& file);

  std::filesystem::path root_;
  Access access_;
  net::Descriptor lock_;
  std::mutex mutex_;
  // They stay open, so a reader can finish with a file that its archiver has removed.
  std::map<std::string, net::Descriptor> files_;
};

}  // namespace tessera::backup
