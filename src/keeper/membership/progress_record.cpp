#include "keeper/membership/progress_record.h"

#include <algorithm>

namespace tessera {

uint64_t ProgressRecord::count_of(uint64_t server) const {
  uint64_t highest = 0;
  for (const Place& place : places_) {
    for (const Count& each : place.counts)
      highest = std::max(highest, each.server == server ? each.count : 0);
  }
  return highest;
}

std::vector<ProgressRecord::Count>& ProgressRecord::counts_at(const std::string& address) {
  const auto found = std::ranges::find(places_, address, &Place::address);
  return (found != places_.end() ? *found : places_.emplace_back(Place{address})).counts;
}

uint64_t ProgressRecord::server_at(const std::string& address) const {
  const auto place = std::ranges::find(places_, address, &Place::address);
  return place == places_.end() || place->counts.empty() ? 0 : place->counts.front().server;
}

void ProgressRecord::note(const std::string& address, uint64_t server, uint64_t count) {
  const Count latest{server, std::max(count, count_of(server))};
  std::vector<Count>& counts = counts_at(address);
  std::erase_if(counts, [&](const Count& each) { return each.server == server; });
  counts.insert(counts.begin(), latest);
  counts.resize(std::min(counts.size(), kMostAtAnAddress));
}

void ProgressRecord::merge(const ProgressRecord& other) {
  for (const Place& place : other.places_) {
    std::vector<Count>& counts = counts_at(place.address);
    for (const Count& theirs : place.counts) {
      const auto mine = std::ranges::find(counts, theirs.server, &Count::server);
      if (mine != counts.end()) {
        mine->count = std::max(mine->count, theirs.count);
        continue;
      }
      // This keeper may be cut off from the address, so their latest server displaces its oldest.
      if (counts.size() >= kMostAtAnAddress && &theirs == place.counts.data()) counts.pop_back();
      if (counts.size() < kMostAtAnAddress) counts.push_back(theirs);
    }
  }
}

bool ProgressRecord::is_ahead_of(const ProgressRecord& other) const {
  return std::ranges::any_of(places_, [&](const Place& place) {
    return !place.counts.empty() && place.counts.front().count > other.count_of(place.counts.front().server);
  });
}

void ProgressRecord::keep_only(const std::function<bool(const std::string&)>& is_listed) {
  std::erase_if(places_, [&](const Place& place) { return !is_listed(place.address); });
}

bool ProgressRecord::has_only(const std::function<bool(const std::string&)>& is_listed) const {
  return std::ranges::all_of(places_, is_listed, &Place::address);
}

bool ProgressRecord::has_crowded_out(const std::string& address, uint64_t server) const {
  const auto place = std::ranges::find(places_, address, &Place::address);
  return place != places_.end() && place->counts.size() == kMostAtAnAddress &&
         std::ranges::count(place->counts, server, &Count::server) == 0;
}

bool ProgressRecord::falls_to(const ProgressRecord& later) const {
  return std::ranges::any_of(places_, [&](const Place& place) {
    return std::ranges::any_of(place.counts, [&](const Count& each) {
      return later.count_of(each.server) < each.count && !later.has_crowded_out(place.address, each.server);
    });
  });
}

std::optional<std::string> ProgressRecord::rises_since(const ProgressRecord& base) const {
  if (places_.size() != base.places_.size()) return std::nullopt;
  std::string rises;
  for (const Place& place : base.places_) {
    const Count latest = place.counts.empty() ? Count{} : place.counts.front();
    const uint64_t rise = std::max(count_of(latest.server), latest.count) - latest.count;
    if (rise > UINT8_MAX) return std::nullopt;
    rises += static_cast<char>(rise);
  }
  ProgressRecord told = base;
  told.add_rises(rises);
  const auto is_told = [&](const Count& each) { return told.count_of(each.server) >= each.count; };
  for (const Place& place : places_) {
    if (!std::ranges::all_of(place.counts, is_told)) return std::nullopt;
  }
  return rises;
}

void ProgressRecord::add_rises(Bytes rises) {
  for (size_t i = 0; i < std::min(rises.size(), places_.size()); ++i) {
    if (!places_[i].counts.empty()) places_[i].counts.front().count += static_cast<uint8_t>(rises[i]);
  }
}

}  // namespace tessera
