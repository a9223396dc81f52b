#include "keeper/log_io.h"

#include "base/check.h"
#include "format/frame_list.h"
#include "format/hollow_chunk.h"

namespace tessera {
namespace {

// A server numbers its connections from 1.
constexpr uint64_t kMostLaterConnections = uint64_t{1} << 32;

// Whether anybody could have written it. Its own check passes random bytes too often, above all with a
// correction.
bool is_sound(ShardOwner& owner, const Copy& copy, uint32_t unit, ChunkEntry entry) {
  if (!entry.intact() || TESSERA_MUTANT(any_checked_entry)) return entry.intact();
  if (entry.unknown()) return entry.word() == ChunkEntry::of_unknown().word();
  if (copy.complete && is_hollow(entry.word()) && !TESSERA_MUTANT(complete_copy_may_be_hollow)) return false;
  const uint32_t log_units = owner.layout().log_units();
  if (unit + entry.units() > log_units) return false;
  if (entry.open()) return entry.connection() < owner.link(copy).welcome().connection + kMostLaterConnections;
  const uint64_t used = entry.used().value_or(0);
  return used % kRecordAlignment == 0 &&
         used <= (entry.units() > 0 ? entry.units() : log_units) * owner.geometry().log_unit_bytes;
}

std::optional<ChunkEntry> correct(ShardOwner& owner, const Copy& copy, uint32_t unit, Word word) {
  const std::optional<ChunkEntry> entry = ChunkEntry(word).corrected();
  return entry && is_sound(owner, copy, unit, *entry) ? entry : std::nullopt;
}

// What the other copies say of a unit. Entries name connections to their own servers, so an open one is of
// no use here: its owner is cut there, which ends its writes to every copy.
Task<bool> borrow_entry(ShardOwner& owner, const Copy& copy, uint32_t unit, ChunkEntry& entry) {
  entry = ChunkEntry::of_unknown();
  for (const Copy& other : owner.view().copies) {
    if (other.salt == copy.salt || !owner.view().is_up(other.member)) continue;
    Word word;
    if (!owner.reaches(other) ||
        !co_await read_words(owner, other, CopyLayout::chunk_entry(unit), {&word, 1}))
      co_return false;
    const auto theirs = correct(owner, other, unit, word);
    if (!theirs) continue;
    entry = theirs->free() ? *theirs : theirs->closed(std::nullopt);
    if (entry.free()) continue;
    if (!copy.complete && owner.view().level() >= kHollowLevel && !theirs->open() && entry.units() > 0 &&
        !TESSERA_MUTANT(borrowed_entry_has_bytes))
      entry = as_perhaps_hollow(entry);
    Round round;
    if (theirs->open()) round.cut(owner.link(other), theirs->connection());
    co_return co_await round;
  }
  co_return true;
}

Task<bool> repair_entry(ShardOwner& owner, const Copy& copy, uint32_t unit, Word& word) {
  const ChunkEntry damaged(word);
  std::optional<ChunkEntry> entry = correct(owner, copy, unit, word);
  Round round;
  if (!entry) {
    TESSERA_PROBE("chunk entry taken from another copy");
    if (!co_await borrow_entry(owner, copy, unit, entry.emplace())) co_return false;
    // A cut of anyone but the real owner only costs them a new connection.
    for (const uint64_t connection : damaged.possible_owners()) {
      if (connection != owner.link(copy).welcome().connection) round.cut(owner.link(copy), connection);
    }
  }
  word = entry->word();
  Word before;
  // An unknown entry is left as it is, for a copy that comes back to repair.
  if (!entry->unknown()) {
    TESSERA_PROBE("chunk entry repaired");
    round.cas(owner.link(copy), owner.layout().locate(copy, CopyLayout::chunk_entry(unit)),
              damaged.word() ^ copy.mask(), word ^ copy.mask(), before);
    owner.count(&Report::repairs);
  }
  co_return co_await round;
}

}  // namespace

Task<bool> read_chunk_table(ShardOwner& owner, const Copy& copy, ChunkTable& table) {
  table.resize(owner.layout().log_units());
  if (!co_await read_words(owner, copy, CopyLayout::chunk_entry(0), table)) co_return false;
  Word checked;
  for (uint32_t unit = 0; unit < table.size(); ++unit) {
    if (table[unit] == checked || table[unit] == Word{} || TESSERA_MUTANT(no_entry_check)) continue;
    if (!is_sound(owner, copy, unit, ChunkEntry(table[unit])) &&
        !co_await repair_entry(owner, copy, unit, table[unit]))
      co_return false;
    checked = table[unit];
  }
  co_return true;
}

uint32_t units_held(const ChunkTable& table, uint32_t head) {
  const ChunkEntry first(table[head]);
  uint32_t units = 0;
  for (; units < first.units() && head + units < table.size(); ++units) {
    const ChunkEntry entry(table[head + units]);
    if (entry.nonce() != first.nonce() && !entry.unknown()) break;
  }
  return units;
}

bool holds_its_units(const ChunkTable& table, uint32_t head) {
  return units_held(table, head) == ChunkEntry(table[head]).units();
}

ChunkEntry entry_of_chunk(const ChunkTable& table, uint32_t head) {
  const ChunkEntry entry(table[head]);
  return entry.open() || holds_its_units(table, head) || TESSERA_MUTANT(reuse_as_damage) ? entry
                                                                                         : entry.as_patched();
}

Task<bool> close_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table, std::vector<uint32_t> units) {
  Link& link = owner.link(copy);
  std::set<uint64_t> owners;
  Round round;
  std::vector<Word> before(units.size());
  for (size_t i = 0; i < units.size(); ++i) {
    const ChunkEntry entry(table[units[i]]);
    if (owners.insert(entry.connection()).second && !TESSERA_MUTANT(no_cut))
      round.cut(link, entry.connection());
    // By CAS, because the owner may have given an empty chunk back since, and another client may have the
    // unit.
    round.cas(link, owner.layout().locate(copy, CopyLayout::chunk_entry(units[i])),
              entry.word() ^ copy.mask(), entry.closed(std::nullopt).word() ^ copy.mask(), before[i]);
  }
  owner.count(&Report::clients_cut, owners.size());
  if (!co_await round) co_return false;
  std::vector<uint32_t> still_open;
  for (size_t i = 0; i < units.size(); ++i) {
    const ChunkEntry entry(table[units[i]]);
    const ChunkEntry found(before[i] ^ copy.mask());
    if (!found.intact()) co_return false;
    // A chunk that was taken since is left for the next look. After a fence, nothing is ever written in one.
    const bool same = !found.free() && found.nonce() == entry.nonce();
    const ChunkEntry now = found.word() == entry.word() ? entry.closed(std::nullopt) : found;
    table[units[i]] = same ? now.word() : Word{};
    // Its owner announced a fill before the cut.
    if (same && now.open()) still_open.push_back(units[i]);
  }
  co_return still_open.empty() || co_await close_chunks(owner, copy, table, std::move(still_open));
}

Task<bool> read_frame_lists(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                            std::span<const uint32_t> heads, std::vector<std::vector<FramePlace>>& places) {
  const uint64_t unit_bytes = owner.geometry().log_unit_bytes;
  std::vector<std::vector<ListedSize>> lists(heads.size());
  Round round;
  for (size_t i = 0; i < heads.size(); ++i) {
    const ChunkEntry entry = entry_of_chunk(table, heads[i]);
    const uint64_t size = entry.units() * unit_bytes;
    const uint64_t used = std::min(entry.used().value_or(0), size);
    const uint64_t at = std::min(list_offset(used), size);
    lists[i].resize(std::min(used / least_listed_frame(owner.geometry()), (size - at) / sizeof(ListedSize)));
    if (lists[i].empty()) continue;
    read_range(round, owner, copy, owner.layout().log(RecordAddress{(heads[i] * unit_bytes) + at}),
               mutable_bytes_in(lists[i]));
  }
  if (!co_await round) co_return false;
  places.assign(heads.size(), {});
  for (size_t i = 0; i < heads.size(); ++i) {
    for (uint64_t offset = 0; const ListedSize size : lists[i]) {
      if (size.bytes() < kFrameKeyAt || offset + size.bytes() > ChunkEntry(table[heads[i]]).used()) break;
      places[i].push_back({std::exchange(offset, offset + size.bytes()), size.bytes()});
    }
  }
  co_return true;
}

Task<bool> read_chunks(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                       std::span<const uint32_t> heads, bool whole, Scratch& scratch,
                       std::vector<ChunkBytes>& chunks, Time gives_way_until,
                       std::span<const FramesToSkip> skips) {
  const Geometry& geometry = owner.geometry();
  const auto size_of = [&](uint32_t head) {
    const ChunkEntry entry = entry_of_chunk(table, head);
    const uint64_t all = std::min(entry.units(), owner.layout().log_units() - head) * geometry.log_unit_bytes;
    return whole ? all : std::min(all, entry.used().value_or(all));
  };
  uint64_t total = 0;
  for (const uint32_t head : heads) total += size_of(head);
  MutableBytes room = scratch.resize(total);

  chunks.resize(heads.size());
  SpareRound round(&owner.spare(), gives_way_until);
  Link& link = owner.link(copy);
  const auto read = [&](CopyOffset offset, MutableBytes into) {
    owner.layout().for_each_part(copy, offset, into.size(),
                                 [&](RegionOffset at, uint64_t done, uint64_t length) {
                                   round.read(link, at, into.subspan(done, length));
                                 });
  };
  for (size_t i = 0; i < heads.size(); ++i) {
    const uint32_t head = heads[i];
    ChunkBytes& chunk = chunks[i];
    chunk = {RecordAddress{head * geometry.log_unit_bytes}, entry_of_chunk(table, head),
             room.first(size_of(head))};
    room = room.subspan(size_of(head));
    chunk.fill = {chunk.entry.nonce(), 0};
    // Ahead of the bytes, which an open chunk's owner may still be writing.
    if (!chunk.entry.used() && !TESSERA_MUTANT(no_chunk_fill))
      read(owner.layout().chunk_fill(head), mutable_bytes_of(chunk.fill));
    if (!skips.empty()) chunk.skipped = skips[i];
    uint64_t offset = 0;
    const auto read_up_to = [&](uint64_t end) {
      read(owner.layout().log(chunk.address) + offset, chunk.bytes.subspan(offset, end - offset));
    };
    for (const FramePlace frame : chunk.skipped) {
      read_up_to(frame.offset);
      offset = frame.offset + frame.size;
    }
    read_up_to(chunk.bytes.size());
  }
  co_return co_await round.carry();
}

Task<bool> repair_frames(ShardOwner& owner, const Copy& copy, const ChunkBytes& chunk,
                         std::vector<Frame>& frames) {
  frames = chunk.examine(owner.codec());
  Round round;
  for (const Frame& frame : frames) {
    if (frame.state != Frame::State::kRepaired) continue;
    TESSERA_PROBE("frame repaired by its trailer");
    write_range(round, owner, copy, owner.layout().log(chunk.address + frame.offset), bytes_in(frame.bytes));
    owner.count(&Report::repairs);
  }
  co_return co_await round;
}

}  // namespace tessera
