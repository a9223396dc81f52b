#include "upkeep/witnesses.h"

#include "base/check.h"

namespace tessera {

bool Witnesses::is_new_shard() const { return view_.epoch == 0 && !TESSERA_MUTANT(lay_out_twice); }

Task<> Witnesses::ask(Env& env, Peers& peers) {
  TaskGroup reads(env);
  for (const ServerSpec& server : outlook_.spec.servers) {
    // A shard that etcd does not know may still be in a group that it was to leave.
    const bool matters = is_new_shard() || server.group == outlook_.spec.shard_groups[view_.shard] ||
                         view_.member_at(server.address) != nullptr;
    if (!matters || outlook_.refusing.contains(server.address)) continue;
    silent_.insert(server.address);
    if (!outlook_.dead.contains(server.address)) reads.spawn(hear(peers.at(server.address)));
  }
  co_await reads.join();
}

Task<> Witnesses::hear(Peer& peer) {
  const Directory directory(view_.geometry());
  const std::shared_ptr<Link> link = peer.shared_link();
  RegionHeader header;
  Testimony testimony;
  Round round;
  round.read(*link, kRegionHeaderAt, mutable_bytes_of(header));
  round.read(*link, directory.signs(view_.shard), mutable_bytes_of(testimony.published));
  round.read(*link, directory.owner(view_.shard), mutable_bytes_of(testimony.owner));
  const bool answered = co_await round;
  if (answered || link->fault() == Link::Fault::kRefused) silent_.erase(peer.address());
  if (!answered) co_return;
  testimony.published = corrected(testimony.published);
  testimony.owner = corrected(testimony.owner);
  if (!RegionHeader::of(view_.geometry()).may_be(as_word(header))) testimony = {};
  testimony.incarnation = link->welcome().incarnation;
  heard_[peer.address()] = testimony;
}

bool Witnesses::contradict(const View& view) const {
  return std::ranges::any_of(heard_, [&](const auto& entry) {
    const Testimony& seen = entry.second;
    return seen.published.revision > view.revision || seen.published.epoch > view.epoch ||
           seen.owner.term > view.term;
  });
}

// One that has restarted counts only if a keeper has been there since.
bool Witnesses::remembers(const Member& member) const {
  const auto found = heard_.find(member.address);
  return found != heard_.end() &&
         (found->second.incarnation == member.incarnation || found->second.published.revision != 0);
}

bool Witnesses::suffice() const {
  if (heard_.empty()) return false;
  const uint32_t m = view_.geometry().m;
  if (is_new_shard()) {
    std::map<uint32_t, uint32_t> unheard;  // By group.
    for (const ServerSpec& server : outlook_.spec.servers) {
      if (!heard_.contains(server.address) && ++unheard[server.group] > m) return false;
    }
    return true;
  }
  // Waiting would bring no more news, or the operator has said not to wait.
  const bool loss_accepted = !outlook_.spec_lost && outlook_.spec.losses_accepted > view_.losses_accepted;
  if (silent_.empty() || loss_accepted || TESSERA_MUTANT(few_witnesses)) return true;

  // Every later epoch began with a fence on one of these copies.
  const auto would_know = [&](const Copy& copy) {
    return view_.member(copy.member) != nullptr && remembers(*view_.member(copy.member));
  };
  if (std::ranges::all_of(view_.copies, would_know)) return true;
  // And it put copies in m + 1 racks, if it could.
  std::set<std::string_view> racks;
  for (const Member& member : view_.members) {
    if (member.up && !remembers(member) && outlook_.spec.find(member.address) != nullptr)
      racks.insert(view_.failure_domain(member));
  }
  return racks.size() <= m;
}

}  // namespace tessera
