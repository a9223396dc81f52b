#include "keeper/hidden_chunks.h"

#include "base/check.h"
#include "format/fold_note.h"
#include "format/hollow_chunk.h"

namespace tessera {
namespace {

constexpr uint64_t unmix(uint64_t x) {
  x = (x ^ (x >> 31) ^ (x >> 62)) * 0x319642b2d24d8ec3;
  x = (x ^ (x >> 27) ^ (x >> 54)) * 0x96de1b173f119089;
  return x ^ (x >> 30) ^ (x >> 60);
}

// The nonce for which the fill passes its check, if there is one.
std::optional<uint64_t> nonce_of(ChunkFill fill) {
  const uint64_t nonce =
      low_bits(unmix(fill.stop()) ^ mix(std::bit_cast<Word>(fill).low), ChunkEntry::kNonceBits);
  return fill.is_of(nonce) ? std::optional(nonce) : std::nullopt;
}

// The entry that the fill asks for, unless the table's has all those bytes, or others have taken the units.
std::optional<ChunkEntry> entry_for(ChunkFill fill, const ChunkTable& table, uint32_t head,
                                    uint64_t unit_bytes) {
  const std::optional<uint64_t> nonce = nonce_of(fill);
  const uint64_t bytes = nonce ? fill.bytes(*nonce) : 0;
  const ChunkEntry stored(table[head]);
  if (bytes == 0 || (stored.nonce() == *nonce &&
                     bytes <= std::min(stored.used().value_or(bytes), stored.units() * unit_bytes)))
    return std::nullopt;
  uint32_t units = 1;
  while (head + units < table.size() && ChunkEntry(table[head + units]).nonce() == *nonce) ++units;
  if (bytes > units * unit_bytes) return std::nullopt;
  return ChunkEntry::opened(*nonce, units, 0).with_fill().closed(std::nullopt);
}

// A replay frees the numbers of the records that it does not find, a fold note is outdated by cleaning, and
// the memory may have been the log of another shard with the same root.
bool may_return(ShardOwner& owner, const Frame& frame) {
  if (!frame.good()) return !frame.lost();
  const View& view = owner.view();
  const Geometry& geometry = owner.geometry();
  const RecordEpoch epoch = RecordCodec::peek_logged(frame.record().data()).epoch;
  return !is_fold_note(frame.record()) &&
         (in_record(view.epoch) - epoch) % kRecordEpochs <= view.epoch - view.replayed_epoch &&
         view.slice().contains(KeyHash(RecordCodec::peek_key(frame.record()), geometry.hash_seed)
                                   .slice(geometry.shards, geometry.hash_seed.most_splits));
}

Task<bool> bring_back(ShardOwner& owner, const Copy& copy, ChunkTable& table, uint32_t head,
                      ChunkEntry entry) {
  ChunkTable mended = table;
  mended[head] = entry.word();
  Scratch scratch;
  std::vector<ChunkBytes> chunks;
  if (!co_await read_chunks(owner, copy, mended, {&head, 1}, true, scratch, chunks)) co_return false;
  if (!std::ranges::all_of(chunks.front().examine(owner.codec()),
                           [&](const Frame& frame) { return may_return(owner, frame); }))
    co_return true;
  TESSERA_PROBE("hidden chunk recovered");
  Word before;
  Round round;
  round.cas(owner.link(copy), owner.layout().locate(copy, CopyLayout::chunk_entry(head)),
            table[head] ^ copy.mask(), entry.word() ^ copy.mask(), before);
  if (!co_await round || before != (table[head] ^ copy.mask())) co_return false;
  // It counts as no repair, since an older keeper may only have left the fill.
  table[head] = entry.word();
  co_return true;
}

}  // namespace

bool begins_a_closed_run(const ChunkTable& table, uint32_t unit) {
  const ChunkEntry entry(table[unit]);
  return !entry.free() && !entry.open() && !entry.unknown() && !is_hollow(table[unit]) &&
         (unit == 0 || ChunkEntry(table[unit - 1]).nonce() != entry.nonce());
}

Task<bool> recover_hidden_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table,
                                 std::vector<uint32_t> units) {
  if (units.empty() || TESSERA_MUTANT(chunks_stay_hidden)) co_return true;
  std::vector<ChunkFill> fills(units.size());
  Round round;
  for (size_t i = 0; i < units.size(); ++i)
    read_range(round, owner, copy, owner.layout().chunk_fill(units[i]), mutable_bytes_of(fills[i]));
  if (!co_await round) co_return false;
  for (size_t i = 0; i < units.size(); ++i) {
    const auto entry = entry_for(fills[i], table, units[i], owner.geometry().log_unit_bytes);
    if (entry && !co_await bring_back(owner, copy, table, units[i], *entry)) co_return false;
  }
  co_return true;
}

Task<bool> recover_hidden_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table) {
  std::vector<uint32_t> units;
  for (uint32_t unit = 0; unit < table.size(); ++unit) {
    if (begins_a_closed_run(table, unit)) units.push_back(unit);
  }
  return recover_hidden_chunks(owner, copy, table, std::move(units));
}

}  // namespace tessera
