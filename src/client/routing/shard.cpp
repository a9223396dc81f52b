#include "client/routing/shard.h"

#include "base/check.h"
#include "client/read/outage.h"
#include "client/routing/cluster.h"
#include "client/routing/home_round.h"

namespace tessera {
namespace {

constexpr Duration kHopelessWait = 250ms;
constexpr Duration kLongestRetry = 15ms;

}  // namespace

Shard::Shard(Cluster& cluster, View view)
    : cluster_(cluster),
      geometry_(view.geometry()),
      directory_(geometry_),
      codec_(geometry_.hash_seed, view.shard),
      roll_call_(cluster, view_),
      priorities_(cluster.env(), directory_.priorities(view.shard)),
      reader_(cluster.env(), geometry_, *this),
      view_changed_(cluster.env()),
      look_timer_(cluster.env(), [this] { keep_looking(); }),
      log_(cluster.env(), *this) {
  adopt(std::move(view));
}

void Shard::adopt(View view) {
  view_ = std::move(view);
  // Requests that wait on a dropped server go elsewhere now, and not after their own timeout.
  for (const auto& [member, peer] : up_) {
    // One that this shard has merely left may have another shard's write in flight.
    const bool left =
        view_.member_at(peer->address()) == nullptr && view_.spec.find(peer->address()) != nullptr;
    if (!view_.is_up(member) && !left) cluster_.drop(peer);
  }
  roll_call_.note_new_view();
  if (!view_.stranded) dropped_.clear();
  up_.clear();
  for (const Member& member : view_.members) {
    if (member.up) up_.emplace_back(member.id, cluster_.peers().hold(member.address, member.incarnation));
  }

  const bool gated = is_shut_out(cluster_.settings(), view_);
  const bool usable = view_.active && !gated && std::ranges::all_of(view_.copies, [&](const Copy& copy) {
                        return view_.is_up(copy.member);
                      });
  if (!usable || !route_ || route_->epoch != view_.epoch || !route_->servers->suits(view_) ||
      !route_->has_the_log_of(view_)) {
    log_.leave_chunks();
    route_ = usable ? std::make_shared<Route>(view_, cluster_.replica_set_of(view_)) : nullptr;
    read_route_ = route_ || gated ? route_ : route_through_pause();
    check_at_.fill(Time::min());
  }
  view_changed_.notify();
  cluster_.heard().notify();
}

// Its home is the old one. Its standbys are all the other copies, one of which may be the next home.
std::shared_ptr<Route> Shard::route_through_pause() {
  if (view_.read_from.empty()) return nullptr;
  View before = view_;
  before.epoch = view_.fenced_epoch;
  if (before.copies.front().salt != view_.read_from.front().salt)
    before.copies.insert(before.copies.begin(), view_.read_from.front());
  auto route = std::make_shared<Route>(before, cluster_.replica_set_of(before));
  route->pause = view_.epoch;
  return route;
}

const std::shared_ptr<Route>& Shard::check_route(Moment begin, Use use, Duration lease) {
  // A destructor would need a guard, which a forked child could inherit as held.
  [[clang::no_destroy]] static constinit const std::shared_ptr<Route> kNone;
  wanted_at_ = cluster_.env().now();
  const std::shared_ptr<Route>& route = route_for(use);
  if (!route) return route;
  // A later view may have let other clients in.
  in_check_ = cluster_.settings().replaces && view_is_behind() && !TESSERA_MUTANT(restore_trusts_its_view);
  if (in_check_) return kNone;
  const Moment agreed = TESSERA_MUTANT(no_roll_call) ? cluster_.moment() : roll_call_.agreed();
  const Moment checked = earlier(agreed, earlier(route->servers->stamped(use), route->servers->compared()));
  in_check_ = !covers(checked, begin, lease);
  // In a busy client, Upkeep has renewed the polls by now.
  if (!in_check_) {
    check_at_[static_cast<size_t>(use)] = checked.time + view_lease();
    return route;
  }
  if (!covers(agreed, begin, lease)) {
    roll_call_.ask(begin, lease);
    follow_voters();
  }
  route->servers->read_stamps(use, begin, lease);
  // Without stamps no comparison can pass.
  if (!lacks_a_keeper() || covers(route->servers->stamped(Use::kRead), begin, lease))
    route->servers->compare(begin, lease);
  return kNone;
}

const std::shared_ptr<Route>& Shard::recent_route() {
  return check_route(cluster_.moment(), Use::kRead, kViewLease);
}

void Shard::follow_voters() {
  if (const std::string* address = roll_call_.informant()) cluster_.look_for_views(*this, address);
}

Task<> Shard::call_the_roll(Time deadline) {
  const Moment begin = cluster_.moment();
  roll_call_.ask(begin, kViewLease);
  if (route_) route_->servers->compare(begin, kViewLease);
  const auto awaits_voters = [&] {
    return !covers(roll_call_.agreed(), begin, kViewLease) && roll_call_.is_asking(begin, kViewLease);
  };
  while (awaits_voters() && cluster_.env().now() < deadline) {
    co_await cluster_.polled().wait_at_most(std::min(kLongestRetry, deadline - cluster_.env().now()));
  }
}

Task<bool> Shard::view_is_latest(Time deadline) {
  const Moment begin = cluster_.moment();
  const auto agreed = [&] { return covers(roll_call_.agreed(), begin, {}); };
  roll_call_.ask(begin, {});
  while (!agreed() && roll_call_.is_asking(begin, {}) && cluster_.env().now() < deadline)
    co_await cluster_.polled().wait_at_most(deadline - cluster_.env().now());
  co_return agreed();
}

bool Shard::may_serve_gets() const { return read_route_ && !read_route_->servers->is_refused(); }

bool Shard::needs_new_view() const { return !route_ || route_->servers->is_refused(); }

void Shard::keep_looking() {
  if (needs_new_view() && cluster_.env().now() < awaited_until_)
    look_timer_.at(cluster_.look_for_views(*this));
}

Signal::Wait Shard::await_view(Duration limit) {
  if (!needs_new_view()) {
    cluster_.look_for_views(*this);
    return view_changed_.wait_at_most(limit);
  }
  // Thousands of requests may wait here. They sleep, and one timer looks for them all.
  awaited_until_ = cluster_.env().now() + kHopelessWait;
  if (!look_timer_.armed()) keep_looking();
  return view_changed_.wait_at_most(may_serve_gets() ? limit : kHopelessWait);
}

Task<> Shard::await_retry(const Route* tried, uint32_t& setbacks) {
  if (read_route_ && !read_route_->servers->is_vetted()) check_at_.fill(Time::min());
  if (in_check_ && may_serve_gets()) {
    // A check usually takes one round trip. One that takes longer may be asking servers that have gone.
    if (setbacks++ > 2) cluster_.look_for_views(*this);
    co_await cluster_.heard().wait_at_most(kLongestRetry);
  } else if (!route_ || in_check_ || route_.get() == tried) {
    co_await await_view(std::min<Duration>(250us * (1 << std::min(setbacks++, 8U)), kLongestRetry));
  }
}

bool Shard::shows_epoch(const Route& route, const Signs& signs) {
  // A flipped bit must not pass for an epoch that has ended, for news, or for full memory.
  if (as_word(signs.epoch) != last_checked_ && !passes_word_check(as_word(signs.epoch))) return false;
  last_checked_ = as_word(signs.epoch);
  if (signs.epoch.revision > view_.revision) {
    heard_revision_ = std::max<uint64_t>(heard_revision_, signs.epoch.revision);
    if (cluster_.settings().replaces) check_at_.fill(Time::min());
    cluster_.look_for_views(*this);
  }
  return signs.epoch.epoch == route.epoch ||
         (signs.epoch.epoch > route.epoch && signs.epoch.epoch <= route.pause &&
          (signs.epoch.paused != 0 || TESSERA_MUTANT(pause_outlasts_its_end)));
}

// After a lapse, a keeper stamps the server first, and has the shard replay its logs later.
bool Shard::is_settled(const Replica& replica, const Signs& signs) {
  if (signs.epoch.lapses == replica.stamps->lapses() || TESSERA_MUTANT(unsettled_copy_serves)) return true;
  TESSERA_PROBE("copy awaits a replay");
  // Any READ that is under way will do. Its answer wakes every waiter, so one for each would multiply.
  replica.stamps->ask(Moment{}, {}, {});
  return false;
}

bool Shard::home_shows_epoch(const Route& route, const Signs& signs) {
  if (!shows_epoch(route, signs)) return TESSERA_MUTANT(no_get_home_epoch) && signs.epoch.epoch != 0;
  // Gets may be reading the old home until the new one shows that the pause has ended.
  if (signs.epoch.paused != 0 && signs.epoch.epoch == route.epoch && !TESSERA_MUTANT(serve_before_the_home))
    return false;
  if (route.pause != 0) TESSERA_PROBE("read in a pause");
  full_ = signs.epoch.full != 0;
  return is_settled(route.home(), signs);
}

void Shard::call_keeper(const Route& route, Call call, uint32_t argument) {
  Link& home = route.home().peer->link();
  home.cas(directory_.call(view_.shard), {},
           {static_cast<uint64_t>(call) | (uint64_t{argument} << 8), route.epoch});
  home.flush();
}

bool Shard::vouches(const Route& route, const Replica& standby) {
  const Signs* signs = standby.epochs->signs(view_.shard);
  return signs != nullptr && shows_epoch(route, *signs) && is_settled(standby, *signs);
}

bool Shard::confirmed_by_polls(const Route& route, Moment begin, Trust trust) {
  Moment shown{.order = ~uint64_t{0}};
  for (const Replica& standby : route.standbys()) {
    shown = earlier(shown, vouches(route, standby) ? standby.epochs->sent() : Moment{});
  }
  if (shown.order > route.confirmed.order) route.confirmed = shown;
  return covers(route.confirmed, begin, lease(route, trust)) || TESSERA_MUTANT(no_get_standby_epoch);
}

void Shard::start_confirming(const std::shared_ptr<Route>& route, Moment begin, Trust trust) {
  if (confirmed(*route, begin, trust)) return;
  for (const Replica& standby : route->standbys()) {
    const EpochPoll& poll = *standby.epochs;
    if (!covers(poll.sent(), begin, lease(*route, trust)) || !vouches(*route, standby))
      standby.epochs->ask(begin, lease(*route, trust), {});
  }
}

Task<bool> Shard::confirm(std::shared_ptr<Route> route, Moment begin, Trust trust) {
  start_confirming(route, begin, trust);
  const auto is_asking = [&](const Replica& standby) {
    return standby.epochs->is_asking(begin, lease(*route, trust));
  };
  while (!confirmed(*route, begin, trust) && std::ranges::any_of(route->standbys(), is_asking))
    co_await cluster_.polled().wait();
  co_return confirmed(*route, begin, trust);
}

void Shard::note_logged(const Route& route, Moment sent) {
  if (sent.order > route.confirmed.order) route.confirmed = sent;
}

bool Shard::reads_around(const Peer& server) const { return &server == spared_ || cluster_.avoids(server); }

Link* Shard::if_up(uint32_t member) {
  for (const auto& [id, peer] : up_) {
    if (id == member && !reads_around(*peer)) return &peer->link();
  }
  return nullptr;
}

Link* Shard::if_lagging(uint32_t member) {
  for (const auto& [id, peer] : up_) {
    if (id == member && reads_around(*peer)) return &peer->link();
  }
  return nullptr;
}

bool Shard::can_do_without(const Peer& server) const {
  const auto listed = std::ranges::find(up_, &server, [](const auto& entry) { return entry.second.get(); });
  if (listed == up_.end()) return true;
  const auto avoided =
      std::ranges::count_if(up_, [&](const auto& entry) { return cluster_.avoids(*entry.second); });
  return std::ranges::count(view_.copies, listed->first, &Copy::member) == 0 && avoided < geometry_.m;
}

bool Shard::hears_a_dropped_copy() {
  bool hears = false;
  for (const Member& member : view_.members) {
    const auto is_among = [&](const std::vector<Copy>& copies) {
      return std::ranges::count(copies, member.id, &Copy::member) != 0;
    };
    if (member.up || (!is_among(view_.copies) && !is_among(view_.retired))) continue;
    if (cluster_.env().now() >= dropped_[member.id].ask_at)
      checks_.spawn(ask_dropped(member.id, cluster_.peers().hold(member.address, member.incarnation)));
    hears = hears || dropped_[member.id].answers;
  }
  return hears;
}

Task<> Shard::ask_dropped(uint32_t member, std::shared_ptr<Peer> peer) {
  dropped_[member].ask_at = Time::max();
  const std::shared_ptr<Link> link = peer->shared_link();
  Round round;
  round.ping(*link);
  const bool answers = co_await round;
  const auto found = dropped_.find(member);
  if (found == dropped_.end()) co_return;
  found->second.ask_at = cluster_.env().now() + kHopelessWait;
  // Requests that wait must not reach their deadlines with the cause that they last found.
  if (std::exchange(found->second.answers, answers) != answers) view_changed_.notify();
}

Link* Shard::if_down(uint32_t member) {
  const Member* found = view_.member(member);
  if (found == nullptr || found->up) return nullptr;
  return &cluster_.peers().at(found->address, found->incarnation).link();
}

}  // namespace tessera
