#include "upkeep/cleaner.h"

#include <cmath>

#include "base/check.h"
#include "upkeep/placement.h"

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

bool Cleaner::due(Mood mood) {
  if (walk_.current(segments_) != nullptr) return true;
  if (!segments_.counted()) return false;
  const Geometry& geometry = tenure_.geometry();
  const Time now = tenure_.env().now();

  const auto readable = [&](const Segment& segment) {
    return segment.decodable([&](uint32_t member) { return tenure_.if_up(member) != nullptr; });
  };

  uint64_t live = 0;
  uint64_t garbage = 0;
  const uint32_t k = widest_k(tenure_.view(), extents_.free_extents());
  SegmentState* narrow = nullptr;
  SegmentState* victim = nullptr;
  double best = 0;
  for (auto& [id, state] : segments_.all()) {
    const uint64_t dead = state.garbage_bytes(geometry);
    live += state.live_bytes;
    garbage += dead;
    if (without_room_.contains(id)) continue;
    if (state.segment.k < k && !state.damaged && readable(state.segment)) narrow = &state;
    const uint64_t cost = too_little(geometry, state.live_bytes, mood == Mood::kIdle);
    if (dead <= cost || state.damaged || (state.open && mood != Mood::kIdle)) continue;
    // Narrower segments take more entries of the table. If they took the last, nothing could be cleaned
    // again.
    const uint64_t entries = divide_up(state.live_bytes, k * geometry.extent_bytes);
    if (state.segment.k > k && segments_.all().size() + entries + geometry.k > geometry.max_segments &&
        state.live_bytes > 0) {
      continue;
    }
    // They also take more of each server, and room is kept for that only while one server is out.
    if (state.segment.k > k && entries > 1 && extents_.missing_servers() > 1) continue;
    // What has lasted long will last longer, so its free space is worth more than a young segment's.
    const double age = std::chrono::duration<double>(now - state.born).count() + 1;
    const double worth =
        static_cast<double>(dead) / static_cast<double>(state.live_bytes + 1) * std::sqrt(age);
    if (worth <= best || !readable(state.segment)) continue;
    best = worth;
    victim = &state;
  }
  // Narrow segments can fill the table within the quota, and folding then waits for an entry.
  const bool table_full = segments_.all().size() >= geometry.max_segments;
  const uint64_t allowed =
      mood == Mood::kBusy && !table_full
          ? std::max(live * tenure_.tuning().garbage_percent / 100, geometry.segment_bytes())
          : 0;
  // One that was written while servers were missing spends more on parity than it now must.
  if (victim == nullptr || garbage <= allowed) victim = narrow;
  if (victim == nullptr) {
    if (without_room_.empty()) return false;
    without_room_.clear();
    stalled_ = true;
    return due(mood);
  }
  taking_back_ = false;
  victim->open = false;
  victim->doomed = true;
  walk_.begin(victim->segment.id);
  return true;
}

Task<Packer::Result> Cleaner::clean_more() {
  SegmentState& victim = *walk_.current(segments_);
  if (taking_back_) {
    co_await take_back_more(victim);
    co_return Packer::Result::kNoRoom;
  }
  std::vector<Candidate> records;
  auto result = Packer::Result::kInterrupted;
  if (co_await walk_.read_more(victim, scratch_, records) == SegmentWalk::Result::kRead)
    result = co_await packer_.move_live(records);
  if (result == Packer::Result::kMoved && !walk_.finished(victim)) co_return result;
  if (result == Packer::Result::kNoRoom) without_room_.insert(victim.segment.id);
  if (result == Packer::Result::kNoRoom && stalled_) {
    taking_back_ = true;
    walk_.begin(victim.segment.id);
    co_return result;
  }
  walk_.end();
  victim.doomed = false;
  if (result != Packer::Result::kMoved) co_return result;

  TESSERA_PROBE("segment cleaned");
  without_room_.clear();
  stalled_ = false;
  const Segment emptied = victim.segment;
  if (!co_await segments_.erase(emptied.id)) {
    extents_.ask_for_sweep();
    co_return Packer::Result::kInterrupted;
  }
  extents_.release(emptied);
  co_return result;
}

Task<> Cleaner::take_back_more(SegmentState& victim) {
  TESSERA_PROBE("records taken back");
  std::vector<Candidate> records;
  if (co_await walk_.read_more(victim, scratch_, records) == SegmentWalk::Result::kRead &&
      co_await packer_.take_back(records) && !walk_.finished(victim))
    co_return;
  walk_.end();
  victim.doomed = false;
}

}  // namespace tessera
