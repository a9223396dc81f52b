#include "gateway/execute/unsynced.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

constexpr size_t kBytesOfEntry = 64;

}  // namespace

void Unsynced::add(Write write) {
  last_mark_ = write.loss_mark;
  if (forgotten_mark_ <= write.loss_mark) return;
  if (!write.accumulates && is_in_doubt(write.name)) marks_.erase(write.name);
  uint64_t& mark = marks_.try_emplace(write.name, write.loss_mark).first->second;
  mark = std::min(mark, write.loss_mark);
  if (marks_.size() <= kMostWrites && charge_.ask(marks_.size() * kBytesOfEntry)) return;
  const uint64_t lowest = loss_mark();
  note_synced();
  forgotten_mark_ = lowest;
}

bool Unsynced::is_in_doubt(uint64_t name) const {
  const auto found = marks_.find(name);
  return found != marks_.end() && found->second < told_mark_;
}

void Unsynced::note_synced() {
  marks_.clear();
  charge_.set(0);
  forgotten_mark_ = UINT64_MAX;
}

uint64_t Unsynced::loss_mark() const {
  uint64_t lowest = std::min(last_mark_, forgotten_mark_);
  for (const auto& [name, mark] : marks_) lowest = std::min(lowest, mark);
  return lowest;
}

}  // namespace tessera::gateway
