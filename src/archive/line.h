// A line: four passes of each shard, between which a restore finds a cut that splits no transaction. It also
// says which shards there are, and which of their streams count. See "The archive" in docs/protocol.md.
#pragma once

#include <array>
#include <atomic>

#include "archive/disk.h"
#include "archive/messages.h"

namespace tessera::archiver {

struct Line {
  struct Shard {
    HashSlice slice;
    uint32_t entangled = 0;
    uint64_t term = 0;
    uint64_t stream = 0;
    // Every floor began after every start had ended, and every ceiling after every floor. The top follows the
    // shard's own ceiling.
    uint64_t start = 0;
    uint64_t floor = 0;
    uint64_t ceiling = 0;
    uint64_t top = 0;
    uint64_t last_batch = 0;  // The number of a batch that was on disk.

    static constexpr std::array kPasses{&Shard::start, &Shard::floor, &Shard::ceiling, &Shard::top};
    friend bool operator==(const Shard&, const Shard&) = default;
  };

  uint64_t serial = 0;
  std::vector<Shard> shards;  // In the order of their numbers.

  const Shard* find(ShardId shard) const;
  // In the cluster's Unix milliseconds.
  uint64_t time() const;
  // Of lines of two archivers.
  bool is_later_than(const Line& other) const;

  std::string encode() const;
  // Takes a whole line off the front.
  static std::optional<Line> decode(Bytes& bytes);
};

// Whether these slices, in the order of their shards, hold each key of so many roots just once.
bool cover_roots(std::span<const HashSlice> slices, uint32_t roots);

// The latest on that disk, or the latest of those from no later than that time. Of the past there is about
// one for each second.
std::optional<Line> read_line(Disk& disk, uint64_t cluster_id, uint64_t until_ms = UINT64_MAX);

// If so, and read_line() finds none, the disk is damaged.
bool has_drawn_lines(Disk& disk, uint64_t cluster_id);

bool has_shard_files(Disk& disk, uint64_t cluster_id);

// The latest, or an empty one if the archiver is still getting its first bases. It throws a Refusal if the
// archiver may have had a line: a folder with no batch may be that of a disk which is not mounted.
Line require_line(Disk& disk, uint64_t cluster_id);

class LineFiles {
 public:
  LineFiles(Disk& disk, uint64_t cluster_id) : disk_(disk), cluster_id_(cluster_id) {}

  // The latest, or an empty one. It syncs that again, since a write may have stopped short of its sync.
  Line recover();
  // Returns once the disk has synced it. Its serial must follow that of the last one.
  void write(const Line& line);
  // Whether the disk still has the last line that was given that one's file. Any thread may ask, and may get
  // a false no while a write is under way.
  bool holds(uint64_t serial);
  void forget_before(uint64_t time_ms);

 private:
  void store(const Line& line);

  Disk& disk_;
  uint64_t cluster_id_;
  std::array<std::atomic<uint64_t>, 2> checksums_{};
  uint64_t past_began_ms_ = 0;  // Of the file to which it adds.
  uint64_t past_bytes_ = 0;
  uint64_t past_last_ms_ = 0;
};

}  // namespace tessera::archiver
