// The folder of a continuous backup. Its files are numbered in the order in which they were begun:
//
//   0000000007.changes   what changed after the last restore point of file 6, with a point about every second
//   0000000007.backup    a whole backup of the last point of 0000000007.changes, merged from the files up to
//   it
//
// When several processes share a backup, each has such a folder inside it, with a name like part-2-of-3.
#pragma once

#include <map>

#include "backup/image.h"

namespace tessera::backup {

// The state in a file, or in a folder at its last restore point that is no later than `time_ms`.
std::unique_ptr<Image> open_image(const std::filesystem::path& path, std::optional<int64_t> time_ms = {});

class Folder {
 public:
  explicit Folder(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_of(uint64_t number, FileKind kind) const;
  // The highest number of a file, or 0.
  uint64_t last_number() const;
  // The files for the last point that is no later than `time_ms`, among those up to `number`.
  Chain chain(int64_t time_ms, uint64_t number) const;
  // The times of all restore points, in order. With parts, those are the points that every part has.
  std::vector<int64_t> point_times() const;

  // 0 if it has no parts.
  uint32_t part_count() const;
  // `index` counts from 0. The only part of a backup is its own folder.
  std::filesystem::path part_path(uint32_t index, uint32_t count) const;

  // The rest is for the one process that writes here. It keeps the lock for as long as it runs.
  net::Descriptor lock() const;
  void remove_partial_files() const;
  // Whether the changes up to this file, which must be complete, call for a new whole backup: because a
  // restore would read much more than it needs, or because old data could otherwise not be removed in time.
  bool wants_merge(uint64_t number, int64_t keep_ms) const;
  void merge(uint64_t number, unsigned threads) const;
  // Removes the files that no restore point from `time_ms` on needs.
  void remove_files_before(int64_t time_ms) const;

 private:
  using Name = std::pair<uint64_t, FileKind>;
  // With their sizes. A whole backup comes before the changes of the same number.
  std::map<Name, uint64_t> list() const;

  std::filesystem::path path_;
};

}  // namespace tessera::backup
