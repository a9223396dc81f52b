// Reads one backup file. Whatever is wrong with the file throws a Failure.
#pragma once

#include <filesystem>

#include "follower/blocks.h"
#include "net/descriptor.h"

namespace tessera::backup {

struct Block {
  ShardId shard{};
  uint64_t generation = 0;
  std::vector<char> bytes;
  std::vector<Entry> entries;  // They point into `bytes`.
  std::vector<Move> moves;
};

class Reader {
 public:
  struct Place {
    uint64_t offset;
    BlockHeader header;
  };
  struct Mark {
    Point point;
    size_t blocks;  // How many blocks of entries or moves come before it.
  };

  // Finds the file's blocks and restore points. The path "-" stands for standard input, which is copied to a
  // temporary file, because a restore reads everything twice.
  explicit Reader(const std::filesystem::path& path);

  const std::string& name() const { return name_; }
  const FileHeader& header() const { return header_; }
  const std::vector<Place>& blocks() const { return blocks_; }
  const std::vector<Mark>& marks() const { return marks_; }

  // Reads a block of entries or moves, and checks every byte of it. Threads may call it at once.
  void read(const Place& place, Block& block) const;

 private:
  void read_header();
  bool find_next_block(uint64_t& offset);
  bool read_payload(const Place& place, std::vector<char>& bytes, Bytes& payload) const;
  void read_bytes(uint64_t offset, MutableBytes into) const;
  [[noreturn]] void refuse(const std::string& why) const;

  std::string name_;
  net::Descriptor file_;
  uint64_t file_bytes_ = 0;
  FileHeader header_;
  std::vector<Place> blocks_;
  std::vector<Mark> marks_;
  uint64_t entries_ = 0;
  bool has_end_ = false;  // A file of changes has none while it is written, or after its writer has crashed.
};

}  // namespace tessera::backup
