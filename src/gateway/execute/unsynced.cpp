#include "gateway/execute/unsynced.h"

#include <algorithm>
#include <array>
#include <bit>

namespace tessera::gateway {
namespace {

constexpr size_t kBytesOfEntry = 64;

std::array<uint16_t, 4> bits_of(uint64_t name) { return std::bit_cast<std::array<uint16_t, 4>>(name); }

}  // namespace

void Unsynced::add(Write write) {
  last_mark_ = write.loss_mark;
  if (write.accumulates) {
    if (!accumulated_) accumulated_ = std::make_unique<Accumulated>();
    for (const uint16_t bit : bits_of(write.name)) accumulated_->all.set(bit);
    charge_.set(held_bytes());
  }
  if (forgotten_mark_ <= write.loss_mark) return;
  if (!write.accumulates && is_in_doubt(write.name)) marks_.erase(write.name);
  uint64_t& mark = marks_.try_emplace(write.name, write.loss_mark).first->second;
  mark = std::min(mark, write.loss_mark);
  if (marks_.size() <= kMostWrites && charge_.ask(held_bytes())) return;
  forgotten_mark_ = loss_mark();
  marks_.clear();
  charge_.set(held_bytes());
}

size_t Unsynced::held_bytes() const {
  return marks_.size() * kBytesOfEntry + (accumulated_ ? sizeof(Accumulated) : 0);
}

void Unsynced::note_told(uint64_t loss_mark) {
  told_mark_ = loss_mark;
  if (accumulated_) accumulated_->told = accumulated_->all;
}

bool Unsynced::may_be_repeated(uint64_t name) const {
  return accumulated_ &&
         std::ranges::all_of(bits_of(name), [&](uint16_t bit) { return accumulated_->told.test(bit); });
}

bool Unsynced::is_in_doubt(uint64_t name) const {
  const auto found = marks_.find(name);
  return found != marks_.end() && found->second < told_mark_;
}

void Unsynced::note_synced() {
  marks_.clear();
  accumulated_.reset();
  charge_.set(0);
  forgotten_mark_ = UINT64_MAX;
}

uint64_t Unsynced::loss_mark() const {
  uint64_t lowest = std::min(last_mark_, forgotten_mark_);
  for (const auto& [name, mark] : marks_) lowest = std::min(lowest, mark);
  return lowest;
}

}  // namespace tessera::gateway
