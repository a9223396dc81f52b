#include "client/doorbell.h"

#include "client/read/outage.h"
#include "client/routing/home_round.h"

namespace tessera {
namespace {

constexpr Duration kBetweenRings = 100ms;

Task<> ring(Cluster& cluster, ShardId number, Doorbell bell, std::function<bool(HashSlice)> wanted,
            std::function<void(ShardId)> on_lost) {
  while (cluster.shard(number) == nullptr) co_await cluster.await_missing_shard();
  for (uint32_t setbacks = 0;;) {
    Shard& shard = *cluster.shard(number);
    bool rests = !wanted(shard.view().slice());
    const Moment asked = cluster.moment();
    cluster.call_every_roll(asked.time);
    if (const std::shared_ptr<Route> route = rests ? nullptr : shard.recent_route()) {
      HomeRound round(shard, *route);
      round.write(round.home(), PassWords::at(Directory(shard.geometry()), number), bytes_of(bell));
      shard.call_keeper(*route, Call::kBackUp);
      rests = co_await round;
    }
    if (!rests && co_await is_gone(shard)) on_lost(number);
    if (rests) {
      setbacks = 0;
      // Two backups share one bell.
      co_await sleep_for(cluster.env(), kBetweenRings + (cluster.random().below(50) * 1ms));
    } else {
      co_await shard.await_retry(shard.latest_route().get(), setbacks);
    }
  }
}

}  // namespace

Task<> keep_ringing(Cluster& cluster, Doorbell bell, std::function<bool(HashSlice)> wanted,
                    std::function<void(ShardId)> on_lost) {
  bell.check = bell.checksum();
  Scope ringers;
  for (ShardId next{};; co_await sleep_for(cluster.env(), 25ms)) {
    for (; next < cluster.shards(); ++next) ringers.spawn(ring(cluster, next, bell, wanted, on_lost));
    cluster.look_if_stalled();
  }
}

}  // namespace tessera
