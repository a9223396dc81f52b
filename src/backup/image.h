// The cluster's state at one restore point: the newest entry of each slot, in a chain of files.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>

#include "backup/reader.h"

namespace tessera::backup {

// Files of which each continues from the last point of the one before.
struct Chain {
  std::vector<std::unique_ptr<Reader>> files;
  size_t mark = 0;  // Where it ends, among the points of the last file.

  const Point& point() const { return files.back()->marks().at(mark).point; }
};

class Image {
 public:
  explicit Image(Chain chain);
  // Adds the shards of another part of the same backup, whose chain must end at the same point.
  void add_part(Chain chain);

  const Point& point() const { return point_; }
  uint64_t cluster_id() const { return files_.back()->header().cluster_id; }
  uint64_t bytes() const { return bytes_; }

  // Reads and checks everything, and learns which entries count. The calls below need that. Holdings
  // get their keys' traces only with the cluster's `hash_seed`.
  void verify(unsigned threads, bool show_progress = true, std::optional<uint64_t> hash_seed = {});
  // How many slots hold a key, counting absent keys that remember request ids.
  uint64_t keys() const { return keys_; }
  std::vector<Holdings> take_holdings() && { return std::move(shards_); }

  // Reads the next block, without the entries that were replaced or deleted. Threads may call it at once.
  bool next(Block& block);
  void rewind() { next_ = 0; }
  // The key as it was at the point, with a transaction that had committed taken as finished.
  const Item& item_of(const Entry& entry) const;

 private:
  struct Source {
    const Reader* file;
    const Reader::Place* place;
  };

  static constexpr uint32_t kNowhere = ~uint32_t{0};

  struct Generation {
    uint32_t slots = 0;
    std::vector<Source> moves;  // From the generation before.
    std::vector<uint32_t>
        places;  // For each of its slots, the one that continues it in the latest generation.

    uint32_t place_of(uint32_t slot) const { return slot < places.size() ? places[slot] : kNowhere; }
  };

  void add_blocks(Chain chain);
  void follow_moves();
  // Gives the entries as if they were of their shard's latest generation.
  bool read_next(Block& block);
  bool has_slots() const { return files_.back()->header().version > 1; }

  std::vector<std::unique_ptr<Reader>> files_;
  Point point_;
  std::vector<Source> sources_;
  std::map<std::pair<uint32_t, uint64_t>, Generation> generations_;  // By shard and number.
  uint64_t bytes_ = 0;
  std::atomic<size_t> next_ = 0;
  std::vector<Holdings> shards_;
  uint64_t keys_ = 0;
  std::set<std::pair<uint64_t, uint64_t>> committed_;  // Transactions.
};

}  // namespace tessera::backup
