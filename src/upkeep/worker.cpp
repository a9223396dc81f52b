#include "upkeep/worker.h"

#include "base/check.h"
#include "upkeep/chores.h"
#include "upkeep/losses.h"
#include "upkeep/placement.h"
#include "upkeep/reconfigure.h"

namespace tessera {
namespace {

constexpr Duration kRetry = 10ms;
constexpr Duration kBetweenClaims = 200ms;
// Longer than keepers take to agree again on who has which shard.
constexpr Duration kAfterDeposal = 1s;
constexpr Duration kBetweenMoves = 1s;

class Worker final : public KeeperHost::Running {
 public:
  Worker(Workplace workplace, uint32_t shard)
      : env_(workplace.env),
        tenure_(workplace, shard, workplace.board.read()->spec.geometry),
        disturbed_(workplace.env) {
    tasks_.spawn(watch());
    tasks_.spawn(run());
  }

 private:
  Task<> watch() {
    for (;;) {
      co_await tenure_.await_disturbance();
      if (tenure_.disturbed()) disturbed_.notify();
    }
  }

  Task<> run() {
    for (;;) {
      const Time next = co_await step();
      // Never zero, which would go on in this turn, before the connections have been heard.
      co_await disturbed_.wait_at_most(std::max<Duration>(next - env_.now(), 1ns));
    }
  }

  Task<Time> step() {
    if (tenure_.deposed() && chores_) {
      chores_.reset();
      turn_.reset();
      next_claim_ = env_.now() + kAfterDeposal;
    }
    // After a commit that failed, folding goes on under the old view until etcd is back.
    if ((!chores_ || !tenure_.certain()) && env_.now() >= next_claim_) {
      if (co_await tenure_.claim()) chores_.emplace(tenure_);
      next_claim_ = env_.now() + kBetweenClaims;
    }
    if (!chores_) co_return next_claim_;
    if (!tenure_.vouched() && tenure_.workplace().board.read()->in_touch && env_.now() >= next_claim_) {
      co_await tenure_.vouch();
      next_claim_ = env_.now() + kBetweenClaims;
    }

    View next = co_await tenure_.survey([this](uint32_t member) { return chores_->may_be_on(member); });
    if (tenure_.deposed()) co_return env_.now();
    co_await follow(std::move(next));
    const View& view = tenure_.view();
    const bool serving = view.active && std::ranges::all_of(view.copies, [&](const Copy& copy) {
                           return tenure_.reaches(copy);
                         });
    if (!co_await tenure_.publish() || !serving) co_return env_.now() + kRetry;
    co_return co_await chores_->step();
  }

  // Brings the view into line with the servers and the spec.
  Task<> follow(View next) {
    if (!tenure_.certain() || !tenure_.vouched()) co_return;
    release_strangers(next);
    next.stranded = is_stranded(next);
    if (next.stranded && next.spec.losses_accepted > next.losses_accepted) {
      if (!co_await tenure_.commit(give_up_index(std::move(next)))) co_return;
      tenure_.log(Severity::kWarning, "gave up its index, and with it all its keys");
      chores_.emplace(tenure_);
      co_return;
    }
    if (next.stranded) tenure_.complain("no server with its index is up; it waits for one to return");

    const View& view = tenure_.view();
    const bool changed = next.members != view.members || next.spec.serial != view.spec.serial ||
                         next.stranded != view.stranded;
    // Without etcd the view stays as it is, and the same news would be told at every step.
    if (changed && tenure_.workplace().board.read()->in_touch) tell_of_members(next);
    auto change =
        plan_change(next, chores_->extents().homes(next), !next.copies.empty() && chores_->wants_new_home());
    const bool feasible = change && change->survives_a_crash(change->wanted);
    const bool waits = waits_its_turn(next, feasible && change->can_wait);
    chores_->report_waiting_move(waits);
    if (!feasible || waits || (changed && !change->forced) || env_.now() < next_failover_ ||
        env_.now() < next_try(*change)) {
      if (changed) co_await tenure_.commit(std::move(next));
      co_return;
    }
    if (turn_) change->ticket = turn_->ticket();
    if (!co_await reconfigure(tenure_, chores_->segments(), chores_->extents(), std::move(next), *change)) {
      if (!tenure_.take_lost_turn()) {
        chores_->segments().doubt_copies();
        next_try(*change) = env_.now() + (change->forced ? kRetry : kBetweenMoves);
        co_return;
      }
      TESSERA_PROBE("turn lost to another shard");
      chores_->report_waiting_move(true);
    }
    turn_.reset();
  }

  // A move that has failed must not hold up a change that is more urgent.
  Time& next_try(const Change& change) {
    return change.forced ? next_failover_ : change.can_wait ? next_move_ : next_repair_;
  }

  bool waits_its_turn(const View& view, bool wants_to_move) {
    if (!wants_to_move || TESSERA_MUTANT(no_turns)) {
      turn_.reset();
    } else if (!turn_ || !turn_->is_for(view)) {
      turn_.emplace(env_, tenure_.workplace().coordinator, view, disturbed_);
    }
    return turn_ && turn_->ticket().empty();
  }

  // Servers of other groups, and those that are draining, are listed only while they hold something of this
  // shard. So one that status has called drained is never used again, even when no other is up.
  void release_strangers(View& next) {
    if (!next.active || !chores_->segments().in_sync() || chores_->extents().sweep_due()) return;
    std::erase_if(next.members, [&](const Member& member) {
      const ServerSpec& server = *next.spec.find(member.address);
      const bool draining = server.draining && !TESSERA_MUTANT(use_drained);
      if (server.group == next.spec.shard_groups[next.shard] && !draining) return false;
      // If this commit's outcome is unknown, folding goes on under the present view, which must not use it.
      if (is_eligible(tenure_.view(), member.id) && !TESSERA_MUTANT(release_early)) return false;
      if (draining && !member.up)
        return !chores_->may_be_on(member.id) &&
               std::ranges::count(next.retired, member.id, &Copy::member) == 0;
      return tenure_.if_up(member.id) != nullptr && chores_->extents().extents_of(member.id) > 0 &&
             !chores_->extents().has_extents_on(member.id);
    });
  }

  void tell_of_members(const View& next) {
    for (const Member& member : tenure_.view().members) {
      const Member* now = next.member(member.id);
      if (member.up && now != nullptr && !now->up)
        tenure_.log(Severity::kWarning, member.address + " is down");
      if (!member.up && now != nullptr && now->up)
        tenure_.log(Severity::kInfo, member.address + " is back, with its data");
      if (now == nullptr && next.member_at(member.address) != nullptr)
        tenure_.log(Severity::kInfo, member.address + " has restarted, empty");
    }
  }

  Env& env_;
  Tenure tenure_;
  std::optional<Chores> chores_;
  Signal disturbed_;
  Time next_claim_;
  Time next_move_;
  Time next_repair_;
  Time next_failover_;
  std::optional<Turn> turn_;

  Scope tasks_;
};

}  // namespace

std::unique_ptr<KeeperHost::Running> start_worker(Workplace workplace, uint32_t shard) {
  return std::make_unique<Worker>(workplace, shard);
}

}  // namespace tessera
