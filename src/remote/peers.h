// The servers that one thread talks to, each with at most one live connection.
#pragma once

#include <map>

#include "verbs/link.h"

namespace tessera {

class Peer {
 public:
  Peer(SendScheduler& sender, std::string address, uint64_t incarnation)
      : sender_(sender),
        address_(std::move(address)),
        incarnation_(incarnation),
        refused_(sender.env, [] {}) {}
  // One whose link has failed, until it is given another with use().
  static std::shared_ptr<Peer> that_never_dials(SendScheduler& sender, std::string address);
  void use(std::shared_ptr<Link> link) { link_ = std::move(link); }

  // Dials if the last connection has failed, but not in quick succession: the result may be that failed one.
  // It stays the same until the caller waits, so a round's last READ vouches for the verbs before it.
  const std::shared_ptr<Link>& shared_link() {
    if (!link_ || link_->failed()) redial();
    return link_;
  }
  Link& link() { return *shared_link(); }
  // Never dials.
  Link* current() const { return link_.get(); }
  // The next use dials again at once.
  void hang_up();
  // Whether it has no connection, and nobody waits to hear of one that failed.
  bool is_spent() const;
  const std::string& address() const { return address_; }

 private:
  void redial();

  SendScheduler& sender_;
  std::string address_;
  uint64_t incarnation_;
  bool dials_ = true;
  Time dialed_at_;
  Timer refused_;  // Armed while somebody may be building a round on the failed link.
  std::shared_ptr<Link> link_;
  std::vector<std::shared_ptr<Link>> spent_;  // Failed, with rounds still to be told so.
};

class Peers {
 public:
  Peers(Env& env, Secret secret, Duration silence) : sender_{env, std::move(secret), silence} {}

  // Incarnation 0 stands for whichever server is there now.
  const std::shared_ptr<Peer>& hold(const std::string& address, uint64_t incarnation = 0);
  // The result lasts until forget_unused() finds it without a connection.
  Peer& at(const std::string& address, uint64_t incarnation = 0) { return *hold(address, incarnation); }
  // Hangs up on the incarnations that nobody holds any more, and frees the peers that are spent.
  void forget_unused();
  void for_each(auto visit) {
    for (auto& [name, peer] : peers_) visit(*peer);
  }
  // By address and incarnation.
  const auto& all() const { return peers_; }
  SendScheduler& sender() { return sender_; }

 private:
  SendScheduler sender_;
  std::map<std::pair<std::string, uint64_t>, std::shared_ptr<Peer>> peers_;
};

}  // namespace tessera
