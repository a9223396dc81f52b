#include "keeper/index/index_sizing.h"

#include <cmath>

#include "format/index_shape.h"

namespace tessera {
namespace {

// So that even the smallest index is not due to grow as soon as it has shrunk.
constexpr uint64_t kSpareKeys = 2;
constexpr uint64_t kSmallIndexSlots = 1 << 20;
constexpr Duration kSampleTime = 250ms;
// Keys that were announced are no longer expected once none have come for this long.
// A low estimate, for a keeper that is also folding.
constexpr double kRehashedKeysPerSecond = 1e6;
// Each rehash makes scans start again, so keys that come in waves must cause ever fewer.
constexpr Duration kLeastHold = 30s;
constexpr Duration kLongestHold = 24h;
constexpr Duration kLongestWave = 1h;

IndexLoads loads_of(const View& view) { return view.index_churns ? kChurnLoads : kSteadyLoads; }
double real(uint64_t number) { return static_cast<double>(number); }
double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

uint64_t whole_buckets(double slots) {
  return round_up(static_cast<uint64_t>(std::min(slots, real(kMaxIndexSlots))), kBucketSlots);
}

}  // namespace

uint64_t most_keys(const View& view) {
  // Shards fill evenly, so without this they would all rehash at once.
  const double earlier = 0.03 * real(view.shard) / view.geometry().shards;
  return static_cast<uint64_t>(real(view.slots()) * (loads_of(view).most - earlier));
}

uint64_t slots_for(const View& view, uint64_t keys) {
  return std::max(whole_buckets(real(keys + kSpareKeys) / loads_of(view).usual),
                  view.geometry().first_index_slots);
}

uint64_t keys_for(const View& view, uint64_t slots) {
  return static_cast<uint64_t>(real(slots) * loads_of(view).usual);
}

void IndexSizing::observe(Time now, uint64_t keys, uint64_t live_bytes) {
  keys_ = keys;
  too_many_keys_ = std::max(too_many_keys_, keys);
  if (keys < weighed_.first) weighed_ = {keys, live_bytes};
  if (const uint64_t added = keys - weighed_.first; added > keys / 100) {
    bytes_of_a_key_ = kRecordHeaderBytes + ((live_bytes - std::min(live_bytes, weighed_.second)) / added);
    weighed_ = {keys, live_bytes};
  }
  if (!sample_ || std::abs(real(keys) - real(steady_.second)) > real(steady_.second) / 100)
    steady_ = {now, keys};
  if (!sample_) sample_ = {now, keys};
  if (now - sample_->first < kSampleTime) return;
  // Folding counts keys in bursts, so this averages over about two seconds.
  const double elapsed = seconds(now - sample_->first);
  const double rate = (real(keys) - real(sample_->second)) / elapsed;
  keys_per_s_ += (rate - keys_per_s_) * std::min(elapsed / 2, 1.0);
  if (const double steady_s = seconds(now - steady_.first); steady_s > 1)
    keys_per_s_ = std::min(keys_per_s_, real(keys) / 100 / steady_s);
  sample_ = {now, keys};
}

void IndexSizing::note_rehash(Time now, const Wish& wish, uint64_t slots) {
  if (const auto shrunk_at = std::exchange(shrunk_at_, std::nullopt); wish.shrinks) {
    shrunk_at_ = now;
  } else if (shrunk_at) {
    hold_ = now - *shrunk_at < kLongestWave ? std::clamp(4 * hold_, kLeastHold, kLongestHold) : 0s;
    held_until_ = now + hold_;
  }
  sample_.reset();
  grew_ahead_ = wish.slots > wish.least_slots;  // Even if there was room only for the least.
  if (slots <= too_small_) too_small_ = 0;
}

std::optional<IndexSizing::Wish> IndexSizing::wish(const View& view, Time now, Pressure pressure) const {
  const double keys = real(keys_);
  // It must end before the index is full. The count is a second or two old, and a rehash takes a while.
  const double lead_time_s = 2 + (2 * keys / kRehashedKeysPerSecond);
  const double arrivals = std::floor(std::max(keys_per_s_, 0.0) * lead_time_s);
  const bool blocks_inserts = too_small_ >= view.slots();
  const uint64_t fitting = slots_for(view, keys_);

  if (blocks_inserts || pressure == Pressure::kToGrow ||
      keys + std::min(arrivals, keys / 2) > real(most_keys(view))) {
    const uint64_t least =
        std::max(fitting, whole_buckets(real(std::max(too_small_, view.slots())) * 1.06 + 1));
    if (least <= view.slots()) return std::nullopt;
    const uint64_t ahead = slots_for(view, keys_ + static_cast<uint64_t>(std::min(4 * arrivals, 2 * keys)));
    // While inserts wait, the count says nothing of how many there are. A small index costs little, and its
    // rehash is mostly round trips, so it takes a larger step.
    const uint64_t step = std::max(2 * too_small_, std::min(16 * too_small_, kSmallIndexSlots));
    return Wish{least, std::max({least, ahead, blocks_inserts ? whole_buckets(real(step)) : 0}),
                !blocks_inserts && keys_ <= most_keys(view)};
  }

  if (now < held_until_ && pressure == Pressure::kNone) return std::nullopt;
  const bool pressed = pressure == Pressure::kToShrink;
  // Room that was taken for keys which never came goes back in full, as does room that records need.
  // Otherwise a rehash must gain much.
  const double least_load = grew_ahead_ || pressed ? loads_of(view).usual - 0.03 : loads_of(view).least;
  const bool settled = seconds(now - steady_.first) > lead_time_s / 2 + 1;
  // A size that was too small for more keys may do for far fewer. A full shard tries it sooner.
  const bool has_fewer = keys_ < too_small_ / 3 || (pressed && keys_soon(keys_) < too_many_keys_);
  const uint64_t smaller =
      fitting > too_small_ || has_fewer ? fitting : whole_buckets(real(too_small_) * 1.06 + 1);
  if (!settled || keys >= real(view.slots()) * least_load || smaller >= view.slots()) return std::nullopt;
  return Wish{.least_slots = smaller, .slots = smaller, .shrinks = true};
}

}  // namespace tessera
