// The servers that one thread talks to, each with at most one live connection.
#pragma once

#include <map>

#include "verbs/link.h"

namespace tessera {

class Peer {
 public:
  Peer(Dialing& dialing, std::string address, uint64_t incarnation)
      : dialing_(dialing),
        address_(std::move(address)),
        incarnation_(incarnation),
        refused_(dialing.env, [] {}) {}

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
  // From now on its link is one that has failed.
  void give_up();
  const std::string& address() const { return address_; }

 private:
  void redial();

  Dialing& dialing_;
  std::string address_;
  uint64_t incarnation_;
  bool given_up_ = false;
  Time dialed_at_;
  Timer refused_;  // Armed while somebody may be building a round on the failed link.
  std::shared_ptr<Link> link_;
  std::vector<std::shared_ptr<Link>> spent_;  // Failed, with rounds still to be told so.
};

class Peers {
 public:
  Peers(Env& env, std::string secret, Duration silence) : dialing_{env, std::move(secret), silence} {}

  // Incarnation 0 stands for whichever server is there now.
  Peer& at(const std::string& address, uint64_t incarnation = 0) {
    return peers_.try_emplace({address, incarnation}, dialing_, address, incarnation).first->second;
  }
  // A stand-in for that server, to which every verb fails at once.
  Peer& given_up(const std::string& address) {
    Peer& peer = at(address, ~uint64_t{0});
    peer.give_up();
    return peer;
  }
  void for_each(auto visit) {
    for (auto& [name, peer] : peers_) visit(peer);
  }
  Dialing& dialing() { return dialing_; }

 private:
  Dialing dialing_;
  std::map<std::pair<std::string, uint64_t>, Peer> peers_;
};

}  // namespace tessera
