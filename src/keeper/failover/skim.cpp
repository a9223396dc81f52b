#include "keeper/failover/skim.h"

#include "base/check.h"
#include "format/fold_note.h"
#include "format/frame_list.h"

namespace tessera {
namespace {

// A longer key takes another round trip.
constexpr uint64_t kStartBytes = kFrameKeyAt + 56;

// Nothing unless the headers lead from the start to the end, through the frames whose rest was skipped.
std::optional<std::vector<Frame>> frames_by_headers(const ChunkBytes& chunk) {
  std::vector<Frame> frames;
  std::span skipped = chunk.skipped;
  for (uint64_t offset = 0; offset < chunk.bytes.size(); offset = frames.back().end()) {
    const bool is_next = !skipped.empty() && skipped.front().offset == offset + kStartBytes;
    if (!skipped.empty() && skipped.front().offset < offset + kStartBytes) return std::nullopt;
    const auto size = RecordCodec::frame_size(bytes_in(chunk.bytes), chunk.entry.nonce(), offset);
    if (!size || (is_next && *size != kStartBytes + skipped.front().size)) return std::nullopt;
    if (is_next) skipped = skipped.subspan(1);
    frames.push_back({Frame::State::kWhole, offset, chunk.bytes.subspan(offset, *size)});
  }
  return skipped.empty() ? std::optional(std::move(frames)) : std::nullopt;
}

bool is_needed_whole(const Frame& frame) {
  const Bytes record = frame.record();
  return is_fold_note(record) || kFrameKeyAt + RecordCodec::peek_key(record).size() > kStartBytes ||
         (RecordCodec::peek_slot(record.data(), 0, RecordAddress{1}).annotated() &&
          !TESSERA_MUTANT(skim_passes_over_ids));
}

// The mark has vouched for the header.
bool is_sound(ShardOwner& owner, const Frame& frame) {
  if (is_needed_whole(frame))
    return owner.codec().decode(frame.record(), RecordCodec::Place::kLog).has_value();
  const Bytes key = RecordCodec::peek_key(frame.record());
  return KeyHash(key, owner.geometry().hash_seed).tag() ==
             RecordCodec::peek_logged(frame.record().data()).key_tag ||
         TESSERA_MUTANT(skim_believes_keys);
}

}  // namespace

Task<bool> skim_chunks(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                       std::span<const uint32_t> heads, Scratch& scratch,
                       std::vector<SkimmedChunk>& skimmed) {
  std::vector<FramesToSkip> skips;
  if (!co_await read_frame_lists(owner, copy, table, heads, skips)) co_return false;
  for (FramesToSkip& places : skips) {
    std::erase_if(places, [&](FramePlace frame) {
      return frame.size <= kStartBytes + (cost_of_skipping(owner.geometry()) / 4);
    });
    for (FramePlace& place : places) place = {place.offset + kStartBytes, place.size - kStartBytes};
  }
  std::vector<ChunkBytes> chunks;
  if (!co_await read_chunks(owner, copy, table, heads, false, scratch, chunks, Time::min(), skips))
    co_return false;

  skimmed.clear();
  Round round;
  for (ChunkBytes& chunk : chunks) {
    skimmed.push_back({chunk, frames_by_headers(chunk)});
    skimmed.back().chunk.skipped = {};
    if (!skimmed.back().frames) continue;
    for (const Frame& frame : *skimmed.back().frames) {
      if (!is_needed_whole(frame) ||
          !std::ranges::binary_search(chunk.skipped, frame.offset + kStartBytes, {}, &FramePlace::offset))
        continue;
      read_range(round, owner, copy, owner.layout().log(chunk.address) + frame.offset + kStartBytes,
                 frame.bytes.subspan(kStartBytes));
    }
  }
  if (!co_await round) co_return false;
  for (auto& [chunk, frames] : skimmed) {
    if (frames && !std::ranges::all_of(*frames, [&](const Frame& frame) { return is_sound(owner, frame); }))
      frames.reset();
  }
  co_return true;
}

Task<bool> find_ends(ShardOwner& owner, const Copy& copy, const ChunkTable& table,
                     const std::set<uint32_t>& heads, std::map<uint32_t, uint64_t>& ends) {
  struct Look {
    ChunkFill fill;
    std::array<char, kFrameKeyAt> behind{};  // What follows the frames that it counts.
  };
  const uint64_t unit_bytes = owner.geometry().log_unit_bytes;
  std::map<uint32_t, Look> looks;
  Round fills;
  for (const uint32_t head : heads)
    read_range(fills, owner, copy, owner.layout().chunk_fill(head), mutable_bytes_of(looks[head].fill));
  if (!co_await fills) co_return false;

  Round stops;
  for (auto& [head, look] : looks) {
    const ChunkEntry entry(table[head]);
    const uint64_t size = entry.units() * unit_bytes;
    const uint64_t end = std::min(look.fill.bytes(entry.nonce()), size);
    if (end == size) continue;
    read_range(stops, owner, copy, owner.layout().log(RecordAddress{(head * unit_bytes) + end}),
               std::span(look.behind).first(std::min(kFrameKeyAt, size - end)));
  }
  if (!co_await stops) co_return false;

  for (const auto& [head, look] : looks) {
    const ChunkEntry entry(table[head]);
    const uint64_t end = look.fill.bytes(entry.nonce());
    const auto next = load<uint64_t>(look.behind.data());
    // A copy gets a chunk's bytes in order, and each frame begins by overwriting the stop.
    const bool ends_there =
        look.fill.is_of(entry.nonce())
            ? end == entry.units() * unit_bytes || next == look.fill.stop() || TESSERA_MUTANT(fill_is_the_end)
            : !entry.has_fill() && next != RecordCodec::frame_mark(look.behind.data(), entry.nonce(), 0);
    if (ends_there) ends[head] = end;
  }
  co_return true;
}

}  // namespace tessera
