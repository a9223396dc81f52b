#include "archive/file.h"

#include <fmt/format.h>
#include <algorithm>
#include <charconv>

#include "base/check.h"

namespace tessera::archiver {
namespace {

void read_head(Disk& disk, File& file) {
  FileHead head;
  const bool intact = disk.read(file.name, 0, mutable_bytes_of(head)) && head.checksum == checksum_of(head) &&
                      head.magic == file.head.magic;
  if (intact && head.version != kVersion) throw Refusal(file.name + " is from a later release");
  if (!intact || head.source.cluster_id != file.head.source.cluster_id ||
      head.source.shard != file.head.source.shard) {
    // No batch is written before the head has been synced.
    char byte = 0;
    file.damaged = disk.read(file.name, kFirstBatchAt, {&byte, 1});
    return;
  }
  file.head = head;
  std::vector<char> buffer;
  while (const auto batch = read_batch(disk, file.name, file.head.synced_bytes, buffer)) {
    if (batch->header.previous != file.head.last.checksum) break;
    TESSERA_PROBE("batch found behind a file's head");
    file.add(batch->header);
  }
}

}  // namespace

void File::add(const BatchHeader& header) {
  head.last = header;
  head.synced_bytes += sizeof header + header.payload_bytes;
  if (header.mark == BatchHeader::kEndsBase) head.base_bytes = head.synced_bytes;
}

std::string folder_of(uint64_t cluster_id) { return fmt::format("{:016x}", cluster_id); }

File new_file(const Source& source, uint64_t serial) {
  return {.serial = serial,
          .name = fmt::format("{}/shard-{}.{}", folder_of(source.cluster_id), source.shard, serial),
          .head = {.source = source}};
}

std::vector<File> find_files(Disk& disk, uint64_t cluster_id, uint32_t shard) {
  std::vector<File> files;
  for (const std::string& name : disk.list(folder_of(cluster_id))) {
    uint64_t serial = 0;
    std::from_chars(name.data() + (name.rfind('.') + 1), name.data() + name.size(), serial);
    File file = new_file({.cluster_id = cluster_id, .shard = shard}, serial);
    if (file.name != name) continue;
    read_head(disk, file);
    files.push_back(std::move(file));
  }
  std::ranges::sort(files, {}, &File::serial);
  return files;
}

std::span<const File> current_files(std::span<const File> files) {
  size_t first = files.size();
  while (first > 0 && files[first - 1].head.base_bytes == 0) --first;
  if (first-- == 0) return {};
  size_t count = 1;
  while (first + count < files.size() &&
         files[first + count].head.last.stream == files[first].head.last.stream)
    ++count;
  return files.subspan(first, count);
}

std::optional<Batch> read_batch(Disk& disk, const std::string& file, uint64_t offset,
                                std::vector<char>& buffer) {
  BatchHeader header;
  if (!disk.read(file, offset, mutable_bytes_of(header)) || !header.intact()) return std::nullopt;
  buffer.resize(sizeof header + header.payload_bytes);
  return disk.read(file, offset, buffer) ? parse_batch(bytes_in(buffer)) : std::nullopt;
}

}  // namespace tessera::archiver
