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
  // Whether a later epoch would certainly have shown, or else nobody is left to wait for.
  bool leave_no_doubt() const;
  // The same, unless that epoch had too few servers to spread its copies. A keeper cannot ask for more, or
  // it would wait for a home that has lost power.
  bool suffice() const;

  uint64_t highest_term() const;
  // They neither answered nor refused.
  const std::set<std::string>& silent() const { return silent_; }

 private:
  struct Testimony {
    uint64_t incarnation = 0;
    EpochWord published;
    OwnerWord owner;
  };

  Task<> hear(Peer& peer);
  bool is_new_shard() const;
  bool remembers(const Member& member) const;
  bool counts_on(const Member& member) const;

  const View& view_;
  const Outlook& outlook_;
  std::map<std::string, Testimony> heard_;
  std::set<std::string> silent_;
  View published_;  // The latest on the servers, if that is not `view_`.
};

}  // namespace tessera
