#include "admin/upgrade.h"

#include "remote/headcount.h"

namespace tessera {
namespace {

// Longer than a dead keeper's key lasts in etcd.
constexpr Duration kUntilTheEndedAreGone = 6s;

bool is_old(const KeeperStatus& keeper) { return keeper.heartbeat.release.starts_with("0.4."); }

Task<> count_on(Operator& admin, const ServerStatus& server, OldPrograms& found, Failure& trouble) {
  SendScheduler sender(admin.env(), admin.settings().secret, admin.settings().silence);
  Link link(sender, server.address, server.incarnation);
  const std::optional<uint64_t> count = co_await count_strangers(admin.env(), link);
  co_await sleep_for(admin.env(), 0ns);  // A link must not be destroyed from inside its own event.
  if (!count) trouble = server.address + " did not answer";
  if (count > 0U) found.connections[server.address] = *count;
}

Task<Verdict> look_once(Operator& admin, OldPrograms& found) {
  const ClusterStatus status = co_await admin.look();
  if (status.verdict.status != TESSERA_OK) co_return status.verdict;
  const ControlStatus control = co_await inspect_control(admin.coordinator(), status);
  if (Failure obstacle = control.obstacle()) co_return Verdict{TESSERA_UNAVAILABLE, *obstacle};
  // A shard that lacks a copy could begin the pause, and might have no room to end it. One may await a
  // restore, though, which needs the level if etcd has gone back to before an upgrade.
  if (!status.whole) co_return Verdict{TESSERA_UNAVAILABLE, "the cluster is not whole; see `tessera status`"};
  if (std::ranges::all_of(control.keepers, is_old))
    co_return Verdict{TESSERA_CONFLICT, "no keeper of this release is running; restart the keepers first"};

  found = {};
  std::ranges::copy_if(control.keepers, std::back_inserter(found.keepers), is_old);
  Failure trouble;
  TaskGroup counts(admin.env());
  for (const ServerStatus& server : status.servers) {
    if (server.joined) counts.spawn(count_on(admin, server, found, trouble));
  }
  co_await counts.join();
  co_return trouble ? Verdict{TESSERA_UNAVAILABLE, *trouble} : Verdict{};
}

}  // namespace

Task<Verdict> find_old_programs(Operator& admin, OldPrograms& found) {
  const Time end = admin.env().now() + kUntilTheEndedAreGone;
  std::optional<OldPrograms> before;
  for (;; co_await sleep_for(admin.env(), 100ms)) {
    const bool is_last = admin.env().now() >= end;
    if (Verdict verdict = co_await look_once(admin, found); verdict.status != TESSERA_OK) co_return verdict;
    // A count is too high by the connections that closed during it, so the lowest is the best.
    if (before) {
      for (auto& [address, count] : found.connections) count = std::min(count, before->connections[address]);
      std::erase_if(found.connections, [](const auto& entry) { return entry.second == 0; });
    }
    if (found.none() || is_last) co_return Verdict{};
    before = found;
  }
}

Task<Verdict> raise_level(Operator& admin, Patience patience) {
  Spec stored;
  Verdict verdict = co_await admin.read(stored);
  if (verdict.status == TESSERA_OK && stored.level < kLatestLevel) {
    verdict = co_await admin.edit([](Spec& spec) {
      spec.level = kLatestLevel;
      return Failure();
    });
  }
  if (verdict.status != TESSERA_OK || !patience.waits) co_return verdict;
  const auto pending = [](const ClusterStatus& status) -> std::optional<std::string> {
    const auto is_done = [](const View& view) { return view.level() == kLatestLevel && view.active; };
    if (std::ranges::all_of(status.views, is_done)) return std::nullopt;
    return "some shards have yet to serve in the new format";
  };
  co_return (co_await admin.until(pending, std::move(patience))).verdict;
}

}  // namespace tessera
