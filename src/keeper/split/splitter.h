// Gives the upper half of a shard to its child, once cleaning has sorted the records and a rehash has aligned
// the index. See "A split" in docs/protocol.md.
#pragma once

#include "keeper/shard_term.h"
#include "keeper/space/extents.h"

namespace tessera {

class Splitter {
 public:
  Splitter(ShardTerm& owner, SegmentTable& segments, Extents& extents)
      : owner_(owner), segments_(segments), extents_(extents) {}

  // Call it after each survey, whether or not the shard serves. It deals with etcd in the background, and
  // puts the child's first view there once that is due.
  void follow_view(std::function<bool()> birth_is_due);
  // Whether only a pause is lacking, for which reconfigure() calls the next two.
  bool ready();
  bool has_lacked_room() const { return has_lacked_room_; }
  // Before the fence. Nothing that it does matters unless the split is committed.
  Task<bool> give_extents();
  // With every log sealed. It replaces `next` by the view that commits the split.
  Task<bool> finish(View& next);

  // Whether the child may begin to serve. Until a quorum shows the split, a recovery of etcd could go on from
  // the view before it. Until a copy does, gets may be reading the child's keys in the parent's pause.
  bool may_bear_child() const;
  // Whether the view can do without the child's first one.
  bool may_forget_child() const {
    return child_has_served_ && !owner_.view().offspring.empty() && owner_.certain();
  }
  Task<bool> forget_child();

 private:
  Task<> watch_etcd(std::function<bool()> birth_is_due);
  Task<bool> see_to_birth();
  Task<bool> touch_heads();
  Task<bool> give_log(Copy from, Copy to);
  Task<bool> show_pause(ShardId child, Copy copy);

  ShardTerm& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  std::vector<Copy> heads_;
  bool watches_ = false;
  bool has_lacked_room_ = false;
  bool has_its_turn_ = false;
  bool child_has_served_ = false;
  Scope tasks_;
};

// For the worker of a shard that a split has yet to make. It waits for a view in etcd, but only for some
// seconds, since etcd may have forgotten one. Yields whether it has waited.
Task<bool> await_birth(Env& env, Coordinator& coordinator, ShardId shard);

}  // namespace tessera
