#include "keeper/compaction/live_records.h"

#include "base/check.h"

namespace tessera {
namespace {

// A slot's length is up to a 32nd more than its record's size.
uint64_t least_size(const Death& death) {
  return (death.length - (death.length / 32)) / kRecordAlignment * kRecordAlignment;
}

Task<bool> read_around(ShardOwner& owner, const Segment& segment, std::span<const Death> deaths,
                       SegmentPart part, SpareLinks* spare, MutableBytes into) {
  SpareRound round(spare);
  bool in_reach = true;
  const auto read = [&](uint64_t from, uint64_t to) {
    for_each_cell(owner.geometry(), segment, from, std::max(std::min(to, part.end), from) - from,
                  [&](CellPiece piece) {
                    const Column& column = segment.columns[piece.column];
                    Link* link = owner.reader().link_to(column);
                    in_reach = in_reach && link != nullptr && !link->failed();
                    if (!in_reach) return;
                    round.read(*link, owner.reader().address(column, piece.extent_offset),
                               into.subspan(from - part.begin + piece.range_offset, piece.length));
                  });
  };
  uint64_t next = part.begin;
  for (const Death& death : deaths) {
    read(next, death.offset() + kRecordHeaderBytes);
    next = death.offset() + least_size(death);
  }
  read(next, part.end);
  co_return in_reach&& co_await round.carry();
}

// The size of the dead record with which `rest` starts, or 0 if that is in doubt or reaches beyond `rest`.
uint64_t size_of_dead(const RecordCodec& codec, const Death& death, Bytes rest) {
  if (rest.size() < kRecordHeaderBytes) return 0;
  const uint64_t size = RecordCodec::peek_size(rest.data());
  const uint64_t stored = round_up(size, kRecordAlignment);
  const bool is_noted =
      static_cast<uint32_t>(uint64_t{RecordCodec::peek(rest.data()).version}) == death.version;
  if (!is_noted || size < least_size(death) || size > death.length || stored > rest.size()) return 0;
  // No checksum has vouched for the size, and one that is too large could hide a small record.
  for (uint64_t at = least_size(death); at < stored; at += kRecordAlignment) {
    if (codec.decode(rest.substr(at, stored - at), RecordCodec::Place::kStripe)) return 0;
  }
  return stored;
}

}  // namespace

Task<bool> read_live_records(ShardOwner& owner, const Segment& segment, std::span<const Death> deaths,
                             SegmentPart& part, SpareLinks* spare, Scratch& scratch,
                             std::vector<Candidate>& records) {
  deaths = {std::ranges::lower_bound(deaths, part.begin, {}, &Death::offset),
            std::ranges::lower_bound(deaths, part.end, {}, &Death::offset)};
  if (deaths.empty()) co_return false;
  const MutableBytes bytes = scratch.resize(part.end - part.begin);
  if (!co_await read_around(owner, segment, deaths, part, spare, bytes)) co_return false;

  records.clear();
  uint64_t next = part.begin;
  uint64_t confirmed = next;  // The size of a dead record counts only once something is found behind it.
  // Bytes that were not read may be those of an earlier part, so it goes no further than the next death.
  while (next < part.end && (deaths.empty() || next <= deaths.front().offset())) {
    const Bytes rest = bytes_in(bytes).substr(next - part.begin);
    uint64_t size = 0;
    const bool is_dead = !deaths.empty() && next == deaths.front().offset();
    if (is_dead) {
      size = size_of_dead(owner.codec(), deaths.front(), rest);
      if (size != 0) TESSERA_PROBE("dead record skipped");
      deaths = deaths.subspan(1);
    } else if (load<uint64_t>(rest.data()) == owner.codec().padding_mark(next)) {
      size = round_up(next + 1, segment.stripe_bytes(owner.geometry())) - next;
    } else if (const auto record = owner.codec().decode(rest, RecordCodec::Place::kStripe)) {
      size = record->stored_size();
      records.push_back({rest.substr(0, size), segment_address(owner.geometry(), {segment.id, next})});
    }
    if (size == 0) break;
    confirmed = next + (is_dead ? 0 : size);
    next += size;
  }
  part.end = next == segment.stripes * segment.stripe_bytes(owner.geometry()) ? next : confirmed;
  co_return part.end > part.begin;
}

}  // namespace tessera
