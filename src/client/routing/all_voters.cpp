// How a client keeps in touch with the voters of all groups, for their clocks and their stamps.
#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

constexpr Duration kBetweenRollCalls = 100ms;

}  // namespace

void Cluster::ask_all_voters() {
  const Moment begin = moment();
  // After an idle time, requests wait for these answers.
  const bool was_idle = begin.time >= next_roll_call_ + kRenewAfter;
  const Duration patience = was_idle ? 0ms : kRenewalPatience;
  next_roll_call_ = begin.time + kBetweenRollCalls;
  if (TESSERA_MUTANT(only_used_groups_are_asked)) return;
  for (const auto& [incarnation, poll] : voters_) {
    if (!covers(poll->sent(), begin, kRenewAfter)) poll->ask(begin, kRenewAfter, patience);
  }
  // Otherwise the voters of a group that no request needs could all be replaced in time.
  if (const auto& shard = shards_[roll_calls_++ % shards_.size()]) shard->follow_voters();
}

void Cluster::note_new_views() {
  std::vector<const View*> views;
  voters_.clear();
  for (const auto& shard : shards_) {
    if (!shard) continue;
    views.push_back(&shard->view());
    for (const Voter& voter : shard->view().voters) {
      const Member* member = shard->view().member(voter.member);
      if (member != nullptr && member->up && !voters_.contains(member->incarnation))
        voters_[member->incarnation] = poll_of(*member);
    }
  }
  time_.follow(views);
}

}  // namespace tessera
