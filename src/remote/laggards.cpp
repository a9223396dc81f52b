#include "remote/laggards.h"

#include <algorithm>

#include "base/check.h"

namespace tessera {
namespace {

// A server that keeps owing replies may only be busy with a steady stream of them. A ping shows how long its
// queue is.
constexpr Duration kOwingBeforePing = 45ms;
constexpr Duration kRideForPing = 10ms;
constexpr Duration kLeastLag = 100ms;
constexpr Duration kLeastSetUp = 400ms;
// Decoding reads k times the bytes. When all servers are slow, as under overload, that would only add to it.
constexpr int kTimesTheOthers = 4;
constexpr Duration kDelayCounts = 2s;
constexpr Duration kFirstRest = 100ms;
constexpr Duration kLongestRest = 4s;
constexpr Duration kOffenceCounts = 10s;

}  // namespace

// The trouble may be a congested network, which whatever is done about a stall would keep congested.
Duration Laggards::patience() const {
  return std::max(kLeastLag, kTimesTheOthers * peers_.sender().common_delay(env_.now()));
}

bool Laggards::is_stalled(const Peer& peer) const {
  const Link* link = peer.current();
  return link != nullptr && link->quiet_since(Time::max()) && link->quiet_since(env_.now() - patience());
}

Duration Laggards::patience_for(const Peer& peer) const {
  Duration longest = std::max(patience(), peer.current()->open() ? 0ns : kLeastSetUp);
  for (const auto& [address, delay] : delays_) {
    if (address != peer.address()) longest = std::max(longest, kTimesTheOthers * delay.length);
  }
  return longest;
}

void Laggards::watch() {
  const Time now = env_.now();
  std::erase_if(delays_, [&](const auto& entry) { return now - entry.second.at > kDelayCounts; });
  std::vector<std::shared_ptr<Peer>> owing;
  for (const auto& [name, peer] : peers_.all()) {
    const Link* link = peer->current();
    if (name.second != 0 && link != nullptr && link->quiet_since(Time::max()) && !avoids(*peer))
      owing.push_back(peer);
  }
  std::erase_if(suspects_, [&](const auto& entry) {
    return std::ranges::count(owing, entry.first, &Peer::address) == 0 && !entry.second.pinged_at;
  });
  for (const auto& peer : owing) {
    Suspect& suspect = suspects_.try_emplace(peer->address(), now).first->second;
    const Duration usual = kOwingBeforePing + (kTimesTheOthers * peers_.sender().common_delay(now));
    if (!suspect.pinged_at && now - suspect.owing_since >= usual) tasks_.spawn(ping(peer));
    if (!suspect.pinged_at) continue;
    Delay& delay = delays_[peer->address()];
    if (now - *suspect.pinged_at > delay.length) delay = {now, now - *suspect.pinged_at};
  }
  for (const auto& peer : owing) {
    const std::optional<Time> pinged_at = suspects_[peer->address()].pinged_at;
    if (pinged_at && now - *pinged_at > patience_for(*peer) && is_dispensable_(*peer))
      tasks_.spawn(avoid(peer));
  }
}

Task<> Laggards::ping(std::shared_ptr<Peer> peer) {
  suspects_[peer->address()].pinged_at = env_.now();
  Round round(kRideForPing);
  round.ping(*peer->current());
  co_await round;
  suspects_.erase(peer->address());
}

Task<> Laggards::avoid(std::shared_ptr<Peer> peer) {
  TESSERA_PROBE("lagging server avoided");
  avoided_.insert(peer.get());
  delays_.erase(peer->address());
  peer->hang_up();
  // A server whose link is too narrow for its load answers probes well, and lags again once it is used.
  std::erase_if(offences_, [&](const auto& entry) { return env_.now() - entry.second.at > kOffenceCounts; });
  const auto before = offences_.find(peer->address());
  Duration rest = before == offences_.end() ? kFirstRest : std::min(4 * before->second.rest, kLongestRest);

  // It ends too when no view lists the server any more, and only this task and `peers_` hold it.
  for (bool prompt = false; !prompt && peer.use_count() > 2;) {
    co_await sleep_for(env_, rest);
    const std::shared_ptr<Link> link = peer->shared_link();
    Round opening;
    opening.ping(*link);
    co_await opening;
    const Time start = env_.now();
    Round probe;
    probe.ping(*link);
    prompt = co_await probe && env_.now() - start < patience_for(*peer) / 2;
    if (!prompt) rest = std::min(2 * rest, kLongestRest);
  }
  offences_[peer->address()] = {env_.now(), rest};
  avoided_.erase(peer.get());
}

}  // namespace tessera
