#include "gateway/trails.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

// Clients send a command again within a second or two of giving up on it.
constexpr Duration kRememberedFor = 5s;
// These bound the memory.
constexpr size_t kMaxOffers = size_t{1} << 16;
constexpr size_t kMaxOffersAtFirst = 1024;

}  // namespace

void AbandonedTrails::add(Trail trail, size_t received, Time now) {
  const std::scoped_lock lock(mutex_);
  hashes_ += trail.size();
  received = std::max(received, trail.size() - std::min(trail.size(), kMaxOffersAtFirst));
  const uint64_t number = first_number_ + entries_.size();
  for (size_t i = received; i < trail.size(); ++i) offers_.emplace(trail[i], number);
  entries_.push_back({.trail = std::move(trail), .received = received, .abandoned_at = now});
  if (received > 0) offer_next(number);
  drop_stale(now);
}

void AbandonedTrails::offer_next(uint64_t number) {
  Entry& entry = entries_[number - first_number_];
  const Key key{entry.trail[entry.offered++], number};
  offers_.insert(key);
  if (entry.offered < entry.received) leads_.insert(key);
}

bool AbandonedTrails::has(uint64_t hash, Time now) {
  if (hashes_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  drop_stale(now);
  const auto offer = offers_.lower_bound({hash, 0});
  return offer != offers_.end() && offer->first == hash;
}

bool AbandonedTrails::claim(uint64_t hash, Time now) {
  const std::scoped_lock lock(mutex_);
  drop_stale(now);
  const auto offer = offers_.lower_bound({hash, 0});
  if (offer == offers_.end() || offer->first != hash) return false;
  offers_.erase(offer);
  // The claimant may be repeating any of the trails that have come to this write.
  const auto first = leads_.lower_bound({hash, 0});
  const auto last = leads_.upper_bound({hash, UINT64_MAX});
  const std::vector<Key> reached(first, last);
  leads_.erase(first, last);
  for (const Key& lead : reached) offer_next(lead.second);
  return true;
}

void AbandonedTrails::drop_stale(Time now) {
  for (; !entries_.empty(); entries_.pop_front(), ++first_number_) {
    const Entry& oldest = entries_.front();
    const bool too_many = hashes_ > kMaxTrailWrites || std::max(offers_.size(), entries_.size()) > kMaxOffers;
    if (!too_many && now - oldest.abandoned_at <= kRememberedFor) return;
    for (size_t i = 0; i < oldest.trail.size(); ++i) {
      if (i < oldest.offered || i >= oldest.received) offers_.erase({oldest.trail[i], first_number_});
    }
    if (oldest.offered > 0) leads_.erase({oldest.trail[oldest.offered - 1], first_number_});
    hashes_ -= oldest.trail.size();
  }
}

void OpenTrails::replace(const std::optional<Entry>& old, const std::optional<Entry>& fresh) {
  if (old == fresh) return;
  if (fresh) {
    Part& part = part_of(fresh->hash);
    const std::scoped_lock lock(part.mutex);
    part.entries.insert(*fresh);
  }
  if (old) {
    Part& part = part_of(old->hash);
    const std::scoped_lock lock(part.mutex);
    part.entries.erase(part.entries.find(*old));
  }
}

bool OpenTrails::has_unseen(uint64_t hash, Time time) {
  Part& part = part_of(hash);
  const std::scoped_lock lock(part.mutex);
  const auto oldest = part.entries.lower_bound({hash, Time::min()});
  return oldest != part.entries.end() && *oldest < Entry{hash, time};
}

}  // namespace tessera::gateway
