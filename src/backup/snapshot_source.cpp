#include "backup/snapshot_source.h"

#include <iostream>

#include "backup/crew.h"
#include "backup/failure.h"
#include "format/guard.h"

namespace tessera::backup {
namespace {

constexpr size_t kCutEntriesPerBlock = 256;

void read_checked_files(const std::function<void()>& read) {
  try {
    read();
  } catch (const archiver::Refusal& refusal) {
    throw Failure(TESSERA_UNAVAILABLE, refusal.what());
  }
}

}  // namespace

SnapshotSource::SnapshotSource(unsigned threads,
                               const std::function<archiver::Snapshot(const archiver::ForEach&)>& read) {
  try {
    snapshot_ = read([threads](size_t count, const std::function<void(size_t)>& work) {
      std::atomic<size_t> next = 0;
      Crew crew("checking", count, Crew::Unit::kShards);
      crew.run(threads, [&] {
        for (size_t i = next++; i < count && !crew.stopping(); i = next++) {
          work(i);
          crew.advance(0, 1);
        }
      });
    });
  } catch (const archiver::Refusal& refusal) {
    throw Failure(TESSERA_INVALID, refusal.what());
  }
  for (const std::string& warning : snapshot_.warnings) std::cerr << "tessera: " + warning + "\n";
  plan_visits();
}

// The shards take turns, so that all their keepers work at once.
void SnapshotSource::plan_visits() {
  size_t most = 0;
  for (const auto& shard : snapshot_.shards) most = std::max(most, shard->batches());
  for (uint32_t pass = 0; pass < kMixingPasses; ++pass) {
    for (size_t batch = 0; batch < most; ++batch) {
      for (const auto& shard : snapshot_.shards) {
        if (batch >= shard->batches()) continue;
        const uint32_t parts = shard->sorted_entries(batch) < kLeastEntriesToMix ? 1 : kMixingPasses;
        if (pass < parts) visits_.push_back({&*shard, batch, pass, parts});
      }
    }
  }
  for (size_t first = 0; first < snapshot_.cut.entries.size(); first += kCutEntriesPerBlock)
    visits_.push_back({nullptr, first, 0, 1});
}

uint64_t SnapshotSource::file_bytes() const {
  uint64_t bytes = 0;
  for (const auto& shard : snapshot_.shards) bytes += shard->bytes();
  return bytes;
}

bool SnapshotSource::next(Block& block) {
  const size_t turn = next_++;
  if (turn >= visits_.size()) return false;
  const auto [shard, batch, part, parts] = visits_[turn];
  std::vector<archiver::Entry> read;
  std::span<const archiver::Entry> entries = snapshot_.cut.entries;
  if (shard == nullptr) {
    entries = entries.subspan(batch, std::min(kCutEntriesPerBlock, entries.size() - batch));
    block.bytes.resize(1);
    block.reread = nullptr;
  } else {
    read_checked_files([&] { shard->read(batch, block.bytes, read); });
    block.reread = [shard, batch](uint64_t offset, MutableBytes into) {
      read_checked_files([&] { shard->read_part(batch, offset, into); });
    };
    entries = read;
  }
  block.file_bytes = block.bytes.size() / parts;
  block.entries.clear();
  for (size_t i = part; i < entries.size(); i += parts) {
    const archiver::Entry& entry = entries[i];
    block.entries.push_back({entry.key, entry.value, entry.expires_at_ms, entry.absent, entry.request_ids,
                             type_in(entry.extensions)});
  }
  return true;
}

}  // namespace tessera::backup
