#include "keeper/space/log_sizer.h"

#include "base/check.h"
#include "format/archive.h"

namespace tessera {
namespace {

// Twice as long as folding stops for when a keeper dies.
constexpr Duration kLogLasts = 3s;
// A sample is the life of a chunk, which is a second by default. Each change has every client fetch a view,
// and to shrink takes a pause, so a burst or a lull is no reason for one.
constexpr size_t kSamplesToGrow = 10;
// It grows to the size that so many of those called for. The least would mean growing again, since a load
// takes time to rise, and a log that is too small holds it back.
constexpr size_t kSamplesForASize = 3;
constexpr int kSamplesToShrink = 600;
// The data that must fit beside a larger log, for it to grow and to stay. It goes before homes spread.
constexpr uint64_t kPercentToGrow = 170;
constexpr uint64_t kPercentToStay = 135;
// Readers get this part of `open_chunk_ms` to fetch the larger layout, which is five ticks by default. One
// that has not by then loses a few round trips.
constexpr int kNewsInAChunksTime = 12;
constexpr Duration kAfterFailure = 30s;

bool is_upper_half_free(const ChunkTable& table) {
  return std::ranges::all_of(std::span(table).last(table.size() / 2),
                             [](Word word) { return word == Word{}; }) ||
         TESSERA_MUTANT(shrink_over_chunks);
}

}  // namespace

bool LogSizer::is_settled() const {
  const View& view = owner_.view();
  return view.active && std::ranges::all_of(view.copies, &Copy::complete) && view.retired.empty() &&
         view.log_grows_from == 0 && owner_.certain() && owner_.env().now() >= retry_at_;
}

bool LogSizer::grows_in_its_epoch() const { return owner_.view().level() >= kCollectionsLevel; }

void LogSizer::observe(const ChunkTable& table, uint64_t taken_in_all, bool paces_writers) {
  if (owner_.geometry().most_log_doublings == 0) return;
  upper_half_is_free_ = owner_.view().log_shrinks && is_upper_half_free(table);
  was_paced_ = was_paced_ && paces_writers;
  const Duration span = owner_.env().now() - began_;
  if (span < owner_.tuning().open_chunk_ms * 1ms / 3 || !budget_.knows_room()) return;
  began_ += span;
  const uint64_t taken = taken_in_all - std::exchange(taken_before_, taken_in_all);
  // Where writers outrun folding, a larger log would only hold more for a failover to copy.
  const uint64_t for_a_stop = std::exchange(was_paced_, true) ? 0 : taken * (kLogLasts / 1ms) / (span / 1ms);
  const uint64_t open = std::ranges::count_if(table, [](Word word) { return ChunkEntry(word).open(); });
  decide((2 * open * owner_.geometry().log_unit_bytes) + for_a_stop);
}

// Most writers keep out of the last quarter.
uint32_t LogSizer::doublings_for(uint64_t needed_bytes) const {
  const Geometry& geometry = owner_.geometry();
  uint32_t doublings = 0;
  while (doublings < geometry.most_log_doublings && (geometry.log_bytes << doublings) / 4 * 3 < needed_bytes)
    ++doublings;
  return doublings;
}

uint32_t LogSizer::doublings_to_grow_to() const {
  if (called_for_.size() < kSamplesToGrow) return 0;
  std::vector<uint32_t> sorted = called_for_;
  std::ranges::sort(sorted, std::greater());
  return sorted[kSamplesForASize - 1];
}

void LogSizer::decide(uint64_t needed_bytes) {
  const uint32_t present = owner_.view().log_doublings;
  const uint32_t called_for = doublings_for(needed_bytes);
  if (called_for_.size() == kSamplesToGrow) called_for_.erase(called_for_.begin());
  called_for_.push_back(called_for);
  if (std::ranges::min(called_for_) <= present) called_for_.clear();
  too_large_for_ =
      doublings_for(2 * needed_bytes) < present ? std::min(too_large_for_ + 1, kSamplesToShrink) : 0;

  const auto fits = [&](uint32_t doublings, uint64_t percent) {
    return budget_.has_room_for_log(owner_.geometry().log_bytes << doublings, percent);
  };
  wanted_.reset();
  if (present > 0 && (too_large_for_ == kSamplesToShrink || !fits(present, kPercentToStay)))
    wanted_ = present - 1;
  for (uint32_t more = doublings_to_grow_to(); more > present && !wanted_; --more) {
    if (fits(more, kPercentToGrow)) wanted_ = more;
  }
}

Task<bool> LogSizer::begin_to_shrink() {
  View next = owner_.view();
  next.log_shrinks = true;
  return owner_.commit(std::move(next));
}

bool LogSizer::growth_is_due() const {
  if (owner_.view().log_grows_from == 0) return should_grow() && grows_in_its_epoch();
  return owner_.certain() && owner_.env().now() >= lets_writers_in_at_;
}

Task<bool> LogSizer::go_on_growing() {
  View next = owner_.view();
  if (std::exchange(next.log_grows_from, 0) != 0) co_return co_await owner_.commit(std::move(next));
  next.log_grows_from = next.log_bytes();
  if (!co_await owner_.commit(std::move(next))) co_return false;
  next = owner_.view();
  if (!co_await grow(next) || !co_await owner_.commit(std::move(next))) co_return false;
  lets_writers_in_at_ = owner_.env().now() + (owner_.tuning().open_chunk_ms * 1ms / kNewsInAChunksTime);
  owner_.log(Severity::kInfo, "log grown from " + std::to_string(owner_.view().log_grows_from / kKiB) +
                                  " to " + std::to_string(owner_.view().log_bytes() / kKiB) + " KiB");
  co_return true;
}

bool LogSizer::ready() const {
  return owner_.view().log_shrinks ? upper_half_is_free_ && is_settled()
                                   : should_grow() && !grows_in_its_epoch();
}

Task<bool> LogSizer::grow(View& next) {
  const Time retry_at = std::exchange(retry_at_, owner_.env().now() + kAfterFailure);
  const CopyLayout before(next);
  next.log_doublings = std::exchange(wanted_, std::nullopt).value_or(next.log_doublings);
  const CopyLayout after(next);
  const ChunkTable free_units(after.log_units() - before.log_units());
  for (Copy& copy : next.copies) {
    if (!co_await extents_.extend(copy, after.extents())) co_return false;
    const auto from_index = std::span(copy.extents).subspan(before.extents_before_index());
    std::ranges::rotate(from_index, from_index.begin() + static_cast<ptrdiff_t>(before.index().extents()));
    if (!co_await write_words(owner_, copy, CopyLayout::chunk_entry(before.log_units()), free_units))
      co_return false;
  }
  TESSERA_PROBE("log grown");
  retry_at_ = retry_at;
  co_return true;
}

// A chunk that only a standby has was folded, or never taken.
void LogSizer::shrink(const ChunkTable& sealed, View& next) {
  wanted_.reset();
  upper_half_is_free_ = false;
  if (!is_upper_half_free(sealed)) return;
  --next.log_doublings;
  next.log_shrinks = false;
  const auto end = static_cast<ptrdiff_t>(owner_.layout().extents_before_index());
  const auto new_end = static_cast<ptrdiff_t>(CopyLayout(next).extents_before_index());
  for (Copy& copy : next.copies)
    copy.extents.erase(copy.extents.begin() + new_end, copy.extents.begin() + end);
  TESSERA_PROBE("log shrunk");
}

}  // namespace tessera
