#include "keeper/compaction/own_chunk.h"

namespace tessera {
namespace {

ChunkEntry as_free(ChunkEntry /*open*/) { return {}; }

}  // namespace

OwnChunk::OwnChunk(ShardOwner& owner)
    : owner_(owner), nonce_(low_bits(owner.env().random(), ChunkEntry::kNonceBits)) {}

Task<bool> OwnChunk::take(uint64_t least, uint64_t most) {
  ChunkTable table;
  if (!co_await read_chunk_table(owner_, owner_.home(), table)) co_return false;
  table.resize(owner_.view().writable_log_bytes() / owner_.geometry().log_unit_bytes);
  // From the end of the log, because most writers keep out of that.
  uint32_t run = 0;
  for (auto unit = static_cast<uint32_t>(table.size()); unit-- > 0 && capacity() < most;) {
    run = table[unit] == Word{} ? run + 1 : 0;
    if (run <= units_) continue;
    head_ = unit;
    units_ = run;
  }
  if (capacity() < least) co_return false;
  if (co_await swap_entries(as_free, std::identity())) co_return true;
  co_await give_back();
  co_return false;
}

RecordAddress OwnChunk::add(const Record& record) {
  const Buffer frame = owner_.codec().encode_frame(record);
  const uint64_t offset = frames_.size();
  RecordCodec::mark_frame(frame.writable(), nonce_, offset);
  frames_ += frame.bytes();
  TESSERA_CHECK(frames_.size() <= capacity(), "a frame would leave its chunk");
  return RecordAddress{head_ * owner_.geometry().log_unit_bytes} + offset + kFrameHeadBytes;
}

Task<bool> OwnChunk::write() {
  const RecordAddress start{head_ * owner_.geometry().log_unit_bytes};
  const ChunkFill fill(nonce_, frames_.size());
  Round round;
  for (const Copy& copy : owner_.view().copies) {
    write_range(round, owner_, copy, owner_.layout().log(start), frames_);
    write_range(round, owner_, copy, owner_.layout().chunk_fill(head_), bytes_of(fill));
  }
  co_return co_await round;
}

Task<bool> OwnChunk::close() {
  return swap_entries(std::identity(), [this](ChunkEntry open) { return open.closed(frames_.size()); });
}

Task<bool> OwnChunk::give_back() { return swap_entries(std::identity(), as_free); }

Task<bool> OwnChunk::swap_entries(std::function<ChunkEntry(ChunkEntry)> from,
                                  std::function<ChunkEntry(ChunkEntry)> to) {
  std::vector<Word> expected;
  std::vector<Word> found(owner_.view().copies.size() * units_);
  Round round;
  for (const Copy& copy : owner_.view().copies) {
    Link& link = owner_.link(copy);
    for (uint32_t unit = 0; unit < units_; ++unit) {
      const auto open = ChunkEntry::opened(nonce_, unit == 0 ? units_ : 0, link.welcome().connection);
      expected.push_back(from(open).word() ^ copy.mask());
      round.cas(link, owner_.layout().locate(copy, CopyLayout::chunk_entry(head_ + unit)), expected.back(),
                to(open).word() ^ copy.mask(), found[expected.size() - 1]);
    }
  }
  co_return (co_await round) && found == expected;
}

}  // namespace tessera
