// What the servers can tell of whether a view from etcd is a shard's latest. etcd cannot say so itself: it
// may have been restored from an old copy.
#pragma once

#include <map>

#include "format/directory.h"
#include "format/view.h"
#include "store/peers.h"
#include "upkeep/board.h"

namespace tessera {

class Witnesses {
 public:
  // Both must outlive it.
  Witnesses(const View& view, const Outlook& outlook) : view_(view), outlook_(outlook) {}

  Task<> ask(Env& env, Peers& peers);

  // Whether some server has seen a later view or term than this one.
  bool contradict(const View& view) const;
  // Whether so many were heard that a later view would have shown.
  bool suffice() const;

 private:
  struct Testimony {
    uint64_t incarnation = 0;
    EpochWord published;
    OwnerWord owner;
  };

  Task<> hear(Peer& peer);
  bool is_new_shard() const;
  bool remembers(const Member& member) const;

  const View& view_;
  const Outlook& outlook_;
  std::map<std::string, Testimony> heard_;
  std::set<std::string> silent_;  // Neither answered nor refused.
};

}  // namespace tessera
