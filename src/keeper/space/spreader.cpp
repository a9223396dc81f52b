#include "keeper/space/spreader.h"

#include "format/archive.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

constexpr Duration kSpan = 10s;
constexpr int kBusySpans = 3;
constexpr int kPingsInASpan = 20;
constexpr Duration kQueueOfAFullLink = 1ms;
// A link that has a queue under less is faulty, and would have it with fewer shards too.
constexpr double kLeastBytesPerSecond = 5e6;

double per_ns(const wire::Load& before, const wire::Load& after, uint64_t wire::Load::* count) {
  return static_cast<double>(after.*count - before.*count) /
         static_cast<double>(after.uptime_ns - before.uptime_ns + 1);
}

Task<Duration> time_a_ping(Env& env, Link& link) {
  const Time start = env.now();
  Round round;
  round.ping(link);
  co_await round;
  const Duration took = env.now() - start;
  // A link must not be destroyed from inside its own event.
  co_await sleep_for(env, 0ns);
  co_return took;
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
Task<std::optional<wire::Load>> Spreader::ask_for_load(Member home) {
  Link link(owner_.servers().peers().sender(), home.address, home.incarnation);
  co_await time_a_ping(owner_.env(), link);
  if (link.failed()) co_return std::nullopt;
  distance_ = std::min(distance_, link.quickest_reply());
  co_return link.welcome().load;
}

// It takes a span. A delay that another server shows too lies in this machine, or in its own link.
Task<bool> Spreader::link_is_full(Member home) {
  std::vector<Member> others = owner_.view().members;
  std::erase_if(others, [&](const Member& each) { return !each.up || each.id == home.id; });
  if (others.empty()) co_return false;
  Env& env = owner_.env();
  const Member& other = others[env.random() % others.size()];
  Link to_home(owner_.servers().peers().sender(), home.address, home.incarnation);
  Link to_other(owner_.servers().peers().sender(), other.address, other.incarnation);
  int late = 0;
  for (int ping = 0; ping < kPingsInASpan && !to_home.failed() && !to_other.failed(); ++ping) {
    co_await sleep_for(env, kSpan / kPingsInASpan);
    const Duration usual = distance_ + co_await time_a_ping(env, to_other);
    late += co_await time_a_ping(env, to_home) > usual + kQueueOfAFullLink ? 1 : 0;
  }
  co_return 2 * late > kPingsInASpan;
}

Task<> Spreader::watch_home() {
  std::optional<wire::Load> before;
  bool carries_much = false;
  for (Member home;;) {
    bool busy = carries_much && co_await link_is_full(home);
    if (!std::exchange(carries_much, false)) co_await sleep_for(owner_.env(), kSpan);
    std::optional<wire::Load> after;
    if (could_shed_load()) {
      const uint32_t homes = homes_for(owner_.view());
      if (home.id != owner_.home().member) distance_ = RecentMinimum::kUnknown;
      if (std::exchange(busy_with_homes_, homes) != homes || home.id != owner_.home().member) {
        before.reset();
        busy_spans_ = 0;
      }
      home = *owner_.view().member(owner_.home().member);
      after = co_await ask_for_load(home);
    }
    if (before && after) {
      const auto rate = [&](auto count) { return per_ns(*before, *after, count); };
      busy = busy ||
             100 * rate(&wire::Load::busy_ns) > owner_.context().settings.home_load_percent * after->threads;
      carries_much = 1e9 * std::max(rate(&wire::Load::bytes_sent), rate(&wire::Load::bytes_received)) >=
                     kLeastBytesPerSecond;
    }
    busy_spans_ = before && after && busy ? busy_spans_ + 1 : 0;
    before = after;
  }
}

uint32_t Spreader::homes_with_room(uint32_t least) const {
  uint32_t homes = least;
  while (!budget_.has_room_with_homes(homes) && next_homes(owner_.view(), homes) > homes)
    homes = next_homes(owner_.view(), homes);
  return homes;
}

uint32_t Spreader::homes_wanted() const {
  const uint32_t for_load = busy_spans_ >= kBusySpans ? next_homes(owner_.view(), busy_with_homes_) : 0;
  return homes_with_room(std::max(owner_.tuning().homes, for_load));
}

uint32_t Spreader::homes_without_etcd() const {
  if (!owner_.lacks_etcd() || TESSERA_MUTANT(homes_wait_for_etcd)) return 0;
  const uint32_t homes = homes_with_room(std::max(owner_.tuning().homes, budget_.assumed_homes()));
  return homes > owner_.tuning().homes ? homes : 0;
}

bool Spreader::due() const {
  if (owner_.env().now() < next_try_ || homes_wanted() <= owner_.tuning().homes) return false;
  const auto health = owner_.context().board.read();
  return owner_.certain() && health->in_touch && !health->doubted &&
         health->spec.serial == owner_.view().spec.serial;
}

Task<bool> Spreader::spread() {
  const uint32_t homes = homes_wanted();
  const std::string reason =
      budget_.has_room_with_homes(owner_.tuning().homes) ? "has a busy home" : "is filling up";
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
