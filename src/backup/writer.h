// Writes a backup file from start to end, on a thread of its own, so that a slow disk holds nobody up at
// first.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <thread>

#include "follower/blocks.h"
#include "net/descriptor.h"

namespace tessera::backup {

// Throws std::system_error, which starts with `what`.
void write_all(int file, Bytes bytes, const std::string& what);

// The file has a temporary name until its first restore point is on disk. The path "-" stands for standard
// output. It throws a Failure if the name may not be taken, and std::system_error if it cannot write.
class Writer {
 public:
  // It fills in the header's id and checksum. `replace` lets it take the name of another backup.
  Writer(std::filesystem::path path, FileHeader header, bool replace = false);
  // Throws what the constructor would for this name. Returns whether a file has it now.
  static bool check_target(const std::filesystem::path& path, bool replace);
  // Removes the file if it has not got its name.
  ~Writer();

  // Queues the block's entries, if it has any, and empties it. It waits while much is queued, and never
  // throws. Threads may call it at once.
  void append(BlockBuilder& block);
  // Queues a restore point. A whole file takes one, just before its end.
  void mark(const Point& point);
  // Writes the end, and waits until everything is on disk.
  void finish();

  // Throws the writing thread's error, if it has met one.
  void check() const;
  uint64_t bytes() const;
  uint64_t entries() const;
  // The last point of a file of changes that is on disk.
  std::optional<Point> durable_point() const;

 private:
  void push(BlockBuilder block);
  void serve();
  void write(BlockBuilder& block);
  void sync() const;
  void take_name();

  std::filesystem::path path_;
  bool replace_;
  std::string what_;
  std::string temporary_;
  net::Descriptor file_;
  FileHeader header_;
  uint64_t written_ = sizeof(FileHeader);

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<BlockBuilder> queue_;
  uint64_t queued_bytes_ = 0;
  uint64_t bytes_ = sizeof(FileHeader);
  uint64_t entries_ = 0;
  std::optional<Point> durable_point_;
  std::exception_ptr error_;
  bool abandoned_ = false;
  std::thread thread_;
};

}  // namespace tessera::backup
