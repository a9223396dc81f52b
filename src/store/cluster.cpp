#include "store/cluster.h"

#include "base/check.h"
#include "store/views.h"

namespace tessera {
namespace {

constexpr Duration kBetweenLooks = 5ms;
constexpr Duration kMostBetweenLooks = 120ms;
// Hardly any pause is shorter.
constexpr Duration kLeastTrouble = 60ms;
// Trouble that lasts longer may mean that the view is too old to name a server that knows better.
constexpr Duration kLongTrouble = 500ms;
constexpr Duration kStalled = 100ms;

}  // namespace

Cluster::Cluster(Env& env, ClientSettings settings)
    : env_(env),
      settings_(std::move(settings)),
      random_(env.random()),
      peers_(env, settings_.secret, settings_.silence),
      hints_(settings_.remembered_keys, settings_.value_cache_bytes),
      addresses_(settings_.servers),
      next_address_(random_.below(1U << 30)),
      answered_(env) {}

Task<Verdict> Cluster::open() {
  if (addresses_.empty()) co_return Verdict{TESSERA_INVALID, "the configuration lists no servers"};
  const Time deadline = env_.now() + settings_.connect_timeout;
  const auto complete = [&] {
    return !shards_.empty() &&
           std::ranges::all_of(shards_, [](const auto& shard) { return shard != nullptr; });
  };
  // One server usually knows all, so a fleet that starts at once asks one each, and more only if need be.
  // Slow answers may mean that it is starting now, so each wait is longer than the last.
  size_t asked = 0;
  Duration patience = 50ms;
  for (size_t at_once = 1; !complete() && env_.now() < deadline;
       at_once = std::min(at_once * 2, addresses_.size())) {
    if (asked == addresses_.size() && asking_.empty()) break;
    for (size_t i = 0; i < at_once && asked < addresses_.size(); ++i, ++asked) {
      start_asking(addresses_[(next_address_ + asked) % addresses_.size()]);
    }
    co_await answered_.wait_at_most(
        std::min({patience, settings_.connect_timeout / 6, deadline - env_.now()}));
    patience = std::min<Duration>(4 * patience, settings_.connect_timeout);
  }
  co_return shards_.empty() ? explain() : Verdict{};
}

Verdict Cluster::explain() const {
  Verdict verdict{TESSERA_UNAVAILABLE, "the cluster is down: " + addresses_.front() + ": no answer"};
  for (const auto& [address, problem] : problems_) {
    if (verdict.status == TESSERA_DENIED) break;
    verdict = {problem.status, (problem.status == TESSERA_DENIED ? "" : "the cluster is down: ") + address +
                                   ": " + problem.message};
  }
  return verdict;
}

Task<std::set<std::string>> Cluster::ask_everyone() {
  for (size_t asked = 0; asked < addresses_.size();) {
    for (; asked < addresses_.size(); ++asked) start_asking(addresses_[asked]);
    while (!asking_.empty()) co_await answered_.wait();
  }
  co_return answering_;
}

// Every client of a fleet meets the same trouble at once, and their looks must not delay its end. So a client
// asks less often the longer the trouble has lasted, the slower the answers are, and the fewer requests it
// has waiting. All looks together then cost about as much as those requests would have.
bool Cluster::may_look(Lookout& lookout, bool news) {
  const Time now = env_.now();
  if (now > lookout.wanted_at + (2 * kMostBetweenLooks)) lookout.troubled_since = now;
  lookout.wanted_at = now;
  if (now < (news ? lookout.looked_at + kBetweenLooks : lookout.next_look)) return false;
  const Duration gap = std::max(now - lookout.troubled_since, kLeastTrouble) / (3 + (jobs_ / 8));
  lookout.looked_at = now;
  lookout.next_look =
      now + std::clamp(std::max(gap, 2 * last_answer_took_), kBetweenLooks, kMostBetweenLooks);
  return true;
}

// Every member that is up is told of a view at once. The best to ask is connected, and has no other work.
const Member* Cluster::pick_informant(const View& view) {
  const Time lately = env_.now() - kBetweenLooks;
  const Member* best = nullptr;
  int best_merit = -1;
  const size_t count = view.members.size();
  for (size_t step = 0, start = count == 0 ? 0 : random_.below(count); step < count && best_merit < 2;
       ++step) {
    const Member& member = view.members[(start + step) % count];
    if (!member.up || asking_.contains(member.address)) continue;
    const Link* link = peers_.at(member.address, member.incarnation).current();
    const int merit = link == nullptr ? 1 : link->open() && !link->quiet_since(lately) ? 2 : 0;
    if (merit <= best_merit) continue;
    best = &member;
    best_merit = merit;
  }
  return best;
}

Time Cluster::look_for_views(const Shard& troubled) {
  const View& view = troubled.view();
  Lookout& lookout = lookouts_[view.spec.shard_groups[view.shard]];
  if (!may_look(lookout, troubled.view_is_behind())) return lookout.next_look;
  const Member* member = pick_informant(view);
  if (member != nullptr) start_asking(member->address);
  if (member == nullptr ||
      (lookout.looked_at - lookout.troubled_since > kLongTrouble && random_.below(2) == 0))
    start_asking(addresses_[next_address_++ % addresses_.size()]);
  return lookout.next_look;
}

void Cluster::look_if_stalled() {
  const Time long_ago = env_.now() - kStalled;
  peers_.for_each([&](const Peer& peer) {
    if (peer.current() == nullptr || !peer.current()->quiet_since(long_ago)) return;
    for (size_t step = 0, start = random_.below(shards_.size()); step < shards_.size(); ++step) {
      const Shard* shard = shards_[(start + step) % shards_.size()].get();
      const Member* member = shard == nullptr ? nullptr : shard->view().member_at(peer.address());
      if (member == nullptr || !member->up) continue;
      look_for_views(*shard);
      return;
    }
  });
}

// Hanging up would leave the other shard's publishes in doubt, and a server that answers holds nobody up.
void Cluster::drop(Peer& peer, const Shard& from) {
  const auto has_it_as_home = [&](const auto& shard) {
    if (shard == nullptr || shard.get() == &from || shard->view().copies.empty()) return false;
    const Member* home = shard->view().member(shard->view().copies.front().member);
    return home != nullptr && home->up && home->address == peer.address();
  };
  const Link* link = peer.current();
  if (link == nullptr || link->failed() || link->quiet_since(env_.now() - kStalled) ||
      std::ranges::none_of(shards_, has_it_as_home))
    return peer.hang_up();
  TESSERA_PROBE("dropped server is another shard's home");
  tasks_.spawn(hang_up_if_it_stalls(peer));
}

Task<> Cluster::hang_up_if_it_stalls(Peer& peer) {
  peer.current()->flush();
  co_await sleep_for(env_, kStalled);
  if (peer.current()->quiet_since(env_.now() - (kStalled / 2))) peer.hang_up();
}

Task<> Cluster::await_missing_shard() {
  if (may_look(for_missing_shards_, false)) start_asking(addresses_[next_address_++ % addresses_.size()]);
  co_await sleep_for(env_, 4 * kBetweenLooks);
}

void Cluster::start_asking(const std::string& address) {
  if (asking_.insert(address).second) tasks_.spawn(ask(address));
}

Task<> Cluster::ask(std::string address) {
  // Not inside the caller's step, which may be using the view that the answer replaces.
  co_await sleep_for(env_, 0ns);
  // A member's own connection serves, unless the server there has restarted since.
  Peer* peer = &peers_.at(address);
  const Peer* stranger = peer;
  std::vector<uint64_t> known;
  for (const auto& shard : shards_) {
    known.push_back(shard ? shard->view().revision : 0);
    const Member* member = shard ? shard->view().member_at(address) : nullptr;
    if (member == nullptr || !member->up) continue;
    peer = &peers_.at(address, member->incarnation);
  }
  std::shared_ptr<Link> link = peer->shared_link();
  const Time start = env_.now();
  const bool was_open = link->open();
  auto published = co_await read_views(*link, known, header_);
  if (published && was_open && published->views.empty()) last_answer_took_ = env_.now() - start;
  // This client also hangs up on a member that another answer shows to have left one of the shards.
  if (link->fault() == Link::Fault::kRestarted ||
      (peer != stranger && link->fault() == Link::Fault::kBroken)) {
    peer = &peers_.at(address);
    link = peer->shared_link();
    published = co_await read_views(*link, known, header_);
  }

  if (published) answering_.insert(address);
  if (!published) {
    answering_.erase(address);
    const bool denied =
        link->fault() == Link::Fault::kWrongSecret || link->fault() == Link::Fault::kWrongVersion;
    problems_[address] = {denied ? TESSERA_DENIED : TESSERA_UNAVAILABLE, describe(link->fault())};
  } else if (published->header.format != 0 && published->header.format != kFormatVersion) {
    problems_[address] = {TESSERA_DENIED,
                          "its data has format version " + std::to_string(published->header.format) +
                              ", and this client reads version " + std::to_string(kFormatVersion)};
  } else if (shards_.empty() && published->views.empty()) {
    problems_[address] = {TESSERA_UNAVAILABLE,
                          "it holds no cluster; has one been created, and is a keeper running?"};
  } else {
    for (View& view : published->views) adopt(std::move(view));
  }
  if (peer == stranger) peer->hang_up();
  asking_.erase(address);
  answered_.notify();
}

void Cluster::adopt(View view) {
  if (shards_.empty()) {
    geometry_ = view.geometry();
    header_ = RegionHeader::of(geometry_);
    shards_.resize(geometry_.shards);
  }
  if (RegionHeader::of(view.geometry()) != header_) return;
  auto& shard = shards_[view.shard];
  if (shard && view.revision <= shard->view().revision) return;
  if (std::exchange(last_serial_, view.spec.serial) != view.spec.serial) {
    for (const ServerSpec& server : view.spec.servers) {
      if (std::ranges::find(addresses_, server.address) == addresses_.end())
        addresses_.push_back(server.address);
    }
  }
  if (shard) {
    ++stats_.view_changes;
    shard->adopt(std::move(view));
  } else {
    shard = std::make_unique<Shard>(*this, std::move(view));
  }
}

void Cluster::leave() {
  peers_.dialing().lockstep = 0us;
  for (const auto& shard : shards_) {
    if (shard) shard->log().leave();
  }
  peers_.for_each([](const Peer& peer) {
    if (peer.current() != nullptr) peer.current()->flush();
  });
}

}  // namespace tessera
