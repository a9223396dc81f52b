// Writes one term's views of a shard to etcd. A draft is written behind the keeper's back, so that a slow or
// absent etcd holds nothing up. See drafts.h.
#pragma once

#include "keeper/failover/move_permit.h"

namespace tessera {

enum class CommitResult : uint8_t {
  kDone,
  kInterrupted,
  kLostPermit,  // Another shard's planned move began first. Nothing has changed, and the view is still
                // certain.
};

class ViewStore {
 public:
  ViewStore(Env& env, Coordinator& coordinator, ShardId shard)
      : env_(env), coordinator_(coordinator), key_(view_key(shard)), answered_(env) {}

  // Commits the first view of a term over `found`, which was just read. If there was none, `spec` must still
  // be etcd's.
  Task<bool> begin_term(std::string found, std::string spec, View first);
  // For a term that etcd has not granted, whose views are all drafts. Another stores `first`.
  void do_without_a_term(View first) { stored_ = std::move(first); }
  // It must be level.
  Task<CommitResult> commit(View next, MovePermit::Precondition precondition);
  // Returns at once, and tries until etcd has this view or a later one.
  void send(View next);
  // Yields whether it is level. It waits no longer once a call has failed.
  Task<bool> catch_up(Time deadline = Time::max());

  // Whether etcd has every view that it was given.
  bool is_level() const { return !unsent_ && !needs_term_; }
  // Whether etcd may hold a view that is not known here. Nothing more is written until the next term.
  bool needs_term() const { return needs_term_; }
  bool is_failing() const { return is_failing_ || needs_term_; }
  // Of the last view that etcd is known to have taken.
  uint64_t generation() const { return stored_.generation.number; }

 private:
  struct Attempt {
    View view;
    Pause pause;
    Coordinator::Transaction transaction;

    const std::string& encoded() const { return transaction.puts.front().value; }
  };

  Attempt prepare(View next, bool has_permit) const;
  void note_stored(Attempt attempt);
  Task<> keep_sending();
  Task<bool> insist(const Attempt& attempt);
  Task<bool> lost_permit(MovePermit::Precondition precondition);

  Env& env_;
  Coordinator& coordinator_;
  const std::string key_;
  View stored_;
  std::string encoded_;         // As etcd has it.
  std::optional<Pause> pause_;  // Likewise, once this term has written it.
  std::optional<View> unsent_;  // The latest view, until etcd has taken it.
  bool needs_term_ = true;
  bool is_failing_ = false;
  Signal answered_;
  std::optional<Scope> sender_;
};

}  // namespace tessera
