// Decides when a shard's index is rehashed, and to what size. Nothing here affects safety.
//
// The parts of an index differ while a sweep is under way, so sizes here are scales. See IndexPart::scale.
#pragma once

#include <optional>

#include "format/record.h"
#include "format/view.h"
#include "verbs/env.h"

namespace tessera {

// Shares of an index's slots that keys take.
struct IndexLoads {
  double least;  // Below this it shrinks,
  double usual;  // to this,
  double most;   // and above this it grows.
};
// Keys that only arrive spread evenly over their buckets. Keys that keep coming and going do not, and from
// 72% they fill the overflow area. See journal/index.md.
constexpr IndexLoads kSteadyLoads{.least = 0.45, .usual = 0.75, .most = 0.83};
constexpr IndexLoads kChurnLoads{.least = 0.35, .usual = 0.60, .most = 0.72};

// The most keys that the shard's index holds before a part of it grows, however slowly they arrive.
uint64_t most_keys(const View& view);
// The size of an index that holds so many keys at its usual load, and the reverse.
uint64_t slots_for(const View& view, uint64_t keys);
uint64_t keys_for(const View& view, uint64_t slots);
// The shard's share of Tuning::keys, and an eighth more, since placed keys make shards unequal.
inline uint64_t announced_keys(const View& view) {
  return view.spec.tuning.keys * 9 / 8 / view.slice().count();
}
// Room for a larger index is kept once this many keys would need one. The second is the reverse.
constexpr uint64_t keys_soon(uint64_t keys) { return keys + (keys / 16); }
constexpr uint64_t keys_before(uint64_t soon) { return soon - (soon / 17); }

class IndexSizing {
 public:
  struct Wish {
    uint64_t least_slots;
    uint64_t slots;         // More, while keys are pouring in, if memory is plentiful.
    bool can_wait = false;  // It is to grow, but holds the keys that have come.
    bool shrinks = false;
  };
  // What the shard's room calls for, although the keys do not.
  enum class Pressure { kNone, kToGrow, kToEndHold, kToShrink };

  // Call it often, with the keys that have been folded and their live bytes.
  void observe(Time now, uint64_t keys, uint64_t live_bytes);
  // About so many more wait in the log.
  void note_logged(uint64_t keys) { logged_ = keys; }
  uint64_t logged() const { return logged_; }
  double keys_per_s() const { return keys_per_s_; }
  void note_speed(double moved_per_s) { moved_per_s_ = std::min(moved_per_s, kMostMovedPerSecond); }
  // What the shard would store more if it had so many keys, and the new ones were like the latest.
  uint64_t bytes_until(uint64_t keys) const { return (keys - std::min(keys, keys_)) * bytes_of_a_key_; }
  // Inserts find their buckets full in a part of that size, or soon will.
  void note_crowded(uint64_t slots) {
    crowded_ = std::max(crowded_, slots);
    too_small_ = std::max(too_small_, slots);
    too_many_keys_ = keys_;
  }
  // Inserts are being slowed, so their rate says nothing of how many there are.
  void note_slowed(Time now) { slowed_at_ = now; }
  // A rehash to this size has found no room for a key.
  void note_too_small(const Wish& wish, uint64_t slots) {
    if (!wish.shrinks) crowded_ = std::max(crowded_, slots);
    too_small_ = slots;
    too_many_keys_ = keys_;
    sample_.reset();
  }
  // `view` has the new parts, which are of that size.
  void note_rehash(Time now, const Wish& wish, uint64_t slots, const View& view);

  // Clear of the size that was last found too small.
  uint64_t least_that_fits() const;
  // `awaited` keys have been announced, and would find room.
  std::optional<Wish> wish(const View& view, Time now, Pressure pressure = Pressure::kNone,
                           uint64_t awaited = 0) const;

 private:
  static constexpr double kMostMovedPerSecond = 1e6;  // That it counts on.

  double lead_time_s(double share) const;
  bool was_slowed(Time now) const;
  double arrivals_within(double share) const;
  bool would_fill_before_its_turn(const View& view, Time now) const;
  std::optional<Wish> wish_to_grow(const View& view, Time now) const;

  uint64_t keys_ = 0;
  uint64_t logged_ = 0;
  double keys_per_s_ = 0;
  double moved_per_s_ = kMostMovedPerSecond;
  uint64_t bytes_of_a_key_ = kRecordHeaderBytes;
  // The keys and live bytes at the start of the present reading of that size.
  std::pair<uint64_t, uint64_t> weighed_;
  // The count at the start of the present reading of that rate.
  std::optional<std::pair<Time, uint64_t>> sample_;
  // Since when the count has stayed within a percent of this.
  std::pair<Time, uint64_t> steady_;
  Time slowed_at_ = Time::min();
  uint64_t crowded_ = 0;  // Parts up to this size must grow, whatever the count says.
  uint64_t too_small_ = 0;
  uint64_t too_many_keys_ = 0;     // The most since that was found, because the count lags behind.
  bool grew_ahead_ = false;        // The index has room for keys that were expected.
  std::optional<Time> shrunk_at_;  // If it has not grown since.
  // How long it stays large after a growth that undid a shrink, and until when.
  Duration hold_{};
  Time held_until_;
};

}  // namespace tessera
