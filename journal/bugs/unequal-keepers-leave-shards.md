# `unequal-keepers-leave-shards`

**Found by** a review of the fix for `one-link-overloads-a-keeper`.

**How it showed.** Two keepers had descriptors for three and for six of eight shards. Two shards had no keeper, and did not fail over when their home died.

**Cause.** Shards were divided evenly, whatever each keeper could take. So one with too low a limit gave up all of its share, even to keepers that had no room for it. For the same reason a keeper that was cut off kept its shards
whenever the smallest of the others' limits was below an even share.

**Fix.** The division knows each keeper's limit from its pulse, and passes on only what is beyond that. The others can do without a keeper if their limits add up to all the shards.

**Cost.** None. A keeper whose limit is below an even share still fails `/health`.

**Tests.** `Division.NoKeeperGetsMoreThanItCanTakeWhileAnotherHasRoom`, the story `KeepersHaveUnequalLimits`, and the script.
