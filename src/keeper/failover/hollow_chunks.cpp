#include "keeper/failover/hollow_chunks.h"

#include "base/check.h"
#include "keeper/hidden_chunks.h"

namespace tessera {
namespace {

// Beside clients a step keeps folds from freeing their chunks. In a pause only its round trips count.
constexpr uint64_t kStepBytes = 4 * kMiB;
constexpr uint64_t kStepBytesInAPause = 32 * kMiB;

// It belongs to no chunk, so the next poll frees it. Only polls free entries, since they do so without a CAS.
Word as_leftover(Word word) {
  return ChunkEntry::opened(ChunkEntry(word).nonce() ^ 1, 0, 0).closed(0).word();
}

}  // namespace

Task<std::optional<bool>> fill_some_hollow_chunks(ShardOwner& owner, Copy source, Copy standby,
                                                  Time gives_way_until, bool (*wanted)(Word)) {
  ChunkTable stored;
  if (!co_await read_chunk_table(owner, standby, stored)) co_return std::nullopt;
  if (std::ranges::none_of(stored, wanted)) co_return false;
  ChunkTable table;
  if (!co_await read_chunk_table(owner, source, table) ||
      !co_await recover_hidden_chunks(owner, source, table))
    co_return std::nullopt;

  const uint64_t unit_bytes = owner.geometry().log_unit_bytes;
  const bool source_is_the_home = source.salt == owner.home().salt;
  const uint64_t most =
      std::min(source_is_the_home ? kStepBytes : kStepBytesInAPause, owner.geometry().log_bytes / 4);
  ChunkTable filled = stored;
  std::vector<uint32_t> heads;
  std::vector<uint64_t> lengths;
  for (uint64_t unit = 0, bytes = 0; unit < stored.size() && bytes < most; ++unit) {
    if (!wanted(filled[unit])) continue;
    if (is_perhaps_hollow(stored[unit]) && !source_is_the_home &&
        !TESSERA_MUTANT(doubt_is_filled_from_retired)) {
      // Its own bytes count, and show as damage if there are none.
      const ChunkEntry own(stored[unit]);
      std::fill_n(&filled[unit], units_held(stored, unit),
                  ChunkEntry::opened(own.nonce(), 0, 0).closed({}).word());
      filled[unit] = ChunkEntry::opened(own.nonce(), own.units(), 0).with_fill().closed({}).word();
      continue;
    }
    const ChunkEntry entry(table[unit]);
    // A chunk that has lost units on either copy has been folded, or was never used.
    const bool is_there = !entry.open() && entry.nonce() == ChunkEntry(stored[unit]).nonce();
    const uint32_t units = is_there ? std::min(units_held(table, unit), units_held(stored, unit)) : 0;
    if (units == 0) {
      TESSERA_PROBE("hollow chunk found folded");
      filled[unit] = as_leftover(stored[unit]);
      continue;
    }
    std::fill_n(&filled[unit], units, ChunkEntry::opened(entry.nonce(), 0, 0).closed(entry.used()).word());
    filled[unit] = entry_of_chunk(table, unit).word();
    heads.push_back(unit);
    bytes += lengths.emplace_back(units * unit_bytes);
  }

  // All of a chunk whose owner was cut: that memory may have held it before, with frames that a replay has
  // since ruled out.
  Scratch scratch;
  std::vector<ChunkBytes> chunks;
  if (!co_await read_chunks(owner, source, table, heads, false, scratch, chunks, gives_way_until))
    co_return std::nullopt;
  std::vector<Frame> frames;
  for (const ChunkBytes& chunk : chunks) {
    if (!co_await repair_frames(owner, source, chunk, frames)) co_return std::nullopt;
  }
  SpareRound writing(&owner.spare(), gives_way_until);
  Link& link = owner.link(standby);
  for (size_t i = 0; i < chunks.size(); ++i) {
    const Bytes bytes = bytes_in(chunks[i].bytes).substr(0, lengths[i]);
    owner.layout().for_each_part(standby, owner.layout().log(chunks[i].address), bytes.size(),
                                 [&](RegionOffset at, uint64_t done, uint64_t length) {
                                   writing.write(link, at, bytes.substr(done, length));
                                 });
    writing.write(link, owner.layout().locate(standby, owner.layout().chunk_fill(heads[i])),
                  bytes_of(chunks[i].fill));
  }
  if (!co_await writing.carry()) co_return std::nullopt;
  TESSERA_PROBE("hollow chunks written");

  // Each first entry comes last. By CAS, because a poll may have freed a leftover, and a client taken it.
  std::vector<Word> before(stored.size());
  Round round;
  for (size_t unit = stored.size(); unit-- > 0;) {
    if (!is_hollow(stored[unit]) || filled[unit] == stored[unit]) continue;
    round.cas(link, owner.layout().locate(standby, CopyLayout::chunk_entry(unit)),
              stored[unit] ^ standby.mask(), filled[unit] ^ standby.mask(), before[unit]);
  }
  if (!co_await round) co_return std::nullopt;
  co_return true;
}

}  // namespace tessera
