#include "gateway/guard/trails.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

// Far more than a connection has in flight.
constexpr size_t kMaxOffersAtFirst = 1024;

}  // namespace

Opening::Opening(Bytes input)
    : size(std::min(input.size(), kBytes)), hash(std::hash<Bytes>()(input.substr(0, size))) {}

void AbandonedTrails::add(Trail trail, size_t received, Time now, Opening gate, size_t unread) {
  const std::scoped_lock lock(mutex_);
  hashes_ += trail.size();
  received = std::max(received, trail.size() - std::min(trail.size(), kMaxOffersAtFirst));
  received = std::min(received, trail.size() - unread);
  const uint64_t number = first_number_ + entries_.size();
  for (size_t i = received; i < trail.size(); ++i) offers_.emplace(trail[i], number);
  entries_.push_back({.trail = std::move(trail), .received = received, .abandoned_at = now, .gate = gate});
  if (received > 0) {
    uncut_.emplace(received, number);
    offer_next(number);
  }
  while (hashes_ > kMaxTrailWrites && cut_longest()) continue;
  drop_stale(now);
}

bool AbandonedTrails::has_room_for(size_t unread, Time now) {
  const std::scoped_lock lock(mutex_);
  drop_stale(now);
  return std::max(offers_.size(), entries_.size()) + unread <=
         std::min(most_offers_ / 2, kMaxTrailWrites / 4);
}

void AbandonedTrails::offer_next(uint64_t number) {
  Entry& entry = entries_[number - first_number_];
  const Key key{entry.trail[entry.offered], number};
  if (entry.offered == kWritesBeforeGate && entry.gate.size > 0) {
    gates_.insert(key);
    return;
  }
  offers_.insert(key);
  if (++entry.offered < entry.received) leads_.insert(key);
}

// The sender may be repeating any of the trails that have come to this write.
void AbandonedTrails::offer_those_behind(uint64_t hash) {
  const auto first = leads_.lower_bound({hash, 0});
  const auto last = leads_.upper_bound({hash, UINT64_MAX});
  const std::vector<Key> reached(first, last);
  leads_.erase(first, last);
  for (const Key& lead : reached) offer_next(lead.second);
}

void AbandonedTrails::stop_offering(uint64_t number) {
  const Entry& entry = entries_[number - first_number_];
  if (entry.offered == entry.received) return;
  leads_.erase({entry.trail[entry.offered - 1], number});
  gates_.erase({entry.trail[entry.offered], number});
}

// Connections that were never idle have very long trails, which must not push out the unanswered writes of
// the others. Returns false if there is nothing to cut.
bool AbandonedTrails::cut_longest() {
  if (uncut_.empty()) return false;
  const uint64_t number = uncut_.extract(std::prev(uncut_.end())).value().second;
  auto& [trail, received, offered, abandoned_at, gate] = entries_[number - first_number_];
  stop_offering(number);
  trail.erase(trail.begin() + static_cast<ptrdiff_t>(offered),
              trail.begin() + static_cast<ptrdiff_t>(received));
  trail.shrink_to_fit();
  hashes_ -= std::exchange(received, offered) - offered;
  return true;
}

bool AbandonedTrails::try_gates(uint64_t hash, Bytes input, Time now) {
  if (hashes_ == 0) return true;
  const std::scoped_lock lock(mutex_);
  drop_stale(now);
  bool enough = true;
  for (auto each = gates_.lower_bound({hash, 0}); each != gates_.end() && each->first == hash;) {
    const Key key = *each++;
    Opening& gate = entries_[key.second - first_number_].gate;
    enough &= input.size() >= gate.size;
    if (!gate.starts(input)) continue;
    gate = {};
    gates_.erase(key);
    offer_next(key.second);
  }
  return enough;
}

bool AbandonedTrails::has(uint64_t hash, Time now, Time abandoned_by) {
  if (hashes_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  drop_stale(now);
  const auto offer = offers_.lower_bound({hash, 0});
  return offer != offers_.end() && offer->first == hash &&
         entries_[offer->second - first_number_].abandoned_at <= abandoned_by;
}

bool AbandonedTrails::leads_on(uint64_t hash) {
  const std::scoped_lock lock(mutex_);
  const auto lead = leads_.lower_bound({hash, 0});
  return lead != leads_.end() && lead->first == hash;
}

bool AbandonedTrails::claim(uint64_t hash, Time now) {
  const std::scoped_lock lock(mutex_);
  drop_stale(now);
  const auto offer = offers_.lower_bound({hash, 0});
  if (offer == offers_.end() || offer->first != hash) return false;
  offers_.erase(offer);
  offer_those_behind(hash);
  return true;
}

bool AbandonedTrails::renew(uint64_t hash, Time sent_at, Time now) {
  if (hashes_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  drop_stale(sent_at);
  const auto offer = offers_.lower_bound({hash, 0});
  if (offer == offers_.end() || offer->first != hash) return false;
  if (entries_[offer->second - first_number_].abandoned_at >= sent_at) return false;
  offers_.erase(offer);
  offer_those_behind(hash);
  offers_.emplace(hash, first_number_ + entries_.size());
  entries_.push_back({.trail = {hash}, .abandoned_at = now});
  ++hashes_;
  return true;
}

void AbandonedTrails::pass(uint64_t hash) {
  if (hashes_ == 0) return;
  const std::scoped_lock lock(mutex_);
  offer_those_behind(hash);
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
    stop_offering(first_number_);
    uncut_.erase({oldest.received, first_number_});
    hashes_ -= oldest.trail.size();
  }
}

void DoubtfulWrites::add(const Trail& trail, Time now) {
  if (trail.empty()) return;
  const auto raise = [until = now + kRememberedFor](std::atomic<Time>& cell) {
    for (Time old = cell; old < until && !cell.compare_exchange_weak(old, until);) continue;
  };
  raise(latest_);
  for (const uint64_t hash : trail) {
    raise(until_[hash % kCells]);
    raise(until_[other(hash)]);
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

bool OpenTrails::has_unseen(uint64_t hash, Time time, Bytes input, bool whole) {
  Part& part = part_of(hash);
  const std::scoped_lock lock(part.mutex);
  const auto may_be_repeated = [&](const Entry& entry) {
    return input.size() < entry.opening.size ? !whole : entry.opening.starts(input);
  };
  return std::any_of(part.entries.lower_bound({hash, Time::min()}), part.entries.lower_bound({hash, time}),
                     may_be_repeated);
}

}  // namespace tessera::gateway
