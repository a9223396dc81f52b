#include "keeper/compaction/expiry.h"

#include "format/guard.h"
#include "format/page_key.h"

namespace tessera {
namespace {

// A segment is read at once if this share of it is known to have expired. Others are read at the pace below,
// the longest overdue first: where keys keep expiring, every segment always has a few.
constexpr uint64_t kWorthPercent = 5;
constexpr uint64_t kLightBytesPerSecond = 16 * kMiB;
constexpr Duration kBetweenCounts = 50ms;
// The cleaner reads a segment that has all but expired, so a sweep waits this long for it.
constexpr int64_t kLeftToCleanerMs = 1000;

}  // namespace

void ExpirySweeper::count_expired() {
  if (owner_.env().now() < next_count_) return;
  next_count_ = owner_.env().now() + kBetweenCounts;
  const int64_t estimate_ms = owner_.cluster_ms();
  const bool any = std::ranges::any_of(
      segments_.all(), [&](const auto& entry) { return entry.second.unswept_bytes(estimate_ms) > 0; });
  counted_at_ms_ = any ? reaper_.time().reached_ms() : std::nullopt;
  if (!counted_at_ms_) return;
  for (auto& [id, state] : segments_.all())
    state.expired_bytes = state.swept_bytes + state.unswept_bytes(*counted_at_ms_);
}

bool ExpirySweeper::due() {
  if (walk_.current() != nullptr) return true;
  if (!counted_at_ms_) return false;
  const int64_t now_ms = *counted_at_ms_;
  const bool any_will_do = owner_.env().now() >= next_light_walk_;
  SegmentState* chosen = nullptr;
  for (auto& [id, state] : segments_.all()) {
    const uint64_t expired = state.unswept_bytes(now_ms);
    if (expired == 0 || state.segment.damaged || state.is_victim) continue;
    const int64_t first_ms = state.expiring.begin()->first;
    const uint64_t soon = state.swept_bytes + state.unswept_bytes(first_ms + kLeftToCleanerMs);
    if (!state.open && now_ms < first_ms + kLeftToCleanerMs && state.is_nearly_all(soon, owner_.geometry()))
      continue;
    const bool is_worth_it = expired * 100 >= state.filled_bytes(owner_.geometry()) * kWorthPercent;
    if ((is_worth_it || any_will_do) && (chosen == nullptr || first_ms < chosen->expiring.begin()->first))
      chosen = &state;
  }
  if (chosen == nullptr) return false;
  if (any_will_do) {
    const uint64_t bytes = std::max(chosen->filled_bytes(owner_.geometry()), kLightBytesPerSecond / 10);
    next_light_walk_ = owner_.env().now() + (1ms * (1000 * bytes / kLightBytesPerSecond));
  }
  chosen->swept_bytes += chosen->unswept_bytes(now_ms);
  chosen->expiring.clear();
  chosen->being_swept = true;
  walk_.begin(chosen->segment.id);
  return true;
}

Task<bool> ExpirySweeper::reap_more() {
  SegmentState& state = *walk_.current();
  std::vector<Candidate> records;
  std::vector<SlotAt> slots;
  const bool read = co_await walk_.read_more(state, scratch_, records) == SegmentWalk::Result::kRead &&
                    co_await read_live_slots(owner_, &segments_, records, slots);
  const int64_t wall_ms = owner_.cluster_ms();
  std::vector<Reaper::Key> expired;
  for (size_t i = 0; read && i < records.size(); ++i) {
    const Slot live = slots[i].slot;
    if (!live.intact() || !live.expires() ||
        live.version() != RecordCodec::peek(records[i].bytes.data()).version)
      continue;
    const auto record = owner_.codec().decode(records[i].bytes, RecordCodec::Place::kStripe);
    if (!record) continue;
    if (record->expired(std::max(wall_ms, counted_at_ms_.value_or(0)))) {
      expired.push_back({slots[i], *record});
    } else if (is_pending(*record)) {
      reaper_.leftovers().note(slots[i], record->key);
      state.note_expiry(wall_ms + Leftovers::kNamedAgainAfterMs, 1, wall_ms);
    } else if (is_page(record->key)) {
      reaper_.orphans().note(record->key);
      state.note_expiry(wall_ms + Orphans::kNamedAgainAfterMs, 1, wall_ms);
    } else if (record->expires_at_ms != 0) {
      state.note_expiry(record->expires_at_ms, records[i].bytes.size(), wall_ms);
    }
  }
  co_await reaper_.reap(expired);
  if (!read || !std::ranges::all_of(expired, &Reaper::Key::gone))
    state.note_expiry(std::max(wall_ms, counted_at_ms_.value_or(0)) + Reaper::kTryAgainMs, 1, wall_ms);
  state.being_swept = read && !walk_.finished(state);
  if (!state.being_swept) walk_.end();
  co_return read;
}

}  // namespace tessera
