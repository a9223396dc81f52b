# `shard-is-born-full`

**Found by** a review of the fix for `split-overfills-placed-shards`.

**How it showed.** In a story, a split into four was stored and then waited for etcd. The shard went on taking puts, far beyond what four shards with a log each could hold. Its first child found no room for a segment.

**Cause.** Only the command checked the room after the split.

**Fix.** A shard that is to split has at most the capacity of all its pieces (`Budget::capacity_with`).

**What remains.** That takes the pieces to be alike, so keys of one place that come after the command's check can still overfill one of them. The others then refuse puts that much sooner.
A shard that is full does not sort its segments, so its split waits for deletes or another server, as before.

**Test.** The story `AShardFillsWhileItsSplitWaits`, which fails under the old rule. That is the mutant `share_forgets_the_split`.
