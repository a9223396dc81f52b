#include "archive/contents.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>

namespace tessera::archiver {

Contents::Contents(Disk& disk, uint64_t cluster_id, uint32_t shard) : disk_(&disk) {
  const std::vector<File> all = find_files(disk, cluster_id, shard);
  const std::span<const File> current = current_files(all);
  for (const File& file : all) {
    if (file.damaged && (current.empty() || file.serial > current.front().serial))
      throw Refusal(file.name + " has a damaged head");
  }
  if (current.empty())
    throw Refusal(folder_of(cluster_id) + " has no whole copy of shard " + std::to_string(shard));
  files_.assign(current.begin(), current.end());
}

bool Contents::is_later_than(const Contents& other) const {
  return std::tie(head().last.author, head().last.number) >
         std::tie(other.head().last.author, other.head().last.number);
}

void Contents::refuse(size_t file, uint64_t offset) const {
  throw Refusal(files_[file].name + " is damaged in the batch at byte " + std::to_string(offset));
}

void Contents::list_batches() {
  for (size_t file = 0; file < files_.size(); ++file) {
    BatchHeader header;
    for (uint64_t offset = kFirstBatchAt; offset < files_[file].head.synced_bytes;
         offset += sizeof header + header.payload_bytes) {
      if (!disk_->read(files_[file].name, offset, mutable_bytes_of(header)) || !header.intact() ||
          (batches_.empty() ? header.mark != BatchHeader::kBeginsBase
                            : header.previous != batches_.back().checksum))
        refuse(file, offset);
      batches_.push_back({file, offset, header.checksum});
    }
  }
}

void Contents::read_all(const Place& place, std::vector<char>& buffer, std::vector<Entry>& entries) const {
  const auto batch = read_batch(*disk_, files_[place.file].name, place.offset, buffer);
  if (!batch || batch->header.checksum != place.checksum || !decode_entries(batch->payload(), entries))
    refuse(place.file, place.offset);
}

void Contents::check() {
  list_batches();
  using Spread = decltype([](const KeyHash& hash) { return hash.low; });
  std::unordered_set<KeyHash, Spread> seen;
  std::vector<char> buffer;
  std::vector<Entry> entries;
  for (Place& place : batches_ | std::views::reverse) {
    read_all(place, buffer, entries);
    for (size_t i = entries.size(); i-- > 0;) {
      const Entry& entry = entries[i];
      // No user knows this seed, so none can make two keys collide.
      if (!seen.emplace(entry.key, head().last.stream).second || (entry.absent && entry.request_ids.empty()))
        continue;
      place.wanted.resize(entries.size());
      place.wanted[i] = true;
      keys_ += entry.absent ? 0 : 1;
    }
    if (!place.wanted.empty()) bytes_ += buffer.size();
  }
  std::erase_if(batches_, [](const Place& place) { return place.wanted.empty(); });
}

void Contents::read(size_t batch, std::vector<char>& buffer, std::vector<Entry>& entries) const {
  read_all(batches_[batch], buffer, entries);
  size_t kept = 0;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (batches_[batch].wanted[i]) entries[kept++] = entries[i];
  }
  entries.resize(kept);
}

}  // namespace tessera::archiver
