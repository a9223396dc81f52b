#include "keeper/failover/lapse.h"

#include "base/check.h"
#include "keeper/compaction/fold_notes.h"
#include "keeper/failover/election.h"
#include "keeper/hidden_chunks.h"

namespace tessera {
namespace {

bool has_a_copy(const View& view, uint32_t member) {
  return std::ranges::count(view.copies, member, &Copy::member) != 0;
}

// Whether it may return with its memory, and the operator has not said to do without it.
bool is_awaited(ShardTerm& owner, const View& view, uint32_t id) {
  if (!may_return(view, id)) return false;
  const auto health = owner.context().board.read();
  const auto loss = std::ranges::find(health->spec.losses, view.shard, &Loss::shard);
  return loss == health->spec.losses.end() || !loss->switched_off || !loss->lists_member(id);
}

// Whether a client had it in view through every lapse that the shard has yet to settle. It must be held.
bool was_watched(ShardTerm& owner, const Member& member) {
  return owner.context().board.standings().was_watched_since(member.incarnation + member.life,
                                                             owner.servers().settled(member));
}

// The slots that its records would publish.
Task<bool> read_chunk(ShardOwner& owner, const Copy& copy, const ChunkTable& table, uint32_t head,
                      Scratch& scratch, ChunkBytes& chunk, std::vector<SlotAt>& slots) {
  std::vector<ChunkBytes> chunks;
  if (!co_await read_chunks(owner, copy, table, {&head, 1}, true, scratch, chunks)) co_return false;
  chunk = chunks.front();
  for (const Frame& frame : chunk.examine(owner.codec())) {
    if (!frame.good() || is_fold_note(frame.record())) continue;
    const Record header = RecordCodec::peek_logged(frame.record().data());
    if (owner.layout().names_a_slot(header.slot, header.epoch))
      slots.push_back(
          {header.slot, RecordCodec::peek_slot(frame.record().data(), 0, chunk.address_of(frame))});
  }
  co_return true;
}

// Puts the frames that `copy` has whole into the same chunk of another copy.
Task<bool> add_own_frames(ShardOwner& owner, const Copy& copy, const ChunkTable& table, uint32_t head,
                          const ChunkBytes& theirs) {
  Scratch scratch;
  std::vector<ChunkBytes> own;
  if (!co_await read_chunks(owner, copy, table, {&head, 1}, true, scratch, own)) co_return false;
  for (const Frame& frame : own.front().examine(owner.codec())) {
    if (frame.good() && frame.end() <= theirs.bytes.size())
      append(&theirs.bytes[frame.offset], bytes_in(frame.bytes));
  }
  co_return true;
}

// Two chunks in one place: either the one on `copy` was freed, or `other` has gone back to before it was
// taken. In the first case `other` has folded all of it that matters. Yields nothing if it was interrupted.
Task<std::optional<bool>> is_spent(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                                   uint32_t head, const Copy& other) {
  Scratch scratch;
  ChunkBytes chunk;
  std::vector<SlotAt> logged;
  if (!co_await read_chunk(owner, copy, table, head, scratch, chunk, logged)) co_return std::nullopt;
  std::vector<std::array<Word, 2>> stored(logged.size());
  Round round;
  for (size_t i = 0; i < logged.size(); ++i) {
    read_slot(round, owner, owner.link(copy), copy, logged[i].index, stored[i][0]);
    read_slot(round, owner, owner.link(other), other, logged[i].index, stored[i][1]);
  }
  if (!co_await round) co_return std::nullopt;
  for (size_t i = 0; i < logged.size(); ++i) {
    const Slot record = logged[i].slot;
    const Slot mine(stored[i][0] ^ copy.mask());
    const Slot theirs(stored[i][1] ^ other.mask());
    // Only a home knows that a higher version was never published.
    const bool may_be_latest = copy.salt == owner.home().salt ? record.version() == mine.version()
                                                              : record.version() >= mine.version();
    const bool is_in_use = mine.full() && record.full() && mine.address() == record.address();
    if (may_be_latest && (is_in_use || theirs.version() < record.version())) co_return false;
  }
  co_return true;
}

}  // namespace

std::vector<Lapse> find_lapses(ShardTerm& owner, const View& view) {
  std::vector<Lapse> found;
  for (const Member& member : view.members) {
    const std::optional<uint16_t> lapses = owner.servers().lapses(member);
    if (!lapses || lapses == owner.servers().settled(member)) continue;
    if (has_a_copy(view, member.id)) {
      found.push_back({member.id, *lapses});
    } else {
      owner.servers().settle(member, *lapses);
    }
  }
  return found;
}

bool is_vouched_for(ShardTerm& owner, const Copy& copy) {
  const Member& member = *owner.view().member(copy.member);
  return owner.servers().lapses(member) == owner.servers().settled(member) ||
         TESSERA_MUTANT(fold_before_replay);
}

bool may_trust_copies(ShardTerm& owner, const View& view, std::span<const Lapse> lapses, bool can_wait) {
  // A planned move to a server whose lapse has yet to end would only be followed by a second pause.
  for (const Member& member : view.members) {
    const bool matters =
        has_a_copy(view, member.id) ? member.up : can_wait && owner.servers().link_to(member) != nullptr;
    if (matters && !owner.servers().lapses(member)) return false;
  }
  const auto is_sound = [&](const Copy& copy) {
    return view.is_up(copy.member) && (std::ranges::count(lapses, copy.member, &Lapse::member) == 0 ||
                                       was_watched(owner, *view.member(copy.member)));
  };
  if (std::ranges::any_of(view.copies, is_sound) || TESSERA_MUTANT(lapsed_copy_alone)) return true;
  const auto awaited = std::ranges::find_if(
      view.copies, [&](const Copy& copy) { return is_awaited(owner, view, copy.member); });
  if (awaited == view.copies.end()) return true;
  TESSERA_PROBE("silent copy awaited after a lapse");
  owner.complain("no keeper had its servers in view for a while, so it needs the log on " +
                 view.member(awaited->member)->address +
                 "; if that server is dead, see `tessera accept-loss`");
  return false;
}

Task<bool> take_missing_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table, const Copy& other) {
  ChunkTable theirs;
  if (!co_await read_chunk_table(owner, other, theirs) ||
      !co_await recover_hidden_chunks(owner, other, theirs))
    co_return false;
  const auto nonce_of = [](Word word) { return ChunkEntry(word).nonce(); };
  Scratch scratch;
  for (uint32_t head = 0; head < theirs.size() && !TESSERA_MUTANT(lapse_takes_no_chunks); ++head) {
    const ChunkEntry entry(theirs[head]);
    // One that is open was taken after the seal.
    if (entry.units() == 0 || entry.open() || !holds_its_units(theirs, head)) continue;
    const bool is_shared = nonce_of(table[head]) == entry.nonce() && holds_its_units(table, head);
    if (is_shared && ChunkEntry(table[head]).used()) continue;
    ChunkBytes chunk;
    std::vector<SlotAt> logged;
    if (!co_await read_chunk(owner, other, theirs, head, scratch, chunk, logged)) co_return false;
    const bool is_damaged = std::ranges::any_of(chunk.examine(owner.codec()), &Frame::lost) &&
                            !TESSERA_MUTANT(lapse_drops_damage);
    if (is_shared && is_damaged && !co_await add_own_frames(owner, copy, table, head, chunk)) co_return false;
    bool is_wanted = is_damaged || (!is_shared && !logged.empty());
    ChunkTable merged = table;
    for (uint32_t rival = 0; rival < head + entry.units() && is_wanted; ++rival) {
      const ChunkEntry mine(table[rival]);
      if (mine.units() == 0 || rival + mine.units() <= head || mine.nonce() == entry.nonce()) continue;
      const std::optional<bool> spent = co_await is_spent(owner, copy, table, rival, other);
      if (!spent) co_return false;
      is_wanted = *spent && !TESSERA_MUTANT(lapse_keeps_a_freed_chunk);
      std::ranges::replace_if(
          merged, [&](uint64_t nonce) { return nonce == mine.nonce(); }, Word{}, nonce_of);
    }
    if (!is_wanted) continue;
    TESSERA_PROBE("chunk taken from another log");
    std::copy_n(theirs.begin() + head, entry.units(), merged.begin() + head);
    Round round;
    write_range(round, owner, copy, owner.layout().log(chunk.address), bytes_in(chunk.bytes));
    write_range(round, owner, copy, owner.layout().chunk_fill(head), bytes_of(chunk.fill));
    for (uint32_t unit = 0; unit < table.size(); ++unit) {
      if (merged[unit] != table[unit])
        write_range(round, owner, copy, CopyLayout::chunk_entry(unit), bytes_of(merged[unit] ^ copy.mask()));
    }
    if (!co_await round) co_return false;
    table = std::move(merged);
  }
  co_return true;
}

void settle_lapses(ShardTerm& owner, std::span<const Lapse> lapses) {
  for (const Lapse& lapse : lapses) {
    if (const Member* member = owner.view().member(lapse.member))
      owner.servers().settle(*member, lapse.lapses);
  }
}

}  // namespace tessera
