// The keys of a cluster, from the folders of one or more of its archivers. Whatever is wrong throws a
// Failure.
#pragma once

#include <deque>

#include "archive/contents.h"
#include "backup/folder_disk.h"
#include "backup/reader.h"

namespace tessera::backup {

class ArchiveSource final : public Source {
 public:
  // Each is an archiver's folder, or the folder of one cluster in it.
  explicit ArchiveSource(const std::vector<std::string>& folders);

  // Chooses for each shard the latest copy that is sound, and returns the number of keys.
  uint64_t verify(unsigned threads);
  // The rest are valid from then on. These say why copies were passed over.
  const std::vector<std::string>& warnings() const { return warnings_; }
  int64_t last_change_ms() const;

  uint64_t file_bytes() const override;
  bool next(Block& block) override;

 private:
  uint32_t count_shards();
  archiver::Contents choose(uint32_t shard);

  std::deque<FolderDisk> disks_;
  uint64_t cluster_id_ = 0;
  std::vector<std::optional<archiver::Contents>> shards_;
  std::mutex mutex_;
  std::vector<std::string> warnings_;
  std::deque<std::pair<uint32_t, size_t>> unread_;  // Shards, each with its next batch.
};

}  // namespace tessera::backup
