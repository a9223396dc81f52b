#include "bench/ledger.h"

#include <algorithm>

namespace tessera::bench {
namespace {

// A stamp is a time above a place in the rings. A ring entry is a time above a duration.
constexpr int kLowBits = 23;
constexpr int kTimeBits = 64 - kLowBits;  // 25 days.
constexpr uint32_t kMaxRingSize = 1U << 17;

constexpr uint64_t kUnsettled = (1U << kLowBits) - 1;  // In flight or unknown, so it may land at any time.
constexpr uint64_t kRefused = kUnsettled - 1;

uint64_t place_of(Stamp stamp) { return low_bits(static_cast<uint64_t>(stamp), kLowBits); }

}  // namespace

const char* describe(Finding finding) {
  switch (finding) {
    case Finding::kCorrect:
      return "correct";
    case Finding::kDamaged:
      return "the value is damaged, or belongs to another key";
    case Finding::kNeverWritten:
      return "this run did not write the value";
    case Finding::kRefusedWrite:
      return "the value's write was reported as not applied";
    case Finding::kStale:
      return "the value is older than a write that had taken effect";
    case Finding::kMissing:
      return "the key is absent";
  }
  return "";
}

Ledger::Ledger(uint32_t keys, uint32_t clients, bool inherits)
    : wall_clock_us_(static_cast<uint64_t>(unix_seconds(made_at_) * 1e6)),
      inherits_(inherits),
      ring_size_(std::min(kMaxRingSize, (1U << kLowBits) / clients)),
      keys_(keys),
      overlaps_(keys),
      removals_(keys),
      rings_(size_t{ring_size_} * clients),
      slowest_(clients) {
  keys_.use_huge_pages();
  rings_.use_huge_pages();
}

void Ledger::join_as(uint32_t client) {
  client_ = client;
  keys_.map_ahead();
}

Stamp Ledger::stamp_before_runs() {
  // An hour ago, since that ledger may be on a machine whose clock is behind.
  return Stamp{static_cast<uint64_t>((unix_seconds(now()) - 3600) * 1e6) << kLowBits};
}

Ledger::Moment Ledger::start_of(Stamp stamp) const {
  return low_bits((static_cast<uint64_t>(stamp) >> kLowBits) - wall_clock_us_, kTimeBits);
}

Ledger::Floor Ledger::floor_of(Stamp stamp) const { return (start_of(stamp) << kLowBits) | place_of(stamp); }

// A write that ends above the new floor has either published its end, which is seen here, or will see the
// floor.
void Ledger::raise_floor(uint32_t key, Stamp stamp) {
  const auto note_overlap = [&] {
    const Moment last_end = keys_[key].last_end;
    if (last_end >= start_of(stamp)) raise_to(overlaps_[key], last_end);
  };
  if (floor(key) >= floor_of(stamp)) return;
  note_overlap();  // Before any get can see the floor.
  raise_to(keys_[key].floor, floor_of(stamp));
  note_overlap();
}

std::optional<Ledger::Write> Ledger::begin(uint32_t key, bool removes, Nanos time) {
  const Moment start = moment(time);
  for (uint32_t tried = 0; tried < ring_size_; ++tried) {
    const uint64_t place = (uint64_t{client_} * ring_size_) + cursor_;
    if (++cursor_ == ring_size_) cursor_ = 0;
    const uint64_t took = low_bits(rings_[place].load(), kLowBits);
    if (took == kUnsettled) continue;
    if (took != kRefused) raise_to(slowest_[client_], took);
    rings_[place].store((start << kLowBits) | kUnsettled, std::memory_order_release);
    if (removes) ++removals_[key].unsettled;
    return Write{key, Stamp{((start + wall_clock_us_) << kLowBits) | place}, removes};
  }
  return std::nullopt;
}

void Ledger::end(const Write& write, Fate fate, Nanos time) {
  if (fate == Fate::kUnknown) return;
  const Moment start = start_of(write.stamp);
  uint64_t took = kRefused;
  if (fate == Fate::kApplied) {
    took = moment(time) - start;
    if (took >= kRefused) took = kUnsettled;  // Over 8 s does not fit, and must not be understated.
    if (write.removes) raise_to(removals_[write.key].last_end, moment(time));
    raise_floor(write.key, write.stamp);
    raise_to(keys_[write.key].last_end, moment(time));
    if (floor(write.key) > floor_of(write.stamp)) raise_to(overlaps_[write.key], moment(time));
  }
  rings_[place_of(write.stamp)].store((start << kLowBits) | took, std::memory_order_release);
  if (write.removes) --removals_[write.key].unsettled;
}

Finding Ledger::judge_value(uint32_t key, Floor floor, Stamp stamp, Nanos time) {
  const Moment start = start_of(stamp);
  if (start == 0 || start > moment(time)) {
    if (!inherits_) return Finding::kNeverWritten;
    return floor == 0 ? Finding::kCorrect : Finding::kStale;
  }
  if (floor_of(stamp) == floor) return Finding::kCorrect;
  const Finding finding = judge_by_ring(key, stamp, floor >> kLowBits);
  if (finding == Finding::kCorrect) raise_floor(key, stamp);
  return finding;
}

Finding Ledger::judge_by_ring(uint32_t key, Stamp stamp, Moment floor) const {
  const Moment start = start_of(stamp);
  const uint64_t place = place_of(stamp);
  if (place >= rings_.all().size()) return Finding::kNeverWritten;
  const uint64_t entry = rings_[place].load();
  const Moment entry_start = entry >> kLowBits;
  const uint64_t took = low_bits(entry, kLowBits);
  if (entry_start < start) return Finding::kNeverWritten;
  Moment end = start + took;
  if (entry_start > start) {
    end = std::min(
        {entry_start, start + slowest_[place / ring_size_].load(), std::max(start, overlaps_[key].load())});
  } else if (took == kUnsettled) {
    return Finding::kCorrect;
  } else if (took == kRefused) {
    return Finding::kRefusedWrite;
  }
  return end < floor ? Finding::kStale : Finding::kCorrect;
}

Finding Ledger::judge_absence(uint32_t key, Floor floor) const {
  // In this order, because end() records a removal before it settles it.
  if (removals_[key].unsettled > 0) return Finding::kCorrect;
  const Moment last_end = removals_[key].last_end;
  return last_end != 0 && last_end >= floor >> kLowBits ? Finding::kCorrect : Finding::kMissing;
}

}  // namespace tessera::bench
