#include "keeper/membership/follow_spec.h"

#include "base/check.h"
#include "format/vote_only.h"
#include "keeper/failover/election.h"
#include "keeper/space/placement.h"

namespace tessera {

Spec spec_to_follow(const View& view, const Spec& wanted, const std::function<bool(uint32_t member)>& holds) {
  // An etcd that was restored from an old copy has an earlier spec than the view.
  if (wanted.serial < view.spec.serial) return view.spec;
  Spec next = wanted;
  for (const Member& member : view.members) {
    if (next.find(member.address) != nullptr || TESSERA_MUTANT(follow_any_spec)) continue;
    // If the next commit's outcome is unknown, folding goes on under the present view. So a server that the
    // present view may give data to has to stay for one more commit, even while it is empty.
    // A voter that is up stays until it has given up its vote.
    const bool still_votes =
        member.up && only_votes(*view.spec.find(member.address)) && votes(view, member.id);
    if (!holds(member.id) && !is_eligible(view, member.id) && !still_votes) continue;
    TESSERA_PROBE("a removed server is kept until it is empty");
    next.servers.push_back(*view.spec.find(member.address));
    set_leaving(next.servers.back(), true);
  }
  return next;
}

bool may_return_to(const View& view, const std::string& address) {
  const auto has_left_it = [&](const Member& member) {
    return member.address != address && view.spec.find(member.address) != nullptr && member.host != 0 &&
           view.spec.entry_of(member.address, member.host).address == address;
  };
  return std::ranges::any_of(view.members, has_left_it) && !TESSERA_MUTANT(forget_own_address);
}

}  // namespace tessera
