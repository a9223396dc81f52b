#include "keeper/space/spreader.h"

#include "format/archive.h"
#include "keeper/membership/awake_clock.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// The prober judges a link about once a second.
constexpr Duration kBetweenLooks = 1s;
constexpr int kLooksInASpan = 10;
constexpr int kBusySpans = 3;
// Clients slow down until the queue is short, so a link that is the limit lags only now and then.
constexpr int kLagsOfAFullLink = 3;
// A link that lags under less is far away or faulty, and would do so with fewer shards too.
constexpr double kLeastBytesPerSecond = 5e6;

bool was_busy(const wire::Load& before, const wire::Load& after, int lags, uint32_t percent) {
  const auto rate = [&](uint64_t wire::Load::* count) {
    return static_cast<double>(after.*count - before.*count) / static_cast<double>(after.uptime_ns - before.uptime_ns + 1);
  };
  const double bytes_per_s = 1e9 * std::max(rate(&wire::Load::bytes_sent), rate(&wire::Load::bytes_received));
  return 100 * rate(&wire::Load::busy_ns) > static_cast<double>(percent * after.threads) ||
         (lags >= kLagsOfAFullLink && bytes_per_s >= kLeastBytesPerSecond);
}

}  // namespace

uint32_t next_homes(const View& view, uint32_t homes) {
  return std::min<uint32_t>(2 * homes, group_of(view).listed.size());
}

Spreader::Spreader(ShardTerm& owner, Budget& budget) : owner_(owner), budget_(budget) {
  if (owner.context().settings.home_load_percent != 0) tasks_.spawn(watch_home());
}

// While a server is missing, rebuilds and decoding add load that passes.
bool Spreader::could_shed_load() const {
  const View& view = owner_.view();
  if (!view.active || view.copies.empty() || !owner_.reaches(owner_.home())) return false;
  const Group group = group_of(view);
  return group.missing == 0 && homes_for(view) < std::min<size_t>(shards_in_group(view), group.listed.size());
}

// A server tells its load only to a new connection.
Task<std::optional<wire::Load>> Spreader::ask_for_load(Member server) {
  Link link(owner_.servers().peers().sender(), server.address, server.incarnation);
  Round round;
  round.ping(link);
  const bool answered = co_await round;
  // A link must not be destroyed from inside its own event.
  co_await sleep_for(owner_.env(), 0ns);
  co_return answered ? std::optional(link.welcome().load) : std::nullopt;
}

Task<> Spreader::watch_home() {
  std::optional<wire::Load> before;
  for (uint32_t watched = 0;;) {
    int lags = 0;
    for (int look = 0; look < kLooksInASpan; ++look) {
      co_await sleep_for(owner_.env(), until_next(owner_.env(), kBetweenLooks));
      const Member* home = owner_.view().member(watched);
      if (home != nullptr && owner_.context().board.read()->laggards.contains(home->address)) ++lags;
    }
    std::optional<wire::Load> after;
    if (could_shed_load()) {
      const std::pair now(owner_.home().member, homes_for(owner_.view()));
      if (std::pair(watched, busy_with_homes_) != now) {
        before.reset();
        busy_spans_ = 0;
      }
      std::tie(watched, busy_with_homes_) = now;
      after = co_await ask_for_load(*owner_.view().member(watched));
    }
    const bool busy = before && after && was_busy(*before, *after, lags, owner_.context().settings.home_load_percent);
    busy_spans_ = busy ? busy_spans_ + 1 : 0;
    before = after;
  }
}

uint32_t Spreader::homes_wanted() const {
  const View& view = owner_.view();
  uint32_t homes = std::max(owner_.tuning().homes, busy_spans_ >= kBusySpans ? next_homes(view, busy_with_homes_) : 0);
  while (!budget_.has_room_with_homes(homes) && next_homes(view, homes) > homes)
    homes = next_homes(view, homes);
  return homes;
}

bool Spreader::due() const {
  if (owner_.env().now() < next_try_ || homes_wanted() <= owner_.tuning().homes) return false;
  const auto health = owner_.context().board.read();
  return owner_.certain() && health->in_touch && !health->doubted &&
         health->spec.serial == owner_.view().spec.serial;
}

Task<bool> Spreader::spread() {
  const uint32_t homes = homes_wanted();
  const std::string reason = budget_.has_room_with_homes(owner_.tuning().homes)
                                 ? "has a busy home"
                                 : "is filling up";
  next_try_ = owner_.env().now() + 1s;
  Coordinator& coordinator = owner_.context().coordinator;
  const auto entries = co_await coordinator.list(kSpecKey);
  auto spec = entries ? archive::decode<Spec>(value_of(*entries)) : std::nullopt;
  // Only over the spec that this shard follows. A higher serial on any other could hide that etcd went back.
  if (!spec || spec->serial != owner_.view().spec.serial) co_return true;
  ++spec->serial;
  spec->tuning.homes = homes;
  if (co_await coordinator.commit(kSpecKey, archive::encode(*spec), value_of(*entries)))
    owner_.log(Severity::kInfo, reason + ", so `homes` is now " + std::to_string(homes));
  co_return true;
}

}  // namespace tessera
