#include "collection/run.h"

#include "words/refusal.h"

namespace tessera::collection {
namespace {

constexpr char kWhole = 0;
constexpr size_t kNumberBytes = sizeof(uint32_t);
constexpr size_t kEmptyBytes = sizeof kWhole + kNumberBytes;
constexpr size_t kUsualGrowthBytes = 256;

[[noreturn]] void refuse_head() { throw Lack("ERR the collection has a form that needs a later release"); }

}  // namespace

Run::Run(Bytes head) {
  if (head.size() < kEmptyBytes || head.front() != kWhole) refuse_head();
  size_ = load<uint32_t>(head.data() + head.size() - kNumberBytes);
  if (size_ * kNumberBytes > head.size() - kEmptyBytes) refuse_head();
  const size_t entry_bytes = head.size() - kEmptyBytes - (size_ * kNumberBytes);
  entries_ = head.data() + sizeof kWhole;
  ends_ = entries_ + entry_bytes;
  uint32_t falls = 0;
  for (size_t position = 1; position < size_; ++position) falls |= end(position) < end(position - 1) ? 1 : 0;
  if (falls != 0 || start(size_) != entry_bytes) refuse_head();
}

Editor::Editor(Run old) : old_(old) {
  head_.reserve(old.start(old.size()) + (old.size() * kNumberBytes) + kUsualGrowthBytes);
  head_ += kWhole;
  ends_.reserve(old.size() + 1);
}

void Editor::check_room(size_t bytes, size_t entries) const {
  if (head_.size() + bytes + ((ends_.size() + entries + 1) * kNumberBytes) > kMaxHeadBytes)
    throw Lack("ERR a collection may take at most 1 MiB, and nothing was changed");
}

void Editor::keep_until(size_t position) {
  if (position <= next_) return;
  const Span span{std::exchange(next_, position), position};
  const Bytes kept = old_.bytes(span);
  check_room(kept.size(), span.size());
  const auto shift = static_cast<uint32_t>(head_.size() - sizeof kWhole - old_.start(span.first));
  head_ += kept;
  ends_.resize(ends_.size() + span.size());
  uint32_t* const ends = &ends_[ends_.size() - span.size()];
  const Run old = old_;  // The compiler then knows that the stores leave it alone.
  for (size_t i = 0; i < span.size(); ++i) ends[i] = old.end(span.first + i) + shift;
}

void Editor::drop(Span span) {
  keep_until(span.first);
  next_ = std::max(next_, span.end);
}

void Editor::insert(size_t position, std::initializer_list<Bytes> parts) {
  keep_until(position);
  for (const Bytes part : parts) {
    check_room(part.size(), 1);
    head_ += part;
  }
  ends_.push_back(static_cast<uint32_t>(head_.size() - sizeof kWhole));
}

void Editor::replace(size_t position, std::initializer_list<Bytes> parts) {
  drop({position, position + 1});
  insert(position, parts);
}

std::string Editor::finish() && {
  keep_until(old_.size());
  if (ends_.empty()) return {};
  const auto count = static_cast<uint32_t>(ends_.size());
  head_.append(bytes_in(ends_)).append(bytes_of(count));
  return std::move(head_);
}

}  // namespace tessera::collection
