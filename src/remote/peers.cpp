#include "remote/peers.h"

#include <algorithm>

namespace tessera {

void Peer::hang_up() {
  if (!link_ || link_->failed()) return;
  link_->close();
  dialed_at_ = Time::min();
}

std::shared_ptr<Peer> Peer::that_never_dials(SendScheduler& sender, std::string address) {
  auto peer = std::make_shared<Peer>(sender, std::move(address), 0);
  peer->link_ = std::make_shared<Link>(sender);
  peer->dials_ = false;
  return peer;
}

bool Peer::is_spent() const {
  const auto drained = [](const auto& link) { return !link || link->drained(); };
  return drained(link_) && std::ranges::all_of(spent_, drained);
}

void Peer::redial() {
  constexpr Duration kBetweenDials = 10ms;
  // A process that refuses is almost surely gone for good, and a dial costs several messages' worth.
  constexpr Duration kAfterRefusal = 200ms;
  const Time now = sender_.env.now();
  if (!dials_ || refused_.armed()) return;
  const bool gone = link_ && incarnation_ != 0 && link_->fault() == Link::Fault::kRefused;
  if (link_ &&
      now < dialed_at_ + (gone || link_->fault() == Link::Fault::kCrowded ? kAfterRefusal : kBetweenDials))
    return refused_.soon();
  std::erase_if(spent_, [](const auto& link) { return link->drained(); });
  if (link_) spent_.push_back(std::move(link_));
  link_ = std::make_shared<Link>(sender_, address_, incarnation_);
  dialed_at_ = now;
}

const std::shared_ptr<Peer>& Peers::hold(const std::string& address, uint64_t incarnation) {
  std::shared_ptr<Peer>& peer = peers_[{address, incarnation}];
  if (!peer) peer = std::make_shared<Peer>(sender_, address, incarnation);
  return peer;
}

void Peers::forget_unused() {
  for (auto& [name, peer] : peers_) {
    if (peer.use_count() == 1 && name.second != 0) peer->hang_up();
  }
  std::erase_if(peers_,
                [](const auto& entry) { return entry.second.use_count() == 1 && entry.second->is_spent(); });
}

}  // namespace tessera
