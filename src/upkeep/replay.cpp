#include "upkeep/replay.h"

#include "base/check.h"

namespace tessera {
namespace {

constexpr uint64_t kBatchBytes = 2 * kMiB;

void collect(Tenure& tenure, const ChunkBytes& chunk, std::vector<Sighting>& found) {
  chunk.for_each_frame([&](Bytes bytes, uint64_t address) {
    const auto record = tenure.codec().decode(bytes, RecordCodec::Place::kLog);
    if (!record) return TESSERA_PROBE("torn record in a replay");
    if (record->slot >= tenure.layout().slots()) return;
    found.push_back(
        {record->slot,
         record->to_slot(KeyHash(record->key, tenure.geometry().hash_seed).fingerprint(), address)});
  });
}

bool is_whole(Tenure& tenure, Bytes record) {
  return tenure.codec().decode(record, RecordCodec::Place::kLog).has_value();
}

// A damaged record would pass for a torn one, and its write be undone. So where there may be damage, each
// record that another copy has whole is put back. Any record that was logged is safe to keep.
Task<bool> mend(Tenure& tenure, const Copy& source, const ChunkBytes& chunk,
                std::span<const Copy> witnesses) {
  bool sound = chunk.entry.used().has_value();
  const bool filled =
      chunk.for_each_frame([&](Bytes record, uint64_t) { sound = sound && is_whole(tenure, record); });
  if (sound && filled) co_return true;
  const uint64_t offset = tenure.layout().log(chunk.address);
  std::string theirs(chunk.bytes.size(), 0);
  for (const Copy& witness : witnesses) {
    Round reading;
    read_range(reading, tenure, witness, offset, theirs);
    if (!co_await reading) co_return false;
    Round writing;
    ChunkBytes{chunk.address, chunk.entry, theirs}.for_each_frame([&](Bytes record, uint64_t address) {
      const uint64_t at = address - kFrameMarkBytes - chunk.address;
      const Bytes frame = Bytes(theirs).substr(at, kFrameMarkBytes + record.size());
      if (bytes_in(chunk.bytes).substr(at, frame.size()) == frame || !is_whole(tenure, record)) return;
      append(&chunk.bytes[at], frame);
      write_range(writing, tenure, source, offset + at, frame);
    });
    if (!co_await writing) co_return false;
  }
  co_return true;
}

}  // namespace

Task<bool> seal_log(Tenure& tenure, const Copy& copy, ChunkTable& table) {
  if (!co_await read_chunk_table(tenure, copy, table)) co_return false;
  std::vector<uint32_t> open;
  for (uint32_t unit = 0; unit < table.size(); ++unit) {
    if (ChunkEntry(table[unit]).open()) open.push_back(unit);
  }
  co_return TESSERA_MUTANT(no_freeze) || co_await close_chunks(tenure, copy, table, std::move(open));
}

Task<bool> give_log(Tenure& tenure, const Copy& source, const ChunkTable& table, std::vector<Copy> others,
                    std::vector<Sighting>* found, std::vector<Copy> witnesses) {
  Scratch scratch;
  std::vector<ChunkBytes> chunks;
  for (uint32_t unit = 0; unit < table.size() && (found != nullptr || !others.empty());) {
    std::vector<uint32_t> heads;
    for (uint64_t bytes = 0; unit < table.size() && bytes < kBatchBytes; ++unit) {
      const uint32_t units = ChunkEntry(table[unit]).units();
      if (units > 0) heads.push_back(unit);
      bytes += units * tenure.geometry().log_unit_bytes;
    }
    // Whole chunks, so that they also erase records that only another copy has. Published records are the
    // same bytes in both, so that copy stays good if this keeper dies part of the way.
    if (!co_await read_chunks(tenure, source, table, heads, true, scratch, chunks)) co_return false;
    for (const ChunkBytes& chunk : chunks) {
      if (!witnesses.empty() && !co_await mend(tenure, source, chunk, witnesses)) co_return false;
    }
    Round round;
    for (const ChunkBytes& chunk : chunks) {
      if (found != nullptr) collect(tenure, chunk, *found);
      for (const Copy& copy : others)
        write_range(round, tenure, copy, tenure.layout().log(chunk.address), bytes_in(chunk.bytes));
    }
    if (!co_await round) co_return false;
  }
  for (const Copy& copy : others) {
    if (!co_await write_words(tenure, copy, CopyLayout::chunk_entry(0), table)) co_return false;
  }
  co_return true;
}

Task<bool> replay(Tenure& tenure, const Copy& copy, std::vector<Sighting> found) {
  std::ranges::sort(found, {},
                    [](const Sighting& seen) { return std::pair(seen.index, ~seen.slot.version()); });
  found.erase(std::ranges::unique(found, {}, &Sighting::index).begin(), found.end());

  Link& link = tenure.link(copy);
  const Word mask = copy.mask();
  for (std::span<const Sighting> rest = found; !rest.empty();) {
    const auto batch = rest.first(std::min<size_t>(rest.size(), kSlotsPerStep));
    rest = rest.subspan(batch.size());
    std::vector<Word> stored(batch.size());
    Round reading;
    for (size_t i = 0; i < batch.size(); ++i)
      read_slot(reading, tenure, link, copy, batch[i].index, stored[i]);
    if (!co_await reading) co_return false;
    Round writing;
    for (size_t i = 0; i < batch.size(); ++i) {
      const Slot slot(stored[i] ^ mask);
      if (batch[i].slot.version() > slot.version() || !slot.intact())
        write_slot(writing, tenure, link, copy, batch[i].index, batch[i].slot);
    }
    if (!co_await writing) co_return false;
  }
  co_return true;
}

}  // namespace tessera
