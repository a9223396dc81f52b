// A client's one judge of slowness. It finds the servers that answer it far more slowly than the others do,
// or not at all.
//
// Keepers may reach such a server well, and so never drop it. But a block can be decoded from parity, so the
// client need not wait for it. Nothing that is safe or unsafe depends on this.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "remote/peers.h"

namespace tessera {

class Laggards {
 public:
  // Tells whether the client can do without a server, given those that it avoids already.
  using IsDispensable = std::function<bool(const Peer&)>;

  Laggards(Env& env, Peers& peers, IsDispensable is_dispensable)
      : env_(env), peers_(peers), is_dispensable_(std::move(is_dispensable)) {}

  // For how long a server may owe a reply and say nothing, before it counts as stalled.
  Duration patience() const;
  bool is_stalled(const Peer& peer) const;

  // Call this every 25 ms or so while requests are in flight. It closes the connection to a server that lags,
  // so that the READs which wait for it fail, and are decoded instead.
  void watch();
  // True from then until the server has answered a probe promptly.
  bool avoids(const Peer& peer) const { return !avoided_.empty() && avoided_.contains(&peer); }

 private:
  struct Suspect {
    Time owing_since;  // It has owed a reply at every call of watch() from then on.
    std::optional<Time> pinged_at;
  };
  struct Offence {
    Time at;
    Duration rest;  // Before the first probe.
  };
  struct Delay {
    Time at;
    Duration length;
  };

  Duration patience_for(const Peer& peer) const;
  Task<> ping(std::shared_ptr<Peer> peer);
  Task<> avoid(std::shared_ptr<Peer> peer);

  Env& env_;
  Peers& peers_;
  IsDispensable is_dispensable_;
  std::map<std::string, Suspect> suspects_;
  std::map<std::string, Offence> offences_;
  std::map<std::string, Delay> delays_;  // The longest that a ping has lately taken.
  std::set<const Peer*> avoided_;
  Scope tasks_;
};

}  // namespace tessera
