#include "backup/archive_source.h"

#include <fmt/ranges.h>

#include <charconv>
#include <set>

#include "backup/crew.h"
#include "backup/failure.h"
#include "format/spec.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;
using archiver::Contents;
using archiver::Refusal;

std::optional<uint64_t> cluster_named(const std::string& name) {
  uint64_t id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id, 16);
  return name == archiver::folder_of(id) ? std::optional(id) : std::nullopt;
}

}  // namespace

ArchiveSource::ArchiveSource(const std::vector<std::string>& folders) {
  std::set<uint64_t> clusters;
  for (const std::string& folder : folders) {
    if (!fs::is_directory(folder)) throw Failure(TESSERA_INVALID, folder + " is not a folder");
    const fs::path path = fs::canonical(folder);
    const std::optional<uint64_t> named = cluster_named(path.filename());
    disks_.emplace_back(named ? path.parent_path() : path, FolderDisk::Access::kRead);
    if (named) clusters.insert(*named);
    for (const fs::directory_entry& each : fs::directory_iterator(path)) {
      if (const auto inside = cluster_named(each.path().filename())) clusters.insert(*inside);
    }
  }
  if (clusters.empty()) throw Failure(TESSERA_INVALID, "there is no archive in " + folders.front());
  if (clusters.size() > 1) {
    throw Failure(TESSERA_INVALID,
                  fmt::format("there are archives of the clusters {:016x}; name the folders of one",
                              fmt::join(clusters, ", ")));
  }
  cluster_id_ = *clusters.begin();
  shards_.resize(count_shards());
}

uint32_t ArchiveSource::count_shards() {
  std::string trouble = "no file has a sound head";
  for (FolderDisk& disk : disks_) {
    try {
      const uint32_t shards = Contents(disk, cluster_id_, 0).head().source.shards;
      if (shards >= 1 && shards <= kMaxShards) return shards;
    } catch (const Refusal& refusal) {
      trouble = fmt::format("in {}, {}", disk.root().string(), refusal.what());
    }
  }
  throw Failure(TESSERA_INVALID, trouble);
}

Contents ArchiveSource::choose(uint32_t shard) {
  std::vector<std::string> troubles;
  const auto succeeds = [&](const FolderDisk& disk, auto step) {
    try {
      step();
      return true;
    } catch (const Refusal& refusal) {
      troubles.push_back(fmt::format("in {}, {}", disk.root().string(), refusal.what()));
      return false;
    }
  };
  std::vector<std::pair<Contents, FolderDisk*>> copies;
  for (FolderDisk& disk : disks_)
    succeeds(disk, [&] { copies.emplace_back(Contents(disk, cluster_id_, shard), &disk); });
  std::ranges::sort(copies, [](const auto& a, const auto& b) { return a.first.is_later_than(b.first); });
  for (auto& [contents, disk] : copies) {
    if (!succeeds(*disk, [&] { contents.check(); })) continue;
    const std::scoped_lock held(mutex_);
    warnings_.insert(warnings_.end(), troubles.begin(), troubles.end());
    return std::move(contents);
  }
  throw Failure(TESSERA_INVALID, fmt::format("{}", fmt::join(troubles, "; ")));
}

uint64_t ArchiveSource::verify(unsigned threads) {
  std::atomic<uint32_t> next_shard = 0;
  Crew crew("checking", 0);
  crew.run(threads, [&] {
    for (uint32_t shard = next_shard++; shard < shards_.size() && !crew.stopping(); shard = next_shard++) {
      const Contents& contents = shards_[shard].emplace(choose(shard));
      crew.advance(contents.keys(), contents.bytes());
    }
  });
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (shards_[shard]->batches() > 0) unread_.emplace_back(shard, 0);
  }
  return crew.keys();
}

int64_t ArchiveSource::last_change_ms() const {
  uint64_t last = 0;
  for (const auto& contents : shards_) last = std::max(last, contents->head().last.number);
  return static_cast<int64_t>(last);
}

uint64_t ArchiveSource::file_bytes() const {
  uint64_t bytes = 0;
  for (const auto& contents : shards_) bytes += contents->bytes();
  return bytes;
}

bool ArchiveSource::next(Block& block) {
  std::unique_lock held(mutex_);
  if (unread_.empty()) return false;
  const auto [shard, batch] = unread_.front();
  unread_.pop_front();
  if (batch + 1 < shards_[shard]->batches()) unread_.emplace_back(shard, batch + 1);
  held.unlock();

  std::vector<archiver::Entry> entries;
  try {
    shards_[shard]->read(batch, block.bytes, entries);
  } catch (const Refusal& refusal) {
    throw Failure(TESSERA_UNAVAILABLE, refusal.what());
  }
  block.file_bytes = block.bytes.size();
  block.entries.clear();
  for (const archiver::Entry& entry : entries) {
    if (!entry.extensions.empty())
      throw Failure(TESSERA_INVALID, "the archive has keys that need a later release");
    block.entries.push_back({entry.key, entry.value, entry.expires_at_ms, entry.absent, entry.request_ids});
  }
  return true;
}

}  // namespace tessera::backup
