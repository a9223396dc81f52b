#include "upkeep/segment_table.h"

#include <ranges>

#include "base/check.h"

namespace tessera {

namespace {

std::string entry_for(const SegmentState* state) {
  return state != nullptr ? encode_segment(state->segment) : std::string(kWordBytes, 0);
}

void fill_damaged_columns(Segment& segment, const Segment& other) {
  for (size_t column = 0; column < segment.columns.size() && other.k == segment.k; ++column) {
    if (segment.columns[column] == Column{}) segment.columns[column] = other.columns[column];
  }
}

}  // namespace

void SegmentState::note_expiry(int64_t expires_at_ms, uint64_t bytes, int64_t wall_ms) {
  // Coarser the further off it is, so that the map stays small.
  const auto ahead = static_cast<uint64_t>(std::max<int64_t>(expires_at_ms - wall_ms, 0));
  const uint64_t step = std::bit_floor(std::max<uint64_t>(ahead / 16, 256));
  expiring[static_cast<int64_t>(std::min<uint64_t>(round_up(expires_at_ms, step), INT64_MAX))] += bytes;
}

Task<std::optional<std::vector<Segment>>> read_segments(Link& link, const View& view, const Copy& copy) {
  const CopyLayout layout(view.geometry(), view.levels);
  std::string table(layout.segment_table_bytes(), 0);
  Round round;
  layout.for_each_part(copy, layout.segment_entry(0), table.size(),
                       [&](uint64_t at, uint64_t done, uint64_t length) {
                         round.read(link, at, {table.data() + done, length});
                       });
  if (!co_await round) co_return std::nullopt;
  std::vector<Segment> segments;
  for (uint64_t at = 0; at < table.size(); at += segment_entry_bytes(view.geometry())) {
    correct_segment_header(&table[at]);
    if (auto segment = decode_segment(view.geometry(), Bytes(table).substr(at)))
      segments.push_back(std::move(*segment));
  }
  co_return segments;
}

Task<bool> SegmentTable::load(std::vector<Copy> copies) {
  if (!entry_in_use_.empty()) co_return true;
  const uint32_t entries = tenure_.geometry().max_segments;
  std::vector<bool> in_use(entries);
  segments_.clear();
  // An entry that only a later copy has is half added or half erased, and its extents are still held.
  // Keeping it is harmless, and covers damage to the first copy.
  for (const Copy& copy : copies) {
    auto segments = co_await read_segments(tenure_.link(copy), tenure_.view(), copy);
    if (!segments) co_return false;
    for (Segment& segment : *segments) {
      if (SegmentState* known = find(segment.id)) fill_damaged_columns(known->segment, segment);
      if (in_use[segment.id % entries]) continue;
      in_use[segment.id % entries] = true;
      next_id_ = std::max(next_id_, segment.id + 1);
      const uint32_t id = segment.id;
      segments_[id] = {.segment = std::move(segment), .born = tenure_.env().now()};
    }
  }
  entry_in_use_ = std::move(in_use);
  co_return true;
}

// The header goes last: it is one word, and makes the entry count.
void SegmentTable::write_entry(Round& round, const Copy& copy, uint32_t id, const std::string& entry) {
  const uint64_t offset = tenure_.layout().segment_entry(id);
  write_range(round, tenure_, copy, offset + kWordBytes, Bytes(entry).substr(kWordBytes));
  write_range(round, tenure_, copy, offset, Bytes(entry).substr(0, kWordBytes));
}

Task<bool> SegmentTable::write_to(std::vector<Copy> copies) {
  const std::string unused(kWordBytes, 0);
  // The first copy last, as in save_home_last().
  for (const Copy& copy : copies | std::views::reverse) {
    Round round;
    for (uint32_t entry = 0; entry < entry_in_use_.size(); ++entry) {
      if (!entry_in_use_[entry]) write_entry(round, copy, entry, unused);
    }
    for (const auto& [id, state] : segments_) write_entry(round, copy, id, encode_segment(state.segment));
    if (!co_await round) co_return in_sync_ = false;
  }
  co_return in_sync_ = true;
}

SegmentState* SegmentTable::add(const Segment& columns) {
  const Geometry& geometry = tenure_.geometry();
  if (segments_.size() == geometry.max_segments) return nullptr;
  // Ids come round again only after very many, so a client's entry for one is seldom stale.
  uint32_t id = 0;
  do {
    id = next_id_ % segment_ids(geometry);
    next_id_ = id + 1;
  } while (entry_in_use_[id % geometry.max_segments]);
  entry_in_use_[id % geometry.max_segments] = true;
  SegmentState& state = segments_[id] = {.segment = columns, .born = tenure_.env().now(), .open = true};
  state.segment.id = id;
  return &state;
}

Task<bool> SegmentTable::save(uint32_t id) {
  const std::string entry = entry_for(find(id));
  Round round;
  for (const Copy& copy : tenure_.view().copies) write_entry(round, copy, id, entry);
  if (!co_await round) in_sync_ = false;
  co_return in_sync_;
}

// Status reads the copies' tables one after another, the home's first. So what it finds there is in the
// others.
Task<bool> SegmentTable::save_home_last(uint32_t id) {
  const std::string entry = entry_for(find(id));
  Round round;
  for (const Copy& standby : TESSERA_MUTANT(home_table_first) ? std::span<const Copy>() : tenure_.standbys())
    write_entry(round, standby, id, entry);
  if (!co_await round) co_return in_sync_ = false;
  co_return co_await save(id);
}

Task<bool> SegmentTable::erase(uint32_t id) {
  segments_.erase(id);
  entry_in_use_[id % entry_in_use_.size()] = false;
  return save_home_last(id);
}

SegmentState* SegmentTable::find(uint32_t id) {
  const auto found = segments_.find(id);
  return found == segments_.end() ? nullptr : &found->second;
}

SegmentState* SegmentTable::find_as_of(Time time, uint32_t id) {
  SegmentState* state = find(id);
  return state != nullptr && state->born <= time ? state : nullptr;
}

uint64_t SegmentTable::weight() const {
  uint64_t data_columns = 0;
  for (const auto& [id, state] : segments_) data_columns += state.segment.k;
  return divide_up(data_columns, tenure_.geometry().k);
}

const Copy* SegmentTable::counted_copy() {
  const auto standbys = tenure_.standbys();
  auto copy = std::ranges::find(standbys, counted_salt_, &Copy::salt);
  if (copy != standbys.end()) return &*copy;
  copy = std::ranges::find(standbys, true, &Copy::complete);
  recount();
  if (copy == standbys.end()) return nullptr;
  counted_salt_ = copy->salt;
  return &*copy;
}

void SegmentTable::recount() {
  counted_slots_ = keys_ = lost_keys_ = live_bytes_ = 0;
  tenure_.report().counted = 0;
  for (auto& [id, state] : segments_) state.live_bytes = 0;
}

Task<bool> SegmentTable::count_more() {
  const Copy* copy = counted_copy();
  if (copy == nullptr || counted()) co_return true;
  IndexWalk walk(tenure_, counted_slots_);
  if (!co_await walk.read(*copy)) co_return false;
  for (const auto [index, slot] : walk.slots()) {
    count(slot, true);
    // When it expires is only in the record, so have the segment read.
    if (!slot.expires() || in_log(tenure_.geometry(), slot.address())) continue;
    if (SegmentState* state = find(segment_place(tenure_.geometry(), slot.address()).id))
      state->expiring[0] = 1;
  }
  counted_slots_ = walk.advance();
  if (!walk.more()) counted_slots_ = kAllSlots;
  replace(0, {}, {});
  co_return true;
}

void SegmentTable::replace(uint32_t index, Slot before, Slot after) {
  if (index >= counted_slots_) return;
  count(before, false);
  count(after, true);
  if (!counted()) return;
  Report& report = tenure_.report();
  report.keys = keys_;
  report.lost_keys = lost_keys_;
  report.live_bytes = live_bytes_;
  report.counted = 1;
}

void SegmentTable::count(Slot slot, bool add) {
  if (!slot.full() || !slot.intact()) return;
  const auto change = [add](uint64_t& total, uint64_t amount) {
    total = add ? total + amount : total - std::min(total, amount);
  };
  change(keys_, 1);
  change(lost_keys_, slot.lost() ? 1 : 0);
  change(live_bytes_, slot.length() - std::min(slot.length(),
                                               kRecordHeaderBytes + (slot.expires() ? sizeof(int64_t) : 0)));
  if (in_log(tenure_.geometry(), slot.address())) return;
  if (SegmentState* state = find(segment_place(tenure_.geometry(), slot.address()).id)) {
    change(state->live_bytes, round_up(slot.length(), kRecordAlignment));
  }
}

}  // namespace tessera
