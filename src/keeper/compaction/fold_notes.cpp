#include "keeper/compaction/fold_notes.h"

#include "base/check.h"
#include "keeper/compaction/own_chunk.h"

namespace tessera {
namespace {

constexpr size_t kSlotsPerNote = 2048;

}  // namespace

Task<bool> log_fold_notes(ShardOwner& owner, std::span<const SlotAt> slots) {
  if (slots.empty() || TESSERA_MUTANT(no_fold_notes)) co_return true;
  std::string list;
  for (const SlotAt& seen : slots) list.append(bytes_of(seen.index)).append(bytes_of(seen.slot));
  std::vector<Record> notes;
  uint64_t bytes = 0;
  for (size_t at = 0; at < list.size(); at += kSlotsPerNote * kNotedSlotBytes) {
    notes.push_back({.slot = kFoldNoteSlot,
                     .version = SlotVersion{1},
                     .epoch = in_record(owner.view().epoch),
                     .value = Bytes(list).substr(at, kSlotsPerNote * kNotedSlotBytes)});
    bytes += frame_bytes(notes.back().size());
  }
  OwnChunk chunk(owner);
  if (!co_await chunk.take(bytes, bytes)) co_return false;
  TESSERA_PROBE("fold notes logged");
  for (const Record& note : notes) chunk.add(note);
  const bool written = co_await chunk.write();
  co_return (co_await chunk.close()) && written;
}

Task<bool> log_survivors(ShardOwner& owner, const std::set<uint32_t>& segments) {
  std::vector<SlotAt> entries;
  entries.reserve(segments.size());
  for (const uint32_t id : segments) {
    const RecordAddress start = segment_address(owner.geometry(), {id, 0});
    entries.push_back({kFoldNoteSlot, Slot::of_record(SlotVersion{1}, 0, start, kRecordHeaderBytes)});
  }
  co_return TESSERA_MUTANT(survivors_go_unnoted) || co_await log_fold_notes(owner, entries);
}

void read_fold_note(const Geometry& geometry, Bytes record, std::vector<SlotAt>& slots,
                    std::set<uint32_t>& segments) {
  const uint64_t size = RecordCodec::peek_size(record.data());
  for (uint64_t at = kRecordHeaderBytes; at + kNotedSlotBytes <= size; at += kNotedSlotBytes) {
    const SlotAt entry{load<SlotIndex>(&record[at]), load<Slot>(&record[at + sizeof(SlotIndex)])};
    if (entry.index == kFoldNoteSlot) {
      segments.insert(segment_place(geometry, entry.slot.address()).id);
    } else {
      slots.push_back(entry);
    }
  }
}

}  // namespace tessera
