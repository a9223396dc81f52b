// Reads a backup file, and checks every byte of it. Whatever is wrong with the file throws a Failure.
#pragma once

#include <filesystem>
#include <mutex>

#include "backup/format.h"
#include "net/descriptor.h"

namespace tessera::backup {

struct Block {
  std::vector<char> bytes;
  std::vector<Entry> entries;  // They point into `bytes`.
};

class Reader {
 public:
  explicit Reader(const std::filesystem::path& path);

  const FileHeader& header() const { return header_; }
  uint64_t file_bytes() const { return file_bytes_; }

  // Threads may call it at once. The file is sound once each of them has got false.
  bool next(Block& block);
  // Starts again in the same file, even if another has taken its name.
  void rewind();

 private:
  void read(uint64_t offset, MutableBytes into) const;
  [[noreturn]] void refuse(const std::string& why) const;

  std::string name_;
  net::Descriptor file_;
  uint64_t file_bytes_ = 0;
  FileHeader header_;

  std::mutex mutex_;
  uint64_t offset_ = sizeof(FileHeader);
  uint64_t entries_ = 0;
  bool ended_ = false;
};

}  // namespace tessera::backup
