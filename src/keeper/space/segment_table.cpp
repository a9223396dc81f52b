#include "keeper/space/segment_table.h"

#include <numeric>
#include <ranges>

#include "base/check.h"
#include "format/offspring.h"

namespace tessera {

namespace {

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

uint64_t SegmentState::unswept_bytes(int64_t by_ms) const {
  uint64_t bytes = 0;
  for (auto part = expiring.begin(); part != expiring.end() && part->first <= by_ms; ++part)
    bytes += part->second;
  return bytes;
}

std::vector<uint32_t> all_segment_entries(const Geometry& geometry) {
  std::vector<uint32_t> entries(geometry.max_segments);
  std::iota(entries.begin(), entries.end(), 0);
  return entries;
}

Task<std::optional<std::vector<Segment>>> read_segments(Link& link, const View& view, const Copy& copy) {
  std::vector<uint32_t> entries = all_segment_entries(view.geometry());
  co_return co_await read_segments(link, view, copy, entries);
}

Task<std::optional<std::vector<Segment>>> read_segments(Link& link, const View& view, const Copy& copy,
                                                        std::vector<uint32_t>& entries) {
  const CopyLayout layout(view);
  const uint64_t entry_bytes = segment_entry_bytes(view.geometry());
  std::string table(entries.size() * entry_bytes, 0);
  Round round;
  for (size_t first = 0, end = 1; first < entries.size(); first = end++) {
    while (end < entries.size() && entries[end] == entries[end - 1] + 1) ++end;
    layout.for_each_part(copy, layout.segment_entry(entries[first]), (end - first) * entry_bytes,
                         [&](RegionOffset at, uint64_t done, uint64_t length) {
                           round.read(link, at, {&table[(first * entry_bytes) + done], length});
                         });
  }
  if (!co_await round) co_return std::nullopt;
  std::vector<Segment> segments;
  char* stored = table.data();
  for (const uint32_t entry : std::exchange(entries, {})) {
    char* header = std::exchange(stored, stored + entry_bytes);
    if (load<Word>(header) == Word{}) continue;
    entries.push_back(entry);
    correct_segment_header(header);
    if (auto segment = decode_segment(view.geometry(), {header, entry_bytes});
        segment && is_its_own(view, *segment))
      segments.push_back(std::move(*segment));
  }
  co_return segments;
}

Task<bool> SegmentTable::load(std::vector<Copy> copies) {
  if (loaded()) co_return true;
  const uint32_t entries = owner_.geometry().max_segments;
  std::vector<std::optional<uint32_t>> in_use(entries);
  segments_.clear();
  found_ = {};
  // An entry that only a later copy has is half added or half erased, and its extents are still held.
  // Keeping it is harmless, and covers damage to the first copy.
  for (const Copy& copy : copies) {
    auto segments = co_await read_segments(owner_.link(copy), owner_.view(), copy);
    if (!segments) co_return false;
    for (Segment& segment : *segments) {
      if (SegmentState* known = find(segment.id)) fill_damaged_columns(known->segment, segment);
      if (in_use[segment.id % entries]) continue;
      in_use[segment.id % entries] = segment.id;
      next_id_ = std::max(next_id_, segment.id + 1);
      const uint32_t id = segment.id;
      segments_[id] = {.segment = std::move(segment), .born = owner_.env().now()};
    }
  }
  entries_ = std::move(in_use);
  co_return true;
}

// By what has the entry now, which may have changed while the caller waited.
std::string SegmentTable::encode_entry(uint32_t id) const {
  const auto found = segments_.find(entries_[id % entries_.size()].value_or(id));
  return found != segments_.end() ? encode_segment(found->second.segment) : std::string(kWordBytes, 0);
}

// The header goes last: it is one word, and makes the entry count.
void SegmentTable::write_entry(Round& round, const Copy& copy, uint32_t id, const std::string& entry) {
  const CopyOffset offset = owner_.layout().segment_entry(id);
  write_range(round, owner_, copy, offset + kWordBytes, Bytes(entry).substr(kWordBytes));
  write_range(round, owner_, copy, offset, Bytes(entry).substr(0, kWordBytes));
}

Task<bool> SegmentTable::write_to(std::vector<Copy> copies) {
  // Whole entries, so that nothing stays of what the memory held before.
  const std::string unused(segment_entry_bytes(owner_.geometry()), 0);
  // The first copy last, as in save_home_last().
  for (const Copy& copy : copies | std::views::reverse) {
    Round round;
    for (uint32_t entry = 0; entry < entries_.size(); ++entry) {
      if (!entries_[entry]) write_range(round, owner_, copy, owner_.layout().segment_entry(entry), unused);
    }
    for (const auto& [id, state] : segments_) {
      std::string entry = encode_segment(state.segment);
      entry.resize(unused.size());
      write_entry(round, copy, id, entry);
    }
    if (!co_await round) co_return in_sync_ = false;
  }
  co_return in_sync_ = true;
}

SegmentState* SegmentTable::add(const Segment& columns) {
  const Geometry& geometry = owner_.geometry();
  if (std::ranges::count(entries_, std::optional<uint32_t>()) == 0) return nullptr;
  // Ids come round again only after very many, so a client's entry for one is seldom stale.
  uint32_t id = 0;
  do {
    id = next_id_ % segment_ids(geometry);
    next_id_ = id + 1;
  } while (entries_[id % geometry.max_segments]);
  entries_[id % geometry.max_segments] = id;
  SegmentState& state = segments_[id] = {.segment = columns, .born = owner_.env().now(), .open = true};
  state.segment.id = id;
  return &state;
}

Task<bool> SegmentTable::save(uint32_t id) {
  const std::string entry = encode_entry(id);
  Round round;
  for (const Copy& copy : owner_.view().copies) write_entry(round, copy, id, entry);
  if (!co_await round) in_sync_ = false;
  co_return in_sync_;
}

// Status reads the copies' tables one after another, the home's first. So what it finds there is in the
// others.
Task<bool> SegmentTable::save_home_last(uint32_t id) {
  const std::string entry = encode_entry(id);
  Round round;
  for (const Copy& standby : TESSERA_MUTANT(home_table_first) ? std::span<const Copy>() : owner_.standbys())
    write_entry(round, standby, id, entry);
  if (!co_await round) co_return in_sync_ = false;
  co_return co_await save(id);
}

Task<bool> SegmentTable::erase(uint32_t id) {
  // What is still counted there has been counted again where it went, or has died.
  if (const SegmentState* state = find(id)) doubtful_bytes_ -= std::min(doubtful_bytes_, state->live_bytes);
  segments_.erase(id);
  found_[id % found_.size()] = nullptr;
  const bool saved = co_await save_home_last(id);
  entries_[id % entries_.size()].reset();
  co_return saved;
}

SegmentState* SegmentTable::find(uint32_t id) {
  SegmentState*& cached = found_[id % found_.size()];
  if (cached != nullptr && cached->segment.id == id) return cached;
  const auto found = segments_.find(id);
  return cached = found == segments_.end() ? nullptr : &found->second;
}

SegmentState* SegmentTable::find_as_of(Time time, uint32_t id) {
  SegmentState* state = find(id);
  return state != nullptr && state->born <= time ? state : nullptr;
}

uint64_t SegmentTable::columns() const {
  uint64_t data_columns = 0;
  for (const auto& [id, state] : segments_) data_columns += state.segment.k;
  return data_columns;
}

}  // namespace tessera
