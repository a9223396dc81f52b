#include "keeper/compaction/dead_frames.h"

#include "base/check.h"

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

}  // namespace

Task<bool> find_dead_frames(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                            std::span<const uint32_t> heads, std::vector<FramesToSkip>& dead) {
  std::vector<std::vector<FramePlace>> lists;
  if (!co_await read_frame_lists(owner, copy, table, heads, lists)) co_return false;
  std::vector<Listed> frames;
  for (size_t i = 0; i < lists.size(); ++i) {
    for (const FramePlace place : lists[i]) frames.push_back({i, place});
  }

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
