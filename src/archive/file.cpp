#include "archive/file.h"

#include <fmt/format.h>
#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "format/spec.h"

namespace tessera::archiver {
namespace {

void read_head(Disk& disk, File& file) {
  FileHead head;
  const bool intact = disk.read(file.name, 0, mutable_bytes_of(head)) && head.checksum == checksum_of(head) &&
                      head.magic == file.head.magic;
  if (intact && head.version != kVersion) throw Refusal(file.name + " is from another release");
  if (!intact || head.source.cluster_id != file.head.source.cluster_id ||
      head.source.slice.shard != file.head.source.slice.shard) {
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
  if (!header.has(BatchHeader::kEndsBase)) {
    if (!header.has(BatchHeader::kOfBase) && !header.has(BatchHeader::kBeginsBase))
      change_bytes += sizeof header + header.payload_bytes;
    return;
  }
  head.base_bytes = head.synced_bytes - change_bytes;
  head.base_number = header.number;
}

std::string folder_of(uint64_t cluster_id) { return fmt::format("{:016x}", cluster_id); }

uint64_t serial_in(const std::string& name) {
  uint64_t serial = 0;
  std::from_chars(name.data() + (name.rfind('.') + 1), name.data() + name.size(), serial);
  return serial;
}

bool is_plausible(HashSlice slice) {
  return slice.splits <= kMostSplits && slice.roots <= kMaxShards && slice.shard < slice.count();
}

File new_file(const Source& source, uint64_t serial) {
  return {.serial = serial,
          .name = fmt::format("{}/shard-{}.{}", folder_of(source.cluster_id), uint32_t{source.slice.shard},
                              serial),
          .head = {.source = source}};
}

std::vector<File> find_files(Disk& disk, uint64_t cluster_id, ShardId shard) {
  std::vector<File> files;
  for (const std::string& name : disk.list(folder_of(cluster_id))) {
    File file = new_file({.cluster_id = cluster_id, .slice = {.shard = shard}}, serial_in(name));
    if (file.name != name) continue;
    read_head(disk, file);
    files.push_back(std::move(file));
  }
  std::ranges::sort(files, {}, &File::serial);
  return files;
}

std::span<const File> current_files(std::span<const File> files) {
  for (size_t i = files.size(); i-- > 0;) {
    if (files[i].head.base_bytes != 0) return files_from(files, files[i].head.last.stream, UINT64_MAX);
  }
  return {};
}

std::span<const File> files_from(std::span<const File> files, uint64_t stream, uint64_t pass) {
  for (size_t first = files.size(); first-- > 0;) {
    const FileHead& head = files[first].head;
    if (head.last.stream != stream || head.base_bytes == 0 || head.base_number > pass) continue;
    size_t count = 1;
    while (first + count < files.size() && files[first + count].head.last.stream == stream) ++count;
    return files.subspan(first, count);
  }
  return {};
}

uint64_t first_base_of(std::span<const File> files, uint64_t stream) {
  for (const File& file : files) {
    if (file.head.base_bytes != 0 && file.head.last.stream == stream) return file.head.base_number;
  }
  return 0;
}

std::optional<Batch> read_batch(Disk& disk, const std::string& file, uint64_t offset,
                                std::vector<char>& buffer) {
  BatchHeader header;
  if (!disk.read(file, offset, mutable_bytes_of(header)) || !header.intact()) return std::nullopt;
  buffer.resize(sizeof header + header.payload_bytes);
  return disk.read(file, offset, buffer) ? parse_batch(bytes_in(buffer)) : std::nullopt;
}

}  // namespace tessera::archiver
