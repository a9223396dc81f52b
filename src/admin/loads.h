// The record of what restores have loaded since a loss. A restore notes its load before its first write and
// after its last, so no later command has to guess from the cluster's keys what came before it. etcd can
// lose the record, so its silence never shows that nothing was loaded. Each load also raises the spec's
// serial, so an older record shows as an old copy of etcd, and `recover-etcd` erases it.
#pragma once

#include "format/archiving.h"

namespace tessera::recovery {

// Commands with equal loads write the same values, so their parts add up.
struct Load {
  uint64_t loss = 0;
  uint64_t backup = 0;  // Its id, or 0 if only the archive is loaded.
  Prefixes left_out;    // Of the backup, for the archive to bring back.
  uint32_t parts = 1;

  friend bool operator==(const Load&, const Load&) = default;
  void fields(auto& io) { io(loss, backup, left_out, parts); }
};

struct Loads {
  Load last;                   // Its `loss` is 0 if none has begun.
  std::vector<uint32_t> done;  // Its parts that have ended, from 0.
  bool follows_others = false;

  void begin(const Load& load) {
    if (load == last) return;
    *this = {.last = load, .follows_others = last.loss != 0};
  }
  // If another load has begun meanwhile, this one may have written over it.
  void end(const Load& load, uint32_t part) {
    if (load.loss < last.loss) return;
    begin(load);
    if (std::ranges::count(done, part) == 0) done.push_back(part);
  }
  bool has_begun_a_backup(uint64_t loss) const { return last.loss == loss && last.backup != 0; }
  bool has_a_whole_backup(uint64_t loss) const {
    return has_begun_a_backup(loss) && done.size() == last.parts;
  }

  friend bool operator==(const Loads&, const Loads&) = default;
  void fields(auto& io) { io(last, done, follows_others); }
};

}  // namespace tessera::recovery
