// The state of each key of one shard, as the batches of one stream give it.
#pragma once

#include "archive/cut.h"
#include "archive/file.h"
#include "archive/line.h"

namespace tessera::archiver {

// Where a batch lies.
struct Place {
  std::shared_ptr<const std::string> file;
  uint64_t offset = 0;
  BatchHeader header;
};

// Whatever is wrong with the files throws a Refusal that names the file.
//
// Those of files that go on with one stream, of which the first begins a base. It reads only their headers.
std::vector<Place> list_batches(Disk& disk, std::span<const File> files);
// The batch's payload, which points into `buffer`.
Bytes read_payload(Disk& disk, const Place& place, std::vector<char>& buffer);

class Contents {
 public:
  // Reads every batch, and finds the entries that no later one replaces. That takes about 40 bytes of memory
  // for each key, and afterwards a bit for each entry. Whatever lies behind the start of `line` goes into
  // histories(), and so do the keys with guards. Of the others it passes over those that are not `wanted`.
  Contents(Disk& disk, std::vector<Place> batches, const std::optional<Line::Shard>& line,
           const KeyFilter& wanted);

  const Histories& histories() const { return *histories_; }
  const BatchHeader& last() const { return batches_.back().header; }
  // Reads every entry of the batches after that pass.
  void for_each_after(uint64_t pass, const std::function<void(const Entry&, const BatchHeader&)>& take) const;
  // Adds the decisions that these keys have ever had in the stream.
  void find_decisions(const std::set<Bytes>& anchors, Decided& decided) const;

  // The rest leave out histories(), and count only the batches that have a wanted entry.
  size_t batches() const { return kept_.size(); }
  uint64_t keys() const { return keys_; }
  uint64_t bytes() const { return bytes_; }
  // How many of the batch's entries are in the order of the index.
  size_t sorted_entries(size_t batch) const;
  // Gives those entries of one batch, but no key that is absent and has no request ids.
  void read(size_t batch, std::vector<char>& buffer, std::vector<Entry>& entries) const;
  // Reads some of the bytes that read() puts in its buffer, and does not check them.
  void read_part(size_t batch, uint64_t offset, MutableBytes into) const;

 private:
  struct Kept {
    size_t batch;
    std::vector<bool> entries;
  };

  void read_all(const Place& place, std::vector<char>& buffer, std::vector<Entry>& entries) const;
  void gather_recent(const Line::Shard& line);
  void find_latest(uint64_t start, const KeyFilter& wanted);
  bool joins_a_history(const Entry& entry);

  Disk* disk_;
  std::vector<Place> batches_;
  std::vector<Kept> kept_;
  std::unique_ptr<Histories> histories_ = std::make_unique<Histories>();
  uint64_t keys_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tessera::archiver
