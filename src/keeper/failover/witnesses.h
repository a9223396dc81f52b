// What the servers can tell of whether a view from etcd is a shard's latest. etcd cannot say so itself: it
// may have been restored from an old copy.
#pragma once

#include <map>

#include "format/directory.h"
#include "format/view.h"
#include "keeper/failover/election.h"
#include "remote/peers.h"

namespace tessera {

// A shard that is given up begins a new era, whose number comes from the clock and is the high part of its
// revisions. Servers and clients may remember an earlier history that etcd has forgotten, with any epochs.
constexpr int kRevisionBitsInEra = 20;

// Orders views, and the epoch words that stand for them. A keeper that went by an old copy of etcd may have
// raised the revision, so within an era the epoch counts first.
std::tuple<uint64_t, uint32_t, uint64_t> age_of(const auto& view) {
  return {uint64_t{view.revision} >> kRevisionBitsInEra, view.epoch, uint64_t{view.revision}};
}

// A term, a generation or a serial above any that etcd has given out and lost. That may be one from an
// earlier jump, so only the clock can tell. If it is behind, keepers ask for a recovery.
uint64_t jump_above(uint64_t known, int64_t unix_ms);

// Puts the view's revision, term and generation above those of every earlier history of its shard.
void begin_era(View& view, int64_t unix_ms, uint64_t random);

class Witnesses {
 public:
  // Both must outlive it.
  Witnesses(const View& view, const ClusterHealth& health) : view_(view), health_(health) {}

  // It asks the shard's own servers, and those of `also`.
  Task<> ask(Env& env, Peers& peers, std::set<std::string> also = {});

  // Of the latest draft that a server has been given.
  Origin latest_draft() const;
  Task<std::optional<View>> read_latest_draft(Peers& peers) const;
  // Whether this view comes from a recovery that read the servers before they published a draft. Claims raise
  // the view's revision, so only its origin tells.
  bool show_a_missed_draft(const View& view) const;
  // Whether some server has seen a later view or term than this one.
  bool contradict(const View& view) const;
  // Whether a later epoch would certainly have shown, or else nobody is left to wait for.
  bool leave_no_doubt() const;
  // For a shard that etcd does not know: whether a view of it would have shown.
  bool rule_out_a_lost_view() const;
  // Whether those that answer let a keeper act on the view. See is_quorum().
  bool are_a_quorum() const;
  bool most_voters_remember() const;
  // See may_have_gone_on().
  bool may_have_missed_a_view() const;
  bool is_present(uint32_t member) const;

  uint64_t highest_term() const;
  uint64_t highest_revision() const;
  uint64_t highest_generation() const;
  // The word of the latest view that a server holds, and that view.
  EpochWord latest() const;
  Task<std::optional<View>> read_latest(Peers& peers) const;
  // Puts that term in the owner words, so that no earlier keeper publishes again. False if one has meanwhile.
  Task<bool> depose(Peers& peers, uint64_t term) const;
  // They neither answered nor refused.
  const std::set<std::string>& silent() const { return silent_; }
  const std::set<std::string>& refusing() const { return refusing_; }

 private:
  struct Testimony {
    uint64_t incarnation = 0;
    EpochWord published;
    PromiseWord promise;
    DraftWord draft;
    OwnerWord owner;
    Word stored_owner;
  };

  Task<> hear(Peer& peer);
  Task<std::optional<View>> read_view(Link& link) const;
  bool is_new_shard() const;
  Presence presence_of(const Member& member) const;

  const View& view_;
  const ClusterHealth& health_;
  std::map<std::string, Testimony> heard_;
  std::set<std::string> silent_;
  std::set<std::string> refusing_;
};

}  // namespace tessera
