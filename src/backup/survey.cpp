#include "backup/survey.h"

#include <set>

#include "backup/crew.h"
#include "keeper/index/index_sizing.h"

namespace tessera::backup {
namespace {

constexpr Duration kPatienceWithResize = 2s;

// Repeats an attempt on the shard's route until it works.
void persist(Connection& connection, ShardId number,
             const std::function<bool(Shard&, const std::shared_ptr<Route>&)>& attempt) {
  for (const Time end = connection.loop.now() + kPatience;; connection.pause(kRetryAfter)) {
    check_interruption();
    const std::shared_ptr<Route> route = connection.loop.run(find_route(connection.cluster, number));
    Shard* shard = connection.cluster.shard(number);
    if (route && attempt(*shard, route)) return;
    if (shard != nullptr && shard->view().stranded && !shard->view().accepts_losses())
      throw Failure(TESSERA_LOST,
                    "shard " + std::to_string(number) + " is unreadable. See `tessera accept-loss`");
    if (connection.loop.now() > end)
      throw Failure(TESSERA_UNAVAILABLE, "shard " + std::to_string(number) + " does not answer");
  }
}

// Shows `visit` every page of the index, until it returns false. Yields false if the walk was interrupted.
bool walk(Connection& connection, Shard& shard, const Route& route,
          const std::function<bool(std::span<const SlotAt>)>& visit) {
  std::vector<SlotAt> slots;
  for (uint64_t first = 0; first < route.layout.slots(); first += kPageSlots) {
    check_interruption();
    if (!connection.loop.run(read_page(shard, route, first, slots))) return false;
    if (!visit(slots)) break;
  }
  return true;
}

Task<bool> fetch_some(Shard& shard, std::shared_ptr<Route> route, std::span<const SlotAt> slots,
                      std::vector<Sighting>& sightings) {
  co_await fetch_records(shard, std::move(route), slots, sightings);
  co_return true;
}

}  // namespace

void visit_records(Connection& connection, const std::function<bool(Slot)>& wanted,
                   const std::function<bool(const Record&)>& visit) {
  bool more = true;
  for (ShardId number{}; more && number < connection.cluster.geometry().shards; ++number) {
    persist(connection, number, [&](Shard& shard, const std::shared_ptr<Route>& route) {
      return walk(connection, shard, *route, [&](std::span<const SlotAt> page) {
        std::vector<SlotAt> slots;
        std::ranges::copy_if(page, std::back_inserter(slots), [&](SlotAt seen) {
          return seen.slot.intact() && seen.slot.full() && wanted(seen.slot);
        });
        std::vector<Sighting> sightings;
        for (std::span rest(slots); more && !rest.empty(); rest = rest.subspan(sightings.size())) {
          connection.loop.run(fetch_some(shard, route, rest, sightings));
          for (const Sighting& sighting : sightings)
            more = more && (sighting.result != Fetch::kFound || visit(sighting.fetched.record));
        }
        return more;
      });
    });
  }
}

void announce_keys(Connection& connection, uint64_t keys) {
  const uint32_t shards = connection.cluster.geometry().shards;
  const auto share = static_cast<uint32_t>(std::min<uint64_t>(keys / shards * 102 / 100, UINT32_MAX));
  std::vector<char> told(shards);
  const Time end = connection.loop.now() + kPatienceWithResize;
  for (bool waits = true; waits && connection.loop.now() < end; connection.pause(waits ? 10ms : 0ms)) {
    waits = false;
    for (ShardId number{}; number < shards; ++number) {
      persist(connection, number, [&](Shard& shard, const std::shared_ptr<Route>& route) {
        if (most_keys(shard.view()) >= share) return true;
        waits = true;
        if (std::exchange(told[number], 1) == 0) shard.call_keeper(*route, Call::kExpectKeys, share);
        connection.cluster.look_for_views(shard);
        return true;
      });
    }
  }
}

LostKeys::LostKeys(Connection& connection)
    : geometry_(connection.cluster.geometry()), shards_(geometry_.shards) {
  uint64_t accepted = 0;
  for (ShardId number{}; number < geometry_.shards; ++number) {
    persist(connection, number, [&](Shard& shard, const std::shared_ptr<Route>& /*route*/) {
      accepted = std::max(accepted, shard.view().spec.losses_accepted);
      return true;
    });
  }
  for (ShardId number{}; number < geometry_.shards; ++number) {
    ShardLosses& losses = shards_[number];
    persist(connection, number, [&](Shard& shard, const std::shared_ptr<Route>& route) {
      const View& view = shard.view();
      if (view.losses_accepted < accepted) connection.cluster.look_for_views(shard);
      if (view.losses_accepted < accepted) return false;
      if (view.spec.losses_settled >= accepted) return true;
      open_loss_ = accepted;
      losses.blind = view.awaits_restore();
      losses.layout = route->layout;
      losses.suspects.clear();
      return walk(connection, shard, *route, [&](std::span<const SlotAt> page) {
        for (const SlotAt seen : page) {
          if (seen.slot.lost() || (losses.blind && seen.slot.full())) losses.suspects.emplace_back(seen);
        }
        return true;
      });
    });
  }
}

std::vector<ShardId> LostKeys::blind_shards() const {
  std::vector<ShardId> blind;
  for (ShardId number{}; number < shards_.size(); ++number) {
    if (shards_[number].blind) blind.push_back(number);
  }
  return blind;
}

LostKeys::Verdict LostKeys::judge(const Entry& entry, bool same_cluster) {
  if (open_loss_ == 0) return Verdict::kNotLost;
  const KeyHash hash(entry.key, geometry_.hash_seed);
  ShardLosses& losses = shards_[hash.shard(geometry_.shards)];
  Verdict verdict = losses.blind ? Verdict::kLost : Verdict::kNotLost;
  if (losses.suspects.empty() || !losses.layout) return verdict;
  for (const uint32_t start : losses.layout->buckets(hash)) {
    auto suspect = std::ranges::lower_bound(losses.suspects, start, {},
                                            [](const Suspect& each) { return each.seen.index; });
    for (; suspect != losses.suspects.end() && suspect->seen.index < start + kBucketSlots; ++suspect) {
      const Slot slot = suspect->seen.slot;
      const bool same_slot = same_cluster && suspect->seen.index == entry.slot;
      // The key may have moved since, but it took its slot's versions along.
      if (same_cluster && may_hold(slot, hash) && slot.version() < entry.version &&
          same_history(slot.version(), SlotVersion{entry.version}))
        return Verdict::kOutdated;
      if (!casts_doubt(slot, hash.fingerprint())) continue;
      const bool exact = !same_cluster || slot.version() == entry.version;
      // Where even the fingerprint is lost, most keys of the bucket are not that slot's.
      if (slot.tells_key() || same_slot) suspect->matched = true;
      if (verdict != Verdict::kLost) verdict = exact ? Verdict::kLost : Verdict::kOlder;
    }
  }
  return verdict;
}

std::vector<std::pair<uint32_t, uint32_t>> LostKeys::unmatched() const {
  std::vector<std::pair<uint32_t, uint32_t>> slots;
  for (ShardId number{}; number < shards_.size(); ++number) {
    // A rehash puts one lost slot in several buckets, each time with the same version.
    std::set<uint64_t> accounted_for;
    for (const Suspect& suspect : shards_[number].suspects) {
      if (suspect.matched) accounted_for.insert(suspect.seen.slot.version());
    }
    for (const Suspect& suspect : shards_[number].suspects) {
      if (suspect.seen.slot.lost() && accounted_for.insert(suspect.seen.slot.version()).second)
        slots.emplace_back(number, suspect.seen.index);
    }
  }
  return slots;
}

}  // namespace tessera::backup
