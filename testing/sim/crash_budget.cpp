#include "sim/crash_budget.h"

#include "admin/ok_to_stop.h"
#include "format/vote_only.h"

namespace tessera::sim {

std::vector<ShardId> CrashBudget::shards_hurt_by(const std::vector<ServerProcess*>& victims) const {
  std::vector<ShardId> hurt;
  for (const auto& [shard, view] : cluster_.views_in_force()) {
    // The shard may be about to move to a server that its view has yet to hear of.
    const auto matters = [&](const ServerProcess* server) {
      return view.spec.shard_groups[shard] == server->role.group ||
             view.spec.find(server->role.address) == nullptr ||
             view.member_at(server->role.address) != nullptr;
    };
    if (std::ranges::any_of(victims, matters)) hurt.push_back(shard);
  }
  return hurt;
}

std::vector<ServerProcess*> CrashBudget::spend(ServerProcess& server) {
  if (!server.running()) return {};
  const auto by_rack = [&](ShardId shard) {
    const Debt& debt = debts_[shard];
    const size_t others = debt.hurt_racks.size() - debt.hurt_racks.count(server.domain());
    return !debt.crowded && (!debt.short_of_votes || others < most_);
  };
  std::vector<ServerProcess*> victims;
  for (ServerProcess& other : cluster_.servers) {
    if (other.running() && other.domain() == server.domain()) victims.push_back(&other);
  }
  const auto crashes_of = [&](ShardId shard, const ServerProcess* victim) -> uint32_t& {
    uint32_t& crashes = debts_[shard].crashes[victim->role.group];
    return crashes = std::max(crashes, debts_[shard].least);
  };
  // Each count that the victims would raise, once.
  const auto charges = [&] {
    std::set<uint32_t*> all;
    for (ServerProcess* victim : victims) {
      for (const ShardId shard : shards_hurt_by({victim})) all.insert(&crashes_of(shard, victim));
    }
    return all;
  };
  const auto spent = [&](const uint32_t* crashes) { return *crashes >= most_; };
  if (!std::ranges::all_of(shards_hurt_by(victims), by_rack) || std::ranges::any_of(charges(), spent))
    victims = {&server};
  if (std::ranges::any_of(charges(), spent)) return {};
  for (uint32_t* crashes : charges()) ++*crashes;
  for (const ShardId shard : shards_hurt_by(victims)) debts_[shard].hurt_racks.insert(server.domain());
  ++changes_;
  ++crashes_;
  return victims;
}

Task<bool> CrashBudget::spend_if_cleared(ServerProcess& server) {
  if (most_ < cluster_.layout.spec.geometry.m) co_return false;
  const uint64_t crashes = crashes_;
  const uint64_t incarnation = server.incarnation();
  const ClusterStatus status = co_await cluster_.inspect();
  const ServerStatus* seen = status.find(server.role.address);
  if (seen == nullptr) co_return false;
  const ControlStatus control = co_await inspect_control(*cluster_.coordinator, status);
  if (find_objection(status, control, *seen) || crashes != crashes_ || !server.running() ||
      server.incarnation() != incarnation)
    co_return false;
  for (const ShardId shard : shards_hurt_by({&server})) debts_[shard].least = cluster_.layout.spec.geometry.m;
  ++changes_;
  ++crashes_;
  co_return true;
}

void CrashBudget::note(const View& view) {
  // Only a child's first view has no keeper. The child lacks whatever its parent did.
  if (view.splits > 0 && view.keeper.empty()) {
    ++changes_;
    debts_[view.shard] = debts_[ShardId{view.shard % (view.slice().count() / 2)}];
  }
  uint32_t servers = 0;
  std::set<std::string> domains;
  std::set<std::string> voting_domains;
  for (const Member& member : view.members) {
    const ServerSpec* server = view.spec.find(member.address);
    if (!member.up || is_leaving(*server) || server->group != view.spec.shard_groups[view.shard]) continue;
    voting_domains.insert(member.failure_domain());
    if (only_votes(*server)) continue;
    ++servers;
    domains.insert(member.failure_domain());
  }
  const Geometry& geometry = view.geometry();
  if (domains.size() >= geometry.columns() && voting_domains.size() >= geometry.least_votes()) return;
  ++changes_;
  Debt& debt = debts_[view.shard];
  debt.crowded = debt.crowded || domains.size() < geometry.columns();
  debt.short_of_votes = true;
  for (const ServerSpec& server : view.spec.servers) {
    const Member* member = view.member_at(server.address);
    if (server.group == view.spec.shard_groups[view.shard] && (member == nullptr || !member->up))
      debt.hurt_racks.insert(server.rack.empty() ? server.address : server.rack);
  }
  // It writes nothing with fewer than two.
  debt.least = std::max(debt.least, geometry.m + 1 - std::clamp(servers, 2U, geometry.m + 1));
}

Task<> CrashBudget::renew_if_whole() {
  if (debts_.empty()) co_return;
  const uint64_t changes = changes_;
  if (!(co_await cluster_.inspect()).whole || changes != changes_) co_return;
  cluster_.world.trace(Detail::kEvents, "the cluster is whole again");
  debts_.clear();
  for (const auto& [shard, view] : cluster_.views_in_force()) note(view);
}

}  // namespace tessera::sim
