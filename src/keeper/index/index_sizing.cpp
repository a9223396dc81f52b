#include "keeper/index/index_sizing.h"

#include <cmath>

#include "keeper/index/rehash_plan.h"

namespace tessera {
namespace {

// So that even the smallest index is not due to grow as soon as it has shrunk.
constexpr uint64_t kSpareKeys = 2;
constexpr uint64_t kSmallIndexSlots = 1 << 20;
constexpr Duration kSampleTime = 250ms;
// A large index in parts begins to grow for at most so many more keys than it has.
constexpr double kMostAwaited = 0.2;
constexpr Duration kSlowingIsRecent = 15s;
// Each rehash pauses the shard, so keys that come in waves must cause ever fewer.
constexpr Duration kLeastHold = 30s;
constexpr Duration kLongestHold = 24h;
constexpr Duration kLongestWave = 1h;

IndexLoads loads_of(const View& view) { return view.index_churns ? kChurnLoads : kSteadyLoads; }
double real(uint64_t number) { return static_cast<double>(number); }
double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

uint64_t whole_buckets(double slots) {
  return round_up(static_cast<uint64_t>(std::min(slots, real(kMaxIndexSlots))), kBucketSlots);
}

double most_load(const View& view) {
  // Shards fill evenly, so without this they would all rehash at once.
  return loads_of(view).most - (0.03 * real(view.shard) / view.slice().count());
}

// For how many more keys than it has such an index may take room. Each key is moved about 1 / ln(1.1 (1 +
// that)) times. In a load the shard then takes about a twelfth more memory than at rest.
double most_ahead(uint64_t record_bytes) {
  constexpr double kIndexBytesOfAKey = 70;
  return std::clamp((1 + real(record_bytes) / kIndexBytesOfAKey) / 6, 0.3, 1.5);
}

bool takes_small_steps(const View& view) {
  return !view.index_parts.empty() && least_scale(view) >= kSmallIndexSlots;
}

}  // namespace

uint64_t most_keys(const View& view) {
  return static_cast<uint64_t>(real(least_scale(view)) * most_load(view));
}

uint64_t slots_for(const View& view, uint64_t keys) {
  return std::max(whole_buckets(real(keys + kSpareKeys) / loads_of(view).usual),
                  round_up(view.geometry().first_index_slots >> view.splits, kBucketSlots));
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

void IndexSizing::note_rehash(Time now, const Wish& wish, uint64_t slots, const View& view) {
  if (const auto shrunk_at = std::exchange(shrunk_at_, std::nullopt); wish.shrinks) {
    shrunk_at_ = now;
    crowded_ = 0;
  } else if (shrunk_at) {
    hold_ = now - *shrunk_at < kLongestWave ? std::clamp(4 * hold_, kLeastHold, kLongestHold) : 0s;
    held_until_ = now + hold_;
  }
  // The count takes in the moved keys that were still in the log, which is a jump only if all have moved.
  const auto is_new = [&](const IndexPart& part) { return part.epoch == view.index_epoch; };
  if (std::ranges::all_of(view.index_parts, is_new)) sample_.reset();
  // Even if there was room only for the least. It lasts until the sweep that undoes it has ended.
  grew_ahead_ = wish.slots > wish.least_slots || (grew_ahead_ && largest_scale(view) > wish.slots * 26 / 25);
  if (slots <= too_small_) too_small_ = 0;
}

uint64_t IndexSizing::least_that_fits() const { return whole_buckets((real(too_small_) * 1.06) + 1); }

// The count is a second or two old, and rehashing that share of the keys takes a while.
double IndexSizing::lead_time_s(double share) const { return 2 + (2 * real(keys_) * share / moved_per_s_); }

bool IndexSizing::was_slowed(Time now) const { return now < slowed_at_ + kSlowingIsRecent; }

double IndexSizing::arrivals_within(double share) const {
  return std::floor(std::max(keys_per_s_, 0.0) * lead_time_s(share));
}

bool IndexSizing::would_fill_before_its_turn(const View& view, Time now) const {
  const double most_awaited = real(keys_) * (takes_small_steps(view) ? kMostAwaited : 0.5);
  double share = 0;
  return std::ranges::any_of(sweep_order(view), [&](const Stretch& part) {
    share += part.share;
    return real(keys_ + logged_) +
               std::clamp(arrivals_within(share), was_slowed(now) ? most_awaited / 2 : 0, most_awaited) >
           std::floor(real(part.scale) * most_load(view));
  });
}

std::optional<IndexSizing::Wish> IndexSizing::wish_to_grow(const View& view, Time now) const {
  const double keys = real(keys_);
  const uint64_t scale = least_scale(view);
  const uint64_t least =
      std::max(slots_for(view, keys_), whole_buckets((real(std::max(too_small_, scale)) * 1.06) + 1));
  if (least <= scale) return std::nullopt;
  const auto with_room_for = [&](double more) {
    return slots_for(view, keys_ + logged_ + static_cast<uint64_t>(more));
  };
  uint64_t ahead = with_room_for(std::min(4 * arrivals_within(1), 2 * keys));
  // While inserts wait, the count says nothing of how many there are. A small index costs little, and its
  // rehash is mostly round trips, so it takes a larger step.
  uint64_t step = std::max(2 * crowded_, std::min(16 * crowded_, kSmallIndexSlots));
  if (!view.index_parts.empty()) {
    const double share = most_ahead(bytes_of_a_key_);
    const uint64_t modest =
        with_room_for(was_slowed(now) ? share * keys : std::min(1.5 * arrivals_within(1), share * keys));
    ahead = std::max(std::min(ahead, 2 * kSmallIndexSlots), modest);
    step = std::min(step, std::max(2 * kSmallIndexSlots, whole_buckets(real(crowded_) * (1 + share))));
  }
  const bool blocks_inserts = crowded_ >= scale;
  return Wish{least, std::max({least, ahead, blocks_inserts ? whole_buckets(real(step)) : 0}),
              !blocks_inserts && keys_ <= most_keys(view)};
}

std::optional<IndexSizing::Wish> IndexSizing::wish(const View& view, Time now, Pressure pressure,
                                                   uint64_t awaited) const {
  const bool pressed = pressure == Pressure::kToShrink;
  if (pressed || keys_ >= awaited) awaited = 0;
  // No more keys come to a shard that has no room, or than are awaited, however fast they came until now.
  const bool fills =
      pressed || awaited != 0 ? keys_ + logged_ > most_keys(view) : would_fill_before_its_turn(view, now);
  const uint64_t for_awaited = slots_for(view, awaited);
  if (crowded_ >= least_scale(view) || pressure == Pressure::kToGrow || fills) {
    auto wish = wish_to_grow(view, now);
    if (wish) wish->slots = std::max(wish->slots, for_awaited);
    return wish;
  }
  if (awaited > most_keys(view))
    return Wish{.least_slots = for_awaited, .slots = for_awaited, .can_wait = true};

  if (now < held_until_ && pressure == Pressure::kNone) return std::nullopt;
  // Room that was taken for keys which never came goes back in full, as does room that records need.
  // Otherwise a rehash must gain much.
  const double least_load = grew_ahead_ || pressed ? loads_of(view).usual - 0.03 : loads_of(view).least;
  const bool settled = pressed || seconds(now - steady_.first) > 2 + (real(keys_) / kMostMovedPerSecond);
  // A size that was too small for more keys may do for far fewer. A full shard tries it sooner.
  const bool has_fewer = keys_ < too_small_ / 3 || (pressed && keys_soon(keys_) < too_many_keys_);
  const uint64_t fitting = std::max(slots_for(view, keys_ + logged_), for_awaited);
  const uint64_t smaller = fitting > too_small_ || has_fewer ? fitting : least_that_fits();
  const uint64_t scale = largest_scale(view);
  if (!settled || real(std::max(keys_, awaited)) >= real(scale) * least_load || smaller >= scale)
    return std::nullopt;
  return Wish{.least_slots = smaller, .slots = smaller, .shrinks = true};
}

}  // namespace tessera
