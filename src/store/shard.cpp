#include "store/shard.h"

#include "base/check.h"
#include "store/cluster.h"

namespace tessera {
namespace {

constexpr Duration kBetweenRefreshes = 500ms;
constexpr Duration kBetweenReadsAhead = 10ms;
constexpr Duration kHopelessWait = 250ms;

}  // namespace

Shard::Shard(Cluster& cluster, View view)
    : cluster_(cluster),
      geometry_(view.geometry()),
      directory_(geometry_),
      codec_(geometry_.hash_seed, view.shard),
      priorities_(cluster.env(), directory_.priorities(view.shard)),
      reader_(cluster.env(), geometry_, *this),
      view_changed_(cluster.env()),
      look_timer_(cluster.env(), [this] { keep_looking(); }),
      backlog_(cluster.env()),
      log_(cluster.env(), *this) {
  adopt(std::move(view));
}

void Shard::adopt(View view) {
  // Requests that wait on a dropped server go elsewhere now, and not after their own timeout.
  for (const auto& [member, peer] : up_) {
    // One that this shard has merely left may have another shard's write in flight.
    const bool left =
        view.member_at(peer->address()) == nullptr && view.spec.find(peer->address()) != nullptr;
    if (!view.is_up(member) && !left) cluster_.drop(*peer, *this);
  }
  view_ = std::move(view);
  const auto peer_of = [&](const Member& member) {
    return &cluster_.peers().at(member.address, member.incarnation);
  };
  up_.clear();
  for (const Member& member : view_.members) {
    if (member.up) up_.emplace_back(member.id, peer_of(member));
  }

  const bool usable = view_.active && std::ranges::all_of(view_.copies, [&](const Copy& copy) {
                        return view_.is_up(copy.member);
                      });
  if (!usable || !route_ || route_->epoch != view_.epoch) {
    log_.leave_chunks();
    // Steps that are still on the old route must not dial a silent server again, and wait for it.
    for (Site& site : route_ ? std::span(route_->sites) : std::span<Site>()) {
      if (!view_.is_up(site.copy.member)) site.peer = &cluster_.peers().given_up(site.peer->address());
    }
    route_ = usable ? std::make_shared<Route>(cluster_.env(), view_) : nullptr;
    for (size_t i = 0; usable && i < view_.copies.size(); ++i) {
      const Copy& copy = view_.copies[i];
      route_->sites.push_back({peer_of(*view_.member(copy.member)), copy, copy.mask()});
    }
  }
  view_changed_.notify();
}

bool Shard::needs_new_view() const {
  return !route_ || std::ranges::any_of(route_->sites, [](const Site& site) {
    return site.peer->current() != nullptr && site.peer->current()->fault() == Link::Fault::kRefused;
  });
}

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
  return view_changed_.wait_at_most(kHopelessWait);
}

Task<> Shard::await_retry(const Route* tried, uint32_t& setbacks) {
  if (!route_ || route_.get() == tried)
    co_await await_view(std::min<Duration>(250us * (1 << std::min(setbacks++, 8U)), 15ms));
}

Task<Backlog::Turn> Shard::await_turn(const Route* tried, Moment begin, size_t requests) {
  if (!route_ || route_.get() == tried) co_return nullptr;
  co_return co_await backlog_.await_turn(begin.time, requests);
}

bool Shard::shows_epoch(const Route& route, const Signs& signs) {
  // A flipped bit must not pass for an epoch that has ended, for news, or for full memory.
  const bool usual =
      signs.epoch.revision == view_.revision && route.epoch == view_.epoch && signs.epoch.full == 0;
  if (!usual && !is_sealed(as_word(signs.epoch))) return false;
  if (signs.epoch.revision > view_.revision) {
    heard_revision_ = std::max<uint64_t>(heard_revision_, signs.epoch.revision);
    cluster_.look_for_views(*this);
  }
  return signs.epoch.epoch == route.epoch;
}

bool Shard::home_shows_epoch(const Route& route, const Signs& signs) {
  if (!shows_epoch(route, signs)) return TESSERA_MUTANT(no_get_home_epoch) && signs.epoch.epoch != 0;
  full_ = signs.epoch.full != 0;
  return true;
}

void Shard::call_keeper(const Route& route, Call call) {
  Link& home = route.home().peer->link();
  home.cas(directory_.call(view_.shard), {}, {static_cast<uint64_t>(call), route.epoch});
  home.flush();
}

bool Shard::covers(Moment read, Moment begin, Trust trust) const {
  if (read.order > begin.order || TESSERA_MUTANT(no_get_standby_epoch)) return true;
  return trust == Trust::kLease && read.order != 0 && begin.time - read.time < geometry_.lease_ms * 1ms;
}

void Shard::start_confirming(const std::shared_ptr<Route>& route, Moment begin, Trust trust) {
  if (!confirmed(*route, begin, trust) && !covers(route->checking, begin, trust))
    checks_.spawn(check_standbys(route));
}

Task<bool> Shard::confirm(std::shared_ptr<Route> route, Moment begin, Trust trust) {
  start_confirming(route, begin, trust);
  while (!confirmed(*route, begin, trust) && covers(route->checking, begin, trust))
    co_await route->checked.wait();
  co_return confirmed(*route, begin, trust);
}

void Shard::note_confirmed(Route& route, Moment sent) {
  if (sent.order > route.confirmed.order) route.confirmed = sent;
  route.checked.notify();
}

Task<> Shard::check_standbys(std::shared_ptr<Route> route) {
  const Moment sent = route->checking = cluster_.moment();
  boost::container::small_vector<Signs, 3> signs(route->standbys().size());
  Round round;
  for (size_t i = 0; i < signs.size(); ++i) read_signs(round, route->standbys()[i].peer->link(), signs[i]);
  co_await round;
  if (std::ranges::all_of(signs, [&](const Signs& shown) { return shows_epoch(*route, shown); })) {
    note_confirmed(*route, sent);
  }
  if (route->checking.order == sent.order) route->checking = {};
  route->checked.notify();
}

const Segment* Shard::segment(uint32_t id) const {
  const uint32_t entry = id % geometry_.max_segments;
  const Known* known = entry < known_.size() ? known_[entry] : nullptr;
  return known != nullptr && known->segment.id == id ? &known->segment : nullptr;
}

void Shard::prefetch_segment(Slot slot) const {
  if (in_log(geometry_, slot.address())) return;
  const uint32_t entry = segment_place(geometry_, slot.address()).id % geometry_.max_segments;
  if (entry >= known_.size()) return;
  const auto* known = reinterpret_cast<const char*>(known_[entry]);
  for (size_t at = 0; known != nullptr && at < sizeof(Segment); at += 64) __builtin_prefetch(known + at);
}

void Shard::read_entry(Round& round, const Route& route, uint32_t id, std::string& entry) const {
  entry.resize(segment_entry_bytes(geometry_));
  Link& home = route.home().peer->link();
  route.layout.for_each_part(route.home().copy, route.layout.segment_entry(id), entry.size(),
                             [&](uint64_t at, uint64_t offset, uint64_t length) {
                               round.read(home, at, {entry.data() + offset, length});
                             });
}

void Shard::remember(Bytes entry) {
  auto segment = entry.empty() ? std::nullopt : decode_segment(geometry_, entry);
  if (!segment) return;
  // Ids wrap round at last, and one that is far below the newest is then newer still.
  if (segment->id > newest_segment_ || newest_segment_ - segment->id > segment_ids(geometry_) / 2)
    newest_segment_ = segment->id;
  const uint32_t place = segment->id % geometry_.max_segments;
  if (place >= known_.size()) known_.resize(place + 1);
  if (known_[place] == nullptr) known_[place] = &segments_.emplace_back();
  *known_[place] = {std::move(*segment), cluster_.env().now() + kBetweenRefreshes};
}

void Shard::refresh_if_degraded(uint32_t id) {
  Known& known = *known_[id % geometry_.max_segments];
  const auto up = [&](const Column& column) { return view_.is_up(column.member); };
  if (!route_ || cluster_.env().now() < known.refresh_at || std::ranges::all_of(known.segment.columns, up))
    return;
  known.refresh_at = cluster_.env().now() + kBetweenRefreshes;
  checks_.spawn(refresh(route_, id, 1));
}

void Shard::read_ahead() {
  const Time now = cluster_.env().now();
  if (now < read_ahead_at_) return;
  read_ahead_at_ = now + kBetweenReadsAhead;
  checks_.spawn(refresh(route_, newest_segment_ + 1, 2));
}

Task<> Shard::refresh(std::shared_ptr<Route> route, uint32_t first_id, uint32_t count) {
  std::array<std::string, 2> entries;
  Signs signs;
  Round round;
  for (uint32_t i = 0; i < count; ++i) read_entry(round, *route, first_id + i, entries[i]);
  read_signs(round, route->home().peer->link(), signs);
  co_await round;
  if (!shows_epoch(*route, signs)) co_return;
  for (const std::string& entry : entries) remember(entry);
}

Link* Shard::if_up(uint32_t member) {
  for (const auto& [id, peer] : up_) {
    if (id == member) return &peer->link();
  }
  return nullptr;
}

Link* Shard::if_down(uint32_t member) {
  const Member* found = view_.member(member);
  if (found == nullptr || found->up) return nullptr;
  return &cluster_.peers().at(found->address, found->incarnation).link();
}

}  // namespace tessera
