#include "client/transaction/queue.h"

namespace tessera {

void TransactionQueue::Place::link_to(KeyHash hash) {
  Link* const last = queue_.last_.find(hash, {});
  // Two of its own keys may have the same hash.
  if (last != nullptr && last->place == this) return;
  Link& link = links_.emplace_back(hash, this, last);
  if (last != nullptr) {
    last->next = &link;
    ++ahead_;
    queue_.last_.remove(*last);
  }
  queue_.last_.add(link);
}

void TransactionQueue::Place::leave() {
  for (const Link& link : links_) {
    if (link.previous != nullptr) link.previous->next = link.next;
    if (link.next != nullptr) {
      link.next->previous = link.previous;
      Place& follower = *link.next->place;
      if (link.previous == nullptr && --follower.ahead_ == 0) follower.is_first_.notify();
    } else {
      queue_.last_.remove(link);
      if (link.previous != nullptr) queue_.last_.add(*link.previous);
    }
  }
  links_.clear();
}

Task<bool> TransactionQueue::Place::await_turn(Time deadline) {
  while (ahead_ > 0 && env_.now() < deadline) co_await is_first_.wait_at_most(deadline - env_.now());
  co_return ahead_ == 0;
}

}  // namespace tessera
