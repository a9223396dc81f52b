// Judges a backup at one instant by what it has written: each head must have all its pages there. A loss can
// leave a head without them. Each part has only some of a collection's pages, so the first judges for all.
#pragma once

#include <map>
#include <mutex>

#include "archive/collector.h"

namespace tessera::backup {

// Any thread may call it.
class PageCensus {
 public:
  // For all of a collector's output, which no two threads give for one shard at once.
  void note(ShardId shard, const archiver::BatchHeader& header, Bytes payload);
  // Counts what this part's shards had at the instant, which was at that time.
  void close(std::span<const archiver::TakenShard> taken, int64_t time_ms);

  // A later part sends its count to the first, and yields whether that has it.
  Task<bool> report(Env& env, const Secret& secret, std::string first_part, uint32_t part);
  Task<> hear_report(archiver::Pipe& pipe);
  size_t parts_heard();

  // The collections that lack a page.
  std::vector<std::string> find_broken();

 private:
  struct Level {
    uint64_t low = 0;
    uint64_t high = 0;
    uint64_t pages = 0;

    void fields(auto& io) { io(low, high, pages); }
  };
  struct Head {
    std::string name;
    int64_t expires_at_ms = 0;
    std::vector<Level> levels;

    void fields(auto& io) { io(name, expires_at_ms, levels); }
  };
  struct Count {
    uint32_t part = 0;
    std::vector<Head> heads;
    std::vector<Level> found;  // A level may have an entry for each shard.

    void fields(auto& io) { io(part, heads, found); }
  };
  using LevelId = std::pair<uint64_t, uint64_t>;
  struct Shard {
    uint64_t stream = 0;
    std::map<std::string, Head, std::less<>> heads;
    std::map<LevelId, std::vector<bool>> pages;
    std::map<std::pair<uint64_t, uint64_t>, Count> instants;  // Of the last round, by that and the stream.

    void note(const archiver::Entry& entry);
    Count count() const;
  };

  std::mutex mutex_;
  std::map<ShardId, Shard> shards_;
  Count own_;
  std::map<uint32_t, Count> heard_;
};

// Throws the Failure that names them, unless there are none.
void refuse_lost_collections(std::vector<std::string> names);

}  // namespace tessera::backup
