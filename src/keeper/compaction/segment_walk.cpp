#include "keeper/compaction/segment_walk.h"

#include "format/guard.h"

#include "base/check.h"

namespace tessera {

uint64_t SegmentWalk::measure(const Segment& segment, Bytes part, uint64_t offset, bool& is_record) const {
  const Bytes rest = part.substr(offset - start_);
  is_record = load<uint64_t>(rest.data()) != owner_.codec().padding_mark(offset);
  if (!is_record) return round_up(offset + 1, segment.stripe_bytes(owner_.geometry())) - offset;
  const auto record = owner_.codec().decode(rest, RecordCodec::Place::kStripe);
  return record ? record->stored_size() : 0;
}

MutableBytes SegmentWalk::checked_stripes(const Segment& segment) const {
  return part_.first(next_ - (next_ % segment.stripe_bytes(owner_.geometry())) - start_);
}

Task<SegmentWalk::Result> SegmentWalk::read_more(SegmentState& state, Scratch& scratch,
                                                 std::vector<Candidate>& records) {
  const Geometry& geometry = owner_.geometry();
  const uint64_t filled = state.filled_bytes(geometry);
  const uint64_t first = next_;
  records.clear();
  start_ = first - (first % state.segment.stripe_bytes(geometry));
  // The first record must lie whole in the part, so that only damage can keep it from being read.
  const uint64_t reach = std::max(part_bytes_, largest_guarded_frame(geometry));
  const uint64_t end = std::min(filled, round_up(first + reach, state.segment.stripe_bytes(geometry)));
  part_ = scratch.resize(end - start_);
  if (!co_await owner_.reader().read(state.segment, start_, part_)) co_return Result::kUnreadable;

  std::vector<std::string> alternatives;
  while (next_ < end) {
    bool is_record = false;
    const uint64_t size = measure(state.segment, bytes_in(part_), next_, is_record);
    if (size == 0) {
      if (next_ > first && end < filled) break;
      if (co_await repair(state.segment, alternatives)) continue;
      const auto reachable = [&](const Column& column) { return owner_.if_up(column.member) != nullptr; };
      if (!std::ranges::all_of(state.segment.columns, reachable)) co_return Result::kUnreadable;
      owner_.log(Severity::kError,
                 "segment " + std::to_string(state.segment.id) + " is damaged beyond what parity can repair");
      state.segment.damaged = true;
      co_return Result::kDamaged;
    }
    if (is_record) {
      records.push_back({bytes_in(part_).substr(next_ - start_, size),
                         segment_address(geometry, {state.segment.id, next_})});
    }
    next_ += size;
  }
  co_return Result::kRead;
}

// Does without each suspect in turn, until the record at `next_` passes.
Task<bool> SegmentWalk::repair(const Segment& segment, std::vector<std::string>& alternatives) {
  size_t tried = 0;
  for (const uint32_t without : segment.suspects()) {
    // Those for single columns are kept for the next damaged record. Pairs are too many.
    if (tried == segment.k) alternatives.resize(tried);
    if (tried == alternatives.size()) {
      std::string& fresh = alternatives.emplace_back(part_.size(), 0);
      if (!co_await owner_.reader().read(segment, start_, fresh, without)) fresh.clear();
    }
    const std::string& decoded = alternatives[tried];
    tried = std::min<size_t>(tried + 1, segment.k);
    bool is_record = false;
    const uint64_t size = decoded.empty() ? 0 : measure(segment, decoded, next_, is_record);
    if (size == 0) continue;

    TESSERA_PROBE("record repaired from parity");
    const Bytes good = Bytes(decoded).substr(next_ - start_, size);
    std::ranges::copy(good, &part_[next_ - start_]);
    Round round;
    for_each_cell(owner_.geometry(), segment, next_, size, [&](CellPiece piece) {
      const Column& column = segment.columns[piece.column];
      Link* link = (without >> piece.column & 1) != 0 ? owner_.if_up(column.member) : nullptr;
      if (link == nullptr) return;
      round.write(*link, owner_.reader().address(column, piece.extent_offset),
                  good.substr(piece.range_offset, piece.length));
    });
    repaired_ = true;
    owner_.count(&Report::repairs);
    co_return co_await round;
  }
  co_return false;
}

}  // namespace tessera
