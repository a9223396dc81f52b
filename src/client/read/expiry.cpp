#include "client/read/expiry.h"

#include "base/check.h"
#include "client/engine/engine.h"
#include "client/routing/home_round.h"
#include "remote/expiry_horizon.h"

namespace tessera {
namespace {

constexpr Duration kFirstPause = 250us;
constexpr Duration kLongestPause = 15ms;

}  // namespace

std::optional<int64_t> HorizonRead::expired_through_ms(Cluster& cluster, const Job& job, Time seen_at) const {
  const std::optional<ClusterTime> time = cluster.time().at(job.begin.time, seen_at);
  if (!time) return std::nullopt;
  // Another client may be sure of a time that this one only thinks possible.
  const int64_t horizon = TESSERA_MUTANT(no_horizon) ? 0 : horizon_ms(word_, time->latest_ms);
  return std::max(time->earliest_ms, horizon);
}

Task<bool> declare_expired(Shard& shard, std::shared_ptr<Route> route, Time begin, int64_t through_ms) {
  if (route->raised_horizon_ms >= through_ms) co_return true;
  // Going further spares the requests that meet other expired keys.
  const ClusterTime time =
      shard.cluster().time().at(begin, begin).value_or(ClusterTime{through_ms, through_ms});
  const int64_t to_ms = std::max(time.earliest_ms, through_ms);
  std::vector<std::shared_ptr<Link>> kept;
  std::vector<Link*> links;
  for (const Replica& replica : route->replicas)
    links.push_back(kept.emplace_back(replica.peer->shared_link()).get());
  if (!co_await raise_horizon(links, to_ms, time.latest_ms)) co_return false;
  // If the epoch still stands behind the raise, any later failover carries the horizon to its new copies.
  if (!co_await shard.confirm(route, shard.cluster().moment(), Shard::Trust::kExact)) co_return false;
  route->raised_horizon_ms = std::max(route->raised_horizon_ms, to_ms);
  co_return true;
}

Task<Fetch> finalize_expiry(Engine& engine, Shard& shard, std::shared_ptr<Route> route, Job& job, SlotAt seen,
                            Fetched expired) {
  if (!co_await declare_expired(shard, route, job.begin.time, expired.record.expires_at_ms))
    co_return Fetch::kTrouble;

  // A writer reads the horizon behind its claim. So one that has not claimed yet will find the key expired.
  for (Duration pause = kFirstPause; !job.abandoned; pause = std::min(2 * pause, kLongestPause)) {
    Word word;
    HomeRound round(shard, *route);
    round.read_slot(seen.index, word);
    if (!co_await round) break;
    const Slot slot = route->loaded(word);
    if (!slot.intact() || slot.version() != seen.slot.version()) co_return Fetch::kChanged;
    if (slot.claims() == 0 || TESSERA_MUTANT(expire_under_claim)) {
      TESSERA_PROBE("expiry made final");
      co_return Fetch::kFound;
    }
    // The claim's holder may be extending the key's life, so only a write can settle which of the two came
    // first. A scan that started its page again instead would keep meeting other such keys.
    TESSERA_PROBE("expired key deleted");
    engine.tidy(expired.record.key);
    co_await sleep_for(shard.cluster().env(), pause);
    if (route != shard.latest_read_route()) break;
  }
  co_return Fetch::kTrouble;
}

}  // namespace tessera
