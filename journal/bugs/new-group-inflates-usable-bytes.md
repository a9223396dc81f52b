# `new-group-inflates-usable-bytes`

**Found by** an independent test of changes to a cluster. With four shards standing 2, 1 and 1 in three groups, puts were refused at 56% of `usable_bytes`.

**Cause.** Status added up the shards' figures. But keys spread evenly, so the shard with the least room is full first.

**Fix.** The total is the least figure times the number of shards. The alerts already went by each shard.

**Cost.** None.

**Tests.** The story `GroupsHaveUnequalSharesOfTheShards`, and the script.
