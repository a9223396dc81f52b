#include "keeper/compaction/fold_notes.h"

#include "base/check.h"

namespace tessera {
namespace {

constexpr size_t kSlotsPerNote = 2048;

std::string encode_notes(ShardOwner& owner, std::span<const SlotAt> slots, uint64_t nonce) {
  std::string chunk;
  for (size_t first = 0; first < slots.size(); first += kSlotsPerNote) {
    std::string list;
    for (const SlotAt& seen : slots.subspan(first, std::min(kSlotsPerNote, slots.size() - first)))
      list.append(bytes_of(seen.index)).append(bytes_of(seen.slot));
    const Buffer frame = owner.codec().encode_frame({.slot = kFoldNoteSlot,
                                                     .version = SlotVersion{1},
                                                     .epoch = in_record(owner.view().epoch),
                                                     .value = list});
    RecordCodec::mark_frame(frame.writable(), nonce, chunk.size());
    chunk += frame.bytes();
  }
  return chunk;
}

// The last one, because most writers keep out of the log's end.
std::optional<uint32_t> find_free_run(const ChunkTable& table, uint32_t units) {
  uint32_t free = 0;
  for (auto unit = static_cast<uint32_t>(table.size()); unit-- > 0;) {
    free = table[unit] == Word{} ? free + 1 : 0;
    if (free == units) return unit;
  }
  return std::nullopt;
}

}  // namespace

Task<bool> log_fold_notes(ShardOwner& owner, std::span<const SlotAt> slots) {
  if (slots.empty() || TESSERA_MUTANT(no_fold_notes)) co_return true;
  const uint64_t unit_bytes = owner.geometry().log_unit_bytes;
  const uint64_t nonce = low_bits(owner.env().random(), ChunkEntry::kNonceBits);
  const std::string chunk = encode_notes(owner, slots, nonce);
  const auto units = static_cast<uint32_t>(divide_up(chunk.size(), unit_bytes));
  ChunkTable table;
  if (!co_await read_chunk_table(owner, owner.home(), table)) co_return false;
  const std::optional<uint32_t> head = find_free_run(table, units);
  if (!head) co_return false;

  const std::vector<Copy> copies = owner.view().copies;
  std::vector<Word> before(copies.size() * units);
  // `from` and `to` give an entry from the open one.
  const auto swap_entries = [&](Round& round, auto from, auto to) {
    Word* found = before.data();
    for (const Copy& copy : copies) {
      Link& link = owner.link(copy);
      for (uint32_t unit = 0; unit < units; ++unit) {
        const auto open = ChunkEntry::opened(nonce, unit == 0 ? units : 0, link.welcome().connection);
        round.cas(link, owner.layout().locate(copy, CopyLayout::chunk_entry(*head + unit)),
                  from(open).word() ^ copy.mask(), to(open).word() ^ copy.mask(), *found++);
      }
    }
  };
  const auto as_free = [](ChunkEntry) { return ChunkEntry(); };
  const auto as_closed = [&](ChunkEntry open) { return open.closed(chunk.size()); };

  Round taking;
  swap_entries(taking, as_free, std::identity());
  bool taken = co_await taking;
  for (size_t i = 0; i < before.size(); ++i) taken = taken && before[i] == copies[i / units].mask();
  Round ending;
  if (taken) {
    TESSERA_PROBE("fold notes logged");
    for (const Copy& copy : copies)
      write_range(ending, owner, copy, owner.layout().log(RecordAddress{*head * unit_bytes}), chunk);
    swap_entries(ending, std::identity(), as_closed);
  } else {
    swap_entries(ending, std::identity(), as_free);
  }
  co_return (co_await ending) && taken;
}

void read_fold_note(Bytes record, std::vector<SlotAt>& slots) {
  const uint64_t size = RecordCodec::peek_size(record.data());
  for (uint64_t at = kRecordHeaderBytes; at + kNotedSlotBytes <= size; at += kNotedSlotBytes)
    slots.push_back({load<SlotIndex>(&record[at]), load<Slot>(&record[at + sizeof(SlotIndex)])});
}

}  // namespace tessera
