// Writes a backup file under a temporary name, and gives it its own only when all of it is on disk.
#pragma once

#include <atomic>
#include <filesystem>

#include "backup/format.h"
#include "net/descriptor.h"

namespace tessera::backup {

// Throws a Failure if it cannot start, and std::system_error later.
class Writer {
 public:
  // `replace` lets it take the name of another backup.
  Writer(std::filesystem::path path, int64_t started_at_ms, bool replace = false);
  // Removes the file unless it was committed.
  ~Writer();

  // Empties the block. Threads may call it at once.
  void append(BlockBuilder& block);
  // If it throws, whatever had the name still has it.
  void commit();

  uint64_t file_bytes() const { return end_; }

 private:
  bool check_target() const;
  void take_name();
  void write(uint64_t offset, Bytes bytes) const;

  std::filesystem::path path_;
  bool replace_;
  std::string temporary_;
  net::Descriptor file_;
  FileHeader header_;
  std::atomic<uint64_t> end_ = sizeof(FileHeader);
  std::atomic<uint64_t> entries_ = 0;
};

}  // namespace tessera::backup
