#include "keeper/compaction/segment_walk.h"

#include "base/check.h"
#include "format/record.h"
#include "keeper/compaction/live_records.h"

namespace tessera {
namespace {

// Each repair takes several round trips, so a read ends early after this long.
constexpr Duration kRepairTime = 50ms;

uint64_t largest_record(const Geometry& geometry) {
  return largest_frame(geometry.max_value_bytes, geometry.max_request_ids);
}

}  // namespace

void SegmentWalk::begin(uint32_t id) {
  id_ = id;
  begun_at_ = owner_.env().now();
  next_ = short_reach_ = 0;
  searching_ = repaired_ = false;
  checked_.clear();
  unsound_.clear();
}

MutableBytes SegmentWalk::passed_stripes(const Segment& segment) const {
  return part_.first(next_ - (next_ % segment.stripe_bytes(owner_.geometry())) - start_);
}

Task<SegmentWalk::Result> SegmentWalk::read_more(SegmentState& state, Scratch& scratch,
                                                 std::vector<Candidate>& records, Hand* hand,
                                                 std::span<const Death> deaths) {
  if (!deaths.empty() && !has_met_damage() && !state.segment.damaged) {
    const Segment segment = state.segment;
    const Errand read = [&](ShardOwner& on) {
      return read_past_deaths(on, segment, deaths, scratch, records);
    };
    const uint64_t before = next_;
    if (co_await run_on(hand, owner_, read)) co_return Result::kRead;
    next_ = before;
    if (owner_.disturbed() || (hand != nullptr && hand->failed())) co_return Result::kUnreadable;
  }
  if (hand != nullptr && !has_met_damage() && !state.segment.damaged) {
    uint64_t next = next_;
    const Segment segment = state.segment;  // A rebuild may change the original meanwhile.
    if (co_await hand->run(
            [&](ShardOwner& on) { return read_unharmed(on, segment, scratch, records, next); })) {
      next_ = next;
      checked_.clear();
      co_return Result::kRead;
    }
    if (hand->failed()) co_return Result::kUnreadable;
  }
  const Result result = co_await advance(state.segment, scratch, records, true);
  if (result == Result::kUnreadable) co_return result;
  const bool damaged = !unsound_.empty() || (state.segment.damaged && !finished(state));
  if (std::exchange(state.segment.damaged, damaged) == damaged) co_return result;
  if (damaged) {
    owner_.log(Severity::kError,
               "segment " + std::to_string(state.segment.id) + " is damaged beyond what parity can repair");
  }
  // If this fails, the whole table is written again.
  co_await segments_.save(state.segment.id);
  co_return result;
}

Task<bool> SegmentWalk::read_unharmed(ShardOwner& on, Segment segment, Scratch& scratch,
                                      std::vector<Candidate>& records, uint64_t& next) {
  SegmentWalk walk(on, segments_, part_bytes_);
  walk.next_ = next;
  walk.hurries_ = hurries_;
  const Result result = co_await walk.advance(std::move(segment), scratch, records, false);
  next = walk.next_;
  co_return result == Result::kRead && !walk.has_met_damage();
}

Task<bool> SegmentWalk::read_past_deaths(ShardOwner& on, Segment segment, std::span<const Death> deaths,
                                         Scratch& scratch, std::vector<Candidate>& records) {
  const uint64_t stripe_bytes = segment.stripe_bytes(on.geometry());
  SegmentPart part{next_,
                   std::min(segment.stripes * stripe_bytes, round_up(next_ + usual_reach(on), stripe_bytes))};
  if (!co_await read_live_records(on, segment, deaths, part, hurries_ ? nullptr : &on.spare(), scratch,
                                  records))
    co_return false;
  next_ = part.end;
  checked_.clear();
  co_return true;
}

uint64_t SegmentWalk::usual_reach(ShardOwner& on) const {
  return hurries_ ? part_bytes_ : std::min(part_bytes_, on.spare().part_bytes());
}

Task<SegmentWalk::Result> SegmentWalk::look_at_more(const Segment& segment, Scratch& scratch) {
  std::vector<Candidate> records;
  co_return co_await advance(segment, scratch, records, false);
}

Task<SegmentWalk::Result> SegmentWalk::advance(Segment segment, Scratch& scratch,
                                               std::vector<Candidate>& records, bool writes) {
  const Geometry& geometry = owner_.geometry();
  const uint64_t stripe_bytes = segment.stripe_bytes(geometry);
  const uint64_t first = next_;
  const bool was_searching = searching_;
  const auto interrupted = [&] {
    next_ = first;
    searching_ = was_searching;
    return Result::kUnreadable;
  };
  const auto out_of_reach = [&](const Column& column) {
    const Link* link = owner_.if_up(column.member);
    return owner_.view().is_up(column.member) && (link == nullptr || link->failed());
  };
  records.clear();
  if (!co_await read_part(segment, scratch)) co_return Result::kUnreadable;
  const uint64_t end = start_ + part_.size();
  const bool is_last = end == segment.stripes * stripe_bytes;

  Result result = Result::kRead;
  const Time until = owner_.env().now() + kRepairTime;
  bool in_time = true;
  while (next_ < end && in_time) {
    uint64_t size = measure(segment);
    if (size == 0 && !is_last && next_ > first && may_end_past_part()) break;
    if (size == 0 && (!searching_ || seems_to_start_record())) {
      const std::string good = co_await recover(segment);
      if (next_ + good.size() > end) break;
      // A read that failed for a passing reason proves no damage.
      if (good.empty() ? std::ranges::any_of(segment.columns, out_of_reach) || owner_.disturbed()
                       : !co_await mend(segment, good, writes))
        co_return interrupted();
      size = good.size();
      in_time = owner_.env().now() < until;
    }
    searching_ = size == 0;
    if (searching_) {
      result = Result::kDamaged;
      unsound_.insert(next_ / stripe_bytes);
    } else if (!is_padding(rest_from(next_), next_)) {
      records.push_back({rest_from(next_).substr(0, size), segment_address(geometry, {segment.id, next_})});
    }
    next_ += searching_ ? kRecordAlignment : size;
  }
  short_reach_ = in_time && short_reach_ == 0 ? 0 : 2 * (next_ - first);
  if (short_reach_ >= part_bytes_) short_reach_ = 0;
  checked_ = rest_from(next_ - (next_ % stripe_bytes)).substr(0, next_ % stripe_bytes);
  co_return result;
}

// The first record must lie whole in the part, so that only damage can keep it from being read.
Task<bool> SegmentWalk::read_part(const Segment& segment, Scratch& scratch) {
  const uint64_t stripe_bytes = segment.stripe_bytes(owner_.geometry());
  const uint64_t filled = segment.stripes * stripe_bytes;
  const uint64_t largest = largest_record(owner_.geometry());
  start_ = next_ - (next_ % stripe_bytes);
  SpareLinks* spare = hurries_ ? nullptr : &owner_.spare();
  for (const uint64_t reach : {short_reach_ != 0 ? short_reach_ : usual_reach(owner_), largest}) {
    const uint64_t end = std::min(filled, round_up(next_ + reach, stripe_bytes));
    part_ = scratch.resize(end - start_);
    if (!co_await owner_.reader().read_stripes(segment, start_, part_, spare)) co_return false;
    std::ranges::copy(checked_, part_.begin());
    if (end == filled || reach >= largest || measure(segment) != 0) break;
    // Should its repair not fit, this read makes no progress, and the next is a long one.
    if (short_reach_ != 0 && !may_end_past_part()) break;
  }
  co_return true;
}

bool SegmentWalk::is_padding(Bytes rest, uint64_t offset) const {
  return load<uint64_t>(rest.data()) == owner_.codec().padding_mark(offset);
}

SegmentWalk::Item SegmentWalk::parse(const Segment& segment, Bytes rest, uint64_t offset) const {
  if (is_padding(rest, offset))
    return {sizeof(uint64_t), round_up(offset + 1, segment.stripe_bytes(owner_.geometry())) - offset};
  // Behind damage, most places are no record's start, and a checksum for each would take too long.
  if (searching_ && !claimed_size(rest)) return {};
  const auto record = owner_.codec().decode(rest, RecordCodec::Place::kStripe);
  return record ? Item{record->size(), record->stored_size()} : Item{};
}

uint64_t SegmentWalk::measure(const Segment& segment) const {
  const Item item = parse(segment, rest_from(next_), next_);
  const Bytes zeros = rest_from(next_).substr(item.checked, item.size - item.checked);
  return zeros.find_first_not_of('\0') == Bytes::npos ? item.size : 0;
}

std::optional<uint64_t> SegmentWalk::claimed_size(Bytes rest) const {
  if (!RecordCodec::may_start(rest, owner_.geometry().hash_seed)) return std::nullopt;
  const uint64_t size = round_up(RecordCodec::peek_size(rest.data()), kRecordAlignment);
  return size <= largest_record(owner_.geometry()) ? std::optional(size) : std::nullopt;
}

bool SegmentWalk::may_end_past_part() const {
  const Bytes rest = rest_from(next_);
  return rest.size() < kRecordHeaderBytes + kHiddenKeyBytes || claimed_size(rest).value_or(0) > rest.size();
}

// A header's check is short, so what follows the record must agree.
bool SegmentWalk::seems_to_start_record() const {
  const Bytes rest = rest_from(next_);
  if (is_padding(rest, next_)) return true;
  const auto size = claimed_size(rest);
  if (!size || *size >= rest.size()) return size == rest.size();
  return is_padding(rest.substr(*size), next_ + *size) || claimed_size(rest.substr(*size));
}

// Yields the right bytes of the record or the padding at `next_`, or none.
Task<std::string> SegmentWalk::recover(const Segment& segment) {
  const uint64_t left = (segment.stripes * segment.stripe_bytes(owner_.geometry())) - next_;
  Item item = parse(segment, rest_from(next_), next_);
  std::string bytes(rest_from(next_).substr(0, item.checked));
  // Damage may have hit the size, so each reading of the header can ask for more.
  uint64_t wanted =
      std::max(claimed_size(rest_from(next_)).value_or(0), kRecordHeaderBytes + kHiddenKeyBytes);
  const auto passes = [&] {
    wanted = std::max(wanted, claimed_size(bytes).value_or(0));
    item = parse(segment, bytes, next_);
    return item.size != 0;
  };
  while (item.size == 0 && bytes.size() < std::min(wanted, left)) {
    bytes.resize(std::min(wanted, left));
    co_await owner_.reader().read_around_damage(segment, next_, bytes, passes);
  }
  bytes.resize(item.checked);
  bytes.resize(item.size);
  co_return bytes;
}

Task<bool> SegmentWalk::mend(const Segment& segment, Bytes good, bool writes) {
  TESSERA_PROBE("record repaired from parity");
  Round round;
  for_each_cell(owner_.geometry(), segment, next_, good.size(), [&](CellPiece piece) {
    const Column& column = segment.columns[piece.column];
    const Bytes right = good.substr(piece.range_offset, piece.length);
    Link* link = writes ? owner_.if_up(column.member) : nullptr;
    if (link != nullptr && !rest_from(next_ + piece.range_offset).starts_with(right))
      round.write(*link, owner_.reader().address(column, piece.extent_offset), right);
  });
  std::ranges::copy(good, &part_[next_ - start_]);
  repaired_ = true;
  const bool written = co_await round;
  if (writes) {
    owner_.count(&Report::repairs);
    current()->mended = true;
  }
  co_return written;
}

}  // namespace tessera
