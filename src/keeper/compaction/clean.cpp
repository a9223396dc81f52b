#include "keeper/compaction/clean.h"

#include <cmath>

#include "base/check.h"
#include "keeper/compaction/fold_notes.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// With no more garbage than this, a segment costs too much to clean. Moving its survivors also pads a stripe
// or two, which must not undo the gain.
uint64_t too_little(const Geometry& geometry, uint64_t live_bytes, bool idle) {
  if (live_bytes == 0) return 0;
  const uint64_t padding = 2 * geometry.stripe_bytes();
  return idle ? std::max(padding, live_bytes / 50) : padding + (live_bytes * 3 / 100);
}

}  // namespace

Cleaner::Cleaner(const Cleaner& first, Scratch& scratch)
    : owner_(first.owner_),
      segments_(first.segments_),
      extents_(first.extents_),
      scratch_(scratch),
      stripe_writer_(first.stripe_writer_.fellow()),
      walk_(owner_, segments_, kPartBytes),
      crossing_(owner_, segments_),
      is_fellow_(true) {}

bool Cleaner::has_room_for_fellows(size_t count) const {
  if (!without_room_.empty() || !takers_.empty() || lacks_room() ||
      (taking_back_ && walk_.current() != nullptr))
    return false;
  auto free = extents_.free_extents();
  const uint32_t k = widest_k(owner_.view(), free);
  const size_t wanted = count + 2;
  for (size_t placed = 0; placed < wanted; ++placed) {
    if (!place_segment(owner_.view(), k, free, extents_.roles())) return false;
  }
  return segments_.all().size() + wanted <= owner_.geometry().max_segments;
}

void Cleaner::drop_victim() {
  if (SegmentState* victim = walk_.current()) victim->doomed = victim->is_victim = false;
  walk_.end();
}

// A guess is worth acting on only if folding would otherwise have to wait for a count.
uint64_t Cleaner::dead_bytes(const SegmentState& state, Mood mood) const {
  const Geometry& geometry = owner_.geometry();
  return state.garbage_bytes(geometry) + (mood == Mood::kShortOfMemory ? state.unseen_bytes(geometry) : 0);
}

// `k` is that of the segments that its survivors would go to.
bool Cleaner::is_worth_cleaning(const SegmentState& state, Mood mood, uint32_t k) const {
  const Geometry& geometry = owner_.geometry();
  const uint64_t dead = dead_bytes(state, mood);
  const uint64_t cost = too_little(geometry, state.lasting_bytes(geometry), mood == Mood::kIdle);
  if (dead <= cost || state.segment.damaged || (state.open && mood != Mood::kIdle)) return false;
  return has_room_to_narrow(state, k);
}

bool Cleaner::has_room_to_narrow(const SegmentState& state, uint32_t k) const {
  const Geometry& geometry = owner_.geometry();
  if (state.live_bytes == 0 || state.segment.k <= k) return true;
  // Narrower segments take more entries of the table. If they took the last, nothing could be cleaned again.
  const uint64_t entries = divide_up(state.live_bytes, k * geometry.extent_bytes);
  if (segments_.all().size() + entries + geometry.k > geometry.max_segments) return false;
  // They also take more of each server, and room is kept for that only while one server is out.
  return entries <= 1 || group_of(owner_.view()).missing <= 1;
}

bool Cleaner::due(Mood mood) {
  hurries_ = mood == Mood::kShortOfMemory;
  for (; walk_.current() == nullptr && !takers_.empty(); takers_.pop_back()) {
    SegmentState* taker = segments_.find(takers_.back());
    if (taker != nullptr && taker->writer == nullptr && !taker->given_up) begin(*taker, true);
  }
  if (walk_.current() != nullptr) return !crosses_ || !crossing_.rests() || mood == Mood::kShortOfMemory;
  if (!segments_.estimated()) return false;
  const Geometry& geometry = owner_.geometry();
  const Time now = owner_.env().now();

  const auto readable = [&](const Segment& segment) {
    return segment.decodable([&](uint32_t member) { return owner_.if_up(member) != nullptr; });
  };

  uint64_t live = 0;
  uint64_t garbage = 0;
  const uint32_t k = widest_k(owner_.view(), extents_.free_extents());
  SegmentState* narrow = nullptr;
  SegmentState* expired = nullptr;
  SegmentState* victim = nullptr;
  double best = 0;
  for (auto& [id, state] : segments_.all()) {
    const uint64_t dead = dead_bytes(state, mood);
    live += state.lasting_bytes(geometry);
    if (state.is_victim) continue;
    garbage += dead;
    if (without_room_.contains(id) || state.writer != nullptr || state.given_up) continue;
    if (state.segment.k < k && !state.segment.damaged && readable(state.segment)) narrow = &state;
    if (!is_worth_cleaning(state, mood, k)) continue;
    // Waiting would spare next to no copying, and its keys take up slots.
    if (state.is_nearly_all(state.expired_bytes, geometry) && readable(state.segment)) expired = &state;
    // What has lasted long will last longer, so its free space is worth more than a young segment's.
    const double age = std::chrono::duration<double>(now - state.born).count() + 1;
    const double worth =
        static_cast<double>(dead) / static_cast<double>(state.lasting_bytes(geometry) + 1) * std::sqrt(age);
    if (worth <= best || !readable(state.segment)) continue;
    best = worth;
    victim = &state;
  }
  // Narrow segments can fill the table within the quota, and folding then waits for an entry.
  const bool table_full = segments_.all().size() >= geometry.max_segments;
  const uint64_t allowed =
      mood == Mood::kBusy && !table_full
          ? std::max(live * owner_.tuning().garbage_percent / 100, geometry.segment_bytes())
          : 0;
  is_behind_ = table_full || (mood == Mood::kBusy &&
                              garbage > allowed + std::max(allowed / 4, 2 * geometry.segment_bytes()));
  // One that was written while servers were missing spends more on parity than it now must.
  if (victim == nullptr || garbage <= allowed) victim = narrow;
  if (expired != nullptr) victim = expired;
  const auto can_clean = [&](const SegmentState& state) {
    return !without_room_.contains(state.segment.id) && state.writer == nullptr && !state.segment.damaged &&
           !state.is_victim && !state.given_up && readable(state.segment) && has_room_to_narrow(state, k);
  };
  const bool may_cross = !is_fellow_ && !keeps_notes_ && !crossing_.rests() &&
                         (victim == nullptr || mood != Mood::kShortOfMemory);
  if (SegmentState* left_behind = may_cross ? crossing_.next(can_clean) : nullptr) {
    begin(*left_behind, false);
    return crosses_ = true;
  }
  if (victim == nullptr) {
    if (without_room_.empty()) return false;
    choose_donor();
    return due(mood);
  }
  begin(*victim, false);
  return true;
}

void Cleaner::begin(SegmentState& state, bool takes_back) {
  taking_back_ = takes_back;
  crosses_ = false;
  held_back_.clear();
  to_note_.clear();
  replayed_epoch_ = owner_.view().replayed_epoch;
  deaths_ = state.deaths;
  std::ranges::sort(deaths_);
  state.open = false;
  state.doomed = state.is_victim = true;
  walk_.begin(state.segment.id);
}

// The newest segment is the likeliest to hold only what left the victims. Each of the others has its turn
// too.
void Cleaner::choose_donor() {
  if (std::ranges::all_of(segments_.all(),
                          [&](const auto& entry) { return donors_tried_.contains(entry.first); }))
    donors_tried_.clear();
  std::pair<Time, uint32_t> newest{Time::min(), 0};
  for (const auto& [id, state] : segments_.all()) {
    if (!donors_tried_.contains(id)) newest = std::max(newest, {state.born, id});
  }
  donor_ = newest.second;
  donors_tried_.insert(donor_);
  without_room_.erase(donor_);
  takers_.assign(without_room_.begin(), without_room_.end());
  without_room_.clear();
}

Task<StripeWriter::Result> Cleaner::clean_more(Hand* hand) {
  SegmentState& victim = *walk_.current();
  // A retired index that has become the live one may point at records that the walk has passed.
  if (replayed_epoch_ != owner_.view().replayed_epoch) begin(victim, taking_back_);
  if (taking_back_) {
    co_await take_back_more(victim);
    co_return StripeWriter::Result::kNoRoom;
  }
  std::vector<Candidate> records;
  auto result = StripeWriter::Result::kInterrupted;
  const Time began = owner_.env().now();
  const bool hurries = hurries_ || is_behind_ || TESSERA_MUTANT(cleaning_fills_the_links);
  walk_.set_hurry(hurries);
  // Moving a tiny record takes twenty times its own memory.
  const Census::Totals totals = segments_.totals();
  const uint64_t usual_record = kRecordHeaderBytes + (totals.live_bytes / std::max<uint64_t>(totals.keys, 1));
  walk_.set_part_bytes(std::min(kPartBytes, kSlotsPerStep * usual_record));
  stripe_writer_.give_way_until(hurries ? Time::min() : Time::max());
  if (co_await walk_.read_more(victim, scratch_, records, hand, deaths_) == SegmentWalk::Result::kRead) {
    if (crosses_) crossing_.note_step(began, records);
    result = co_await move_part(std::move(records), walk_.finished(victim), hand);
  }
  if (result == StripeWriter::Result::kMoved && !walk_.finished(victim)) co_return result;
  if (result == StripeWriter::Result::kMoved && keeps_notes_ && !co_await log_survivors(owner_, to_note_))
    result = StripeWriter::Result::kInterrupted;
  if (result == StripeWriter::Result::kNoRoom && !is_fellow_) without_room_.insert(victim.segment.id);
  walk_.end();
  victim.doomed = victim.is_victim = false;
  if (result != StripeWriter::Result::kMoved) co_return result;

  TESSERA_PROBE("segment cleaned");
  TESSERA_CHECK(held_back_.empty(), "a victim would be freed with live records");
  without_room_.clear();
  donors_tried_.clear();
  const Segment emptied = victim.segment;
  if (!co_await segments_.erase(emptied.id)) {
    extents_.ask_for_sweep();
    co_return StripeWriter::Result::kInterrupted;
  }
  extents_.release(emptied);
  co_return result;
}

Task<StripeWriter::Result> Cleaner::move_part(std::vector<Candidate> records, bool is_last, Hand* hand) {
  if (!TESSERA_MUTANT(forget_held_back))
    records.insert(records.begin(), held_back_.rbegin(), held_back_.rend());
  held_back_.clear();
  stripe_writer_.hold_back_in(is_last ? nullptr : &held_back_);
  std::vector<SlotAt> saved;
  stripe_writer_.list_saved_slots(keeps_notes_ ? &saved : nullptr);
  const StripeWriter::Result result = co_await stripe_writer_.move_live(records, hand);
  stripe_writer_.list_saved_slots(nullptr);
  for (const SlotAt& moved : saved) {
    if (const std::optional<uint32_t> id = segment_of(owner_.geometry(), moved.slot)) to_note_.insert(*id);
  }
  uint64_t bytes = 0;
  for (const Candidate& record : held_back_) bytes += record.bytes.size();
  const Buffer kept(bytes);
  for (char* next = kept.data(); Candidate & record : held_back_)
    record.bytes = {std::exchange(next, append(next, record.bytes)), record.bytes.size()};
  held_back_bytes_ = kept;
  co_return result;
}

Task<> Cleaner::take_back_more(SegmentState& victim) {
  TESSERA_PROBE("records taken back");
  std::vector<Candidate> records;
  if (co_await walk_.read_more(victim, scratch_, records) == SegmentWalk::Result::kRead &&
      co_await stripe_writer_.take_back(records, donor_) && !walk_.finished(victim))
    co_return;
  walk_.end();
  victim.doomed = victim.is_victim = false;
}

}  // namespace tessera
