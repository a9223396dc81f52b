// Adds a keeper's batches to the files of one shard, and removes those that a newer base has made needless.
#pragma once

#include "archive/file.h"
#include "archive/line.h"
#include "archive/room.h"

namespace tessera::archiver {

// Whatever fails throws a Refusal. The files then go on from their last sync.
class ShardFiles {
 public:
  // It asks for a new base once the files have twice the size of the last one, and `slack_bytes` more.
  ShardFiles(Disk& disk, const Source& source, uint64_t slack_bytes);

  // Returns once the disk has synced them, and has shown that it still has the earlier ones.
  void append(const Source& source, Bytes batches);
  // Whether the last stream has lost batches, as when an older copy is written over a file. It then takes no
  // more, and the receipt has the keeper begin a new one.
  bool is_overwritten() const { return overwritten_ != 0 && overwritten_ == last_stream(); }
  Receipt receipt() const;
  // The number at which the first base of the last stream ended, or 0.
  uint64_t base_number() const;
  // Removes the files that are needed neither for this line nor for those of the time before it. It returns
  // whether there were any.
  bool remove_superseded(const Line::Shard& line, uint64_t retention_ms);
  // `is_named` says that the last line has the last stream.
  Footprint footprint(bool is_named) const;
  // How many of the last files have nothing that a sync has confirmed, if a new stream would need less room.
  // They pile up while another shard is out, since `line` then stays the latest. It may be null.
  size_t count_spare(const Line::Shard* line) const;
  // The keeper then begins a new stream.
  void remove_last(size_t count);
  std::span<const File> all() const { return files_; }
  // Writes that file's head again if it has been damaged since it was read, and returns whether it was.
  bool mend_head(uint64_t serial);
  // It asks for a new base, if the keys' latest states need that file.
  void distrust(uint64_t serial) { distrusted_ = std::max(distrusted_, serial); }

 private:
  uint64_t last_stream() const { return files_.empty() ? 0 : files_.back().head.last.stream; }
  void check_end(const File& file);
  void check_stream();
  void rewrite_tail(const File& file);
  void begin_file(const Source& source, const BatchHeader& first);
  void save(File next, Bytes batches);
  void save_head(File& file);

  Disk& disk_;
  uint64_t slack_bytes_;
  std::vector<File> files_;
  uint64_t distrusted_ = 0;
  uint64_t overwritten_ = 0;  // A stream.
};

}  // namespace tessera::archiver
