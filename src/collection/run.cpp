#include "collection/run.h"

#include "words/refusal.h"

namespace tessera::collection {
namespace {

constexpr size_t kNumberBytes = sizeof(uint32_t);
constexpr size_t kUsualGrowthEntries = 4;

}  // namespace

void refuse_form() { throw Overrun("ERR the collection has a form that needs a later release"); }

Run::Run(Bytes stored) {
  if (stored.size() < kNumberBytes) refuse_form();
  size_ = load<uint32_t>(stored.data() + stored.size() - kNumberBytes);
  if (size_ * kNumberBytes > stored.size() - kNumberBytes) refuse_form();
  const size_t entry_bytes = stored.size() - kNumberBytes - (size_ * kNumberBytes);
  entries_ = stored.data();
  ends_ = entries_ + entry_bytes;
  uint32_t falls = 0;
  for (size_t position = 1; position < size_; ++position) falls |= end(position) < end(position - 1) ? 1 : 0;
  if (falls != 0 || start(size_) != entry_bytes) refuse_form();
}

RunWriter::RunWriter(std::string& out, Run old) : out_(out), origin_(out.size()), old_(old) {
  ends_.reserve(old.size() + kUsualGrowthEntries);
}

void RunWriter::keep_until(size_t position) {
  if (position <= next_) return;
  const Span span{std::exchange(next_, position), position};
  const auto shift = static_cast<uint32_t>(out_.size() - origin_ - old_.start(span.first));
  out_ += old_.bytes(span);
  ends_.resize(ends_.size() + span.size(), boost::container::default_init);
  uint32_t* const ends = &ends_[ends_.size() - span.size()];
  const Run old = old_;  // The compiler then knows that the stores leave it alone.
  for (size_t i = 0; i < span.size(); ++i) ends[i] = old.end(span.first + i) + shift;
}

void RunWriter::drop(Span span) {
  keep_until(span.first);
  next_ = std::max(next_, span.end);
}

void RunWriter::insert(size_t position, std::initializer_list<Bytes> parts) {
  keep_until(position);
  for (const Bytes part : parts) out_ += part;
  ends_.push_back(static_cast<uint32_t>(out_.size() - origin_));
}

size_t RunWriter::finish() {
  keep_until(old_.size());
  const auto count = static_cast<uint32_t>(ends_.size());
  out_.append(bytes_in(ends_)).append(bytes_of(count));
  return count;
}

}  // namespace tessera::collection
