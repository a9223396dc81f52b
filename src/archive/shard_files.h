// Adds a keeper's batches to the files of one shard, and removes those that a newer base has made needless.
#pragma once

#include "archive/file.h"

namespace tessera::archiver {

// Whatever fails throws a Refusal. The files then go on from their last sync.
class ShardFiles {
 public:
  // It asks for a new base once the files have twice the size of the last one, and `slack_bytes` more.
  ShardFiles(Disk& disk, const Source& source, uint64_t slack_bytes);

  // Returns once the disk has synced them.
  void append(const Source& source, Bytes batches);
  Receipt receipt() const;

 private:
  void begin_file(const Source& source, const BatchHeader& first);
  void save(File next, Bytes batches);
  void write_head(File& file);
  void remove_superseded();

  Disk& disk_;
  uint64_t slack_bytes_;
  std::vector<File> files_;
};

}  // namespace tessera::archiver
