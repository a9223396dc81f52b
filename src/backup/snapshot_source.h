// Hands a restore the keys of an archive, or of a backup at one instant. Whatever is wrong throws a Failure.
#pragma once

#include <atomic>

#include "archive/snapshot.h"
#include "backup/reader.h"

namespace tessera::backup {

class SnapshotSource final : public Source {
 public:
  // It shows the progress of `read`, and its warnings.
  SnapshotSource(unsigned threads, const std::function<archiver::Snapshot(const archiver::ForEach&)>& read);

  const archiver::Snapshot& snapshot() const { return snapshot_; }
  uint64_t file_bytes() const override;
  bool next(Block& block) override;
  void rewind() { next_ = 0; }
  Source* pages_of_all_parts() override { return read_all_pages ? &read_all_pages() : nullptr; }

  std::function<Source&()> read_all_pages;  // It is set for a part of a backup.

 private:
  // Every so many entries of a batch. With no shard, a run of the cut's entries.
  struct Visit {
    const archiver::Contents* shard;
    size_t batch;
    uint32_t part;
    uint32_t parts;
  };

  void plan_visits();

  archiver::Snapshot snapshot_;
  std::vector<Visit> visits_;
  std::atomic<size_t> next_ = 0;
};

}  // namespace tessera::backup
