#include "upkeep/reaper.h"

namespace tessera {
namespace {

constexpr size_t kMostWaiting = 16384;
constexpr size_t kAtOnce = 512;
// A segment is read at once if this share of it has expired. Others wait a second for each so many bytes of
// the last: where keys keep expiring, every segment always has a few.
constexpr uint64_t kWorthPercent = 5;
constexpr uint64_t kLightBytesPerSecond = 16 * kMiB;
constexpr int64_t kCheckAgainMs = 3000;

}  // namespace

bool Reaper::due() {
  if (keys_.size() > kMostWaiting) return false;
  if (walk_.current(segments_) != nullptr) return true;
  const int64_t wall_ms = tenure_.env().wall_ms();
  const bool any_will_do = tenure_.env().now() >= next_light_walk_;
  SegmentState* chosen = nullptr;
  for (auto& [id, state] : segments_.all()) {
    uint64_t expired = 0;
    for (auto part = state.expiring.begin(); part != state.expiring.end() && part->first <= wall_ms; ++part)
      expired += part->second;
    if (expired == 0 || state.damaged) continue;
    if (expired * 100 >= state.filled_bytes(tenure_.geometry()) * kWorthPercent) {
      chosen = &state;
      break;
    }
    if (any_will_do && (chosen == nullptr || state.expiring.begin()->first < chosen->expiring.begin()->first))
      chosen = &state;
  }
  if (chosen == nullptr) return false;
  next_light_walk_ =
      tenure_.env().now() + (1s * divide_up(chosen->filled_bytes(tenure_.geometry()), kLightBytesPerSecond));
  chosen->expiring.clear();
  walk_.begin(chosen->segment.id);
  return true;
}

Task<bool> Reaper::reap_more() {
  SegmentState& state = *walk_.current(segments_);
  std::vector<Candidate> records;
  std::vector<Slot> slots;
  const bool read = co_await walk_.read_more(state, scratch_, records) == SegmentWalk::Result::kRead &&
                    co_await read_live_slots(tenure_, records, slots);
  const int64_t wall_ms = tenure_.env().wall_ms();
  if (!read || walk_.finished(state)) walk_.end();
  if (!read) {
    state.note_expiry(wall_ms + kCheckAgainMs, 1, wall_ms);
    co_return false;
  }
  bool any = false;
  for (size_t i = 0; i < records.size(); ++i) {
    if (!slots[i].expires() || slots[i].version() != RecordCodec::peek(records[i].bytes.data()).version)
      continue;
    const auto record = tenure_.codec().decode(records[i].bytes, RecordCodec::Place::kStripe);
    if (!record || record->expires_at_ms == 0) continue;
    if (record->expired(wall_ms)) {
      keys_.emplace_back(record->key);
      any = true;
    } else {
      state.note_expiry(record->expires_at_ms, records[i].bytes.size(), wall_ms);
    }
  }
  // In case a delete fails.
  if (any) state.note_expiry(wall_ms + kCheckAgainMs, 1, wall_ms);
  if (any && deleting_.empty()) deleting_.spawn(delete_keys());
  co_return true;
}

Task<> Reaper::delete_keys() {
  if (!client_) {
    ClientSettings settings{.secret = tenure_.workplace().settings.secret, .remembered_keys = 2 * kAtOnce};
    for (const Member& member : tenure_.view().members) settings.servers.push_back(member.address);
    client_.emplace(tenure_.env(), std::move(settings));
  }
  if ((co_await client_->open()).status != TESSERA_OK) keys_.clear();
  std::vector<tessera_result> results(kAtOnce);
  while (!keys_.empty() || client_->in_flight() > 0) {
    for (; !keys_.empty() && client_->in_flight() < kAtOnce; keys_.pop_front()) {
      client_->submit({.size = sizeof(tessera_request),
                       .op = TESSERA_GET,
                       .key = {keys_.front().data(), keys_.front().size()}});
    }
    co_await sleep_for(tenure_.env(), 1ms);
    const auto done = std::span(results).first(client_->take(results));
    tenure_.report().expired_keys += std::ranges::count(done, TESSERA_ABSENT, &tessera_result::status);
  }
}

}  // namespace tessera
