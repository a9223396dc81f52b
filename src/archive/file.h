// An archiver's file: a head, and then batches of one stream, of which the first begins a base.
#pragma once

#include <array>

#include "archive/disk.h"
#include "archive/messages.h"

namespace tessera::archiver {

constexpr uint64_t kFirstBatchAt = 4096;

// It is synced after the batches, and before they are confirmed. So before `synced_bytes` a bad batch is
// damaged, and behind them it is the torn end of the file.
struct FileHead {
  uint64_t checksum = 0;
  std::array<char, 8> magic = {'T', 'E', 'S', 'S', 'E', 'R', 'A', 'A'};
  uint64_t version = kVersion;
  Source source;
  uint64_t synced_bytes = kFirstBatchAt;
  uint64_t base_bytes = 0;   // 0 until its base has ended, and then that without the changes in between.
  uint64_t base_number = 0;  // Of the batch that ends it.
  BatchHeader last;
};

struct File {
  uint64_t serial = 0;  // It rises with each file of a shard.
  std::string name;
  FileHead head;
  bool damaged = false;       // Then the head means nothing.
  uint64_t change_bytes = 0;  // Of the passes that this process has added.

  // Moves the head past the next batch.
  void add(const BatchHeader& header);
};

std::string folder_of(uint64_t cluster_id);
// This file exists once the cluster has been backed up.
inline std::string backed_up_name(uint64_t cluster_id) { return folder_of(cluster_id) + "/backed-up"; }
// The number behind the name's last dot.
uint64_t serial_in(const std::string& name);
bool is_plausible(HashSlice slice);
File new_file(const Source& source, uint64_t serial);
// The shard's files in their order. Each head is brought up to the last whole batch.
std::vector<File> find_files(Disk& disk, uint64_t cluster_id, ShardId shard);
// The last with a whole base, and those that go on with its stream.
std::span<const File> current_files(std::span<const File> files);
// The same for one stream, of whose bases only those count that had ended by that pass.
std::span<const File> files_from(std::span<const File> files, uint64_t stream, uint64_t pass);
// The number at which the stream's oldest base ended, or 0.
uint64_t first_base_of(std::span<const File> files, uint64_t stream);
// Empty unless a whole batch lies there. It points into `buffer`.
std::optional<Batch> read_batch(Disk& disk, const std::string& file, uint64_t offset,
                                std::vector<char>& buffer);

}  // namespace tessera::archiver
