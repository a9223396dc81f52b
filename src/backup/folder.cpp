#include "backup/folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <ranges>
#include <regex>

#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/writer.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;

// A restore reads fewer bytes of changes than this in no time.
constexpr uint64_t kLeastMergedBytes = 256 * kMiB;

constexpr const char* kFileName = R"((\d{10})\.(backup|changes))";

// The number of the file's points that are no later than `time_ms`.
size_t count_points(const Reader& file, int64_t time_ms) {
  size_t count = file.marks().size();
  while (count > 0 && file.marks()[count - 1].point.time_ms > time_ms) --count;
  return count;
}

std::unique_ptr<Image> open_folder(const Folder& folder, int64_t time_ms) {
  const uint32_t parts = std::max(folder.part_count(), 1U);
  if (parts > 1) {
    const std::vector<int64_t> times = folder.point_times();
    const auto later = std::ranges::upper_bound(times, time_ms);
    if (later == times.begin())
      throw Failure(TESSERA_INVALID, "the parts have no such restore point in common");
    time_ms = *std::prev(later);
  }
  const auto chain_of = [&](uint32_t index) {
    return Folder(folder.part_path(index, parts)).chain(time_ms, UINT64_MAX);
  };
  auto image = std::make_unique<Image>(chain_of(0));
  for (uint32_t index = 1; index < parts; ++index) image->add_part(chain_of(index));
  return image;
}

}  // namespace

std::unique_ptr<Image> open_image(const fs::path& path, std::optional<int64_t> time_ms) {
  if (std::error_code absent; path != "-" && fs::is_directory(path, absent))
    return open_folder(Folder(path), time_ms.value_or(INT64_MAX));
  std::vector<std::unique_ptr<Reader>> files;
  const Reader& file = *files.emplace_back(std::make_unique<Reader>(path));
  if (file.header().kind != FileKind::kWhole)
    throw Failure(TESSERA_INVALID, file.name() + " is one part of a continuous backup. Name its folder");
  if (time_ms && count_points(file, *time_ms) == 0)
    throw Failure(TESSERA_INVALID, file.name() + " was taken after " + time_text(*time_ms));
  return std::make_unique<Image>(Chain{std::move(files), 0});
}

fs::path Folder::path_of(uint64_t number, FileKind kind) const {
  return path_ / fmt::format("{:010}.{}", number, kind == FileKind::kWhole ? "backup" : "changes");
}

std::map<Folder::Name, uint64_t> Folder::list() const {
  const std::regex pattern(kFileName);
  std::map<Name, uint64_t> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    std::smatch parts;
    std::error_code removed;
    if (!std::regex_match(name, parts, pattern)) continue;
    const uint64_t bytes = entry.file_size(removed);
    if (!removed)
      files[{std::stoull(parts[1]), parts[2] == "backup" ? FileKind::kWhole : FileKind::kChanges}] = bytes;
  }
  return files;
}

uint64_t Folder::last_number() const {
  const auto files = list();
  return files.empty() ? 0 : files.rbegin()->first.first;
}

Chain Folder::chain(int64_t time_ms, uint64_t number) const {
  const auto names = list();
  const auto open = [&](FileKind kind) { return std::make_unique<Reader>(path_of(number, kind)); };
  std::vector<std::unique_ptr<Reader>> files;  // The newest first.
  size_t points = 0;
  for (number = std::min(number, last_number()); names.begin() != names.lower_bound({number + 1, {}});
       --number) {
    for (const FileKind kind : {FileKind::kWhole, FileKind::kChanges}) {
      if (points > 0 || !names.contains({number, kind})) continue;
      auto file = open(kind);
      // A file gets its name with its first point, so only damage leaves it with none.
      if (file->marks().empty()) throw Failure(TESSERA_INVALID, file->name() + " is damaged near its start");
      points = count_points(*file, time_ms);
      if (points > 0) files.push_back(std::move(file));
    }
    if (points > 0 || number == 0) break;
  }
  if (points == 0) {
    throw Failure(TESSERA_INVALID, path_.string() + " has no restore point" +
                                       (time_ms == INT64_MAX ? "" : " as early as " + time_text(time_ms)));
  }
  while (const uint64_t wanted = files.back()->header().follows) {
    --number;
    const Reader& file = *files.emplace_back(
        open(names.contains({number, FileKind::kWhole}) ? FileKind::kWhole : FileKind::kChanges));
    if (file.marks().empty() || file.marks().back().point.id != wanted)
      throw Failure(TESSERA_INVALID,
                    file.name() + " is damaged, or is not the file that the next one continues");
  }
  std::ranges::reverse(files);
  return {std::move(files), points - 1};
}

std::vector<int64_t> Folder::point_times() const {
  std::set<int64_t> times;
  for (uint32_t index = 0, count = part_count(); index < count; ++index) {
    const fs::path part = part_path(index, count);
    if (!fs::is_directory(part)) throw Failure(TESSERA_INVALID, part.string() + " is missing");
    const std::vector<int64_t> own = Folder(part).point_times();
    if (index == 0) times.insert(own.begin(), own.end());
    std::erase_if(times, [&](int64_t time) { return !std::ranges::binary_search(own, time); });
  }
  for (const auto& [name, bytes] : list()) {
    const Reader file(path_of(name.first, name.second));
    for (const Reader::Mark& mark : file.marks()) times.insert(mark.point.time_ms);
  }
  return {times.begin(), times.end()};
}

uint32_t Folder::part_count() const {
  const std::regex pattern(R"(part-\d+-of-([2-9]|[1-9]\d{1,3}))");
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    if (std::smatch parts; std::regex_match(name, parts, pattern)) return std::stoi(parts[1]);
  }
  return 0;
}

fs::path Folder::part_path(uint32_t index, uint32_t count) const {
  return count == 1 ? path_ : path_ / fmt::format("part-{}-of-{}", index + 1, count);
}

net::Descriptor Folder::lock() const {
  net::Descriptor folder(net::or_throw(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                       "cannot open " + path_.string()));
  if (::flock(folder.get(), LOCK_EX | LOCK_NB) != 0)
    throw Failure(TESSERA_CONFLICT, "another backup is writing to " + path_.string());
  return folder;
}

void Folder::remove_partial_files() const {
  const std::regex pattern(std::string(kFileName) + R"(\.partial-\w{6})");
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (std::regex_match(entry.path().filename().string(), pattern)) fs::remove(entry);
  }
}

bool Folder::wants_merge(uint64_t number, int64_t keep_ms) const {
  if (fs::exists(path_of(number, FileKind::kWhole))) return false;
  const auto files = list();
  uint64_t changed_bytes = 0;
  for (const auto& [name, bytes] : files | std::views::reverse) {
    if (name.first > number) continue;
    if (!files.contains({name.first, FileKind::kWhole})) {
      changed_bytes += bytes;
    } else if (name.second == FileKind::kWhole) {
      const auto begun = [&](uint64_t which, FileKind kind) {
        return Reader(path_of(which, kind)).header().started_at_ms;
      };
      return changed_bytes > std::max(bytes, kLeastMergedBytes) ||
             begun(number, FileKind::kChanges) - begun(name.first, FileKind::kWhole) > keep_ms / 4;
    }
  }
  return true;
}

void Folder::merge(uint64_t number, unsigned threads) const {
  const std::unique_ptr<Image> state = std::make_unique<Image>(chain(INT64_MAX, number));
  state->verify(threads, false);
  Writer file(path_of(number, FileKind::kWhole),
              {.started_at_ms = state->point().time_ms, .cluster_id = state->cluster_id()});
  Crew crew("", 0);
  crew.run(threads, [&] {
    BlockBuilder kept;
    for (Block block; !crew.stopping() && state->next(block); file.check()) {
      if (block.shard != kept.shard() || block.generation != kept.generation()) {
        file.append(kept);
        kept = BlockBuilder(block.shard, block.generation);
      }
      for (const Entry& entry : block.entries) {
        kept.add(entry);
        if (kept.full()) file.append(kept);
      }
    }
    file.append(kept);
  });
  file.mark(state->point());
  file.finish();
}

void Folder::remove_files_before(int64_t time_ms) const {
  const auto files = list();
  std::optional<Name> base;
  for (const auto& [name, bytes] : files) {
    if (name.second != FileKind::kWhole) continue;
    if (Reader(path_of(name.first, name.second)).marks()[0].point.time_ms > time_ms) break;
    base = name;
  }
  // The newest first, so that a crash leaves no file without those that it continues.
  for (const auto& [name, bytes] : files | std::views::reverse) {
    if (base && name.first <= base->first && name != base) fs::remove(path_of(name.first, name.second));
  }
}

}  // namespace tessera::backup
