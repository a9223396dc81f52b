#include "store/peers.h"

namespace tessera {

void Peer::hang_up() {
  if (!link_ || link_->failed()) return;
  link_->close();
  dialed_at_ = Time::min();
}

void Peer::give_up() {
  if (!link_) link_ = std::make_shared<Link>(dialing_);
  link_->close();
  given_up_ = true;
}

void Peer::redial() {
  constexpr Duration kBetweenDials = 10ms;
  // A process that refuses is almost surely gone for good, and a dial costs several messages' worth.
  constexpr Duration kAfterRefusal = 200ms;
  const Time now = dialing_.env.now();
  if (given_up_ || refused_.armed()) return;
  const bool gone = link_ && incarnation_ != 0 && link_->fault() == Link::Fault::kRefused;
  if (link_ && now < dialed_at_ + (gone ? kAfterRefusal : kBetweenDials)) return refused_.soon();
  std::erase_if(spent_, [](const auto& link) { return link->drained(); });
  if (link_) spent_.push_back(std::move(link_));
  link_ = std::make_shared<Link>(dialing_, address_, incarnation_);
  dialed_at_ = now;
}

}  // namespace tessera
