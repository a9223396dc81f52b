#include "archive/scrub.h"

namespace tessera::archiver {
namespace {

std::optional<Bytes> borrow(Disk& other, const Source& source, const BatchHeader& wanted,
                            std::vector<char>& buffer) try {
  for (const File& file : find_files(other, source.cluster_id, source.slice.shard)) {
    if (file.head.last.number < wanted.number) continue;
    for (const Place& place : list_batches(other, {&file, 1})) {
      if (place.header.payload_checksum == wanted.payload_checksum) return read_payload(other, place, buffer);
    }
  }
  return std::nullopt;
} catch (const Refusal&) {
  return std::nullopt;
}

bool repair(Disk& disk, const File& file, const Place& place, std::span<const NamedDisk> others) {
  std::vector<char> buffer;
  for (const NamedDisk& other : others) {
    const std::optional<Bytes> payload = borrow(*other.disk, file.head.source, place.header, buffer);
    if (!payload) continue;
    disk.mend(file.name, place.offset + sizeof place.header, *payload);
    return true;
  }
  return false;
}

}  // namespace

Scrubbed scrub_file(Disk& disk, const File& file, std::span<const NamedDisk> others,
                    const std::function<void(uint64_t)>& pace) {
  if (file.damaged) return {.damage = file.name + " has a damaged head"};
  Scrubbed result;
  std::vector<char> buffer;
  try {
    disk.uncache(file.name);
    for (const Place& place : list_batches(disk, {&file, 1})) {
      pace(place.header.payload_bytes);
      try {
        read_payload(disk, place, buffer);
      } catch (const Refusal& refusal) {
        // It throws if the file has been superseded meanwhile.
        disk.read(file.name, 0, {});
        if (repair(disk, file, place, others)) {
          ++result.repaired_batches;
        } else {
          result.damage = refusal.what();
        }
      }
    }
  } catch (const Refusal& refusal) {
    result.damage = refusal.what();
  }
  return result;
}

}  // namespace tessera::archiver
