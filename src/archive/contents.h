// The latest state of each key of one shard, as one archiver's files give it.
#pragma once

#include "archive/file.h"

namespace tessera::archiver {

// Whatever is wrong with the files throws a Refusal that names the file.
class Contents {
 public:
  // Reads only the heads.
  Contents(Disk& disk, uint64_t cluster_id, uint32_t shard);

  const FileHead& head() const { return files_.back().head; }
  bool is_later_than(const Contents& other) const;

  // Reads every batch, and finds the entries that no later one replaces. That takes about 56 bytes of memory
  // for each key, and afterwards a bit for each entry.
  void check();
  // The rest are valid from then on. They count only the batches that have such an entry.
  size_t batches() const { return batches_.size(); }
  uint64_t keys() const { return keys_; }
  uint64_t bytes() const { return bytes_; }
  // Gives those entries of one batch, but no key that is absent and has no request ids.
  void read(size_t batch, std::vector<char>& buffer, std::vector<Entry>& entries) const;

 private:
  struct Place {
    size_t file;
    uint64_t offset;
    uint64_t checksum;
    std::vector<bool> wanted;
  };

  void list_batches();
  void read_all(const Place& place, std::vector<char>& buffer, std::vector<Entry>& entries) const;
  [[noreturn]] void refuse(size_t file, uint64_t offset) const;

  Disk* disk_;
  std::vector<File> files_;
  std::vector<Place> batches_;
  uint64_t keys_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tessera::archiver
