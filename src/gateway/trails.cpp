#include "gateway/trails.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

// Clients send a command again within a second or two of giving up on it.
constexpr Duration kRememberedFor = 5s;
// Far more than a connection has in flight.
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
  while (hashes_ > kMaxTrailWrites && cut_longest()) continue;
  drop_stale(now);
}

void AbandonedTrails::offer_next(uint64_t number) {
  Entry& entry = entries_[number - first_number_];
  const Key key{entry.trail[entry.offered++], number};
  offers_.insert(key);
  if (entry.offered < entry.received) leads_.insert(key);
}

// Connections that were never idle have very long trails, which must not push out the unanswered writes of
// the others. Returns false if there is nothing to cut.
bool AbandonedTrails::cut_longest() {
  const auto longest =
      std::ranges::max_element(entries_, {}, [](const Entry& each) { return each.received - each.offered; });
  auto& [trail, received, offered, abandoned_at] = *longest;
  if (received == offered) return false;
  leads_.erase({trail[offered - 1], first_number_ + (longest - entries_.begin())});
  trail.erase(trail.begin() + static_cast<ptrdiff_t>(offered),
              trail.begin() + static_cast<ptrdiff_t>(received));
  trail.shrink_to_fit();
  hashes_ -= std::exchange(received, offered) - offered;
  return true;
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
    const bool too_many =
        hashes_ > kMaxTrailWrites || std::max(offers_.size(), entries_.size()) > most_offers_;
    if (!too_many && now - oldest.abandoned_at <= kRememberedFor) return;
    if (too_many) forgotten_until_ = std::max(forgotten_until_.load(), oldest.abandoned_at + kRememberedFor);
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

OpenTrails::Opening::Opening(Bytes input)
    : size(std::min(input.size(), kOpeningBytes)), hash(std::hash<Bytes>()(input.substr(0, size))) {}

bool OpenTrails::has_unseen(uint64_t hash, Time time, Bytes input, bool whole) {
  Part& part = part_of(hash);
  const std::scoped_lock lock(part.mutex);
  const auto may_be_repeated = [&](const Entry& entry) {
    const Opening& opening = entry.opening;
    if (input.size() < opening.size) return !whole;
    return opening.size == 0 || opening == Opening(input.substr(0, opening.size));
  };
  return std::any_of(part.entries.lower_bound({hash, Time::min()}), part.entries.lower_bound({hash, time}),
                     may_be_repeated);
}

}  // namespace tessera::gateway
