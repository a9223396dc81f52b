#include "admin/cold_start.h"

#include <set>

#include "base/check.h"
#include "format/offspring.h"

namespace tessera {

bool has_lost_everything(const ClusterStatus& status) {
  return !status.shards.empty() && std::ranges::all_of(status.shards, [](const ShardStatus& shard) {
    return shard.index_lost || shard.awaits_restore;
  });
}

std::optional<std::string> find_blank_view(const ClusterStatus& status) {
  const auto blank = std::ranges::find(status.views, 0U, &View::revision);
  if (blank == status.views.end()) return std::nullopt;
  return "no keeper has published shard " + std::to_string(blank->shard) + " yet";
}

std::optional<std::string> find_hope(const ClusterStatus& status) {
  for (const ServerStatus& server : status.servers) {
    if (server.silent) return server.address + " is silent, and may only be cut off";
  }
  if (auto blank = find_blank_view(status); blank && !TESSERA_MUTANT(cold_start_judges_a_blank_view))
    return blank;
  for (const View& view : status.views) {
    const ShardStatus& shard = status.shards[view.shard];
    if (!shard.index_lost) continue;
    if (shard.has_a_copy) return "a server still has a copy of shard " + std::to_string(view.shard);
    for (const Copy& copy : view.copies) {
      const Member* member = view.member(copy.member);
      const ServerStatus* server = member != nullptr ? status.find(member->address) : nullptr;
      // A firewall can refuse connections too.
      if (server != nullptr && (!server->reachable || server->incarnation == member->incarnation))
        return server->address + " has not restarted";
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_survivor(const ClusterStatus& status, std::span<const archiver::Line> lines) {
  constexpr int64_t kClocksDifferByMs = kClockTolerance / 1ms;
  const std::string verdict = ", so only `tessera accept-loss` may give up the latest writes";
  // A child that has yet to serve has no keeper to mark it, and its parent speaks for it.
  std::set<ShardId> unborn;
  for (const View& parent : status.views) {
    if (const auto child = offspring_of(parent)) unborn.insert(child->shard);
  }
  for (const View& view : status.views) {
    if (!view.unproven && !unborn.contains(view.shard))
      return "most servers of shard " + std::to_string(view.shard) + " have not restarted" + verdict;
  }
  // A view speaks only of the majority. Clocks that have gone back say nothing of the others.
  const int64_t since_ms =
      status.now_ms - static_cast<int64_t>(std::ranges::max(lines, {}, &archiver::Line::time).time());
  for (const ServerStatus& server : status.servers) {
    if (!server.voter && since_ms >= 0 &&
        Duration(server.load.uptime_ns) / 1ms > since_ms + kClocksDifferByMs)
      return server.address + " has not restarted" + verdict;
  }
  return std::nullopt;
}

bool is_accepted(const ClusterStatus& status, const Spec& stored) {
  return std::ranges::any_of(status.views, [&](const View& view) {
    const auto is_pending = [&](const Loss& loss) {
      return loss.shard == view.shard && loss.number > view.losses_accepted &&
             status.now_ms <= stored.losses_lapse_at_ms;
    };
    return view.awaits_restore() || view.accepts_losses() || std::ranges::any_of(stored.losses, is_pending);
  });
}

}  // namespace tessera
