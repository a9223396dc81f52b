# `drain-in-a-split-fills-the-cluster`

**Found by** an independent test.

**How it showed.** A split into 16 shards fitted two groups, and not one. While it ran, a drain of one group was accepted, and the cluster then refused puts.

**Cause.** The check of a drain went by the shards that existed, and not by those of the stored spec.

**Fix.** It weighs the shards after each doubling that is still to come, with their [measured portions](split-overfills-placed-shards.md). `add-server`, `remove-server` and `drain --undo` share that check.

**Cost.** During a split those commands first sample the indexes.

**Tests.** The script, and `ADrainFollowsASplitThatHasYetToBegin`, which catches `drain_forgets_the_split`.
