#include "archive/undone.h"

#include <fmt/ranges.h>
#include <map>

namespace tessera::archiver {
namespace {

// Two archivers that keep up draw their lines at different times.
constexpr uint64_t kCopiesDifferByMs = 2000;

class Aftermath {
 public:
  Aftermath(uint64_t cluster_id, const Line& past, const Cut& cut, const KeyFilter& goes_back)
      : cluster_id_(cluster_id), past_(past), cut_(cut), goes_back_(goes_back) {}

  void read_copy(Disk& disk) {
    for (const Line::Shard& now : read_line(disk, cluster_id_).value_or(Line()).shards) {
      const ShardId shard = now.slice.shard;
      const Line::Shard* then = past_.find(shard);
      const uint64_t start = then != nullptr ? then->start : 0;
      const std::vector<File> files = find_files(disk, cluster_id_, shard);
      bool is_entangled = now.entangled != 0;
      for (const File& file : files) {
        if (file.damaged || file.head.last.number <= start) continue;
        is_entangled = is_entangled || file.head.last.has(BatchHeader::kEntangled);
        read_file(disk, file, start);
      }
      const uint64_t base = first_base_of(files, now.stream);
      const bool is_whole =
          then != nullptr && base != 0 && base <= then->top && std::ranges::none_of(files, &File::damaged);
      Reached& reached = reached_[shard];
      reached.any = std::max(reached.any, now.top);
      if (is_whole || !is_entangled) reached.with_no_gap = std::max(reached.with_no_gap, now.top);
    }
  }

  std::vector<std::string> tell() const {
    std::vector<std::string> tears;
    if (!others_.empty())
      tears.push_back(fmt::format("later transactions with {} would be undone only in part", others_));
    std::vector<uint32_t> gaps;
    for (const auto& [shard, reached] : reached_) {
      if (reached.with_no_gap + kCopiesDifferByMs < reached.any) gaps.push_back(shard);
    }
    if (!gaps.empty()) {
      tears.push_back(fmt::format(
          "the files of shards {} have a gap since then, so a later transaction may be undone only in part",
          gaps));
    }
    return tears;
  }

 private:
  // The last passes of a shard's copies.
  struct Reached {
    uint64_t any = 0;
    uint64_t with_no_gap = 0;
  };

  void read_file(Disk& disk, const File& file, uint64_t start) {
    std::vector<char> buffer;
    std::vector<Entry> entries;
    Place place{std::make_shared<const std::string>(file.name), kFirstBatchAt};
    for (; place.offset < file.head.synced_bytes;
         place.offset += sizeof place.header + place.header.payload_bytes) {
      const BatchHeader& header = place.header;
      if (!disk.read(file.name, place.offset, mutable_bytes_of(place.header)) || !header.intact())
        throw Refusal(file.name + " is damaged");
      if (header.number <= start || !header.has(BatchHeader::kEntangled)) continue;
      if (!decode_entries(read_payload(disk, place, buffer), entries))
        throw Refusal(file.name + " is damaged");
      for (const Entry& entry : entries) note(entry);
    }
  }

  void note(const Entry& anchor) {
    for (const Decision& decision : Guard::decode(anchor.extensions).value_or(Guard{}).decisions) {
      if (cut_.decided.contains(decision.id.word)) continue;
      std::vector<Bytes> keys = split_keys(decision.keys);
      keys.push_back(anchor.key);
      if (std::erase_if(keys, goes_back_) != 0) others_.insert(keys.begin(), keys.end());
    }
  }

  uint64_t cluster_id_;
  const Line& past_;
  const Cut& cut_;
  const KeyFilter& goes_back_;
  std::map<uint32_t, Reached> reached_;
  std::set<std::string, std::less<>> others_;
};

}  // namespace

std::vector<std::string> find_half_undone(std::span<const NamedDisk> disks, uint64_t cluster_id,
                                          const Line& past, const Cut& cut, const KeyFilter& goes_back) {
  Aftermath aftermath(cluster_id, past, cut, goes_back);
  std::optional<Refusal> trouble;
  bool has_read_one = false;
  for (const NamedDisk& each : disks) {
    try {
      aftermath.read_copy(*each.disk);
      has_read_one = true;
    } catch (const Refusal& refusal) {
      trouble = refusal;
    }
  }
  if (trouble && !has_read_one)
    return {fmt::format("{}, so a later transaction may be undone only in part", trouble->what())};
  return aftermath.tell();
}

}  // namespace tessera::archiver
