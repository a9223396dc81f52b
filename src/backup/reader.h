// Reads a backup file, and checks every byte of it. Whatever is wrong with the file throws a Failure.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

#include "backup/format.h"
#include "net/descriptor.h"

namespace tessera::backup {

// With so many, keys spread as evenly as in a random order. See journal/bugs/restore-outgrows-its-index.md.
constexpr uint32_t kMixingPasses = 4;
// A block with fewer is read only once. Beside values of that size, an index takes next to no room.
constexpr uint32_t kLeastEntriesToMix = 128;

// Reads some of a block's bytes from its file again. Any thread may call it while its source lasts.
using Reread = std::function<void(uint64_t offset, MutableBytes into)>;

struct Block {
  std::vector<char> bytes;
  std::vector<Entry> entries;  // They point into `bytes`.
  uint64_t file_bytes = 0;     // Their share of the file.
  Reread reread;               // It is empty if they point elsewhere.
};

// What a restore takes its keys from.
class Source {
 public:
  virtual uint64_t file_bytes() const = 0;
  // Threads may call it at once.
  virtual bool next(Block& block) = 0;
  // Whether a key that it has as absent may replace one that is present.
  virtual bool deletes() const { return false; }
  // Null unless it is one part of a backup, whose heads name pages in all. It may take long.
  virtual Source* pages_of_all_parts() = 0;

 protected:
  ~Source() = default;
};

class Reader final : public Source {
 public:
  // A file lists keys in the order of their buckets. Inserted like that, they crowd an index that held them
  // with ease. kMixed goes through the file several times instead, and takes a part of each block each time.
  enum class Order { kOfFile, kMixed };

  explicit Reader(const std::filesystem::path& path);

  const FileHeader& header() const { return header_; }
  uint64_t file_bytes() const override { return file_bytes_; }
  Source* pages_of_all_parts() override { return nullptr; }

  // The rest are for kScanFormat. The file is sound once each thread has got false.
  bool next(Block& block) override;
  // Starts again in the same file, even if another has taken its name.
  void rewind(Order order = Order::kOfFile);

 private:
  struct Visit {
    BlockHeader header;
    uint64_t offset;
    uint64_t entries;  // Of the file, up to the end of this block.
    uint32_t part;
    uint32_t parts;
  };

  std::optional<Visit> next_visit();
  [[noreturn]] void refuse_block(uint64_t offset) const;
  void read(uint64_t offset, MutableBytes into) const;
  [[noreturn]] void refuse(const std::string& why) const;

  std::string name_;
  net::Descriptor file_;
  uint64_t file_bytes_ = 0;
  FileHeader header_;

  std::mutex mutex_;
  uint64_t offset_ = sizeof(FileHeader);
  uint64_t entries_ = 0;
  uint32_t pass_ = 0;
  uint32_t passes_ = 1;
};

}  // namespace tessera::backup
