#include "client/engine/memory_line.h"

#include "client/engine/engine.h"

namespace tessera {

bool MemoryLine::admit(Row& row, uint64_t bytes, uint64_t kept_bytes) {
  const uint64_t held = fetched_bytes_ + kept_bytes;
  if (held == 0 || held + bytes <= limit_) {
    fetched_bytes_ += bytes;
    return true;
  }
  const Party* last = waiting_.empty() ? nullptr : &waiting_.back();
  Engine::stand_in(waiting_, row);
  is_mixed_ |= last != nullptr && Engine::is_older(row.party(), *last);
  return false;
}

// Each looks its key up again. A caller may be unable to use any answer before
// the oldest, so the oldest are woken, and no more than fit.
void MemoryLine::wake(uint64_t kept_bytes) {
  constexpr int kAtOnce = 64;
  uint64_t bytes = fetched_bytes_ + kept_bytes;
  if (bytes > limit_ / 2) return;
  if (std::exchange(is_mixed_, false)) waiting_.sort(Engine::is_older);
  for (int i = 0; i < kAtOnce && !waiting_.empty(); ++i) {
    Row& row = *waiting_.front().parked;
    bytes += row.awaited_bytes();
    if (i > 0 && bytes > limit_) break;
    waiting_.pop_front();
    row.resume();
  }
}

}  // namespace tessera
