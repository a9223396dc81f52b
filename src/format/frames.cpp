#include "format/frames.h"

#include <algorithm>

namespace tessera {
namespace {

using State = Frame::State;

// A copy gets a chunk's bytes in order. So whatever lies before a trailer, a mark or the end that the owner
// recorded did arrive, and if it is wrong now it has been damaged.
class Examination {
 public:
  Examination(const RecordCodec& codec, ChunkEntry entry, MutableBytes chunk)
      : codec_(codec),
        entry_(entry),
        chunk_(chunk.first(std::min(chunk.size(), entry.used().value_or(chunk.size())) & ~size_t{7})) {}

  std::vector<Frame> run() {
    std::vector<Frame> frames;
    for (uint64_t offset = 0; const auto frame = frame_at(offset); offset = frame->end())
      frames.push_back(*frame);
    return frames;
  }

 private:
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
      // Old bytes may look like a trailer by chance, so that takes the header's word too.
      const bool sized = frame.bytes.size() >= frame_bytes(kRecordHeaderBytes) &&
                         frame_bytes(RecordCodec::peek_size(frame.record().data())) == frame.bytes.size();
      if (!has_arrived(frame, sized)) return std::nullopt;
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
  bool follows_trailer(uint64_t offset) const {
    return load<FrameTrailer>(&chunk_[offset - sizeof(FrameTrailer)]).tag == tag_;
  }
  bool has_arrived(const Frame& frame, bool trust_trailer) const {
    return !entry_.patched() &&
           (entry_.used() || size_at(frame.end()) || (trust_trailer && follows_trailer(frame.end())));
  }

  // As far as frames may have been written.
  uint64_t written() {
    if (!written_) {
      written_ = chunk_.size();
      while (!entry_.used() && *written_ > 0 && !follows_trailer(*written_)) *written_ -= kRecordAlignment;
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
    if (frame.bytes.size() < frame_bytes(kRecordHeaderBytes) || !follows_trailer(frame.end())) return false;
    const MutableBytes record = frame.bytes.subspan(kFrameMarkBytes, frame.record().size());
    const auto mends = [&](uint64_t at, uint32_t flips) {
      const auto flip = [&] {
        store(&record[at], static_cast<uint16_t>(load<uint16_t>(&record[at]) ^ flips));
      };
      flip();
      if (is_whole(frame) && frame_bytes(RecordCodec::peek_size(record.data())) == frame.bytes.size()) {
        RecordCodec::mark_frame(frame.bytes, entry_.nonce(), frame.offset);
        return true;
      }
      flip();
      return false;
    };
    uint32_t syndrome = load<FrameTrailer>(record.data() + record.size()).crc ^
                        FrameTrailer::of(frame.record(), entry_.nonce(), frame.offset).crc;
    if (syndrome == 0) return mends(0, 0);
    // Running the CRC backwards over zeros gives, at the first damaged byte, the flipped bits themselves.
    for (uint64_t at = record.size(); at-- > 0;) {
      for (int bit = 0; bit < 8; ++bit) syndrome = (syndrome << 1) ^ ((syndrome >> 31) * kCrcBackwards);
      if (syndrome <= UINT16_MAX && at + 1 < record.size() && mends(at, syndrome)) return true;
    }
    return false;
  }

  static constexpr uint32_t kCrcBackwards = (0x82f63b78U << 1) | 1;  // From CRC-32C's polynomial.

  const RecordCodec& codec_;
  ChunkEntry entry_;
  MutableBytes chunk_;
  uint32_t tag_ = FrameTrailer::tag_of(entry_.nonce());
  std::optional<uint64_t> written_;
};

}  // namespace

std::vector<Frame> examine_chunk(const RecordCodec& codec, ChunkEntry entry, MutableBytes chunk) {
  return Examination(codec, entry, chunk).run();
}

}  // namespace tessera
