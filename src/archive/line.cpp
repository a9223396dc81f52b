#include "archive/line.h"

#include <fmt/format.h>
#include <charconv>
#include <map>
#include <ranges>

#include "archive/file.h"
#include "format/spec.h"

namespace tessera::archiver {
namespace {

constexpr uint64_t kBetweenPastLinesMs = 1000;
constexpr uint64_t kSpanOfPastFileMs = 3'600'000;

struct LineHead {
  uint64_t checksum = 0;
  std::array<char, 8> magic = {'T', 'E', 'S', 'S', 'E', 'R', 'A', 'L'};
  uint64_t serial = 0;
  uint64_t shards = 0;

  uint64_t bytes() const {
    return sizeof(LineHead) + (std::min<uint64_t>(shards, kMaxShards) * sizeof(Line::Shard));
  }
};

// Two take turns, so that a torn one harms nothing.
std::string latest_name(uint64_t cluster_id, uint64_t serial) {
  return fmt::format("{}/line.{}", folder_of(cluster_id), serial % 2);
}

std::string past_name(uint64_t cluster_id, uint64_t began_ms) {
  return fmt::format("{}/past.{}", folder_of(cluster_id), began_ms);
}

std::map<uint64_t, std::string> find_past(std::span<const std::string> names, uint64_t cluster_id) {
  std::map<uint64_t, std::string> files;
  for (const std::string& name : names) {
    if (name == past_name(cluster_id, serial_in(name))) files[serial_in(name)] = name;
  }
  return files;
}

// The next that is sound. A damaged one does not tell its size.
std::optional<Line> read_at(Disk& disk, const std::string& file, uint64_t& offset) {
  for (LineHead head; disk.read(file, offset, mutable_bytes_of(head)); offset += alignof(Line::Shard)) {
    if (head.magic != LineHead{}.magic) continue;
    std::string buffer(head.bytes(), '\0');
    Bytes bytes = buffer;
    std::optional<Line> line = disk.read(file, offset, buffer) ? Line::decode(bytes) : std::nullopt;
    if (!line) continue;
    offset += buffer.size();
    return line;
  }
  return std::nullopt;
}

}  // namespace

const Line::Shard* Line::find(ShardId shard) const {
  const auto found =
      std::ranges::lower_bound(shards, shard, {}, [](const Shard& each) { return each.slice.shard; });
  return found != shards.end() && found->slice.shard == shard ? &*found : nullptr;
}

uint64_t Line::time() const { return shards.empty() ? 0 : std::ranges::max(shards, {}, &Shard::top).top; }

bool Line::is_later_than(const Line& other) const {
  const auto rank = [](const Line& line) {
    uint64_t terms = 0;
    for (const Shard& shard : line.shards) terms += shard.term;
    return std::pair(terms, line.time());
  };
  return rank(*this) > rank(other);
}

std::string Line::encode() const {
  std::string bytes(bytes_of(LineHead{.serial = serial, .shards = shards.size()}));
  bytes += bytes_in(shards);
  store(bytes.data(), checksum(Bytes(bytes).substr(sizeof(uint64_t))));
  return bytes;
}

std::optional<Line> Line::decode(Bytes& bytes) {
  if (bytes.size() < sizeof(LineHead)) return std::nullopt;
  const auto head = load<LineHead>(bytes.data());
  const Bytes all = bytes.substr(0, head.bytes());
  if (all.size() != head.bytes() || head.magic != LineHead{}.magic || head.shards == 0 ||
      head.shards > kMaxShards || head.checksum != checksum(all.substr(sizeof head.checksum)))
    return std::nullopt;
  Line line{.serial = head.serial};
  std::vector<HashSlice> slices;
  for (size_t at = sizeof head; at < all.size(); at += sizeof(Shard))
    slices.push_back(line.shards.emplace_back(load<Shard>(&all[at])).slice);
  if (!cover_roots(slices, slices.front().roots)) return std::nullopt;
  bytes.remove_prefix(all.size());
  return line;
}

bool cover_roots(std::span<const HashSlice> slices, uint32_t roots) {
  uint64_t share = 0;
  for (const HashSlice& slice : slices) {
    if (!is_plausible(slice) || slice.roots != slices.front().roots ||
        (&slice != slices.data() && slice.shard <= (&slice)[-1].shard) ||
        std::ranges::binary_search(slices, slice.child(), {}, &HashSlice::shard))
      return false;
    share += 1U << (kMostSplits - slice.splits);
  }
  return share == uint64_t{roots} << kMostSplits;
}

std::optional<Line> read_line(Disk& disk, uint64_t cluster_id, uint64_t until_ms) {
  const std::vector<std::string> names = disk.list(folder_of(cluster_id));
  std::optional<Line> best;
  const auto consider = [&](std::optional<Line> line) {
    if (!line || line->time() > until_ms) return false;
    if (!best || line->serial > best->serial) best = std::move(line);
    return true;
  };
  for (const uint64_t serial : {0, 1}) {
    const std::string name = latest_name(cluster_id, serial);
    if (uint64_t offset = 0; std::ranges::count(names, name) != 0) consider(read_at(disk, name, offset));
  }
  if (best || until_ms == UINT64_MAX) return best;
  const auto past = find_past(names, cluster_id);
  for (auto file = past.upper_bound(until_ms); file != past.begin() && !best;) {
    const std::string& name = (--file)->second;
    for (uint64_t offset = 0; consider(read_at(disk, name, offset));) {
    }
  }
  return best;
}

bool has_drawn_lines(Disk& disk, uint64_t cluster_id) {
  return !find_past(disk.list(folder_of(cluster_id)), cluster_id).empty();
}

bool has_shard_files(Disk& disk, uint64_t cluster_id) {
  const std::string folder = folder_of(cluster_id);
  return std::ranges::any_of(disk.list(folder),
                             [&](Bytes name) { return name.starts_with(folder + "/shard-"); });
}

Line require_line(Disk& disk, uint64_t cluster_id) {
  if (std::optional<Line> line = read_line(disk, cluster_id)) return std::move(*line);
  const std::string folder = folder_of(cluster_id);
  if (has_drawn_lines(disk, cluster_id)) throw Refusal(folder + " has damaged lines");
  if (!has_shard_files(disk, cluster_id))
    throw Refusal(folder + " is missing or empty, as on a disk that is not mounted");
  return {};
}

Line LineFiles::recover() {
  Line line = read_line(disk_, cluster_id_).value_or(Line());
  if (!line.shards.empty() && !TESSERA_MUTANT(unsynced_line_counts)) store(line);
  return line;
}

void LineFiles::store(const Line& line) {
  const std::string bytes = line.encode();
  disk_.write(latest_name(cluster_id_, line.serial), 0, bytes);
  disk_.sync(latest_name(cluster_id_, line.serial));
  checksums_[line.serial % 2] = load<uint64_t>(bytes.data());
}

bool LineFiles::holds(uint64_t serial) {
  const std::string name = latest_name(cluster_id_, serial);
  disk_.require_in_place(name);
  uint64_t stored = 0;
  return disk_.read(name, 0, mutable_bytes_of(stored)) && stored == checksums_[serial % 2];
}

void LineFiles::write(const Line& line) {
  store(line);
  if (line.time() - past_last_ms_ < kBetweenPastLinesMs) return;
  past_last_ms_ = line.time();
  if (line.time() - past_began_ms_ >= kSpanOfPastFileMs) {
    past_began_ms_ = line.time();
    past_bytes_ = 0;
  }
  const std::string bytes = line.encode();
  disk_.write(past_name(cluster_id_, past_began_ms_), past_bytes_, bytes);
  disk_.sync(past_name(cluster_id_, past_began_ms_));
  past_bytes_ += bytes.size();
}

void LineFiles::forget_before(uint64_t time_ms) {
  auto past = find_past(disk_.list(folder_of(cluster_id_)), cluster_id_);
  for (; past.size() > 1 && std::next(past.begin())->first <= time_ms; past.erase(past.begin()))
    disk_.remove(past.begin()->second);
}

}  // namespace tessera::archiver
