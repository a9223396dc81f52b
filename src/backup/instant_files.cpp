#include "backup/instant_files.h"

#include <fmt/format.h>

#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/folder_disk.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;
using archiver::BatchHeader;
using archiver::Place;
using archiver::Refusal;
using archiver::TakenShard;

struct ListedShard {
  HashSlice slice;
  std::vector<Place> batches;
};

struct Listing {
  Manifest manifest;
  uint64_t cluster_id = 0;
  archiver::Decided decided;
  std::vector<ListedShard> shards;
  Archiving archiving;
};

std::vector<Place> follow_chain(archiver::Disk& disk, const std::string& file) {
  FileHeader head;
  if (!disk.read(file, 0, mutable_bytes_of(head)) || head.checksum != checksum_of(head) ||
      head.version != kInstantFormat)
    throw Refusal(file + " is not part of a backup of format 2, or is damaged in its header");
  std::vector<Place> places;
  Place next{std::make_shared<const std::string>(file), sizeof head};
  for (uint64_t previous = head.checksum; !next.header.has(BatchHeader::kManifest);
       previous = next.header.checksum) {
    if (!disk.read(file, next.offset, mutable_bytes_of(next.header)))
      throw Refusal(file + " is truncated or damaged: it ends too soon");
    if (!next.header.intact() || next.header.previous != previous)
      throw Refusal(fmt::format("{} is damaged in the batch at byte {}", file, next.offset));
    places.push_back(next);
    next.offset += sizeof next.header + next.header.payload_bytes;
  }
  if (char byte = 0; disk.read(file, next.offset, {&byte, 1}))
    throw Refusal(file + " has bytes after its end");
  return places;
}

Listing list_file(archiver::Disk& disk, const std::string& file) {
  const std::vector<Place> places = follow_chain(disk, file);
  std::map<uint64_t, std::vector<Place>> streams;
  for (const Place& place : places) streams[place.header.stream].push_back(place);
  std::vector<char> buffer;
  const Bytes bytes = read_payload(disk, places.back(), buffer);
  if (bytes.size() % sizeof(TakenShard) != sizeof(Manifest)) throw Refusal(file + " has a damaged manifest");
  Listing listing{load<Manifest>(bytes.data()), places.back().header.number};
  for (size_t at = sizeof(Manifest); at < bytes.size(); at += sizeof(TakenShard)) {
    const auto taken = load<TakenShard>(&bytes[at]);
    listing.shards.push_back(
        {taken.slice, up_to_instant(disk, streams[taken.stream], taken, listing.decided)});
  }
  if (const std::vector<Place>& own = streams[0]; own.size() > 1) {
    const auto archiving = archive::decode<Archiving>(read_payload(disk, own.front(), buffer));
    if (!archiving) throw Refusal(file + " has a damaged manifest");
    listing.archiving = *archiving;
  }
  return listing;
}

}  // namespace

InstantWriter::InstantWriter(const std::string& target, bool replace) {
  if (std::error_code unknown;
      target == "-" || (!target.ends_with('/') && !fs::is_directory(target, unknown))) {
    files_.try_emplace(ShardId{0}, target, unix_ms(), replace, kInstantFormat);
    return;
  }
  // A failure part of the way would leave neither backup whole.
  if (replace)
    throw Failure(TESSERA_INVALID, "a backup in a folder cannot be replaced; give each a new folder");
  try {
    make_folder(folder_.emplace(target));
  } catch (const Refusal& refusal) {
    throw Failure(TESSERA_INVALID, refusal.what());
  }
}

Writer& InstantWriter::file_of(ShardId shard) {
  if (!folder_) return files_.begin()->second;
  const std::scoped_lock held(mutex_);
  const fs::path path = *folder_ / fmt::format("shard-{}.backup", uint32_t{shard});
  return files_.try_emplace(shard, path, unix_ms(), false, kInstantFormat).first->second;
}

void InstantWriter::commit(const Manifest& manifest, std::span<const TakenShard> shards, const Spec& spec) {
  const Archiving& archiving = spec.archiving;
  const std::string note = archive::encode(archiving, kTaggedLevel);
  for (auto& [id, file] : files_) {
    if (!archiving.archivers.empty()) file.append(archiver::sealed({}, note), note);
    std::string payload(bytes_of(manifest));
    for (const TakenShard& shard : shards) {
      if (!folder_ || shard.slice.shard == id) payload += bytes_of(shard);
    }
    const BatchHeader header{.number = spec.geometry.cluster_id, .mark = BatchHeader::kManifest};
    file.append(archiver::sealed(header, payload), payload);
    file.commit();
  }
}

uint64_t InstantWriter::bytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, file] : files_) bytes += file.file_bytes();
  return bytes;
}

std::vector<std::string> list_shard_files(const fs::path& folder) {
  std::vector<std::string> files;
  std::error_code unknown;
  for (const fs::directory_entry& each : fs::directory_iterator(folder, unknown)) {
    if (each.path().extension() == ".backup" && each.path().filename().string().starts_with("shard-"))
      files.push_back(each.path());
  }
  return files;
}

archiver::Snapshot read_instant(archiver::Disk& disk, std::span<const std::string> files, archiver::Part part,
                                const archiver::KeyFilter& wanted, const archiver::ForEach& for_each) {
  std::vector<Listing> listings(files.size());
  for_each(files.size(), [&](size_t i) { listings[i] = list_file(disk, files[i]); });
  std::vector<ListedShard> shards;
  archiver::Decided decided;
  for (size_t i = 0; i < files.size(); ++i) {
    if (listings[i].manifest.backup != listings[0].manifest.backup)
      throw Refusal(files[0] + " and " + files[i] + " are of different backups");
    std::ranges::move(listings[i].shards, std::back_inserter(shards));
    decided.merge(listings[i].decided);
  }
  std::ranges::sort(shards, {}, [](const ListedShard& shard) { return shard.slice.shard; });
  std::vector<HashSlice> slices;
  std::ranges::transform(shards, std::back_inserter(slices), &ListedShard::slice);
  if (slices.empty() || !archiver::cover_roots(slices, slices.front().roots))
    throw Refusal("the backup lacks a shard, or has one twice; name the files of all its parts");

  archiver::Snapshot snapshot{.time_ms = static_cast<uint64_t>(listings[0].manifest.taken_at_ms),
                              .archiving = listings[0].archiving,
                              .cluster_id = listings[0].cluster_id,
                              .backup_id = listings[0].manifest.backup};
  for (const ListedShard& shard : shards) {
    archiver::Reach& reach = snapshot.reaches.emplace_back(archiver::Reach{shard.slice});
    for (const Place& place : shard.batches) {
      reach.term = std::max(reach.term, place.header.author.term);
      reach.pass = std::max(reach.pass, place.header.number);
    }
  }
  std::erase_if(shards, [&](const ListedShard& shard) { return !part.has(shard.slice); });
  snapshot.shards.resize(shards.size());
  for_each(shards.size(), [&](size_t i) {
    snapshot.shards[i].emplace(disk, std::move(shards[i].batches), std::nullopt, wanted);
  });
  snapshot.cut_transactions(std::move(decided), {.wanted = wanted});
  return snapshot;
}

}  // namespace tessera::backup
