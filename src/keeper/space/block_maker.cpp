#include "keeper/space/block_maker.h"

#include "base/check.h"

namespace tessera {
namespace {

// The stripes of a part stay cached until they have been checked.
constexpr uint64_t kMostRead = kMiB;
// A part takes two round trips, which are slow just when the reserve is needed.
constexpr uint64_t kReservedPartsInASecond = 10;
// A flow is cut into so many parts, or more if they would be too large. As many may be under way.
constexpr uint64_t kPartsOfAFlow = 32;

}  // namespace

// What the parts of a flow share.
struct BlockMaker::Flight {
  Signal moved;
  uint64_t checked;  // The parts before this offset.
  uint64_t parts = 0;
  Result result = Result::kGood;
};

BlockMaker::BlockMaker(const Geometry& geometry, ShardId shard, Segment segment, uint32_t column, bool lost,
                       Column target)
    : codec_(geometry.hash_seed, shard),
      cell_bytes_(geometry.cell_bytes),
      largest_record_(largest_frame(geometry.max_value_bytes, geometry.max_request_ids)),
      most_cells_(geometry.extent_bytes / 2 / geometry.cell_bytes),
      segment_(std::move(segment)),
      column_(column),
      lost_(lost),
      target_(target) {}

Task<BlockMaker::Result> BlockMaker::make_more(SegmentReader& reader, SpareLinks& spare, Scratch& scratch,
                                               uint64_t least_bytes_per_s) {
  const uint64_t reserved = lost_ ? least_bytes_per_s / kReservedPartsInASecond * segment_.k : 0;
  const uint64_t wanted =
      std::min(std::max(spare.step_bytes(), reserved), kMostRead) / cell_bytes_ / (lost_ ? segment_.k : 1);
  const uint64_t cells = std::min(std::max<uint64_t>(std::min(wanted, most_cells_), 1),
                                  segment_.stripes - (next_ / cell_bytes_));
  const MutableBytes room = scratch.resize(cells * cell_bytes_ * (lost_ ? segment_.columns.size() : 1));
  const Time until =
      least_bytes_per_s != 0 ? spare.now() + time_for(cells * cell_bytes_, least_bytes_per_s) : Time::max();
  const Result result =
      co_await (lost_ ? decode(reader, spare, room, cells, until) : copy(reader, spare, room));
  next_ += cells * cell_bytes_;
  co_return result;
}

Task<BlockMaker::Result> BlockMaker::make_more(Env& env, SegmentReader& reader, Flow flow,
                                               std::function<bool()> goes_on) {
  const uint64_t first = next_;
  const uint64_t end = first + round_up(flow.bytes, cell_bytes_);
  const uint64_t usual_cells =
      std::max<uint64_t>(std::min(flow.bytes / kPartsOfAFlow, kMostRead / segment_.k) / cell_bytes_, 1);
  Flight flight{.moved = Signal(env), .checked = first};
  TaskGroup parts(env);
  for (const Time began = env.now();
       next_ < end && flight.result == Result::kGood && (next_ == first || goes_on());) {
    if (flight.parts == kPartsOfAFlow || next_ - flight.checked > flow.most_unanswered) {
      co_await flight.moved.wait();
    } else if (const Time due = began + time_for(next_ - first, flow.bytes_per_s); env.now() < due) {
      co_await sleep_for(env, due - env.now());
    } else {
      const uint64_t cells = std::min(usual_cells, (end - next_) / cell_bytes_);
      parts.spawn(decode_beside_others(reader, next_, cells, flight));
      next_ += cells * cell_bytes_;
    }
  }
  co_await parts.join();
  co_return flight.result;
}

Task<> BlockMaker::decode_beside_others(SegmentReader& reader, uint64_t at, uint64_t cells, Flight& flight) {
  ++flight.parts;
  const Buffer room(cells * cell_bytes_ * segment_.columns.size());
  const MutableBytes data = room.writable().first(cells * cell_bytes_ * segment_.k);
  const bool was_read = co_await reader.read_stripes(segment_, at * segment_.k, data);
  while (flight.checked != at) co_await flight.moved.wait();
  if (flight.result == Result::kGood && !was_read) flight.result = Result::kInterrupted;
  if (flight.result == Result::kGood && !passes_checks(at, bytes_in(data)) && !TESSERA_MUTANT(flow_unchecked))
    flight.result = Result::kDamaged;
  flight.checked += cells * cell_bytes_;
  flight.moved.notify();
  if (flight.result == Result::kGood && !co_await write(reader, at, room.writable(), nullptr, Time::max()))
    flight.result = Result::kInterrupted;
  --flight.parts;
  flight.moved.notify();
}

// A plain copy spreads no damage, so nothing is checked.
Task<BlockMaker::Result> BlockMaker::copy(SegmentReader& reader, SpareLinks& spare, MutableBytes room) {
  const Column& source = segment_.columns[column_];
  Link* from = reader.link_to(source);
  Link* to = reader.link_to(target_);
  if (from == nullptr || to == nullptr) co_return Result::kInterrupted;
  SpareRound round(&spare);
  round.read(*from, reader.address(source, next_), room);
  if (!co_await round.carry()) co_return Result::kInterrupted;
  round.write(*to, reader.address(target_, next_), bytes_in(room));
  co_return co_await round.carry() ? Result::kGood : Result::kInterrupted;
}

// Decoded from records that had not passed their checksums, a block would take on any damage of the others.
Task<BlockMaker::Result> BlockMaker::decode(SegmentReader& reader, SpareLinks& spare, MutableBytes room,
                                            uint64_t cells, Time until) {
  const MutableBytes data = room.first(cells * cell_bytes_ * segment_.k);
  if (!co_await reader.read_stripes(segment_, next_ * segment_.k, data, &spare, until))
    co_return Result::kInterrupted;
  if (!passes_checks(next_, bytes_in(data)) && !TESSERA_MUTANT(rebuild_unchecked)) co_return Result::kDamaged;
  co_return co_await write(reader, next_, room, &spare, until) ? Result::kGood : Result::kInterrupted;
}

// The room has the part's stripes, and behind them space for their parity.
Task<bool> BlockMaker::write(SegmentReader& reader, uint64_t at, MutableBytes room, SpareLinks* spare,
                             Time until) {
  const uint64_t cells = room.size() / cell_bytes_ / segment_.columns.size();
  const uint64_t stripe_bytes = segment_.k * cell_bytes_;
  const uint64_t parity_bytes = (segment_.columns.size() - segment_.k) * cell_bytes_;
  Link* to = reader.link_to(target_);
  if (to == nullptr) co_return false;
  SpareRound round(spare, until);
  for (uint64_t cell = 0; cell < cells; ++cell) {
    char* stripe = &room[cell * stripe_bytes];
    char* parity = room.data() + (cells * stripe_bytes) + (cell * parity_bytes);
    const char* made = column_ < segment_.k
                           ? stripe + (column_ * cell_bytes_)
                           : reader.code(segment_).encode_stripe(cell_bytes_, stripe, parity)[column_];
    round.write(*to, reader.address(target_, at + (cell * cell_bytes_)), {made, cell_bytes_});
  }
  co_return co_await round.carry();
}

// No checksum covers the zeros behind a record or a padding mark, but they take part in the parity.
bool BlockMaker::is_sound(Bytes stored) const {
  const auto record = codec_.decode(stored, RecordCodec::Place::kStripe);
  return record && stored.find_first_not_of('\0', record->size()) == Bytes::npos;
}

bool BlockMaker::passes_checks(uint64_t at, Bytes stripes) {
  const uint64_t stripe_bytes = segment_.k * cell_bytes_;
  const uint64_t end = (at * segment_.k) + stripes.size();
  const auto size_of = [](Bytes start) {
    return start.size() < kRecordHeaderBytes
               ? kRecordHeaderBytes
               : std::max(round_up(RecordCodec::peek_size(start.data()), kRecordAlignment),
                          kRecordHeaderBytes);
  };
  for (Bytes rest = stripes; !rest.empty();) {
    const uint64_t offset = end - rest.size();
    const bool is_padding = unfinished_.empty() && load<uint64_t>(rest.data()) == codec_.padding_mark(offset);
    const uint64_t size = is_padding ? stripe_bytes - (offset % stripe_bytes)
                                     : size_of(unfinished_.empty() ? rest : unfinished_);
    const Bytes piece = rest.substr(0, size - unfinished_.size());
    rest.remove_prefix(piece.size());
    if (is_padding) {
      if (piece.find_first_not_of('\0', sizeof(uint64_t)) != Bytes::npos) return false;
    } else if (piece.size() == size) {
      if (!is_sound(piece)) return false;
    } else {
      unfinished_ += piece;
      const bool is_whole = size_of(unfinished_) == unfinished_.size();
      if (size > largest_record_ || (is_whole && !is_sound(std::exchange(unfinished_, {})))) return false;
    }
  }
  return unfinished_.empty() || end < segment_.stripes * stripe_bytes;
}

}  // namespace tessera
