# `whole-while-the-next-group-lacks-votes`

**Found by** seed 3000014139 at `157f7294`.

**How it showed.** At 1+1, a shard was moving to a group of three, of which one had died. Status said `whole`. The old home was paused, a standby in the new group took over, and then crashed. The shard stopped until an operator would act, after one crash since `whole`.

**Cause.** The votes follow the home. Status judged the voters of the old group, but the failover gave the votes to the new one, where two of three were then gone.

**Fix.** A moving shard is whole only if its next group could fill the votes with servers that are alive.

Keeping the votes in the old group until then would have kept the shard serving. It was not tried, since it changes which servers a keeper must hear after etcd has gone back.

**Cost.** Status says `DEGRADED` until that server is replaced, as it would once the shard had arrived.

**Test.** `AShardIsBoundForAGroupThatLacksAServer`, with the mutant `next_group_needs_no_votes`.
