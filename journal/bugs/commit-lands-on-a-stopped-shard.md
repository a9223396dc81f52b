# `commit-lands-on-a-stopped-shard`

**Found by** reading, and then shown in the simulator.

**How it showed.** The keepers were cut off from an anchor's shard while a commit's publish was on its way there. Another shard's loss took the intent. A busy client then read the anchor's old value, and after that the commit landed.

**Cause.** `accept-loss` ended open transactions only in the shards that status showed as serving, and skipped the step if there were none. The lead had taken a stopped shard to answer no get. But a client that has kept its copies in view goes on with its gets, and a paused shard can resume under the old spec.

**Fix.** The command waits until every shard's view has the raised count, which ends its epoch. It passes only a shard that has lost its index, its log or its quorum, since that one cannot go on before the acceptance. It does not wait for a stopped shard to serve again, because that may need room which the acceptance frees.

Such a shard's replay may still apply a commit that no archiver has seen. So a restore reads no file until every shard has replayed since the open loss. It also [waits for the pass that follows](refill-outruns-a-replayed-commit.md).

**Cost.** While no keeper reaches some shard, `accept-loss` gives nothing up, and names that shard. A restore waits for up to 30 s for a shard's replay, and then fails.

**Tests.** The story `ACommitIsOnItsWayToAShardThatHasStopped`, with the mutant `loss_passes_a_stopped_shard`. The story `ARefillWouldComeBeforeACommitsReplay`, with `refill_before_a_replay`, tests the condition for which a restore waits, and runs no restore.
