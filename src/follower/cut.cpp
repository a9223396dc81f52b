#include "follower/cut.h"

#include <deque>

#include "base/check.h"
#include "follower/index_reader.h"

namespace tessera::backup {
namespace {

constexpr Duration kPatienceWithViews = 50ms;

struct CopyClock {
  Shard* shard;
  std::shared_ptr<Route> route;
  std::shared_ptr<Link> link;
  Signs signs;
  Word before;
};

// A follower has its own connections, and may have heard of an epoch before this thread has.
Task<std::shared_ptr<Route>> find_route_of(Cluster& cluster, ShardId shard, Epoch epoch) {
  for (const Time end = cluster.env().now() + kPatienceWithViews;;) {
    const std::shared_ptr<Route> route = co_await find_route(cluster, shard);
    if ((route && (epoch == kAnyEpoch || route->epoch >= epoch)) || cluster.env().now() >= end)
      co_return route;
    if (route) cluster.look_for_views(*cluster.shard(shard));
    co_await sleep_for(cluster.env(), 1ms);
  }
}

// Yields whether every clock went from what was last seen of it to `value`.
Task<bool> raise_all(const Directory& directory, std::deque<CopyClock>& clocks, ClockWord value) {
  Round round;
  for (CopyClock& clock : clocks) {
    round.cas(*clock.link, directory.clock(clock.shard->view().shard), as_word(clock.signs.clock),
              as_word(value), clock.before);
  }
  bool all = co_await round;
  for (CopyClock& clock : clocks)
    all = clock.before == as_word(std::exchange(clock.signs.clock, value)) && all;
  co_return all;
}

}  // namespace

Task<std::optional<Cut>> make_cut(Cluster& cluster, Epochs epochs) {
  std::deque<CopyClock> clocks;
  for (ShardId number{}; number < epochs.size(); ++number) {
    if (epochs[number] == 0) continue;
    const std::shared_ptr<Route> route = co_await find_route_of(cluster, number, epochs[number]);
    if (route && epochs[number] == kAnyEpoch) epochs[number] = route->epoch;
    if (!route || route->epoch != epochs[number]) co_return std::nullopt;
    for (const Replica& replica : route->replicas)
      clocks.push_back({cluster.shard(number), route, replica.peer->shared_link()});
  }
  // This round also opens the connections, which must not happen while writers wait.
  Round round;
  for (CopyClock& clock : clocks) clock.shard->read_signs(round, *clock.link, clock.signs);
  co_await round;
  uint32_t highest = 0;
  for (const CopyClock& clock : clocks) {
    if (!clock.shard->shows_epoch(*clock.route, clock.signs)) {
      cluster.look_for_views(*clock.shard);
      co_return std::nullopt;
    }
    if (const uint32_t value = clock.signs.clock.value(); value != ClockWord::kDamaged)
      highest = std::max(highest, value);
  }

  const Directory directory(cluster.geometry());
  const Cut cut{(highest + 1) | 1, cluster.peers().sender().cluster_ms(cluster.env().now())};
  TESSERA_PROBE("clocks are about to rise");
  const bool raised = co_await raise_all(directory, clocks, ClockWord(cut.odd));
  // Even if that failed, so that writers need not wait.
  const bool released =
      co_await raise_all(directory, clocks, raised ? cut.last_word() : ClockWord(cut.odd + 1));
  co_return raised&& released ? std::optional(cut) : std::nullopt;
}

}  // namespace tessera::backup
