#include "keeper/compaction/dead_frames.h"

#include "base/check.h"
#include "format/frame_list.h"

namespace tessera {
namespace {

// A frame as its chunk's list has it.
struct Listed {
  size_t chunk;
  FramePlace place;
  std::array<char, kFrameKeyAt> start;
  std::optional<SlotVersion> version;  // Once the header has passed its checks.
  Word stored_slot;
};

Task<bool> read_lists(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                      std::span<const uint32_t> heads, std::vector<Listed>& frames) {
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
  for (size_t i = 0; i < heads.size(); ++i) {
    for (uint64_t offset = 0; const ListedSize size : lists[i]) {
      if (size.bytes() < kFrameKeyAt || offset + size.bytes() > ChunkEntry(table[heads[i]]).used()) break;
      frames.push_back({i, {std::exchange(offset, offset + size.bytes()), size.bytes()}});
    }
  }
  co_return true;
}

}  // namespace

Task<bool> find_dead_frames(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                            std::span<const uint32_t> heads, std::vector<FramesToSkip>& dead) {
  std::vector<Listed> frames;
  if (!co_await read_lists(owner, copy, table, heads, frames)) co_return false;

  Round headers;
  for (Listed& frame : frames) {
    const RecordAddress address{(heads[frame.chunk] * owner.geometry().log_unit_bytes) + frame.place.offset};
    read_range(headers, owner, copy, owner.layout().log(address), frame.start);
  }
  if (!co_await headers) co_return false;

  Round slots;
  Link& home = owner.link(owner.home());
  const Word mask = owner.home().mask();
  size_t astray = heads.size();  // The last chunk whose list has proved wrong.
  for (Listed& frame : frames) {
    const char* const record = &frame.start[kFrameHeadBytes];
    const uint64_t nonce = ChunkEntry(table[heads[frame.chunk]]).nonce();
    const bool is_marked = load<uint64_t>(frame.start.data()) ==
                           RecordCodec::frame_mark(frame.start.data(), nonce, frame.place.offset);
    if (!is_marked || frame_bytes(RecordCodec::peek_size(record)) != frame.place.size) astray = frame.chunk;
    if (frame.chunk == astray) continue;
    const Record header = RecordCodec::peek_logged(record);
    if (!owner.layout().names_a_slot(header.slot, header.epoch)) continue;
    frame.version = header.version;
    read_slot(slots, owner, home, owner.home(), header.slot, frame.stored_slot);
  }
  if (!co_await slots) co_return false;

  dead.assign(heads.size(), {});
  for (const Listed& frame : frames) {
    // A slot that may be damaged is left to read_live_slots().
    const Slot slot(frame.stored_slot ^ mask);
    if (!frame.version || slot.version() == *frame.version || !slot.fits(*frame.version)) continue;
    TESSERA_PROBE("dead frame skipped");
    dead[frame.chunk].push_back(frame.place);
  }
  co_return true;
}

}  // namespace tessera
