// The part of SegmentTable that knows how much of each segment is live.
#include "base/check.h"
#include "format/frame_list.h"
#include "format/offspring.h"
#include "keeper/space/segment_table.h"

namespace tessera {
namespace {

// Between the steps of a count that only corrects an estimate. That is about 200 MB a second.
constexpr Duration kBetweenSteps = 2ms;
// The census rides with the next message, which the end of a fold or of a cleaning soon brings.
constexpr Duration kCensusMayWait = 50ms;
// So the notes take at most 0.6% as much memory as their segments.
constexpr uint64_t kDeathsOfACell = 8;

}  // namespace

const Copy* SegmentTable::counted_copy() {
  const auto standbys = owner_.standbys();
  auto copy = std::ranges::find(standbys, counted_salt_, &Copy::salt);
  if (copy != standbys.end()) return &*copy;
  copy = std::ranges::find(standbys, true, &Copy::complete);
  if (std::exchange(counted_salt_, copy == standbys.end() ? 0 : copy->salt) != 0 || counted_salt_ != 0)
    recount();
  return copy == standbys.end() ? nullptr : &*copy;
}

Task<bool> SegmentTable::resume_count() {
  const Copy* counted = counted_copy();
  if (resumed_) {
    // A seal holds for one epoch, within which the same standby is counted.
    if (this->counted() && sealed_in_epoch_ != owner_.view().epoch) save_census();
    co_return true;
  }
  // Without the home's, the loss of a standby could leave no estimate until the index had been copied and
  // counted. Until there is one, garbage is neither cleaned nor lent room, and so it can stop folding.
  std::optional<LoadedCensus> loaded;
  for (const Copy* copy : {counted, &owner_.home()}) {
    if (copy == nullptr || loaded) continue;
    std::string bytes(owner_.layout().census_bytes(), 0);
    Round round;
    read_range(round, owner_, *copy, owner_.layout().census(), bytes);
    if (!co_await round) co_return false;
    loaded = decode_census(bytes, copy->salt);
    if (loaded)
      loaded->sealed = loaded->sealed && copy == counted && loaded->census.epoch == owner_.view().epoch;
  }
  resumed_ = true;
  if (!loaded) co_return true;

  // Where stripes have been added since, any record may be live and may expire.
  for (auto& [id, state] : segments_) {
    state.live_bytes = loaded->sealed ? 0 : state.filled_bytes(owner_.geometry());
    state.expiring = {{0, 1}};
  }
  for (const Census::OfSegment& saved : loaded->census.segments) {
    SegmentState* state = find(saved.id);
    if (state == nullptr) continue;
    state->live_bytes = saved.live_bytes;
    if (state->segment.stripes != saved.stripes) continue;
    state->expiring.clear();
    if (saved.first_expiry_ms != INT64_MAX) state->expiring[saved.first_expiry_ms] = 1;
  }
  totals_ = loaded->census.totals;
  estimated_ = true;
  if (loaded->sealed) {
    TESSERA_PROBE("census taken up");
    counted_up_to_ = kEndOfIndex;
    sealed_in_epoch_ = loaded->census.epoch;
  }
  co_return true;
}

void SegmentTable::write_census(const Copy& copy, uint64_t offset, Bytes bytes) {
  Link* link = owner_.if_up(copy.member);
  if (link == nullptr) return;
  owner_.layout().for_each_part(
      copy, owner_.layout().census() + offset, bytes.size(),
      [&](RegionOffset at, uint64_t done, uint64_t length) { link->write(at, bytes.substr(done, length)); });
  link->flush_within(kCensusMayWait);
}

void SegmentTable::begin_change() {
  ++changes_under_way_;
  unseal_census();
}

void SegmentTable::end_change() {
  if (--changes_under_way_ == 0) save_census();
}

void SegmentTable::unseal_census() {
  sealed_in_epoch_ = Epoch{};
  for (const Copy& standby : owner_.standbys()) write_census(standby, 0, bytes_of(Word{}));
}

Census SegmentTable::census_of(const View& view) const {
  Census census{.epoch = view.epoch, .totals = totals_};
  census.segments.reserve(segments_.size());
  for (const auto& [id, state] : segments_) {
    if (state.segment.slice != 0 && !is_its_own(view, state.segment)) continue;
    const int64_t first = state.expiring.empty() ? INT64_MAX : state.expiring.begin()->first;
    census.segments.push_back({id, state.segment.stripes, state.live_bytes, state.being_swept ? 0 : first});
  }
  return census;
}

void SegmentTable::save_estimate_for(const View& half) {
  Census census = census_of(half);
  double its_bytes = 1;
  double all_bytes = 2;
  for (const Census::OfSegment& segment : census.segments)
    its_bytes += static_cast<double>(segment.live_bytes);
  for (const auto& [id, state] : segments_) all_bytes += static_cast<double>(state.live_bytes);
  for (uint64_t* total : {&census.totals.keys, &census.totals.live_bytes})
    *total = static_cast<uint64_t>(static_cast<double>(*total) * its_bytes / all_bytes);
  sealed_in_epoch_ = Epoch{};
  for (const Copy& copy : half.copies) {
    write_census(copy, 0, bytes_of(Word{}));
    write_census(copy, kWordBytes, encode_census(census, copy.salt).rest);
  }
}

void SegmentTable::save_census() {
  const Copy* copy = counted_copy();
  if (copy == nullptr || !estimated_) return;
  const Census census = census_of(owner_.view());
  const StoredCensus stored = encode_census(census, copy->salt);
  TESSERA_CHECK(kWordBytes + stored.rest.size() <= owner_.layout().census_bytes(),
                "the census outgrows its room");
  write_census(*copy, kWordBytes, stored.rest);
  if (!TESSERA_MUTANT(census_only_on_the_standby))
    write_census(owner_.home(), kWordBytes, encode_census(census, owner_.home().salt).rest);
  if (!counted()) return;
  write_census(*copy, 0, bytes_of(stored.seal));
  sealed_in_epoch_ = census.epoch;
}

void SegmentTable::recount() {
  if (sealed_in_epoch_ != 0) unseal_census();
  counted_up_to_ = {};
  recounted_ = {};
  for (auto& [id, state] : segments_) state.recounted_bytes = 0;
}

// A count cannot tell which keys of the new tables it has seen in the old ones.
void SegmentTable::note_rehash(uint32_t begin, uint32_t end) {
  if (counted_up_to_ > IndexPoint{begin, 0} && counted_up_to_ < IndexPoint{end, 0}) recount();
}

Time SegmentTable::count_due() { return counted_copy() == nullptr || counted() ? Time::max() : next_count_; }

Task<bool> SegmentTable::count_more() {
  const auto guard = co_await slot_lock_.lock();
  const Copy* copy = counted_copy();
  if (copy == nullptr || counted()) co_return true;
  IndexWalk walk(owner_, counted_up_to_);
  if (!co_await walk.read(*copy)) co_return false;
  for (const auto [index, slot] : walk.slots()) {
    count(slot, true, recounted_, &SegmentState::recounted_bytes);
    // When it expires is only in the record, so have the segment read.
    if (!slot.expires() || in_log(owner_.geometry(), slot.address())) continue;
    SegmentState* state = find(segment_place(owner_.geometry(), slot.address()).id);
    if (state != nullptr && state->expiring.empty() && !state->being_swept) state->expiring[0] = 1;
  }
  counted_up_to_ = walk.advance();
  next_count_ = owner_.env().now() + (estimated_ ? kBetweenSteps : 0ms);
  if (walk.more()) co_return true;

  counted_up_to_ = kEndOfIndex;
  estimated_ = true;
  doubtful_bytes_ = 0;
  totals_ = recounted_;
  for (auto& [id, state] : segments_) {
    state.live_bytes = state.recounted_bytes;
    state.unseen_share = 0;
  }
  save_census();
  co_return true;
}

void SegmentTable::replace(SlotIndex index, std::optional<Slot> before, Slot after) {
  if (!before) {
    Census::Totals unknown;
    count(after, true, unknown, &SegmentState::live_bytes);
    doubtful_bytes_ += after.full() ? after.length() : 0;
    return;
  }
  note_death(*before, after);
  count(*before, false, totals_, &SegmentState::live_bytes);
  count(after, true, totals_, &SegmentState::live_bytes);
  if (counted() || owner_.layout().index().point_of(index) >= counted_up_to_) return;
  count(*before, false, recounted_, &SegmentState::recounted_bytes);
  count(after, true, recounted_, &SegmentState::recounted_bytes);
}

void SegmentTable::note_replaced_keys(uint64_t keys) {
  if (counted_copy() != nullptr || TESSERA_MUTANT(unseen_garbage_is_live)) return;
  const double share = static_cast<double>(keys) / static_cast<double>(totals_.keys + 1);
  for (auto& [id, state] : segments_) state.unseen_share += share;
}

// The live index has shown `after`, so cleaning would drop the older record.
void SegmentTable::note_death(Slot before, Slot after) {
  const Geometry& geometry = owner_.geometry();
  if (!before.full() || before.lost() || !before.fits(after.version()) ||
      before.version() >= after.version() || in_log(geometry, before.address()) ||
      before.length() < least_listed_frame(geometry))
    return;
  const SegmentPlace place = segment_place(geometry, before.address());
  SegmentState* state = find(place.id);
  if (state == nullptr ||
      state->deaths.size() >= geometry.segment_bytes() / geometry.cell_bytes * kDeathsOfACell)
    return;
  state->deaths.push_back({static_cast<uint32_t>(place.offset / kRecordAlignment),
                           static_cast<uint32_t>(before.length()),
                           static_cast<uint32_t>(uint64_t{before.version()})});
}

void SegmentTable::count(Slot slot, bool add, Census::Totals& totals, uint64_t SegmentState::* live_bytes) {
  if (!slot.full() || !slot.intact()) return;
  const auto change = [add](uint64_t& total, uint64_t amount) {
    total = add ? total + amount : total - std::min(total, amount);
  };
  const uint64_t length = slot.length();
  change(totals.keys, 1);
  if (slot.lost()) {
    change(totals.lost_slots, 1);
    change(totals.lost_keys, slot.lost_keys());
    return;
  }
  change(totals.live_bytes,
         length - std::min(length, kRecordHeaderBytes + (slot.expires() ? sizeof(int64_t) : 0)));
  if (in_log(owner_.geometry(), slot.address())) return;
  if (SegmentState* state = find(segment_place(owner_.geometry(), slot.address()).id))
    change(state->*live_bytes, round_up(length, kRecordAlignment));
}

void SegmentTable::describe(Report& report) const {
  const Geometry& geometry = owner_.geometry();
  report.counted = counted() ? 1 : 0;
  if (estimated_) {
    report.keys = totals_.keys - std::min(totals_.keys, totals_.lost_slots) + totals_.lost_keys;
    report.lost_keys = totals_.lost_keys;
    report.live_bytes = totals_.live_bytes;
  }
  for (const auto& [id, state] : segments_) {
    report.used_bytes += state.segment.stripes * state.segment.columns.size() * geometry.cell_bytes;
    report.allocated_bytes += state.segment.columns.size() * geometry.extent_bytes;
    report.garbage_bytes += estimated_ ? state.garbage_bytes(geometry) : 0;
    report.damaged_segments += state.segment.damaged ? 1 : 0;
  }
}

}  // namespace tessera
