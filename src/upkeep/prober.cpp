#include "upkeep/prober.h"

namespace tessera {

Prober::Prober(Env& env, std::string secret, std::function<void()> changed)
    : env_(env), peers_(env, std::move(secret), 1s), changed_(std::move(changed)) {}

void Prober::watch(const std::vector<std::string>& addresses, Duration silence) {
  // Two timeouts in a row make a suspect. One could be a stall of this machine.
  peers_.dialing().silence = silence / 2;
  for (auto& [address, wanted] : wanted_) wanted = false;
  for (const std::string& address : addresses) {
    if (wanted_.insert_or_assign(address, true).second) probes_.spawn(probe(address));
  }
}

Task<> Prober::probe(std::string address) {
  Peer& peer = peers_.at(address);
  std::optional<Time> failing_since;
  for (int failures = 0; wanted_[address];) {
    const Duration silence = 2 * peers_.dialing().silence;
    const Time start = env_.now();
    const std::shared_ptr<Link> link = peer.shared_link();
    Round round;
    round.ping(*link);
    if (co_await round) {
      failures = 0;
      failing_since.reset();
      if (suspects_.erase(address) != 0) changed_();
    } else {
      if (!failing_since) failing_since = start;
      const bool refused = link->fault() == Link::Fault::kRefused;
      if (refused || (++failures >= 2 && env_.now() - *failing_since >= silence)) {
        const auto [suspect, added] = suspects_.try_emplace(address, env_.now(), refused);
        if (added || (refused && !std::exchange(suspect->second.refused, true))) changed_();
      }
    }
    // All probes leave on one beat, and so share a wake-up.
    const Duration beat = std::min<Duration>(silence / 5, 100ms);
    co_await sleep_for(env_, start - (start.time_since_epoch() % beat) + beat - env_.now());
  }
  peer.hang_up();
  wanted_.erase(address);
  if (suspects_.erase(address) != 0) changed_();
}

}  // namespace tessera
