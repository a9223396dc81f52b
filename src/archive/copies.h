// Compares what several archivers have of one cluster. A sync waits only for the archivers that were listed
// at its time, and a disk can go back. So any copy may be the only one that has a synced write. See "Choosing
// among the copies" in docs/protocol.md.
#pragma once

#include "archive/file.h"
#include "archive/line.h"
#include "format/view.h"

namespace tessera::archiver {

// Each shard's latest passes in any of them, which make a line too.
Line latest_of(std::span<const Line> lines);

// Whether one of the archivers that have drawn these lines had kept up with the shard.
bool has_kept_up(const View& view, std::span<const Line> lines);

// How far one archiver has come with a shard, as far as even damaged files tell.
class Holding {
 public:
  // `own` is from that disk's line. Nothing after `until_ms` counts.
  Holding(Disk& disk, uint64_t cluster_id, const Line::Shard& own, uint64_t until_ms);

  const Line::Shard& own() const { return own_; }
  std::span<const File> files() const { return files_; }

  // Of its last batch. The numbers of passes fall if a keeper's clock goes back, and terms do not.
  uint64_t term() const { return last_.author.term; }
  // Whether the other has a pass with changes that this has not reached.
  bool is_behind(const Holding& other) const;
  // Whether it has all changes up to that line's top, each in the same pass. A new keeper sends again what
  // its predecessor gave to only one archiver, but in a later pass.
  bool has_passes_of(const Line::Shard& line) const;

 private:
  void note(const BatchHeader& batch);

  Line::Shard own_;
  uint64_t until_ms_;
  std::vector<File> files_;
  BatchHeader last_;
};

// Whether a restore that cuts at `line` may drop a write that `other` has let a sync confirm.
bool cuts_below(const Line::Shard& line, const Line::Shard& other);

}  // namespace tessera::archiver
