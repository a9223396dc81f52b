#include "keeper/failover/view_rules.h"

#include <algorithm>

#include "base/check.h"
#include "base/invariant.h"

namespace tessera {

bool only_waits(const View& before, const View& next) {
  return next.unproven && next.stranded && next.epoch == before.epoch &&
         !TESSERA_MUTANT(doubt_outranks_drafts);
}

void check_succession(const View& before, const View& next) {
  TESSERA_INVARIANT(8, next.epoch >= before.epoch, next.shard, before.epoch, next.epoch);
  const bool keeps_level = next.level() == before.level() || TESSERA_MUTANT(raise_without_fence);
  TESSERA_INVARIANT(8, keeps_level || (next.level() > before.level() && !next.active), next.shard, next.epoch,
                    before.level(), next.level());
  if (next.active) {
    TESSERA_INVARIANT(8, next.copies.size() >= 2 || TESSERA_MUTANT(one_server), next.shard, next.epoch,
                      next.copies.size());
    TESSERA_INVARIANT(3, next.copies.front().complete && !next.must_replay, next.shard, next.epoch);
  }
  if (next.active && before.active) {
    const bool same_copies = std::ranges::equal(before.copies, next.copies, {}, &Copy::salt, &Copy::salt);
    const bool may_grow = before.log_grows_from != 0 && next.log_grows_from == before.log_grows_from;
    const bool keeps_log =
        may_grow ? next.log_doublings >= before.log_doublings : next.log_doublings == before.log_doublings;
    TESSERA_INVARIANT(8, same_copies && keeps_log, next.shard, before.epoch, next.epoch);
  }
  TESSERA_INVARIANT(9,
                    next.generation.number == before.generation.number + (only_waits(before, next) ? 0 : 1),
                    next.shard, before.generation.number, next.generation.number);
  TESSERA_INVARIANT(9, next.voters == before.voters || next.former_voters == before.voters, next.shard,
                    next.generation.number, before.voters.size(), next.voters.size());
  for (const Member& member : next.members) {
    const auto times = std::ranges::count(next.members, member.incarnation, &Member::incarnation);
    TESSERA_INVARIANT(11, times == 1 || TESSERA_MUTANT(one_server_twice), next.shard, member.id,
                      member.incarnation);
  }
}

}  // namespace tessera
