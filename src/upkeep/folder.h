// Keeps a shard's log short: it folds closed chunks into stripes, and cuts clients that leave one open.
#pragma once

#include "upkeep/chunks.h"
#include "upkeep/pacer.h"
#include "upkeep/packer.h"

namespace tessera {

class Folder {
 public:
  Folder(Tenure& tenure, SegmentTable& segments, Extents& extents)
      : tenure_(tenure),
        segments_(segments),
        packer_(tenure, segments, extents, tenure.report().folded_bytes, Packer::Reserve::kLeave) {}

  // Reads the chunk tables, cuts stale owners, and frees what needs no folding.
  Task<bool> poll();
  // The home's chunk table and call word, as the last poll saw them.
  const ChunkTable& chunk_table() const { return home().table; }
  Word call() const { return call_; }
  Time next_poll() const { return next_poll_; }

  // Whether chunks have waited long enough, or the log is filling.
  bool due() const;
  // The first part of a fold, which only reads, and so may run beside cleaning.
  Task<> fetch();
  // Whether a writer waits for a run of the log that it has reserved.
  bool awaited() const { return signs_.reservation.ticket != 0 && due(); }
  Task<Packer::Result> fold();
  Time last_write() const { return last_write_; }

 private:
  struct Watch {
    ChunkTable table;
    ChunkTable previous;
    std::vector<Time> since;  // When each entry was first seen as it is.
  };

  Task<bool> watch(const Copy& copy);
  Task<bool> free_leftovers();
  void free_entry(Round& round, const Copy& copy, uint32_t unit);
  Task<Packer::Result> fold_from(const Copy& copy, std::span<const uint32_t> heads);
  Task<Packer::Result> move_records(bool repair);
  const Copy& source_of(std::span<const uint32_t> heads) const;
  void schedule_poll();
  Task<bool> watch_home();
  uint64_t free_bytes() const;
  void pace_writers();
  uint64_t chunk_bytes(uint32_t head) const;
  const Watch& home() const { return watches_.at(tenure_.home().salt); }

  Tenure& tenure_;
  SegmentTable& segments_;
  Packer packer_;
  uint32_t epoch_ = 0;
  std::map<uint64_t, Watch> watches_;  // By the copy's salt.
  std::vector<uint32_t> closed_;       // The home's closed chunks, the oldest last.
  uint64_t closed_bytes_ = 0;
  uint64_t taken_bytes_ = 0;  // Since the poll before.
  Time polled_at_;
  Time cut_at_;
  int cuts_in_a_row_ = 0;
  Time next_poll_;
  Time last_write_;
  Time flooded_until_;
  LogSigns signs_;
  Word call_;
  Pacer pacer_;
  bool folded_ = false;          // Since the last poll.
  std::vector<uint32_t> heads_;  // Of the chunks that the next fold takes.
  std::vector<ChunkBytes> chunks_;
  bool fetched_ = false;
  Scratch scratch_;
};

}  // namespace tessera
