// The files of a backup at one instant: a header, the batches of one or more shards, and a manifest.
// docs/formats.md describes them.
#pragma once

#include "archive/collector.h"
#include "archive/snapshot.h"
#include "backup/writer.h"

namespace tessera::backup {

// The last batch has this, and then a TakenShard for each of the file's shards.
struct Manifest {
  uint64_t backup = 0;
  int64_t taken_at_ms = 0;
};

class InstantWriter {
 public:
  // The target is a folder if it is one already, or ends in a slash.
  InstantWriter(const std::string& target, bool replace);

  // Threads may call it at once.
  void append(ShardId shard, const archiver::BatchHeader& header, Bytes payload) {
    file_of(shard).append(header, payload);
  }
  void commit(const Manifest& manifest, std::span<const archiver::TakenShard> shards, const Spec& spec);
  uint64_t bytes() const;

 private:
  Writer& file_of(ShardId shard);

  std::optional<std::filesystem::path> folder_;
  std::mutex mutex_;
  std::map<ShardId, Writer> files_;
};

// Empty unless the folder has a backup's files.
std::vector<std::string> list_shard_files(const std::filesystem::path& folder);

// Reads the shards of that part, and of the others only their decisions. It throws a Refusal unless the files
// are all of one backup.
archiver::Snapshot read_instant(archiver::Disk& disk, std::span<const std::string> files, archiver::Part part,
                                const archiver::KeyFilter& wanted, const archiver::ForEach& for_each);

}  // namespace tessera::backup
