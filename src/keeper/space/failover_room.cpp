#include "keeper/space/failover_room.h"

#include "format/layout.h"
#include "keeper/space/placement.h"

namespace tessera {

FailoverRoom::FailoverRoom(const Spec& spec, std::span<const View> views,
                           std::map<std::string, uint64_t> free_extents)
    : m_(spec.geometry.m), free_(std::move(free_extents)) {
  for (const View& view : views) {
    for (const Member& member : view.members) {
      if (member.up) domains_[member.address] = member.failure_domain();
    }
    if (view.copies.empty()) continue;
    const auto alive = [&](uint32_t member) {
      return view.is_up(member) && free_.contains(view.member(member)->address);
    };
    Copies& copies = shards_[view.shard];
    copies.extents = CopyLayout(view).extents();
    for (const Copy& copy : view.copies) {
      if (alive(copy.member)) copies.on.insert(view.member(copy.member)->address);
    }
    for (const uint32_t member : rank_sites(view, view.shard, homes_for(view))) {
      if (alive(member)) copies.candidates.push_back(view.member(member)->address);
    }
  }
}

std::set<ShardId> FailoverRoom::stopped_by(const Addresses& lost) const {
  // Shards race for the room. At worst, those that need it least come first.
  std::multimap<size_t, ShardId, std::greater<>> by_copies_left;
  for (const auto& [shard, copies] : shards_) {
    const size_t left = std::ranges::count_if(copies.on, [&](const auto& at) { return !lost.contains(at); });
    if (left < copies.on.size()) by_copies_left.emplace(left, shard);
  }
  std::set<ShardId> stopped;
  if (by_copies_left.empty()) return stopped;
  auto free = free_;
  for (const auto& [left, shard] : by_copies_left) {
    const Copies& copies = shards_.at(shard);
    size_t count = left;
    bool lacks_room = false;
    for (const std::string& address : copies.candidates) {
      if (count > m_) break;
      if (lost.contains(address) || copies.on.contains(address)) continue;
      if (free[address] < copies.extents) {
        lacks_room = true;
        continue;
      }
      free[address] -= copies.extents;
      ++count;
    }
    if (count < 2 && lacks_room) stopped.insert(shard);
  }
  return stopped;
}

bool FailoverRoom::suffices_without(const std::string& address) const {
  return stopped_by({address}).empty();
}

// The losses that matter leave the shard's copies in one domain.
int FailoverRoom::can_lose(ShardId shard) const {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return 0;
  std::set<std::string> held;
  for (const std::string& address : found->second.on) {
    if (domains_.contains(address)) held.insert(domains_.at(address));
  }
  for (const std::string& spared : held) {
    Addresses lost;
    for (const auto& [address, domain] : domains_) {
      if (domain != spared && held.contains(domain)) lost.insert(address);
    }
    if (stopped_by(lost).contains(shard)) return static_cast<int>(held.size()) - 2;
  }
  return static_cast<int>(m_);
}

}  // namespace tessera
