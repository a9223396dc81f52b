#include "format/frames.h"

#include <algorithm>

#include "format/crc_repair.h"

namespace tessera {
namespace {

using State = Frame::State;

// A copy gets a chunk's bytes in order. So whatever lies before a trailer, a mark or an end that the owner
// recorded did arrive, and if it is wrong now it has been damaged.
class Examination {
 public:
  Examination(const RecordCodec& codec, ChunkEntry entry, MutableBytes chunk, ChunkFill fill)
      : codec_(codec),
        entry_(entry),
        chunk_(chunk.first(std::min(chunk.size(), entry.used().value_or(chunk.size())) & ~size_t{7})),
        recorded_(entry.used() ? chunk_.size() : std::min(chunk_.size(), filled(fill))) {}

  std::vector<Frame> run() {
    std::vector<Frame> frames;
    for (uint64_t offset = 0; const auto frame = frame_at(offset); offset = frame->end())
      frames.push_back(*frame);
    return frames;
  }

 private:
  // If both the fill and the stop are damaged, any part of the chunk may have held a frame.
  uint64_t filled(ChunkFill fill) const {
    const uint64_t nonce = entry_.nonce();
    if (!entry_.has_fill()) return fill.bytes(nonce);
    const auto is_ours = [&](Word word) { return std::bit_cast<ChunkFill>(word).is_of(nonce); };
    if (const auto word = nearest_intact(std::bit_cast<Word>(fill), is_ours))
      return std::bit_cast<ChunkFill>(*word).bytes(nonce);
    uint64_t end = 0;
    while (end < chunk_.size() && load<uint64_t>(&chunk_[end]) != ChunkFill(nonce, end).stop())
      end += kRecordAlignment;
    return end;
  }

  std::optional<Frame> frame_at(uint64_t offset) {
    const auto size = size_at(offset);
    if (!size && offset >= written()) return std::nullopt;
    Frame frame{State::kWhole, offset, chunk_.subspan(offset, size ? *size : next_start(offset) - offset)};
    if (size && is_whole(frame)) return frame;
    if (repair(frame)) {
      frame.state = State::kRepaired;
    } else if (size) {
      frame.state = has_arrived(frame, true) ? State::kDamaged : State::kTorn;
    } else {
      // Old bytes may look like a tag by chance, so the header's size or the seal must agree.
      const bool agrees =
          frame.bytes.size() >= frame_bytes(kRecordHeaderBytes) && (fills(frame) || is_sealed(frame));
      if (!has_arrived(frame, agrees)) return std::nullopt;
      frame.state = State::kUnreadable;
    }
    return frame;
  }

  std::optional<uint64_t> size_at(uint64_t offset) const {
    return RecordCodec::frame_size(bytes_in(chunk_), entry_.nonce(), offset);
  }
  bool is_whole(const Frame& frame) const {
    return codec_.decode(frame.record(), RecordCodec::Place::kLog).has_value();
  }
  // Allows for one flipped bit in the mark.
  bool is_marked(const Frame& frame) const {
    return std::popcount(load<uint64_t>(frame.bytes.data()) ^
                         RecordCodec::frame_mark(frame.bytes.data(), entry_.nonce(), frame.offset)) <= 1;
  }
  static bool fills(const Frame& frame) {
    return frame_bytes(RecordCodec::peek_size(frame.record().data())) == frame.bytes.size();
  }
  bool is_sealed(const Frame& frame) const {
    return load<FrameTrailer>(&chunk_[frame.end() - sizeof(FrameTrailer)]).seal ==
           FrameTrailer::seal_of(entry_.nonce(), frame.end());
  }
  bool follows_trailer(uint64_t offset) const {
    return load<uint32_t>(&chunk_[offset - sizeof(FrameTrailer::tag)]) == tag_;
  }
  // Allows for one flipped bit. Other bytes pass too often for this to prove that a frame has arrived.
  bool may_follow_trailer(uint64_t offset) const {
    return std::popcount(load<uint32_t>(&chunk_[offset - sizeof(FrameTrailer::tag)]) ^ tag_) <= 1;
  }
  bool has_arrived(const Frame& frame, bool trust_trailer) const {
    return !entry_.patched() && (frame.offset < recorded_ || size_at(frame.end()) ||
                                 (trust_trailer && follows_trailer(frame.end())));
  }

  // As far as frames may have been written.
  uint64_t written() {
    if (!written_) {
      written_ = chunk_.size();
      while (*written_ > recorded_ && !may_follow_trailer(*written_)) *written_ -= kRecordAlignment;
    }
    return *written_;
  }

  // A damaged header hides where its frame ends, but the next mark shows that. So does its own trailer,
  // should the next mark be damaged too.
  uint64_t next_start(uint64_t offset) {
    do {
      offset += kRecordAlignment;
    } while (offset < written() && !size_at(offset) && !follows_trailer(offset));
    return offset;
  }

  // The CRC only suggests where the damage is. The record's own checksum decides.
  bool repair(const Frame& frame) const {
    if (frame.bytes.size() < frame_bytes(kRecordHeaderBytes) || !may_follow_trailer(frame.end()))
      return false;
    const MutableBytes inside = inside_of_frame(frame.bytes);
    std::vector<Mismatch> mismatches;
    bool first_matches = true;
    for_each_piece(frame.bytes, [&](MutableBytes piece, const char* crc) {
      const uint32_t syndrome =
          load<uint32_t>(crc) ^ FrameTrailer::crc_of(bytes_in(piece), entry_.nonce(), frame.offset);
      if (syndrome != 0) mismatches.push_back({piece, syndrome});
      if (piece.data() == inside.data()) first_matches = std::popcount(syndrome) <= 1;
    });
    // That checksum does not cover the slot and the key tag. The mark vouches for those, or else the CRC
    // does, if it matches as it is or after a change that the checksum has confirmed.
    const auto target = load<uint64_t>(inside.data());
    const bool crc_vouches = first_matches || !is_whole(frame);
    const bool mended = undo_flips(mismatches, [&] {
      return is_whole(frame) && fills(frame) &&
             (is_marked(frame) || (crc_vouches && load<uint64_t>(inside.data()) == target));
    });
    if (mended) RecordCodec::mark_frame(frame.bytes, entry_.nonce(), frame.offset);
    return mended;
  }

  const RecordCodec& codec_;
  ChunkEntry entry_;
  MutableBytes chunk_;
  uint64_t recorded_;  // The owner has recorded that so many bytes arrived.
  uint32_t tag_ = FrameTrailer::tag_of(entry_.nonce());
  std::optional<uint64_t> written_;
};

}  // namespace

std::vector<Frame> examine_chunk(const RecordCodec& codec, ChunkEntry entry, MutableBytes chunk,
                                 ChunkFill fill) {
  return Examination(codec, entry, chunk, fill).run();
}

}  // namespace tessera
