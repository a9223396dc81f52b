#include "keeper/compaction/expiry.h"

namespace tessera {
namespace {

constexpr size_t kMostWaiting = 16384;
constexpr size_t kAtOnce = 512;
// A delete reads its key's whole record, so these count records' bytes. More at once would share the link
// until all had passed their deadline.
constexpr uint64_t kMostWaitingBytes = 32 * kMiB;
constexpr uint64_t kBytesAtOnce = 8 * kMiB;
// A segment is read at once if this share of it is known to have expired. Others are read at the pace below,
// the longest overdue first: where keys keep expiring, every segment always has a few.
constexpr uint64_t kWorthPercent = 5;
constexpr uint64_t kLightBytesPerSecond = 16 * kMiB;
constexpr int64_t kCheckAgainMs = 3000;

}  // namespace

bool ExpirySweeper::due() {
  if (keys_.size() > kMostWaiting || waiting_bytes_ > kMostWaitingBytes) return false;
  if (walk_.current() != nullptr) return true;
  const int64_t wall_ms = owner_.cluster_ms();
  const bool any_will_do = owner_.env().now() >= next_light_walk_;
  SegmentState* chosen = nullptr;
  for (auto& [id, state] : segments_.all()) {
    uint64_t expired = 0;
    for (auto part = state.expiring.begin(); part != state.expiring.end() && part->first <= wall_ms; ++part)
      expired += part->second;
    if (expired == 0 || state.segment.damaged) continue;
    const bool is_worth_it = expired * 100 >= state.filled_bytes(owner_.geometry()) * kWorthPercent;
    if ((is_worth_it || any_will_do) &&
        (chosen == nullptr || state.expiring.begin()->first < chosen->expiring.begin()->first))
      chosen = &state;
  }
  if (chosen == nullptr) return false;
  if (any_will_do) {
    const uint64_t bytes = std::max(chosen->filled_bytes(owner_.geometry()), kLightBytesPerSecond / 10);
    next_light_walk_ = owner_.env().now() + (1ms * (1000 * bytes / kLightBytesPerSecond));
  }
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
                    co_await read_live_slots(owner_, segments_, records, slots);
  const int64_t wall_ms = owner_.cluster_ms();
  state.being_swept = read && !walk_.finished(state);
  if (!state.being_swept) walk_.end();
  if (!read) {
    state.note_expiry(wall_ms + kCheckAgainMs, 1, wall_ms);
    co_return false;
  }
  bool any = false;
  for (size_t i = 0; i < records.size(); ++i) {
    if (!slots[i].slot.expires() ||
        slots[i].slot.version() != RecordCodec::peek(records[i].bytes.data()).version)
      continue;
    const auto record = owner_.codec().decode(records[i].bytes, RecordCodec::Place::kStripe);
    if (!record) continue;
    if (record->expired(wall_ms)) {
      keys_.emplace_back(std::string(record->key), records[i].bytes.size());
      waiting_bytes_ += records[i].bytes.size();
      any = true;
    } else if (record->expires_at_ms != 0) {
      state.note_expiry(record->expires_at_ms, records[i].bytes.size(), wall_ms);
    }
  }
  // In case a delete fails.
  if (any) state.note_expiry(wall_ms + kCheckAgainMs, 1, wall_ms);
  if (any && deleting_.empty()) deleting_.spawn(delete_keys());
  co_return true;
}

Task<> ExpirySweeper::delete_keys() {
  if (!client_) {
    const auto servers = [this] {
      std::vector<std::string> addresses;
      for (const Member& member : owner_.view().members) addresses.push_back(member.address);
      return addresses;
    };
    ClientSettings settings{.servers = servers(),
                            .reread_servers = servers,
                            .cluster_id = owner_.geometry().cluster_id,
                            .secret = owner_.secret(),
                            .remembered_keys = 2 * kAtOnce};
    client_.emplace(owner_.env(), std::move(settings));
  }
  if ((co_await client_->open()).status != TESSERA_OK) {
    keys_.clear();
    waiting_bytes_ = 0;
  }
  uint64_t bytes_in_flight = 0;
  std::vector<tessera_result> results(kAtOnce);
  while (!keys_.empty() || client_->in_flight() > 0) {
    for (; !keys_.empty() && client_->in_flight() < kAtOnce && bytes_in_flight < kBytesAtOnce;
         keys_.pop_front()) {
      // Any write clears an expired record away, and this one can change nothing else.
      const auto& [key, bytes] = keys_.front();
      const tessera_status accepted = client_->submit({.size = sizeof(tessera_request),
                                                       .op = TESSERA_DELETE,
                                                       .tag = bytes,
                                                       .key = {key.data(), key.size()},
                                                       .condition = TESSERA_IF_ABSENT});
      if (accepted == TESSERA_BUSY) break;
      waiting_bytes_ -= bytes;
      if (accepted == TESSERA_OK) bytes_in_flight += bytes;
    }
    co_await sleep_for(owner_.env(), 1ms);
    const auto done = std::span(results).first(client_->take(results));
    for (const tessera_result& result : done) bytes_in_flight -= result.tag;
    owner_.count(&Report::expired_keys, std::ranges::count(done, TESSERA_ABSENT, &tessera_result::status));
  }
}

}  // namespace tessera
