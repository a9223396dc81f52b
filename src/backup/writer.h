// Writes a backup file under a temporary name, and gives it its own only when all of it is on disk.
#pragma once

#include <filesystem>
#include <mutex>

#include "archive/batch.h"
#include "backup/format.h"
#include "net/descriptor.h"

namespace tessera::backup {

// Throws a Failure if it cannot start, and std::system_error later.
class Writer {
 public:
  // `replace` lets it take the name of another backup. The path "-" is standard output.
  Writer(std::filesystem::path path, int64_t started_at_ms, bool replace = false,
         uint32_t format = kScanFormat);
  // Removes the file unless it was committed.
  ~Writer();

  // Empties the block. Threads may call it at once.
  void append(BlockBuilder& block);
  // The same for kInstantFormat. It chains the batch to the one before it in the file.
  void append(archiver::BatchHeader header, Bytes payload);
  // If it throws, whatever had the name still has it.
  void commit();

  uint64_t file_bytes() const { return end_; }

 private:
  bool check_target() const;
  void take_name();
  void write(Bytes bytes);

  std::filesystem::path path_;
  bool replace_;
  std::string temporary_;
  net::Descriptor file_;
  FileHeader header_;
  std::mutex mutex_;
  uint64_t end_ = 0;
  uint64_t entries_ = 0;
  uint64_t previous_ = 0;
};

}  // namespace tessera::backup
