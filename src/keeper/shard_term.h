// One keeper's hold on one shard: its term in etcd, its owner word on each server, and the view.
#pragma once

#include "keeper/failover/election.h"
#include "keeper/failover/held_servers.h"
#include "keeper/failover/view_store.h"
#include "keeper/keeper.h"
#include "keeper/membership/cluster_health.h"
#include "keeper/shard_owner.h"

namespace tessera {

struct KeeperContext {
  Env& env;
  Coordinator& coordinator;
  KeeperHost& host;
  const HealthBoard& board;
  const KeeperSettings& settings;
};

class ShardTerm final : public ShardOwner {
 public:
  ShardTerm(KeeperContext context, ShardId shard, const Geometry& geometry);

  // Reads the view from etcd, and commits it under a new term.
  Task<bool> claim();
  // Takes a child in the term in which this keeper has split its parent. That needs no etcd, and may be done
  // only once. All its views are drafts, which the first claim will store.
  void inherit(View first);
  bool certain() const override { return certain_; }
  // Whether etcd takes no more views until it has claimed the shard again.
  bool must_claim() const { return !certain_ || store_.needs_term(); }
  // Whether only drafts can follow the view for now. See failover/drafts.h.
  bool lacks_etcd() const { return store_.is_failing() || !context_.board.read()->in_touch; }
  // After a commit that got no answer and could not be drafted, it lets drafts go on if that is safe.
  Task<> draft_past_failed_commit();
  // Whether a newer term has shown on a server.
  bool deposed() const { return servers_.deposed(); }

  // Takes over each server that it can, and returns the view with its spec and members brought up to date.
  using Holds = std::function<bool(uint32_t member)>;
  Task<View> survey(Holds holds);
  bool disturbed() override { return servers_.disturbed(); }
  // Waits until that is worth asking again.
  Signal::Wait await_disturbance() { return servers_.await_disturbance(); }
  uint64_t takeovers() const { return servers_.takeovers(); }
  HeldServers& servers() { return servers_; }
  // Whether a server was taken over since the last call.
  bool take_newcomers() {
    return std::exchange(told_takeovers_, servers_.takeovers()) != servers_.takeovers();
  }

  // No server gets a view before a quorum of the voters has heard of it.
  Task<bool> commit(View next) override;
  // A planned move begins with this commit, which applies only while the precondition holds.
  Task<CommitResult> commit(View next, MovePermit::Precondition precondition);
  Task<bool> publish() override;
  void doubt_published() override { published_ = false; }
  // Whether a quorum of the voters shows the view, so that clients stop trusting older ones.
  bool is_spread() const { return spread_; }
  // Whether a copy shows it too, so that no get goes on in an earlier pause.
  bool is_shown_by_a_copy() const;
  // Whether a commit would change the voters.
  bool voters_are_due() const;
  bool full() const override { return full_; }
  void set_full(bool full);
  // Writes the header, epoch, promise, draft and owner words again, with each server's next message, which
  // repairs them.
  void renew_words();

  Link* if_up(uint32_t member) override;
  Link& link(const Copy& copy) override;

  int64_t cluster_ms() override { return servers_.peers().sender().cluster_ms(env().now()); }
  const Secret& secret() const override { return context_.settings.secret; }
  const KeeperContext& context() const { return context_; }
  const Report& counters() const { return counters_; }
  void log(Severity severity, const std::string& line) const override;
  void note_backup();

 private:
  Task<> keep_comparing_with_etcd();
  Task<> keep_backup_on_record();
  Task<bool> servers_allow(View& view);
  Task<bool> etcd_has_the_latest_spec();
  Task<> raise_doubt(std::string newer, std::string mark);
  // Of the voters, counting those for which `counts` holds.
  bool has_quorum(const View& view, const std::function<bool(const Member&)>& counts) const;
  bool is_held(const Member& member) const { return servers_.link_to(member) != nullptr; }
  bool holds_quorum(const View& view);
  // The view by which voters are chosen. A member that has no vote yet is up in it only while it is held.
  View as_electorate(View view) const;
  Presence presence_of(const Member& member, bool counts) const;
  bool voters_may_turn_up(const View& view) const;
  Task<bool> prove();
  Task<bool> announce();
  Task<bool> announce_draft();
  bool holds_enough_for_draft(const View& draft);
  Task<> draft(View next);
  void go_on_to(View next);
  // The word that tells a server of the view, and its place.
  std::pair<RegionOffset, Word> announcement() const;
  Task<CommitResult> commit_as_it_is(View next, MovePermit::Precondition precondition);
  Task<> store_or_draft(View next);
  Task<CommitResult> store(View next, MovePermit::Precondition precondition);
  bool fits(const View& view);
  Word epoch_word(const Member& member) {
    return with_word_check(as_word(
        EpochWord{view_.epoch, static_cast<uint8_t>(full_), static_cast<uint8_t>(!view_.read_from.empty()),
                  servers_.side(member), servers_.settled(member), view_.revision}));
  }

  KeeperContext context_;
  // Jobs that run beside one that commits may still refer to the copies of these. None runs at a survey.
  std::vector<View> superseded_;
  ViewStore store_;
  std::shared_ptr<void> planned_pause_;  // See HealthBoard::begin_pause().
  Word outvoted_rivals_of_;  // A generation that a quorum of its former voters has heard of, so it has no
                             // rival.
  View before_draft_;        // The view that the present one follows, if that is a draft.
  std::optional<View> after_failed_commit_;  // See draft_after().
  bool certain_ = false;
  bool announced_ = false;  // In this term, a quorum of the voters has heard of the view's generation.
  bool spread_ = false;
  bool published_ = false;
  bool may_show_a_pause_ = true;  // Of the servers, and one in which gets go on.
  uint64_t told_takeovers_ = 0;
  bool full_ = false;
  bool full_is_judged_ = false;  // By this keeper.
  bool knows_of_backup_ = false;
  HeldServers servers_;
  Link no_link_{servers_.peers().sender()};
  Scope tasks_;
};

}  // namespace tessera
